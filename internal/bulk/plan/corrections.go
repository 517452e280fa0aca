package plan

import (
	"slices"

	"bulkhead/internal/bulk/lineup"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// A job that removes or replaces rows has one more task for each shard, which finds them there. Their
// entries travel and are built like those that it adds, in streams of their own, and become runs of deletions.

// Pass tells the two loads of a job with on_duplicate apart. Any other job has one.
type Pass uint8

const (
	// DraftPass sorts the input's rows, and keeps one for each primary key.
	DraftPass Pass = iota + 1
	// FinalPass compares that draft with the stored rows, and adds what it lacks: unique entries and deletions.
	FinalPass
)

// firstCorrection is above the ID of any task that reads files.
const firstCorrection = 1 << 30

// Drafted is what a job must remember of its DraftPass.
type Drafted struct {
	// Version is the job's at that time.
	Version mvcc.Timestamp `cbor:",omitempty"`
	// Rows digests the input, of which the draft lacks those Dropped.
	Rows, Dropped  verify.Digest
	MaxID, NeedIDs uint64
	// BadRows counts those that were saved with it.
	BadRows int `cbor:",omitempty" since:"8"`
	// Edits are as in verify.Inherited.
	Edits verify.Edits `cbor:",omitzero" since:"7"`
}

// IsCorrection reports whether the task is of the kind in Recipe.Correction.
func (t Task) IsCorrection() bool { return t.ID >= firstCorrection }

// Deletion plans a DELETE.
func Deletion(t *schema.Table, where *schema.Condition, origin mvcc.Timestamp) (*Plan, error) {
	_, err := sqltype.NewMatcher(t, *where)
	recipe := Recipe{Table: t, Origin: origin, Removes: where, Correction: AnyKind{RemoveRows{}}}
	return &Plan{Format: formatVersion, Recipe: recipe, Generation: t.Generation}, err
}

// NeedsDraft reports whether rows that share a primary key are to be resolved. No two share a hidden one.
func (r *Recipe) NeedsDraft() bool {
	_, hidden := r.Table.RowIDColumn()
	return r.Options.OnDuplicate != "" && !hidden
}

// DraftIndexes are the positions that the DraftPass builds: all that lie with their rows. A dry run's files are never kept.
func (r *Recipe) DraftIndexes() []int {
	return slices.DeleteFunc(r.Fills(r.Options.OnDuplicate.DraftTable(r.Table)), func(i int) bool { return i > 0 && (r.Table.Indexes[i].Unique || r.Options.DryRun) })
}

// SetsAside reports whether a build asks its shard which keys are stored, and so needs a replica.
func (r *Recipe) SetsAside() bool {
	return r.Pass == DraftPass && !r.Options.DryRun && !r.Merges()
}

// IsSmall reports whether tasks have made so little that a shard's work takes about as long as handing it out.
func (r *Recipe) IsSmall(bytes int64) bool {
	const smallShard = 1 << 20
	return bytes < smallShard*int64(r.Table.Shards)
}

// MayDelete reports whether the job may remove stored rows.
func (r *Recipe) MayDelete() bool {
	switch r.Correction.Kind.(type) {
	case UndoLoad, RemoveCopied:
		return true
	}
	return r.Removes != nil || r.Options.OnDuplicate.Overwrites()
}

// DeletionFiles bounds the files of deletions that one index has on one shard.
func (r *Recipe) DeletionFiles() int {
	if !r.MayDelete() {
		return 0
	}
	return unknownSizeFiles
}

// Draft returns the plan of the DraftPass. Its tasks are numbered in file order.
func (p *Plan) Draft() *Plan {
	draft := *p
	draft.Pass, draft.Tasks = DraftPass, slices.Clone(p.Tasks)
	if p.Unordered != "" {
		draft.partUnordered()
	}
	for i := range draft.Tasks {
		draft.Tasks[i].ID = i
	}
	return &draft
}

// Correcting returns the plan of the load that is published: with the tasks of the shards, if it needs them.
func (p *Plan) Correcting() *Plan {
	final := *p
	switch {
	case p.NeedsDraft():
		var apply ApplyDraft
		if p.Drafted != nil && p.Drafted.NeedIDs > 0 {
			apply.GeneratedFrom = p.Drafted.MaxID - p.Drafted.NeedIDs + 1
		}
		final.Pass, final.Correction.Kind, final.Tasks = FinalPass, apply, nil
	case p.Removes != nil:
		final.Correction.Kind = RemoveRows{}
	default:
		return p
	}
	final.Tasks = slices.Clone(final.Tasks)
	for shard := range p.Table.Shards {
		final.Tasks = append(final.Tasks, Task{ID: firstCorrection + shard})
	}
	return &final
}

// Corrected is what the tasks of shards have found.
type Corrected struct {
	// Removed has the digest of the rows that go, as their deletions hold them, and the entries that those rows call for.
	Removed verify.Report
	// Retired counts the rows that go without deletions, and InHoles the others that meet the condition in the same spans.
	Retired, InHoles int64 `cbor:",omitempty"`
	// MetRetired counts those of the retired rows that a task has found by itself, as an undo does all.
	MetRetired int64 `cbor:",omitempty"`
	// Replaced of the removed rows make way for rows of the draft.
	Replaced int64
	// Unchanged digests, by index, the unique entries that both call for. The load neither deletes nor adds those.
	Unchanged map[schema.IndexID]verify.Digest `cbor:",omitempty"`
	// Picked counts the rows that meet a backfill's condition, and Changed those to which any UPDATE gives other values.
	// A task that takes back earlier copies counts down.
	Picked, Changed int64 `cbor:",omitempty"`
	// Skipped digests the rows of the draft that are left out.
	Skipped verify.Digest
	// SkippedKeys are theirs.
	SkippedKeys skips.Keys `cbor:",omitzero"`
	// Edits are of the draft's rows that the builder had not given the origins of those that they replace, or of all partial ones.
	Edits verify.Edits `cbor:",omitzero"`
	// Glimpse is of the shards whose tasks were asked for one.
	Glimpse lineup.Glimpse `cbor:",omitzero"`
	// Local are the shards whose tasks have made entries for no other.
	Local []int `cbor:",omitempty"`
	// Keeping are the shards from whose draft nothing more must be taken out. Their tasks send only its unique entries.
	Keeping []int `cbor:",omitempty"`
}

// RemovedRows counts all that go.
func (c *Corrected) RemovedRows() int64 {
	return int64(c.Removed.Have[schema.PrimaryID].Count) + c.Retired
}

// Merge adds what another task has found.
func (c *Corrected) Merge(o Corrected) {
	c.Removed.Merge(o.Removed)
	c.Retired += o.Retired
	c.InHoles += o.InHoles
	c.MetRetired += o.MetRetired
	c.Replaced += o.Replaced
	unchanged := verify.Report{Have: c.Unchanged}
	unchanged.Merge(verify.Report{Have: o.Unchanged})
	c.Unchanged = unchanged.Have
	c.Picked += o.Picked
	c.Changed += o.Changed
	c.Skipped.Merge(o.Skipped)
	c.SkippedKeys.Merge(o.SkippedKeys)
	c.Edits.Merge(o.Edits)
	c.Glimpse.Merge(o.Glimpse)
	c.Local = append(c.Local, o.Local...)
	c.Keeping = append(c.Keeping, o.Keeping...)
}
