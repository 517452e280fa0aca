package shuffle

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"bulkhead/internal/base/pool"
)

const (
	// frameSize is what a frame gathers from many tasks, unless one task's part is
	// larger. It is still in the cache when its receiver reads it.
	frameSize  = 64 << 10
	headerSize = 8
	// sendSize is what goes to the network at once.
	sendSize = 256 << 10
)

// Frame is whole entries (see runs.Append) of one stream of one shard.
type Frame struct {
	Shard, Stream int
	Entries       []byte
}

// Receiver takes a frame, whose entries are valid only during the call.
type Receiver func(Frame) error

// Deliver hands over the given shards' part of the given outputs.
func (o *Outputs) Deliver(ids, shards []int, receive Receiver) error {
	blocks, err := o.blocks(ids)
	if err != nil {
		return err
	}
	buffer := pool.Get(frameSize)
	defer pool.Put(buffer)
	for _, shard := range shards {
		for stream := range o.Streams {
			if err := o.deliverPartition(blocks, Frame{shard, stream, buffer[:0]}, receive); err != nil {
				return err
			}
		}
	}
	return nil
}

func (o *Outputs) deliverPartition(blocks []*block, frame Frame, receive Receiver) error {
	for _, b := range blocks {
		part, err := o.find(b, frame.Shard*o.Streams+frame.Stream)
		if err != nil {
			return err
		}
		if len(frame.Entries) > 0 && len(frame.Entries)+part.size() > cap(frame.Entries) {
			if err := receive(frame); err != nil {
				return err
			}
			frame.Entries = frame.Entries[:0]
		}
		if frame.Entries, err = o.appendPart(frame.Entries, b, part); err != nil {
			return err
		}
	}
	if len(frame.Entries) == 0 {
		return nil
	}
	return receive(frame)
}

var senders = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, sendSize) }}

// Send is Deliver to another node, which calls Receive. TLS guards the bytes on the way.
func (o *Outputs) Send(w io.Writer, ids, shards []int) error {
	out := senders.Get().(*bufio.Writer)
	out.Reset(w)
	defer func() { out.Reset(nil); senders.Put(out) }()
	err := o.Deliver(ids, shards, func(frame Frame) error {
		header := binary.BigEndian.AppendUint16(out.AvailableBuffer(), uint16(frame.Shard))
		header = binary.BigEndian.AppendUint16(header, uint16(frame.Stream))
		_, _ = out.Write(binary.BigEndian.AppendUint32(header, uint32(len(frame.Entries)))) // an error stays
		_, err := out.Write(frame.Entries)
		return err
	})
	if err != nil {
		return err
	}
	return out.Flush()
}

// Receive reads what Send wrote.
func Receive(r io.Reader, receive Receiver) error {
	buffer := pool.Get(frameSize)
	defer func() { pool.Put(buffer) }()
	var header [headerSize]byte
	for {
		if _, err := io.ReadFull(r, header[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		size := int(binary.BigEndian.Uint32(header[4:]))
		buffer = slices.Grow(buffer[:0], size)[:size]
		if _, err := io.ReadFull(r, buffer); err != nil {
			return err
		}
		if err := receive(Frame{int(binary.BigEndian.Uint16(header[0:])), int(binary.BigEndian.Uint16(header[2:])), buffer}); err != nil {
			return err
		}
	}
}
