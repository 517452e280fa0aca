package shard

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/replica"
)

// A snapshot is the format byte, then the shard's data and its state as
// length-prefixed keys and values, each of the two ended by an empty key.

// snapshotFileSize is where a received snapshot is cut into SSTs.
const snapshotFileSize = 64 << 20

// snapshot holds iterators, since unlike a Pebble snapshot they outlive an excise.
type snapshot struct{ parts []*pebble.Iterator }

// Snapshot implements replica.Machine.
func (m *Machine) Snapshot(shard int) (replica.Snapshot, error) {
	s := &snapshot{}
	for _, span := range []Span{dataSpan(shard), stateSpan(shard)} {
		iter, err := m.db.NewIter(span.options())
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		s.parts = append(s.parts, iter)
	}
	return s, nil
}

func (s *snapshot) Write(w io.Writer) error {
	pending := []byte{format}
	for _, iter := range s.parts {
		for valid := iter.First(); valid; valid = iter.Next() {
			value, err := iter.ValueAndErr()
			if err != nil {
				return err
			}
			if pending = appendField(appendField(pending, iter.Key()), value); len(pending) > 256<<10 {
				if _, err := w.Write(pending); err != nil {
					return err
				}
				pending = pending[:0]
			}
		}
		if err := iter.Error(); err != nil {
			return err
		}
		pending = appendField(pending, nil)
	}
	_, err := w.Write(pending)
	return err
}

func (s *snapshot) Close() (err error) {
	for _, iter := range s.parts {
		err = errors.Join(err, iter.Close())
	}
	return err
}

func appendField(dst, field []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

func readField(r *bufio.Reader, dst []byte) ([]byte, error) {
	size, err := binary.ReadUvarint(r)
	if err == nil {
		dst = slices.Grow(dst[:0], int(size))[:size]
		_, err = io.ReadFull(r, dst)
	}
	if err != nil {
		return nil, fmt.Errorf("read a snapshot: %w", err)
	}
	return dst, nil
}

// incoming is a snapshot that lies in scratch files.
type incoming struct {
	state *state
	index uint64
	files scratchFiles
	// sst is the file being written, and written its size so far.
	sst     *sstable.Writer
	written int
}

// Receive implements replica.Machine.
func (m *Machine) Receive(shard int, index uint64, r io.Reader) (replica.Incoming, error) {
	in := &incoming{state: m.shard(shard), index: index, files: scratchFiles{m: m}}
	if err := errors.Join(in.read(bufio.NewReaderSize(r, 256<<10)), in.finishFile()); err != nil {
		return nil, errors.Join(err, in.Close())
	}
	return in, nil
}

func (in *incoming) read(r *bufio.Reader) error {
	if sent, err := r.ReadByte(); err != nil {
		return err
	} else if sent != format {
		return fault.New(fault.Unsupported, "the snapshot has format %d, and this binary knows only %d", sent, format)
	}
	if err := readPairs(r, in.addData); err != nil {
		return err
	}
	// Ingest excises only one span, so the state file clears the other itself.
	old, applied := stateSpan(in.state.id).stored(), mvcc.Bare(stateKey(in.state.id, kindApplied))
	if err := in.nextFile(); err != nil {
		return err
	}
	if err := errors.Join(in.sst.DeleteRange(old.Start, old.End), in.sst.Set(applied, binary.BigEndian.AppendUint64(nil, in.index))); err != nil {
		return err
	}
	err := readPairs(r, func(key, value []byte) error {
		if bytes.Equal(key, applied) {
			return nil
		}
		return in.sst.Set(key, value)
	})
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, r) // the sender's verdict comes with the end of the stream
	return err
}

func readPairs(r *bufio.Reader, add func(key, value []byte) error) (err error) {
	var key, value []byte
	for {
		if key, err = readField(r, key); err != nil || len(key) == 0 {
			return err
		}
		if value, err = readField(r, value); err != nil {
			return err
		}
		if err := add(key, value); err != nil {
			return err
		}
	}
}

func (in *incoming) addData(key, value []byte) error {
	if in.sst == nil || in.written >= snapshotFileSize {
		if err := in.nextFile(); err != nil {
			return err
		}
	}
	in.written += len(key) + len(value)
	return in.sst.Set(key, value)
}

func (in *incoming) nextFile() (err error) {
	if err = in.finishFile(); err == nil {
		in.sst, err = in.files.create()
	}
	return err
}

func (in *incoming) finishFile() error {
	sst := in.sst
	if in.sst, in.written = nil, 0; sst == nil {
		return nil
	}
	return sst.Close()
}

// Install implements replica.Incoming.
func (in *incoming) Install() error {
	m, s := in.files.m, in.state
	s.mu.Lock()
	defer s.mu.Unlock()
	err := m.ingest(in.files.paths, new(dataSpan(s.id)))
	s.installs++
	loadErr := m.load(s)
	s.dropped = s.applied == 0
	return errors.Join(err, loadErr)
}

// Close implements replica.Incoming.
func (in *incoming) Close() error { return in.files.remove() }

// Drop implements replica.Machine. It installs a snapshot of nothing, which
// frees the disk space at once.
func (m *Machine) Drop(shard int) error {
	in, err := m.Receive(shard, 0, bytes.NewReader(appendField(appendField([]byte{format}, nil), nil)))
	if err != nil {
		return err
	}
	return errors.Join(in.Install(), in.Close())
}
