package stage

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// DryRun is steps 3 to 5 against a snapshot. It fails if the same import would, and lists all the reasons.
func (c *Pipeline) DryRun(ctx context.Context, p *plan.Plan, table *schema.Table, now mvcc.Timestamp) (*Load, error) {
	l, err := c.runOnSnapshot(ctx, *p, table, now)
	for tries := 1; fault.Is(err, fault.NotFound, fault.Unavailable) && len(c.keepers) > 0 && tries < 3+len(c.Fleet.Restarted()); tries++ { // a draft went with its node
		c.Resumed = true
		l, err = c.runOnSnapshot(ctx, *p, table, now)
	}
	if err != nil {
		return nil, err
	}
	return l, l.judgeDryRun(ctx)
}

func (l *Load) judgeDryRun(ctx context.Context) error {
	if err := l.saveErrors(ctx); err != nil {
		return err
	}
	bad, unskippable := l.Totals.BadRows, l.input().Totals().Unskippable
	summary := fmt.Sprintf("the dry run found %s and %s: see SHOW IMPORT ERRORS %d", english.Plural(len(bad), "bad row", ""), &l.duplicates, l.Job.ID)
	switch {
	case len(unskippable) > 0:
		return fault.New(fault.BadInput, "%s; %s", unskippable[0], summary)
	case len(bad) > l.Plan.Options.MaxBadRows:
		return quoting(bad, fault.New(fault.BadInput, "%s; %s", listSome(bad), summary))
	case l.duplicates.total > 0:
		return l.quotingKeys(fault.New(fault.Duplicate, "%s; %s", listSome(l.duplicates.listed), summary))
	}
	return nil
}

// runOnSnapshot runs the job's one or two loads against a snapshot.
func (c *Pipeline) runOnSnapshot(ctx context.Context, p plan.Plan, table *schema.Table, now mvcc.Timestamp) (*Load, error) {
	run := func(p *plan.Plan) (*Load, error) {
		l := c.StartLoad(p, mvcc.At(now.Revision(), 0))
		l.snapshot = table.Snapshot(now)
		return l, l.EncodeBuildAndStage(ctx)
	}
	if p.NeedsDraft() || p.Removes != nil {
		p.Snapshot = table.Snapshot(now)
	}
	if p.NeedsDraft() {
		c.keepers, c.drafting = map[int]placement.NodeID{}, nil
		c.Progress.Within(0, draftShare)
		draft, err := run(p.Draft())
		if err != nil {
			return nil, err
		}
		if p.Drafted = draft.endDraft(); len(c.keepers) == 0 && p.Merges() { // whose input may be no whole rows
			return draft, nil
		} else if len(c.keepers) == 0 { // there are no rows to resolve
			p.Options.OnDuplicate, c.drafting = "", nil
		}
		c.Progress.Within(draftShare, 1)
		testhook.Wait(ctx, "after-draft")
	}
	l, err := run(p.Correcting())
	l.CountCorrections()
	return l, err
}
