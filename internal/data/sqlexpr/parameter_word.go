package sqlexpr

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqlvalue"
)

// A word is a text parameter that is no numeral. It has GREATEST and LEAST compare all their arguments as text,
// so a column of numbers could get the wrong one. Its literal is marked by this length, as an untyped one is.
const wordLength = instantLength - 1

func isExtreme(function string) bool { return function == "greatest" || function == "least" }

// markWords marks the words and numbers among a function's arguments that Untyped has left as they were.
func markWords(args sqlparser.SelectExprs) {
	for _, arg := range args {
		if item, ok := arg.(*sqlparser.AliasedExpr); ok {
			if value, ok := item.Expr.(*sqlparser.SQLVal); ok && value.Type == sqlparser.ValArg {
				item.Expr = onceBuilt(withOwnType(value), markWord)
			}
		}
	}
}

func markWord(_ *sql.Context, e sql.Expression) (sql.Expression, error) {
	if literal, ok := e.(*expression.Literal); ok && isNumber(literal.Typ) {
		marked := retyped(e, literal.Typ)
		marked.name = numberParameter
		return marked, nil
	}
	if literal, ok := e.(*expression.Literal); ok && isText(literal.Typ) && !isUntyped(e) {
		if text, ok := literal.Value().(string); ok && len(text) <= wordLength && !sqlvalue.WholeNumeral.MatchString(text) {
			return expression.NewLiteral(text, types.MustCreateString(sqltypes.VarChar, wordLength, literal.Typ.(sql.StringType).Collation())), nil
		}
	}
	return e, nil
}

func isWord(e sql.Expression) bool {
	literal, ok := e.(*expression.Literal)
	if !ok {
		return false
	}
	typ, ok := literal.Typ.(sql.StringType)
	text, _ := literal.Value().(string)
	return ok && typ.Type() == sqltypes.VarChar && (typ.Length() == wordLength || isUntyped(e)) && !sqlvalue.WholeNumeral.MatchString(text)
}

// isNoTime reports whether e is a text parameter with no time of day in it.
func isNoTime(ctx *sql.Context, e sql.Expression) bool {
	literal, ok := e.(*expression.Literal)
	if !ok || !isWord(e) && !isUntyped(e) {
		return false
	}
	text, _ := literal.Value().(string)
	_, timed, isInstant := sqlvalue.ReadInstant(ctx, text)
	return (!isInstant || !timed) && durationLiteral(ctx, text) == nil
}

// numberParameter names the hidden call that tells such an argument of GREATEST or LEAST from a constant.
const numberParameter = "number parameter"

func isNumberParameter(e sql.Expression) bool {
	c, ok := e.(*call)
	return ok && c.name == numberParameter
}

func isParameter(e sql.Expression) bool { return isWord(e) || isUntyped(e) || isNumberParameter(e) }

const oddParameter = "GREATEST or LEAST of a parameter that stands for a date or time and is not spelled YYYY-MM-DD or hh:mm:ss"

// hasOddTime reports whether the arguments are TIMEs, and parameters that MySQL would read as TIMEs too.
func hasOddTime(ctx *sql.Context, args []sql.Expression) bool {
	return allParametersOr(ctx, args, types.IsTimespan) &&
		!slices.ContainsFunc(args, func(arg sql.Expression) bool { return isNoTime(ctx, arg) })
}

func allParametersOr(ctx *sql.Context, args []sql.Expression, isOfKind func(sql.Type) bool) bool {
	return !slices.ContainsFunc(args, func(arg sql.Expression) bool { return !isParameter(arg) && !isOfKind(arg.Type(ctx)) })
}

// checkExtremes finds each GREATEST or LEAST from which e has its type, and which would compare parameters as text
// though its result is to be a number, a date or a TIME. Evaluating that gives a refusal, or a warning that fails a write.
func checkExtremes(ctx *sql.Context, e sql.Expression, to sql.Type) sql.Expression {
	sources, remake := typeSources(e)
	checked := each(sources, func(source sql.Expression) sql.Expression { return checkExtremes(ctx, source, to) })
	if !slices.EqualFunc(checked, sources, Same) {
		return remake(ctx, checked)
	}
	c, ok := e.(*call)
	if !ok || !isExtreme(c.name) || !isText(c.typ) {
		return e
	}
	switch {
	case isNumber(to) && allParametersOr(ctx, sources, isNumber):
		return warnOfMisfit(c, "DOUBLE", isWord)
	case types.IsTimespan(to) && hasOddTime(ctx, sources), types.IsTime(to) && allParametersOr(ctx, sources, isNumber):
		return refused(ctx, e, oddParameter)
	case types.IsTimespan(to) && allParametersOr(ctx, sources, types.IsTimespan):
		return warnOfMisfit(c, "time", func(arg sql.Expression) bool { return isNoTime(ctx, arg) })
	default:
		return e
	}
}

// warnOfMisfit gives MySQL's warning for the first argument that is not of the named kind.
func warnOfMisfit(c *call, kind string, isMisfit func(sql.Expression) bool) sql.Expression {
	args := unprinted(c.args)
	at := slices.IndexFunc(args, isMisfit)
	if at < 0 {
		return c
	}
	word := args[at].(*expression.Literal).Value()
	return wrap("with a word", c, c.typ, func(ctx *sql.Context, value any) (any, error) {
		ctx.Warn(mysql.ERTruncatedWrongValue, "Truncated incorrect %s value: '%.128s'", kind, word)
		return value, nil
	})
}
