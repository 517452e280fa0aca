package fence

import (
	"maps"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

func TestLabelAndListingOutliveTheHistory(t *testing.T) {
	w := newWorld(t)
	night := Job{Kind: Import, Label: "night", Fingerprint: "a"}
	submit := func(job Job, wantAttached bool) Job {
		stored, attached, err := w.trySubmit(job)
		require.NoError(t, err)
		require.Equal(t, wantAttached, attached)
		require.Equal(t, wantAttached, stored.Attached)
		return stored
	}
	require.NoError(t, w.abort(submit(night, false).Hold()))
	require.NoError(t, w.publish(submit(Job{Kind: DryRun, Label: "night"}, false).Hold(), Publication{}))

	hold := submit(night, false).Hold()
	require.Equal(t, hold.Job, submit(night, true).ID)
	w.claim(hold)
	require.NoError(t, w.publish(hold, Publication{Provenance: Provenance{Sealed: true}, Progress: Progress{Rows: 7}}))
	require.Len(t, get(w, func(tx *kv.Tx) []Job { return Surplus(tx, 0) }), 2, "an unsettled job is never surplus")
	w.settle(hold)
	for _, job := range get(w, func(tx *kv.Tx) []Job { return Surplus(tx, 0) }) {
		w.must(func(tx *kv.Tx) error { Forget(tx, job); return nil })
	}
	require.Empty(t, get(w, Jobs))

	again := submit(night, true)
	require.Equal(t, []any{hold.Job, Succeeded, int64(7)}, []any{again.ID, again.State, again.Progress.Rows})
	require.Equal(t, hold.Job, w.table().LastImport)
	_, _, err := w.trySubmit(Job{Kind: Import, Label: "night", Fingerprint: "b"})
	w.refused(err, fault.BadInput)

	w.migrate("truncate", Truncate(theName))
	w.id = w.table().ID
	submit(night, false)
}

func TestOnlyATablesOldestMarksAreArchived(t *testing.T) {
	w := newWorld(t)
	put := func(key string) {
		var value any = 1
		if strings.HasPrefix(key, labelPrefix) {
			value = Job{ID: 1, State: Succeeded}
		}
		w.must(func(tx *kv.Tx) error { tx.Put(key, value); return nil })
	}
	for _, name := range []string{"z/oldest", "a", "b", "c"} {
		put(labelsOf(1) + name)
		put(listingsOf(1) + name)
	}
	put(labelsOf(2) + "only")
	surplus := get(w, func(tx *kv.Tx) []Mark { return SurplusMarks(Marks(tx), 2, math.MaxInt) })
	put(listingsOf(1) + "a") // reloaded meanwhile
	for _, mark := range surplus {
		w.must(func(tx *kv.Tx) error { archiveMark(tx, mark); return nil })
	}
	var left []string
	for _, mark := range get(w, Marks) {
		left = append(left, mark.key)
	}
	require.ElementsMatch(t, []string{
		labelsOf(1) + "b", labelsOf(1) + "c", labelsOf(2) + "only", listingsOf(1) + "a", listingsOf(1) + "b", listingsOf(1) + "c",
	}, left)
}

func TestArchivedMarksStillCount(t *testing.T) {
	w := newWorld(t)
	load := func(label, listing string) uint64 {
		job, attached, err := w.trySubmit(Job{Kind: Import, Label: label})
		require.NoError(t, err)
		require.False(t, attached)
		w.claim(job.Hold())
		require.NoError(t, w.publish(job.Hold(), Publication{}))
		w.must(func(tx *kv.Tx) error { tx.Put(listingsOf(w.id)+listing, job.ID); return nil }) // as 0.5.0 did
		w.settle(job.Hold())
		return job.ID
	}
	require.Equal(t, bucketKey("", "plumless"), bucketKey("", "buckeroo"))
	jobs := map[string]uint64{}
	for _, name := range []string{"plumless", "buckeroo", "a/b/"} {
		jobs[name] = load(name, name)
	}
	w.must(func(tx *kv.Tx) error {
		require.Empty(t, ArchiveMarks(tx, Marks(tx)))
		return nil
	})
	require.Empty(t, get(w, Marks))

	jobs["plumless"] = load("reload", "plumless")
	listings := func(tx *kv.Tx) map[string]uint64 { return Listings(tx, w.id) }
	require.Equal(t, jobs, get(w, listings))
	for name, job := range jobs {
		require.Equal(t, job, get(w, func(tx *kv.Tx) uint64 { return Listings(tx, w.id)[name] }))
		require.NotZero(t, get(w, func(tx *kv.Tx) uint64 { return maps.Collect(Labels(tx, w.id, 0))[name] }))
		_, _, err := w.trySubmit(Job{Kind: Import, Label: name})
		w.refused(err, fault.BadInput)
	}

	w.migrate("truncate", Truncate(theName))
	w.expire(mvcc.At(1000, 0))
	require.Empty(t, get(w, func(tx *kv.Tx) []kv.Entry { return tx.Scan(archivePrefix) }))
	w.id = w.table().ID
	load("plumless", "plumless")
}

func TestSafePointPassesNoLoadAndNoPin(t *testing.T) {
	w := newWorld(t)
	members := &placement.Map{Nodes: map[placement.NodeID]placement.Node{1: {Live: true, Incarnation: 5}}}
	far := mvcc.At(1000, 0)
	advance := func() mvcc.Timestamp {
		return get(w, func(tx *kv.Tx) mvcc.Timestamp {
			return AdvanceSafePoint(tx, past.Limits{Floor: far, Tables: far}, members)
		})
	}
	hold := w.submit(Import)
	version := w.claim(hold).Job.Version
	require.Equal(t, version-1, advance())
	require.NoError(t, w.publish(hold, Publication{}))
	version = w.job(hold).Version
	require.Equal(t, version-1, advance())

	pin := func(id string, at mvcc.Timestamp) error {
		return w.apply(func(tx *kv.Tx) error {
			return past.AddPin(tx, past.Pin{ID: id, At: at, Lease: topology.Lease{Node: 1, Incarnation: 5}, Tables: []schema.TableID{w.id}})
		})
	}
	w.refused(pin("late", version-2), fault.TooOld)
	require.NoError(t, pin("a", version+1))
	require.NoError(t, pin("b", version+2))
	w.settle(hold)
	require.Equal(t, version+1, advance())

	w.must(func(tx *kv.Tx) error { past.RemovePin(tx, "a"); return nil })
	require.NoError(t, pin("a", version+1), "a late copy of the call")
	require.Equal(t, version+2, advance())

	members.Nodes[1] = placement.Node{Incarnation: 5}
	require.Equal(t, version+2, advance(), "the pin's node is out of touch for a moment")
	members.Nodes[1] = placement.Node{Incarnation: 5, Away: true}
	require.Equal(t, far, advance(), "the pin's node is away")
	require.NoError(t, pin("c", far))
	far++
	members.Nodes[1] = placement.Node{Live: true, Incarnation: 6}
	require.Equal(t, far, advance(), "the pin's process has gone")
	require.Equal(t, far, w.state().SafePoints.Floor)
}

func (w *world) take(block *tables.IDBlock, r tables.IDRequest) (uint64, error) {
	r.Table, r.LastLoad = w.id, w.table().LastLoad
	if first, ok := block.Take(r); ok {
		return first, nil
	}
	old := *block
	if _, err := kv.Update(w.Context(), w.store, func(tx *kv.Tx) (err error) { *block, err = tables.ExtendIDs(tx, old, r); return err }); err != nil {
		return 0, err
	}
	first, ok := block.Take(r)
	require.True(w, ok)
	return first, nil
}

func TestIDsHaveNoGapUnderOneMeta(t *testing.T) {
	w := newWorld(t)
	var block tables.IDBlock
	for _, step := range []struct{ count, above, want uint64 }{
		{0, 0, 1}, {3, 0, 1}, {1, 0, 4}, {0, 100, 101}, {50_000, 7, 101}, {1, 0, 50_101}, {1, math.MaxUint64 - 1, math.MaxUint64},
	} {
		first, err := w.take(&block, tables.IDRequest{Count: step.count, Above: step.above})
		require.NoError(t, err)
		require.Equal(t, step.want, first)
	}
	_, err := w.take(&block, tables.IDRequest{Count: 1})
	w.refused(err, fault.BadInput)
}

// Two blocks stand for a deposed meta that runs on beside its successor.
func TestIDsAreUniqueAndAbovePublishedOnes(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		w := newWorld(t)
		var blocks [2]tables.IDBlock
		var given [][2]uint64
		var loaded uint64
		for range 12 {
			if rapid.IntRange(0, 3).Draw(r, "import") == 0 {
				hold, maxID := w.submit(Import), rapid.Uint64Range(0, 60_000).Draw(r, "max")
				w.claim(hold)
				require.NoError(r, w.publish(hold, Publication{MaxID: maxID}))
				loaded = max(loaded, maxID)
			}
			request := tables.IDRequest{Count: rapid.Uint64Range(1, 12_000).Draw(r, "count"), Above: rapid.Uint64Range(0, 60_000).Draw(r, "above")}
			first, err := w.take(&blocks[rapid.IntRange(0, 1).Draw(r, "meta")], request)
			require.NoError(r, err)
			require.Greater(r, first, max(loaded, request.Above))
			for _, other := range given {
				require.True(r, first >= other[1] || first+request.Count <= other[0], "%d+%d overlaps %v", first, request.Count, other)
			}
			given = append(given, [2]uint64{first, first + request.Count})
		}
	})
}

