package shard

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/damage"
)

// ReadFiles is damage.ReadFiles for the store.
func (m *Machine) ReadFiles(pace damage.Pace) error {
	return damage.ReadFiles(m.db, m.dataDir, m.options, pace)
}

// pathOf returns where one of the store's files is.
func (m *Machine) pathOf(table pebble.SSTableInfo) string {
	return m.fs.PathJoin(m.dataDir, table.BackingSSTNum.String()+".sst")
}

// report does for a file of the store that was read directly what Pebble does for its own reads.
func (m *Machine) report(path string, err error) error {
	if pebble.IsCorruptionError(err) {
		m.options.EventListener.DataCorruption(pebble.DataCorruptionInfo{Path: path, Details: err})
	}
	return err
}

// cutOut removes a span from the store's files.
func (m *Machine) cutOut(ctx context.Context, span pebble.KeyRange) error {
	rehearsal := damage.Rehearse(m.options)
	defer rehearsal.Close()
	if err := m.readEdges(rehearsal, span); err != nil {
		return err
	}
	return m.db.Excise(ctx, span)
}

// readEdges reads the keys beside a span before an excise does, which could not survive a failure.
func (m *Machine) readEdges(rehearsal *damage.Rehearsal, span pebble.KeyRange) error {
	levels, err := m.db.SSTables(pebble.WithKeyRangeFilter(span.Start, span.End))
	compare := m.options.Comparer.Compare
	for _, table := range slices.Concat(levels...) {
		left, right := compare(table.Smallest.UserKey, span.Start) < 0, compare(table.Largest.UserKey, span.End) >= 0
		if !left && !right {
			continue
		}
		var sst *sstFile
		file, failure := rehearsal.Open(m.pathOf(table))
		if errors.Is(failure, fs.ErrNotExist) {
			continue // a compaction has read and replaced it
		} else if failure == nil {
			sst, failure = m.readSST(file)
		}
		if failure == nil {
			if left && sst.SeekLT(span.Start, 0) == nil {
				failure = sst.Error()
			}
			if right && sst.SeekGE(span.End, 0) == nil {
				failure = errors.Join(failure, sst.Error())
			}
			failure = cmp.Or(failure, sst.Close())
		}
		err = errors.Join(err, m.report(m.pathOf(table), failure))
	}
	return err
}

// guesses are the indexes that a shard's damaged files may hide. Each is true once it has been dropped, since the
// file's bounds go on naming it for as long as it cannot be cut.
type guesses struct{ sync.Map }

func (g *guesses) noteDrop(index Index) { g.CompareAndSwap(index, false, true) }

// hiddenIndexes names, with no read of its data, some that a shard has plain entries of: those at the ends of its
// files, and the rows of the tables that transactions have written.
func (m *Machine) hiddenIndexes(s *state) (indexes []Index, _ error) {
	data := dataSpan(s.id).stored()
	levels, err := m.db.SSTables(pebble.WithKeyRangeFilter(data.Start, data.End))
	for _, table := range slices.Concat(levels...) {
		for _, end := range []pebble.InternalKey{table.Smallest, table.Largest} {
			if key, _ := mvcc.Decode(end.UserKey); len(key) > codec.PrefixLen && codec.ShardOf(key) == s.id {
				indexes = append(indexes, indexOf(key))
			}
		}
	}
	err = errors.Join(err, walk(m.db, kindSpan(s.id, kindCommit), func(stored, _ []byte) (bool, error) {
		indexes = append(indexes, Index{schema.TableID(binary.BigEndian.Uint64(stored[stateKeyLen:])), schema.PrimaryID})
		return true, nil
	}))
	return slices.DeleteFunc(indexes, func(index Index) bool {
		dropped, _ := s.guesses.LoadOrStore(index, false)
		return dropped.(bool)
	}), err
}
