package sqlexpr

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// Assignable gives e the form in which a column reads it, where its value alone would not tell. In a column of numbers
// a hexadecimal constant is an integer, and an ENUM its place. In any other an ENUM is its label, and in one of strings a time is what it prints.
func Assignable(ctx *sql.Context, e sql.Expression, column sql.Type) sql.Expression {
	e = StoredAs(ctx, e, column)
	t := e.Type(ctx)
	switch {
	case isNumber(column):
		if number := hexNumber(e); number != nil {
			return expression.NewLiteral(apd.NewWithBigInt(new(apd.BigInt).SetMathBigInt(number), 0), Fixed(0))
		}
	case types.IsEnum(t), isTemporal(t) && isString(column), types.IsTextBlob(column) && ColumnPlaces(ctx, e) > 0:
		if text, ok := asText(ctx, e).(*call); ok {
			return scaleText(ctx, text)
		}
	case types.IsBit(t):
		return refusingBits("for a column that holds no numbers")(ctx, e)
	case types.IsYear(t) && types.IsText(column):
		return asText(ctx, e)
	}
	return e
}

// StoredAs is the part of Assignable that looks into e, and so must come before a planner hides that.
func StoredAs(ctx *sql.Context, e sql.Expression, column sql.Type) sql.Expression {
	if isBytes(column) {
		return foreignBytes(ctx, e)
	}
	return parametersAs(ctx, e, column)
}

// Prints reports whether e makes text of anything that comes from the given field.
func Prints(ctx *sql.Context, e sql.Expression, field int) bool {
	return transform.InspectExpr(ctx, e, func(_ *sql.Context, part sql.Expression) bool {
		c, ok := part.(*call)
		return ok && (c.name == "text" || c.name == "scaled text") && transform.InspectExpr(ctx, c, func(_ *sql.Context, leaf sql.Expression) bool {
			read, ok := leaf.(*expression.GetField)
			return ok && read.Index() == field
		})
	})
}
