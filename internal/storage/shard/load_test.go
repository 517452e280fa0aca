package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/storage/replica"
)

// interleavings visits every way to merge a steps of one actor with b of another.
func interleavings(a, b int, sofar []bool, visit func(firstMoves []bool)) {
	if a == 0 && b == 0 {
		visit(sofar)
	}
	if a > 0 {
		interleavings(a-1, b, append(sofar, true), visit)
	}
	if b > 0 {
		interleavings(a, b-1, append(sofar, false), visit)
	}
}

// raceWriteAndImport runs an insert and an import of one key in every order of
// their steps, and returns the orders in which there was not exactly one winner.
func raceWriteAndImport(t *testing.T) (broken []string) {
	interleavings(3, 5, nil, func(order []bool) {
		r := openRig(t, vfs.NewMem(), "")
		defer func() { require.NoError(t, r.Close()) }()
		var load *Load
		snapshot := r.snapshot()
		writeLost, importLost, waiting := false, false, false
		check := func() {
			contenders, err := r.Contenders(testShard, load.ID())
			require.NoError(t, err)
			if waiting = len(contenders) > 0; !waiting {
				importLost = len(r.conflicts(load)) > 0
			}
		}
		writer := []func(){
			func() {
				snapshot = r.snapshot()
			},
			func() {
				_, found, err := r.Get(t.Context(), snapshot, key("k"))
				writeLost = found || err != nil || r.prewrite(snapshot, put("k", "write")) != nil
			},
			func() {
				// Without the gateway's own check of LastLoad, the shard must still be right.
				writeLost = writeLost || r.decide(snapshot, r.now()).Outcome.Commit == 0
			},
		}
		importer := []func(){
			func() {
				load = r.claim(false)
				r.stage(load, map[string]string{"k": "import"})
			},
			func() { r.prepare(load) },
			check,
			func() {
				if waiting { // the check waits for the lock, so the writer finishes first
					for ; len(writer) > 0; writer = writer[1:] {
						writer[0]()
					}
					check()
				}
				if !importLost {
					r.publish(load)
				}
			},
			func() { r.end(load, !importLost) },
		}
		for _, writerMoves := range order {
			if writerMoves && len(writer) > 0 {
				writer[0]()
				writer = writer[1:]
			} else if !writerMoves {
				importer[0]()
				importer = importer[1:]
			}
		}
		if writeLost == importLost {
			broken = append(broken, fmt.Sprint(order))
		} else if writeLost {
			r.sees(r.snapshot(), "k=import")
		} else {
			r.sees(r.snapshot(), "k=write")
		}
	})
	return broken
}

func TestExactlyOneOfWriteAndImportWins(t *testing.T) { require.Empty(t, raceWriteAndImport(t)) }

func TestImportIsInvisibleUntilPublishedAndThenWhole(t *testing.T) {
	r := newRig(t)
	load := r.claim(false)
	r.stage(load, map[string]string{"a": "1"})
	r.stage(load, map[string]string{"c": "3"})
	r.prepare(load)
	r.write(put("b", "2"))
	require.Equal(t, new(load.ID()), r.blocked(r.try(put("c", "x"))).Load)
	before := r.snapshot()
	r.sees(before, "b=2")

	r.publish(load)
	_, _, err := r.Get(t.Context(), r.snapshot(), key("a"))
	require.True(t, r.blocked(err).Published)
	require.True(t, r.blocked(r.try(put("z", "9"))).Published)
	r.end(load, true)
	r.sees(r.snapshot(), "a=1", "b=2", "c=3")
	r.sees(before, "b=2")
}

func TestAbortedLoadLeavesNothing(t *testing.T) {
	r := newRig(t)
	aborted, next := r.claim(false), r.claim(false)
	r.stage(aborted, map[string]string{"a": "1"})
	r.prepare(aborted)
	files, err := r.Files(testShard)
	require.NoError(t, err)
	require.Equal(t, []replica.File{aborted.Files[0].File}, files)

	require.Equal(t, new(aborted.ID()), r.blocked(r.do(Command{Prepare: next}).Err).Load)
	r.publish(next) // on other shards only
	_, _, err = r.Get(t.Context(), r.snapshot(), key("a"))
	require.False(t, r.blocked(err).Published, "a later load's publish says nothing of this one")

	r.end(aborted, false)
	r.end(aborted, true)
	r.write(put("a", "2"))
	r.sees(r.snapshot(), "a=2")
	files, err = r.Files(testShard)
	require.NoError(t, err)
	require.Empty(t, files)
}

