package sqlexpr

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqltree"
)

const fractionParameter = "a parameter with a fraction where this statement wants an integer (send an integer, or CAST the parameter)"

var errTextAsBits = fault.NotSupported("a bit operation on parameters that are all text, and so bytes (send integers, or write CAST(? AS UNSIGNED)),")

// asCount gives the untyped parameters in a count the type of a number, which is then rounded. Beside NULL, MySQL rounds or cuts them by the kind of choice.
func asCount(ctx *sql.Context, e sql.Expression) sql.Expression {
	if choosesNull(e) {
		e = withoutFraction(ctx, e)
	}
	return withParameters(ctx, e, numberLiteral)
}

// withoutFraction refuses an expression of untyped parameters, if one has a fraction.
func withoutFraction(ctx *sql.Context, e sql.Expression) sql.Expression {
	if isUntyped(e) && hasUntypedFraction(ctx, e) {
		return refused(ctx, retyped(e, types.Int64), fractionParameter)
	}
	return e
}

func hasUntypedFraction(ctx *sql.Context, e sql.Expression) bool {
	sources, _ := typeSources(e)
	return hasFraction(ctx, e) || slices.ContainsFunc(sources, func(source sql.Expression) bool { return hasUntypedFraction(ctx, source) })
}

// Settled keeps a text parameter from taking a type from its place, as MySQL does in a subquery's result.
func Settled(e sql.Expression) sql.Expression {
	if literal, ok := e.(*expression.Literal); ok && isUntyped(e) {
		return expression.NewLiteral(literal.Value(), types.CreateLongText(literal.Typ.(sql.StringType).Collation()))
	}
	return e
}

// checkBitOperands refuses an operator that MySQL would apply to the bytes of text parameters. A shift's distance is always a number.
func checkBitOperands(ctx *sql.Context, written *sqlparser.BinaryExpr, built sql.Expression) error {
	if !isA[*expression.BitOp](built) {
		return nil
	}
	operands := built.Children()
	shifts := written.Operator == sqlparser.ShiftLeftStr || written.Operator == sqlparser.ShiftRightStr
	if isTextParameter(ctx, written.Left, operands[0]) && (shifts || isTextParameter(ctx, written.Right, operands[1])) {
		return errTextAsBits
	}
	return nil
}

func isTextParameter(ctx *sql.Context, written sqlparser.Expr, built sql.Expression) bool {
	isUnbound := func(_ *sql.Context, e sql.Expression) bool { return isA[*expression.BindVar](e) }
	return isString(built.Type(ctx)) && isOfParameters(written) && !transform.InspectExpr(ctx, built, isUnbound)
}

// checkArgument is for the functions that read a parameter in another way than a constant. Only the tree tells the two apart.
func checkArgument(f *sqlparser.FuncExpr) {
	name := f.Name.Lowered()
	if len(f.Exprs) != 1 || !slices.Contains([]string{"bit_count", "bit_and", "bit_or", "bit_xor", "rand"}, name) {
		return
	}
	arg, ok := f.Exprs[0].(*sqlparser.AliasedExpr)
	if !ok || !isOfParameters(arg.Expr) {
		return
	}
	written := arg.Expr
	arg.Expr = onceBuilt(withOwnType(written), func(ctx *sql.Context, built sql.Expression) (sql.Expression, error) {
		switch {
		case name != "rand" && isTextParameter(ctx, written, built):
			return nil, errTextAsBits
		case name == "rand" && isA[*expression.Literal](built): // a seed's text is cut, not rounded
			return Settled(built), nil
		case name == "rand" && transform.InspectExpr(ctx, built, hasFraction):
			return nil, fault.NotSupported(fractionParameter)
		}
		return built, nil
	})
}

// isGivenLater reports whether a node has no value yet when MySQL settles a statement's types.
func isGivenLater(node sqlparser.SQLNode) bool {
	switch n := node.(type) {
	case *sqlparser.SQLVal:
		return n.Type == sqlparser.ValArg
	case *sqlparser.ColName:
		return sqltree.IsVariable(n)
	}
	return false
}

// laterMark is how many parentheses enclose places that are given later. They still tell so once a job's text has their value.
const laterMark = 3

func isMarkedLater(places sqlparser.Expr) bool {
	for range laterMark {
		enclosed, ok := places.(*sqlparser.ParenExpr)
		if !ok {
			return false
		}
		places = enclosed.Expr
	}
	return true
}

// markLaterPlaces reports whether a call is a ROUND or TRUNCATE whose places are given later.
func markLaterPlaces(f *sqlparser.FuncExpr) bool {
	if len(f.Exprs) != 2 || !isRounding(f.Name.Lowered()) {
		return false
	}
	places, ok := f.Exprs[1].(*sqlparser.AliasedExpr)
	if !ok {
		return false
	}
	for !isMarkedLater(places.Expr) && sqltree.Contains(places.Expr, isGivenLater) {
		places.Expr = &sqlparser.ParenExpr{Expr: places.Expr}
	}
	return isMarkedLater(places.Expr)
}

// keptPlaces has the result of ROUND or TRUNCATE printed with the places of its number, since what isGivenLater may ask for any.
func keptPlaces(ctx *sql.Context, built sql.Expression) (sql.Expression, error) {
	if number := built.Children()[0]; types.IsDecimal(built.Type(ctx)) && Scale(ctx, built) < Scale(ctx, number) {
		return converted(built, Fixed(Scale(ctx, number))), nil
	}
	return built, nil
}

// roundedNumber returns the number whose places keptPlaces has given a call, or nil.
func roundedNumber(c *call) sql.Expression {
	if inner, ok := c.args[0].(*call); ok && c.name == "converted" && types.IsDecimal(c.typ) && isRounding(inner.name) {
		return inner.args[0]
	}
	return nil
}

// unpadded undoes keptPlaces for a variable or a document, which take the number and not its spelling.
func unpadded(e sql.Expression) sql.Expression {
	if c, ok := e.(*call); ok && c.hidden && roundedNumber(c) != nil {
		return c.args[0]
	}
	return e
}

func isRounding(function string) bool { return function == "round" || function == "truncate" }
