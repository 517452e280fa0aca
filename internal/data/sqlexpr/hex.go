package sqlexpr

import (
	"encoding/hex"
	"math/big"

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
