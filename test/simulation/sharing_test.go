package simulation

import (
	"cmp"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/shard"
)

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

// rivalsOn takes the steps of the worker's rivalsOf.
func (c *coordinator) rivalsOn(s server, id int, load *shard.Load) ([]uint64, error) {
	if !load.Shared || c.statement.isDelete() {
		return nil, nil
	}
	return s.replica(id).Rivals(s.ctx, load.ID())
}

// publishAmongRivals takes the steps of bulk's.
func (c *coordinator) publishAmongRivals() error {
	for {
		again, err := c.contend(nil)
		if err != nil {
			return err
		}
		if !again {
			p := fence.Publication{Final: c.plan.Final}
			_, err := c.update("publish", func(tx *kv.Tx) error { return fence.Publish(tx, c.job.Hold(), p, clock) })
			if !fault.Is(err, fault.Conflict) {
				return err
			}
			c.count("import was found by an earlier rival")
			continue
		}
		if hold := c.job.Hold(); c.job.Draft != 0 {
			c.count("correction began again")
			_, err := c.update("restart", func(tx *kv.Tx) error { return fence.Restart(tx, hold) })
			return cmp.Or[error](err, fault.New(fault.Fenced, "the job begins again"))
		}
		c.count("keys checked again")
		if err := c.stageAndVerify(); err != nil {
			return err
		}
	}
}

// contend takes the steps of bulk's and the catalog's. A batch is overdue after a few tries.
func (c *coordinator) contend(removals []mvcc.Timestamp) (again bool, err error) {
	hold, met := c.job.Hold(), fence.Met{Jobs: slices.Compact(slices.Sorted(slices.Values(c.rivals))), Removals: removals}
	for _, rival := range met.Jobs {
		c.noteMeeting(c.fence.jobs[rival])
	}
	c.statement.metOthers = c.statement.metOthers || len(removals) > 0
	_, err = c.update("contend", func(tx *kv.Tx) (err error) {
		again, err = fence.Contend(tx, hold, met)
		return err
	})
	for tries := 0; again && err == nil; tries++ {
		var got fence.Outwaited
		_, err = c.update("outwait", func(tx *kv.Tx) (err error) {
			got, err = fence.Outwait(tx, hold, tries >= 5)
			return err
		})
		if err == nil && got.BeginsAgain {
			c.count("import began again behind a rival")
			return true, fault.New(fault.Fenced, "the job begins again")
		} else if err != nil || got.Blocker == nil {
			break
		}
		c.count("import waited for a rival")
		if !c.statement.metOthers {
			c.fail("needless wait: job %d has only new keys, and waits for %s", c.job.ID, got.Blocker)
		}
		c.sleep(pollEvery)
	}
	return again, err
}

// outwaitAfter takes the steps of bulk's, and returns what the job ends with.
func (c *coordinator) outwaitAfter(failure error) error {
	if !fault.Is(failure, fault.Duplicate, fault.Corrupt) || !c.job.HasReadRows() {
		return failure
	}
	c.rivals = nil
	_, err := c.contend(nil)
	return cmp.Or(err, failure)
}

// noteMeeting takes the shards' word that the job and a rival have staged the same key.
func (c *coordinator) noteMeeting(rival fence.Job) {
	c.statement.metOthers, c.statements[rival.Source].metOthers = true, true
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

// mostPassing is the manual's bound on the input of an import that passes a waiting job.
const mostPassing = 64 << 20

// bytes stands in for the size of the statement's files. Two rows are just within mostPassing, and three just beyond.
func (s *statement) bytes() int64 { return mostPassing - 2 + int64(len(s.rows)) }

// isBatch reports whether the manual counts the statement as one.
func (s *statement) isBatch() bool {
	return s.change == nil && !s.rewrites && s.pass == nil && !s.isPart && s.removes == nil && s.bytes() <= mostPassing
}
