package dialect

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
)

// assignable has an ENUM go by its label, and a DATE without a time of day, into a column of text or another ENUM.
// It leaves the rounding of a quotient to the column.
func assignable(ctx *sql.Context, e sql.Expression, column sql.Type) sql.Expression {
	if (types.IsText(column) || types.IsEnum(column)) && misprinted(e.Type(ctx)) {
		return asText(ctx, e)
	}
	return Unrounded(ctx, e)
}

// correctInserted takes the projection that puts an INSERT's values in the table's order. It gives them the table's types.
func correctInserted(ctx *sql.Context, n *plan.Project) (sql.Node, error) {
	switch values := n.Child.(type) {
	case *plan.Values, *plan.Project:
		exact, err := values.(sql.Expressioner).WithExpressions(ctx, mapped(ctx, values.(sql.Expressioner).Expressions(), Unrounded)...)
		if err != nil {
			return nil, err
		}
		n = plan.NewProject(ctx, n.Projections, exact)
	}
	given := n.Child.Schema(ctx)
	return n.WithExpressions(ctx, each(n.Projections, func(e sql.Expression) sql.Expression {
		if field, ok := e.(*expression.GetField); ok && field.Index() < len(given) && misprinted(given[field.Index()].Type) {
			return assignable(ctx, retyped(field, given[field.Index()].Type), field.Type(ctx))
		}
		return e
	})...)
}

func correctCast(ctx *sql.Context, cast *expression.Convert) (sql.Expression, error) {
	operand, from, to := cast.Child, cast.Child.Type(ctx), cast.Type(ctx)
	target, toDecimal := to.(sql.DecimalType)
	var err error
	switch {
	case isText(to) && (types.IsTime(from) || types.IsTimespan(from) || types.IsFloat(from)):
		operand = asText(ctx, operand)
	case isText(to) && types.IsDecimal(from) && hasQuotient(ctx, operand): // it would keep the spare digits
		operand, err = functions()["round"](ctx, []sql.Expression{operand, expression.NewLiteral(int64(Scale(ctx, operand)), types.Int64)})
	case types.IsJSON(to):
		operand = exactJSON(ctx, operand)
	case types.IsTimespan(from) && types.IsNumber(to):
		err = fault.NotSupported("a CAST of a TIME to a number (use TIME_TO_SEC)")
	case toDecimal && target.Precision() < types.DecimalTypeMaxPrecision && (types.IsNumber(from) || isText(from) || types.IsJSON(from)):
		operand, err = clamped(ctx, operand, target)
	default:
		return cast, nil
	}
	if err != nil {
		return nil, err
	}
	return cast.WithChildren(ctx, operand)
}

// clamped has a number that is too large for a DECIMAL become its largest. The engine's CAST gives 0.
func clamped(ctx *sql.Context, e sql.Expression, target sql.DecimalType) (sql.Expression, error) {
	scale, largest := int32(target.Scale()), new(apd.Decimal)
	_, err := apd.BaseContext.Sub(largest, apd.New(1, int32(target.Precision())-scale), apd.New(1, -scale))
	return wrap("clamp", e, e.Type(ctx), func(ctx *sql.Context, value any) (any, error) {
		converted, _, _ := types.InternalDecimalType.Convert(ctx, value) // the cast reports what is no number
		number, ok := converted.(*apd.Decimal)
		if !ok || new(apd.Decimal).Abs(number).Cmp(largest) <= 0 {
			return value, nil
		}
		ctx.Warn(mysql.ERWarnDataOutOfRange, "Out of range value for %s", target)
		limit := new(apd.Decimal).Set(largest)
		limit.Negative = number.Negative
		return limit, nil
	}), err
}
