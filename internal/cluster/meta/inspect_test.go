package meta

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
)

var flips = flag.Int("flips", 40, "how many bits TestDamageIsFoundOrHarmless flips")

// history reads the whole catalog at each revision of a range.
func history(t *testing.T, store etcdStore, from, to int64) (all []kv.Result) {
	for revision := from; revision <= to; revision++ {
		got, err := store.Read(t.Context(), kv.Query{Span: kv.Span{Key: "k", Prefix: true}, Revision: revision})
		require.NoError(t, err)
		all = append(all, got)
	}
	return all
}

// writeAtRandom makes puts, deletes and commits whose guards fail.
func writeAtRandom(t *testing.T, store etcdStore, random *rand.Rand, commits int) (revision int64) {
	for range commits {
		span := func() kv.Span { return kv.Span{Key: fmt.Sprint("k", random.IntN(40)), Prefix: random.IntN(8) == 0} }
		commit := kv.Commit{Writes: []kv.Write{{Span: span()}}}
		if random.IntN(4) > 0 {
			commit.Writes[0].Prefix, commit.Writes[0].Value = false, fmt.Appendf(nil, "%0*d", random.IntN(100), random.Int())
		}
		if random.IntN(3) == 0 {
			commit.Guards = []kv.Guard{{Span: span(), Revision: int64(random.IntN(2)) * revision}}
		}
		done, err := store.Commit(t.Context(), commit)
		require.NoError(t, err)
		revision = done.Revision
	}
	return revision
}

func checkpointAt(t *testing.T, store etcdStore, revision int64) {
	require.Eventually(t, func() bool { return store.verifier.revision() == revision }, time.Minute, time.Millisecond)
	etcd := store.verifier.etcd
	require.Eventually(t, func() bool { return etcd.AppliedIndex() == etcd.CommittedIndex() }, time.Minute, time.Millisecond)
	require.NoError(t, store.verifier.save(etcd.Backend(), checkpoint{etcd.AppliedIndex(), revision}))
}

