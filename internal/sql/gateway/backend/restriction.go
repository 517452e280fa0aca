package backend

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/executor"
)

// restriction is what a scan's conditions say about single columns. Every row that meets the conditions meets it too,
// so it can only spare work: the scan checks the conditions on all that it reads. The zero one says nothing.
type restriction struct {
	relation relation
	parts    []restriction // of allOf and anyOf
	position int           // of the column
	// The value is known before the table is read. With subquery set, it is any that this has in one of the subquery's rows.
	value    sql.Expression
	subquery *executor.Subquery
}

type relation int

const (
	allOf relation = iota
	anyOf
	equals
	equalsOrNull
	below
	atMost
	above
	atLeast
	startsWith
)

var mirrored = map[relation]relation{equals: equals, equalsOrNull: equalsOrNull, below: above, atMost: atLeast, above: below, atLeast: atMost}

// restrict reads a corrected condition, in which the engine's comparisons mean what they say.
func (s *Scan) restrict(ctx *sql.Context, condition sql.Expression) restriction {
	switch e := condition.(type) {
	case *expression.And:
		return restriction{relation: allOf, parts: []restriction{s.restrict(ctx, e.LeftChild), s.restrict(ctx, e.RightChild)}}
	case *expression.Or:
		return restriction{relation: anyOf, parts: []restriction{s.restrict(ctx, e.LeftChild), s.restrict(ctx, e.RightChild)}}
	case *expression.IsNull:
		return s.compared(ctx, e.Child, equalsOrNull, expression.NewLiteral(nil, types.Null))
	case *sqlexpr.Match:
		return s.like(ctx, e)
	case *executor.Subquery:
		return s.inSubquery(ctx, e)
	case *expression.InTuple, *expression.HashInTuple:
		var listed []restriction
		for _, element := range e.Children()[1].Children() {
			listed = append(listed, s.compared(ctx, e.Children()[0], equals, element))
		}
		if _, isList := e.Children()[1].(expression.Tuple); isList {
			return restriction{relation: anyOf, parts: listed}
		}
	case *expression.Equals:
		return s.compared(ctx, e.Left(), equals, e.Right())
	case *expression.NullSafeEquals:
		return s.compared(ctx, e.Left(), equalsOrNull, e.Right())
	case *expression.LessThan:
		return s.compared(ctx, e.Left(), below, e.Right())
	case *expression.LessThanOrEqual:
		return s.compared(ctx, e.Left(), atMost, e.Right())
	case *expression.GreaterThan:
		return s.compared(ctx, e.Left(), above, e.Right())
	case *expression.GreaterThanOrEqual:
		return s.compared(ctx, e.Left(), atLeast, e.Right())
	}
	return restriction{}
}

func (s *Scan) compared(ctx *sql.Context, left sql.Expression, how relation, right sql.Expression) restriction {
	lefts, _ := left.(expression.Tuple)
	if rights, _ := right.(expression.Tuple); how == equals && len(lefts) > 0 && len(lefts) == len(rights) {
		var r restriction
		for i := range lefts {
			r.parts = append(r.parts, s.compared(ctx, lefts[i], equals, rights[i]))
		}
		return r
	}
	if s.reads(right) {
		left, how, right = right, mirrored[how], left
	}
	if s.reads(right) {
		return restriction{}
	}
	return s.leaf(ctx, left, how, right)
}

// leaf restricts a column, if an index holds it in the order in which it is compared with the value.
func (s *Scan) leaf(ctx *sql.Context, column sql.Expression, how relation, value sql.Expression) restriction {
	column, collation := sqlexpr.Collated(column)
	value, _ = sqlexpr.Collated(value)
	var all restriction
	for _, position := range s.keyPositions(ctx, sqlexpr.Compared(ctx, column)) {
		all.parts = append(all.parts, s.ofColumn(ctx, position, collation, how, value))
	}
	if len(all.parts) == 1 {
		return all.parts[0]
	}
	return all
}

