package sqlexpr

import (
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqlvalue"
)

// Spell prints a tree as text that Read takes for the same. Where own, which may be nil, returns true, it has printed the node itself.
func Spell(e ast.Expr, own func(out *ast.TrackedBuffer, node ast.SQLNode) bool) string {
	out := ast.NewTrackedBuffer(func(out *ast.TrackedBuffer, node ast.SQLNode) {
		if n, ok := node.(ast.InjectedExpr); ok && len(n.Children) == 1 { // a correction, which is made again when the text is read
			out.Myprintf("%v", n.Children[0])
		} else if n, ok := node.(*ast.SQLVal); ok && n.Type == ast.StrVal && !utf8.Valid(n.Val) { // the catalog keeps only text
			out.Myprintf("%v", ast.NewHexVal(hex.AppendEncode(nil, n.Val)))
		} else if own == nil || !own(out, node) {
			if out.Len() > 0 && strings.HasSuffix(out.String(), "-") && strings.HasPrefix(ast.String(node), "-") {
				out.WriteByte(' ') // two would begin a comment
			}
			node.Format(out)
		}
	})
	out.Myprintf("%v", e)
	return out.String()
}

// Read returns the tree of a stored expression, as CorrectTree leaves it.
func Read(text string) (ast.Expr, error) {
	stmt, err := Parser{Parser: sql.DefaultMySQLParser}.ParseSimple("select " + text)
	if err != nil {
		return nil, err
	}
	return stmt.(*ast.Select).SelectExprs[0].(*ast.AliasedExpr).Expr, nil
}

// Written returns the node that a correction stands for, or else e.
func Written(e ast.Expr) ast.Expr {
	if n, ok := e.(ast.InjectedExpr); ok && len(n.Children) == 1 {
		return Written(n.Children[0])
	}
	return e
}

// QuoteName spells a name in backticks.
func QuoteName(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

var textEscapes = strings.NewReplacer("'", "''", `\`, `\\`, "\n", `\n`, "\r", `\r`, "\x00", `\0`, "\x1a", `\Z`)

// QuoteText spells text as a constant.
func QuoteText(text string) string { return "'" + textEscapes.Replace(text) + "'" }

// IsConstant reports whether a stored default is a bare constant, and no expression.
func IsConstant(text string) bool {
	tree, err := Read(text)
	for err == nil {
		switch e := Written(tree).(type) {
		case *ast.UnaryExpr: // a sign, or a character set
			tree = e.Expr
		case *ast.CollateExpr:
			tree = e.Expr
		case *ast.SQLVal, ast.BoolVal:
			return true
		default:
			return false
		}
	}
	return false
}

// CurrentTime are the names of NOW.
var CurrentTime = []string{"now", "current_timestamp", "localtime", "localtimestamp"}

// IsCurrentTime reports whether e is a call of NOW.
func IsCurrentTime(e ast.Expr) bool {
	call, ok := e.(*ast.FuncExpr)
	return ok && slices.Contains(CurrentTime, call.Name.Lowered())
}

// ExactText returns the text of a column's value, from which the column would read the same value.
func ExactText(ctx *sql.Context, column sql.Expression, row sql.Row) (string, error) {
	if value, err := column.Eval(ctx, row); err != nil {
		return "", err
	} else if number, ok := value.(float32); ok { // which prints with six digits
		column = expression.NewLiteral(sqlvalue.DoubleOf(nil, strconv.FormatFloat(float64(number), 'e', -1, 32)), types.Float64)
	}
	text := asText(ctx, column)
	if c, ok := text.(*call); ok {
		text = scaleText(ctx, c)
	}
	value, err := text.Eval(ctx, row)
	if err != nil {
		return "", err
	}
	return sqlvalue.StringOf(ctx, value)
}

// SpellEnclosed spells an expression as MySQL shows one: with names in backticks, and each operation in parentheses.
func SpellEnclosed(tree ast.Expr) string {
	var enclosed ast.Expr
	return Spell(tree, func(out *ast.TrackedBuffer, node ast.SQLNode) bool {
		switch n := node.(type) {
		case *ast.ColName:
			out.WriteString(QuoteName(n.Name.String()))
			return true
		case *ast.FuncExpr:
			lowered := *n
			lowered.Name = ast.NewColIdent(n.Name.Lowered())
			lowered.Format(out)
			return true
		case *ast.ParenExpr:
			enclosed = Written(n.Expr)
		case *ast.AndExpr, *ast.OrExpr, *ast.XorExpr, *ast.NotExpr, *ast.ComparisonExpr, *ast.RangeCond, *ast.IsExpr, *ast.BinaryExpr:
			if node != enclosed {
				out.Myprintf("%v", &ast.ParenExpr{Expr: n.(ast.Expr)})
				return true
			}
		}
		return false
	})
}
