package imports

import (
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
)

// Each import stages its files as if it were alone. It meets a rival only where another wants one of its keys or
// files. The one with the earlier ticket then goes first, and the other checks again after it.

// publishAmongRivals is step 7 for an import whose keys and files have been checked once.
func (c *importing) publishAmongRivals(ctx context.Context, l *stage.Load, guard *reloadGuard, p catalog.Publication) error {
	for {
		testhook.Wait(ctx, "before-contend")
		again, err := c.Contend(ctx, slices.Concat(l.Built.Rivals, guard.verdict.Rivals))
		if err != nil {
			return err
		}
		if !again {
			if err := c.Publish(ctx, p); !fault.Is(err, fault.Conflict) {
				return err
			}
			continue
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

// outlastsRefusal reports whether a sharer that was refused for its keys or its files should begin again: because
// it would skip the files that a rival has loaded meanwhile, or because a DELETE that it has now waited for may have
// removed what was in its way.
func (c *importing) outlastsRefusal(ctx context.Context, refusal error) (bool, error) {
	if !c.Job.SharesTable() || c.guard == nil || !fault.Is(refusal, fault.Duplicate) && !c.guard.refused {
		return false, nil
	}
	if c.Spec.Options.SkipLoaded {
		if skips, err := c.guard.wouldSkip(ctx); err != nil || skips {
			return err == nil, err
		}
	}
	if len(c.Removals) == 0 || !c.guard.refused { // the load itself has looked at those that may free its keys
		return false, nil
	}
	_, err := c.Contend(ctx, nil, c.RemovalTickets()...)
	return err == nil, err
}
