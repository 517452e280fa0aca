package sqlexpr

import (
	"encoding/hex"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqlvalue"
)

// exactConstant spells a number without an exponent, which would make it a DOUBLE.
func exactConstant(text string) *sqlparser.SQLVal {
	number := sqlvalue.Padded(sqlvalue.DecimalOf(nil, text), 0)
	if number.Exponent == 0 {
		return sqlparser.NewIntVal(number.Append(nil, 'f'))
	}
	return sqlparser.NewFloatVal(number.Append(nil, 'f'))
}

// isTime tells a date or time that CAST leaves as it is. Any other stays text, which is refused where it would be stored.
func isTime(typ query.Type, text string) bool {
	if typ == sqltypes.Time {
		d, clean, ok := sqlvalue.ParseDuration(text)
		return ok && clean && d.Abs() <= sqlvalue.LongestTime
	}
	_, err := time.Parse(time.DateOnly, text[:len(time.DateOnly)])
	if typ == sqltypes.Datetime {
		_, err = time.Parse(time.DateTime, text)
	}
	return err == nil
}

// Parameter returns what a prepared statement's placeholder stands for: the constant that a text statement would have in its place.
func Parameter(value sqltypes.Value) sqlparser.Expr {
	text := value.Raw()
	switch typ := value.Type(); {
	case value.IsNull():
		return &sqlparser.NullVal{}
	case value.IsIntegral():
		return sqlparser.NewIntVal(text)
	case value.IsFloat():
		return sqlparser.NewFloatVal(text)
	case typ == sqltypes.Decimal && sqlvalue.WholeNumeral.Match(text):
		return exactConstant(string(text))
	case (typ == sqltypes.Date || typ == sqltypes.Datetime || typ == sqltypes.Time) && isTime(typ, string(text)):
		to := &sqlparser.ConvertType{Type: typ.String()}
		if afterPoint.Match(text) {
			to.Length = sqlparser.NewIntVal([]byte(strconv.Itoa(sqlvalue.MicroDigits)))
		}
		var operand sqlparser.Expr = sqlparser.NewStrVal(text)
		if typ == sqltypes.Datetime {
			operand = marked(operand, instantLength)
		}
		return withOwnType(&sqlparser.ConvertExpr{Name: "cast", Expr: operand, Type: to})
	case typ == sqltypes.VarBinary, typ == sqltypes.Blob && !utf8.Valid(text): // some drivers send long text as a BLOB
		return withOwnType(&sqlparser.UnaryExpr{Operator: sqlparser.UBinaryStr, Expr: sqlparser.NewHexVal(hex.AppendEncode(nil, text))})
	default:
		return sqlparser.NewStrVal(text)
	}
}

// Noted has note told of the constant that is built for a Parameter.
func Noted(parameter sqlparser.Expr, note func(sql.Expression)) sqlparser.Expr {
	return onceBuilt(parameter, func(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
		e, err := correctOperator(ctx, e)
		note(e)
		return e, err
	})
}

// VariableValue is the value of a variable that EXECUTE names, in the form that Parameter takes.
func VariableValue(ctx *sql.Context, name string) (sqltypes.Value, error) {
	typ, value, err := ctx.GetUserVariable(ctx, name)
	if err != nil || value == nil {
		return sqltypes.NULL, err
	} else if types.IsFloat(typ) {
		return sqltypes.MakeTrusted(sqltypes.Float64, strconv.AppendFloat(nil, sqlvalue.DoubleOf(nil, value), 'e', -1, 64)), nil
	} else if number, ok := value.(*apd.Decimal); ok {
		return sqltypes.MakeTrusted(sqltypes.Decimal, number.Append(nil, 'f')), nil
	}
	if value, err = asText(ctx, expression.NewLiteral(value, typ)).Eval(ctx, nil); err != nil {
		return sqltypes.NULL, err
	}
	text, err := sqlvalue.StringOf(ctx, value)
	kind := sqltypes.VarChar
	switch {
	case isWhole(typ):
		kind = sqltypes.Decimal
	case isBytes(typ):
		kind = sqltypes.VarBinary
	case types.IsDateType(typ) || types.IsTimespan(typ):
		kind, text = typ.Type(), strings.TrimSuffix(text, ".000000")
	case types.IsTime(typ):
		kind, text = sqltypes.Datetime, strings.TrimSuffix(text, ".000000")
	}
	return sqltypes.MakeTrusted(kind, []byte(text)), err
}