func TestCatalogFromAnOldDiskIsRefusedForGood(t *testing.T) {
	c := topology.Cluster{ID: "c", Eras: []topology.Era{{ID: "one", From: 1}, {ID: "two", From: 50}}}
	for _, seen := range []topology.Witness{{}, {Cluster: "c", Era: "one", Revision: 50}, {Cluster: "c", Era: "two", Revision: 900}} {
		require.NoError(t, c.Admit(seen))
	}
	require.ErrorContains(t, c.Admit(topology.Witness{Cluster: "c", Era: "one", Revision: 51}), "behind")
	require.ErrorContains(t, c.Admit(topology.Witness{Cluster: "c", Era: "lost", Revision: 20}), "behind")
	require.ErrorContains(t, c.Admit(topology.Witness{Cluster: "d", Era: "one", Revision: 2}), "another cluster's")
}

func TestUnknownFormatIsRefused(t *testing.T) {
	w := newWorld(t)
	w.must(func(tx *kv.Tx) error {
		tx.Put(topology.ClusterKey, topology.Cluster{Version: compat.Newest + 1})
		return nil
	})
	w.refused(w.apply(func(tx *kv.Tx) error { return topology.BeginEra(tx, "era") }), fault.Unsupported)
}

func TestMembersAndShards(t *testing.T) {
	w := newWorld(t)
	join := func(names ...string) []placement.NodeID {
		nodes := make([]placement.Node, len(names))
		for i, name := range names {
			nodes[i].Name = name
		}
		return get(w, func(tx *kv.Tx) []placement.NodeID { return topology.Join(tx, nodes) })
	}
	retire := func(name string, mark func(*placement.Node)) error {
		return w.apply(func(tx *kv.Tx) error { return topology.Retire(tx, name, mark) })
	}
	drain, giveUp := func(n *placement.Node) { n.Draining = true }, func(n *placement.Node) { n.GivenUp = true }
	require.Equal(t, []placement.NodeID{1, 2, 1, 3}, join("a", "b", "a", "c"))
	w.refused(retire("a", drain), fault.BadInput)
	w.refused(retire("a", giveUp), fault.Conflict)
	join("d")
	require.NoError(t, retire("a", drain))
	w.must(func(tx *kv.Tx) error {
		topology.ChangeNodes(tx, func(n *placement.Node) { n.Live = n.Name != "b" })
		return nil
	})
	require.NoError(t, retire("b", giveUp))
	require.Equal(t, []placement.NodeID{1, 0}, join("a", "b"))
	require.True(t, w.state().Map.Nodes[1].Draining)

	w.must(func(tx *kv.Tx) error { topology.CreateShards(tx, [][]placement.NodeID{{1, 3}, {3, 4}}); return nil })
	markBorn := func(tx *kv.Tx) error { topology.MarkBorn(tx, []int{1}); return nil }
	w.must(markBorn)
	w.must(func(tx *kv.Tx) error { return topology.RecordReplicas(tx, 1, []placement.NodeID{4}, 9) })
	w.must(func(tx *kv.Tx) error { return topology.RecordReplicas(tx, 1, []placement.NodeID{3}, 8) })
	w.must(markBorn)
	require.Equal(t, []placement.Shard{
		{Target: []placement.NodeID{1, 3}},
		{Target: []placement.NodeID{3, 4}, Replicas: []placement.NodeID{4}, Born: true, ConfIndex: 9},
	}, w.state().Map.Shards)
}

