package shuffle

import "bulkhead/internal/base/pool"

// frameSize is what a frame gathers from many tasks, unless one task's part is
// larger. It is still in the cache when its receiver reads it.
const frameSize = 64 << 10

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
		part, err := o.find(b, frame.Shard*len(o.Streams)+frame.Stream)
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
