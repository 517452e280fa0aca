package job

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// runDryRun reads and sorts like an import, and compares with a snapshot of the
// table. It claims nothing, and its files never leave their builders.
func (c *coordinator) runDryRun(ctx context.Context) error {
	p, err := c.planImport(ctx)
	if err != nil {
		return err
	}
	now, view, err := c.Catalog.Now(ctx)
	if err != nil {
		return err
	}
	table, err := view.Find(c.job.Name())
	if err != nil {
		return err
	}
	if err := c.replan(ctx, p, table); err != nil {
		return err
	}
	release, err := c.Catalog.Pin(ctx, now, append(c.sourceIn(view), table.ID)...)
	if err != nil {
		return err
	}
	defer release()

	if err := c.readSourceAt(ctx, p, now); err != nil {
		return err
	}
	guard, err := c.guardReload(ctx, p)
	if err != nil {
		return err
	}
	l, err := c.dryRun(ctx, p, table, now)
	if err != nil {
		return err
	}
	if err := guard.finish(ctx, l); err != nil {
		return err
	}
	return c.publish(ctx, catalog.Publication{})
}

// dryRun is steps 3 to 5 against a snapshot. It fails if the same import would, and lists all the reasons.
func (c *coordinator) dryRun(ctx context.Context, p *plan.Plan, table *schema.Table, now mvcc.Timestamp) (*load, error) {
	l, err := c.runOnSnapshot(ctx, *p, table, now)
	for tries := 1; fault.Is(err, fault.NotFound, fault.Unavailable) && len(c.keepers) > 0 && tries < 3+len(c.fleet.Restarted()); tries++ { // a draft went with its node
		c.resumed = true
		l, err = c.runOnSnapshot(ctx, *p, table, now)
	}
	if err != nil {
		return nil, err
	}
	return l, l.judgeDryRun(ctx)
}

func (l *load) judgeDryRun(ctx context.Context) error {
	if err := l.saveErrors(ctx); err != nil {
		return err
	}
	bad, unskippable := l.totals.BadRows, l.input().Totals().Unskippable
	summary := fmt.Sprintf("the dry run found %s and %s: see SHOW IMPORT ERRORS %d", english.Plural(len(bad), "bad row", ""), &l.duplicates, l.job.ID)
	switch {
	case len(unskippable) > 0:
		return fault.New(fault.BadInput, "%s; %s", unskippable[0], summary)
	case len(bad) > l.plan.Options.MaxBadRows:
		return fault.New(fault.BadInput, "%s; %s", listSome(bad), summary)
	case l.duplicates.total > 0:
		return fault.New(fault.Duplicate, "%s; %s", listSome(l.duplicates.listed), summary)
	}
	return nil
}

// runOnSnapshot runs the job's one or two loads against a snapshot.
func (c *coordinator) runOnSnapshot(ctx context.Context, p plan.Plan, table *schema.Table, now mvcc.Timestamp) (*load, error) {
	run := func(p *plan.Plan) (*load, error) {
		l := c.startLoad(p, mvcc.At(now.Revision(), 0))
		l.snapshot = table.Snapshot(now)
		return l, l.encodeBuildAndStage(ctx)
	}
	if p.NeedsDraft() || p.Removes != nil {
		p.Snapshot = table.Snapshot(now)
	}
	if p.NeedsDraft() {
		c.keepers, c.drafting = map[int]placement.NodeID{}, nil
		c.progress.within(0, draftShare)
		draft, err := run(p.Draft())
		if err != nil {
			return nil, err
		}
		if p.Drafted = draft.endDraft(); len(c.keepers) == 0 { // there are no rows to resolve
			p.Options.OnDuplicate, c.drafting = "", nil
		}
		c.progress.within(draftShare, 1)
		testhook.Wait(ctx, "after-draft")
	}
	l, err := run(p.Correcting())
	l.countCorrections()
	return l, err
}
