package sqlexpr

import (
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/data/sqlvalue"
)

var errBesideDate = fault.NotSupported("arithmetic of a DATE or YEAR with a parameter that is no plain integer (use INTERVAL, or CAST the parameter)")

// checkBesideDate refuses the parameters that have no one value in arithmetic with a DATE or a YEAR. MySQL types them as integers there,
// and cuts, rounds or keeps a fraction by how each was sent, and by what the statement's other parameters hold.
// Only the tree tells a parameter that was sent as a number from a constant.
func checkBesideDate(ctx *sql.Context, written *sqlparser.BinaryExpr, built sql.Expression) error {
	operands := built.Children()
	if len(operands) != 2 || !slices.Contains([]string{sqlparser.PlusStr, sqlparser.MinusStr, sqlparser.MultStr, sqlparser.ModStr}, written.Operator) {
		return nil
	}
	for i, tree := range []sqlparser.Expr{written.Left, written.Right} {
		if !isDayOrYear(ctx, unconverted(operands[1-i])) {
			continue
		}
		isCut := hasFraction
		if !types.IsDateType(unconverted(operands[1-i]).Type(ctx)) { // beside a YEAR, one that was sent as a number stays whole
			isCut = isTextWithFraction
		}
		if typed, odd := typedByParameters(tree); typed && (odd || transform.InspectExpr(ctx, operands[i], isCut)) {
			return errBesideDate
		}
	}
	return nil
}

// checkDateDivision refuses the quotients of a DATE that MySQL makes DECIMALs or DOUBLEs by what the statement's other parameters hold.
func checkDateDivision(ctx *sql.Context, written *sqlparser.BinaryExpr, built sql.Expression) error {
	if written.Operator != sqlparser.DivStr || !isOfParameters(written.Right) {
		return nil
	}
	dividend := built.Children()[0]
	isOdd := types.IsFloat
	if sum, ok := dividend.(*arithmetic); ok && sqltree.Contains(written.Left, isGivenLater) && hasType(ctx, each(sum.Children(), unconverted), types.IsDateType) {
		isOdd = func(t sql.Type) bool { return !isWhole(t) && t != types.Null }
	} else if !types.IsDateType(dividend.Type(ctx)) {
		return nil
	}
	if transform.InspectExpr(ctx, built, func(_ *sql.Context, e sql.Expression) bool { return isA[*expression.Literal](e) && isOdd(e.Type(ctx)) }) {
		return errBesideDate
	}
	return nil
}

func isDayOrYear(ctx *sql.Context, e sql.Expression) bool {
	c, isCall := e.(*call)
	return types.IsDateType(e.Type(ctx)) || types.IsYear(e.Type(ctx)) || isCall && c.name == "year"
}

// typedByParameters reports whether a tree has its type from parameters alone, and whether MySQL's answer is odd even for whole ones:
// it rounds their quotient, and has COALESCE and its like read them as dates.
func typedByParameters(tree sqlparser.Expr) (typed, odd bool) {
	var sources []sqlparser.Expr
	switch e := Written(tree).(type) {
	case *sqlparser.SQLVal:
		return e.Type == sqlparser.ValArg, false
	case *sqlparser.ParenExpr:
		sources = append(sources, e.Expr)
	case *sqlparser.UnaryExpr:
		sources = append(sources, e.Expr)
	case *sqlparser.BinaryExpr:
		sources, odd = append(sources, e.Left, e.Right), e.Operator == sqlparser.DivStr
	case *sqlparser.CaseExpr:
		sources = resultsOfCase(e)
	case *sqlparser.FuncExpr:
		switch name := e.Name.Lowered(); name {
		case "if":
			sources = argumentsOf(e)[min(1, len(e.Exprs)):]
			odd = slices.ContainsFunc(sources, isNull)
		case "abs", "mod", "coalesce", "ifnull", "nullif", "greatest", "least", "any_value":
			sources, odd = argumentsOf(e), name != "abs" && name != "mod"
		}
	}
	for _, source := range slices.Backward(slices.DeleteFunc(sources, isNull)) { // a long sum is deep on its left
		var isOdd bool
		if typed, isOdd = typedByParameters(source); !typed {
			break
		}
		odd = odd || isOdd
	}
	return typed, odd
}

func isOfParameters(tree sqlparser.Expr) bool {
	typed, _ := typedByParameters(tree)
	return typed
}

func argumentsOf(f *sqlparser.FuncExpr) []sqlparser.Expr {
	args := make([]sqlparser.Expr, len(f.Exprs))
	for i, item := range f.Exprs {
		if aliased, ok := item.(*sqlparser.AliasedExpr); ok {
			args[i] = aliased.Expr
		}
	}
	return args
}

// resultsOfCase ends with nil if there is no ELSE.
func resultsOfCase(e *sqlparser.CaseExpr) (results []sqlparser.Expr) {
	for _, when := range e.Whens {
		results = append(results, when.Val)
	}
	return append(results, e.Else)
}

func isNull(tree sqlparser.Expr) bool {
	_, is := tree.(*sqlparser.NullVal)
	return is || tree == nil
}

// hasFraction reports whether e is a constant that is not whole, or is text with an exponent, which an integer ends at.
func hasFraction(_ *sql.Context, e sql.Expression) bool {
	literal, ok := e.(*expression.Literal)
	if !ok || literal.Value() == nil || !isNumber(literal.Typ) && !isText(literal.Typ) {
		return false
	}
	if text, _ := literal.Value().(string); strings.ContainsAny(text, "eE") && sqlvalue.WholeNumeral.MatchString(text) {
		return true
	}
	number := sqlvalue.DecimalOf(nil, literal.Value())
	return number.Cmp(sqlvalue.ToScale(number, 0, apd.RoundDown)) != 0
}

func isTextWithFraction(ctx *sql.Context, e sql.Expression) bool {
	return isText(e.Type(ctx)) && hasFraction(ctx, e)
}
