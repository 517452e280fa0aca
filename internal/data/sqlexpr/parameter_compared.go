package sqlexpr

import (
	"cmp"
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/data/sqlvalue"
)

// A compared parameter is a plain constant, so that an index can serve it. In the few places where MySQL tells the two apart,
// the planner says which constants it has built from parameters. Where it does not, a parameter's value gives it away.

type sentKey struct{}

// sent is a prepared statement with its values.
type sent struct {
	tree   sqlparser.SQLNode
	values []sqltypes.Value
	// placeOf, if set, returns the place among values of a constant that was built from a parameter.
	placeOf func(sql.Expression) (int, bool)
	// origin, if set, is as in EnumCheck.
	origin func(sql.Expression) sql.Expression
	// noBlobs has the calls behind columns that hand on none, so that each is followed once.
	noBlobs map[sql.Expression]bool
}

// WithParameters is for planning a prepared statement that has these values.
func WithParameters(ctx *sql.Context, tree sqlparser.SQLNode, values []sqltypes.Value) *sql.Context {
	if len(values) == 0 && ctx.Value(sentKey{}) == nil {
		return ctx
	}
	return ctx.WithContext(context.WithValue(ctx.Context, sentKey{}, sent{tree: tree, values: values}))
}

// WithPlaces lets parameters be told from constants that have their values.
func WithPlaces(ctx *sql.Context, placeOf func(sql.Expression) (int, bool)) *sql.Context {
	s, _ := ctx.Value(sentKey{}).(sent)
	if len(s.values) == 0 {
		return ctx
	}
	s.placeOf = placeOf
	return ctx.WithContext(context.WithValue(ctx.Context, sentKey{}, s))
}

// WithOrigins lets BLOB parameters be followed through aliases, derived tables and subqueries.
func WithOrigins(ctx *sql.Context, origin func(sql.Expression) sql.Expression) *sql.Context {
	s, _ := ctx.Value(sentKey{}).(sent)
	if !slices.ContainsFunc(s.values, func(v sqltypes.Value) bool { return v.Type() == sqltypes.Blob }) {
		return ctx
	}
	s.origin, s.noBlobs = origin, map[sql.Expression]bool{}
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
	newLeft, leftErr := s.beside(ctx, left, right)
	newRight, rightErr := s.beside(ctx, right, left)
	return newLeft, newRight, cmp.Or(leftErr, rightErr)
}

var errAmbiguousNumber = fault.NotSupported("comparing a date with a number that is none, and is both a parameter and a constant of this statement,")

func (s sent) beside(ctx *sql.Context, e, other sql.Expression) (sql.Expression, error) {
	literal, ok := e.(*expression.Literal)
	if !ok || !types.IsTime(other.Type(ctx)) || !isNumber(literal.Typ) || literal.Value() == nil || isZero(literal.Value()) {
		return e, nil
	} else if _, _, isDate := sqlvalue.ReadInstant(ctx, literal.Value()); isDate {
		return e, nil
	}
	number := sqlvalue.DoubleOf(nil, literal.Value())
	isNumeric := func(v sqltypes.Value) bool { return v.IsIntegral() || v.IsFloat() || v.Type() == sqltypes.Decimal }
	switch mayBe, isSure := s.gave(e, isNumeric, func(text string) bool { return sqlvalue.DoubleOf(nil, text) == number }); {
	case !mayBe:
		return e, nil
	case !isSure:
		return nil, errAmbiguousNumber
	}
	ctx.Warn(mysql.ERTruncatedWrongValue, "Incorrect datetime value: '%v'", literal.Value())
	return null, nil
}

func (s sent) isBlob(e sql.Expression) bool {
	if literal, ok := e.(*expression.Literal); ok {
		mayBe, _ := s.gave(e, spellsText, func(text string) bool { return literal.Value() == any(text) })
		return mayBe
	} else if c, ok := e.(*call); ok && c.hidden {
		return s.isBlob(c.args[0])
	}
	sources, _ := typeSources(e)
	if sources == nil && s.origin != nil {
		origin := s.origin(e)
		if isA[*call](origin) || isA[*arithmetic](origin) {
			s.noBlobs[origin] = s.noBlobs[origin] || !s.isBlob(origin)
			return !s.noBlobs[origin]
		}
		return origin != nil && s.isBlob(origin)
	}
	return slices.ContainsFunc(sources, s.isBlob)
}

// gave reports whether a constant may be a parameter of a kind. One that was converted after it was built has lost its place.
func (s sent) gave(e sql.Expression, isOfKind func(sqltypes.Value) bool, matches func(string) bool) (mayBe, isSure bool) {
	if s.placeOf != nil {
		if at, isParameter := s.placeOf(e); isParameter {
			return isOfKind(s.values[at]), true
		}
	}
	if !slices.ContainsFunc(s.values, func(v sqltypes.Value) bool { return isOfKind(v) && matches(v.ToString()) }) {
		return false, true
	}
	isWritten := sqltree.Contains(s.tree, func(node sqlparser.SQLNode) bool {
		constant, ok := node.(*sqlparser.SQLVal)
		return ok && constant.Type != sqlparser.ValArg && matches(string(constant.Val))
	})
	return !isWritten || s.placeOf == nil, !isWritten
}
