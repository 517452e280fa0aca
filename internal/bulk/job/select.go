package job

import (
	"context"
	"fmt"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/codec"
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
	// Serializable keeps out the imports whose rows an UPDATE would miss.
	Serializable bool
}

// Select starts a job as Import does. All of its rows are written when that publishes, and none if it fails.
func (s *Service) Select(ctx context.Context, w Selection) (catalog.Job, error) {
	spec := w.Patience.addTo(plan.Spec{
		Selects: &w.Where, Transform: &convert.Transform{Set: w.Set}, TimeZone: w.Where.TimeZone, Connection: w.Where.Connection,
		KeepZeroID: w.KeepZeroID, Rules: rules(),
	})
	job, source := catalog.Job{Kind: fence.Insert, Access: w.Access, Statement: w.Patience.Statement}, w.From
	if source == nil {
		job.Kind, job.Source, source = fence.Update, w.String(), w.Table
		spec.Removes, spec.KeepZeroID = &w.Where, true
	} else {
		job.Source = fence.CopySource + fence.NameOf(source).String()
	}
	spec.From = new(fence.NameOf(source))
	p, err := plan.Selection(spec, w.Table, 0)
	if err == nil {
		err = p.CopyFrom(spec, source, 0)
	}
	if err != nil {
		return catalog.Job{}, beyondWorkers(err)
	}
	if job.Kind == fence.Update && s.suitsBackfill(ctx, spec, w.Table) {
		job.Kind, job.AdmitsLoads = fence.Rewrite, true
		return s.submit(ctx, job, w.Table, spec)
	}
	job.Shared = !w.Serializable && noteFor(spec, w.Table) == loaded.Unchanged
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

// runSelection is an import from a table that keeps no record of its source, as the same statement in a transaction would not.
func (c *coordinator) runSelection(ctx context.Context) error {
	p, err := c.claimForStatement(ctx, func(t *schema.Table, origin mvcc.Timestamp) (*plan.Plan, error) {
		return plan.Selection(c.spec, t, origin)
	})
	if err != nil {
		return err
	}
	if err := c.readSelected(ctx, p); err != nil {
		return err
	}
	l, err := c.stageWrite(ctx, p.Correcting())
	if err != nil {
		return err
	}
	written, found := l.totals.Rows.Count, l.totals.Corrected
	if removed := found.Removed.Have[schema.PrimaryID].Count; c.job.Kind == fence.Update && removed != written {
		return notVerified(fmt.Errorf("the UPDATE removes %d rows, but writes %d", removed, written))
	}
	if written > 0 {
		if err := c.leaveNote(ctx, noteFor(c.spec, p.Table)); err != nil {
			return err
		}
		if err := c.historyOf(c.job.Table).AddEdits(ctx, c.job.ID, editsOf(c.spec, p)); err != nil {
			return err
		}
	}
	c.progress.update(func(p *catalog.Progress) { p.Rows = int64(written) })
	if c.job.Kind == fence.Update {
		c.countUpdated(int64(written), found.Changed)
	}
	return l.publishWrite(ctx, catalog.Publication{MaxID: l.totals.MaxID, Provenance: fence.Provenance{NoChange: written == 0}})
}

// readSelected has an UPDATE that begins again read at its first version, so that it leaves alone the rows that have
// been imported beside it. Its own are unchanged, since it has held them all along.
func (c *coordinator) readSelected(ctx context.Context, p *plan.Plan) error {
	first := c.job.FirstVersion()
	if err := c.readSourceAt(ctx, p, c.job.Version); err != nil || c.job.Kind != fence.Update || first == c.job.Version {
		return err
	}
	table, err := c.table(ctx)
	if err != nil || table.LastLoad < first {
		return err
	}
	then, err := c.Catalog.TableAt(ctx, table.ID, first)
	if err != nil {
		return err
	} else if then == nil || fence.NameOf(then) != fence.NameOf(table) { // it has let go of its rows
		return fault.New(fault.Conflict, "rows were imported into table %s while the job waited", c.name)
	}
	p.Snapshot = then.Snapshot(first)
	return p.CopyFrom(c.spec, table.AsIn(p.Snapshot), first) // the build may have added a column
}

func (c *coordinator) countUpdated(picked, changed int64) {
	c.progress.update(func(p *catalog.Progress) { p.ReplacedRows, p.DuplicateRows = picked, picked-changed })
}

// noteFor says whether the statement may give loaded rows other keys, after which their files could load again.
func noteFor(spec plan.Spec, t *schema.Table) loaded.Note {
	t = loaded.AsLoaded(t)
	if spec.Removes == nil {
		return loaded.NoteFor(t, nil, []codec.Value{}, true)
	}
	return loaded.NoteForUpdate(t, updatedColumns(spec, t))
}

// editsOf lists the columns in which the statement may give the table's rows other values.
func editsOf(spec plan.Spec, p *plan.Plan) []int {
	if spec.Removes != nil {
		return updatedColumns(spec, p.Table)
	} else if p.Source().Table.ID == p.Table.ID {
		return []int{loaded.AllColumns}
	}
	return nil
}

func updatedColumns(spec plan.Spec, t *schema.Table) []int {
	return loaded.UpdatedColumns(t, func(c schema.Column) bool { return spec.Transform.Assigns(c.Name) || c.OnUpdate != "" })
}
