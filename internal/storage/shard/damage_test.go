package shard

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/replica"
	"bulkhead/test/knownbug"
)

// flip changes a bit in the middle of the store's largest file. A second call undoes it.
func (r *rig) flip() { r.flipAt(0.5) }

func (r *rig) flipAt(share float64) {
	levels, err := r.db.SSTables()
	require.NoError(r.t, err)
	table := slices.MaxFunc(slices.Concat(levels...), func(a, b pebble.SSTableInfo) int { return int(a.Size) - int(b.Size) })
	f, err := r.fs.OpenReadWrite(r.pathOf(table), vfs.WriteCategoryUnspecified)
	require.NoError(r.t, err)
	b, at := []byte{0}, int64(share*float64(table.Size))
	_, err = f.ReadAt(b, at)
	require.NoError(r.t, err)
	_, err = f.WriteAt([]byte{b[0] ^ 1}, at)
	require.NoError(r.t, errors.Join(err, f.Sync(), f.Close()))
}

// damagedRig has a file of plain entries with a flipped bit.
func damagedRig(t *testing.T) (r *rig, entries []string) {
	r, entries = flushedRig(t)
	r.flip()
	return r, entries
}

func flushedRig(t *testing.T) (r *rig, entries []string) {
	r = newRig(t)
	var rows []Mutation
	for i := range 10_000 {
		name := fmt.Sprintf("%05d", i)
		owner := fmt.Sprintf("%016x", xxh3.HashString(name))
		rows, entries = append(rows, put(name, owner)), append(entries, name+"="+owner)
	}
	r.write(rows...)
	require.NoError(t, r.db.Flush())
	return r, entries
}

func TestABadSectorIsDamage(t *testing.T) {
	r, _ := flushedRig(t)
	badSector := func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			return syscall.EIO
		}
		return nil
	}
	r.onDisk.Store(&badSector)
	_, err := r.scan(Read{Snapshot: r.snapshot(), Spans: wholeIndex()})
	r.onDisk.Store(nil)
	require.True(t, pebble.IsCorruptionError(err), "got %v", err)
	require.Positive(t, r.damage.Load())
}

func TestAnIndexWhoseFirstBlockIsDamagedCanBeDropped(t *testing.T) {
	r, _ := flushedRig(t)
	r.write(put("last", "in a second file"))
	require.NoError(t, r.db.Flush())
	r.flipAt(0)
	garbage, err := r.Garbage(testShard, past.SafePoints{})
	require.NoError(t, err)
	require.Positive(t, r.damage.Load())
	require.Equal(t, []Index{indexOf(key("00000"))}, garbage.Indexes)
}

func TestAnIndexThatLiesInOneDamagedBlockCanBeDropped(t *testing.T) {
	r := newRig(t)
	var rows []Mutation
	for i := range 50 {
		rows = append(rows, put(fmt.Sprint(i), fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprint(i)))))
	}
	r.write(rows...)
	require.NoError(t, r.db.Flush())
	r.flipAt(0.3)
	garbage, err := r.Garbage(testShard, past.SafePoints{})
	require.NoError(t, err)
	require.Positive(t, r.damage.Load())
	knownbug.Open(t, "dropping-a-table-whose-first-block-is-damaged-mends-nothing", func() error {
		if len(garbage.Indexes) == 0 {
			return errors.New("the collector does not see the index")
		}
		return nil
	})
}

func TestAnExciseBesideDamageDropsNothing(t *testing.T) {
	r, entries := damagedRig(t)
	read, err := r.scan(Read{Snapshot: r.snapshot(), Spans: wholeIndex()})
	require.Error(t, err)
	inside := fmt.Sprintf("%05d", len(read)+10)
	err = r.cutOut(t.Context(), Span{key(inside + "a"), key(inside + "b")}.stored())
	require.True(t, pebble.IsCorruptionError(err), "got %v", err)
	r.flip()
	r.sees(r.snapshot(), entries...)
}

