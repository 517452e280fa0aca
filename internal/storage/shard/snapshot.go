package shard

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/damage"
	"bulkhead/internal/storage/replica"
)

// A snapshot is the format byte, then the shard's plain data, its state and its runs as
// length-prefixed keys and values, each of the three ended by an empty key.

// snapshotFileSize is where a received snapshot is cut into SSTs.
const snapshotFileSize = 64 << 20

// snapshot holds iterators, since unlike a Pebble snapshot they outlive an excise.
type snapshot struct {
	parts []*pebble.Iterator
	// lineage is the last entry of the state, in place of the sender's own.
	lineage []byte
}

// statePart is the state's place among the parts.
const statePart = 1

func snapshotSpans(shard int) []Span {
	return []Span{dataSpan(shard), stateSpan(shard), dataSpan(shard).packed()}
}

// Snapshot implements replica.Machine.
func (m *Machine) Snapshot(shard int) (replica.Snapshot, error) {
	held := m.shard(shard)
	held.mu.RLock()                 // or it could miss a run that a purge is replacing
	whole, err := m.db.NewIter(nil) // its clones see one moment, so an entry being unpacked is in some part
	lineage, originErr := m.lineage(held)
	held.mu.RUnlock()
	if err != nil {
		return nil, err
	} else if originErr != nil {
		return nil, errors.Join(originErr, whole.Close())
	}
	s := &snapshot{lineage: appendField(appendField(nil, mvcc.Bare(lineageKey(shard))), lineage.through(m.node))}
	for i, span := range snapshotSpans(shard) {
		if i == statePart {
			span.Hi = lineageKey(shard)
		}
		iter, err := whole.Clone(pebble.CloneOptions{IterOptions: span.options()})
		if err != nil {
			return nil, errors.Join(err, s.Close(), whole.Close())
		}
		s.parts = append(s.parts, iter)
	}
	return s, whole.Close()
}

func (s *snapshot) Write(w io.Writer) error {
	pending := []byte{formats.Active()}
	for i, iter := range s.parts {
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
		if i == statePart {
			pending = append(pending, s.lineage...)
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
	// left is the part of the current span that its files have yet to clear.
	left pebble.KeyRange
}

// Receive implements replica.Machine.
func (m *Machine) Receive(shard int, index uint64, r io.Reader) (replica.Incoming, error) {
	in := &incoming{state: m.shard(shard), index: index, files: scratchFiles{m: m}}
	if err := in.read(bufio.NewReaderSize(r, 256<<10)); err != nil {
		return nil, errors.Join(err, in.Close())
	}
	return in, nil
}

func (in *incoming) read(r *bufio.Reader) error {
	sent, err := r.ReadByte()
	if err != nil {
		return err
	}
	if err := checkKnown("the snapshot", []byte{sent}); err != nil {
		return err
	}
	applied := mvcc.Bare(stateKey(in.state.id, kindApplied))
	for _, span := range snapshotSpans(in.state.id) {
		if in.left = span.stored(); bytes.HasPrefix(span.Lo, []byte(mvcc.PackedStart)) {
			in.left = pebble.KeyRange{} // Install excises these, and Pebble rewrites a file that deletes a range
		}
		if err := in.nextFile(); err != nil {
			return err
		}
		var err error
		if bytes.HasPrefix(span.Lo, []byte(mvcc.DataEnd)) {
			err = in.add(applied, binary.BigEndian.AppendUint64(nil, in.index))
		}
		readErr := readPairs(r, func(key, value []byte) error {
			if bytes.Equal(key, applied) {
				return nil
			}
			return in.add(key, value)
		})
		if err = errors.Join(err, readErr, in.finishFile(in.left.End)); err != nil {
			return err
		}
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

func (in *incoming) add(key, value []byte) error {
	if in.written >= snapshotFileSize {
		if err := in.finishFile(bytes.Clone(key)); err != nil {
			return err
		}
		if err := in.nextFile(); err != nil {
			return err
		}
	}
	in.written += len(key) + len(value)
	return in.sst.Set(key, value)
}

func (in *incoming) nextFile() (err error) {
	in.sst, err = in.files.create()
	return err
}

// finishFile has the file clear its part of the span, since Ingest excises only one of the three.
func (in *incoming) finishFile(end []byte) error {
	sst, start := in.sst, in.left.Start
	if in.sst, in.written, in.left.Start = nil, 0, end; sst == nil {
		return nil
	} else if in.left.End == nil {
		return sst.Close()
	}
	return errors.Join(sst.DeleteRange(start, end), sst.Close())
}

// Install implements replica.Incoming.
func (in *incoming) Install() error {
	m, s := in.files.m, in.state
	s.placing.Lock()
	defer s.placing.Unlock()
	s.erasing.Lock()
	defer s.erasing.Unlock()
	runs := dataSpan(s.id).packed().stored()
	rehearsal := damage.Rehearse(m.options)
	defer rehearsal.Close()
	if err := m.readEdges(rehearsal, runs); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := m.db.IngestAndExcise(context.Background(), in.files.paths, nil, nil, runs)
	err = errors.Join(err, m.flusher.flush()) // see ingest
	s.installs++
	loadErr := m.load(s)
	s.dropped = s.applied == 0
	return errors.Join(err, loadErr)
}

// Close implements replica.Incoming.
func (in *incoming) Close() error { return in.files.remove() }

// Drop implements replica.Machine. It installs a snapshot of nothing, and then
// cuts the plain entries out of the files that they share with other shards.
func (m *Machine) Drop(shard int) error {
	in, err := m.Receive(shard, 0, bytes.NewReader([]byte{formats.Active(), 0, 0, 0}))
	if err != nil {
		return err
	}
	if err := errors.Join(in.Install(), in.Close()); err != nil {
		return err
	}
	return m.cutOut(context.Background(), dataSpan(shard).stored())
}
