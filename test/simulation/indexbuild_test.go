package simulation

import (
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
)

// someBounds cuts the ids into up to three ranges.
func (a *actor) someBounds() (bounds []int64) {
	for range a.rand.IntN(3) {
		bounds = append(bounds, a.rand.Int64N(a.last+20))
	}
	slices.Sort(bounds)
	return bounds
}

// inSlice reports whether the slice that is under way reads a row.
func (c *coordinator) inSlice(id int64) bool {
	position, _ := slices.BinarySearch(c.statement.bounds, id)
	return c.job.Build.Done <= position && position < c.job.Build.Step.Until
}

// buildIndexes takes the steps of bulk's, from the claim until it may publish.
func (c *coordinator) buildIndexes() error {
	for c.job.Build.Done < c.job.Build.Ranges {
		if err := c.begin(fence.Step{Kind: fence.Slice, Until: c.job.Build.Done + 1}); err != nil {
			return err
		}
		if err := c.beginNext(); err != nil {
			return err
		}
		slice := *c // a request that comes late is still this slice's
		if err := slice.stageAndVerify(); err != nil {
			return err
		}
		if err := c.commitSlice(); err != nil {
			return err
		}
	}
	c.linkCommitted()
	if err := c.begin(fence.Step{Kind: fence.Check}); err != nil {
		return err
	}
	if err := c.checkIndexes(c.job.Version); err != nil {
		return err
	}
	for hold := c.job.Hold(); ; c.sleep(pollEvery) {
		var blocker *order.Blocker
		_, err := c.update("queue to publish", func(tx *kv.Tx) (err error) {
			blocker, err = fence.QueueToPublish(tx, hold, clock)
			return err
		})
		if err != nil || blocker == nil {
			return err
		}
	}
}

// begin takes up the step that an earlier coordinator left, if there is one.
func (c *coordinator) begin(step fence.Step) error {
	for job := c.job; c.job.Build.Step.Kind == ""; {
		var got fence.Claimed
		revision, err := c.update("begin a step", func(tx *kv.Tx) (err error) {
			got, err = fence.BeginStep(tx, job.Hold(), job.Version, step, clock)
			return err
		})
		if err != nil {
			return err
		}
		if got.Blocker != nil {
			c.count("build waited for a load")
			c.sleep(pollEvery)
			continue
		}
		c.job = got.Job
		c.job.FillVersion(revision)
	}
	return nil
}

// beginNext mostly gives the following slice its version ahead of time.
func (c *coordinator) beginNext() error {
	job, next := c.job, c.job
	if job.Build.Step.Until == job.Build.Ranges || c.chance(0.25) {
		return nil
	}
	c.sleep(c.rand.IntN(50))
	_, err := c.update("begin the next slice", func(tx *kv.Tx) (err error) {
		next, err = fence.BeginNextSlice(tx, job.Hold(), job.Version, job.Build.Step.Until+1)
		return err
	})
	if err == nil {
		c.job = next
	}
	return err
}

// commitSlice leaves the slice unlinked, so that writers and the next slice meet it.
func (c *coordinator) commitSlice() error {
	c.linkCommitted()
	job, next := c.job, c.job
	_, err := c.update("commit a slice", func(tx *kv.Tx) (err error) {
		next, err = fence.CommitSlice(tx, job.Hold(), job.Version, fence.StagedSlice{})
		return err
	})
	if err == nil {
		c.job = next
	}
	return err
}

func (c *coordinator) linkCommitted() {
	if slice := (shard.LoadID{Table: c.job.Table, Version: c.job.Build.Committed}); slice.Version != 0 {
		c.must(c.parallel(shards, func(a *actor, id int) error { return a.link(id, slice) }))
	}
}

func (c *coordinator) checkIndexes(at mvcc.Timestamp) error {
	table, err := c.table(c.actor)
	if err != nil {
		return err
	}
	var all verify.Report
	unfinished := table.UnfinishedIndexes()
	err = c.parallel(shards, func(a *actor, id int) error {
		entries, err := onNode(a, "digest", func(s server) ([]entry, error) {
			return s.scan(id, table, at, append(table.UnfinishedIndexes(), 0)...)
		})
		if err != nil || len(unfinished) == 0 {
			return err
		}
		report, err := verify.Stored(codec.New(table), id, batchesOf(table, entries), unfinished)
		a.must(err)
		all.Merge(report)
		return nil
	})
	if err != nil {
		return err
	}
	differing := all.Differing(table, unfinished)
	if len(differing) == 0 {
		return nil
	}
	index := table.Indexes[differing[0]]
	if c.fence.jobs[c.job.ID].Stages(at) {
		c.count("check found a duplicate")
		c.mismatches = append(c.mismatches, mismatch{at, shard.Index{Table: table.ID, Index: index.ID}})
	}
	return fault.New(fault.Duplicate, "index %s differs from the rows", index.Name)
}

// batchesOf serves the entries that a scan has returned, in one batch for each index.
func batchesOf(table *schema.Table, entries []entry) verify.ScanBatches {
	return func(index schema.IndexID, layout columns.Layout, _ pages.Fields, visit func(*columns.Batch) error) error {
		var cutter columns.Cutter
		for _, e := range entries {
			if table.Indexes[e.index].ID == index {
				cutter.Add(e.key[codec.PrefixLen:], e.value)
			}
		}
		if cutter.Len() == 0 {
			return nil
		}
		return visit(cutter.Cut(layout))
	}
}

// errUnfinishedIndex is the failure of a load that only a write-only index stands in the way of.
var errUnfinishedIndex = fault.New(fault.Duplicate, "the load collides with an unfinished index")

// blame returns errUnfinishedIndex if all of the keys that stop a load belong to such indexes.
func (c *coordinator) blame(keys [][]byte) error {
	published := func(key []byte) bool {
		position, _ := c.plan.Table.Index(codec.IndexOf(key))
		return !c.plan.Table.Indexes[position].WriteOnly
	}
	if len(keys) == 0 || c.statement.change != nil || slices.ContainsFunc(keys, published) {
		return nil
	}
	return errUnfinishedIndex
}

// pauseBuild stops a job for a while, as a user would.
func (a *actor) pauseBuild(id uint64) {
	pause := func(tx *kv.Tx, id uint64) error { return fence.Pause(tx, id, clock) }
	for _, step := range []func(*kv.Tx, uint64) error{pause, fence.Resume} {
		token := a.token()
		_, err := a.update("pause or resume", func(tx *kv.Tx) error {
			_, err := receipts.Once(tx, token, func() (uint64, error) { return 0, step(tx, id) })
			return err
		})
		a.expect(err, fault.BadInput, fault.NotFound)
		a.sleep(a.rand.IntN(200))
	}
}

// checkProgress requires that a build keeps what it has committed, and stands still while it is paused.
func (a *actor) checkProgress(before, job fence.Job) {
	if job.Paused && !before.Paused {
		a.count("build paused")
	}
	switch {
	case before.Build == nil:
	case job.Build.Done < before.Build.Done:
		a.fail("lost progress: job %d had indexed %d ranges, and now has %d", job.ID, before.Build.Done, job.Build.Done)
	case before.Paused && *job.Build != *before.Build:
		a.fail("stale actor: job %d went on while it was paused", job.ID)
	case job.Epoch > before.Epoch && job.Build.Done > 0:
		a.count("build taken over with slices done")
	}
}
