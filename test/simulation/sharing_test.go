package simulation

import (
	"cmp"
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
)

// canShare reports whether the statement is an import with no condition, or a DELETE.
func (s *statement) canShare() bool {
	return s.change == nil && (s.removes == nil || s.onDuplicate == "" && len(s.rows) == 0)
}

// someTwins sends imports together that want each other's keys and values, so that they wait in circles.
func (a *actor) someTwins() {
	rows := make([]row, 2+a.rand.IntN(3))
	for i := range rows {
		rows[i] = row{a.fresh(), a.fresh(), a.fresh()}
	}
	for range 2 + a.rand.IntN(3) {
		s := &statement{twins: rows, onDuplicate: pick(a.rand, "", "", plan.Replace, plan.Skip)}
		for _, i := range a.rand.Perm(len(rows))[:2] {
			s.rows = append(s.rows, pick(a.rand, rows[i], row{rows[i][idColumn], a.fresh(), a.fresh()}, row{a.fresh(), rows[i][aColumn], a.fresh()}))
		}
		a.spawn(func(a *actor) { a.submit(s) })
	}
}

// noteRemoval is bulk's.
func (c *coordinator) noteRemoval() error {
	table, err := c.table(c.actor)
	if err == nil && c.job.Shared && c.statement.removes == nil {
		c.spares = table.Removing
	}
	return err
}

// rivalsOn takes the steps of the worker's rivalsOf.
func (c *coordinator) rivalsOn(s server, id int, load *shard.Load, spares *schema.Removal) ([]uint64, error) {
	if !load.Shared || c.statement.removes != nil {
		return nil, nil
	}
	rivals, err := s.replica(id).Rivals(s.ctx, load.ID())
	if err != nil || spares == nil {
		return rivals, err
	}
	table := codec.New(c.plan.Table)
	selection, err := encode.NewSelection(context.Background(), table, spares.Condition)
	s.must(err)
	for _, r := range c.statement.rows {
		key, value := table.AppendRow(nil, nil, r.values())
		meets, err := selection.Has(key, value)
		if s.must(err); meets && codec.ShardOf(key) == id {
			s.count("import met a removal")
			rivals = append(rivals, spares.Job)
		}
	}
	return rivals, nil
}

// publishAmongRivals takes the steps of bulk's.
func (c *coordinator) publishAmongRivals() error {
	for {
		again, err := c.contend()
		if err != nil {
			return err
		}
		if !again {
			p := fence.Publication{Final: c.plan.Final}
			if c.spares != nil {
				p.Spares = c.spares.Job
			}
			_, err := c.update("publish", func(tx *kv.Tx) error { return fence.Publish(tx, c.job.Hold(), p, clock) })
			if !fault.Is(err, fault.Conflict) {
				return err
			}
		}
		if hold := c.job.Hold(); c.job.Draft != 0 {
			c.count("correction began again")
			_, err := c.update("restart", func(tx *kv.Tx) error { return fence.Restart(tx, hold) })
			return cmp.Or[error](err, fault.New(fault.Fenced, "the job begins again"))
		}
		c.count("keys checked again")
		if err := c.noteRemoval(); err != nil {
			return err
		}
		if err := c.stageAndVerify(); err != nil {
			return err
		}
	}
}

func (c *coordinator) contend() (again bool, err error) {
	if len(c.rivals)+len(c.job.Rivals) == 0 {
		return false, nil
	}
	c.job.Rivals = nil
	var job fence.Job
	var left []uint64
	hold, rivals := c.job.Hold(), slices.Compact(slices.Sorted(slices.Values(c.rivals)))
	_, err = c.update("contend", func(tx *kv.Tx) (err error) {
		job, left, err = fence.Contend(tx, hold, rivals)
		return err
	})
	if err != nil || len(job.Rivals) == 0 {
		if err == nil && len(left) < len(rivals) {
			c.count("import passed a rival that waited for it")
		}
		return len(left) > 0, err
	}
	for c.count("import waited for a rival"); ; c.sleep(pollEvery) {
		var blocker *fence.Blocker
		_, err := c.update("outwait", func(tx *kv.Tx) (err error) {
			blocker, err = fence.Outwait(tx, hold)
			return err
		})
		if err != nil || blocker == nil {
			return true, err
		}
	}
}