// A copy with a flipped bit either fails its inspection, or founds a catalog with the same history.
func TestDamageIsFoundOrHarmless(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	s := servers(t, "a")[0]
	store, stop := run(t, s, start{found: true, members: []string{"a"}})
	compacted := writeAtRandom(t, store, random, 40)
	saved := writeAtRandom(t, store, random, 40)
	_, err := store.Compact(t.Context(), compacted, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	checkpointAt(t, store, saved)
	last := writeAtRandom(t, store, random, 20) // only the log can prove these
	want := history(t, store, compacted, last)
	stop()

	own, err := inspect(t.Context(), s.etcdDir())
	require.NoError(t, err)
	require.Equal(t, metarpc.Copy{Log: own.Log, Committed: own.Log.LastIndex, Origin: own.Origin, Members: own.Members, Unused: true}, own)
	require.NotZero(t, own.Members[s.raftURLs()["a"]])
	whole, err := os.ReadFile(datadir.ToBackendFileName(s.etcdDir()))
	require.NoError(t, err)
	whole = whole[:len(bytes.TrimRight(whole, "\x00"))&^0xffff+0x10000] // most of the file is room to grow
	logs, _ := filepath.Glob(filepath.Join(datadir.ToWALDir(s.etcdDir()), "*.wal"))
	require.NoError(t, os.Truncate(logs[0], 64<<10)) // the rest is preallocated

	// All are inspected before any starts, since a child process briefly shares its parent's file locks.
	passed := map[*server]metarpc.Copy{}
	for range *flips {
		at := random.IntN(len(whole))
		for !slices.ContainsFunc(whole[at&^7:at&^7+8], func(b byte) bool { return b != 0 }) {
			at = random.IntN(len(whole))
		}
		copied := &server{Config: s.Config}
		copied.roster.Store(s.roster.Load())
		copied.Dir = t.TempDir()
		require.NoError(t, os.CopyFS(copied.etcdDir(), os.DirFS(s.etcdDir())))
		damaged := slices.Clone(whole)
		damaged[at] ^= 1 << random.IntN(8)
		require.NoError(t, os.WriteFile(datadir.ToBackendFileName(copied.etcdDir()), damaged, 0o600))
		own, err := inspect(t.Context(), copied.etcdDir())
		require.NoError(t, err)
		if own.Damage == "" {
			passed[copied] = own
		} else {
			require.NoError(t, os.RemoveAll(copied.Dir))
		}
	}
	t.Logf("%d of %d were found", *flips-len(passed), *flips)
	for copied, own := range passed {
		t.Run("passed", func(t *testing.T) {
			t.Parallel()
			t.Cleanup(func() { require.NoError(t, os.RemoveAll(copied.Dir)) }) // etcd preallocates its log
			how, err := copied.found(own.Log, []metarpc.Status{{Copy: own}})
			require.NoError(t, err)
			store, _ := run(t, copied, how)
			require.Equal(t, last+1, write(t, store, []byte{1}, "next"))
			require.Equal(t, want, history(t, store, compacted, last))
		})
	}
}

// No checksum covers these, and random flips seldom hit them.
func TestDamageToEtcdsOwnRecordsIsFound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	s := servers(t, "a")[0]
	store, stop := run(t, s, start{found: true, members: []string{"a"}})
	compacted := writeAtRandom(t, store, random, 20)
	saved := writeAtRandom(t, store, random, 20)
	checkpointAt(t, store, saved)
	_, err := store.Compact(t.Context(), compacted, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	stop()
	own, err := inspect(t.Context(), s.etcdDir())
	require.NoError(t, err)
	require.Empty(t, own.Damage, "the log has this compaction")

	path := datadir.ToBackendFileName(s.etcdDir())
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	point := func(revision int64) string { return "scheduledCompactRev" + string(encodeUint(uint64(revision))) }
	for _, change := range [][2]string{
		{point(compacted), point(compacted + 2)}, // etcd would erase versions that readers still need
		{"scheduledCompactRev", "ScheduledCompactRev"},
		{"members_removed", "members_removee"},
	} {
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(whole, []byte(change[0]), []byte(change[1])), 0o600))
		own, err = inspect(t.Context(), s.etcdDir())
		require.NoError(t, err)
		require.NotEmpty(t, own.Damage, "%q", change[1])
	}
}

func TestWritesWithoutASumAreProvenAfterTheLogIsCut(t *testing.T) {
	s := servers(t, "a")[0]
	store, stop := run(t, s, start{found: true, members: []string{"a"}})
	checkpointAt(t, store, write(t, store, []byte("summed"), "k1"))
	write(t, store, []byte("only logged"), "k2")
	store.verifier.etcd.ForceSnapshot()
	require.Eventually(t, func() bool {
		write(t, store, []byte("later"), "k3")
		snapshots, err := wal.ValidSnapshotEntries(quiet, datadir.ToWALDir(s.etcdDir()))
		return err == nil && snapshots[len(snapshots)-1].GetIndex() > 0
	}, time.Minute, 10*time.Millisecond)
	stop()
	own, err := inspect(t.Context(), s.etcdDir())
	require.NoError(t, err)
	require.Empty(t, own.Damage)

	path := datadir.ToBackendFileName(s.etcdDir())
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(whole, []byte("only logged"), []byte("only logger")), 0o600))
	own, err = inspect(t.Context(), s.etcdDir())
	require.NoError(t, err)
	require.Contains(t, own.Damage, "not what the log wrote")
}

// A meta that is sent this database could not start on it.
func TestScrubFindsADamagedRecordOfAMember(t *testing.T) {
	store := newStore(t)
	etcd := store.verifier.etcd
	require.NoError(t, store.verifier.readAll(false))
	tx := etcd.Backend().BatchTx()
	tx.LockOutsideApply()
	tx.UnsafePut(schema.Members, schema.BackendMemberKey(etcd.MemberID()), []byte(`{"ie":1}`))
	tx.Unlock()
	etcd.Backend().ForceCommit()
	require.ErrorContains(t, store.verifier.readAll(false), "is recorded as")
}

