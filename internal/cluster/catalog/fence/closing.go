package fence

import (
	"slices"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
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
	table, found := tables.Get(tx, j.Table)
	if !found || closing == slices.Contains(table.Closing, j.ID) {
		return
	}
	table.Closing = slices.DeleteFunc(slices.Clone(table.Closing), func(id uint64) bool { return id == j.ID })
	if closing {
		table.Closing = append(table.Closing, j.ID)
	}
	tables.Put(tx, table)
}
