package shard

import (
	"context"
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
	"bulkhead/internal/data/schema"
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

// damagedBlockRig has a file of one damaged block, with a few entries of some indexes.
func damagedBlockRig(t *testing.T, indexes ...Index) *rig {
	r := newRig(t)
	var rows []Mutation
	for _, index := range indexes {
		for i := range 20 {
			owner := fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprint(index, i)))
			rows = append(rows, Mutation{Op: Put, Key: fmt.Append(index.span(testShard).Lo, i), Value: []byte(owner)})
		}
	}
	r.write(rows...)
	require.NoError(t, r.db.Flush())
	r.flipAt(0.1)
	_, err := r.scan(Read{Snapshot: r.snapshot(), Spans: []Span{indexes[0].span(testShard)}})
	require.True(t, pebble.IsCorruptionError(err), "got %v", err)
	return r
}

// dropListed drops what the collector finds of testTable, and reports whether that has ended the damage.
func (r *rig) dropListed() error {
	listed := func() []Index {
		garbage, err := r.Garbage(testShard, past.SafePoints{})
		require.NoError(r.t, err)
		return slices.DeleteFunc(garbage.Indexes, func(index Index) bool { return index.Table != testTable })
	}
	require.NotEmpty(r.t, listed())
	r.do(Command{Collect: &Collect{Safe: r.now(), Drop: listed()}})
	_ = r.exciseDead(context.Background()) // of which some cuts may fail
	require.Empty(r.t, listed(), "the collector would never rest")
	return r.ReadFiles(func(int) error { return nil })
}

func TestATableThatLiesInOneDamagedBlockCanBeDropped(t *testing.T) {
	for _, indexes := range [][]Index{{{testTable, unique}}, {{testTable, schema.PrimaryID}, {testTable, unique}, {testTable, unique + 1}}} {
		require.NoError(t, damagedBlockRig(t, indexes...).dropListed())
	}
}

// Pebble cannot cut beside a block that it cannot read, and nothing says that the other table has no rows in it.
func TestATableThatSharesADamagedBlockWithOthersCanBeDropped(t *testing.T) {
	r := damagedBlockRig(t, Index{testTable - 1, schema.PrimaryID}, Index{testTable, schema.PrimaryID}, Index{testTable + 1, schema.PrimaryID})
	require.Error(t, r.dropListed())
	r.do(Command{Collect: &Collect{Safe: r.now(), Drop: []Index{{testTable - 1, schema.PrimaryID}, {testTable + 1, schema.PrimaryID}}}})
	_ = r.exciseDead(t.Context())
	knownbug.Open(t, "dropping-a-table-whose-first-block-is-damaged-mends-nothing", func() error {
		return r.ReadFiles(func(int) error { return nil })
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

// cutFailing cuts a copy of a store once for each n, and has the disk fail those of its reads that fails picks by
// their number less n. It requires that no entry is lost, and returns the end of the process, if one came.
func cutFailing(t *testing.T, still bool, failure error, fails func(sinceNth int64) bool, cut func(*rig, pebble.KeyRange) error) (crash error) {
	whole, entries := flushedRig(t)
	for nth, met := int64(1), true; met; nth++ {
		disk, ended := whole.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), make(chan error, 1)
		r := &rig{t: t, fs: disk, index: unique, logger: fatalLogger{ended: ended}, still: still}
		r.open()
		var reads atomic.Int64
		r.onDisk.Store(new(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && fails(reads.Add(1)-nth) {
				return failure
			}
			return nil
		}))
		returned := make(chan error, 1)
		go func() { returned <- cut(r, Span{key("03000a"), key("03000b")}.stored()) }()
		select {
		case err := <-returned:
			require.True(t, err == nil || reads.Load() >= nth, err)
			require.NoError(t, r.Close())
		case crash = <-ended:
		}
		met = reads.Load() >= nth

		restarted := openRig(t, disk.CrashClone(vfs.CrashCloneCfg{}), "")
		read, err := restarted.scan(Read{Snapshot: whole.snapshot(), Spans: wholeIndex()})
		require.NoError(t, errors.Join(err, restarted.Close()))
		require.Equal(t, len(entries), len(read), "after read %d gave %v", nth, failure)
	}
	return crash
}

// Pebble's own reads can shift the count past some, so only one pass has them.
func TestAnExciseWhoseReadsFailDropsNothing(t *testing.T) {
	once, forGood := func(sinceNth int64) bool { return sinceNth == 0 }, func(sinceNth int64) bool { return sinceNth >= 0 }
	rehearsed := func(r *rig, span pebble.KeyRange) error { return r.cutOut(t.Context(), span) }
	ofANewerFile := func(r *rig, span pebble.KeyRange) error { return r.db.Excise(t.Context(), span) }
	for _, failure := range []error{syscall.EIO, syscall.ESTALE} {
		require.NoError(t, cutFailing(t, false, failure, once, rehearsed))
		require.NoError(t, cutFailing(t, true, failure, once, rehearsed))
		require.NoError(t, cutFailing(t, true, failure, forGood, rehearsed))
		require.NoError(t, cutFailing(t, true, failure, once, ofANewerFile))
		require.ErrorContains(t, cutFailing(t, true, failure, forGood, ofANewerFile), "being cut")
	}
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
