package change

import (
	"context"
	"errors"
	"fmt"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/changes"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/locklog"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store"
)

// Changes is a statement that has left the rows which it removes and adds in a file.
type Changes struct {
	plan.Changes
	File source.Object
	// Kind is the statement's. Target is its table, and has no ID if it is to be created.
	Kind     fence.Kind
	Target   *schema.Table
	Access   catalog.Access
	Patience Patience
}

// Apply starts a job as Import does. Like a commit, that is fault.Conflict if one of the removed rows, or the table's
// schema, has changed since the statement's snapshot.
func (s *Service) Apply(ctx context.Context, c Changes) (catalog.Job, error) {
	c.Table, c.Generation = c.Target.ID, c.Target.Generation
	spec := c.Patience.addTo(plan.Spec{Changes: &c.Changes, Sent: []source.Object{c.File}, Rules: job.Rules()})
	if c.Kind != fence.Insert {
		spec.Removes = schema.NoRow()
	}
	job := catalog.Job{Kind: c.Kind, Access: c.Access, Source: fence.QuerySource, Corrects: c.Removed > 0, Lender: c.Patience.Lender}
	return s.submitWrite(ctx, job, c.Target, spec)
}

// runChanges is an import of rows that need no conversion, beside deletions that need no search.
func (c *changing) runChanges(ctx context.Context) error {
	p, err := c.ClaimForStatement(ctx, func(t *schema.Table, origin mvcc.Timestamp) (*plan.Plan, error) {
		return plan.Changing(c.Spec, t, origin)
	})
	if err != nil {
		return err
	}
	if err := c.checkChangesUnskipped(ctx); err != nil {
		return err
	}
	l, err := c.stageWrite(ctx, p)
	if fault.Is(err, fault.Corrupt) && fault.From(err).Code == shard.CodeRowChanged {
		return store.ErrRowWritten
	} else if err != nil {
		return err
	}
	want := c.Spec.Changes
	added, removed := int64(l.Totals.Rows.Count), int64(l.Totals.Corrected.Removed.Have[schema.PrimaryID].Count)
	if added != want.Added || removed != want.Removed {
		return stage.NotVerified(fmt.Errorf("the statement adds %d rows and removes %d, but %d and %d are staged",
			want.Added, want.Removed, added, removed))
	}
	c.Progress.Update(func(p *catalog.Progress) {
		p.Rows, p.ReplacedRows, p.DeletedRows = added, min(added, removed), max(removed-added, 0)
	})
	provenance := fence.Provenance{NoChange: added+removed == 0}
	return c.publishWrite(ctx, l, catalog.Publication{MaxID: want.MaxID, Provenance: provenance})
}

// mayWrite is false only if it is sure that no row which the job removes or adds has one of the places, in any index.
func (c *changing) mayWrite(ctx context.Context, places locklog.Set) bool {
	t, err := c.Table(ctx)
	if err != nil || c.Spec.Changes == nil || t.Generation != c.Spec.Changes.Generation {
		return true
	}
	errFound := errors.New("found")
	err = c.eachChangedKey(ctx, codec.New(t), func(_ changes.Op, index int, key []byte) error {
		if places.Has(locklog.PlaceOf(t.Indexes[index].ID, key[codec.PrefixLen:])) {
			return errFound
		}
		return nil
	})
	return err != nil
}
