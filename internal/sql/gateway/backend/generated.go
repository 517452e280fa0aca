package backend

import (
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/information_schema"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/pushdown"
)

// keyExpression is an expression whose values an index has, in the form that two can be compared in.
type keyExpression struct {
	pushdown.Expr
	position int
	// The values hold only for a session that gives the expression these collations, and with onlyUTC has that zone.
	collations []sql.CollationID
	onlyUTC    bool
}

// keyExpressionsOf lists those of a table's readable indexes.
func keyExpressionsOf(t *schema.Table) (found []keyExpression) {
	for _, position := range t.GeneratedColumns() {
		// Any other generated column may round its expression's value, and a DECIMAL one drops the digits of a quotient.
		column := t.Columns[position]
		if !column.IsKeyExpression() || t.Pending(position) || column.Type.Kind == schema.Decimal {
			continue
		}
		ctx, e, err := sqltype.BindGenerated(t, column.Generated)
		if err != nil {
			continue // writers report it
		}
		if clause, ok := e.(*expression.CollatedExpression); ok { // which changes no value, and is the column's collation
			e = clause.Child()
		}
		described, ok := pushdown.Describe(ctx, t, e, func(e sql.Expression) (pushdown.Expr, bool) {
			field, ok := e.(*expression.GetField)
			if !ok {
				return pushdown.Expr{}, false
			}
			return pushdown.Column(field.Index()), true
		})
		if ok && !sqlexpr.ReadsToday(ctx, e) && !sqlexpr.IsOutdated(ctx, e) {
			found = append(found, keyExpression{uncollated(described), position, sqlexpr.CollationsIn(ctx, e), sqlexpr.ReadsOffsets(ctx, e)})
		}
	}
	return found
}

// uncollated leaves out the collations of constants, which count only as far as sqlexpr.CollationsIn says.
func uncollated(e pushdown.Expr) pushdown.Expr {
	if e.Type != nil {
		typ := *e.Type
		typ.Collation, typ.Revised, e.Type = "", false, &typ
	}
	for i, arg := range e.Args {
		e.Args[i] = uncollated(arg)
	}
	return e
}

// keyPositions returns the columns that hold e's value: the one that it names, or the hidden ones of its indexes.
func (s *Scan) keyPositions(ctx *sql.Context, e sql.Expression) (positions []int) {
	if position, ok := s.position(e); ok {
		return []int{position}
	}
	isForeign := func(slot int) bool { return !slices.Contains(s.Slots, slot) }
	if len(s.Table.keyExpressions) == 0 || slices.ContainsFunc(executor.Slots(e), isForeign) {
		return nil
	}
	described, ok := s.describe(ctx, new(pushdown.Room), e, nil)
	for _, key := range s.Table.keyExpressions {
		if ok && reflect.DeepEqual(key.Expr, uncollated(described)) && (!key.onlyUTC || s.Table.zone == time.UTC) &&
			slices.Equal(key.collations, sqlexpr.CollationsIn(ctx, e)) {
			positions = append(positions, key.position)
		}
	}
	return positions
}

// generatedKind is how MySQL names that of a generated column.
func generatedKind(g *schema.Generated) string {
	if g.Stored {
		return "STORED"
	}
	return "VIRTUAL"
}

func (a assigner) isGenerated() bool { return a.table.stored.Columns[a.position].Generated != nil }

// listingKeyParts marks the context in which information_schema.STATISTICS asks for indexes.
type listingKeyParts struct{}

// withStandIns names a column for each expression of an index, since the engine lists no other parts.
type withStandIns struct{ index }

func (i withStandIns) Expressions() []string {
	names := i.index.Expressions()
	for n, position := range i.stored.Columns {
		if i.table.stored.Columns[position].IsKeyExpression() {
			names[n] = i.table.Name() + "." + i.table.schema.Schema[0].Name
		}
	}
	return names
}

// ListKeyExpressions has an engine's information_schema list the expressions of indexes.
func ListKeyExpressions(database sql.Database) {
	// It only looks in a map.
	found, _, _ := database.GetTableInsensitive(sql.NewEmptyContext(), information_schema.StatisticsTableName)
	embedded := reflect.ValueOf(found).Elem().FieldByName("InformationSchemaTable") // in a type that is not exported
	statistics := embedded.Interface().(*information_schema.InformationSchemaTable)
	list := statistics.Reader
	statistics.Reader = func(ctx *sql.Context, catalog sql.Catalog) (sql.RowIter, error) {
		return list(ctx.WithContext(context.WithValue(ctx.Context, listingKeyParts{}, true)), catalog)
	}
	amendTable(statistics, func(catalog sql.Catalog) describer {
		return func(ctx *sql.Context, row sql.Row) (description, error) {
			found, _, err := catalog.Table(ctx, row[1].(string), row[2].(string))
			if t, ours := found.(*Table); ours {
				return t.describeKeyPart(row[5].(string), row[6].(int)-1), nil
			}
			return nil, err
		}
	})
}

func (t *Table) describeKeyPart(index string, part int) description {
	position, found := t.stored.IndexNamed(index)
	if !found || part >= len(t.stored.Indexes[position].Columns) {
		return nil
	}
	column := t.stored.Columns[t.stored.Indexes[position].Columns[part]]
	if !column.IsKeyExpression() {
		return nil
	}
	return description{"column_name": nil, "nullable": "YES", "expression": shownText(column.Generated.Expression)}
}
