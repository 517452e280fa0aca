package job

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

// runRewritePass is a load of a rewrite's hidden table. It takes the eight steps of any other: see runImport.
func (c *coordinator) runRewritePass(ctx context.Context) error {
	pass := c.spec.RewritePass
	_, view, err := c.Catalog.Now(ctx)
	if err != nil {
		return err
	}
	hidden, err := view.Find(c.name)
	if err != nil {
		return err
	}
	source, err := tableIn(view, pass.Source)
	if err != nil {
		return err
	}
	// The reservation keeps its definition as it was, so every coordinator makes the same plan.
	source = fence.FirstGeneration(source, source.ID).AsIn(pass.To.Snapshot)
	p, err := plan.Rewrite(c.spec, source, hidden)
	if err != nil {
		return err
	}
	err = c.claim(ctx, p, func(*schema.Table) error {
		return fault.New(fault.Internal, "the hidden table of job %d has changed", c.job.Parent)
	})
	if err != nil {
		return err
	}

	var recent []loaded.Record
	if !pass.IsFirst() {
		if recent, err = c.recentHistory(ctx, source, pass.From.Snapshot.At, pass.To.Snapshot.At); err != nil {
			return err
		}
	}
	var l *load
	both, bothCtx := goroutines.NewGroup(ctx)
	both.Go(func() error { return c.mirrorHistory(bothCtx, source, hidden, recent) })
	both.Go(func() (err error) {
		l, err = c.stageAndVerify(bothCtx, p)
		return err
	})
	if err := both.Wait(); err != nil {
		return err
	}
	l.countCorrections()
	c.countUpdated(l.totals.Corrected.Picked, l.totals.Corrected.Changed)
	return c.publish(ctx, catalog.Publication{MaxID: l.totals.MaxID})
}

// mirrorHistory gives the hidden table the source's records of loaded files: all of them, or after the first pass the
// recent ones. It does no harm if it gets some from after the pass's snapshot.
func (c *coordinator) mirrorHistory(ctx context.Context, source, hidden *schema.Table, recent []loaded.Record) error {
	history := c.historyOf(hidden.ID)
	if c.spec.RewritePass.IsFirst() {
		if err := history.Mirror(ctx, c.job, source.ID); err != nil {
			return err
		}
	}
	if err := history.MirrorRecords(ctx, c.job, recent); err != nil {
		return err
	}
	note, edits := loaded.Unchanged, loaded.RewrittenColumns(source, hidden)
	if c.isBackfill() {
		note, edits = noteFor(c.spec, source), updatedColumns(c.spec, source)
	}
	if err := history.AddEdits(ctx, c.job.Parent, edits); err != nil {
		return err
	}
	return history.NoteRewrite(ctx, source, hidden, note)
}
