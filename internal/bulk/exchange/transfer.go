package exchange

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/segments"
)

// A transfer is a series of outputs, in varints and counted bytes. TLS guards it on the way.
//
//	output   its id, the number of its segments, and these
//	segment  its stream, the number of its codebook in this transfer and the first time its bytes,
//	         its frame unless the last with that codebook had the same, and each shard's part

// sendSize is what goes to the network at once.
const sendSize = 256 << 10

var (
	senders   = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, sendSize) }}
	receivers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 4<<10) }} // a part that is larger passes it by
)

// sender writes one transfer. Its bufio.Writer keeps the first error for Flush.
type sender struct {
	*bufio.Writer
	to        io.Writer
	codebooks map[*segments.Codebook]int
	frames    map[*segments.Codebook][]byte // the last of each
	// earlier counts the codebooks that the transfer has had before these.
	earlier int
}

func newSender(w io.Writer) sender {
	out := senders.Get().(*bufio.Writer)
	out.Reset(w)
	return sender{out, w, map[*segments.Codebook]int{}, map[*segments.Codebook][]byte{}, 0}
}

func (s sender) finish() error {
	wire.EndAfterNextWrite(s.to)
	return s.Flush()
}

func (s sender) release() {
	s.Reset(nil)
	senders.Put(s.Writer)
}

func (s sender) number(n uint64) { _, _ = s.Write(binary.AppendUvarint(s.AvailableBuffer(), n)) }

func (s sender) counted(b []byte) {
	s.number(uint64(len(b)))
	_, _ = s.Write(b)
}

func (s sender) beginOutput(id plan.OutputID, segments int) {
	s.number(uint64(id))
	s.number(uint64(segments))
}

func (s sender) beginSegment(stream int, codebook *segments.Codebook, frame []byte) {
	s.number(uint64(stream))
	if n, sent := s.codebooks[codebook]; sent {
		s.number(uint64(s.earlier + n))
	} else {
		s.number(uint64(s.earlier + len(s.codebooks)))
		s.counted(codebook.Bytes())
		s.codebooks[codebook] = len(s.codebooks)
	}
	if bytes.Equal(s.frames[codebook], frame) {
		s.number(0)
		return
	}
	s.frames[codebook] = frame
	s.counted(frame)
}

// Send is Deliver to another node.
func (o *Outputs) Send(w io.Writer, ids []plan.OutputID, shards []int) error {
	out := newSender(w)
	defer out.release()
	if err := o.send(out, ids, shards); err != nil {
		return err
	}
	return out.finish()
}

// SendAround is Send for all outputs after the first n, with a pause. Those that are sealed by its end follow it.
func (o *Outputs) SendAround(w io.Writer, n int, shards []int, pause func()) error {
	out, ids := newSender(w), o.Since(n)
	err := cmp.Or(o.send(out, ids, shards), out.Flush())
	if out.release(); err != nil { // hundreds of transfers may pause at once
		return err
	}
	pause()
	rest := newSender(w)
	defer rest.release()
	rest.earlier = len(out.codebooks) // they go again, since they may have grown
	if err := o.send(rest, o.Since(n+len(ids)), shards); err != nil {
		return err
	}
	return rest.finish()
}

func (o *Outputs) send(out sender, ids []plan.OutputID, shards []int) error {
	var buffer []byte
	for _, id := range ids {
		blocks, err := o.output(id)
		if err != nil {
			return err
		}
		out.beginOutput(id, len(blocks))
		for _, b := range blocks {
			out.beginSegment(b.stream, b.codebook, b.frame)
			for _, shard := range shards {
				data, err := o.part(b, shard, &buffer)
				if err != nil {
					return err
				}
				out.counted(data)
				pool.SweepAfter(len(data))
			}
		}
	}
	return nil
}

// Forward sends all that the inbox has of one shard, as Send would.
func (in *Inbox) Forward(w io.Writer, shard int) error {
	if !slices.Contains(in.shards, shard) { // its outputs would seem to have nothing for that shard
		return nil
	}
	in.mu.Lock()
	outputs := maps.Clone(in.outputs)
	in.mu.Unlock()
	out := newSender(w)
	defer out.release()
	var entries []Entries
	for id, all := range outputs {
		entries = slices.DeleteFunc(append(entries[:0], all...), func(e Entries) bool { return e.Shard != shard })
		out.beginOutput(id, len(entries))
		for _, e := range entries {
			out.beginSegment(e.Stream, e.Codebook, e.Frame)
			out.counted(e.Data)
		}
	}
	return out.finish()
}

// sink takes what a transfer brings.
type sink struct {
	// room returns the memory for a part.
	room    func(n int) ([]byte, error)
	entries Receiver
	// codebook gets bytes that it must not keep.
	codebook func(encoded []byte) *segments.Codebook
	// whole follows an output's last entries.
	whole func(plan.OutputID)
}

// Receive reads what Send wrote for the same shards.
func Receive(in io.Reader, shards []int, receive Receiver) error {
	var buffer []byte
	defer func() { pool.Put(buffer) }()
	return sink{
		room: func(n int) ([]byte, error) {
			if n > cap(buffer) {
				pool.Put(buffer)
				buffer = pool.Get(n)
			}
			return buffer[:n], nil
		},
		entries:  func(e Entries) error { e.Borrowed = true; return receive(e) },
		whole:    func(plan.OutputID) {},
		codebook: func(encoded []byte) *segments.Codebook { return segments.NewCodebook(slices.Clone(encoded)) },
	}.receive(in, shards)
}

// reader takes a transfer apart. Once it has failed it gives zeros.
type reader struct {
	*bufio.Reader
	err     error
	scratch []byte
}

func (r *reader) borrow(n int) ([]byte, error) {
	r.scratch = slices.Grow(r.scratch[:0], n)
	return r.scratch[:n], nil
}

func (r *reader) number() (n int) {
	if r.err != nil {
		return 0
	}
	u, err := binary.ReadUvarint(r)
	r.err = err
	return int(u)
}

func (r *reader) counted(room func(int) ([]byte, error)) (b []byte) {
	if n := r.number(); n > 0 && r.err == nil {
		if b, r.err = room(n); r.err == nil {
			_, r.err = io.ReadFull(r, b)
		}
	}
	return b
}

func fresh(n int) ([]byte, error) { return make([]byte, n), nil }

func (s sink) receive(in io.Reader, shards []int) error {
	r := reader{Reader: receivers.Get().(*bufio.Reader)}
	r.Reset(in)
	defer func() { r.Reset(nil); receivers.Put(r.Reader) }()
	var codebooks []*segments.Codebook
	var frames [][]byte
	for {
		id := plan.OutputID(r.number())
		if errors.Is(r.err, io.EOF) {
			return nil
		}
		for left := r.number(); left > 0 && r.err == nil; left-- {
			e, codebook := Entries{Stream: r.number()}, r.number()
			if codebook >= len(codebooks) {
				codebook, codebooks = len(codebooks), append(codebooks, s.codebook(r.counted(r.borrow)))
				frames = append(frames, nil)
			}
			if frame := r.counted(fresh); frame != nil {
				frames[codebook] = frame
			}
			e.Codebook, e.Frame = codebooks[codebook], frames[codebook]
			for _, e.Shard = range shards {
				if e.SetData(r.counted(s.room)); r.err == nil && len(e.Data) > 0 {
					r.err = s.entries(e)
				}
			}
		}
		if errors.Is(r.err, io.EOF) {
			return io.ErrUnexpectedEOF
		} else if r.err != nil {
			return r.err
		}
		s.whole(id)
	}
}
