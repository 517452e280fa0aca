package shard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/pages"
)

func (r *rig) lanes() []packed.Lane { return r.shard(testShard).runs.Of(key("")) }

// rewrites returns what RewriteRuns would run.
func (r *rig) rewrites(choose func(Stack) Rewrites) []*rewrite {
	var all []*rewrite
	for _, prefix := range r.shard(testShard).prefixes() {
		all = append(all, r.survey(r.shard(testShard), prefix).plan(choose)...)
	}
	return all
}

// purge is the first step of RewriteRuns.
func (r *rig) purge(ctx context.Context, s *state) (err error) {
	for _, prefix := range s.prefixes() {
		err = errors.Join(err, r.survey(s, prefix).purge(ctx))
	}
	return err
}

func unpackEvery(s Stack) Rewrites { return Rewrites{Unpack: slices.Concat(s.Settled, s.Recent)} }

func mergeSettled(s Stack) Rewrites { return Rewrites{Merge: s.Settled} }

func (r *rig) rewriteRuns(choose func(Stack) Rewrites) {
	require.NoError(r.t, r.RewriteRuns(context.Background(), choose))
}

func (r *rig) unpackAll() {
	r.rewriteRuns(unpackEvery)
	require.Empty(r.t, r.lanes())
}

func (r *rig) importAll(entries map[string]string) {
	load := r.claim(false)
	r.stage(load, entries)
	r.prepare(load)
	require.Empty(r.t, r.conflicts(load))
	r.publish(load)
	r.end(load, true)
}

// reinstall replaces the shard with a snapshot of itself.
func (r *rig) reinstall() {
	var stream bytes.Buffer
	snapshot, err := r.Snapshot(testShard)
	require.NoError(r.t, err)
	require.NoError(r.t, errors.Join(snapshot.Write(&stream), snapshot.Close()))
	in, err := r.Receive(testShard, uint64(len(r.log)), &stream)
	require.NoError(r.t, err)
	require.NoError(r.t, errors.Join(in.Install(), in.Close()))
}

func TestRunsStayFew(t *testing.T) {
	for name, nameOf := range map[string]func(night, i int) string{
		"overlapping": func(night, i int) string { return fmt.Sprintf("%d-%03d", i, night) },
		"rising":      func(night, i int) string { return fmt.Sprintf("%03d-%d", night, i) },
	} {
		for _, settling := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", settling: ", settling), func(t *testing.T) {
				t.Parallel()
				r := newRig(t)
				for night := range 365 {
					if r.importAll(map[string]string{nameOf(night, 0): "x", nameOf(night, 1): "x"}); settling {
						r.collectAll(r.now())
					}
					r.rewriteRuns(PickRewrites)
					require.LessOrEqual(t, len(r.lanes()), 20)
					require.LessOrEqual(t, len(slices.Concat(r.lanes()...)), maxTinyRuns)
				}
				all, err := r.scan(Read{Snapshot: r.snapshot(), Spans: wholeIndex()})
				require.NoError(t, err)
				require.Len(t, all, 730)
				require.Zero(t, r.count(dataSpan(testShard)), "no load is unpacked")
			})
		}
	}
}

func TestAMergeHidesALoadFromWhoBeganBeforeItsPublication(t *testing.T) {
	r := newRig(t)
	r.importAll(map[string]string{"a": "1"})
	r.importAll(map[string]string{"b": "2"})
	load := r.claim(false)
	r.stage(load, map[string]string{"c": "3"})
	r.prepare(load)
	reader := r.snapshot()
	r.publish(load)
	r.end(load, true)
	r.collectAll(reader.At)
	r.rewriteRuns(mergeSettled)
	require.Len(t, slices.Concat(r.lanes()...), 2)
	r.sees(reader, "a=1", "b=2")
	require.True(t, fault.Is(r.prewrite(reader, put("c", "4")), fault.Conflict))
	require.NoError(t, r.prewrite(reader, put("b", "4")))
}

