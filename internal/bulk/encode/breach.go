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
	// notNull is the column, in a batch, that a NOT NULL is about, and -1 for a CHECK.
	notNull int
}

// NewStrictBreach is NewBreach that leaves a CHECK to the engine. Loads judge it by the shortcuts, and a fault in those must not be repeated.
func NewStrictBreach(ctx context.Context, table *codec.Table, constraint schema.Constraint) (*Breach, error) {
	selection, err := NewSelection(ctx, table, constraint.Breaking())
	b := &Breach{Selection: selection, notNull: -1}
	if err == nil && constraint.NotNull && len(selection.matcher.Columns()) == 1 {
		b.notNull, _ = table.ColumnOf(selection.matcher.Columns()[0])
	}
	return b, err
}

// NewStoredBreach is NewStrictBreach for rows whose writers' time zones are not known.
func NewStoredBreach(ctx context.Context, table *codec.Table, constraint schema.Constraint) (*Breach, error) {
	b, err := NewStrictBreach(ctx, table, constraint)
	if zoned, _ := sqltype.DependsOnZone(table.Schema, constraint.BrokenBy.Expression); zoned && err == nil {
		err = b.matcher.ExcuseOtherZones(constraint)
	}
	return b, err
}

// NewBreach binds a constraint to the table.
func NewBreach(ctx context.Context, table *codec.Table, constraint schema.Constraint) (*Breach, error) {
	t, where := table.Schema, constraint.Breaking()
	b, err := NewStrictBreach(ctx, table, constraint)
	if err != nil || constraint.NotNull {
		return b, err
	}
	session, err := sqltype.NewSession(where.TimeZone, time.UnixMicro(where.Now), where.Connection)
	if err != nil {
		return nil, err
	}
	check, err := sqltype.BindCheck(session, t, constraint.Check, constraint.Revised)
	if err != nil {
		return nil, err
	}
	b.vectors = make([]*codec.Vector, len(t.Columns))
	reads := b.matcher.Columns()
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

// Count returns how many rows of a batch break the constraint. Unlike Find, it leaves the batch as it is.
func (b *Breach) Count(rows *columns.Batch) (broken int, err error) {
	if b.notNull >= 0 && rows.Columns[b.notNull].InAll() && b.isSurelySound(rows) { // a Backfiller takes a step for every column
		return 0, nil
	}
	err = b.backfiller.Each(b.ctx, rows, func(part *columns.Batch) error {
		if b.isSurelySound(part) {
			return nil
		} else if err := b.findOthers(part); err != nil {
			return err
		}
		broken += part.Len - len(b.others)
		return nil
	})
	return broken, err
}

// hasNoNull goes by lengths where it can, since a NULL is one byte.
func hasNoNull(c *columns.Column) bool {
	if columns.LensOf(c.Cells).Least > 1 {
		return !c.Absent()
	}
	for i := range c.Cells {
		if c.IsNull(i) {
			return false
		}
	}
	return true
}

func (b *Breach) isSurelySound(rows *columns.Batch) bool {
	if b.notNull >= 0 {
		return hasNoNull(&rows.Columns[b.notNull])
	}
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
