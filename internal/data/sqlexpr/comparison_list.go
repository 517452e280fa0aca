package sqlexpr

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/sqlvalue"
)

func correctComparison(ctx *sql.Context, e expression.Comparer) (sql.Expression, error) {
	left, right := e.Left(), e.Right()
	list, isList := right.(expression.Tuple)
	switch e.(type) {
	case *expression.InTuple, *expression.HashInTuple:
		if !isList || len(list) == 0 {
			return e, nil
		}
		if !listable(ctx, left, list) {
			return anyEqual(ctx, left, list), nil
		}
		right = list
	default:
		if err := checkMix(ctx, left, right); err != nil {
			return nil, err
		}
		if spelled := compareRows(ctx, e); spelled != nil {
			return spelled, nil
		}
		use := forOrder
		if isA[*expression.Equals](e) || isA[*expression.NullSafeEquals](e) {
			use = forEquality
		}
		left, right = operands(ctx, left, right, use)
	}
	if Same(left, e.Left()) && Same(right, e.Right()) {
		return e, nil
	}
	if isA[*expression.HashInTuple](e) { // it would keep the hashes of the old list
		return expression.NewHashInTuple(ctx, left, right)
	}
	return e.WithChildren(ctx, left, right)
}

// operands returns operands that the engine compares as MySQL compares the given ones.
func operands(ctx *sql.Context, left, right sql.Expression, use purpose) (_, _ sql.Expression) {
	lefts, _ := left.(expression.Tuple)
	if rights, _ := right.(expression.Tuple); len(lefts) > 0 && len(lefts) == len(rights) {
		lefts, rights = slices.Clone(lefts), slices.Clone(rights)
		for i := range lefts {
			lefts[i], rights[i] = operands(ctx, lefts[i], rights[i], use)
		}
		return lefts, rights
	}
	left, right = alike(ctx, left, right)
	collation := collationOf(ctx, left, right)
	if collation == "" && isText(left.Type(ctx)) && isText(right.Type(ctx)) {
		return bytewise(ctx, left), bytewise(ctx, right)
	}
	return collated(ctx, left, collation, use), collated(ctx, right, collation, use)
}

// bytewise takes from a text the collation that has lost to the default one, so that it cannot win once the other side is a constant.
func bytewise(ctx *sql.Context, e sql.Expression) sql.Expression {
	if collationOf(ctx, e) == "" {
		return e
	}
	return wrap("bytewise", e, types.LongBlob, func(ctx *sql.Context, value any) (any, error) { return sqlvalue.StringOf(ctx, value) })
}

func signsDiffer(ctx *sql.Context, sides []sql.Expression) bool {
	has := func(want sql.Type) bool { return hasType(ctx, sides, func(t sql.Type) bool { return t == want }) }
	return has(types.Int64) && has(types.Uint64)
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
	if isText(typ) && allOfType(ctx, list, isText) {
		return ComparesBytes(stringType(ctx, append([]sql.Expression{left}, list...)))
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
