package plan

import (
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/lake"
)

// TakeLake notes what the log of the input says.
func (r *Recipe) TakeLake(table lake.Table) error {
	r.Lake, r.LakeID = table.Columns, table.ID
	if r.Options.OnDuplicate != "" {
		r.Unordered, r.LastUnordered = table.Unordered, table.LastUnordered
	}
	for _, name := range table.Zoneless {
		if strings.EqualFold(r.TimeZone, "SYSTEM") && fieldNamed(r.fields(), name) >= 0 {
			return fault.New(fault.BadInput, "the table's log has the partition column %s as its writer's clocks showed it, with no zone: "+
				"name that zone first, as in SET time_zone = '+00:00' or 'Europe/Oslo'", name)
		}
	}
	return nil
}

// OrderError is the refusal to choose among input rows of one key, or nil if their order is known.
func (r *Recipe) OrderError() error {
	if r.Unordered == "" {
		return nil
	}
	return fault.New(fault.BadInput, "on_duplicate needs the order of the table's rows, but %s. "+
		"Remove the duplicates there, or import into a table with no key and choose by a column", r.Unordered)
}

// partUnordered ends a task with the last file whose order is open, and counts the tasks up to there.
func (p *Plan) partUnordered() {
	for i, task := range slices.Backward(p.Tasks) {
		for j, piece := range slices.Backward(task.Pieces) {
			if piece.Object.URL != p.LastUnordered {
				continue
			}
			if j+1 < len(task.Pieces) {
				p.Tasks = slices.Replace(p.Tasks, i, i+1, task.slice(0, j+1), task.slice(j+1, len(task.Pieces)))
			}
			p.UnorderedTasks = i + 1
			return
		}
	}
	p.UnorderedTasks = len(p.Tasks)
}
