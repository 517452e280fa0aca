package migrate

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/bulk/change"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

// runRewritePass is a load of a rewrite's hidden table. It takes the eight steps of any other: see imports/import.go.
func (c *migrating) runRewritePass(ctx context.Context) error {
	pass := c.Spec.RewritePass
	_, view, err := c.Catalog.Now(ctx)
	if err != nil {
		return err
	}
	hidden, err := view.Find(c.Name)
	if err != nil {
		return err
	}
	source, err := job.TableIn(view, pass.Source)
	if err != nil {
		return err
	}
	// The reservation keeps its definition as it was, so every coordinator makes the same plan.
	source = tables.FirstGeneration(source, source.ID).AsIn(pass.To.Snapshot)
	p, err := plan.Rewrite(c.Spec, source, hidden)
	if err != nil {
		return err
	}
	err = c.Claim(ctx, p, func(*schema.Table) error {
		return fault.New(fault.Internal, "the hidden table of job %d has changed", c.Job.Parent)
	})
	if err != nil {
		return err
	}

	var recent []loaded.Record
	if !pass.IsFirst() {
		if recent, err = c.recentHistory(ctx, source, hidden); err != nil {
			return err
		}
	}
	var l *stage.Load
	both, bothCtx := goroutines.NewGroup(ctx)
	both.Go(func() error { return c.mirrorHistory(bothCtx, source, hidden, recent) })
	both.Go(func() (err error) {
		l, err = c.StageAndVerify(bothCtx, p)
		return err
	})
	if err := both.Wait(); err != nil {
		return err
	}
	l.CountCorrections()
	change.CountUpdated(c.Progress, l.Totals.Corrected.Picked, l.Totals.Corrected.Changed)
	return c.Publish(ctx, catalog.Publication{MaxID: l.Totals.MaxID})
}

// recentHistory returns the source's records of loaded files since the last pass. If they are many, it mirrors all but the last few.
func (c *migrating) recentHistory(ctx context.Context, source, hidden *schema.Table) (recent []loaded.Record, _ error) {
	const mostHeld = 4 << 20
	pass, held := c.Spec.RewritePass, 0
	err := c.RecentHistory(ctx, source, loaded.AllKeys(), pass.From.Snapshot.At, pass.To.Snapshot.At, func(page []loaded.Record) error {
		for _, record := range page {
			recent, held = append(recent, record), held+record.Size()
		}
		if held < mostHeld {
			return nil
		}
		err := c.LedgerOf(hidden.ID).MirrorRecords(ctx, c.Job, recent)
		recent, held = nil, 0
		return err
	})
	return recent, err
}

// mirrorHistory gives the hidden table the source's records of loaded files: all of them, or after the first pass the
// recent ones. It does no harm if it gets some from after the pass's snapshot.
func (c *migrating) mirrorHistory(ctx context.Context, source, hidden *schema.Table, recent []loaded.Record) error {
	ledger := c.LedgerOf(hidden.ID)
	if c.Spec.RewritePass.IsFirst() {
		if err := ledger.Mirror(ctx, c.Job, source.ID); err != nil {
			return err
		}
	}
	return ledger.MirrorRecords(ctx, c.Job, recent)
}