func TestKeysThatCollideWithAnImport(t *testing.T) {
	r := newRig(t)
	r.write(put("live", "1"), put("gone before", "2"), put("gone after", "3"), put("other", "4"))
	r.write(del("gone before", "2"))
	load := r.claim(false)
	r.write(del("gone after", "3"), put("came and went", "5"))
	r.write(del("came and went", "5"))
	r.stage(load, map[string]string{"live": "", "gone before": "", "gone after": "", "came and went": "", "new": ""})
	r.prepare(load)
	require.Equal(t, []string{"came and went", "gone after", "live"}, r.conflicts(load))

	path := r.path(testShard, load.Files[0].File)
	c, err := r.Open(Read{Snapshot: r.snapshot(), Spans: wholeIndex()})
	require.NoError(t, err)
	taken, err := c.Taken(t.Context(), path, nil, 10)
	require.NoError(t, err)
	require.Equal(t, [][]byte{key("live")}, taken, "a dry run looks at one snapshot")
	require.NoError(t, c.Close())
}

func TestConflictCheckFindsEverySharedKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, sizes := range [][2]int{{3, 20000}, {20000, 3}, {8000, 8000}, {300, 20000}} {
		r := newRig(t)
		draw := func(n int) map[string]string {
			keys := map[string]string{"020000": "x"}
			for range n {
				keys[fmt.Sprintf("%06d", random.IntN(200000))] = "x"
			}
			return keys
		}
		stored := map[string]bool{}
		for i := range 3 {
			if i == 1 {
				r.unpackAll()
			}
			night, keys := r.claim(false), draw(sizes[1])
			for k := range keys {
				if stored[k] {
					delete(keys, k)
				}
				stored[k] = true
			}
			r.stage(night, keys)
			r.prepare(night)
			r.publish(night)
			r.end(night, true)
		}
		r.write(put("020001", "x"))
		stored["020001"] = true
		load, keys := r.claim(false), draw(sizes[0])
		keys["020001"] = "x"
		var want []string
		for k := range keys {
			if stored[k] {
				want = append(want, k)
			}
		}
		r.stage(load, keys)
		r.prepare(load)
		require.ElementsMatch(t, want, r.conflicts(load))
	}
}

func TestALinkOverFreshWritesDoesNotFlush(t *testing.T) {
	r, random := newRig(t), rand.New(rand.NewPCG(1, 2))
	r.importRandom(5000)
	r.unpackAll()
	r.write(put("000100+", "x"))
	iter, err := r.unflushed(wholeIndex()[0])
	require.NoError(t, err)
	require.True(t, iter.First() && !iter.Next(), "the ingested file must be passed over")
	require.NoError(t, iter.Close())

	load := r.claim(false)
	r.stageWith(load, func(add func(name, payload string)) {
		for i := range 5000 {
			add(fmt.Sprintf("%06d+", i), fmt.Sprint(random.Uint64()))
		}
	})
	r.prepare(load)
	require.Equal(t, []string{"000100+"}, r.conflicts(load))
	r.end(load, true)
	require.Zero(t, r.Metrics().Flush.Count)
}

func TestFirstPrepareWinsAndStaleOnesAreRefused(t *testing.T) {
	r := newRig(t)
	older, first := r.claim(false), r.claim(false)
	second, stale := *first, *first
	first.Epoch, second.Epoch, stale.Epoch = 1, 3, 2
	r.stage(first, map[string]string{"a": "first"})
	r.stage(&second, map[string]string{"a": "second"})
	r.prepare(first)
	require.Equal(t, first, r.do(Command{Prepare: &second}).Load)
	require.True(t, fault.Is(r.do(Command{Prepare: &stale}).Err, fault.Fenced))
	require.True(t, fault.Is(r.do(Command{Prepare: older}).Err, fault.Fenced))

	r.publish(first)
	r.end(first, true)
	require.True(t, fault.Is(r.do(Command{Prepare: &second}).Err, fault.Fenced))
	r.sees(r.snapshot(), "a=first")
}

