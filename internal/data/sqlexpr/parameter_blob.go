package sqlexpr

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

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

// TypeBlobs makes binary the BLOBs whose bytes a statement counts. Its tree must be as it was parsed.
func TypeBlobs(tree sqlparser.SQLNode, values []sqltypes.Value) {
	_ = sqltree.Walk(func(node sqlparser.SQLNode) (bool, error) { // the visitor returns no error
		if f, ok := node.(*sqlparser.FuncExpr); ok && len(f.Exprs) > 0 && slices.Contains(countsUnits, f.Name.Lowered()) {
			makeBinary(f.Exprs[0], values)
		}
		return true, nil
	}, tree)
}

func makeBinary(operand sqlparser.SQLNode, values []sqltypes.Value) {
	switch e := operand.(type) {
	case *sqlparser.AliasedExpr:
		makeBinary(e.Expr, values)
	case *sqlparser.ParenExpr:
		makeBinary(e.Expr, values)
	case *sqlparser.TrimExpr:
		makeBinary(e.Str, values)
	case *sqlparser.FuncExpr:
		for i, arg := range e.Exprs {
			if name := e.Name.Lowered(); name == "coalesce" || i == 0 && slices.Contains(keepsUnits, name) {
				makeBinary(arg, values)
			}
		}
	case *sqlparser.SQLVal:
		n, _ := strconv.Atoi(strings.TrimPrefix(string(e.Val), ":v"))
		if e.Type == sqlparser.ValArg && n >= 1 && n <= len(values) && values[n-1].Type() == sqltypes.Blob {
			values[n-1] = sqltypes.MakeTrusted(sqltypes.VarBinary, values[n-1].Raw())
		}
	}
}
