package exchange

import (
	"bytes"
	"io"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/segments"
)

// Receive adds the segments that Send wrote for all of a table's shards.
func (d *Draft) Receive(in io.Reader, shards []int) error {
	var last Entries
	var data []byte
	var ends []uint32
	endBefore := func(shard int) {
		for len(ends) < shard {
			ends = append(ends, uint32(len(data)))
		}
	}
	seal := func() error {
		if len(data) == 0 {
			return nil
		}
		endBefore(len(shards))
		pooled := append(pool.Get(len(data))[:0], data...)
		segment := &segments.Segment{Codebook: last.Codebook, Frame: last.Frame, Data: pooled, Ends: ends}
		data, ends = data[:0], nil
		return d.Add(last.Stream, segment)
	}
	err := Receive(in, shards, func(e Entries) error {
		alike := e.Stream == last.Stream && e.Codebook == last.Codebook && bytes.Equal(e.Frame, last.Frame)
		if !alike || e.Shard <= last.Shard {
			if err := seal(); err != nil {
				return err
			}
		}
		endBefore(e.Shard)
		last, data = e, append(data, e.Data...)
		return nil
	})
	if err != nil {
		return err
	}
	return seal()
}
