package sqlexpr

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqltree"
)

// MySQL compares and joins a BLOB parameter as text, but counts its bytes in the functions that measure or cut it.
var (
	countsUnits = strings.Fields("char_length character_length insert left lpad mid ord reverse right rpad substr substring")
	keepsUnits  = strings.Fields("any_value ltrim nullif repeat rtrim")
)

// IsAmbiguousBlob reports whether a value is a BLOB that spells a text of fewer characters than bytes.
func IsAmbiguousBlob(value sqltypes.Value) bool {
	return value.Type() == sqltypes.Blob && utf8.Valid(value.Raw()) && utf8.RuneCount(value.Raw()) < value.Len()
}

// TypeBlobs makes binary the ambiguous BLOBs whose bytes a statement counts, and reports whether there are any.
// Its tree must be as it was parsed, and then suits only these values.
func TypeBlobs(tree sqlparser.SQLNode, values []sqltypes.Value) (found bool) {
	_ = sqltree.Walk(func(node sqlparser.SQLNode) (bool, error) { // the visitor returns no error
		for _, operand := range operandsOf(node) {
			if counts(*operand) && makeBinary(*operand, values) {
				*operand, found = onceBuilt(withOwnType(*operand), asTextAgain), true
			}
		}
		found = counts(node) && makeBinary(node, values) || found
		return true, nil
	}, tree)
	return found
}

func counts(node sqlparser.SQLNode) bool {
	f, ok := node.(*sqlparser.FuncExpr)
	return ok && slices.Contains(countsUnits, f.Name.Lowered())
}

func makeBinary(operand sqlparser.SQLNode, values []sqltypes.Value) (found bool) {
	switch e := operand.(type) {
	case *sqlparser.AliasedExpr:
		return makeBinary(e.Expr, values)
	case *sqlparser.ParenExpr:
		return makeBinary(e.Expr, values)
	case *sqlparser.TrimExpr:
		return makeBinary(e.Str, values)
	case *sqlparser.FuncExpr:
		for i, arg := range e.Exprs {
			if name := e.Name.Lowered(); name == "coalesce" || i == 0 && (counts(e) || slices.Contains(keepsUnits, name)) {
				found = makeBinary(arg, values) || found
			}
		}
	case *sqlparser.SQLVal:
		n, _ := strconv.Atoi(strings.TrimPrefix(string(e.Val), ":v"))
		if found = e.Type == sqlparser.ValArg && n >= 1 && n <= len(values) && IsAmbiguousBlob(values[n-1]); found {
			values[n-1] = sqltypes.MakeTrusted(sqltypes.VarBinary, values[n-1].Raw())
		}
	}
	return found
}

// asTextAgain leaves binary a piece that splits a character, or may do so for some row.
func asTextAgain(ctx *sql.Context, piece sql.Expression) (sql.Expression, error) {
	if !isBytes(piece.Type(ctx)) || !isLiteral(piece) {
		return piece, nil
	}
	value, err := piece.Eval(ctx, nil)
	if bytes, ok := value.([]byte); ok && utf8.Valid(bytes) {
		return expression.NewLiteral(string(bytes), types.CreateLongText(ctx.GetCollation())), err
	}
	return piece, err
}
