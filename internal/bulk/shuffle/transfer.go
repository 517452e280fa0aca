package shuffle

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/data/runs"
)

// A transfer is a series of messages, each a header and a body: plain entries, or a page of them.
type header struct {
	Shard, Stream uint16
	Packed        bool
	Size          uint32
}

const (
	// sendSize is what goes to the network at once.
	sendSize = 256 << 10
	// leastPacked is the smallest frame in which a page's own description pays for itself.
	leastPacked = 2 << 10
)

// Request names what a transfer carries.
type Request struct {
	Outputs, Shards []int
	// Packed asks for less than half the bytes, for more work at both ends.
	Packed bool
}

// sender has the buffers of one transfer.
type sender struct {
	out  *bufio.Writer
	page []byte
}

var senders = sync.Pool{New: func() any { return &sender{out: bufio.NewWriterSize(nil, sendSize)} }}

// Send is Deliver to another node, which calls Receive. TLS guards the bytes on the way.
func (o *Outputs) Send(w io.Writer, req Request) error {
	s := senders.Get().(*sender)
	s.out.Reset(w)
	defer func() { s.out.Reset(nil); senders.Put(s) }()
	err := o.Deliver(req.Outputs, req.Shards, func(frame Frame) error {
		pool.SweepAfter(len(frame.Entries))
		if !req.Packed || len(frame.Entries) < leastPacked || len(frame.Entries) > pages.Oversized {
			return s.write(frame, false, frame.Entries)
		}
		builder := o.packers[frame.Stream].Get().(*pages.Builder)
		defer o.packers[frame.Stream].Put(builder)
		return s.pack(frame, builder)
	})
	if err != nil {
		return err
	}
	return s.out.Flush()
}

func (s *sender) pack(frame Frame, builder *pages.Builder) error {
	for key, value, rest := runs.Next(frame.Entries); key != nil; key, value, rest = runs.Next(rest) {
		if builder.Add(key, value); builder.Full() || len(rest) == 0 {
			s.page = builder.Finish(s.page[:0])
			if err := s.write(frame, true, s.page); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *sender) write(frame Frame, packed bool, body []byte) error {
	err := binary.Write(s.out, binary.BigEndian, header{uint16(frame.Shard), uint16(frame.Stream), packed, uint32(len(body))})
	if err == nil {
		_, err = s.out.Write(body)
	}
	return err
}

// receiver has the buffers of one transfer.
type receiver struct {
	body, entries []byte
	page          pages.Page
}

var receivers = sync.Pool{New: func() any { return new(receiver) }}

// Receive reads what Send wrote.
func Receive(in io.Reader, receive Receiver) error {
	r := receivers.Get().(*receiver)
	defer func() {
		if cap(r.body) <= pages.Oversized {
			receivers.Put(r)
		}
	}()
	for {
		var h header
		if err := binary.Read(in, binary.BigEndian, &h); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		entries, err := r.read(in, h)
		if err != nil {
			return err
		}
		if err := receive(Frame{int(h.Shard), int(h.Stream), entries}); err != nil {
			return err
		}
	}
}

func (r *receiver) read(in io.Reader, h header) ([]byte, error) {
	r.body = slices.Grow(r.body[:0], int(h.Size))[:h.Size]
	if _, err := io.ReadFull(in, r.body); err != nil || !h.Packed {
		return r.body, err
	}
	if err := r.page.Open(r.body); err != nil {
		return nil, err
	}
	entries := r.entries[:0]
	for i := range r.page.Len() {
		value, err := r.page.Payload(i)
		if err != nil {
			return nil, err
		}
		entries = runs.Append(entries, r.page.Key(i), value)
	}
	r.entries = entries
	return entries, nil
}
