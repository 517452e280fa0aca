package encode

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/kernel"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// Breach finds the stored rows that break a constraint. Nearly all rows keep to it, so a batch that shortcuts show
// to be sound never reaches the engine. It belongs to one goroutine.
type Breach struct {
	*Selection
	// Either shortcut may be nil. Both evaluate the CHECK itself.
	kernel  *kernel.Kernel
	passes  sqltype.Test
	vectors []*codec.Vector
}

// NewBreach binds a constraint to the table.
func NewBreach(ctx context.Context, table *codec.Table, constraint schema.Constraint) (*Breach, error) {
	t, where := table.Schema, constraint.Breaking()
	selection, err := NewSelection(ctx, table, where)
	if err != nil || constraint.NotNull {
		return &Breach{Selection: selection}, err
	}
	session, err := sqltype.NewSession(where.TimeZone, time.UnixMicro(where.Now), where.Connection)
	if err != nil {
		return nil, err
	}
	check, err := sqltype.BindCondition(session, t, constraint.Check)
	if err != nil {
		return nil, err
	}
	b := &Breach{Selection: selection, vectors: make([]*codec.Vector, len(t.Columns))}
	reads := selection.matcher.Columns()
	for _, position := range reads {
		b.vectors[position] = new(codec.Vector)
	}
	if !slices.ContainsFunc(reads, func(position int) bool { return t.Columns[position].Type.Kind == schema.Timestamp }) {
		b.kernel, b.passes = kernel.Compile(session, check, b.vectors), sqltype.StoredTest(session, t, check)
	}
	return b, nil
}

// Find calls found with the rows of a batch that break the constraint, if any do.
func (b *Breach) Find(rows *columns.Batch, found func(broken *columns.Batch) error) error {
	return b.backfiller.Each(b.ctx, rows, func(part *columns.Batch) error {
		if b.isSurelySound(part) {
			return nil
		}
		if err := b.narrow(part); err != nil {
			return err
		} else if part.Len > 0 {
			return found(part)
		}
		return nil
	})
}

func (b *Breach) isSurelySound(rows *columns.Batch) bool {
	if b.kernel != nil {
		for _, position := range b.matcher.Columns() {
			b.table.ReadVector(b.vectors[position], rows, position)
		}
	}
	for i := range rows.Len {
		if !b.kernelPasses(i) && (b.passes == nil || !b.passes(b.reader.Read(rows, i))) {
			return false
		}
	}
	return true
}

// kernelPasses takes NULL for sound, as a CHECK does.
func (b *Breach) kernelPasses(row int) bool {
	if b.kernel == nil || b.kernel.Kind != kernel.Exact {
		return false
	}
	status := b.kernel.Eval(row)
	return status == kernel.Null || status == kernel.Known && b.kernel.Digits != 0
}
