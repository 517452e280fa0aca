package sqlexpr

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlvalue"
)

// choiceFunctions are those that return one of their arguments, in the type that holds them all.
func choiceFunctions() map[string]definition {
	return map[string]definition{
		"coalesce ifnull": coalesce,
		"if":              firstTrue,
		"greatest":        extreme(1),
		"least":           extreme(-1),
	}
}

func coalesce(ctx *sql.Context, args []sql.Expression) *call {
	args = chosenBits(ctx, TypeParameters(ctx, args...))
	typ := mergedType(ctx, args...)
	args = each(args, func(e sql.Expression) sql.Expression { return asType(ctx, e, typ) })
	return &call{args: args, typ: typ, choose: func(ctx *sql.Context, row sql.Row, args []sql.Expression) (any, error) {
		for _, arg := range args {
			if value, err := arg.Eval(ctx, row); err != nil {
				return nil, err
			} else if value != nil && types.IsDecimal(typ) {
				return sqlvalue.Convert(ctx, value, typ)
			} else if value != nil {
				return valueAs(ctx, value, typ)
			}
		}
		return nil, nil
	}}
}

// firstTrue takes pairs of a condition and a result, and then the result for when none holds.
func firstTrue(ctx *sql.Context, args []sql.Expression) *call {
	args = typeResults(ctx, args)
	args = withResults(args, mapped(ctx, resultsOf(args), refusingBits("that IF, CASE or NULLIF gives")))
	typ, last := mergedType(ctx, resultsOf(args)...), len(args)-1
	for i := range args {
		if i%2 == 0 && i < last {
			args[i] = AsCondition(ctx, args[i])
		} else {
			args[i] = asType(ctx, args[i], typ)
		}
	}
	return &call{args: args, typ: typ, choose: func(ctx *sql.Context, row sql.Row, args []sql.Expression) (any, error) {
		for len(args) > 1 {
			if holds, err := args[0].Eval(ctx, row); err != nil {
				return nil, err
			} else if holds != nil && sqlvalue.DoubleOf(ctx, holds) != 0 {
				args = args[1:2]
			} else {
				args = args[2:]
			}
		}
		value, err := args[0].Eval(ctx, row)
		if err != nil {
			return nil, err
		}
		return valueAs(ctx, value, typ)
	}}
}

// Case makes a CASE of firstTrue's arguments.
func Case(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
	c := firstTrue(ctx, args)
	c.name, c.format = "case", "CASE"+strings.Repeat(" WHEN %s THEN %s", len(args)/2)+" ELSE %s END"
	return c, singleValues(ctx, args...)
}

var null = expression.NewLiteral(nil, types.Null)

func correctCase(ctx *sql.Context, c *expression.Case) (sql.Expression, error) {
	if c.Expr == nil {
		return spellCase(ctx, c)
	}
	var alternatives []sql.Expression
	for _, branch := range c.Branches {
		alternatives = append(alternatives, branch.Cond)
	}
	return evaluatingOnce(ctx, c, c.Expr, func(operand sql.Expression) (sql.Expression, error) {
		return spellCase(ctx, expression.NewCase(underOneCollation(ctx, operand, alternatives), c.Branches, c.Else))
	})
}

// spellCase spells CASE x WHEN y with x = y.
func spellCase(ctx *sql.Context, c *expression.Case) (sql.Expression, error) {
	var args []sql.Expression
	for _, branch := range c.Branches {
		if c.Expr != nil && types.IsJSON(c.Expr.Type(ctx)) && isText(branch.Cond.Type(ctx)) { // by its text, unlike =
			branch.Cond = expression.NewEquals(asText(ctx, c.Expr), branch.Cond)
		} else if c.Expr != nil && doublePlaces(ctx, c.Expr, branch.Cond) > 0 { // by all its digits, unlike =
			branch.Cond = expression.NewEquals(operator("%s", types.Float64, func(a *arguments) any { return a.double(0) }, c.Expr), branch.Cond)
		} else if c.Expr != nil && (isBlankBeside(ctx, branch.Cond, c.Expr) || isBlankBeside(ctx, c.Expr, branch.Cond)) { // with no warning, unlike =
			branch.Cond = expression.NewEquals(asDouble(ctx, c.Expr), asDouble(ctx, branch.Cond))
		} else if c.Expr != nil && isDateBeside(ctx, branch.Cond, c.Expr) { // never equal, unlike =
			branch.Cond = expression.NewEquals(asText(ctx, c.Expr), asText(ctx, branch.Cond))
		} else if c.Expr != nil && isDateBeside(ctx, c.Expr, branch.Cond) { // as today's, even beside a constant
			branch.Cond = expression.NewEquals(c.Expr, asComparedInstant(ctx, branch.Cond))
		} else if c.Expr != nil {
			sides := withoutJSON(ctx, c.Expr, branch.Cond)
			branch.Cond = expression.NewEquals(sides[0], sides[1])
		}
		args = append(args, branch.Cond, branch.Value)
	}
	return Case(ctx, append(args, cmp.Or(c.Else, sql.Expression(null))))
}

