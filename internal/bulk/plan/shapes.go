package plan

import (
	"slices"
	"strings"
)

// Shapes stand for what an import takes of a file's rows, beside its WHERE: the first for this one, and the others for
// those that take all that it does. A column that the table gains counts only if fields were left out for lack of one.
func (r *Recipe) Shapes() (shapes []uint64, _ error) {
	set, _, err := r.sets()
	if err != nil {
		return nil, err
	}
	var list, only []string
	if r.Transform != nil && r.Transform.List != nil {
		list = r.Transform.List
	} else if r.Options.Dialect.NoHeader {
		list = namesOf(r.Table, r.Columns)
	}
	if r.Options.Dialect.IgnoreUnknownColumns {
		only = slices.Sorted(slices.Values(namesOf(r.Table, r.Columns)))
	}
	for _, skips := range []bool{r.Options.OnDuplicate == Skip, false} {
		for _, columns := range [][]string{only, nil} {
			shape, err := hashOf([]any{set, strings.ToLower(strings.Join(list, "\x00")), strings.ToLower(strings.Join(columns, "\x00")), skips})
			if err != nil {
				return nil, err
			}
			shapes = append(shapes, shape)
		}
	}
	return shapes, nil
}
