package codec

import (
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/columns"
)

// Backfiller gives stored rows the columns that were added after they were written. It belongs to one goroutine.
type Backfiller struct {
	// Proves fails a row that has no value for a pending generated column. Otherwise that value is NULL.
	Proves bool

	table     *Table
	generator *Generator
	want      []bool
	made      []columns.Scratch
	part      columns.Batch
}

// NewBackfiller returns one for the columns that want marks, or for all if it is nil.
func (c *Table) NewBackfiller(want []bool) *Backfiller {
	return &Backfiller{
		table: c, generator: c.NewGenerator(), want: c.withSources(want), made: make([]columns.Scratch, len(c.stored)),
	}
}

// Each completes a batch in parts, since it was cut by its stored size, and each row gets a copy of defaults that may be long.
func (b *Backfiller) Each(ctx context.Context, rows *columns.Batch, visit func(*columns.Batch) error) error {
	const partBytes = 256 << 10
	added := 0
	for k := range b.table.stored {
		if b.lacks(rows, k) {
			added += b.table.addedBy(&b.table.stored[k])
		}
	}
	step := max(partBytes/max(added, 1), 1)
	for from := 0; from < rows.Len; from += step {
		rows.Slice(&b.part, from, min(from+step, rows.Len))
		if err := b.Fill(ctx, &b.part); err != nil {
			return err
		}
		if err := visit(&b.part); err != nil {
			return err
		}
	}
	return nil
}

func (b *Backfiller) lacks(rows *columns.Batch, stored int) bool {
	return (b.want == nil || b.want[b.table.stored[stored].position]) && !rows.Payload()[stored].InAll()
}

// Fill completes a whole batch, until the next call. It is for short columns, such as an index has.
func (b *Backfiller) Fill(ctx context.Context, rows *columns.Batch) error {
	if b.generator != nil {
		b.generator.begin(rows.Len)
	}
	for _, generated := range []bool{false, true} { // one statement may add a generated column before one that it reads
		for k := range b.table.stored {
			if b.table.stored[k].generated != generated || !b.lacks(rows, k) {
				continue
			}
			if err := b.fill(ctx, rows, k); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *Backfiller) fill(ctx context.Context, rows *columns.Batch, stored int) error {
	f, c, made := &b.table.stored[stored], &rows.Payload()[stored], &b.made[stored]
	if f.generated {
		b.generator.read(rows, f)
	}
	made.Reset()
	for i := range rows.Len {
		text := c.AppendField(made.Text, i)
		switch {
		case len(text) > len(made.Text):
		case f.generated && ctx.Err() != nil:
			return ctx.Err()
		case f.generated:
			if failure := b.generator.evaluate(f.position, i); failure != nil && (b.Proves || !failure.Pending) {
				return b.inRow(failure, rows, i)
			}
			text = f.appendValue(made.Text, &b.generator.value)
		default:
			text = append(made.Text, f.absent...)
		}
		made.Add(text)
	}
	*c = made.Column(c.Field)
	return nil
}

// addedBy is about how many bytes a column adds to a row that lacks it.
func (c *Table) addedBy(f *field) int {
	if !f.generated {
		return len(f.absent)
	}
	const guess = 16 << 10
	if column := c.Schema.Columns[f.position]; !column.IsKeyExpression() {
		return int(min(column.Type.Length, guess))
	}
	return 0
}

// inRow names the row for which an expression has failed, if its key has been read.
func (b *Backfiller) inRow(failure *GenerateError, rows *columns.Batch, row int) error {
	which := "a stored row"
	isUnread := func(f *field) bool { return f.form == formRowID || f.lossy() && b.want != nil && !b.want[f.position] }
	if !slices.ContainsFunc(b.table.indexes[0].fields, isUnread) {
		which = "the row with primary key " + b.table.DescribePrimaryOf(rows, row)
	}
	return fault.AboutStored(fault.New(fault.BadInput, "in %s %w", which, failure).WithCode(failure.Code()))
}
