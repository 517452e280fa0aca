// Package segments packs entries once for their whole way from a reader to a sorted run. A worker's
// Writer seals them into segments, which are partitioned by shard and take about a third of the
// entries' bytes. The parts travel as they are, and Sort turns those of one shard into ordered batches.
package segments

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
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
	return Part{s.Codebook, s.Frame, s.Data[start:s.Ends[partition]]}
}

// Part is one partition of a segment. Its bytes are trusted: whoever stores or sends them guards them.
type Part struct {
	Codebook *Codebook
	Frame    []byte
	// Data is a count of entries, the bytes of literals that stems have abridged, the literals, and the records.
	Data []byte
}

// Len is the number of entries.
func (p Part) Len() int {
	n, _ := binary.Uvarint(p.Data)
	return int(n)
}

// expandedLen is what the literals that have stems will take beside Data.
func (p Part) expandedLen() int {
	_, head := binary.Uvarint(p.Data)
	n, _ := binary.Uvarint(p.Data[max(head, 0):])
	return int(n)
}

// split takes Data apart, given the part's frame.
func (p Part) split(f *frame) (entries int, literals, records []byte, err error) {
	n, head := binary.Uvarint(p.Data)
	_, more := binary.Uvarint(p.Data[max(head, 0):])
	if head <= 0 || more <= 0 || n*uint64(f.bytes()) > uint64(len(p.Data)-head-more) {
		return 0, nil, nil, errDamaged
	}
	end := len(p.Data) - int(n)*f.bytes()
	return int(n), p.Data[head+more : end], p.Data[end:], nil
}

var errDamaged = fault.New(fault.Corrupt, "a part of a task's output cannot be decoded")

// Codebook has the shapes and dictionaries that many segments of a Writer share. It only
// grows, so its bytes at any time serve all segments that were sealed before.
type Codebook struct{ latest atomic.Pointer[edition] }

// edition is a codebook at one time. It is decoded once for all the shards that a node builds, since each may have a thousand.
type edition struct {
	encoded []byte
	entries func() ([]entry, error)
}

func newEdition(encoded []byte) *edition {
	return &edition{encoded, sync.OnceValues(func() (entries []entry, err error) {
		if wire.Unmarshal(encoded, &entries) != nil {
			return nil, errDamaged
		}
		return entries, nil
	})}
}

// NewCodebook undoes Bytes. It keeps encoded.
func NewCodebook(encoded []byte) *Codebook {
	c := new(Codebook)
	c.latest.Store(newEdition(encoded))
	return c
}

// Bytes returns what another node needs to read the parts.
func (c *Codebook) Bytes() []byte { return c.latest.Load().encoded }

// entry is what a codebook says of one column.
type entry struct {
	_     struct{} `cbor:",toarray"`
	Shape shape
	// Words has, for each lane, a byte of length and the text of each word.
	Words [][]byte
	// Stems has the same of stems, for the lanes that abridge their literals.
	Stems map[int][]byte
}

// entries must not be changed.
func (c *Codebook) entries() ([]entry, error) { return c.latest.Load().entries() }
