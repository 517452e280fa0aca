package sqlexpr

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/json"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/data/sqlvalue"
)

// operandsOf returns the places in a node that hold an expression whose type matters.
func operandsOf(node sqlparser.SQLNode) (places []*sqlparser.Expr) {
	computed := func(all ...*sqlparser.Expr) []*sqlparser.Expr { // a constant that is only compared or stored is right as it is
		return slices.DeleteFunc(all, func(e *sqlparser.Expr) bool { return isConstant(*e) })
	}
	switch n := node.(type) {
	case *sqlparser.AliasedExpr:
		return append(places, &n.Expr)
	case *sqlparser.BinaryExpr:
		return append(places, &n.Left, &n.Right)
	case *sqlparser.UnaryExpr:
		return append(places, &n.Expr)
	case *sqlparser.ParenExpr:
		return append(places, &n.Expr)
	case *sqlparser.CaseExpr:
		for _, when := range n.Whens {
			places = append(places, &when.Cond, &when.Val)
		}
		return append(places, &n.Expr, &n.Else)
	case *sqlparser.ConvertExpr:
		return computed(&n.Expr)
	case *sqlparser.ComparisonExpr:
		return computed(&n.Left, &n.Right)
	case *sqlparser.RangeCond:
		return computed(&n.Left, &n.From, &n.To)
	case *sqlparser.AssignmentExpr:
		return computed(&n.Expr)
	case *sqlparser.TimestampFuncExpr:
		return append(places, &n.Expr1, &n.Expr2)
	case *sqlparser.TrimExpr:
		return append(places, &n.Str, &n.Pattern)
	case *sqlparser.SubstrExpr:
		return append(places, &n.From, &n.To)
	case *sqlparser.ExtractFuncExpr:
		return append(places, &n.Expr)
	case *sqlparser.IntervalExpr:
		return computed(&n.Expr)
	case *sqlparser.CollateExpr:
		return computed(&n.Expr)
	case *sqlparser.ConvertUsingExpr:
		return append(places, &n.Expr)
	case *sqlparser.IsExpr:
		return append(places, &n.Expr)
	case *sqlparser.NotExpr:
		return append(places, &n.Expr)
	case *sqlparser.AndExpr:
		return append(places, &n.Left, &n.Right)
	case *sqlparser.OrExpr:
		return append(places, &n.Left, &n.Right)
	case *sqlparser.XorExpr:
		return append(places, &n.Left, &n.Right)
	case *sqlparser.Where:
		return append(places, &n.Expr)
	case *sqlparser.ShowFilter:
		return append(places, &n.Filter)
	case *sqlparser.JSONTableExpr:
		return computed(&n.Data)
	case *sqlparser.WindowDef:
		for i := range n.PartitionBy {
			places = append(places, &n.PartitionBy[i])
		}
	case *sqlparser.Over:
		return operandsOf((*sqlparser.WindowDef)(n))
	case *sqlparser.JoinTableExpr:
		return append(places, &n.Condition.On)
	case *sqlparser.Set:
		for _, assignment := range n.Exprs {
			places = append(places, computed(&assignment.Expr)...)
		}
	case sqlparser.ValTuple:
		for i := range n {
			if !isConstant(n[i]) {
				places = append(places, &n[i])
			}
		}
	}
	return places
}

// typedKey is for GROUP BY and ORDER BY, where a constant is a column's position.
func typedKey(key sqlparser.Expr) sqlparser.Expr {
	if signed, ok := key.(*sqlparser.UnaryExpr); ok && signed.Operator == sqlparser.UPlusStr { // MySQL's parser drops it, so +a may be an alias
		return typedKey(signed.Expr)
	} else if enclosed, ok := key.(*sqlparser.ParenExpr); ok {
		return typedKey(enclosed.Expr)
	} else if isConstant(key) {
		return key
	}
	return withOwnType(key)
}

func isConstant(e sqlparser.Expr) bool {
	_, ok := e.(*sqlparser.SQLVal)
	return ok
}

