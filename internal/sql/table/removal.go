package table

import (
	"sync"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// removal finds the rows of a table that a running job removes.
type removal struct {
	table *schema.Table
	*sqltype.Matcher
}

// removals keeps some, since binding a condition takes longer than a small write.
var removals sync.Pool

// checkRemoval refuses a change that would alter which rows a running job removes, or what they hold. It can follow the job.
func checkRemoval(t *schema.Table, before, after []codec.Value) error {
	if t.Removing == nil {
		return nil
	}
	r, _ := removals.Get().(*removal)
	if r == nil || r.table != t {
		matcher, err := sqltype.NewMatcher(t, t.Removing.Condition)
		if err != nil { // the table has changed since the job gave way, so it will fail at its turn
			return errBeingRemoved(t)
		}
		r = &removal{t, matcher}
	}
	defer removals.Put(r)
	for _, row := range [][]codec.Value{before, after} {
		if row == nil {
			continue
		}
		if matches, err := r.Matches(row); matches || err != nil { // an error would have failed the job
			return errBeingRemoved(t)
		}
	}
	return nil
}

func errBeingRemoved(t *schema.Table) error {
	return fault.New(fault.Conflict, "job %d is removing such rows of table %s", t.Removing.Job, t.Name).Because(fault.BeingRemoved)
}