// The store ingests durably, but doesn't sync the applied index. Entries from
// before the link must not be replayed against its rows, nor the files ingested twice.
func TestCrashAfterLink(t *testing.T) {
	r := newRig(t)
	build := r.claim(true)
	r.stage(build, map[string]string{"x": "1", "y": "2"})
	writer := r.snapshot()
	require.NoError(t, r.prewrite(writer, del("x", "1")))
	r.prepare(build)
	r.decide(writer, r.now())
	r.publish(build)
	r.end(build, true)
	r.crash()
	r.sees(r.snapshot(), "y=2")
	require.Zero(t, r.Metrics().Ingest.Count)
	require.Zero(t, r.count(Span{stateKey(testShard, kindLinked), stateKey(testShard, kindLinked+1)}))
}

// Row 1 has the value x when the build begins.
var writesDuringABuild = map[string]struct {
	writes []Mutation
	// duplicateAt is the first write that gives x to a second row, or -1.
	duplicateAt int
	want        []string
}{
	"another value":                   {[]Mutation{put("y", "2")}, -1, []string{"x=1", "y=2"}},
	"the row is deleted":              {[]Mutation{del("x", "1")}, -1, nil},
	"deleted, and another takes it":   {[]Mutation{del("x", "1"), put("x", "2")}, -1, []string{"x=2"}},
	"handed over in one transaction":  {[]Mutation{handOver("x", "1", "2"), handOver("x", "2", "3")}, -1, []string{"x=3"}},
	"the row is replaced by itself":   {[]Mutation{handOver("x", "1", "1")}, -1, []string{"x=1"}},
	"a second row":                    {[]Mutation{put("x", "2")}, 0, nil},
	"a second row comes and goes":     {[]Mutation{put("x", "2"), del("x", "2")}, 0, nil},
	"the same, in one transaction":    {[]Mutation{del("x", "")}, 0, nil},
	"a second row outlives the first": {[]Mutation{put("x", "2"), del("x", "1")}, 0, nil},
}

// afterWrites returns the rows that have x, and the entry that the last of the writes leaves.
func afterWrites(writes []Mutation) (rows map[string]bool, entries []string) {
	rows = map[string]bool{"1": true}
	for _, m := range writes {
		delete(rows, string(m.Releases))
		if entries = nil; m.Op == Put {
			rows[string(m.Value)], entries = true, []string{"x=" + string(m.Value)}
		}
	}
	return rows, entries
}

func TestWritesDuringAnIndexBuild(t *testing.T) {
	for name, c := range writesDuringABuild {
		for prepareAt := range len(c.writes) + 1 {
			t.Run(fmt.Sprintf("%s/prepared after %d", name, prepareAt), func(t *testing.T) {
				r := newRig(t)
				build := r.claim(true)
				r.stage(build, map[string]string{"x": "1"})
				for _, m := range c.writes[:prepareAt] {
					r.write(m)
				}
				r.prepare(build)
				if c.duplicateAt >= 0 && c.duplicateAt < prepareAt {
					// The build's check counts, so a row must lack its entry, and no stale entry may make up for it.
					// That must hold whenever the slice is linked, through a crash, and whatever is written next.
					r.end(build, true)
					r.crash()
					for done := prepareAt; done <= len(c.writes); done++ {
						if done > prepareAt {
							r.write(c.writes[done-1])
						}
						rows, entries := afterWrites(c.writes[:done])
						r.sees(r.snapshot(), entries...)
						require.Less(t, len(entries), len(rows))
						for _, entry := range entries {
							require.Contains(t, rows, entry[len("x="):])
						}
					}
					return
				}
				want := c.want
				for i, m := range c.writes[prepareAt:] {
					if prepareAt+i == c.duplicateAt {
						require.NotNil(t, r.blocked(r.try(m)).Load)
						want = []string{"x=1"}
						break
					}
					r.write(m)
				}
				require.Empty(t, r.conflicts(build))
				r.publish(build)
				r.end(build, true)
				r.sees(r.snapshot(), want...)
			})
		}
	}
}

