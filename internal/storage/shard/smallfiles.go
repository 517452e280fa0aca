package shard

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/mvcc"
)

// Each index has files of its own, so that a compaction rewrites no other's runs. But a file takes some KiB of memory
// however little it holds. So on a node with many indexes, the small ones of each table pool theirs.
// Tables share none, since a damaged block would then hide which tables have runs: see findRunsByIndex.

const (
	// fewIndexes is how many a node may have on all its shards together before any are pooled.
	fewIndexes = 512
	// smallIndex is the estimatedBytes below which an index is pooled.
	smallIndex = 1 << 20
	// widestPool bounds the ids of indexes that one spans.
	widestPool = 256
	// fewFiles may stay apart in a pool.
	fewFiles = 4
	// mostCompacted bounds the pools of one round, so that space is given back in between.
	mostCompacted = 256
	// smallFile is how many bytes are worth rewriting to save one file.
	smallFile = 128 << 10
)

// pools are the ranges of the packed area within which files need not end, in order.
type pools []Span

// find returns the position of the pool that has a stored key, or else of the next.
func (p pools) find(stored []byte) (int, bool) {
	key, _ := mvcc.Decode(stored)
	i := sort.Search(len(p), func(i int) bool { return bytes.Compare(p[i].Hi, key) > 0 })
	return i, i < len(p) && bytes.Compare(p[i].Lo, key) <= 0
}

// poolFiles has the store's flushes and compactions follow the pools. Opening it flushes its log before any run is
// known, so the last pools are kept in a file. If that is lost or wrong, files only end at other keys.
func (m *Machine) poolFiles() {
	var last pools
	if file, err := m.fs.Open(m.poolsPath); err == nil {
		stored, err := io.ReadAll(file)
		if errors.Join(err, file.Close(), wire.Unmarshal(stored, &last)) != nil {
			last = nil
		}
	}
	m.pools.Store(&last)
	byIndex := m.options.Experimental.SpanPolicyFunc
	m.options.Experimental.SpanPolicyFunc = func(first []byte) (pebble.SpanPolicy, []byte, error) {
		policy, limit, err := byIndex(first)
		current := *m.pools.Load()
		if i, pooled := current.find(first); pooled {
			limit = current[i].stored().End
		} else if i < len(current) && (limit == nil || m.options.Comparer.Compare(current[i].stored().Start, limit) < 0) {
			limit = current[i].stored().Start
		}
		return policy, limit, err
	}
}

// planPools brings the pools up to date with the runs.
func (m *Machine) planPools() error {
	held, indexes := m.held(), 0
	for _, s := range held {
		s.mu.RLock()
		indexes += len(s.runs)
		s.mu.RUnlock()
	}
	var planned pools
	if indexes > fewIndexes {
		for _, s := range held {
			planned = append(planned, s.pools()...)
		}
	}
	stored := encode(planned)
	if bytes.Equal(stored, encode(*m.pools.Swap(&planned))) {
		return nil
	}
	file, err := vfs.Root(m.fs).Create(m.poolsPath, vfs.WriteCategoryUnspecified) // which does not wait for room
	if err != nil {
		return err
	}
	_, err = file.Write(stored)
	return errors.Join(err, file.Close())
}

// pools has one for each stretch of a table's small indexes.
func (s *state) pools() (all pools) {
	s.mu.RLock()
	runs := s.occupied()
	s.mu.RUnlock()
	var first *Index // of the pool that may still grow
	for _, prefix := range slices.Sorted(maps.Keys(runs)) {
		var size int64
		for _, lane := range runs[prefix] {
			size += estimatedBytes(lane)
		}
		index := indexOf([]byte(prefix))
		switch span := index.span(s.id).packed(); {
		case size >= smallIndex:
			first = nil
		case first != nil && first.Table == index.Table && index.Index-first.Index < widestPool:
			all[len(all)-1].Hi = span.Hi
		default:
			all, first = append(all, span), &index
		}
	}
	return all
}

// compactPools joins the files of each pool that has many small ones. Loads and merges ingest those side by side, where
// Pebble would leave them for ever.
func (m *Machine) compactPools(ctx context.Context) error {
	current := *m.pools.Load()
	if len(current) == 0 {
		return nil
	}
	levels, listErr := m.db.SSTables()
	room, err := m.room()
	if err = errors.Join(err, listErr); err != nil {
		return err
	}
	files, sizes := make([]uint64, len(current)), make([]uint64, len(current))
	for _, table := range slices.Concat(levels...) {
		if i, pooled := current.find(table.Smallest.UserKey); pooled {
			files[i], sizes[i] = files[i]+1, sizes[i]+table.Size
		}
	}
	var due []Span
	for i, pool := range current {
		if files[i] > fewFiles && sizes[i] < files[i]*smallFile && sizes[i] < room {
			due = append(due, pool)
		}
	}
	return m.markAndCompact(ctx, due[:min(len(due), mostCompacted)]...)
}
