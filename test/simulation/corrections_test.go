package simulation

import (
	"context"
	"fmt"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/table"
)

// between is the condition that a column's value lies in a range.
type between struct {
	column   int
	from, to int64
}

func (b *between) has(r row) bool { return b != nil && b.from <= r[b.column] && r[b.column] <= b.to }

func (s *statement) isDelete() bool {
	return s.removes != nil && s.onDuplicate == "" && len(s.rows) == 0
}

// condition has the job's ticket for its line.
func (s *statement) condition() *schema.Condition {
	b := s.removes
	if b == nil {
		return nil
	}
	column := []string{"id", "a", "b"}[b.column]
	return &schema.Condition{Expression: fmt.Sprintf("%s between %d and %d and ticket <= %d", column, b.from, b.to, s.ticket)}
}

// someCorrection is a large DELETE, or an import with replace_where, on_duplicate or both, of rows that writers want too.
func (a *actor) someCorrection() {
	s := &statement{onDuplicate: pick(a.rand, "", plan.Replace, plan.Skip)}
	if s.onDuplicate == "" || a.chance(0.25) {
		s.removes = &between{column: pick(a.rand, idColumn, idColumn, bColumn), to: a.last + 10}
		s.removes.from = max(a.someID()-a.rand.Int64N(10), 0)
	}
	for range a.rand.IntN(5) {
		if s.onDuplicate == "" && a.chance(0.4) {
			break
		}
		r := row{a.someID(), a.someValue(), a.someValue()}
		if s.removes == nil || s.removes.has(r) {
			s.rows = append(s.rows, r)
		}
	}
	a.submit(s)
}

// input is the rows that the job's draft keeps, or all.
func (s *statement) input() (kept []row) {
	for _, r := range s.rows {
		switch i := slices.IndexFunc(kept, func(k row) bool { return k[idColumn] == r[idColumn] }); {
		case i < 0 || s.onDuplicate == "":
			kept = append(kept, r)
		case s.onDuplicate == plan.Replace:
			kept[i] = r
		}
	}
	return kept
}

// stageDraft takes the steps of bulk's.
func (c *coordinator) stageDraft() (err error) {
	whole := c.plan
	if !whole.NeedsDraft() {
		return nil
	}
	if c.job.Draft == 0 && c.statement.drafted != c.job.Version {
		for again := true; again; {
			draft := *c // a request that comes late is still the draft's
			draft.plan = whole.Draft()
			if err := draft.stageAndVerify(); err != nil {
				return err
			}
			c.rivals = draft.rivals
			if again, err = c.contendForDraft(); err != nil {
				return err
			}
		}
		c.statement.drafted = max(c.statement.drafted, c.job.Version)
	}
	c.rivals = nil
	if _, err := c.contend(nil); err != nil {
		return err
	}
	var job fence.Job
	revision, err := c.update("restamp", func(tx *kv.Tx) (err error) {
		job, err = fence.Restamp(tx, c.job.Hold())
		return err
	})
	if job.FillVersion(revision); err == nil {
		c.job, c.plan = job, whole.Correcting()
		for _, r := range c.statement.rows {
			c.spawn(func(a *actor) { a.chase(r[idColumn]) })
		}
	}
	return err
}

// contendForDraft also waits for the earlier removals that would take a stored row which has one of the draft's keys.
func (c *coordinator) contendForDraft() (again bool, err error) {
	var fitting []mvcc.Timestamp
	ahead := c.fence.queue.RemovalsAhead(theName, c.job.Ticket)
	for id := 0; id < shards && len(ahead) > 0; id++ {
		at, view := c.timestamp("look at the stored rows")
		claimed := tableIn(view)
		stored, err := onNode(c.actor, "scan for a draft", func(s server) ([]entry, error) { return s.scan(id, claimed, at, 0) })
		if fault.Is(err, fault.TooOld) {
			return false, fault.New(fault.Fenced, "the job has ended")
		} else if err != nil {
			return false, err
		}
		for _, e := range stored {
			r := c.decode(codec.New(claimed), e)
			for _, removal := range ahead {
				if c.statement.hasID(r) && c.loads[int64(removal.Ticket)].removes.has(r) && r[ticketColumn] <= int64(removal.Ticket) {
					c.count("import met a removal")
					fitting = append(fitting, removal.Ticket)
				}
			}
		}
	}
	return c.contend(fitting)
}

func (s *statement) hasID(r row) bool {
	return slices.ContainsFunc(s.rows, func(own row) bool { return own[idColumn] == r[idColumn] })
}

// chase deletes a row of a job's input, some time after the draft has begun to guard it.
func (a *actor) chase(id int64) {
	a.sleep(a.rand.IntN(pollEvery))
	a.transact(func(rows table.Table, t *transaction) error {
		before, err := a.get(rows, id)
		if before == nil {
			return err
		}
		return a.replace(rows, t, id, before, nil)
	})
}

type remover func(a *actor, table *codec.Table, stored entry, shard int)

// correct takes the steps of the shards' tasks. It passes on the stored rows that go, and returns those of the input that come.
// A shard keeps its draft unless one of its rows is skipped.
func (c *coordinator) correct(keeps *[shards]bool, remove remover) (added []row, err error) {
	if c.statement.pass != nil {
		return c.convertChanges(remove)
	}
	added = c.statement.input()
	if c.plan.Pass == plan.DraftPass || c.plan.Removes == nil && !c.plan.NeedsDraft() {
		return added, nil
	}
	err = c.parallel(shards, func(a *actor, id int) error {
		claimed, err := c.table(a)
		if err != nil {
			return err
		}
		table := codec.New(claimed)
		keeps[id] = c.plan.NeedsDraft()
		stored, err := onNode(a, "scan for a correction", func(s server) ([]entry, error) { return s.scan(id, claimed, c.job.Version, 0) })
		for _, e := range stored {
			i := slices.IndexFunc(added, func(r row) bool { return r[idColumn] == a.decode(table, e)[idColumn] })
			switch {
			case c.selects(a, table, e):
				a.count("row deleted by a load")
				remove(a, table, e, id)
			case i >= 0 && c.statement.onDuplicate == plan.Replace && a.decode(table, e)[ticketColumn] <= int64(c.job.Ticket):
				a.count("row replaced")
				remove(a, table, e, id)
			case i >= 0 && c.statement.onDuplicate != "":
				a.count("row skipped")
				added, keeps[id] = slices.Delete(added, i, i+1), false
			}
		}
		return err
	})
	return added, err
}

func (c *coordinator) selects(a *actor, table *codec.Table, stored entry) bool {
	if c.plan.Removes == nil {
		return false
	}
	selection, err := encode.NewSelection(context.Background(), table, *c.plan.Removes)
	a.must(err)
	selected, err := selection.Has(stored.key, stored.value)
	a.must(err)
	return selected
}