func TestAMergeLiftsNoEntryOverItsTombstone(t *testing.T) {
	r := newRig(t)
	entries, deletions := map[string]string{}, []Mutation(nil)
	for i := range 2 * collectBatch {
		entries[fmt.Sprint(i)], deletions = "x", append(deletions, del(fmt.Sprint(i), ""))
	}
	r.importAll(entries)
	r.importAll(map[string]string{"kept": "1"})
	r.write(deletions...)
	r.do(Command{Collect: &Collect{Safe: r.now()}}) // passes all tombstones, and collects half
	r.rewriteRuns(mergeSettled)
	require.Len(t, r.rewrites(mergeSettled)[0].due, 1)
	require.False(t, r.rewrites(mergeSettled)[0].due[0].Version().IsLoad())
	r.sees(r.snapshot(), "kept=1")
	r.collectAll(r.now())
	r.sees(r.snapshot(), "kept=1")
}

func TestAMergedRunIsNotFreedWithOneThatHadItsPlace(t *testing.T) {
	r := newRig(t)
	r.importAll(map[string]string{"a": "1"})
	r.importAll(map[string]string{"b": "2"})
	r.collectAll(r.now())
	for range 3 { // the third takes the version that the first had
		r.rewriteRuns(mergeSettled)
	}
	require.NoError(t, r.Reclaim(t.Context()))
	r.sees(r.snapshot(), "a=1", "b=2")
}

func TestMergedKeysStillConflict(t *testing.T) {
	r := newRig(t)
	night := func(n int) map[string]string {
		entries := map[string]string{}
		for i := range 10_000 {
			entries[fmt.Sprintf("%05d-%d", i, n)] = noise(8)
		}
		return entries
	}
	for n := range 4 {
		r.importAll(night(n))
	}
	r.collectAll(r.now())
	merge := r.rewrites(mergeSettled)[0]
	merge.slice = 64 << 10
	require.NoError(t, merge.run(t.Context()))
	require.Len(t, r.lanes(), 2)
	require.True(t, merge.into.(*merging).last.Filtered)

	load, entries := r.claim(false), night(4)
	entries["00000-0"], entries["05000-1"], entries["09999-2"] = "x", "x", "x"
	r.stage(load, entries)
	r.prepare(load)
	require.Equal(t, []string{"00000-0", "05000-1", "09999-2"}, r.conflicts(load))
}

// Rows from before and after an ADD COLUMN come to share pages.
func TestMergedRowsOfTwoLayoutsGiveTheirFields(t *testing.T) {
	const one, two, three, null = "\x21", "\x22", "\x23", "\x00"
	r := newRig(t)
	for _, row := range []string{one, one + two + three, one + two, one} {
		r.payloadLayout = bytes.Repeat([]byte{columns.Number}, len(row))
		r.importAll(map[string]string{fmt.Sprint(len(r.log) + 10): row})
	}
	r.collectAll(r.now())
	r.rewriteRuns(mergeSettled)
	got, err := r.scan(Read{Snapshot: r.snapshot(), Spans: []Span{{key(""), key("16")}}, Fields: pages.Fields{false, false, true}})
	require.NoError(t, err)
	require.Equal(t, []string{"10=" + null, "12=" + null + two + three, "14=" + null + two}, got)
}

func TestLoadPreparedInFormat1(t *testing.T) {
	r := newRig(t)
	r.write(put("taken", "1"))
	load := r.claim(false)
	r.stage(load, map[string]string{"replaced below": ""})
	f, err := r.fs.Create(r.path(testShard, load.Files[0].File), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(f), mvcc.WriterOptions())
	for _, name := range []string{"new", "taken"} {
		require.NoError(t, w.Set(mvcc.AppendVersion(key(name), load.Version), []byte{mvcc.Live, '2'}))
	}
	require.NoError(t, w.Close())
	r.prepare(load)
	require.Equal(t, []string{"taken"}, r.conflicts(load))
	require.NotNil(t, r.blocked(r.try(put("new", "3"))).Load)
	r.publish(load)
	r.end(load, true)
	r.sees(r.snapshot(), "new=2", "taken=2")
}