func TestBuildThatBeganAgainSupersedesEarlierEntries(t *testing.T) {
	r := newRig(t)
	r.write(put("x", "2"))
	r.write(del("x", "2"))
	build := r.claim(true)
	r.stage(build, map[string]string{"x": "1"})
	r.prepare(build)
	require.Empty(t, r.conflicts(build))
	require.NotNil(t, r.blocked(r.try(put("x", "3"))).Load)
	r.publish(build)
	r.end(build, true)
	r.sees(r.snapshot(), "x=1")
}

func TestALoadWaitsOnlyForLocksOnStagedKeys(t *testing.T) {
	r := newRig(t)
	load := r.claim(false)
	r.stage(load, map[string]string{"x": "1"})
	second, other := r.snapshot(), r.snapshot()
	require.NoError(t, r.prewrite(second, put("x", "2")))
	require.NoError(t, r.prewrite(other, put("y", "3")))
	r.prepare(load)
	contenders, err := r.Contenders(testShard, load.ID())
	require.NoError(t, err)
	require.Len(t, contenders, 1)
	require.Equal(t, second.At, contenders[0].Start)
	r.decide(second, r.now())
	require.Equal(t, []string{"x"}, r.conflicts(load))
}

func TestASliceIsLinkedBeneathALaterLoad(t *testing.T) {
	r := newRig(t)
	slice, load := r.claim(true), r.claim(false)
	r.stage(slice, map[string]string{"x": "1", "y": "2"})
	r.stageDeletions(load, "x")
	r.stage(load, map[string]string{"z": "3"})
	r.prepare(slice)
	r.prepare(load)
	require.Equal(t, slice.ID(), *r.blocked(r.try(put("y", "4"))).Load)
	require.Equal(t, load.ID(), *r.blocked(r.try(put("z", "4"))).Load)
	r.publish(load)
	r.end(load, true)
	r.crash()
	r.end(slice, true)
	r.sees(r.snapshot(), "y=2", "z=3")
}

func TestAWriterCannotTakeAValueWhoseSliceWasLinkedAfterItLooked(t *testing.T) {
	r := newRig(t)
	slice := r.claim(true)
	r.stage(slice, map[string]string{"x": "1"})
	writer := r.snapshot()
	r.sees(writer)
	r.prepare(slice)
	r.end(slice, true)
	prewrite := &Prewrite{Txn: Txn{writer.At, testShard}, Mutations: []Mutation{put("x", "2")}, Unfinished: []Index{{testTable, unique}}}
	require.True(t, fault.Is(r.do(Command{Prewrite: prewrite}).Err, fault.Conflict))
	prewrite.Mutations = []Mutation{handOver("x", "1", "2")}
	require.NoError(t, r.do(Command{Prewrite: prewrite}).Err)
}

func TestLoadsAreLinkedInTheOrderOfTheirVersions(t *testing.T) {
	r := newRig(t)
	first, second, third := r.claim(false), r.claim(false), r.claim(false)
	for i, load := range []*Load{first, second, third} {
		r.stage(load, map[string]string{fmt.Sprint(i): "x"})
	}
	r.prepare(first)
	require.Equal(t, first.ID(), *r.blocked(r.do(Command{Prepare: third}).Err).Load)
	r.end(first, false)
	r.prepare(third)
	r.publish(third)
	r.end(third, true)
	require.True(t, fault.Is(r.do(Command{Prepare: second}).Err, fault.Fenced))
	r.end(second, true)
	r.sees(r.snapshot(), "2=x")
}

// A node whose disk is full still passes jobs' outcomes on to the leaders, and looks at its own replicas first.
func TestALookAtAPreparedLoadWaitsForNoWrite(t *testing.T) {
	r := openRig(t, vfs.NewMem(), "")
	defer func() { require.NoError(t, r.Close()) }()
	load := r.prepareShared("k")
	r.reinstall()
	s := r.shard(testShard)
	s.mu.Lock() // as a commit does while it waits for room
	defer s.mu.Unlock()
	require.Eventually(t, func() bool { return r.PreparedAs(testShard, load.ID()) != nil }, 20*time.Second, time.Millisecond)
}