// withOwnType wraps an expression that the engine builds without asking Function, so that it is replaced once built.
func withOwnType(e sqlparser.Expr) sqlparser.Expr {
	replace := func(with rewrite) sqlparser.Expr {
		return onceBuilt(e, func(ctx *sql.Context, built sql.Expression) (sql.Expression, error) {
			return with(ctx, built), singleValues(ctx, built.Children()...)
		})
	}
	switch written := e.(type) {
	case *sqlparser.SQLVal:
		if written.Type == sqlparser.IntVal && len(written.Val) > 2 || written.Type == sqlparser.ValArg {
			return onceBuilt(e, correctOperator)
		}
	case *sqlparser.ColName:
		if sqltree.IsVariable(written) {
			return onceBuilt(e, correctOperator)
		}
	case *sqlparser.ComparisonExpr:
		if written.Operator == sqlparser.RegexpStr || written.Operator == sqlparser.NotRegexpStr {
			operands := sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: written.Left}, &sqlparser.AliasedExpr{Expr: written.Right}}
			if e = (&sqlparser.FuncExpr{Name: sqlparser.NewColIdent("regexp_like"), Exprs: operands}); written.Operator == sqlparser.NotRegexpStr {
				return &sqlparser.ParenExpr{Expr: &sqlparser.NotExpr{Expr: e}}
			}
		}
	case *sqlparser.ConvertUsingExpr:
		return onceBuilt(e, func(ctx *sql.Context, built sql.Expression) (sql.Expression, error) {
			return convertUsing(ctx, built.Children()[0], strings.ToLower(written.Type))
		})
	case *sqlparser.GroupConcatExpr:
		return SpellGroupConcat(written)
	case *sqlparser.ConvertExpr:
		return onceBuilt(e, func(ctx *sql.Context, built sql.Expression) (sql.Expression, error) {
			return cast(ctx, built, written.Type)
		})
	case *sqlparser.TrimExpr:
		return replace(func(ctx *sql.Context, built sql.Expression) sql.Expression {
			return trim(ctx, map[string]string{sqlparser.Leading: "leading", sqlparser.Trailing: "trailing", sqlparser.Both: "both"}[written.Dir], built.Children()...)
		})
	case *sqlparser.SubstrExpr:
		return onceBuilt(e, func(ctx *sql.Context, built sql.Expression) (sql.Expression, error) {
			return functions()["substring"](ctx, built.Children())
		})
	case *sqlparser.CharExpr:
		return replace(func(ctx *sql.Context, built sql.Expression) sql.Expression {
			return fromCodes(ctx, written.Type, built.Children())
		})
	case *sqlparser.ExtractFuncExpr:
		return replace(func(ctx *sql.Context, built sql.Expression) sql.Expression {
			return extract(ctx, strings.ToUpper(written.Unit), built.Children()[1])
		})
	case *sqlparser.TimestampFuncExpr:
		unit := strings.TrimPrefix(strings.ToUpper(written.Unit), "SQL_TSI_")
		return replace(func(ctx *sql.Context, built sql.Expression) sql.Expression {
			operands := built.Children()
			if interval, ok := operands[1].(*expression.Interval); ok {
				return shift(ctx, operands[0], expression.NewInterval(interval.Child, unit), false)
			}
			return elapsed(ctx, unit, operands[1], operands[2])
		})
	case *sqlparser.UnaryExpr:
		if clause, ok := written.Expr.(*sqlparser.CollateExpr); ok && strings.HasPrefix(written.Operator, "_") { // the engine gives it no rank
			return onceBuilt(e, func(_ *sql.Context, built sql.Expression) (sql.Expression, error) {
				collation, err := sql.ParseCollation("", clause.Collation, false)
				return expression.NewCollatedExpression(built, collation), err
			})
		} else if written.Operator == sqlparser.UBinaryStr {
			return replace(plainBytes)
		}
		return onceBuilt(e, correctOperator)
	case *sqlparser.BinaryExpr:
		return onceBuilt(e, func(ctx *sql.Context, built sql.Expression) (sql.Expression, error) {
			if err := cmp.Or(checkBesideDate(ctx, written, built), checkDateDivision(ctx, written, built), checkBitOperands(ctx, written, built)); err != nil {
				return nil, err
			}
			return correctOperator(ctx, built)
		})
	case *sqlparser.FuncExpr:
		if args := argumentsOf(written); written.Name.EqualString("mod") && len(args) == 2 && slices.ContainsFunc(args, isOfParameters) {
			return onceBuilt(e, func(ctx *sql.Context, built sql.Expression) (sql.Expression, error) {
				return built, checkBesideDate(ctx, &sqlparser.BinaryExpr{Operator: sqlparser.ModStr, Left: args[0], Right: args[1]}, built)
			})
		}
		givenLater := markLaterPlaces(written)
		if givenLater {
			return onceBuilt(e, keptPlaces)
		}
	case *sqlparser.CaseExpr:
		return onceBuilt(e, correctOperator)
	}
	return e
}

// correctOperator replaces one of the engine's operators, or gives a constant or a variable the type that it has in MySQL.
func correctOperator(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	switch e := e.(type) {
	case *expression.Literal: // the engine makes a constant such as 200 unsigned, and what comes of it
		if !types.IsUnsigned(e.Typ) {
			break
		} else if bits, _ := sqlvalue.BitsOf(nil, e.Value()); bits <= math.MaxInt64 {
			return expression.NewLiteral(int64(bits), types.Int64), nil
		}
	case *expression.UserVar: // it has the engine's type for the value that was set
		value, err := e.Eval(ctx, nil)
		if t := e.Type(ctx); types.IsUnsigned(t) && t != types.Uint64 || value == true || value == false {
			return converted(e, types.Int64), err
		} else if text, ok := t.(sql.StringType); ok && isText(t) && text.CharacterSet() != sql.CharacterSet_utf8mb4 { // it yields to any column
			return ranked(retyped(e, t), constantCoercibility), err
		} else if number, ok := value.(*apd.Decimal); ok {
			return retyped(e, Fixed(int(max(-number.Exponent, 0)))), err
		}
	case *expression.SystemVar: // the engine's types for its text are none that a column or a constant can have
		if !isNumber(e.Type(ctx)) {
			return ranked(retyped(e, types.CreateLongText(nearest(sql.Collation_utf8mb3_general_ci))), constantCoercibility), nil
		}
	case *arithmetic:
	case *expression.BitOp:
		return bitOperator(ctx, e.Op, e.Children()), nil
	case expression.ArithmeticOp:
		return correctArithmetic(ctx, e)
	case *expression.UnaryMinus:
		return negate(ctx, e.Child), nil
	case *expression.Binary:
		return castToString(ctx, "BINARY(%s)", e.Child, true, -1), nil
	case *expression.Case:
		return correctCase(ctx, e)
	case *json.JSONExtract:
		return functions()["json_extract"](ctx, e.Children())
	case *json.JSONUnquote:
		extracted, err := correctOperator(ctx, e.Child)
		if err != nil {
			return nil, err
		}
		return functions()["json_unquote"](ctx, []sql.Expression{extracted})
	}
	return e, nil
}

