package sqlexpr

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/data/sqlvalue"
)

// A compared parameter is a plain constant, so that an index can serve it. In the few places where MySQL tells the two apart, its value gives it away.

type sentKey struct{}

// sent is a prepared statement with its values.
type sent struct {
	tree   sqlparser.SQLNode
	values []sqltypes.Value
	// origin, if set, is as in EnumCheck.
	origin func(sql.Expression) sql.Expression
}

// WithParameters is for planning a prepared statement that has these values.
func WithParameters(ctx *sql.Context, tree sqlparser.SQLNode, values []sqltypes.Value) *sql.Context {
	if len(values) == 0 && ctx.Value(sentKey{}) == nil {
		return ctx
	}
	return ctx.WithContext(context.WithValue(ctx.Context, sentKey{}, sent{tree: tree, values: values}))
}

// WithOrigins lets BLOB parameters be followed through aliases, derived tables and subqueries.
func WithOrigins(ctx *sql.Context, origin func(sql.Expression) sql.Expression) *sql.Context {
	s, _ := ctx.Value(sentKey{}).(sent)
	if !slices.ContainsFunc(s.values, func(v sqltypes.Value) bool { return v.Type() == sqltypes.Blob }) {
		return ctx
	}
	s.origin = origin
	return ctx.WithContext(context.WithValue(ctx.Context, sentKey{}, s))
}

// compareParameters refuses a BLOB beside JSON, which MySQL takes for bytes. Beside a date, it makes NULL of a number that is none.
func compareParameters(ctx *sql.Context, comparison sql.Expression) (sql.Expression, error) {
	s, _ := ctx.Value(sentKey{}).(sent)
	if len(s.values) == 0 {
		return comparison, nil
	}
	sides := comparison.Children()
	compared := slices.Clone(sides)
	for i := 1; i < len(sides); i++ {
		var err error
		if list, ok := sides[i].(expression.Tuple); ok && isA[*expression.InTuple](comparison) {
			items := slices.Clone(list)
			for n := 0; n < len(items) && err == nil; n++ {
				compared[0], items[n], err = s.pair(ctx, compared[0], items[n])
			}
			compared[i] = items
		} else {
			compared[0], compared[i], err = s.pair(ctx, compared[0], sides[i])
		}
		if err != nil {
			return nil, err
		}
	}
	return comparison.WithChildren(ctx, compared...)
}

// pair takes rows apart.
func (s sent) pair(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression, err error) {
	l, isRow := left.(expression.Tuple)
	if r, ok := right.(expression.Tuple); ok && isRow && len(l) == len(r) {
		l, r = slices.Clone(l), slices.Clone(r)
		for i := 0; i < len(l) && err == nil; i++ {
			l[i], r[i], err = s.pair(ctx, l[i], r[i])
		}
		return l, r, err
	}
	if types.IsJSON(left.Type(ctx)) && s.isBlob(right) || types.IsJSON(right.Type(ctx)) && s.isBlob(left) {
		return nil, nil, errAmbiguousBlob
	}
	return s.beside(ctx, left, right), s.beside(ctx, right, left), nil
}

func (s sent) beside(ctx *sql.Context, e, other sql.Expression) sql.Expression {
	literal, ok := e.(*expression.Literal)
	if !ok || !types.IsTime(other.Type(ctx)) || !isNumber(literal.Typ) || literal.Value() == nil || isZero(literal.Value()) {
		return e
	} else if _, _, isDate := sqlvalue.ReadInstant(ctx, literal.Value()); isDate {
		return e
	}
	number := sqlvalue.DoubleOf(nil, literal.Value())
	isNumeric := func(v sqltypes.Value) bool { return v.IsIntegral() || v.IsFloat() || v.Type() == sqltypes.Decimal }
	if !s.gave(isNumeric, func(text string) bool { return sqlvalue.DoubleOf(nil, text) == number }) {
		return e
	}
	ctx.Warn(mysql.ERTruncatedWrongValue, "Incorrect datetime value: '%v'", literal.Value())
	return null
}

func (s sent) isBlob(e sql.Expression) bool {
	if literal, ok := e.(*expression.Literal); ok {
		return s.gave(spellsText, func(text string) bool { return literal.Value() == any(text) })
	} else if c, ok := e.(*call); ok && c.hidden {
		return s.isBlob(c.args[0])
	}
	sources, _ := typeSources(e)
	if sources == nil && s.origin != nil {
		origin := s.origin(e)
		return origin != nil && s.isBlob(origin)
	}
	return slices.ContainsFunc(sources, s.isBlob)
}

// gave reports whether a parameter of a kind has a value that none of the statement's constants has.
func (s sent) gave(isOfKind func(sqltypes.Value) bool, matches func(string) bool) bool {
	return slices.ContainsFunc(s.values, func(v sqltypes.Value) bool { return isOfKind(v) && matches(v.ToString()) }) &&
		!sqltree.Contains(s.tree, func(node sqlparser.SQLNode) bool {
			constant, ok := node.(*sqlparser.SQLVal)
			return ok && constant.Type != sqlparser.ValArg && matches(string(constant.Val))
		})
}
