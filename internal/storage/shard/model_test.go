package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/storage/replica"
)

const modelKeys = 4000

var modelSeeds = flag.Uint64("model-seeds", 10, "how many seeds the model of runs tries")

// modelName gives keys of which many begin others. One is empty, and a few are as long as a key may be.
func modelName(i int) string {
	switch stem := fmt.Sprintf("%04d", i/4); {
	case i == 0:
		return ""
	case i%997 == 0:
		return stem + string(bytes.Repeat([]byte{0xFF}, codec.MaxKeySize-len(stem)))
	default:
		return stem + []string{"", "\x00", "\x00\x00", "\x09"}[i%4]
	}
}

// moment is what a snapshot should see.
type moment struct {
	snapshot mvcc.Snapshot
	entries  map[string]string
}

func (m moment) check(r *rig, random *rand.Rand) error {
	lo, hi := modelName(random.IntN(modelKeys)), modelName(random.IntN(modelKeys))
	for range 10 {
		name := modelName(random.IntN(modelKeys))
		if value, _, err := r.Get(context.Background(), m.snapshot, key(name)); err != nil {
			return err
		} else if string(value) != m.entries[name] {
			return fmt.Errorf("key %.24q has %q, not %q", name, value, m.entries[name])
		}
	}
	for _, span := range []Span{keySpan(key(lo)), {key(min(lo, hi)), key(max(lo, hi))}, wholeIndex()[0]}[:2+random.IntN(2)] {
		var names, want []string
		for name := range m.entries {
			if k := key(name); bytes.Compare(k, span.Lo) >= 0 && bytes.Compare(k, span.Hi) < 0 {
				names = append(names, name)
			}
		}
		slices.Sort(names)
		for _, name := range names {
			want = append(want, name+"="+m.entries[name])
		}
		for _, reverse := range []bool{false, true} {
			got, err := r.scan(Read{Snapshot: m.snapshot, Spans: []Span{span}, Reverse: reverse})
			if err != nil {
				return err
			} else if !slices.Equal(want, got) {
				return fmt.Errorf("from %.24q to %.24q (reverse: %t) came %d entries that are not the model's %d", span.Lo, span.Hi, reverse, len(got), len(want))
			}
			slices.Reverse(want)
		}
		if err := m.checkSkipping(r, random, span, want); err != nil {
			return err
		}
		if err := r.checkBatches(Read{Snapshot: m.snapshot, Spans: []Span{span}}, want); err != nil {
			return err
		}
		c, err := r.Open(Read{Snapshot: m.snapshot, Spans: []Span{span}})
		if err != nil {
			return err
		}
		byHeads, headsErr := c.CountRows(context.Background())
		count, err := c.Count(context.Background())
		if err := errors.Join(headsErr, err, c.Close()); err != nil {
			return err
		} else if count != int64(len(want)) || byHeads != count && r.likeRows {
			return fmt.Errorf("from %.24q to %.24q were counted %d entries, and %d by heads, not %d", span.Lo, span.Hi, count, byHeads, len(want))
		}
	}
	return nil
}

// checkBatches reads a span by column, while a count follows in steps. Unless it is told what to want, it compares
// with what the same cursor then gives entry by entry.
func (r *rig) checkBatches(read Read, want []string) error {
	return r.checkBatchesOf(r.layout(), read, want)
}

func (r *rig) checkBatchesOf(layout columns.Layout, read Read, want []string) error {
	read.Reverse = false
	unordered := read
	unordered.Unordered = true
	return errors.Join(r.checkOneScan(layout, read, want), r.checkOneScan(layout, unordered, want))
}

func (r *rig) checkOneScan(layout columns.Layout, read Read, want []string) (err error) {
	c, err := r.Open(read)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	batches := c.Batches(layout, true)
	var got []string
	for {
		batch, _, err := batches.Next(context.Background())
		if err != nil {
			return err
		} else if batch == nil {
			break
		}
		for i := range batch.Len {
			got = append(got,
				string(columns.AppendEntry(append(columns.AppendEntry(nil, batch.Key(), i), '='), batch.Payload(), i)))
		}
		if len(got)%3 > 0 {
			batches.countedAt = math.MinInt32
		}
	}
	count, err := batches.Count(context.Background())
	for told := want != nil; !told && c.Next(); {
		want = append(want, string(c.Key()[codec.PrefixLen:])+"="+string(c.Payload()))
	}
	if read.Unordered {
		slices.Sort(got)
		want = slices.Sorted(slices.Values(want))
	}
	if err == nil && (!slices.Equal(want, got) || count != int64(len(want))) {
		return fmt.Errorf("batches gave %d entries and counted %d, which are not the %d wanted",
			len(got), count, len(want))
	}
	return err
}

