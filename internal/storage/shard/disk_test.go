package shard

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/replica"
)

// once runs hook in the place of the first operation of a kind on a path that has the given part.
func (r *rig) once(kind errorfs.OpKind, part string, hook func() error) {
	var done atomic.Bool
	r.onDisk.Store(new(func(op errorfs.Op) error {
		if op.Kind == kind && strings.Contains(op.Path, part) && !done.Swap(true) {
			return hook()
		}
		return nil
	}))
}

func broken() error { return errorfs.ErrInjected }

func TestALinkThatFailedAfterItsIngestLosesNoRow(t *testing.T) {
	r := newRig(t)
	load := r.claim(false)
	r.stage(load, map[string]string{"a": "1"})
	r.prepare(load)
	r.publish(load)
	r.once(errorfs.OpRemoveAll, "scratch", broken)
	_, err := r.Apply(testShard, []replica.Entry{{Index: 2, Command: Command{End: &End{Load: load.ID(), Published: true}}.Encode()}})
	require.ErrorIs(t, err, errorfs.ErrInjected)
	r.end(load, true)
	r.sees(r.snapshot(), "a=1")
}

func TestCollectionDoesNotWaitForACopy(t *testing.T) {
	for name, choose := range map[string]func(Stack) Rewrites{"unpacking": unpackEvery, "merge": mergeSettled} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.importAll(map[string]string{"a": "1", "b": "2"})
			r.importAll(map[string]string{"c": "3"})
			r.collectAll(r.now())
			r.write(del("a", ""))
			r.once(errorfs.OpCreate, "scratch", func() error {
				if !r.shard(testShard).erasing.TryLock() {
					return errors.New("collection would wait")
				}
				r.shard(testShard).erasing.Unlock()
				r.collectAll(r.now())
				return nil
			})
			r.rewriteRuns(choose)
			r.sees(r.snapshot(), "b=2", "c=3")
		})
	}
}

// A read that meets an I/O error fails. It never shows less, or an older version.
func TestReadsUnderIOErrors(t *testing.T) {
	r := newRig(t)
	for night := range 3 {
		entries := map[string]string{}
		for i := range 1500 {
			entries[fmt.Sprintf("%04d-%d", i, night)] = noise(100)
		}
		r.importAll(entries)
	}
	for i := 0; i < 1500; i += 100 {
		r.write(del(fmt.Sprintf("%04d-1", i), ""), put(fmt.Sprintf("%04d-2", i), noise(5000)))
	}
	require.NoError(t, r.db.Flush())
	for _, reverse := range []bool{false, true} {
		read := Read{Snapshot: r.snapshot(), Spans: wholeIndex(), Reverse: reverse}
		want, err := r.scan(read)
		require.NoError(t, err)
		for failing := int64(1); ; failing++ {
			r.crash() // empties the cache
			var reads atomic.Int64
			r.onDisk.Store(new(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && reads.Add(1) == failing {
					return broken()
				}
				return nil
			}))
			got, err := r.scan(read)
			r.onDisk.Store(nil)
			require.Equal(t, want[:len(got)], append([]string{}, got...))
			require.True(t, err != nil || len(got) == len(want))
			if reads.Load() < failing {
				require.Greater(t, failing, int64(10))
				break
			}
		}
	}
}

func TestSpaceOfUnpackedRunsComesBack(t *testing.T) {
	dropIndex := func(r *rig) { r.do(Command{Collect: &Collect{Safe: r.now(), Drop: []Index{{testTable, unique}}}}) }
	restart := func(r *rig) {
		require.NoError(t, r.Sync())
		r.crash()
	}
	for name, c := range map[string]struct {
		then   func(*rig)
		copies float64
	}{
		"nothing":                 {func(*rig) {}, 1},
		"crash":                   {restart, 1},
		"snapshot":                {(*rig).reinstall, 1},
		"dropped index":           {dropIndex, 0},
		"dropped index and crash": {func(r *rig) { dropIndex(r); restart(r) }, 0},
		"dropped replica":         {func(r *rig) { require.NoError(t, r.Drop(testShard)) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.importRandom(20000)
			size := float64(r.diskUsage())
			r.unpackAll()
			c.then(r)
			require.NoError(t, r.Reclaim(t.Context()))
			require.Eventually(t, func() bool { return float64(r.diskUsage()) < size*(1.3*c.copies+0.05) }, 5*time.Second, 10*time.Millisecond)
		})
	}
}

