package encode

import (
	"slices"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/bulk/convert"
)

// judge gives rows their ids, and finds those that break a rule. Only one that doesn't raises the table's counter.
func (r *rows) judge(bad []*convert.BadValue) error {
	generated := r.giveAutoIDs(bad)
	r.numbered = generated
	r.giveRowIDs(len(bad))
	var unjudged []int
	if r.assignment.FirstID == 0 && r.converter.Judges(r.auto) { // the task only counts these rows, and runs again with their ids
		unjudged = generated
	}
	for _, i := range unjudged {
		bad[i] = new(convert.BadValue)
	}
	r.converter.CheckBatch(r.vectors, bad)
	for _, i := range unjudged {
		bad[i] = nil
	}
	if r.table.MayBeTooLarge(r.vectors) || memory.CheckImportedRow(r.table.MostRowSize(r.vectors)) != nil {
		if err := r.checkSizes(bad); err != nil {
			return err
		}
	}
	if err := r.checkPending(bad); err != nil || r.auto < 0 {
		return err
	}
	unsigned := r.recipe.Table.Columns[r.auto].Type.Unsigned
	for i, id := range r.vectors[r.auto].Ints {
		if _, made := slices.BinarySearch(generated, i); !made && bad[i] == nil && (id > 0 || unsigned) {
			r.result.MaxID = max(r.result.MaxID, uint64(id))
		}
	}
	return nil
}

// giveAutoIDs takes the ids that rows leave open from the task's block, in order, and lists those rows.
func (r *rows) giveAutoIDs(bad []*convert.BadValue) (generated []int) {
	if r.auto < 0 {
		return nil
	}
	v := &r.vectors[r.auto]
	for i := range v.Ints {
		if bad[i] == nil && v.IsNull(i) {
			v.Ints[i], generated = int64(r.assignment.FirstID+r.result.NeedIDs), append(generated, i)
			r.result.NeedIDs++
		}
	}
	v.Nulls = v.Nulls[:0]
	return generated
}
