package backend

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
	"github.com/dolthub/go-mysql-server/sql/plan"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
)

// showCreate answers SHOW CREATE TABLE from the stored definition. It returns nil for a table that is the engine's own.
func showCreate(ctx *sql.Context, n *plan.ShowCreateTable) (sql.RowIter, error) {
	found, _ := tableNamed(n.Child, "")
	t, ours := found.(*Table)
	if !ours || n.IsView {
		return nil, nil
	}
	var lines []string
	for ordinal := range t.stored.Visible {
		lines = append(lines, t.columnDefinition(ctx, ordinal))
	}
	lines = append(lines, t.keyDefinitions()...)
	for _, check := range t.stored.Checks {
		lines = append(lines, fmt.Sprintf("CONSTRAINT %s CHECK (%s)", sqlexpr.QuoteName(check.Name), shownText(check.Expression)))
	}
	options := "ENGINE=InnoDB"
	if _, ok := t.stored.AutoIncrementColumn(); ok {
		if next, err := t.PeekNextAutoIncrementValue(ctx); err != nil {
			return nil, err
		} else if next > 1 {
			options += fmt.Sprint(" AUTO_INCREMENT=", next)
		}
	}
	options += fmt.Sprintf(" DEFAULT CHARSET=%s COLLATE=%s", t.Collation().CharacterSet(), t.Collation()) + commentClause("=", t.stored.Comment)
	kind := "TABLE"
	if schema.IsTemporary(t.stored.Database) {
		kind = "TEMPORARY TABLE"
	}
	text := fmt.Sprintf("CREATE %s %s (\n  %s\n) %s", kind, sqlexpr.QuoteName(t.Name()), strings.Join(lines, ",\n  "), options)
	return sql.RowsToRowIter(sql.Row{t.Name(), text}), nil
}

func commentClause(separator, comment string) string {
	if comment == "" {
		return ""
	}
	return " COMMENT" + separator + sqlexpr.QuoteText(comment)
}

func (t *Table) columnDefinition(ctx *sql.Context, ordinal int) string {
	c := t.stored.Columns[t.stored.Visible[ordinal]]
	text := sqlexpr.QuoteName(c.Name) + " " + typeText(c.Type)
	if (c.Type.Kind == schema.Text || c.Type.Kind == schema.Enum) && c.Type.Collation != t.stored.Collation {
		collation := sqltype.Collation(c.Type.Collation)
		if collation.CharacterSet() != t.Collation().CharacterSet() {
			text += " CHARACTER SET " + collation.CharacterSet().Name()
		}
		text += " COLLATE " + collation.Name()
	}
	if g := c.Generated; g != nil {
		text += " GENERATED ALWAYS AS (" + shownText(g.Expression) + ") " + generatedKind(g)
	}
	if !c.Nullable {
		text += " NOT NULL"
	}
	if c.AutoIncrement {
		text += " AUTO_INCREMENT"
	}
	if c.Default != "" {
		value, constant := t.defaultText(ctx, ordinal)
		switch {
		case !constant || c.Type.Bit:
		case !utf8.ValidString(value):
			value = fmt.Sprintf("0x%X", value)
		default:
			value = sqlexpr.QuoteText(value)
		}
		text += " DEFAULT " + value
	}
	if c.OnUpdate != "" {
		text += " ON UPDATE " + currentTimestamp(strconv.Itoa(c.Type.Scale))
	}
	return text + commentClause(" ", c.Comment)
}

// typeText spells a type as MySQL does, without its collation.
func typeText(t schema.Type) string {
	switch {
	case t.Boolean:
		return "tinyint(1)"
	case t.Kind == schema.Enum:
		labels := make([]string, len(t.Labels))
		for i, label := range t.Labels {
			labels[i] = sqlexpr.QuoteText(label)
		}
		return "enum(" + strings.Join(labels, ",") + ")"
	}
	t.Collation = ""
	return strings.ToLower(t.String())
}

func (t *Table) keyDefinitions() (lines []string) {
	_, keyless := t.stored.RowIDColumn()
	for n, index := range t.stored.Indexes {
		if index.WriteOnly || n == 0 && keyless {
			continue
		}
		key := "KEY " + sqlexpr.QuoteName(index.Name)
		if n == 0 {
			key = "PRIMARY KEY"
		} else if index.Unique {
			key = "UNIQUE " + key
		}
		names := make([]string, len(index.Columns))
		for i, position := range index.Columns {
			if column := t.stored.Columns[position]; column.IsKeyExpression() {
				names[i] = "(" + shownText(column.Generated.Expression) + ")"
			} else {
				names[i] = sqlexpr.QuoteName(column.Name)
			}
		}
		lines = append(lines, key+" ("+strings.Join(names, ",")+")"+commentClause(" ", index.Comment))
	}
	return lines
}

// shownText spells a stored expression as MySQL does.
func shownText(expression string) string {
	tree, err := sqlexpr.Read(expression)
	if err != nil {
		return expression
	}
	return sqlexpr.SpellEnclosed(tree)
}

// enclose spells an expression in one pair of parentheses.
func enclose(tree ast.Expr) string {
	if _, enclosed := sqlexpr.Written(tree).(*ast.ParenExpr); !enclosed {
		tree = &ast.ParenExpr{Expr: tree}
	}
	return sqlexpr.SpellEnclosed(tree)
}

// listingChecks marks the context in which information_schema asks for CHECKs.
type listingChecks struct{}

// ListChecks has an engine's information_schema list the CHECKs, which tables keep from the rest of it.
func ListChecks(database sql.Database) {
	for _, name := range []string{information_schema.CheckConstraintsTableName, information_schema.TableConstraintsTableName} {
		found, _, _ := database.GetTableInsensitive(sql.NewEmptyContext(), name) // it only looks in a map
		t := found.(*information_schema.InformationSchemaTable)
		list := t.Reader
		t.Reader = func(ctx *sql.Context, catalog sql.Catalog) (sql.RowIter, error) {
			return list(ctx.WithContext(context.WithValue(ctx.Context, listingChecks{}, true)), catalog)
		}
	}
}

// GetChecks gives the CHECKs only to information_schema. The engine would bind them in a way of its own, and editor enforces them.
func (t *Table) GetChecks(ctx *sql.Context) (checks []sql.CheckDefinition, err error) {
	if ctx.Value(listingChecks{}) == nil {
		return nil, nil
	}
	for _, check := range t.stored.Checks {
		checks = append(checks, sql.CheckDefinition{Name: check.Name, CheckExpression: shownText(check.Expression), Enforced: true})
	}
	return checks, nil
}
