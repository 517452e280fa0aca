// Package encode turns a task into segments: it reads files as batches of rows, derives the
// entries that travel with them, and partitions both by shard. An index build's rows come from the store instead.
package encode

import (
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/segments"
)

// Streams gives the entries of some indexes for batches of rows, each with its shard. It belongs to one goroutine.
type Streams struct {
	table    *codec.Table
	derivers []*codec.Deriver // nil for the rows themselves
	joiner   columns.Joiner

	ofRows, shards [columns.BatchLen]uint16
}

// NewStreams returns a stream for each of the index positions.
func NewStreams(table *codec.Table, indexes []int) *Streams {
	s := &Streams{table: table, derivers: make([]*codec.Deriver, len(indexes))}
	for stream, index := range indexes {
		if index != 0 {
			s.derivers[stream] = table.NewDeriver(index)
		}
	}
	return s
}

// AnyShard is for rows that have not been placed yet.
const AnyShard = verify.AnyShard

// Each calls visit with every stream's entries, which are valid only during the call. The rows lie on the given shard.
func (s *Streams) Each(rows *columns.Batch, shard int, visit func(stream int, entries *columns.Batch, shards []uint16) error) error {
	ofRows := s.ofRows[:rows.Len]
	if shard == AnyShard {
		s.table.Place(ofRows, s.joiner.Join(nil, rows.Key(), nil, rows.Len))
	} else {
		for i := range ofRows {
			ofRows[i] = uint16(shard)
		}
	}
	for stream, deriver := range s.derivers {
		entries, shards := rows, ofRows
		if deriver != nil {
			entries, shards = deriver.Derive(rows), s.shards[:rows.Len]
			deriver.Place(shards, ofRows)
		}
		if err := visit(stream, entries, shards); err != nil {
			return err
		}
	}
	return nil
}

// Output takes a task's segments.
type Output interface {
	Add(stream int, segment *segments.Segment) error
}

// Partitioner makes the segments of one task after another, and so learns the data once. It belongs to one goroutine.
type Partitioner struct {
	streams *Streams
	writers []*segments.Writer
	ranker  *ranker
	// Memory is what the entries may take before they are sealed.
	Memory int
	// CheckKeys is for stored rows, which nobody has measured against a new index.
	CheckKeys bool
}

// NewPartitioner returns one for the entries of the given index positions.
func NewPartitioner(table *codec.Table, indexes []int) *Partitioner {
	p := &Partitioner{streams: NewStreams(table, indexes)}
	for _, index := range indexes {
		p.writers = append(p.writers, segments.NewWriter(table.Layout(index), table.Schema.Shards))
	}
	return p
}

// Add takes rows that lie on the given shard, or on AnyShard.
func (p *Partitioner) Add(rows *columns.Batch, shard int, out Output) error {
	return p.AddExcept(rows, shard, nil, out)
}

// AddExcept is Add without some of the rows' entries.
func (p *Partitioner) AddExcept(rows *columns.Batch, shard int, omitted Omissions, out Output) error {
	memory := 0
	err := p.streams.Each(rows, shard, func(stream int, entries *columns.Batch, shards []uint16) error {
		if omitted != nil && len(omitted[stream]) > 0 {
			rest := othersThan(omitted[stream], entries.Len)
			entries, shards = only(entries, rest), valuesAt(shards, rest)
		}
		if p.CheckKeys {
			if err := codec.CheckKeys(entries); err != nil {
				return err
			}
		}
		if entries.Len > 0 {
			p.writers[stream].Add(p.ranker.ranked(entries), shards)
		}
		memory += p.writers[stream].Memory()
		return nil
	})
	if err != nil || memory < p.Memory {
		return err
	}
	return p.Flush(out)
}

// Flush seals what has been added.
func (p *Partitioner) Flush(out Output) error {
	for stream, w := range p.writers {
		if segment := w.Seal(); segment != nil {
			if err := out.Add(stream, segment); err != nil {
				return err
			}
		}
	}
	return nil
}

// Discard drops what a task that failed has left.
func (p *Partitioner) Discard() {
	for _, w := range p.writers {
		w.Discard()
	}
}

// Close recycles its memory.
func (p *Partitioner) Close() {
	for _, w := range p.writers {
		w.Close()
	}
}