func TestUnpackingLeavesAFullDiskAlone(t *testing.T) {
	for name, rooms := range map[string][]uint64{"too small for the copy": {100 << 10}, "filled meanwhile": {1 << 30, 0}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.importRandom(2000)
			r.room = func() (room uint64, _ error) {
				room, rooms = rooms[0], rooms[1:]
				return room, nil
			}
			u := r.rewrites(unpackEvery)[0]
			u.slice = 8 << 10
			require.True(t, fault.Is(u.run(t.Context()), fault.NoSpace))
			require.Less(t, r.count(dataSpan(testShard)), 100)
		})
	}
}

func TestAFailedUnpackingHoldsUpNoOther(t *testing.T) {
	r := newRig(t)
	for _, r.index = range []schema.IndexID{unique + 1, unique} {
		r.importAll(map[string]string{"a": "1"})
	}
	r.once(errorfs.OpCreate, "scratch", broken)
	require.ErrorIs(t, r.RewriteRuns(t.Context(), unpackEvery), errorfs.ErrInjected)
	require.Len(t, r.shard(testShard).runs, 1)
	r.sees(r.snapshot(), "a=1")
}

func noise(n int) string {
	b := make([]byte, n)
	_, _ = rand.Read(b)
	return string(b)
}

// Files that a shard shares with its neighbours are not Pebble's to delete.
func TestADroppedReplicaLeavesSharedFiles(t *testing.T) {
	r := newRig(t)
	r.importRandom(20000)
	r.unpackAll()
	for _, neighbour := range []int{testShard - 1, testShard + 1} {
		require.NoError(t, r.db.Set(mvcc.AppendVersion(IndexSpan(neighbour, testTable, unique).Lo, 1), []byte{mvcc.Live}, nil))
	}
	require.NoError(t, errors.Join(r.Reclaim(t.Context()), r.compact(t.Context(), Span{[]byte{0}, []byte(mvcc.DataEnd)})))
	full := r.diskUsage()
	require.NoError(t, errors.Join(r.Drop(testShard), r.Reclaim(t.Context())))
	require.Eventually(t, func() bool { return r.diskUsage() < full/10 }, 5*time.Second, 10*time.Millisecond)
}

func TestCollectingASmallRowLeavesAHugeOneAlone(t *testing.T) {
	r, huge := newRig(t), noise(codec.MaxRowSize)
	r.importAll(map[string]string{"a": "1", "b": huge, "c": "3", "d": huge})
	r.write(del("a", ""), del("c", ""), del("d", ""))
	before := r.Metrics().WAL.BytesIn
	r.collectAll(r.now())
	require.Less(t, r.Metrics().WAL.BytesIn-before, uint64(1<<20))
	for range 2 {
		got, err := r.scan(Read{Snapshot: r.snapshot(), Spans: wholeIndex()})
		require.NoError(t, err)
		require.True(t, len(got) == 1 && got[0] == "b="+huge)
		r.unpackAll()
	}
}

func TestAFlippedBitInARunIsNeverRead(t *testing.T) {
	r := newRig(t)
	r.importRandom(2000)
	f, err := r.fs.OpenReadWrite(r.path(testShard, replica.File{Size: 1}), vfs.WriteCategoryUnspecified) // the store has a hard link
	require.NoError(t, err)
	b := make([]byte, 1)
	_, err = f.ReadAt(b, 50_000)
	require.NoError(t, err)
	_, err = f.WriteAt([]byte{b[0] ^ 4}, 50_000)
	require.NoError(t, errors.Join(err, f.Close()))
	c, err := r.Open(Read{Snapshot: r.snapshot(), Spans: wholeIndex()})
	require.NoError(t, err)
	for c.Next() {
		require.Len(t, c.Payload(), 104)
	}
	require.ErrorContains(t, c.Close(), "checksum mismatch")
	require.Positive(t, r.damage.Load())
}
