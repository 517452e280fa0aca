package job

import (
	"context"

	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

// runImport takes an import through its eight steps. They have files of their names,
// here for the coordinator's side and in package worker for the workers'.
//
//  1. Plan: note the table's generation, list the files, and cut them into tasks.
//  2. Claim: take the table if its generation is still that one; otherwise re-plan.
//  3. Encode: workers turn tasks into segments, and keep them. Each shard's owner collects its parts
//     meanwhile. With many files this begins during the listing: see readAhead, and also readBesideBuild.
//  4. Build: the owner, or a node that would be done sooner, pulls what it lacks and sorts it into SSTs.
//  5. Stage: it copies them to the replicas and logs them. A replica that has caught up checks their keys.
//  6. Verify: the digests of the files must match each other, and those of the tasks.
//  7. Publish: one catalog write. This, and nothing before it, makes the rows visible.
//  8. Link: each shard logs the outcome, whatever that is. See Service.link.
//
// With on_duplicate, steps 3 to 6 run twice: see corrections.go. Most other imports share their table: see sharing.go.
// Small ones may leave steps 4 to 8 to a group: see group.go.
//
// After a takeover the same steps run again, and find most of their work done.
func (c *coordinator) runImport(ctx context.Context) error {
	p, err := c.planImport(ctx)
	if err != nil {
		return err
	}
	if err := c.readBesideBuild(ctx, p); err != nil {
		return err
	}
	if err := c.claim(ctx, p, func(t *schema.Table) error { return c.replan(ctx, p, t) }); err != nil {
		return err
	}
	if err := c.readSourceAt(ctx, p, c.job.Version); err != nil {
		return err
	}
	if c.job.Shared {
		if err := c.noteRemoval(ctx); err != nil {
			return err
		}
	}
	guard, err := c.guardReload(ctx, p)
	if err != nil {
		return err
	}
	if p.SkippedFiles > 0 {
		if err := c.fallBehind(ctx, fence.Undo); err != nil {
			return err
		}
	}
	if err := c.stageDraft(ctx, p); err != nil {
		return err
	}
	l := c.startLoad(p.Correcting(), c.job.Version)
	if published, err := l.tryInGroup(ctx, guard); published || err != nil {
		return err
	}
	if err := l.encodeBuildAndStage(ctx); err != nil {
		return err
	}
	if err := l.verify(ctx); err != nil {
		return err
	}
	l.countCorrections()
	publication, err := l.conclude(ctx, guard, l.built.Report.Keys)
	if err != nil {
		return err
	}
	return l.publishAmongRivals(ctx, guard, publication)
}

// conclude makes an import's last checks of its input, whose rows have the given keys.
func (l *load) conclude(ctx context.Context, guard *reloadGuard, keys verify.KeyRange) (p catalog.Publication, _ error) {
	if err := l.checkSums(ctx, guard.plan); err != nil {
		return p, err
	}
	if err := guard.finish(ctx, l); err != nil {
		return p, err
	}
	if err := l.saveBadRows(ctx, l.totals.BadRows); err != nil {
		return p, err
	}
	provenance, err := l.provenance(ctx)
	provenance.Sealed, provenance.Keys = guard.records(), guard.keysOf(l, keys)
	return catalog.Publication{MaxID: l.totals.MaxID, Provenance: provenance}, err
}
