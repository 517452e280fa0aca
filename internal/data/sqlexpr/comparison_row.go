package sqlexpr

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// rows returns both sides' parts, if they are rows of the same length such as (a, b) and (1, 2).
func rows(left, right sql.Expression) (lefts, rights expression.Tuple, ok bool) {
	lefts, _ = left.(expression.Tuple)
	rights, _ = right.(expression.Tuple)
	return lefts, rights, len(lefts) > 1 && len(lefts) == len(rights)
}

// equal is = as MySQL has it, for values or for rows.
func equal(ctx *sql.Context, left, right sql.Expression) sql.Expression {
	return tied(ctx, left, right, forEquality)
}

// tied holds if a comparison for the given purpose cannot tell two values or rows apart.
func tied(ctx *sql.Context, left, right sql.Expression, use purpose) sql.Expression {
	return byParts(left, right, func(l, r sql.Expression) sql.Expression { return expression.NewEquals(operands(ctx, l, r, use)) })
}

// byParts holds if compare does for two values, or for all the parts of two rows.
func byParts(left, right sql.Expression, compare func(l, r sql.Expression) sql.Expression) sql.Expression {
	lefts, rights, ok := rows(left, right)
	if !ok {
		return compare(left, right)
	}
	parts := make([]sql.Expression, len(lefts))
	for i := range parts {
		parts[i] = byParts(lefts[i], rights[i], compare)
	}
	return expression.JoinAnd(parts...)
}

// compareRows spells a comparison of rows part by part, which the nodes can check too. It returns nil for any other.
// The engine would order an ENUM by its number, and look past a NULL that leaves the order open.
func compareRows(ctx *sql.Context, e expression.Comparer) sql.Expression {
	lefts, rights, ok := rows(e.Left(), e.Right())
	if !ok {
		return nil
	}
	var orEqual bool
	switch e.(type) {
	case *expression.Equals:
		return equal(ctx, lefts, rights)
	case *expression.NullSafeEquals:
		return byParts(lefts, rights, func(l, r sql.Expression) sql.Expression {
			return expression.NewNullSafeEquals(operands(ctx, l, r, forEquality))
		})
	case *expression.LessThan:
	case *expression.LessThanOrEqual:
		orEqual = true
	case *expression.GreaterThan:
		lefts, rights = rights, lefts
	case *expression.GreaterThanOrEqual:
		lefts, rights, orEqual = rights, lefts, true
	default:
		return nil
	}
	lefts, rights = slices.Clone(lefts), slices.Clone(rights)
	for i := range lefts {
		lefts[i], rights[i] = timeAsText(ctx, lefts[i], rights[i]), timeAsText(ctx, rights[i], lefts[i])
	}
	return before(ctx, lefts, rights, orEqual)
}

// timeAsText is for a part of a row that < or > compares. There MySQL orders a TIME against a string as text.
func timeAsText(ctx *sql.Context, e, other sql.Expression) sql.Expression {
	if types.IsTimespan(e.Type(ctx)) && isString(other.Type(ctx)) {
		return scaleText(ctx, asText(ctx, e).(*call))
	}
	return e
}

// before is < or <=, for values or for rows.
func before(ctx *sql.Context, left, right sql.Expression, orEqual bool) sql.Expression {
	if lefts, rights, ok := rows(left, right); ok {
		last := len(lefts) - 1
		spelled := before(ctx, lefts[last], rights[last], orEqual)
		for i := last - 1; i >= 0; i-- {
			spelled = expression.NewOr(before(ctx, lefts[i], rights[i], false), expression.NewAnd(tied(ctx, lefts[i], rights[i], forOrder), spelled))
		}
		return spelled
	}
	if comparesLabels(ctx, expression.NewLessThan(left, right)) {
		left, right = asText(ctx, left), asText(ctx, right)
	}
	if orEqual {
		return expression.NewLessThanOrEqual(operands(ctx, left, right, forOrder))
	}
	return expression.NewLessThan(operands(ctx, left, right, forOrder))
}

// listableRows is listable for a row. The engine would also take a NULL part for a mismatch.
func listableRows(ctx *sql.Context, parts, list expression.Tuple) bool {
	for i, part := range parts {
		var column expression.Tuple
		for _, element := range list {
			_, row, ok := rows(parts, element)
			if !ok {
				return true // the engine refuses it
			}
			column = append(column, row[i])
		}
		typ := part.Type(ctx)
		nullable := MayBeNull(ctx, part) || slices.ContainsFunc(column, func(e sql.Expression) bool { return MayBeNull(ctx, e) })
		if nullable || !types.IsInteger(typ) && !isText(typ) || !listable(ctx, part, column) {
			return false
		}
	}
	return true
}