// modelValue begins with a number that readers skip by. Each change has a few, so that runs and pages differ.
func modelValue(change int, name string) string {
	return smallNumber(change*7%modelNumbers+len(name)%3) + smallNumber(5) + fmt.Sprintf("v%04d", change)
}

const modelNumbers = 20

// checkSkipping requires each wanted entry, and nothing that the snapshot does not have.
func (m moment) checkSkipping(r *rig, random *rand.Rand, span Span, all []string) error {
	least := random.IntN(modelNumbers)
	most := least + random.IntN(modelNumbers/2)
	read := Read{Snapshot: m.snapshot, Spans: []Span{span}, Where: between(least, most), Reverse: random.IntN(2) == 0}
	c, err := r.Open(read)
	if err != nil {
		return err
	}
	var got []string
	for c.Next() {
		got = append(got, string(c.Key()[codec.PrefixLen:])+"="+string(c.Payload()))
	}
	count, err := c.Count(context.Background())
	if err := errors.Join(err, c.Close()); err != nil {
		return err
	} else if count != int64(len(got)) {
		return fmt.Errorf("a skipping cursor gave %d entries, and counted %d", len(got), count)
	}
	if read.Reverse {
		slices.Reverse(got)
	}
	if err := r.checkBatches(read, nil); err != nil {
		return err
	}
	for _, entry := range all {
		if len(got) > 0 && got[0] == entry {
			got = got[1:]
		} else if number := entry[len(entry)-len(modelValue(0, "")):][:1]; number >= smallNumber(least) && number <= smallNumber(most) {
			return fmt.Errorf("a read of %d to %d skipped %.40q", least, most, entry)
		}
	}
	if len(got) > 0 {
		return fmt.Errorf("a read of %d to %d uncovered %.40q", least, most, got[0])
	}
	return nil
}

// model changes a shard at random, and knows what each snapshot that is still kept should see.
type model struct {
	*rig
	random *rand.Rand
	latest map[string]string
	kept   []moment
}

// From firstMaskingSeed on, collection masks nearly all runs. Before it, none is large enough.
const firstMaskingSeed = 1 << 20

// A seed with the bit likeRowsSeed has no index builds.
const likeRowsSeed = 1 << 21

// bothKindsOfSeeds returns so many seeds that rewrite pages, and half as many that mask them. A few more of each are like rows.
func bothKindsOfSeeds(n uint64) (seeds []uint64) {
	for seed := range n {
		seeds = append(seeds, seed)
		if seed%2 == 0 {
			seeds = append(seeds, firstMaskingSeed+seed)
		}
		if seed%2 == 1 {
			seeds = append(seeds, likeRowsSeed+seed+firstMaskingSeed*(seed/2%2))
		}
	}
	return seeds
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{rig: newRig(t), random: rand.New(rand.NewPCG(seed, 1)), latest: map[string]string{}}
	m.payloadLayout = []columns.Field{columns.Number, columns.Counted}
	if seed&firstMaskingSeed != 0 {
		m.masksFrom, m.leastMasked = 8, 8
	}
	m.likeRows = seed&likeRowsSeed != 0
	m.remember()
	return m
}

func (m *model) remember() { m.kept = append(m.kept, moment{m.snapshot(), maps.Clone(m.latest)}) }

func (m *model) somePast() moment { return m.kept[m.random.IntN(len(m.kept))] }

func (m *model) stretch() (names []string) {
	from, every := m.random.IntN(modelKeys), 1+m.random.IntN(3)
	for i := range 1 + m.random.IntN(1<<m.random.IntN(12)) {
		names = append(names, modelName((from+i*every)%modelKeys))
	}
	return names
}

