package shard

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

func (m *Machine) loadRuns(s *state) error {
	runs, err := m.findRuns(dataSpan(s.id))
	if pebble.IsCorruptionError(err) {
		runs, err = m.findRunsByIndex(s.id)
	}
	if err == nil {
		runs, err = m.withoutPlaced(s, runs)
	}
	if err == nil {
		s.runs = packed.Runs{}.With(runs...)
	}
	return err
}

// checkFirstPages has damage there reported, so that a node that starts on spoilt files is rebuilt without waiting for a read or a scrub.
func (m *Machine) checkFirstPages() error {
	for _, s := range m.shards {
		for _, lanes := range s.runs {
			for _, run := range slices.Concat(lanes...) {
				records := run.Records()
				iter, err := m.db.NewIter(&pebble.IterOptions{LowerBound: records.Start, UpperBound: records.End})
				if err != nil {
					return err
				}
				iter.First()
				if err := iter.Close(); pebble.IsCorruptionError(err) {
					return nil // one report is enough, and the store serves the rest
				} else if err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (m *Machine) findRuns(span Span) ([]*packed.Run, error) {
	if bytes.Equal(span.Lo, span.Hi) { // a seek would still read the block there
		return nil, nil
	}
	records, err := m.db.NewIter(span.packed().options())
	if err != nil {
		return nil, err
	}
	runs, err := packed.Find(records)
	return runs, errors.Join(err, records.Close())
}

// findRunsByIndex confines damage to the indexes that it hides, so that the other tables can be read. It knows
// indexes by the ends of files, and fails if the damage may hide one inside a file of several tables.
func (m *Machine) findRunsByIndex(shard int) (all []*packed.Run, _ error) {
	rest := dataSpan(shard)
	prefixes, err := m.indexesOfFiles(rest)
	if err != nil {
		return nil, err
	}
	for _, prefix := range prefixes {
		index := indexOf(prefix).span(shard)
		between, err := m.findRuns(Span{rest.Lo, index.Lo})
		if err != nil {
			return nil, err
		}
		runs, err := m.findRuns(index)
		if pebble.IsCorruptionError(err) {
			runs = []*packed.Run{packed.Unreadable(prefix, err)}
		} else if err != nil {
			return nil, err
		}
		all, rest.Lo = slices.Concat(all, between, runs), index.Hi
	}
	last, err := m.findRuns(rest)
	return append(all, last...), err
}

func (m *Machine) indexesOfFiles(span Span) (prefixes [][]byte, _ error) {
	bounds := span.packed().stored()
	levels, err := m.db.SSTables(pebble.WithKeyRangeFilter(bounds.Start, bounds.End))
	for _, table := range slices.Concat(levels...) {
		var ends []Index
		for _, end := range [][]byte{table.Smallest.UserKey, table.Largest.UserKey} {
			stored, _ := mvcc.Decode(end)
			key, ok := bytes.CutPrefix(stored, packed.Area(nil))
			if !ok || len(key) < codec.PrefixLen || !bytes.HasPrefix(key, span.Lo) {
				continue
			}
			if ends = append(ends, indexOf(key)); len(key) > codec.PrefixLen {
				prefixes = append(prefixes, key[:codec.PrefixLen])
			}
		}
		if len(ends) == 2 && ends[0].Table == ends[1].Table && ends[1].Index-ends[0].Index <= widestPool {
			for index := ends[0].Index; index < ends[1].Index; index++ { // a pool's file may have any of them
				prefixes = append(prefixes, codec.AppendPrefix(nil, codec.ShardOf(span.Lo), ends[0].Table, index))
			}
		}
	}
	slices.SortFunc(prefixes, bytes.Compare)
	return slices.CompactFunc(prefixes, bytes.Equal), err
}
