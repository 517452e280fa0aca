// Package build turns one shard's share of a load into its final SSTs.
package build

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/segments"
	"bulkhead/internal/data/sorting"
)

// Config describes one shard of one load.
type Config struct {
	Codec   *codec.Table
	Shard   int
	Version mvcc.Timestamp
	// Indexes are the positions to build. If 0, the rows, is among them, the
	// non-unique ones are derived from the rows and take no input.
	Indexes []int
	// Sort.Memory is for all of the shard's indexes together.
	Sort sorting.Config
	// FileSize is about how many bytes of keys, without prefix, and payloads fill a file.
	FileSize int64
	// MaxFiles, unless 0, bounds the files of each index: the last takes all
	// that remains. Nothing else, such as workers or memory, cuts a file.
	MaxFiles int
	// Create opens the next file of an index. Each
	// is closed. If Build fails, they are all to be thrown away.
	Create func(schema.IndexID) (io.WriteCloser, error)
	// Inline makes each file a packed.Inline, and not an SST.
	Inline bool
	// MaxDuplicates is how many duplicates Build names; at least one.
	MaxDuplicates int
	// Deletes makes runs of deletions. Draft takes ranked rows, and keeps one for each key.
	Deletes, Draft bool
	Unordered      Unordered
	// CreateAside opens the next file for the rows that SetAside picks.
	CreateAside func() (io.WriteCloser, error)
}

// Shard collects entries and then builds the files. It is for one goroutine at a time.
type Shard struct {
	config  Config
	sorters []*sorting.Sorter // by index position; nil if it is not built
	derived []int

	duplicates [][]byte
	ranking    ranking
	aside      *aside
}

// NewShard returns a Shard with no entries.
func NewShard(config Config) *Shard {
	indexes := config.Codec.Schema.Indexes
	s := &Shard{config: config, sorters: make([]*sorting.Sorter, len(indexes))}
	for _, index := range config.Indexes {
		sort := config.Sort
		sort.Memory = func() int64 { return s.budget(index) }
		layout := config.Codec.Layout(index)
		if config.Draft && index == 0 {
			layout = encode.RankedLayout(config.Codec)
		}
		s.sorters[index] = sorting.NewSorter(layout, sort)
		if index != 0 && !indexes[index].Unique && slices.Contains(config.Indexes, 0) {
			s.derived = append(s.derived, index)
		}
	}
	return s
}

// budget is the memory that one index may use now. A quarter of the whole is
// split evenly, so that none is starved, and the rest goes to whoever needs it.
func (s *Shard) budget(index int) int64 {
	total := s.config.Sort.Memory()
	own := total / 4 / int64(len(s.config.Indexes))
	for other, sorter := range s.sorters {
		if sorter != nil && other != index {
			total -= max(sorter.Used(), own)
		}
	}
	return max(total, own)
}

// Used is the part of its budget that it holds.
func (s *Shard) Used() (used int64) {
	for _, sorter := range s.sorters {
		if sorter != nil {
			used += sorter.Used()
		}
	}
	return used
}

// Add takes entries of the index. Unless they are borrowed, they must stay as they are until Close.
func (s *Shard) Add(ctx context.Context, index int, part segments.Part, borrowed bool) error {
	switch {
	case index < 0 || index >= len(s.sorters) || s.sorters[index] == nil || slices.Contains(s.derived, index):
		return fault.New(fault.Internal, "index %d of %s takes no entries in this load", index, s.config.Codec.Schema.Name)
	case borrowed:
		return s.sorters[index].AddCopy(ctx, part)
	}
	return s.sorters[index].Add(ctx, part)
}

// Build writes the files.
// It returns user keys that came more than once; the files hold each key once.
func (s *Shard) Build(ctx context.Context) (duplicates [][]byte, err error) {
	// The indexes that came as input go before the rows, and leave their memory to the derived ones.
	var order []int
	for index, sorter := range slices.Backward(s.sorters) {
		if sorter != nil && !slices.Contains(s.derived, index) {
			order = append(order, index)
		}
	}
	for _, index := range append(order, s.derived...) {
		if err := s.buildIndex(ctx, index); err != nil {
			return nil, err
		}
	}
	return s.duplicates, nil
}

func (s *Shard) buildIndex(ctx context.Context, index int) error {
	files, sorter := newFiles(&s.config, index), s.sorters[index]
	var locals []*localIndex
	for i := 0; index == 0 && i < len(s.derived); i++ {
		locals = append(locals, s.newLocalIndex(s.derived[i]))
	}
	err := sorter.Sorted(ctx, func(batch *columns.Batch, repeats []int) error {
		for _, i := range repeats {
			s.noteDuplicate(columns.AppendEntry(slices.Clone(files.target.Prefix), batch.Key(), i))
		}
		if batch.Remove(repeats); s.config.Draft && index == 0 {
			rows := s.ranking.withoutRank(batch)
			if err := checkOldKeys(s.config.Codec, files.target.Prefix, rows); err != nil {
				return err
			}
			var err error
			if batch, err = s.ranking.first(s.config.Codec, rows, s.config.Unordered); err != nil {
				return err
			}
			if err := s.aside.take(batch); err != nil || batch.Len == 0 {
				return err
			}
		}
		for _, local := range locals {
			if err := local.add(ctx, batch); err != nil {
				return err
			}
		}
		return files.add(batch)
	})
	for _, local := range locals {
		err = cmp.Or(err, local.flush(ctx))
	}
	return errors.Join(err, files.finish(), s.aside.finish(), sorter.Close())
}

// localIndex takes the entries that a non-unique index has for the rows, on their way to its sorter.
type localIndex struct {
	deriver *codec.Deriver
	writer  *segments.Writer
	sorter  *sorting.Sorter
	limit   int // of the writer's memory
}

func (s *Shard) newLocalIndex(index int) *localIndex {
	const inCache = 256 << 10
	c := s.config.Codec
	return &localIndex{c.NewDeriver(index), segments.NewWriter(c.Layout(index), 1), s.sorters[index], int(min(inCache, s.config.Sort.Memory()/4))}
}

var onePartition [columns.BatchLen]uint16

func (l *localIndex) add(ctx context.Context, rows *columns.Batch) error {
	if l.writer.Add(l.deriver.Derive(rows), onePartition[:]); l.writer.Memory() < l.limit {
		return nil
	}
	return l.flush(ctx)
}

func (l *localIndex) flush(ctx context.Context) error {
	segment := l.writer.Seal()
	if segment == nil {
		return nil
	}
	defer pool.Put(segment.Data)
	return l.sorter.AddCopy(ctx, segment.Part(0))
}

func (s *Shard) noteDuplicate(key []byte) {
	n := len(s.duplicates)
	if n == 0 || n < s.config.MaxDuplicates && !slices.Equal(s.duplicates[n-1], key) {
		s.duplicates = append(s.duplicates, key)
	}
}

// Close frees the memory and removes what was spilled.
func (s *Shard) Close() error {
	var err error
	for _, sorter := range s.sorters {
		if sorter != nil {
			err = errors.Join(err, sorter.Close())
		}
	}
	return err
}
