// Package stage turns one shard's share of a load into its final SSTs.
package stage

import (
	"context"
	"errors"
	"io"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/runs"
	"bulkhead/internal/data/schema"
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
	Sort runs.Config
	// FileSize is how many bytes of keys, without prefix, and payloads fill a file.
	FileSize int64
	// MaxFiles, unless 0, bounds the files of each index: the last takes all
	// that remains. Nothing else, such as workers or memory, cuts a file.
	MaxFiles int
	// Create opens the next file of an index. One file is open at a time, and
	// each is closed. If Build fails, they are all to be thrown away.
	Create func(schema.IndexID) (io.WriteCloser, error)
	// MaxDuplicates is how many duplicates Build names; at least one.
	MaxDuplicates int
}

// Shard collects entries and then builds the files. It is for one goroutine at a time.
type Shard struct {
	config  Config
	sorters []*runs.Sorter // by index position; nil if it is not built
	derived []int

	duplicates [][]byte
}

// NewShard returns a Shard with no entries.
func NewShard(config Config) *Shard {
	indexes := config.Codec.Schema.Indexes
	s := &Shard{config: config, sorters: make([]*runs.Sorter, len(indexes))}
	for _, index := range config.Indexes {
		sort := config.Sort
		sort.Memory = func() int64 { return s.budget(index) }
		s.sorters[index] = runs.NewSorter(sort)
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

// Add copies whole entries of the index (see runs.Append; keys without their prefix).
func (s *Shard) Add(index int, entries []byte) error {
	if index < 0 || index >= len(s.sorters) || s.sorters[index] == nil || slices.Contains(s.derived, index) {
		return fault.New(fault.Internal, "index %d of %s takes no entries in this load", index, s.config.Codec.Schema.Name)
	}
	return s.sorters[index].AddAll(entries)
}

// Build writes the files, which depend on nothing but the entries, FileSize and MaxFiles.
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
	files := newFiles(&s.config, index)
	var (
		deriver   *codec.Deriver
		deriveErr error
	)
	if index == 0 && len(s.derived) > 0 {
		deriver = s.config.Codec.NewDeriver(s.derived)
	}
	collect := func(index int, key, payload []byte) {
		if err := s.sorters[index].Add(key[codec.PrefixLen:], payload); err != nil {
			deriveErr = err
		}
	}
	sorter, userKey := s.sorters[index], slices.Clone(files.target.Prefix)
	err := sorter.Sorted(ctx, func(key, payload []byte) error {
		if sorter.Repeats() {
			s.noteDuplicate(append(userKey[:codec.PrefixLen], key...))
			return nil
		}
		if err := files.add(key, payload); err != nil || deriver == nil {
			return err
		}
		userKey = append(userKey[:codec.PrefixLen], key...)
		if err := deriver.Derive(userKey, payload, collect); err != nil {
			return err
		}
		return deriveErr
	})
	return errors.Join(err, files.finish(), sorter.Close())
}

func (s *Shard) noteDuplicate(key []byte) {
	n := len(s.duplicates)
	if n == 0 || n < s.config.MaxDuplicates && !slices.Equal(s.duplicates[n-1], key) {
		s.duplicates = append(s.duplicates, slices.Clone(key))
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
