package sqlexpr

import (
	"encoding/hex"
	"math/big"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Assignable gives e the form in which a column reads it, where its value alone would not tell. In a column of numbers
// a hexadecimal constant is an integer, and an ENUM its place. In any other an ENUM is its label, and in one of strings a time is what it prints.
func Assignable(ctx *sql.Context, e sql.Expression, column sql.Type) sql.Expression {
	t := e.Type(ctx)
	switch {
	case isNumber(column):
		if literal, ok := e.(*expression.Literal); ok && t == types.LongBlob {
			if bytes, ok := literal.Value().([]byte); ok {
				return expression.NewLiteral(apd.NewWithBigInt(new(apd.BigInt).SetMathBigInt(new(big.Int).SetBytes(bytes)), 0), Fixed(0))
			}
		}
	case types.IsEnum(t), isTemporal(t) && isString(column):
		if text, ok := asText(ctx, e).(*call); ok {
			return scaleText(ctx, text)
		}
	case types.IsYear(t) && types.IsText(column):
		return asText(ctx, e)
	}
	return e
}

// plainBytes is for _binary X'31', which is no number. Only a hexadecimal constant holds a []byte.
func plainBytes(_ *sql.Context, e sql.Expression) sql.Expression {
	if literal, ok := e.(*expression.Literal); ok {
		if bytes, ok := literal.Value().([]byte); ok {
			return expression.NewLiteral(string(bytes), types.LongBlob)
		}
	}
	return e
}

// spellBitsAsHex makes of b'1000001' the constant that it is in MySQL. The engine takes it for an integer wherever it stands.
func spellBitsAsHex(constant *sqlparser.SQLVal) {
	if constant.Type == sqlparser.BitVal {
		bits, _ := new(big.Int).SetString("0"+string(constant.Val), 2) // the tokenizer has checked them
		constant.Type, constant.Val = sqlparser.HexVal, hex.AppendEncode(nil, bits.FillBytes(make([]byte, (len(constant.Val)+7)/8)))
	}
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
