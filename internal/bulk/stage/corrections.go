package stage

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// A job reads the stored rows that it removes, replaces or skips at its version, and publishes much later. In between
// nobody may write them, or it would undo that write. A condition is known at the claim, which has all writers apply it.
// The input's keys are known only once they are sorted. So a job with on_duplicate first stages its rows as a draft,
// whose keys the shards guard, and only then takes the version at which it reads the store and makes its real load.
// That load keeps the draft's files, unless it was only sorted or a writer has meanwhile changed what it went by.

// draftShare is the part of such a job's time that its draft takes.
const draftShare = 0.7

// StageDraft does nothing for a job that needs none. The draft is verified by the load that is made from it.
func (c *Pipeline) StageDraft(ctx context.Context, p *plan.Plan) (err error) {
	if !p.NeedsDraft() {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if p.Drafted != nil && c.mayBeginAgain(compat.Oldest) { // its files are not read again, so verification could not tell
		return fault.New(fault.Corrupt, "an earlier release may have made its draft")
	} else if p.Drafted == nil {
		c.Progress.Within(0, draftShare)
		l := c.StartLoad(p.Draft(), c.Job.Version)
		if err := l.EncodeBuildAndStage(ctx); err != nil {
			return err
		}
		if err := l.OutwaitRivals(ctx); err != nil {
			return err
		}
		// A coordinator that takes over will not read the files again.
		p.Drafted = l.endDraft()
		if err := l.SaveBadRows(ctx, l.Totals.BadRows); err != nil {
			return err
		}
		if err := c.Catalog.Report(ctx, c.Hold, c.Progress.Now()); err != nil {
			return err
		}
		if err := c.SavePlan(ctx, p); err != nil {
			return err
		}
	} else if err := c.recallDraft(ctx, p); err != nil {
		return err
	}
	c.Progress.Within(draftShare, 1)
	testhook.Wait(ctx, "after-draft")
	job, err := c.Catalog.Restamp(ctx, c.Hold)
	if err != nil {
		return err
	}
	c.Job = job
	testhook.Wait(ctx, "after-restamp")
	// A rival that has come since the draft's check may bring rows that an earlier removal takes. Now that the job counts
	// as having read the stored rows, the write that ends its wait also has it begin again.
	_, err = c.Contend(ctx, nil)
	return err
}

// recallDraft is for a coordinator that has taken over after the draft. The last pass may add to its bad rows.
func (c *Pipeline) recallDraft(ctx context.Context, p *plan.Plan) error {
	c.drafted = plan.DraftInput{Results: plan.NewResults(p.Draft().Tasks)}
	if p.Drafted.BadRows == 0 {
		return nil
	}
	saved, err := c.Catalog.BadRows(ctx, c.Job.ID)
	for _, row := range saved[:min(len(saved), p.Drafted.BadRows)] {
		c.drafted.BadRows = append(c.drafted.BadRows, plan.Place{File: row.File, Line: row.Line, Column: row.Column, Cause: row.Cause, Text: row.Text})
	}
	return err
}

// input returns the results of the tasks that read the files.
func (l *Load) input() *plan.Results { return cmp.Or(l.drafting, l.Results) }

// endDraft returns what the job must remember of it.
func (l *Load) endDraft() *plan.Drafted {
	l.drafting, l.hasSmallDraft = l.Results, l.isSmall()
	if l.drafted = (plan.DraftInput{Results: l.Results, BadRows: l.Totals.BadRows}); l.hasSmallDraft {
		l.quickest = maps.Clone(l.checkedBy)
	}
	return &plan.Drafted{
		Version: l.Job.Version, Rows: l.Totals.Rows, Dropped: l.Built.Report.Dropped, Edits: l.Built.Report.Inherited.Edits,
		MaxID: l.Totals.MaxID, NeedIDs: l.Totals.NeedIDs, BadRows: len(l.Totals.BadRows),
	}
}

func (l *Load) isSmall() bool { return l.Plan.IsSmall(l.Totals.Bytes) }

// isSmallCorrection reports whether the load is either pass of one. A node then gets all of its shards together, and
// the last of them are soon tried on their other replicas too: see schedule.Work.Brief.
func (l *Load) isSmallCorrection() bool {
	return l.Plan.Pass == plan.DraftPass && l.isSmall() || l.Plan.Pass == plan.FinalPass && l.hasSmallDraft
}

func (l *Load) buildsAtOnce(cores int) int {
	if l.isSmallCorrection() {
		return l.ShardsAtOnce(cores)
	}
	return l.BuildsAtOnce(cores)
}

// noteOutputs tells the builders which outputs they can do without, since every attempt at a task makes the same entries.
// A small correction's shards are built where their tasks ran.
func (l *Load) noteOutputs() {
	l.Order.Local = nil
	for _, shard := range l.Totals.Corrected.Local {
		l.Order.Local.Add(shard)
	}
	if !l.hasSmallDraft {
		return
	}
	for _, source := range l.Results.Sources() {
		for _, output := range source.Outputs {
			shard, _ := l.Plan.Correction.Host(plan.Task{ID: output.Task()})
			l.quickest[shard] = source.Producer.Node
		}
	}
}

func (l *Load) keepsDraft(shard int) bool { return slices.Contains(l.Totals.Corrected.Keeping, shard) }

// correctorOf says where a shard's task may run.
func (c *Pipeline) correctorOf(shard int) schedule.Unit {
	unit := c.Fleet.Hosted(shard)
	unit.Needs = c.keepers[shard]
	if near := cmp.Or(unit.Needs, c.ownerOf(shard)); slices.Contains(unit.Hosts, near) { // its rows then need not travel
		unit.Owner = near
	}
	return unit
}

// ownerOf returns the node that should work on a shard. Where another replica has overtaken the owner in one round of a
// small correction, the owner would be as slow in the next.
func (c *Pipeline) ownerOf(shard int) placement.NodeID {
	return cmp.Or(c.quickest[shard], c.Participants.Owners[shard])
}

// VerifyDeletions holds those that are staged to the rows that were found to go, in every index.
func VerifyDeletions(table *schema.Table, staged *verify.Report, removed verify.Report) error {
	deleted := cmp.Or(staged.Deleted, new(verify.Report))
	if have, want := deleted.Have[schema.PrimaryID], removed.Have[schema.PrimaryID]; have != want {
		return fmt.Errorf("of the rows to remove, %s", rowsDiffer(have.Count, want.Count))
	}
	calledFor := verify.Report{Want: removed.Want, Have: deleted.Have}
	if err := cmp.Or(deleted.Compare(table, nil), calledFor.Compare(table, nil)); err != nil {
		return fmt.Errorf("of the entries to remove: %w", err)
	}
	return nil
}

// withUnchanged returns the report of the staged files as if the load deleted the unchanged entries and added them
// again. One digest stands in on both sides, so what the files lack on the one they must lack on the other.
// That proves nothing of an index that may lack entries.
func (l *Load) withUnchanged(table *schema.Table) (staged verify.Report) {
	staged.Merge(l.Built.Report)
	for _, index := range table.Indexes[1:] {
		if digest, found := l.Totals.Corrected.Unchanged[index.ID]; found && index.HasAllEntries() {
			entries := map[schema.IndexID]verify.Digest{index.ID: digest}
			staged.Merge(verify.Report{Have: entries, Deleted: &verify.Report{Have: entries}})
		}
	}
	return staged
}

// verifyCorrections holds the deletions to the rows that the tasks found, and what came of a draft to the input.
func (l *Load) verifyCorrections(table *schema.Table, staged *verify.Report) error {
	found := &l.Totals.Corrected
	if err := VerifyDeletions(table, staged, found.Removed); err != nil {
		return err
	}
	if read := l.Totals.Rows; l.Plan.Pass == plan.FinalPass {
		read.Merge(l.Plan.Drafted.Dropped)
		read.Merge(found.Skipped)
		drafted, edits := l.Plan.Drafted.Rows, l.Plan.Drafted.Edits
		edits.Merge(found.Edits)
		read.Merge(edits.Before)
		if drafted.Merge(edits.After); read != drafted {
			again := edits.Before.Count // which both sums now have twice
			return fmt.Errorf("with those that are left out, %s", rowsDiffer(read.Count-again, drafted.Count-again))
		}
	}
	return l.verifyRetirement()
}

// CountCorrections completes the job's figures, and the load's totals, with those of its draft.
func (l *Load) CountCorrections() {
	found, draft := &l.Totals.Corrected, cmp.Or(l.Plan.Drafted, new(plan.Drafted))
	l.Totals.MaxID, l.Totals.NeedIDs = max(l.Totals.MaxID, draft.MaxID), l.Totals.NeedIDs+draft.NeedIDs
	l.Progress.Update(func(p *catalog.Progress) {
		p.Rows, p.ReplacedRows = int64(l.Totals.Rows.Count), found.Replaced
		p.DuplicateRows = int64(draft.Dropped.Count + found.Skipped.Count)
		p.DeletedRows = found.RemovedRows() - found.Replaced
		p.Warn(l.Plan.WarningOfNewKeys(draft.Rows.Count, draft.NeedIDs))
	})
}
