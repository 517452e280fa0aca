package dialect

import (
	"slices"
	"strconv"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

func correctComparison(ctx *sql.Context, e expression.Comparer) (sql.Expression, error) {
	left, right := e.Left(), e.Right()
	list, isList := right.(expression.Tuple)
	switch e.(type) {
	case *expression.InTuple, *expression.HashInTuple:
		if !isList || len(list) == 0 {
			return e, nil
		}
		list = each(list, func(element sql.Expression) sql.Expression { return exactConstant(ctx, element, left) })
		if !listable(ctx, left, list) {
			return anyEqual(ctx, left, list), nil
		}
		right = list
	default:
		if spelled := compareRows(ctx, e); spelled != nil {
			return spelled, nil
		}
		left, right = operands(ctx, left, right)
	}
	if same(left, e.Left()) && same(right, e.Right()) {
		return e, nil
	}
	if isA[*expression.HashInTuple](e) { // it would keep the hashes of the old list
		return expression.NewHashInTuple(ctx, left, right)
	}
	return e.WithChildren(ctx, left, right)
}

// operands returns operands that the engine compares as MySQL compares the given ones.
func operands(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression) {
	lefts, _ := left.(expression.Tuple)
	if rights, _ := right.(expression.Tuple); len(lefts) > 0 && len(lefts) == len(rights) {
		lefts, rights = slices.Clone(lefts), slices.Clone(rights)
		for i := range lefts {
			lefts[i], rights[i] = operands(ctx, lefts[i], rights[i])
		}
		return lefts, rights
	}
	collation := collationOf(ctx, left, right)
	left = exactConstant(ctx, left, right)
	right = exactConstant(ctx, right, left)
	both := []sql.Expression{left, right}
	if signsDiffer(ctx, both) || hasType(ctx, both, types.IsJSON) && hasType(ctx, both, isLargeInteger) {
		return asNumber(left), asNumber(right)
	}
	return collated(left, collation), collated(right, collation)
}

func isLargeInteger(t sql.Type) bool { return t == types.Int64 || t == types.Uint64 }

func signsDiffer(ctx *sql.Context, sides []sql.Expression) bool {
	has := func(want sql.Type) bool { return hasType(ctx, sides, func(t sql.Type) bool { return t == want }) }
	return has(types.Int64) && has(types.Uint64)
}

// asNumber lets an integer be compared with a document, or a signed with an unsigned one, as DECIMALs.
// As the engine's floats, 2^53 would equal 2^53 + 1.
// JSON's null is less than any number, and all its other values are greater.
func asNumber(e sql.Expression) sql.Expression {
	return wrap("number", e, types.InternalDecimalType, func(ctx *sql.Context, value any) (any, error) {
		const beyond = 30
		if document, ok := value.(types.JSONDocument); ok {
			switch value = document.Val; value.(type) {
			case nil:
				return apd.New(-1, beyond), nil
			case string, bool, []any, map[string]any:
				return apd.New(1, beyond), nil
			}
		}
		return decimal(ctx, value)
	})
}

// exactConstant gives a whole number, in quotes or not, the type of the integer that it is compared with.
// The engine would compare them as DOUBLE, which takes 2^53 for 2^53 + 1.
func exactConstant(ctx *sql.Context, e, other sql.Expression) sql.Expression {
	literal, ok := e.(*expression.Literal)
	if !ok {
		return e
	}
	typ, value := other.Type(ctx), literal.Value()
	if !types.IsInteger(typ) {
		return e
	}
	if text, ok := value.(string); ok {
		var err error
		if value, err = strconv.ParseInt(text, 10, 64); err != nil {
			value, err = strconv.ParseUint(text, 10, 64)
		}
		if err != nil {
			return e
		}
	} else if !types.IsInteger(literal.Typ) || types.IsUnsigned(literal.Typ) == types.IsUnsigned(typ) {
		return e
	}
	if converted, inRange, err := typ.Promote().Convert(ctx, value); err == nil && inRange == sql.InRange {
		return expression.NewLiteral(converted, typ.Promote())
	}
	return e
}

// listable reports whether the engine's IN is right. It ignores the column's collation,
// finds no TIME among texts, and converts the whole list by the type of the first element, so that 2 would be IN (1, 1.5).
func listable(ctx *sql.Context, left sql.Expression, list expression.Tuple) bool {
	if parts, ok := left.(expression.Tuple); ok {
		return listableRows(ctx, parts, list)
	}
	typ := left.Type(ctx)
	if text, ok := typ.(sql.StringType); ok && isText(typ) && text.Collation() != sql.Collation_Default || collationOf(ctx, left) != "" {
		return false
	}
	for _, family := range []func(sql.Type) bool{types.IsSigned, types.IsUnsigned, isText} {
		if family(typ) {
			return allOfType(ctx, list, family)
		}
	}
	return !types.IsNumber(typ) && !types.IsJSON(typ) && !types.IsTimespan(typ)
}

// anyEqual spells IN as a balanced tree of comparisons.
func anyEqual(ctx *sql.Context, left sql.Expression, list expression.Tuple) sql.Expression {
	if len(list) == 1 {
		return equal(ctx, left, list[0])
	}
	return expression.NewOr(anyEqual(ctx, left, list[:len(list)/2]), anyEqual(ctx, left, list[len(list)/2:]))
}

// correctCase spells out the comparisons of CASE x WHEN y if x has a collation, and prints the dates among texts.
func correctCase(ctx *sql.Context, c *expression.Case) sql.Expression {
	if c.Expr != nil && types.IsJSON(c.Expr.Type(ctx)) && isText(c.Branches[0].Cond.Type(ctx)) { // by its text, unlike =
		c = expression.NewCase(expression.NewConvert(c.Expr, expression.ConvertToChar), c.Branches, c.Else)
	}
	spelled, printed := c.Expr != nil && collationOf(ctx, c.Expr) != "", isText(c.Type(ctx)) && hasType(ctx, c.Children(), types.IsDateType)
	if !spelled && !printed {
		return c
	}
	corrected := *c
	corrected.Branches = slices.Clone(c.Branches)
	for i, branch := range c.Branches {
		if spelled {
			corrected.Expr, corrected.Branches[i].Cond = nil, expression.NewEquals(operands(ctx, c.Expr, branch.Cond))
		}
		if printed {
			corrected.Branches[i].Value = asText(ctx, branch.Value)
		}
	}
	if printed && c.Else != nil {
		corrected.Else = asText(ctx, c.Else)
	}
	return &corrected
}
