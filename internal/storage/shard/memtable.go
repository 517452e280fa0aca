package shard

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Each flush adds a file to L0 that spans all shards, and enough of those set off
// a compaction that rewrites the ingested files beneath. So flushes are rationed.

// flusher lets shards share flushes.
type flusher struct {
	db *pebble.DB
	// begun counts the flushes.
	begun   atomic.Uint64
	running sync.Mutex
	done    uint64
}

// flush returns once all that was written before the call is in files.
func (f *flusher) flush() error {
	before := f.begun.Load()
	f.running.Lock()
	defer f.running.Unlock()
	if f.done > before {
		return nil
	}
	this := f.begun.Add(1)
	err := f.db.Flush()
	if err == nil {
		f.done = this
	}
	return err
}

// noFiles is a filter that turns every SST away, by a property that Pebble puts
// in each. Were it missing from a file, that would cost only time.
type noFiles struct{}

func (noFiles) Name() string                                        { return "obsolete-key" }
func (noFiles) Intersects([]byte) (bool, error)                     { return false, nil }
func (noFiles) SyntheticSuffixIntersects(_, _ []byte) (bool, error) { return false, nil }

// unflushed iterates over the keys of a span that are in the memtables.
func (m *Machine) unflushed(span Span) (*pebble.Iterator, error) {
	options := span.options()
	options.PointKeyFilters = []pebble.BlockPropertyFilter{noFiles{}}
	return m.db.NewIter(options)
}

// ingest adds files to the store. Pebble queues them behind a memtable that they overlap,
// and a probe sees only the files that it lists. So the caller then awaits listed.
func (m *Machine) ingest(paths []string) (listed func() error, err error) {
	stats, err := m.db.IngestWithStats(context.Background(), paths)
	if stats.MemtableOverlappingFiles > 0 {
		return m.flusher.flush, err
	}
	return func() error { return nil }, err
}