// keepDigits protects a decimal constant that is compared with a column. The
// engine would round it to the column's scale, so that 1.01 > 1.005 would be false.
func keepDigits(operand sqlparser.Expr) sqlparser.Expr {
	if enclosed, ok := operand.(*sqlparser.ParenExpr); ok {
		enclosed.Expr = keepDigits(enclosed.Expr)
	}
	if value, ok := operand.(*sqlparser.SQLVal); !ok || (value.Type != sqlparser.FloatVal && value.Type != sqlparser.ValArg) {
		return operand
	}
	return onceBuilt(operand, func(_ *sql.Context, e sql.Expression) (sql.Expression, error) {
		if literal, ok := e.(*expression.Literal); ok {
			if typ, ok := literal.Typ.(sql.DecimalType); ok && typ.Scale() > 0 {
				return expression.NewLiteral(literal.Value(), types.CreateLiteralDecimalType(types.DecimalTypeMaxPrecision+1, typ.Scale())), nil
			}
		}
		return e, nil
	})
}

// onceBuilt has the engine pass an expression through change as soon as it has built it.
// What uses the expression, a derived table too, then sees the corrected type.
func onceBuilt(e sqlparser.Expr, change func(*sql.Context, sql.Expression) (sql.Expression, error)) sqlparser.Expr {
	return sqlparser.InjectedExpr{Auth: unchecked, Expression: &pending{e, change}, Children: sqlparser.Exprs{e}}
}

type pending struct {
	written sqlparser.Expr
	change  func(*sql.Context, sql.Expression) (sql.Expression, error)
}

func (p *pending) String() string { return sqlparser.String(p.written) }

func (p *pending) WithResolvedChildren(ctx context.Context, children []any) (any, error) {
	if err := ctx.Err(); err != nil { // a long statement may be killed while it is planned
		return nil, err
	}
	return p.change(ctx.(*sql.Context), children[0].(sql.Expression))
}

// materialized reports whether MySQL keeps a derived table's rows in a temporary table, and does not merge it into the query.
func materialized(query sqlparser.SelectStatement) bool {
	selected, ok := query.(*sqlparser.Select)
	if !ok {
		return false
	}
	return len(selected.From) == 0 || len(selected.GroupBy) > 0 || selected.Limit != nil || selected.Having != nil || selected.QueryOpts.Distinct ||
		sqltree.Contains(selected.SelectExprs, func(node sqlparser.SQLNode) bool {
			call, ok := node.(*sqlparser.FuncExpr)
			return ok && (call.IsAggregate() || call.Over != nil)
		})
}

// dropSpareDigits has a query's computed columns Rounded.
func dropSpareDigits(query sqlparser.SelectStatement) {
	switch q := query.(type) {
	case *sqlparser.ParenSelect:
		dropSpareDigits(q.Select)
	case *sqlparser.Select:
		for _, item := range q.SelectExprs {
			if column, ok := item.(*sqlparser.AliasedExpr); ok && divides(column.Expr) {
				column.Expr = onceBuilt(&sqlparser.ParenExpr{Expr: column.Expr}, func(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
					return Rounded(ctx, e), nil
				})
			}
		}
	}
}

// divides reports whether an expression that has not been wrapped yet has a quotient or an average.
func divides(e sqlparser.Expr) (found bool) {
	_ = sqltree.Walk(func(node sqlparser.SQLNode) (bool, error) {
		switch n := node.(type) {
		case *sqlparser.BinaryExpr:
			found = found || n.Operator == sqlparser.DivStr
		case *sqlparser.FuncExpr:
			found = found || n.Name.EqualString("avg")
		case sqlparser.InjectedExpr:
			return false, nil
		}
		return !found, nil
	}, e)
	return found
}

// AsWritten returns the placeholder that CorrectTree has made an operand of, or else the operand.
func AsWritten(operand sqlparser.Expr) sqlparser.Expr {
	if injected, ok := operand.(sqlparser.InjectedExpr); ok && len(injected.Children) == 1 {
		if value, ok := injected.Children[0].(*sqlparser.SQLVal); ok && value.Type == sqlparser.ValArg {
			return value
		}
	}
	return operand
}
