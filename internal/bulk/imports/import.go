package imports

import (
	"context"

	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
)

// runImport takes an import through its eight steps. They have files of their names: here (1), in package job (2 and 8)
// and in package stage (3 to 7) for the coordinator's side, and in package worker for the workers'.
//
//  1. Plan: note the table's generation, list the files, and cut them into tasks.
//  2. Claim: take the table if its generation is still that one; otherwise re-plan.
//  3. Encode: workers turn tasks into segments, and keep them. Each shard's owner collects its parts
//     meanwhile. With many files this begins during the listing: see readAhead, and also readBesideBuild.
//  4. Build: the owner, or a node that would be done sooner, pulls what it lacks and sorts it into SSTs.
//  5. Stage: it copies them to the replicas and logs them. A replica that has caught up checks their keys.
//  6. Verify: the digests of the files must match each other, and those of the tasks.
//  7. Publish: one catalog write. This, and nothing before it, makes the rows visible.
//  8. Link: each shard logs the outcome, whatever that is. See job/link.go.
//
// With on_duplicate, steps 3 to 6 run twice: see stage/corrections.go. Imports share their table: see sharing.go.
// Small ones may leave steps 4 to 8 to a tick, and most then need no step 2 either: see unrecorded.go.
//
// After a takeover the same steps run again, and find most of their work done.
func (c *importing) runImport(ctx context.Context) error {
	if c.Spec.Removes != nil {
		c.Spec.Removes.Line = c.Job.Ticket
	}
	p, err := c.planImport(ctx)
	if err != nil {
		return err
	}
	if err := c.readBesideBuild(ctx, p); err != nil {
		return err
	}
	if err := c.Claim(ctx, p, func(t *schema.Table) error { return c.replan(ctx, p, t) }); err != nil {
		return err
	}
	if err := c.CheckUnskipped(ctx, p.Table); err != nil {
		return err
	}
	if err := c.ReadSourceAt(ctx, p, c.Job.Version); err != nil {
		return err
	}
	if err := c.NoteTable(ctx); err != nil {
		return err
	}
	guard, err := c.guardReload(ctx, p)
	if err != nil {
		return err
	}
	if published, err := c.tryInTick(ctx, p, guard); published || err != nil {
		return err
	}
	if err := guard.checkLabel(ctx); err != nil {
		return err
	}
	if err := c.StageDraft(ctx, p); err != nil {
		return err
	}
	l := c.StartLoad(p.Correcting(), c.Job.Version)
	if p.NeedsDraft() {
		l.ExpectComparison(guard.verdict.Relations())
	}
	if err := l.EncodeBuildAndStage(ctx); err != nil {
		return err
	}
	if err := l.Verify(ctx); err != nil {
		return err
	}
	l.CountCorrections()
	publication, err := c.conclude(ctx, l, guard)
	if err != nil {
		return err
	}
	return c.publishAmongRivals(ctx, l, guard, publication)
}

// conclude makes an import's last checks of its input.
func (c *importing) conclude(ctx context.Context, l *stage.Load, guard *reloadGuard) (p catalog.Publication, _ error) {
	if err := guard.finish(ctx, l); err != nil {
		return p, err
	}
	if err := l.SaveBadRows(ctx, l.Totals.BadRows); err != nil {
		return p, err
	}
	provenance, err := c.provenance(ctx, l)
	provenance.Sealed = guard.records
	return catalog.Publication{MaxID: l.Totals.MaxID, Provenance: provenance, Skipped: l.Totals.Corrected.SkippedKeys}, err
}
