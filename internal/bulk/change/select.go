package change

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Selection is an UPDATE or an INSERT ... SELECT that is too large for a transaction.
type Selection struct {
	// From is the table of the SELECT, or nil for an UPDATE. A Table with no ID is to be created.
	Table, From *schema.Table
	Where       schema.Condition
	// Set reads the columns of an UPDATE by their names, and those of From as inputs.
	Set      []convert.Assignment
	Access   catalog.Access
	Patience Patience
	// KeepZeroID is the session's NO_AUTO_VALUE_ON_ZERO.
	KeepZeroID bool
	// Serializable is as in Deletion. Such an UPDATE is no backfill.
	Serializable bool
}

// Select starts a job as Import does. All of its rows are written when that publishes, and none if it fails.
func (s *Service) Select(ctx context.Context, w Selection) (catalog.Job, error) {
	spec := w.Patience.addTo(plan.Spec{
		Selects: &w.Where, Transform: &convert.Transform{Set: w.Set}, TimeZone: w.Where.TimeZone, Connection: w.Where.Connection,
		KeepZeroID: w.KeepZeroID, Rules: job.Rules(),
	})
	job, source := catalog.Job{Kind: fence.Insert, Access: w.Access, Lender: w.Patience.Lender}, w.From
	if source == nil {
		job.Kind, job.Source, source = fence.Update, w.String(), w.Table
		spec.Removes, spec.KeepZeroID, spec.Serializable = &w.Where, true, w.Serializable
	} else {
		job.Source = fence.CopySource + order.NameOf(source).String()
	}
	spec.From = new(order.NameOf(source))
	p, err := plan.Selection(spec, w.Table, 0)
	if err == nil {
		err = p.CopyFrom(spec, source, 0)
	}
	if err != nil {
		return catalog.Job{}, beyondWorkers(err)
	}
	job.Removes = spec.Removes
	if job.Kind == fence.Update && !w.Serializable && s.suitsBackfill(ctx, spec, w.Table) {
		job.Kind, job.AdmitsLoads, job.FreesEntries = fence.Rewrite, true, w.Table.MayFreeKeys(spec.Transform.Assigns)
		return s.Submit(ctx, job, w.Table, spec)
	}
	return s.submitWrite(ctx, job, w.Table, spec)
}

// String names the columns of an UPDATE, and its condition.
func (w Selection) String() string {
	var names []string
	for _, a := range w.Set {
		names = append(names, a.Column)
	}
	return "SET " + strings.Join(names, ", ") + " WHERE " + w.Where.Text()
}

// runSelection is an import from a table that makes new rows, as the same statement in a transaction would.
func (c *changing) runSelection(ctx context.Context) error {
	p, err := c.ClaimForStatement(ctx, func(t *schema.Table, origin mvcc.Timestamp) (*plan.Plan, error) {
		return plan.Selection(c.Spec, t, origin)
	})
	if err != nil {
		return err
	}
	if err := c.CheckUnskipped(ctx, p.Table); err != nil {
		return err
	}
	if err := c.ReadSourceAt(ctx, p, c.Job.Version); err != nil {
		return err
	}
	if err := c.noteFlow(ctx, p); err != nil {
		return err
	}
	l, err := c.stageWrite(ctx, p.Correcting())
	if err != nil {
		return err
	}
	written, found := l.Totals.Rows.Count, l.Totals.Corrected
	if removed := uint64(found.RemovedRows()); c.Job.Kind == fence.Update && removed != written {
		return stage.NotVerified(fmt.Errorf("the UPDATE removes %d rows, but writes %d", removed, written))
	}
	c.Progress.Update(func(p *catalog.Progress) { p.Rows = int64(written) })
	if c.Job.Kind == fence.Update {
		CountUpdated(c.Progress, int64(written), found.Changed)
	}
	return c.publishWrite(ctx, l, catalog.Publication{MaxID: l.Totals.MaxID, Provenance: fence.Provenance{NoChange: written == 0}})
}

// noteFlow gives the rows their origin, and has the table remember where they come from: see schema.Donor.
func (c *changing) noteFlow(ctx context.Context, p *plan.Plan) error {
	flow := schema.Flow{From: p.Source().Table, Read: p.Source().Table.LastLoad}
	for _, a := range c.Spec.Transform.Set {
		if a.Value.IsInput && strings.EqualFold(a.Value.Reads[0], convert.InputPrefix+a.Column) {
			flow.Kept = append(flow.Kept, a.Column)
		}
	}
	note := p.Table.NoteOf([]schema.Flow{flow}, p.Table.LastLoad)
	p.RowOrigin = c.Catalog.Origins().Query(p.Origin, note.Renumbers)
	if c.Job.Kind == fence.Update {
		note = schema.Note{Renumbers: p.Table.MayRenumber(c.Spec.Transform.Assigns)}
	}
	return c.Catalog.NoteWrite(ctx, p.Table, note)
}

// CountUpdated gives a job the counts of an UPDATE.
func CountUpdated(progress *job.Progress, picked, changed int64) {
	progress.Update(func(p *catalog.Progress) { p.ReplacedRows, p.DuplicateRows = picked, picked-changed })
}

// MayChangeKeys reports whether an UPDATE may give rows other primary keys.
func MayChangeKeys(spec plan.Spec, t *schema.Table) bool {
	return t.MayChangeKey(0, spec.Transform.Assigns)
}

// suitsBackfill reports whether an UPDATE picks at least half of a large table. In place, it would write each of those
// rows and a deletion too, which costs more than a copy of all.
func (s *Service) suitsBackfill(ctx context.Context, spec plan.Spec, t *schema.Table) bool {
	const leastRows = 250_000
	jobs := s.Catalog.Claimed()
	mayNeverEnd := func(j *catalog.Job) bool { return j.Table == t.ID && j.ReservesTable() && j.Paused }
	if MayChangeKeys(spec, t) || slices.ContainsFunc(jobs, mayNeverEnd) {
		return false
	} else if testhook.On("backfill-any-rows") {
		return true
	}
	// A failure is left for the job to meet.
	tx, err := s.Txns.Begin(ctx)
	if err != nil {
		return false
	}
	defer tx.Rollback()
	size, err := tx.EstimateSize(ctx, t)
	if err != nil || size.Rows < leastRows {
		return false
	}
	has, err := s.HasRows(ctx, order.NameOf(t), *spec.Selects, max(leastRows, int(size.Rows/2)))
	return has && err == nil
}
