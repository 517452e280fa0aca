package sqlexpr

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// WithFixedCollation has the texts that e makes of constants and numbers keep the collation that they have under ctx, as
// a view's must. They would otherwise take that of whichever connection corrects, sends or evaluates e.
// A constant beside anything but constants stays plain, so that an index can serve it. So does a lone one, unless isResult.
func WithFixedCollation(ctx *sql.Context, e sql.Expression, isResult bool) (sql.Expression, error) {
	if isResult && isA[*expression.Literal](e) {
		return fixed(ctx, e), nil
	}
	e, _, err := transform.Expr(ctx, e, func(ctx *sql.Context, part sql.Expression) (_ sql.Expression, _ transform.TreeIdentity, err error) {
		c, isCall := part.(*call)
		operands := slices.Clone(part.Children())
		switch {
		case isA[expression.Tuple](part) && isComputed(part): // its constants may meet only another row's
			return expression.Tuple(mapped(ctx, operands, fixed)), transform.NewTree, nil
		case len(operands) == 0 || isCall && c.hidden || !IsValue(part):
			return part, transform.SameTree, nil
		case isCall && strings.HasPrefix(c.name, "regexp_"): // it goes by the operands that it was made from
			operands[0] = fixed(ctx, operands[0])
			part, err = functions()[c.name](ctx, operands)
		case len(operands) > 1 && !slices.ContainsFunc(operands, isComputed):
			part, err = part.WithChildren(ctx, mapped(ctx, operands, fixed)...)
		}
		if err != nil {
			return nil, transform.SameTree, err
		}
		return fixed(ctx, part), transform.NewTree, nil
	})
	return e, err
}

// isComputed is false for a constant, and for a row or a list of them.
func isComputed(e sql.Expression) bool {
	if row, is := e.(expression.Tuple); is {
		return slices.ContainsFunc(row, isComputed)
	}
	return !isA[*expression.Literal](unconverted(e))
}

// fixed leaves all but text that has no column's collation.
func fixed(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !IsValue(e) || !isText(e.Type(ctx)) {
		return e
	} else if _, rank := coercibility(ctx, []sql.Expression{e}); rank <= columnCoercibility {
		return e
	}
	return Like(ctx, e, e)
}