func (s *Scan) ofColumn(ctx *sql.Context, position int, collation string, how relation, value sql.Expression) restriction {
	var ok bool
	stored, typ, isEquality := s.Table.stored.Columns[position].Type, value.Type(ctx), how == equals || how == equalsOrNull
	isText := types.IsText(typ)
	switch stored.Kind {
	case schema.Int, schema.Decimal, schema.Float:
		ok = isExact(typ) || types.IsFloat(typ) || types.IsTextOnly(typ)
	case schema.Text, schema.Binary: // equal bytes are equal under any collation, and equal texts under its old weights
		ok = isText && (collation == stored.Weights() || isEquality && (collation == "" || collation == schema.Twin(stored.Collation)))
	case schema.Date, schema.DateTime, schema.Timestamp:
		ok = types.IsTime(typ) || types.IsTextOnly(typ)
	case schema.Year:
		ok = types.IsYear(typ) || types.IsInteger(typ)
	case schema.Enum:
		ok = isEquality && (types.IsTextOnly(typ) || typ.Equals(sqltype.ToEngine(stored)))
	case schema.Time:
		ok = types.IsTimespan(typ) || isEquality && types.IsTextOnly(typ)
	default:
		ok = false
	}
	if !ok && typ != types.Null {
		return restriction{}
	}
	return restriction{relation: how, position: position, value: value}
}

func isExact(t sql.Type) bool { return types.IsInteger(t) || types.IsDecimal(t) }

func (s *Scan) like(ctx *sql.Context, e *sqlexpr.Match) restriction {
	position, ok := s.position(e.LeftChild)
	pattern, isConstant := e.RightChild.(*expression.Literal)
	if escape, _ := e.Escape.(*expression.Literal); !ok || !isConstant || e.Escape != nil && (escape == nil || escape.Value() != `\`) {
		return restriction{}
	}
	prefix, _ := pattern.Value().(string)
	if wildcard := strings.IndexAny(prefix, `%_\`); wildcard >= 0 {
		prefix = prefix[:wildcard]
	}
	prefix = strings.TrimRight(prefix, " ") // which a key may have dropped
	if prefix == "" || !types.IsText(e.LeftChild.Type(ctx)) {
		return restriction{}
	}
	return restriction{relation: startsWith, position: position, value: expression.NewLiteral(prefix, types.LongText)}
}

func (s *Scan) inSubquery(ctx *sql.Context, in *executor.Subquery) (r restriction) {
	for i := 0; in.Constant && i < len(in.Keys.Outer); i++ {
		part := s.leaf(ctx, in.Keys.Outer[i], equals, in.Keys.Inner[i])
		part.subquery = in
		for n := range part.parts {
			part.parts[n].subquery = in
		}
		r.parts = append(r.parts, part)
	}
	return r
}

// shape is how far a restriction narrows one column.
type shape struct {
	narrowed bool
	// values is how many it can have, or 0 if that is not known. With exact, one value is one key.
	values int
	exact  bool
	// varies says that it depends on another table's row.
	varies bool
}

// subqueryValues is a guess at the length of an IN subquery.
const subqueryValues = 100

func (s *Scan) shape(ctx *sql.Context, r restriction, position int) (all shape) {
	switch {
	case r.relation == allOf:
		for _, part := range r.parts {
			if one := s.shape(ctx, part, position); !all.narrowed || one.values > 0 && (all.values == 0 || one.values < all.values) {
				all = one
			}
		}
	case r.relation == anyOf:
		shapes := make([]shape, len(r.parts))
		for i, part := range r.parts {
			shapes[i] = s.shape(ctx, part, position)
			all.values, all.varies = all.values+shapes[i].values, all.varies || shapes[i].varies
		}
		if slices.ContainsFunc(shapes, func(one shape) bool { return one.values == 0 }) {
			all.values = 0
		}
		all.narrowed = !slices.ContainsFunc(shapes, func(one shape) bool { return !one.narrowed })
	case r.position != position:
	case r.subquery != nil:
		return shape{narrowed: true, values: subqueryValues}
	default:
		all.narrowed, all.varies = true, len(executor.Slots(r.value)) > 0
		if r.relation == equals || r.relation == equalsOrNull {
			all.values, all.exact = 1, !s.Table.approximates(position, r.value.Type(ctx)) && !s.Table.isZoned(position)
		}
	}
	return all
}