func (m *model) change() {
	defer m.remember()
	switch change, action := len(m.log), m.random.IntN(14); {
	case action < 5 && m.random.IntN(8) == 0 && !m.likeRows:
		m.buildSlice(change)
	case action < 5:
		m.importSome(change, action < 2)
	case action < 10:
		changes, deleting := map[string]Mutation{}, m.random.IntN(3) > 0
		for _, name := range m.stretch() {
			value := modelValue(change, name)
			if changes[name], m.latest[name] = put(name, value), value; deleting {
				changes[name] = del(name, "")
				delete(m.latest, name)
			}
		}
		m.write(slices.Collect(maps.Values(changes))...)
	case action < 13:
		m.kept = m.kept[m.random.IntN(len(m.kept)):]
		if safe := m.kept[0].snapshot.At; action == 10 {
			m.do(Command{Collect: &Collect{Safe: safe}}) // may leave garbage below the safe point
		} else {
			m.collectAll(safe)
		}
	case len(m.log) > 0:
		m.reinstall()
	}
}

func (m *model) importSome(change int, deleting bool) {
	fresh, left := map[string]string{}, maps.Clone(m.latest)
	var deleted []string
	names := m.stretch()
	if deleting {
		for _, name := range names {
			if left[name] != "" {
				deleted = append(deleted, name)
				delete(left, name)
			}
		}
		names = [][]string{nil, names, m.stretch()}[m.random.IntN(3)]
	}
	for _, name := range names {
		if left[name] == "" {
			fresh[name] = modelValue(change, name)
		}
	}
	load := m.claim(false)
	if m.small = m.random.IntN(3) == 0; len(fresh) > 0 {
		if m.stage(load, fresh); m.random.IntN(2) == 0 {
			load = m.keepAsDraft(load, fresh)
		}
	}
	if len(deleted) > 0 {
		m.stageDeletions(load, deleted...)
	}
	m.prepare(load)
	require.Empty(m.t, m.conflicts(load))
	m.remember() // a reader that is newer than the load, and must never see it
	m.publish(load)
	m.end(load, true)
	m.latest = left
	maps.Copy(m.latest, fresh)
}

// buildSlice adds entries as an index build does. Writers and loads may have stored the same ones before it.
func (m *model) buildSlice(change int) {
	entries := map[string]string{}
	for _, name := range m.stretch() {
		entries[name] = cmp.Or(m.latest[name], modelValue(change, name))
	}
	slice := m.claim(true)
	m.stage(slice, entries)
	m.prepare(slice)
	m.end(slice, true)
	maps.Copy(m.latest, entries)
}

// keepAsDraft returns the load that follows, after a write that the draft's own version is older than.
func (m *model) keepAsDraft(draft *Load, entries map[string]string) *Load {
	if name := slices.Max(slices.Collect(maps.Keys(entries))); m.latest[name] == "" {
		m.write(del(name, ""))
	}
	draft.Draft = true
	m.prepare(draft)
	load := m.claim(false)
	load.KeepsDraft = true
	return load
}

// atRandom merges some runs, and unpacks fewer.
func atRandom(random *rand.Rand) func(Stack) Rewrites {
	return func(s Stack) (c Rewrites) {
		for _, load := range s.Corrections {
			if random.IntN(2) == 0 {
				c.Unpack = append(c.Unpack, load...)
			}
		}
		for i, run := range slices.Concat(s.Settled, s.Recent) {
			if n := random.IntN(8); n == 0 {
				c.Unpack = append(c.Unpack, run)
			} else if n == 1 && (i < len(s.Settled) || run.Version().IsLoad()) {
				c.Shrink = append(c.Shrink, run)
			} else if n > 2 && i < len(s.Settled) {
				c.Merge = append(c.Merge, run)
			} else if n > 2 && run.Version().IsLoad() {
				c.MergeRecent = append(c.MergeRecent, run)
			}
		}
		c.MergeLists = slices.DeleteFunc(slices.Clone(s.Lists), func(*packed.Run) bool { return random.IntN(4) == 0 })
		return c
	}
}

