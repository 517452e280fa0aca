package sqlexpr

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// storedTimes reads a constant date beside a TIME column as that column would store it. MySQL does so in a comparison of two values,
// and for equal rows. Anywhere else, and beside any other date, a TIME is one of today.
func storedTimes(ctx *sql.Context, comparison sql.Expression, sides []sql.Expression) []sql.Expression {
	left, right := sides[0], sides[1]
	_, _, areRows := rows(left, right)
	switch comparison.(type) {
	case *expression.Between:
		return sides
	case *expression.InTuple, *expression.HashInTuple:
		if list, _ := right.(expression.Tuple); len(list) == 1 && !isA[expression.Tuple](left) { // MySQL reads it as =
			return []sql.Expression{asStoredTime(ctx, left, list[0]), expression.Tuple{asStoredTime(ctx, list[0], left)}}
		}
		return sides
	}
	if areRows && !isA[*expression.Equals](comparison) && !isA[*expression.NullSafeEquals](comparison) {
		return sides
	}
	return []sql.Expression{asStoredTime(ctx, left, right), asStoredTime(ctx, right, left)}
}

func asStoredTime(ctx *sql.Context, e, other sql.Expression) sql.Expression {
	if parts, others, ok := rows(e, other); ok {
		converted := make(expression.Tuple, len(parts))
		for i := range parts {
			converted[i] = asStoredTime(ctx, parts[i], others[i])
		}
		return converted
	}
	field, isColumn := Unmarked(other).(*expression.GetField)
	if !isColumn || field.Table() == "" || !types.IsTimespan(field.Type(ctx)) || !types.IsTime(e.Type(ctx)) || !isLiteral(e) || readsSession(e) {
		return e
	} else if c, ok := e.(*call); !ok || c.choose != nil || c.name == "greatest" || c.name == "least" {
		return e
	}
	return roundTime(e, TimeScale(ctx, other))
}

// readsSession reports whether an expression that isLiteral has a variable, or a call such as UNIX_TIMESTAMP().
func readsSession(e sql.Expression) bool {
	return isA[*expression.UserVar](e) || isA[*call](e) && len(e.Children()) == 0 || slices.ContainsFunc(e.Children(), readsSession)
}

// isDateBeside reports whether a date that is no parameter stands beside a TIME.
func isDateBeside(ctx *sql.Context, date, other sql.Expression) bool {
	return types.IsTime(date.Type(ctx)) && types.IsTimespan(other.Type(ctx)) && !isInstantParameter(date)
}

// IsConstantDate reports whether e is a date that is made of constants alone.
func IsConstantDate(ctx *sql.Context, e sql.Expression) bool {
	return types.IsTime(e.Type(ctx)) && isLiteral(e)
}