// checkOneWins requires that an import whose keys only its twins want fails for a row that one of them has published.
func (a *actor) checkOneWins(job fence.Job, s *statement) {
	if s.twins == nil || job.Error.Kind != fault.Duplicate {
		return
	}
	a.count("twin lost")
	if !slices.ContainsFunc(a.tables, func(c tableChange) bool {
		return c.published != nil && c.published.twins != nil && &c.published.twins[0] == &s.twins[0]
	}) && !a.hasWritten(s.rows) {
		a.fail("needless failure: job %d met a duplicate, though none of its rivals has won", job.ID)
	}
}

// hasWritten reports whether anybody but an import's twins has tried to write one of its ids or values.
func (a *actor) hasWritten(rows []row) bool {
	shares := func(other row) bool {
		return slices.ContainsFunc(rows, func(r row) bool { return r[0] == other[0] || r[1] == other[1] || r[2] == other[2] })
	}
	for _, t := range a.transactions {
		if slices.ContainsFunc(t.written, shares) {
			return true
		}
	}
	for _, s := range a.statements {
		if s.twins == nil && slices.ContainsFunc(s.rows, shares) {
			return true
		}
	}
	return false
}

// checkSharing is checkTurn for a write that found sharers, or a holder and sharers.
func (a *actor) checkSharing(was, is fenceState, claimed bool) {
	for _, job := range was.unsettled {
		for _, rival := range job.Rivals {
			now, first := is.jobs[job.ID], is.jobs[rival]
			if first.State == fence.Running && now.Epoch == job.Epoch && !now.Ended() && !slices.Contains(now.Rivals, rival) {
				a.fail("lost order: job %d no longer waits for job %d, which has not ended", job.ID, rival)
			}
		}
	}
	sharers := slices.DeleteFunc(slices.Clone(is.unsettled), func(j fence.Job) bool { return !j.SharesTable() })
	if len(sharers) == 0 {
		return
	}
	before, after := tableIn(was.view), tableIn(is.view)
	switch {
	case slices.ContainsFunc(is.unsettled, fence.Job.HoldsTable):
		a.fail("one fence: a job holds the table while job %d shares it", sharers[0].ID)
	case after.ID != before.ID || after.Generation != before.Generation:
		a.fail("one fence: the table was changed while job %d shared it", sharers[0].ID)
	case after.LastLoad != before.LastLoad:
		a.count("load overtook another")
	}
	removers := slices.DeleteFunc(slices.Clone(sharers), func(j fence.Job) bool { return j.Kind != fence.Delete })
	if len(removers) > 1 {
		a.fail("one fence: jobs %d and %d both remove rows", removers[0].ID, removers[1].ID)
	}
	orphaned := before.IsUnfinished() && !slices.ContainsFunc(was.unsettled, fence.Job.ReservesTable)
	sawBuild := func(j fence.Job) bool { return is.sharedAt[j.ID] <= is.reservedAt }
	joined := slices.IndexFunc(sharers, func(j fence.Job) bool { return !was.jobs[j.ID].Claimed })
	isBatchBesideNight := joined >= 0 && a.isBrief(sharers[joined]) && slices.ContainsFunc(sharers, sawBuild)
	if claimed && orphaned && !isBatchBesideNight {
		a.fail("liveness: a job joined the sharers, for whom a failed build's index waits to be removed")
	}
}

// mostPassing is the manual's bound on the input of an import that passes a waiting job.
const mostPassing = 64 << 20

// bytes stands in for the size of the statement's files. Two rows are just within mostPassing, and three just beyond.
func (s *statement) bytes() int64 { return mostPassing - 2 + int64(len(s.rows)) }

// isBrief reports whether a job is one of those that may pass.
func (a *actor) isBrief(job fence.Job) bool {
	return job.Kind == fence.Import && job.Shared && a.statements[job.Source].bytes() <= mostPassing
}

// mayPass reports whether a waiter has no claim to be served before a brief import that has just joined the sharers.
// It has none while a sharer that was there before it still is.
func (f fenceState) mayPass(waiter fence.Ticket) bool {
	return waiter.Job != 0 && slices.ContainsFunc(f.unsettled, func(j fence.Job) bool {
		return j.SharesTable() && f.sharedAt[j.ID] <= f.queuedAt[waiter.ID]
	})
}
