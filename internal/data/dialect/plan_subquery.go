package dialect

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
)

// correctInSubquery has both sides hashed alike. The engine would round the left one to the type of the right.
func correctInSubquery(ctx *sql.Context, in *plan.InSubquery) (sql.Expression, error) {
	subquery, ok := in.RightChild.(*plan.Subquery)
	if !ok {
		return in, nil
	}
	selecting := func(columns ...sql.Expression) *plan.Subquery {
		return subquery.WithQuery(plan.NewProject(ctx, columns, subquery.Query))
	}
	columns := columnsOf(ctx, subquery.Query)
	if parts, ok := in.LeftChild.(expression.Tuple); ok && len(parts) > 1 && len(parts) == len(columns) {
		parts = slices.Clone(parts)
		for i := range parts {
			left, right := hashedAlike(ctx, parts[i], columns[i])
			if l, r := left.Type(ctx), right.Type(ctx); l != types.Null && r != types.Null && family(l) != family(r) {
				return nil, fault.NotSupported("a row IN a subquery that compares %s with %s", l, r)
			}
			parts[i], columns[i] = quotedPart(ctx, left), quotedPart(ctx, right)
		}
		return rowIn(parts, selecting(columns...)), nil
	}
	if len(columns) != 1 {
		return in, nil
	}
	left, right := hashedAlike(ctx, in.LeftChild, columns[0])
	if same(left, in.LeftChild) && same(right, columns[0]) {
		return in, nil
	}
	return plan.NewInSubquery(ctx, left, selecting(right)), nil
}

func hashedAlike(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression) {
	l, r := left.Type(ctx), right.Type(ctx)
	switch collation := collationOf(ctx, left, right); {
	case collation != "":
		return collated(left, collation), collated(right, collation)
	case types.IsNumber(l) && types.IsNumber(r) && (types.IsDecimal(l) || !l.Equals(r)):
		return decimalKey(asDouble(ctx, left)), decimalKey(asDouble(ctx, right))
	case types.IsTime(l) && types.IsTime(r) && !l.Equals(r):
		return converted(left, types.DatetimeMaxPrecision), converted(right, types.DatetimeMaxPrecision)
	case types.IsJSON(l) || types.IsJSON(r):
		return jsonKey(ctx, left), jsonKey(ctx, right)
	default:
		return left, right
	}
}

// family is the same for types whose equal values are spelled alike, once they are hashedAlike.
func family(t sql.Type) sql.Type {
	switch {
	case types.IsText(t), types.IsEnum(t):
		return types.LongText
	case types.IsNumber(t):
		return types.Int64
	case types.IsTime(t):
		return types.Datetime
	default:
		return t
	}
}

// quotedPart gives a value as text that ends where it seems to.
func quotedPart(ctx *sql.Context, e sql.Expression) sql.Expression {
	return wrap("spelled", asText(ctx, e), types.LongText, func(ctx *sql.Context, value any) (any, error) {
		if types.IsText(e.Type(ctx)) { // which need not be UTF-8
			return fmt.Sprintf("%q", value), nil
		}
		text, err := stringOf(ctx, value)
		return fmt.Sprintf("%q", text), err
	})
}

// rowIn is (a, b) IN (SELECT ...) for quoted parts. The engine's own fails on text, and takes a NULL part for a mismatch.
func rowIn(parts expression.Tuple, subquery *plan.Subquery) sql.Expression {
	var found *rowSet
	choose := func(ctx *sql.Context, row sql.Row, args []sql.Expression) (any, error) {
		if subquery := args[1].(*plan.Subquery); found == nil || !subquery.CanCacheResults() {
			all, err := subquery.EvalMultiple(ctx, row)
			if err != nil {
				return nil, err
			}
			found = newRowSet(all)
		}
		sought, err := args[0].Eval(ctx, row)
		if err != nil {
			return nil, err
		}
		return found.has(sought.([]any)), nil
	}
	return &call{name: "row_in", args: []sql.Expression{parts, subquery}, typ: types.Boolean, choose: choose}
}

// rowSet holds rows of quoted parts. Only those without a NULL can be hashed.
type rowSet struct {
	whole        map[string]bool
	all, partial []any
}

func newRowSet(all []any) *rowSet {
	s := &rowSet{whole: map[string]bool{}, all: all}
	for _, row := range all {
		if parts := row.([]any); slices.Contains(parts, nil) {
			s.partial = append(s.partial, row)
		} else {
			s.whole[fmt.Sprint(parts...)] = true
		}
	}
	return s
}

// has is TRUE, FALSE, or NULL if a row differs from the sought one only where either has a NULL.
func (s *rowSet) has(sought []any) any {
	candidates := s.partial
	if slices.Contains(sought, nil) {
		candidates = s.all
	} else if s.whole[fmt.Sprint(sought...)] {
		return true
	}
	mayEqual := func(a, b any) bool { return a == nil || b == nil || a == b }
	if slices.ContainsFunc(candidates, func(row any) bool { return slices.EqualFunc(row.([]any), sought, mayEqual) }) {
		return nil
	}
	return false
}
