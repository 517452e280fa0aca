package fence

import (
	"slices"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
)

// SetClosing has a job's table refuse the commits that have locked its rows, or take them again. The job's end undoes it.
func SetClosing(tx *kv.Tx, hold Hold, closing bool) error {
	job, err := held(tx, hold)
	if err == nil {
		job.setClosing(tx, closing)
	}
	return err
}

func (j Job) setClosing(tx *kv.Tx, closing bool) {
	table, found := getTable(tx, j.Table)
	if !found || closing == slices.Contains(table.Closing, j.ID) {
		return
	}
	table.Closing = slices.DeleteFunc(slices.Clone(table.Closing), func(id uint64) bool { return id == j.ID })
	if closing {
		table.Closing = append(table.Closing, j.ID)
	}
	putTable(tx, table)
}

// HasQueue reports whether a job or a migration waits for a table, or is about to.
func (s *State) HasQueue(name Name) bool {
	return slices.ContainsFunc(s.Queue, func(t *Ticket) bool {
		return !t.HasBegun() && t.Stage != order.Listing && (t.Job != 0 || !t.Role.IsLoad()) && name.Overlaps(t.Names...)
	})
}
