package shuffle

import (
	"encoding/binary"
	"errors"
	"io"

	"bulkhead/internal/base/pool"
)

const (
	// frameSize is what a frame gathers from many tasks, unless one task's part is larger.
	frameSize  = 256 << 10
	headerSize = 8
)

// Frame is whole entries (see runs.Append) of one stream of one shard.
type Frame struct{ Shard, Stream, Size int }

// Receiver takes a frame by calling fill, once, with Size bytes of its own memory.
type Receiver func(frame Frame, fill func([]byte) error) error

// Deliver hands over the given shards' part of the given outputs.
func (o *Outputs) Deliver(ids, shards []int, receive Receiver) error {
	blocks, err := o.blocks(ids)
	if err != nil {
		return err
	}
	for _, shard := range shards {
		for stream := range o.Streams {
			if err := o.deliverPartition(blocks, Frame{Shard: shard, Stream: stream}, receive); err != nil {
				return err
			}
		}
	}
	return nil
}

func (o *Outputs) deliverPartition(blocks []*block, frame Frame, receive Receiver) error {
	partition := frame.Shard*o.Streams + frame.Stream
	for len(blocks) > 0 {
		n := 0
		for frame.Size = 0; n < len(blocks) && (frame.Size == 0 || frame.Size+blocks[n].size(partition) <= frameSize); n++ {
			frame.Size += blocks[n].size(partition)
		}
		if frame.Size == 0 {
			break
		}
		err := receive(frame, func(dst []byte) error {
			for _, b := range blocks[:n] {
				if size := b.size(partition); size > 0 {
					if err := o.read(dst[:size], b, partition); err != nil {
						return err
					}
					dst = dst[size:]
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		blocks = blocks[n:]
	}
	return nil
}

// Send is Deliver to another node, which calls Receive. TLS guards the bytes on the way.
func (o *Outputs) Send(w io.Writer, ids, shards []int) error {
	buffer := pool.Get(frameSize + headerSize)[:0]
	defer func() { pool.Put(buffer) }()
	err := o.Deliver(ids, shards, func(frame Frame, fill func([]byte) error) error {
		if need := headerSize + frame.Size; len(buffer)+need > cap(buffer) {
			if _, err := w.Write(buffer); err != nil {
				return err
			}
			if buffer = buffer[:0]; need > cap(buffer) {
				buffer = pool.Get(need)[:0]
			}
		}
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(frame.Shard))
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(frame.Stream))
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(frame.Size))
		buffer = buffer[:len(buffer)+frame.Size]
		return fill(buffer[len(buffer)-frame.Size:])
	})
	if err == nil {
		_, err = w.Write(buffer)
	}
	return err
}

// Receive reads what Send wrote.
func Receive(r io.Reader, receive Receiver) error {
	fill := func(dst []byte) error {
		_, err := io.ReadFull(r, dst)
		return err
	}
	var header [headerSize]byte
	for {
		if err := fill(header[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		frame := Frame{
			Shard:  int(binary.BigEndian.Uint16(header[0:])),
			Stream: int(binary.BigEndian.Uint16(header[2:])),
			Size:   int(binary.BigEndian.Uint32(header[4:])),
		}
		if err := receive(frame, fill); err != nil {
			return err
		}
	}
}