func nullIf(engine constructor) constructor {
	return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
		if len(args) != 2 {
			return engine(ctx, args)
		}
		e, err := evaluatingOnce(ctx, &call{name: "nullif", args: args}, args[0], func(operand sql.Expression) (sql.Expression, error) {
			spelled, err := Case(ctx, []sql.Expression{expression.NewEquals(operand, args[1]), null, operand})
			spelled.(*call).spellsNullIf = true
			return spelled, err
		})
		if c, ok := e.(*call); ok && !slices.ContainsFunc(args, func(e sql.Expression) bool { return !isUntyped(e) || !isLiteral(e) }) {
			c.nullIf = args
		}
		return e, err
	}
}

// extreme is GREATEST if sign is 1, and LEAST if it is -1. With a date among the arguments, they all compare as dates.
func extreme(sign int) definition {
	return func(ctx *sql.Context, args []sql.Expression) *call {
		args = chosenBits(ctx, TypeParameters(ctx, args...))
		typ, as := mergedType(ctx, args...), asItIs
		order := func(a *arguments, i, j int) int { return a.decimal(i).Cmp(a.decimal(j)) }
		result := func(a *arguments, i int) (any, error) {
			return sqlvalue.Convert(a.ctx, sqlvalue.Scalar(a.values[i]), typ)
		}
		switch given := nonNull(ctx, args); {
		case hasType(ctx, given, types.IsTime):
			dates := slices.DeleteFunc(given, func(e sql.Expression) bool { return !isTemporal(e.Type(ctx)) })
			printer := mergedType(ctx, dates...)
			if printer != types.Date {
				printer = mergedType(ctx, mapped(ctx, args, asInstant)...)
			}
			as, order = asComparedInstant, func(a *arguments, i, j int) int { return a.instant(i).Compare(a.instant(j)) }
			result = func(a *arguments, i int) (any, error) {
				if types.IsTime(typ) {
					return a.values[i], nil
				} else if a.instant(i).Equal(types.ZeroTime) {
					return nil, fault.NotSupported("LEAST of a date and a value that is none")
				}
				printed, err := Printable(printer).SQL(a.ctx, nil, a.values[i])
				return printed.ToString(), err
			}
		case types.IsTimespan(typ):
			order = func(a *arguments, i, j int) int { return cmp.Compare[time.Duration](a.duration(i), a.duration(j)) }
			result = func(a *arguments, i int) (any, error) { return a.values[i], nil }
		case types.IsFloat(typ):
			order = func(a *arguments, i, j int) int { return cmp.Compare(a.double(i), a.double(j)) }
		case !isNumber(typ):
			typ = stringType(ctx, args)
			key := orderKey(typ)
			as, order = asComparedText(typ, forOrder), func(a *arguments, i, j int) int { return strings.Compare(key(a.text(i)), key(a.text(j))) }
			result = func(a *arguments, i int) (any, error) { return a.text(i), nil }
			if hasType(ctx, given, types.IsTimespan) && hasOddTime(ctx, given) {
				result = func(*arguments, int) (any, error) { return nil, fault.NotSupported(oddParameter) }
			}
		}
		return operator("", typ, func(a *arguments) any {
			best := 0
			for i := 1; a.has(i); i++ {
				if side := order(a, i, best); side == sign || side == 0 && sign > 0 {
					best = i
				}
			}
			value, err := result(a, best)
			if err != nil {
				return err
			}
			return value
		}, mapped(ctx, args, as)...)
	}
}
