package plan

import (
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// A large UPDATE or INSERT ... SELECT is a copy of the rows that meet a condition, through the statement's SET.
// An UPDATE copies them into their own table, and removes them by the same condition.

// Selection plans such a statement. CopyFrom must follow, as for Copy.
func Selection(spec Spec, t *schema.Table, origin mvcc.Timestamp) (*Plan, error) {
	recipe, err := NewRecipe(spec, t, time.UnixMicro(spec.Selects.Now))
	recipe.Origin = origin
	return Copy(recipe), err
}

// selectFrom is ReadFrom for such a statement. An INSERT takes only what its expressions read, whatever the names.
func (r *Recipe) selectFrom(spec Spec, source *schema.Table, at mvcc.Timestamp) error {
	if _, err := sqltype.NewMatcher(source, *spec.Selects); err != nil {
		return err
	}
	from := CopyRows{Table: source, At: at, Where: spec.Selects, Updates: spec.Removes != nil}
	if r.Columns = nil; from.Updates {
		r.Columns = slices.Clone(r.Table.Visible)
	}
	for _, f := range r.fields() {
		position, found := source.Column(f.name)
		if !found {
			return fault.New(fault.BadInput, "Unknown column '%s' in 'field list'", f.name).WithCode(1054)
		}
		from.Columns = append(from.Columns, position)
	}
	r.Input.Kind = from
	converter, err := r.Converter()
	if err != nil {
		return err
	}
	return converter.CheckDefaults()
}

// required is the condition that the load's new rows must meet. Those of an UPDATE may leave theirs.
func (r *Recipe) required() *schema.Condition {
	if r.Removes == nil || r.updates() {
		return nil
	}
	required := *r.Removes
	required.Line = 0 // they have no ticket yet
	return &required
}

func (r *Recipe) updates() bool {
	from := r.Source()
	return from != nil && from.Updates
}