// fatalLogger stands in for the end of the process.
type fatalLogger struct {
	mvcc.Logger
	ended chan error
}

func (l fatalLogger) Fatalf(format string, args ...any) { l.ended <- fmt.Errorf(format, args...) }

// Each read of an excise fails in turn, once. Pebble's own reads can shift the count past some, so two passes go without them.
func TestAnExciseWhoseReadFailsOnceDropsNothing(t *testing.T) {
	whole, entries := flushedRig(t)
	var crash error
	for pass, failure := range []error{syscall.EIO, syscall.ESTALE, syscall.EIO, syscall.ESTALE} {
		for fail, met := int64(1), true; met; fail++ {
			disk, ended := whole.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), make(chan error, 1)
			r := &rig{t: t, fs: disk, index: unique, logger: fatalLogger{ended: ended}, still: pass >= 2}
			r.open()
			var reads atomic.Int64
			failOnce := func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && reads.Add(1) == fail {
					return failure
				}
				return nil
			}
			r.onDisk.Store(&failOnce)
			returned := make(chan error, 1)
			go func() { returned <- r.cutOut(t.Context(), Span{key("03000a"), key("03000b")}.stored()) }()
			select {
			case err := <-returned:
				require.True(t, err == nil || reads.Load() >= fail, err)
				require.NoError(t, r.Close())
			case crash = <-ended:
				require.ErrorContains(t, crash, "being cut")
			}
			met = reads.Load() >= fail

			restarted := openRig(t, disk.CrashClone(vfs.CrashCloneCfg{}), "")
			read, err := restarted.scan(Read{Snapshot: whole.snapshot(), Spans: wholeIndex()})
			require.NoError(t, errors.Join(err, restarted.Close()))
			require.Equal(t, len(entries), len(read), "after read %d gave %v", fail, failure)
		}
	}
	t.Run("and the node runs on", func(t *testing.T) {
		knownbug.Open(t, "failed-read-during-a-cut-crashes-the-node", func() error { return crash })
	})
}

// A replica cannot pass an entry. So its shard stops for all tables if every replica has this damage.
func TestAWriteThatMeetsADamagedBlockDoesNotStopItsShard(t *testing.T) {
	r, entries := damagedRig(t)
	var rows []Mutation
	for i := range entries {
		rows = append(rows, put(fmt.Sprintf("%05d", i), "new"))
	}
	start := r.now()
	r.write(put("later", "so that the keys must be checked"))
	command := Command{Prewrite: &Prewrite{Txn: Txn{start, testShard}, Mutations: rows}}
	_, err := r.Apply(testShard, []replica.Entry{{Index: uint64(len(r.log) + 1), Command: command.Encode()}})
	require.Positive(t, r.damage.Load())
	knownbug.Open(t, "write-that-meets-damage-on-every-replica-stops-its-shard", func() error { return err })
}

func TestACompactionReportsDamageAndKeepsTheFile(t *testing.T) {
	r, entries := damagedRig(t)
	r.write(put("00000", "new"))
	require.Error(t, r.compact(t.Context(), dataSpan(testShard)))
	require.Positive(t, r.damage.Load())
	r.flip()
	entries[0] = "00000=new"
	r.sees(r.snapshot(), entries...)
}

func TestRewritingADamagedRunKeepsIt(t *testing.T) {
	r := newRig(t)
	r.importRandom(5000)
	r.flip()
	err := r.RewriteRuns(t.Context(), func(s Stack) Rewrites { return Rewrites{Unpack: s.Recent} })
	require.True(t, pebble.IsCorruptionError(err), "got %v", err)
	require.Positive(t, r.damage.Load())
	r.flip()
	entries, err := r.scan(Read{Snapshot: r.snapshot(), Spans: wholeIndex()})
	require.NoError(t, err)
	require.Len(t, entries, 5000)
}
