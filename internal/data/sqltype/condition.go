package sqltype

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
)

// int64Digits is how many digits of a decimal always fit codec.Value.Int.
const int64Digits = 18

// StoredOrder compares values of a type as they are stored, or is nil if only the engine can compare them.
func StoredOrder(t schema.Type) func(a, b *codec.Value) int {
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

func isExactNumber(t schema.Type) bool { return t.Kind == schema.Int || t.Kind == schema.Decimal }

// Test reports whether a condition is TRUE of a stored row, and so neither FALSE nor NULL.
type Test func(row []codec.Value) bool

// StoredTest checks the commonest conditions without the engine, which takes many times as long: a column against
// one of its type, a constant that it could hold or a pattern with only %. It returns nil for any other.
// The condition's fields are indexed like t.Columns, and it takes a TIMESTAMP as UTC.
func StoredTest(ctx *sql.Context, t *schema.Table, condition sql.Expression) Test {
	return tester{ctx, t}.test(condition)
}

type tester struct {
	ctx   *sql.Context
	table *schema.Table
}

// outcomes says whether a comparison holds when its left side is less, equal and greater.
type outcomes [3]bool

var (
	less     = outcomes{true, false, false}
	atMost   = outcomes{true, true, false}
	equal    = outcomes{false, true, false}
	atLeast  = outcomes{false, true, true}
	greater  = outcomes{false, false, true}
	notEqual = outcomes{true, false, true}
)

func (t tester) test(condition sql.Expression) Test {
	switch e := condition.(type) {
	case *expression.And:
		return both(t.test(e.LeftChild), t.test(e.RightChild))
	case *expression.Or:
		return anyOf(t.test(e.LeftChild), t.test(e.RightChild))
	case *expression.Between:
		return both(t.compare(e.Val, e.Lower, atLeast), t.compare(e.Val, e.Upper, atMost))
	case *expression.LessThan:
		return t.compare(e.Left(), e.Right(), less)
	case *expression.LessThanOrEqual:
		return t.compare(e.Left(), e.Right(), atMost)
	case *expression.Equals:
		return t.compare(e.Left(), e.Right(), equal)
	case *expression.GreaterThanOrEqual:
		return t.compare(e.Left(), e.Right(), atLeast)
	case *expression.GreaterThan:
		return t.compare(e.Left(), e.Right(), greater)
	case *expression.Not:
		if equals, ok := e.Child.(*expression.Equals); ok {
			return t.compare(equals.Left(), equals.Right(), notEqual)
		}
	case *expression.IsTrue:
		if e.String() == expression.NewIsTrue(e.Child).String() { // only its text tells it from IS FALSE
			return t.test(e.Child)
		}
	case *expression.IsNull:
		if field, ok := e.Child.(*expression.GetField); ok {
			return func(row []codec.Value) bool { return row[field.Index()].Null }
		}
	case *expression.InTuple:
		return t.in(e)
	case *expression.HashInTuple:
		if len(e.Right().Children()) <= shortList {
			return t.in(e)
		}
	case *sqlexpr.Match:
		if e.Escape == nil {
			return t.like(e.LeftChild, e.RightChild)
		}
	}
	return nil
}

// shortList is how many constants are quicker to try in turn than the engine's hash of one value.
const shortList = 32

func (t tester) in(e expression.Comparer) Test {
	list, _ := e.Right().(expression.Tuple)
	tests := make([]Test, len(list))
	for i, element := range list {
		tests[i] = t.compare(e.Left(), element, equal)
	}
	return anyOf(tests...)
}

func both(a, b Test) Test {
	if a == nil || b == nil {
		return nil
	}
	return func(row []codec.Value) bool { return a(row) && b(row) }
}

func anyOf(tests ...Test) Test {
	if len(tests) == 0 || slices.ContainsFunc(tests, func(test Test) bool { return test == nil }) {
		return nil
	}
	return func(row []codec.Value) bool {
		return slices.ContainsFunc(tests, func(test Test) bool { return test(row) })
	}
}

// column returns the position and type of e, if it is a column with a StoredOrder.
func (t tester) column(e sql.Expression) (position int, typ schema.Type, ok bool) {
	field, ok := e.(*expression.GetField)
	if !ok {
		return 0, typ, false
	}
	typ = t.table.Columns[field.Index()].Type
	return field.Index(), typ, StoredOrder(typ) != nil
}

func (t tester) compare(left, right sql.Expression, holds outcomes) Test {
	if _, isConstant := left.(*expression.Literal); isConstant { // as the lower bound of BETWEEN is
		left, right, holds = right, left, outcomes{holds[2], holds[1], holds[0]}
	}
	position, typ, ok := t.column(left)
	if !ok {
		return nil
	}
	order := StoredOrder(typ)
	if other, otherType, ok := t.column(right); ok && ToEngine(typ).Equals(ToEngine(otherType)) {
		return func(row []codec.Value) bool {
			return !row[position].Null && !row[other].Null && holds[order(&row[position], &row[other])+1]
		}
	}
	constant, ok := t.constant(right, typ)
	if !ok {
		return nil
	}
	return func(row []codec.Value) bool {
		return !row[position].Null && holds[order(&row[position], &constant)+1]
	}
}

// constant returns e as a value of the column's type, if it is a literal that this leaves unchanged.
func (t tester) constant(e sql.Expression, column schema.Type) (v codec.Value, ok bool) {
	literal, given, ok := literalOf(e)
	text := given.Kind == schema.Text && given.Collation == ""
	alike := isExactNumber(column) && isExactNumber(given) || column.Kind == schema.Text && text || column.Kind.HasDate() && (text || given.Kind.HasDate())
	if !ok || !alike {
		return v, false
	}
	v, err := Convert(t.ctx, column, literal.Value())
	if err != nil {
		return v, false
	}
	unchanged, err := expression.NewEquals(expression.NewLiteral(Decode(column, v), ToEngine(column)), literal).Eval(t.ctx, nil)
	return v, err == nil && unchanged == true
}

func literalOf(e sql.Expression) (_ *expression.Literal, _ schema.Type, ok bool) {
	literal, ok := e.(*expression.Literal)
	if !ok || literal.Value() == nil {
		return nil, schema.Type{}, false
	}
	typ, err := FromEngine(literal.Typ)
	return literal, typ, err == nil
}

func (t tester) like(left, right sql.Expression) Test {
	position, typ, isColumn := t.column(left)
	literal, given, isLiteral := literalOf(right)
	if !isColumn || !isLiteral || typ.Kind != schema.Text || given.Kind != schema.Text || given.Collation != "" {
		return nil
	}
	pattern, err := Encode(t.ctx, given, literal.Value())
	matches := PlainPattern(pattern.Bytes)
	if err != nil || matches == nil {
		return nil
	}
	return func(row []codec.Value) bool { return !row[position].Null && matches(row[position].Bytes) }
}

// PlainPattern returns LIKE under the default collation, or nil if the pattern has anything special but %.
func PlainPattern(pattern []byte) func(text []byte) bool {
	if bytes.ContainsAny(pattern, `_\`) {
		return nil
	}
	parts := bytes.Split(pattern, []byte("%"))
	return func(text []byte) bool { return spansParts(text, parts) }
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
