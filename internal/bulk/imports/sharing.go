package imports

import (
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
)

// Most imports of files share their table, with each other and with one DELETE. Each stages its
// files as if it were alone. It meets a rival only where another wants one of its keys or files, or is removing rows
// like one of its own. The catalog then says which of the two goes first, and the other checks again after it.

// sharesTable reports whether an import can run beside others. The rest read the table's rows or history at their
// version, and need them to stand still.
func sharesTable(spec plan.Spec) bool {
	o := spec.Options
	return spec.From == nil && spec.Removes == nil && !o.MarkLoaded && !o.DryRun
}

// publishAmongRivals is step 7 for an import whose keys and files have been checked once.
func (c *importing) publishAmongRivals(ctx context.Context, l *stage.Load, guard *reloadGuard, p catalog.Publication) error {
	for {
		testhook.Wait(ctx, "before-contend")
		again, err := c.Contend(ctx, slices.Concat(l.Built.Rivals, guard.found.Rivals))
		if err != nil {
			return err
		}
		if !again {
			if l.Order.Spares != nil {
				p.Spares = l.Order.Spares.Job
			}
			if err := c.Publish(ctx, p); !fault.Is(err, fault.Conflict) {
				return err
			}
		}
		if c.Job.Draft != 0 {
			return c.BeginAgain(ctx, "a rival may have changed the rows that it corrects")
		}
		if err := l.CheckKeysAgain(ctx); err != nil {
			return err
		}
		if err := guard.judgeAgain(ctx, l); err != nil {
			return err
		}
	}
}

// maxRestarts bounds how often an import begins again for a DELETE, since another may be running each time.
const maxRestarts = 4

// outlastsRefusal reports whether a sharer that was refused for its keys or its files should begin again: because
// it would skip the files that a rival has loaded meanwhile, or because a DELETE that it has now waited for may have
// removed what was in its way.
func (c *importing) outlastsRefusal(ctx context.Context, refusal error) (bool, error) {
	if !c.Job.SharesTable() || c.guard == nil || !fault.Is(refusal, fault.Duplicate) && !c.guard.refused {
		return false, nil
	}
	if err := c.fallBehind(ctx, fence.Undo, fence.Import); err != nil {
		return false, err
	}
	if c.Spec.Options.SkipLoaded {
		if skipped, err := c.guard.history.Loaded(ctx, c.guard.input); err != nil || len(skipped) > 0 {
			return err == nil, err
		}
	}
	if c.Removal == nil || len(c.Job.Abandoned) >= maxRestarts {
		return false, nil
	}
	_, err := c.Contend(ctx, []uint64{c.Removal.Job})
	return err == nil, err
}

// fallBehind gives fault.Fenced if the import has passed a job of one of the kinds, and now waits for it after all.
func (c *importing) fallBehind(ctx context.Context, kinds ...fence.Kind) error {
	if !c.Job.WasLetBy {
		return nil
	}
	if fell, err := c.Catalog.FallBehind(ctx, c.Hold, kinds...); !fell || err != nil {
		return err
	}
	return fault.New(fault.Fenced, "job %d waits for an earlier job that may remove what is in its way", c.Job.ID)
}
