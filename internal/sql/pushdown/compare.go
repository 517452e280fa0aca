package pushdown

import (
	"bytes"
	"cmp"
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// int64Digits is how many digits of a decimal always fit codec.Value.Int.
const int64Digits = 18

// storedOrder compares values of a type as they are stored, or is nil if only the engine can compare them.
func storedOrder(t schema.Type) func(a, b *codec.Value) int {
	switch {
	case t.Kind == schema.Int && t.Unsigned:
		return func(a, b *codec.Value) int { return cmp.Compare(uint64(a.Int), uint64(b.Int)) }
	case t.Kind == schema.Int, t.Kind == schema.Decimal && t.Precision <= int64Digits, t.Kind.HasDate():
		return func(a, b *codec.Value) int { return cmp.Compare(a.Int, b.Int) }
	case t.Kind == schema.Text && t.Collation == "":
		return func(a, b *codec.Value) int { return bytes.Compare(a.Bytes, b.Bytes) }
	default:
		return nil
	}
}

// orderOf compares values of any type that are not NULL.
func orderOf(t schema.Type) func(a, b *codec.Value) int {
	if order := storedOrder(t); order != nil {
		return order
	}
	if t.Kind == schema.Text {
		return func(a, b *codec.Value) int {
			return bytes.Compare(codec.OrderKey(t.Collation, a.Bytes), codec.OrderKey(t.Collation, b.Bytes))
		}
	}
	engine := sqltype.ToEngine(t)
	return func(a, b *codec.Value) int {
		order, _ := engine.Compare(context.Background(), sqltype.Decode(t, *a), sqltype.Decode(t, *b)) // takes any values of its own type
		return order
	}
}

func isExactNumber(t schema.Type) bool { return t.Kind == schema.Int || t.Kind == schema.Decimal }

// outcomes says whether a comparison holds when its left side is less, equal and greater.
var outcomes = map[string][3]bool{
	"LessThan":           {true, false, false},
	"LessThanOrEqual":    {true, true, false},
	"Equals":             {false, true, false},
	"GreaterThanOrEqual": {false, true, true},
	"GreaterThan":        {false, false, true},
}

// storedTest checks the commonest condition, a column against a constant that it could
// hold or a pattern with only %, without the engine, which takes several times as long. It returns nil for any other.
func storedTest(ctx *sql.Context, t *schema.Table, condition Expr) func(row []codec.Value) bool {
	holds, ok := outcomes[condition.Op]
	if !ok && condition.Op != "Like" || !condition.Args[0].IsColumn() || condition.Args[1].Type == nil {
		return nil
	}
	position, literal := condition.Args[0].Column, condition.Args[1]
	column, given := t.Columns[position].Type, *literal.Type
	order, text := storedOrder(column), given.Kind == schema.Text && given.Collation == ""
	if condition.Op == "Like" {
		if order == nil || column.Kind != schema.Text || !text || bytes.ContainsAny(literal.Value.Bytes, `_\`) {
			return nil
		}
		parts := bytes.Split(literal.Value.Bytes, []byte("%"))
		return func(row []codec.Value) bool { return !row[position].Null && spansParts(row[position].Bytes, parts) }
	}
	alike := isExactNumber(column) && isExactNumber(given) || column.Kind == schema.Text && text || column.Kind.HasDate() && (text || given.Kind.HasDate())
	if order == nil || !alike {
		return nil
	}
	value := sqltype.Decode(given, *literal.Value)
	constant, err := sqltype.Convert(ctx, column, value)
	if err != nil {
		return nil
	}
	unchanged, err := expression.NewEquals(
		expression.NewLiteral(sqltype.Decode(column, constant), sqltype.ToEngine(column)),
		expression.NewLiteral(value, sqltype.ToEngine(given)),
	).Eval(ctx, nil)
	if err != nil || unchanged != true {
		return nil
	}
	return func(row []codec.Value) bool {
		return !row[position].Null && holds[order(&row[position], &constant)+1]
	}
}

// spansParts reports whether text is the parts in turn, with anything between them.
func spansParts(text []byte, parts [][]byte) bool {
	text, ok := bytes.CutPrefix(text, parts[0])
	if !ok || len(parts) == 1 {
		return ok && len(text) == 0
	}
	for _, part := range parts[1 : len(parts)-1] {
		if _, text, ok = bytes.Cut(text, part); !ok {
			return false
		}
	}
	return bytes.HasSuffix(text, parts[len(parts)-1])
}
