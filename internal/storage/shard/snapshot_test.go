package shard

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/mvcc"
)

func (r *rig) dump() []byte {
	s, err := r.Snapshot(testShard)
	require.NoError(r.t, err)
	var b bytes.Buffer
	require.NoError(r.t, s.Write(&b))
	require.NoError(r.t, s.Close())
	return b.Bytes()
}

func TestSnapshotReplacesTheWholeShard(t *testing.T) {
	from, to := newRig(t), newRig(t)
	from.importRandom(100)
	from.write(put("a", "1"))
	writer, load := from.snapshot(), from.claim(false)
	require.NoError(t, from.prewrite(writer, put("b", "2")))
	from.prepare(load)

	to.write(put("stale", "1"))
	require.NoError(t, to.prewrite(to.snapshot(), put("stale lock", "1")))
	in, err := to.Receive(testShard, uint64(len(from.log)), bytes.NewReader(from.dump()))
	require.NoError(t, err)
	require.NoError(t, in.Install())
	require.NoError(t, in.Close())
	to.log = from.log

	for range 2 {
		require.Equal(t, from.dump(), to.dump())
		require.Equal(t, []Load{*load}, to.Prepared(testShard))
		owners, err := to.LockOwners(testShard, from.now())
		require.NoError(t, err)
		require.Len(t, owners, 1)
		require.Equal(t, writer.At, owners[0].Start)
		to.crash()
	}
}

func TestCutSnapshotIsRefused(t *testing.T) {
	from, to := newRig(t), newRig(t)
	from.write(put("a", "1"))
	whole := from.dump()
	for n := range len(whole) {
		_, err := to.Receive(testShard, 2, bytes.NewReader(whole[:n]))
		require.Error(t, err)
	}
	left, err := to.fs.List(to.scratch)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestDroppedShardServesNothing(t *testing.T) {
	r := newRig(t)
	r.write(put("a", "1"))
	require.NoError(t, r.Drop(testShard))
	_, _, err := r.Get(t.Context(), r.snapshot(), key("a"))
	require.True(t, fault.Is(err, fault.NotLeader))
	applied, err := r.Applied(testShard)
	require.NoError(t, err)
	require.Zero(t, applied)
}

func TestUnknownFormatIsRefused(t *testing.T) {
	r := newRig(t)
	require.NoError(t, r.db.Set(mvcc.Bare([]byte(formatKey)), []byte{formats.Active() + 1}, pebble.Sync))
	require.True(t, fault.Is(r.checkFormat(), fault.Unsupported))
}

// A conflict check or a sweep that took this wake-up for a resolved lock would go on without the lock's outcome.
func TestReplacingAReplicaResolvesNoLock(t *testing.T) {
	for name, replace := range map[string]func(*rig){
		"drop": func(r *rig) { require.NoError(t, r.Drop(testShard)) },
		"snapshot": func(r *rig) {
			in, err := r.Receive(testShard, uint64(len(r.log)), bytes.NewReader(r.dump()))
			require.NoError(t, err)
			require.NoError(t, in.Install())
			require.NoError(t, in.Close())
		},
	} {
		r := newRig(t)
		resolved, open := r.snapshot(), r.snapshot()
		require.NoError(t, r.prewrite(resolved, put("a", "1")))
		require.NoError(t, r.prewrite(open, put("b", "2")))
		owners, err := r.LockOwners(testShard, r.now())
		require.NoError(t, err)
		r.decide(resolved, r.now())
		replace(r)

		<-owners[0].Released
		require.NoError(t, owners[0].Err(), name)
		<-owners[1].Released
		require.True(t, fault.Is(owners[1].Err(), fault.NotLeader), name)
	}
}

func TestSnapshotOfSeveralFiles(t *testing.T) {
	from, to := newRig(t), newRig(t)
	entries, row := map[string]string{}, strings.Repeat("x", 1<<20)
	for i := range snapshotFileSize/len(row) + 2 {
		entries[fmt.Sprint(i)] = row
	}
	from.importAll(entries)
	from.unpackAll()
	from.importRandom(100)
	for name := range entries {
		to.write(put(name+" is stale", "1"))
	}
	to.importRandom(200)
	sent := from.dump()
	in, err := to.Receive(testShard, uint64(len(from.log)), bytes.NewReader(sent))
	require.NoError(t, err)
	require.NoError(t, errors.Join(in.Install(), in.Close()))
	require.True(t, bytes.Equal(sent, to.dump()))
}

// Pebble would rewrite each such file to be rid of it.
func TestSnapshotOfRunsDeletesNoRange(t *testing.T) {
	r := newRig(t)
	r.importRandom(100)
	var deletions []uint64
	in, err := r.Receive(testShard, 2, bytes.NewReader(r.dump()))
	require.NoError(t, err)
	for _, path := range in.(*incoming).files.paths {
		f, err := r.openSST(path)
		require.NoError(t, err)
		properties, err := f.reader.ReadPropertiesBlock(t.Context(), nil)
		require.NoError(t, errors.Join(err, f.Close()))
		deletions = append(deletions, properties.NumRangeDeletions)
	}
	require.Equal(t, []uint64{1, 1, 0}, deletions)
	require.NoError(t, in.Close())
}
