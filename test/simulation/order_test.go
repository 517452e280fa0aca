package simulation

import (
	"fmt"
	"maps"
	"slices"

	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
)

// This file judges the order of a table's work by what clients get, and knows none of the queue's rules:
//
//   - No later import is lost, and a replace_where leaves no earlier import's rows behind.
//   - No batch of new keys waits, except for a change of schema.
//   - Migrations are made in the order of their arrival.
//
// That every wait ends is for checkRecovery to find. Which of two came first goes by the revisions at which the catalog
// showed them, and not by their tickets.

// noteTimes is for each job, at each write. An import's rows get its ticket here.
func (a *actor) noteTimes(revision int64, before, job fence.Job) {
	s := a.statements[job.Source]
	if job.Kind == fence.Tick || s.pass != nil {
		return
	}
	if s.acceptedAt == 0 {
		s.acceptedAt, s.ticket, a.loads[int64(job.Ticket)] = revision, job.Ticket, s
		for i := range s.rows {
			s.rows[i][ticketColumn] = int64(job.Ticket)
		}
	} else if job.Ticket != s.ticket {
		a.fail("one ticket: the statement of job %d was accepted twice, or has changed its place", job.ID)
	}
	if job.Claimed && !before.Claimed || len(job.Abandoned) > len(before.Abandoned) {
		s.claimedAt = revision
	}
	if job.Ended() && s.endedAt == 0 {
		s.endedAt = revision
	}
	if job.State == fence.Succeeded {
		s.publishedIn = job.Table
	}
}

// isLater reports whether a row came with an import that was accepted after a revision.
func (m *model) isLater(r row, than int64) bool {
	return r[ticketColumn] != 0 && m.loads[r[ticketColumn]].acceptedAt > than
}

func (m *model) picks(removal *statement, r row) bool {
	return removal.removes.has(r) && !m.isLater(r, removal.acceptedAt)
}

// publish does what a statement means, at the revision of its publication.
func (m *model) publish(s *statement, revision int64) error {
	maps.DeleteFunc(m.rows, func(_ int64, r row) bool {
		if s.removes.has(r) && !m.picks(s, r) {
			m.count("later row spared by a removal")
		}
		// A DELETE need not wait for an earlier import, and then leaves the rows that came after it had begun.
		cameMeanwhile := s.isDelete() && r[ticketColumn] != 0 && m.loads[r[ticketColumn]].endedAt > s.claimedAt
		return m.picks(s, r) && !cameMeanwhile
	})
	for _, r := range s.rows {
		if err := m.checkAgainstRemovals(s, r, revision); err != nil {
			return err
		}
		switch stored, exists := m.rows[r[idColumn]]; {
		case !exists:
			m.rows[r[idColumn]] = r
		case s.onDuplicate == "":
			return fmt.Errorf("duplicate: an import published %v over %v", r, stored)
		case m.isLater(stored, s.acceptedAt):
			m.count("later row kept by a correction")
		case s.onDuplicate == plan.Replace:
			m.rows[r[idColumn]] = r
		}
	}
	return nil
}

func (m *model) checkAgainstRemovals(s *statement, r row, revision int64) error {
	stored, exists := m.rows[r[idColumn]]
	for _, ticket := range slices.Sorted(maps.Keys(m.loads)) {
		removal := m.loads[ticket]
		isPending := removal.acceptedAt < s.acceptedAt && (removal.endedAt == 0 || removal.endedAt > revision)
		hasRun := removal.acceptedAt > s.acceptedAt && removal.endedAt < revision && removal.publishedIn == m.table.ID
		switch {
		case removal.removes == nil || removal.isPart:
		case isPending && exists && m.picks(removal, stored):
			return fmt.Errorf("lost import: %v gave way to, or replaced, %v, which an earlier removal is yet to take", r, stored)
		case hasRun && !removal.isDelete() && !s.isPart && removal.removes.has(r):
			return fmt.Errorf("two nights: %v was published after the replace_where that was sent to replace it", r)
		case isPending && s.isBatch():
			m.count("batch published before an earlier removal")
		}
	}
	return nil
}

// checkNoneIsLater is for a migration that takes the name from the rows.
func (m *model) checkNoneIsLater(by *author) error {
	for _, r := range m.rows {
		if by != nil && by.queuedAt != 0 && m.isLater(r, by.queuedAt) {
			return fmt.Errorf("lost import: a TRUNCATE or a RENAME took a row of one that was sent after it")
		}
	}
	return nil
}

// checkMigrationsInTurn is for each write.
func (a *actor) checkMigrationsInTurn(revision int64, changed bool) {
	by := a.author
	isQueued := func(m *author) bool {
		return slices.ContainsFunc(a.fence.queue, func(t *order.Ticket) bool { return t.ID == m.request })
	}
	if by.request != "" && by.queuedAt == 0 && isQueued(by) {
		by.queuedAt, a.queued = revision, append(a.queued, by)
	}
	for _, earlier := range a.queued {
		if changed && by.queuedAt > earlier.queuedAt && isQueued(earlier) {
			a.fail("order: migration %s was made before %s", by.request, earlier.request)
		}
	}
}

// checkWait is for a job that has been refused its table at a snapshot. The manual lets a batch of new keys wait for
// a seat, for a TRUNCATE or a RENAME, for an ALTER unless that waits for a build, and for a build's few short
// moments, but not while a long load puts those off.
func (c *coordinator) checkWait(blocker *order.Blocker, snapshot int64) {
	if !c.statement.isBatch() || c.statement.metOthers {
		return
	}
	const seats = 16
	jobs, batches := c.past[snapshot], 0
	for _, job := range jobs {
		if !job.Ended() && c.statements[job.Source].isBatch() {
			batches++
		}
	}
	isLong := func(job fence.Job) bool { return job.SharesTable() && !c.statements[job.Source].isBatch() }
	switch awaited := c.fence.jobs[blocker.Job]; {
	case batches >= seats:
	case awaited.Shared:
		c.fail("needless wait: job %d is a batch of new keys, and waits for job %d, a load", c.job.ID, awaited.ID)
	case awaited.AdmitsLoads && slices.ContainsFunc(jobs, isLong):
		c.fail("needless wait: job %d is a batch of new keys, and waits for job %d, and so for a long load", c.job.ID, awaited.ID)
	case blocker.What == "ALTER TABLE" && slices.ContainsFunc(jobs, fence.Job.ReservesTable):
		c.fail("needless wait: job %d is a batch of new keys, and waits for an ALTER, and so for a whole build", c.job.ID)
	default:
		c.count("batch waited for a migration")
	}
}