func TestATablesLatestJobOfEachOutcomeIsNeverSurplus(t *testing.T) {
	w := newWorld(t)
	for range 3 {
		job, _, err := w.trySubmit(Job{Kind: Import})
		require.NoError(t, err)
		require.NoError(t, w.abort(job.Hold()))
	}
	surplus := func() (ids []uint64) {
		for _, job := range get(w, func(tx *kv.Tx) []Job { return WithoutLatest(tx, Surplus(tx, 0)) }) {
			ids = append(ids, job.ID)
		}
		return ids
	}
	require.Equal(t, []uint64{1, 2}, surplus())
	w.migrate("drop", DropTables([]order.Name{theName}, nil))
	require.Equal(t, []uint64{1, 2, 3}, surplus())
}

func TestBatchesDoNotMakeATablesLatestNightSurplus(t *testing.T) {
	w := newWorld(t)
	large := Progress{Bytes: BatchBytes + 1}
	for _, job := range []Job{{Progress: large}, {Progress: large}, {Source: "s3://b/1/*"}, {Source: "s3://b/2/*"}, {}, {}} {
		job.Kind = Import
		job, _, err := w.trySubmit(job)
		require.NoError(t, err)
		require.NoError(t, w.abort(job.Hold()))
	}
	var ids []uint64
	for _, job := range get(w, func(tx *kv.Tx) []Job { return WithoutLatest(tx, Surplus(tx, 0)) }) {
		ids = append(ids, job.ID)
	}
	require.Equal(t, []uint64{1, 3, 5}, ids)
}
