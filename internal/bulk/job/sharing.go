package job

import (
	"context"
	"errors"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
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
func (l *load) publishAmongRivals(ctx context.Context, guard *reloadGuard, p catalog.Publication) error {
	for {
		testhook.Wait(ctx, "before-contend")
		again, err := l.contend(ctx, slices.Concat(l.built.Rivals, guard.found.Rivals))
		if err != nil {
			return err
		}
		if !again {
			if l.order.Spares != nil {
				p.Spares = l.order.Spares.Job
			}
			if err := l.publish(ctx, p); !fault.Is(err, fault.Conflict) {
				return err
			}
		}
		if l.job.Draft != 0 {
			return l.beginAgain(ctx, "a rival may have changed the rows that it corrects")
		}
		if err := l.checkKeysAgain(ctx); err != nil {
			return err
		}
		if err := guard.judgeAgain(ctx, l); err != nil {
			return err
		}
	}
}

// outwaitRivals returns once no other job can be published with one of a draft's keys before this one.
func (l *load) outwaitRivals(ctx context.Context) error {
	for {
		if again, err := l.contend(ctx, l.built.Rivals); !again || err != nil {
			return err
		}
		if err := l.checkKeysAgain(ctx); err != nil {
			return err
		}
	}
}

// contend reports whether the job must check again. It also ends a wait that an earlier coordinator began.
func (c *coordinator) contend(ctx context.Context, rivals []uint64) (again bool, err error) {
	if len(rivals)+len(c.job.Rivals) == 0 {
		return false, nil
	}
	c.progress.enter(phaseClaim)
	c.job.Rivals = nil
	return c.Catalog.Contend(ctx, c.hold, slices.Compact(slices.Sorted(slices.Values(rivals))), c.lockWait())
}

// noteRemoval has the next check of keys also hold the rows against the condition of a job that is removing some.
func (c *coordinator) noteRemoval(ctx context.Context) error {
	table, err := c.table(ctx)
	if err == nil {
		c.noteTable(table)
	}
	return err
}

// checkKeysAgain repeats the end of step 5 on the shards that have files. It proves that it has seen every staged row.
func (l *load) checkKeysAgain(ctx context.Context) error {
	if err := l.noteRemoval(ctx); err != nil {
		return err
	}
	l.order.Spares, l.built.Rivals, l.rechecking, l.rechecked = l.removal, nil, true, verify.Digest{}
	clear(l.staged)
	for !l.isStaged() {
		if err := l.build(ctx); err != nil {
			return err
		}
	}
	if l.rechecked != l.built.Report.Have[schema.PrimaryID] {
		return notVerified(errors.New("the second check of keys has not seen all the rows that are staged"))
	}
	return nil
}

// maxRestarts bounds how often an import begins again for a DELETE, since another may be running each time.
const maxRestarts = 4

// outlastsRefusal reports whether a sharer that was refused for its keys or its files should begin again: because
// it would skip the files that a rival has loaded meanwhile, or because a DELETE that it has now waited for may have
// removed what was in its way.
func (c *coordinator) outlastsRefusal(ctx context.Context, refusal error) (bool, error) {
	if !c.job.SharesTable() || c.guard == nil || !fault.Is(refusal, fault.Duplicate) && !c.guard.refused {
		return false, nil
	}
	if err := c.fallBehind(ctx, fence.Undo, fence.Import); err != nil {
		return false, err
	}
	if c.spec.Options.SkipLoaded {
		if skipped, err := c.guard.history.Loaded(ctx, c.guard.input); err != nil || len(skipped) > 0 {
			return err == nil, err
		}
	}
	if c.removal == nil || len(c.job.Abandoned) >= maxRestarts {
		return false, nil
	}
	_, err := c.contend(ctx, []uint64{c.removal.Job})
	return err == nil, err
}

// noteTable is noteRemoval for a caller that has just read the table.
func (c *coordinator) noteTable(table *schema.Table) {
	c.removal, c.generation = table.Removing, table.Generation
}
