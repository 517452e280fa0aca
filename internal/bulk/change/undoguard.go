package change

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/lineup"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog/fence"
)

// refuseKept fails an undo whose staged rows the table holds again, under whatever keys.
func (c *changing) refuseKept(ctx context.Context, l *stage.Load, undone fence.PastLoad) error {
	if c.Spec.Options.Reload || undone.IsUpdate() {
		return nil
	}
	returning := l.Totals.Origins.Set()
	relations := []lineup.Relation{{Added: returning, Stored: returning, By: lineup.SameOrigin}}
	clash, err := l.CompareRows(ctx, relations)
	if clash == nil {
		return err
	}
	example := ""
	if clash.Key != "" {
		example = ", such as the one with primary key " + clash.Key
	}
	return fault.New(fault.BadInput, "job %d cannot be undone: the table holds rows that the job removed again%s: "+
		"undo the job that brought them, delete them, or undo this one WITH reload", undone.Job, example)
}
