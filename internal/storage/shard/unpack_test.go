package shard

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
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

func (r *rig) unpackAll() {
	_, err := r.unpacking(slices.Concat(r.lanes()...)).step()
	require.NoError(r.t, err)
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

// history is what each snapshot that is still kept should see.
type history []struct {
	snapshot mvcc.Snapshot
	entries  map[string]string
}

func (h history) check(r *rig, random *rand.Rand, name func() string) {
	past := h[random.IntN(len(h))]
	lo, hi := name(), name()
	span := Span{key(min(lo, hi)), key(max(lo, hi))}
	if random.IntN(3) == 0 {
		span = wholeIndex()[0]
	}
	var want []string
	for _, k := range slices.Sorted(maps.Keys(past.entries)) {
		if bytes.Compare(key(k), span.Lo) >= 0 && bytes.Compare(key(k), span.Hi) < 0 {
			want = append(want, k+"="+past.entries[k])
		}
	}
	for _, reverse := range []bool{false, true} {
		got, err := r.scan(Read{Snapshot: past.snapshot, Spans: []Span{span}, Reverse: reverse})
		require.NoError(r.t, err)
		require.Equal(r.t, want, got)
		slices.Reverse(want)
	}
	payload, found, err := r.Get(past.snapshot, key(lo))
	require.NoError(r.t, err)
	require.Equal(r.t, []any{past.entries[lo], past.entries[lo] != ""}, []any{string(payload), found})
}

func TestRunsMatchAModelWhileErasedAndUnpacked(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, random, now := newRig(t), rand.New(rand.NewPCG(seed, 1)), map[string]string{}
			name := func() string { return fmt.Sprintf("%04d", random.IntN(4000)) }
			stretch := func(visit func(name string)) {
				from, every := random.IntN(4000), 1+random.IntN(3)
				for i := range 1 + random.IntN(1<<random.IntN(12)) {
					visit(fmt.Sprintf("%04d", (from+i*every)%4000))
				}
			}
			var kept history
			var copying *unpacking
			for step := range 150 {
				value := fmt.Sprint("v", step)
				switch action := random.IntN(20); {
				case action < 5:
					fresh := map[string]string{}
					stretch(func(name string) {
						if now[name] == "" {
							fresh[name] = value
						}
					})
					if maps.Copy(now, fresh); len(fresh) > 0 {
						r.importAll(fresh)
					}
				case action < 10:
					changes, deleting := map[string]Mutation{}, random.IntN(3) > 0
					stretch(func(name string) {
						if changes[name], now[name] = put(name, value), value; deleting {
							changes[name] = del(name, "")
							delete(now, name)
						}
					})
					r.write(slices.Collect(maps.Values(changes))...)
				case action < 13 && len(kept) > 0:
					kept = kept[random.IntN(len(kept)):]
					r.collectAll(kept[0].snapshot.At)
				case action < 18 && copying != nil:
					stale, err := copying.step()
					if require.NoError(t, err); stale || copying.left.Lo == nil {
						copying = nil
					}
				case action < 18 && r.lanes() != nil:
					runs := slices.Concat(r.lanes()...)
					copying = r.unpacking(runs[random.IntN(len(runs)):])
					copying.slice = 8 << 10
				case action == 18:
					r.crash()
					copying = nil
				case len(r.log) > 0:
					r.reinstall()
				}
				require.NoError(t, r.Reclaim(t.Context()))
				kept = append(kept, history{{r.snapshot(), maps.Clone(now)}}...)
				kept.check(r, random, name)
			}
			r.collectAll(r.now())
			if r.lanes() != nil {
				r.unpackAll()
			}
			require.Equal(t, len(now), r.count(dataSpan(testShard)), "one version of each key, and no tombstone")
			require.Zero(t, r.count(dataSpan(testShard).packed()))
		})
	}
}

func TestRunsStayFew(t *testing.T) {
	for name, nameOf := range map[string]func(night, i int) string{
		"overlapping": func(night, i int) string { return fmt.Sprintf("%d-%03d", i, night) },
		"rising":      func(night, i int) string { return fmt.Sprintf("%03d-%d", night, i) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for night := range 100 {
				r.importAll(map[string]string{nameOf(night, 0): "x", nameOf(night, 1): "x"})
				require.NoError(t, r.Unpack(t.Context()))
				require.LessOrEqual(t, len(r.lanes()), maxLanes)
				require.LessOrEqual(t, len(slices.Concat(r.lanes()...)), maxSmallRuns)
			}
			all, err := r.scan(Read{Snapshot: r.snapshot(), Spans: wholeIndex()})
			require.NoError(t, err)
			require.Len(t, all, 200)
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
