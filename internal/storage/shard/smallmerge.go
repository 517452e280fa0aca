package shard

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// Batches add several small runs a second to each index of each shard, and every read pays for them until they are
// merged. So those merges wait for no other, and cost no sync, ingest or flush.

// leastSmallMerged is the fewest small loads that are worth a merge while large ones make up most of the depth.
const leastSmallMerged = fanIn

// MergeSmallRuns is the part of RewriteRuns that cannot wait. It passes over an index that another call is rewriting,
// since that call does the same between its slices.
func (m *Machine) MergeSmallRuns(ctx context.Context) (err error) {
	for _, s := range m.held() {
		for _, prefix := range s.prefixes() {
			if ctx.Err() == nil && m.tending.take(prefix) {
				err = errors.Join(err, m.survey(s, prefix).mergeSmall(ctx, nil))
				m.tending.release(prefix)
			}
		}
	}
	return err
}

// mergeSmall leaves alone the runs that other rewrites are using. The caller has taken the index.
func (o *overview) mergeSmall(ctx context.Context, inUse []*packed.Run) error {
	if !o.hasManySmall() {
		return nil
	}
	var err error
	for _, r := range o.plan(func(stack Stack) Rewrites { return Rewrites{MergeRecent: pickSmall(stack, inUse)} }) {
		err = errors.Join(err, r.run(ctx))
	}
	return err
}

// hasManySmall is a quick test that most indexes fail, and only those in which pickSmall would find nothing.
func (o *overview) hasManySmall() bool {
	small := 0
	for _, run := range o.runs {
		if run.Entries < smallLoad {
			small++
		}
	}
	return small >= leastSmallMerged && (len(o.runs) > maxTinyRuns || o.depth > maxRecentLanes)
}

// pickSmall is tooMany, but takes no large load.
func pickSmall(stack Stack, inUse []*packed.Run) []*packed.Run {
	recent := stack.loose(stack.mergeable())
	loads := bySize(recent)
	small := slices.DeleteFunc(loads[:countSmall(loads)], func(load packed.Lane) bool {
		return slices.ContainsFunc(load, func(run *packed.Run) bool { return slices.ContainsFunc(inUse, run.Is) })
	})
	if len(small) < leastSmallMerged || len(small) <= maxTinyRuns && depth(recent) <= maxRecentLanes {
		return nil
	}
	runs := slices.Concat(small...)
	if interrupted(runs) != nil { // RewriteRuns sees all of its sources
		return nil
	}
	return fewer(runs)
}

// isSmall reports whether it merges recent runs that are small enough to go through the memtable.
func (r *rewrite) isSmall() bool {
	into, merges := r.into.(*merging)
	most := min(fullSlice, int64(r.m.options.MemTableSize)/2)
	return merges && into.keepsVersions && len(r.due) > 1 && estimatedBytes(r.due) <= most
}

// estimatedBytes judges runs by their heads alone.
func estimatedBytes(runs []*packed.Run) (size int64) {
	const keyOverhead = 32
	for _, run := range runs {
		size += (run.Entries - run.Erased) * int64(keyOverhead+run.Longest)
	}
	return size
}

// storeSmall copies a file's records into the store. Unlike an ingest, that is durable only after all earlier writes.
// The caller holds erasing.
func (r *rewrite) storeSmall(path string, made []*packed.Run) (err error) {
	file, err := r.m.openStaged(path)
	if err != nil {
		return err
	}
	s, batch := r.state, r.m.db.NewBatch()
	defer func() { err = errors.Join(err, batch.Close(), file.Close()) }()
	index := indexOf(made[0].Prefix()).span(s.id)
	file.Within(index.Lo, index.Hi)
	if _, err := file.Store(batch); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	s.runs = s.runs.With(made...)
	return nil
}

// deleteEach deletes runs and nothing between them. A longer load may yet be ingested there, and if the memtable had
// a deletion of that range, all writes would wait while it is flushed. Each such range also slows every read.
func (m *Machine) deleteEach(batch *pebble.Batch, runs []*packed.Run) (err error) {
	const fewEntries = 4096
	for _, run := range runs {
		records := run.Records()
		if run.Entries > fewEntries {
			err = errors.Join(err, batch.DeleteRange(records.Start, records.End, nil))
			continue
		}
		lo, _ := mvcc.Decode(records.Start)
		hi, _ := mvcc.Decode(records.End)
		err = errors.Join(err, walk(m.db, Span{lo, hi}, func(stored, _ []byte) (bool, error) {
			return true, batch.Delete(stored, nil)
		}))
	}
	return err
}

// inMemory begins the paths of the scratch files that are only read back.
const inMemory = "in-memory-"

// fsOf returns the file system that has a path.
func (m *Machine) fsOf(path string) vfs.FS {
	if strings.HasPrefix(path, inMemory) {
		return m.memoryFS
	}
	return m.fs
}

// moveToDisk is for files in memory that are to be ingested after all.
func (s *scratchFiles) moveToDisk() (err error) {
	held := *s
	s.paths, s.inMemory = nil, false
	for _, path := range held.paths {
		err = errors.Join(err, vfs.CopyAcrossFS(s.m.memoryFS, path, s.m.fs, s.newPath()))
	}
	return errors.Join(err, held.remove())
}
