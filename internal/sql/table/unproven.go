package table

import (
	"context"
	"sync"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// unproven applies the constraints that a running migration adds to a table.
type unproven struct {
	table    *schema.Table
	codec    *codec.Table
	breaking []*sqltype.Matcher
	row      []codec.Value
}

// unprovens keeps some, as removals does.
var unprovens sync.Pool

// checkUnproven refuses a row that breaks one of those. The migration may fail, so the write is only told to wait.
func checkUnproven(t *schema.Table, row Record) (err error) {
	if t.Unproven == nil {
		return nil
	}
	u, _ := unprovens.Get().(*unproven)
	if u == nil || u.table != t {
		if u, err = bindUnproven(t); err != nil {
			return err
		}
	}
	defer unprovens.Put(u)
	// Decoding gives the columns that the migration adds their values.
	if err := u.codec.DecodeRow(u.row, row.Key, row.Value, nil); err != nil {
		return err
	}
	for i, breaking := range u.breaking {
		if breaks, err := breaking.Matches(u.row); breaks || err != nil {
			return fault.New(fault.Conflict, "the row breaks the %s, which is being added to table %s", t.Unproven.Constraints[i], t.Name)
		}
	}
	return nil
}

func bindUnproven(t *schema.Table) (*unproven, error) {
	constrained := t.AsConstrained()
	u := &unproven{table: t, codec: codec.New(constrained), row: make([]codec.Value, len(t.Columns))}
	for _, constraint := range t.Unproven.Constraints {
		breaking, err := sqltype.NewMatcher(constrained, constraint.Breaking())
		if err != nil {
			return nil, err
		}
		u.breaking = append(u.breaking, breaking)
	}
	return u, nil
}

// Generate sets a new row's generated columns. It must come before the row is given to any other method.
func (w *Writer) Generate(ctx context.Context, row []codec.Value) error {
	switch failure := w.Codec.Generate(row); {
	case failure == nil:
		return nil
	case failure.Pending:
		return w.refusedByUnfinished(ctx, fault.New(fault.Conflict, "%v; it is being added to table %s", failure, w.Codec.Schema.Name))
	default:
		return fault.New(fault.BadInput, "%v", failure).WithCode(failure.Code())
	}
}
