package convert

import (
	"bytes"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/data/sqlvalue"
)

// doubted stands where an expression reads a file's text as a number, and no option gives the decimal separator.
// As a column would, it refuses a text with two readings, notes the conventions of the others, and reads a field that SQL cannot.
type doubted struct {
	sql.Expression
	t *transformer
	// to is what keeps the number: a column's type or a cast's.
	to      schema.Type
	sources []*column
	// field is as in respelt.
	field int
}

// sourcesOf returns the inputs and columns that a text is made of.
func (t *transformer) sourcesOf(origin sql.Expression) (sources []*column) {
	reads := sqltype.FieldsOf(t.session, origin)
	for _, col := range t.converter.all {
		if col.field != NoField && col.Type.Kind != schema.JSON && t.holdsText(col.position) && slices.Contains(reads, col.position) {
			sources = append(sources, col)
		}
	}
	return sources
}

func (t *transformer) doubt(result, origin sql.Expression, to sql.Type, field int) sql.Expression {
	d := &doubted{Expression: result, t: t, sources: t.sourcesOf(origin), field: field}
	var err error
	if d.to, err = sqltype.FromEngine(to); err != nil {
		d.to = schema.Type{Kind: schema.Float}
	}
	return d
}

func (d *doubted) Children() []sql.Expression { return []sql.Expression{d.Expression} }

func (d *doubted) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	changed := *d
	changed.Expression = children[0]
	return &changed, nil
}

func (d *doubted) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := d.Expression.Eval(ctx, row)
	if err != nil || value == nil {
		return nil, err
	}
	text, _ := sqlvalue.Scalar(value).(string)
	for _, col := range d.sources {
		written := d.t.writtenIn(col)
		if !bytes.ContainsAny(written, ".,") { // any point is the expression's own
			continue
		}
		from := &d.t.batch.Columns[col.field]
		field, n := format.Field{Text: []byte(text), Delimiter: from.Delimiter}, newNumerals(d.to, 0)
		_, err := n.read(&field)
		switch {
		case (err != nil || n.shown == format.PointOrThousands) && !hasThreeAfterPoint(written):
		case errors.Is(err, format.TwoNumbers):
			return nil, fault.New(fault.BadInput, "%s %v", quote(field.Text), err)
		case n.shown != 0 && from.Same == nil:
			d.t.converter.sight(col, n.shown, from, d.t.row)
		}
	}
	if d.field == NoField || d.t.batch == nil || d.t.isTyped(d.field) {
		return value, nil
	} else if _, isSQLs := LeadingNumeral(schema.Decimal, []byte(text)); isSQLs {
		return value, nil
	}
	n := newNumerals(d.to, 0)
	switch x, refusal := n.read(&format.Field{Text: []byte(text), Delimiter: d.t.batch.Columns[d.field].Delimiter}); {
	case refusal == nil:
		return x.inSQL(), nil
	case errors.Is(refusal, format.TwoNumbers), errors.Is(refusal, errComma):
		return nil, fault.New(fault.BadInput, "%s %v", quote([]byte(text)), refusal)
	}
	return value, nil
}

// writtenIn returns the text of a source in the row being evaluated, unless the file's format fixes its spelling.
func (t *transformer) writtenIn(col *column) []byte {
	if v := t.vectors[col.position].Value(t.row); !v.Null && t.batch != nil && !t.isTyped(col.field) {
		return v.Bytes
	}
	return nil
}

func hasThreeAfterPoint(text []byte) bool {
	for found := true; found; {
		_, text, found = bytes.Cut(text, []byte("."))
		if _, digits := leadingDigits(0, text); digits == thousandsDigits {
			return true
		}
	}
	return false
}

// withoutDoubts returns the expression for the shortcuts, and notes the sources that they must not pass over.
func (f *formula) withoutDoubts(e sql.Expression) (sql.Expression, error) {
	e, _, err := transform.Expr(f.session, e, func(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if d, ok := e.(*doubted); ok {
			f.doubted = append(f.doubted, d.sources...)
			return d.Expression, transform.NewTree, nil
		}
		return e, transform.SameTree, nil
	})
	return e, err
}

// raisesDoubt reports whether the row being evaluated may have two readings, or show a convention that is new.
func (f *formula) raisesDoubt() bool {
	for _, col := range f.doubted {
		if text := f.writtenIn(col); bytes.IndexByte(text, '.') >= 0 && (!col.hasSighted(format.DecimalPoint) || hasThreeAfterPoint(text)) {
			return true
		}
	}
	return false
}
