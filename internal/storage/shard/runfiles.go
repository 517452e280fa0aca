package shard

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"bulkhead/internal/data/packed"
)

// runFiles is the packed.Files for one view of one index.
type runFiles struct {
	m     *Machine
	state *state
	// tables are listed at the first use. current has the runs as they were just after that. A run is replaced
	// whenever it changes, so one that is also in the view has the same pages there as in those tables.
	tables  []pebble.SSTableInfo
	current map[*packed.Run]bool
	// held are those whose files have been seen to hold them. A scan and its count both open each.
	held map[*packed.Run]bool
}

func (m *Machine) newRunFiles(s *state) *runFiles { return &runFiles{m: m, state: s} }

// readRuns reads just some runs of one index, in long passes.
func (m *Machine) readRuns(s *state, runs ...*packed.Run) (*packed.Iter, error) {
	iter, err := packed.NewRunIter(m.db, packed.Runs{}.With(runs...))
	iter.ReadFiles(m.newRunFiles(s))
	return iter, err
}

func (f *runFiles) list(prefix []byte) {
	area := indexOf(prefix).span(f.state.id).packed().stored()
	levels, _ := f.m.db.SSTables(pebble.WithKeyRangeFilter(area.Start, area.End)) // without them, the store is read
	f.tables = slices.Concat(levels...)
	f.current, f.held = map[*packed.Run]bool{}, map[*packed.Run]bool{}
	for _, run := range f.state.runsOf(string(prefix)) {
		f.current[run] = true
	}
}

// Open implements packed.Files. It leaves any failure to the store, which will meet it too unless a compaction has replaced the file.
func (f *runFiles) Open(run *packed.Run) *packed.RunFile {
	path := f.find(run)
	if path == "" {
		return nil
	}
	iter, err := f.m.openExternal(path)
	if err != nil {
		return nil
	}
	if !f.held[run] && !packed.Holds(iter, run) {
		_ = iter.Close()
		return nil
	}
	f.held[run] = true
	return &packed.RunFile{Iterator: iter, Failed: func(err error) { _ = f.m.report(path, err) }}
}

// find returns the path of the only file that may hold a run, or "".
func (f *runFiles) find(run *packed.Run) (path string) {
	if f.current == nil {
		f.list(run.Prefix())
	}
	table := f.soleTable(run.PagesAndFilters())
	// A file with one sequence number has one record under each key.
	if table == nil || table.Virtual || table.SmallestSeqNum != table.LargestSeqNum || !f.current[run] {
		return ""
	}
	return f.m.pathOf(*table)
}

// soleTable returns nil unless just one table reaches into a range. Another should have nothing there, but if it does,
// CHECK TABLE must read what a statement would.
func (f *runFiles) soleTable(keys pebble.KeyRange) (sole *pebble.SSTableInfo) {
	compare := f.m.options.Comparer.Compare
	for i := range f.tables {
		table := &f.tables[i]
		if compare(table.Largest.UserKey, keys.Start) < 0 || compare(table.Smallest.UserKey, keys.End) >= 0 {
			continue
		} else if sole != nil {
			return nil
		}
		sole = table
	}
	return sole
}

func (m *Machine) openExternal(path string) (*pebble.Iterator, error) {
	file, err := m.fs.Open(path)
	if err != nil {
		return nil, err
	}
	return pebble.NewExternalIter(m.options, nil, [][]sstable.ReadableFile{{&readBehind{File: file}}})
}

// fitsCache reports whether the store's cache could keep an index, if that is as large on each of the node's shards.
func (m *Machine) fitsCache(lanes []packed.Lane) bool {
	const packing = 3 // about how many times smaller an entry is in its page
	var size int64
	for _, run := range slices.Concat(lanes...) {
		size += run.Entries * int64(run.Longest) / packing
	}
	return size*int64(len(m.held())) < m.options.CacheSize
}