// endsClean checks a replica that has applied the model's log, whose garbage is all collected.
func (m *model) endsClean(r *rig) {
	r.unpackAll()
	require.NoError(m.t, moment{m.snapshot(), m.latest}.check(r, m.random))
	require.NoError(m.t, walk(r.db, dataSpan(testShard), func(stored, value []byte) (bool, error) {
		key, _ := mvcc.Decode(stored) // it is there twice if a merge was cut short
		require.Equal(m.t, string(mvcc.Live)+m.latest[string(key[codec.PrefixLen:])], string(value), "no old value, and no tombstone")
		return true, nil
	}))
	require.Zero(m.t, r.count(dataSpan(testShard).packed()))
}

func TestRunsMatchAModelWhileErasedAndRewritten(t *testing.T) {
	for _, seed := range bothKindsOfSeeds(*modelSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			var copying []*rewrite
			for range 200 {
				switch action := m.random.IntN(20); {
				case action < 4 && len(copying) > 0 && copying[0].mayShrinkInPlace():
					require.NoError(t, copying[0].shrinkInPlace(t.Context()))
					copying = copying[1:]
				case action < 8 && len(copying) > 0:
					copying[0].slice = 4 << 10
					over, err := copying[0].step(t.Context())
					if require.NoError(t, err); over {
						copying = copying[1:]
					}
				case action < 8:
					require.NoError(t, m.purge(t.Context(), m.shard(testShard)))
					copying = m.rewrites(atRandom(m.random))
				case action == 8:
					m.crash()
					copying = nil
				default:
					m.change()
				}
				require.NoError(t, m.Reclaim(t.Context()))
				require.NoError(t, m.somePast().check(m.rig, m.random))
			}
			m.collectAll(m.now())
			m.endsClean(m.rig)
		})
	}
}

// Rewriting, reclaiming and a reader run beside the log, and the power fails at any write of any of them.
func TestRunsSurviveRacesAndPowerLoss(t *testing.T) {
	for _, seed := range bothKindsOfSeeds(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			survivors := m.losePower(seed)
			var past atomic.Pointer[moment]
			past.Store(new(m.somePast()))
			readers, choices := rand.New(rand.NewPCG(seed, 2)), rand.New(rand.NewPCG(seed, 3))
			stop := meanwhile(t,
				func() error { return m.Reclaim(t.Context()) },
				func() error {
					return errors.Join(m.UniteFilters(t.Context(), 1), m.RewriteRuns(t.Context(), atRandom(choices)))
				},
				func() error {
					err := past.Load().check(m.rig, readers)
					if _, blocked := errors.AsType[*Blocked](err); blocked || fault.Is(err, fault.TooOld) {
						return nil
					}
					return err
				})
			defer stop()
			for range 80 {
				m.change()
				past.Store(new(m.somePast()))
			}
			m.collectAll(m.now())
			stop()
			for _, disk := range survivors() {
				for file := range m.files {
					path := m.path(testShard, replica.File{Size: file + 1})
					require.NoError(t, errors.Join(disk.RemoveAll(path), vfs.CopyAcrossFS(m.fs, path, disk, path)))
				}
				r := openRig(t, disk, "")
				r.log = m.log
				r.replay()
				m.endsClean(r)
				require.NoError(t, r.Close())
			}
			m.endsClean(m.rig)
		})
	}
}

// losePower keeps what some of the store's writes would have left, had the power failed there.
func (r *rig) losePower(seed uint64) (survivors func() []vfs.FS) {
	const most = 6
	var (
		mu     sync.Mutex
		writes int
		disks  = make([]vfs.FS, most)
	)
	random := rand.New(rand.NewPCG(seed, 4))
	r.onDisk.Store(new(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			writes++
			if i := random.IntN(writes); i < most { // each write is as likely as any
				r.cloning.Lock()
				defer r.cloning.Unlock()
				disks[i] = r.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * random.IntN(2), RNG: random})
			}
		}
		return nil
	}))
	return func() []vfs.FS {
		r.onDisk.Store(nil)
		mu.Lock()
		defer mu.Unlock()
		return slices.DeleteFunc(slices.Clone(disks), func(disk vfs.FS) bool { return disk == nil })
	}
}

// meanwhile repeats each task until stop.
func meanwhile(t *testing.T, tasks ...func() error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for _, task := range tasks {
		running.Go(func() {
			for ctx.Err() == nil && assert.NoError(t, task()) {
				time.Sleep(time.Millisecond)
			}
		})
	}
	return func() {
		cancel()
		running.Wait()
	}
}
