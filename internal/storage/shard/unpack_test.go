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

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

func (r *rig) lanes() []packed.Lane { return r.shard(testShard).runs.Of(key("")) }

func (r *rig) unpacking(runs []*packed.Run) *unpacking {
	s := r.shard(testShard)
	return r.newUnpacking(s, s.installs, runs)
}

func everyRun(lanes []packed.Lane) []*packed.Run { return slices.Concat(lanes...) }

func (r *rig) unpackAll() {
	require.NoError(r.t, r.Unpack(context.Background(), everyRun))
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
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for night := range 365 {
				r.importAll(map[string]string{nameOf(night, 0): "x", nameOf(night, 1): "x"})
				require.NoError(t, r.Unpack(t.Context(), Burdens))
				require.LessOrEqual(t, len(r.lanes()), maxLanes)
				require.LessOrEqual(t, len(slices.Concat(r.lanes()...)), maxSmallRuns)
			}
			all, err := r.scan(Read{Snapshot: r.snapshot(), Spans: wholeIndex()})
			require.NoError(t, err)
			require.Len(t, all, 730)
		})
	}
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