func TestCopyWithoutChecksumsIsOutvoted(t *testing.T) {
	with := func(m metarpc.Status, sums map[int64]uint64) metarpc.Status {
		m.Sums = sums
		return m
	}
	metas := []metarpc.Status{
		with(waiting("a", 2, 10), map[int64]uint64{5: 1, 6: 3}),
		with(waiting("b", 2, 8), map[int64]uint64{5: 2}),
		with(waiting("c", 2, 9), map[int64]uint64{5: 2, 6: 4}),
	}
	got, _ := founder(metas, nil)
	require.Equal(t, "c", got)
	metas[0].Log.LastTerm++
	got, _ = founder(metas, nil)
	require.Equal(t, "a", got, "the others may be old copies, of another history")
}

// Whichever of its log and database can be read says how far a damaged copy had come.
func TestStaleCopyDoesNotFoundBesideADamagedOneThatIsAhead(t *testing.T) {
	s := servers(t, "a")[0]
	store, stop := run(t, s, start{found: true, members: []string{"a"}})
	write(t, store, []byte("early"), "k")
	stale := metarpc.LogPosition{LastIndex: store.verifier.etcd.AppliedIndex()}
	writeAtRandom(t, store, rand.New(rand.NewPCG(1, 2)), 20)
	stop()
	logs, _ := filepath.Glob(filepath.Join(datadir.ToWALDir(s.etcdDir()), "*.wal"))

	for path, damage := range map[string]func([]byte) []byte{
		logs[0]: func(whole []byte) []byte { return bytes.Replace(whole, []byte("early"), []byte("Early"), 1) },
		// Without the pages that its first two point to, the database's reader crashes.
		datadir.ToBackendFileName(s.etcdDir()): func(whole []byte) []byte {
			return append(slices.Clone(whole[:2*os.Getpagesize()]), make([]byte, len(whole)-2*os.Getpagesize())...)
		},
	} {
		whole, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, damage(whole), 0o600))
		damaged, err := inspect(t.Context(), s.etcdDir())
		require.NoError(t, err)
		require.NotEmpty(t, damaged.Damage)
		assert.Greater(t, damaged.Committed, stale.LastIndex, damaged.Damage)
		_, err = servers(t, "b")[0].found(stale, []metarpc.Status{{Name: "a", Copy: damaged}})
		assert.ErrorContains(t, err, "no meta has a whole and current copy")
		require.NoError(t, os.WriteFile(path, whole, 0o600))
	}
}

// etcd takes zeros for the end of a log, so such a log opens.
func TestCopyWhoseLogHasLostASectorSaysHowFarItHadCome(t *testing.T) {
	s := servers(t, "a")[0]
	store, stop := run(t, s, start{found: true, members: []string{"a"}})
	random := rand.New(rand.NewPCG(1, 2))
	writeAtRandom(t, store, random, 20)
	write(t, store, []byte("early"), "k")
	stale := store.verifier.etcd.AppliedIndex()
	checkpointAt(t, store, writeAtRandom(t, store, random, 20))
	stop()

	logs, _ := filepath.Glob(filepath.Join(datadir.ToWALDir(s.etcdDir()), "*.wal"))
	log, err := os.ReadFile(logs[0])
	require.NoError(t, err)
	clear(log[bytes.Index(log, []byte("early"))&^511:][:512])
	require.NoError(t, os.WriteFile(logs[0], log, 0o600))
	damaged, err := inspect(t.Context(), s.etcdDir())
	require.NoError(t, err)
	require.NotEmpty(t, damaged.Damage)
	require.Greater(t, damaged.Committed, stale, damaged.Damage)
}
