// Package segments packs entries once for their whole way from a reader to a sorted run. A worker's
// Writer seals them into segments, which are partitioned by shard and take about a third of the
// entries' bytes. The parts travel as they are, and Sort turns those of one shard into ordered batches.
package segments

import (
	"encoding/binary"

	"bulkhead/internal/base/fault"
)

// Segment is some entries of one index, by partition. It never changes.
type Segment struct {
	Codebook *Codebook
	Frame    []byte
	// Data has each partition's part, up to its place in Ends. It comes from package pool.
	Data []byte
	Ends []uint32
}

// Part returns the entries of a partition. Its Data is empty if there are none.
func (s *Segment) Part(partition int) Part {
	var start uint32
	if partition > 0 {
		start = s.Ends[partition-1]
	}
	return Part{Codebook: s.Codebook, Frame: s.Frame, Data: s.Data[start:s.Ends[partition]]}
}

// Part is one partition of a segment. Its bytes are trusted: whoever stores or sends them guards them.
type Part struct {
	Codebook *Codebook
	Frame    []byte
	// Data is a count of entries, the bytes of literals that stems have abridged, the literals, and the records.
	Data []byte
	// entries and expanded are the two counts, unless entries is 0.
	entries, expanded uint32
}

// SetData also notes the counts while they are in the cache. Fetching them again for each of a fleet's small parts would be slow.
func (p *Part) SetData(data []byte) {
	p.Data, p.entries = data, 0
	p.entries, p.expanded = p.counts()
}

// counts returns the number of entries, and what the literals that have stems will take beside Data.
func (p Part) counts() (entries, expanded uint32) {
	if p.entries > 0 {
		return p.entries, p.expanded
	}
	n, head := binary.Uvarint(p.Data)
	more, _ := binary.Uvarint(p.Data[max(head, 0):])
	return uint32(n), uint32(more)
}

// Len is the number of entries.
func (p Part) Len() int {
	n, _ := p.counts()
	return int(n)
}

// split takes a part's Data apart, given the size of its records.
func split(data []byte, size int) (entries int, literals, records []byte, err error) {
	n, head := binary.Uvarint(data)
	_, more := binary.Uvarint(data[max(head, 0):])
	if head <= 0 || more <= 0 || n*uint64(size) > uint64(len(data)-head-more) {
		return 0, nil, nil, errDamaged
	}
	end := len(data) - int(n)*size
	return int(n), data[head+more : end], data[end:], nil
}

var errDamaged = fault.New(fault.Corrupt, "a part of a task's output cannot be decoded")
