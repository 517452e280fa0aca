package sqlexpr

import (
	"encoding/hex"
	"math/big"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// A hexadecimal or bit constant is bytes, and an integer to whatever asks it for a number.

// IsHex reports whether e is such a constant.
func IsHex(e sql.Expression) bool { return hexNumber(e) != nil }

// hexNumber is nil for any other expression.
func hexNumber(e sql.Expression) *big.Int {
	if literal, ok := e.(*expression.Literal); ok && literal.Typ == types.LongBlob {
		if bytes, ok := literal.Value().([]byte); ok {
			return new(big.Int).SetBytes(bytes)
		}
	}
	return nil
}

// choosesHex reports whether e is an IF or a CASE that may give such a constant. Unlike COALESCE, they pass on the request for a number.
func choosesHex(e sql.Expression) bool {
	c, ok := e.(*call)
	return ok && (c.name == "if" || c.name == "case") && isString(c.typ) &&
		slices.ContainsFunc(resultsOf(c.args), func(result sql.Expression) bool { return IsHex(result) || choosesHex(result) })
}

// choosingDoubles has an IF or a CASE read each of its results as a number.
func choosingDoubles(ctx *sql.Context, c *call) sql.Expression {
	numeric := firstTrue(ctx, withResults(c.args, mapped(ctx, resultsOf(c.args), asDouble)))
	numeric.name, numeric.format = c.name, c.format
	return numeric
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
