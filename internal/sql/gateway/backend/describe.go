package backend

import (
	"context"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
)

// description is what MySQL tells of a column, by the names that SHOW FULL COLUMNS and information_schema give it.
type description map[string]any

func (t *Table) describe(ctx *sql.Context, name string) description {
	ordinal := t.schema.IndexOfColName(name)
	column, position := t.schema.Schema[ordinal], t.stored.Visible[ordinal]
	stored, key := t.stored.Columns[position], ""
	for n, index := range t.stored.Indexes {
		switch {
		case n == 0 && column.PrimaryKey:
			key = "PRI"
		case index.WriteOnly || index.Columns[0] != position || key == "PRI":
		case index.Unique && len(index.Columns) == 1:
			key = "UNI"
		case key == "":
			key = "MUL"
		}
	}
	var value any
	if column.Default != nil {
		text, constant := t.defaultText(ctx, ordinal)
		if value = text; constant && stored.Type.Kind == schema.Binary && text != "" {
			value = fmt.Sprintf("0x%X", text)
		} else if !constant && text[0] == '(' {
			value = text[1 : len(text)-1]
		}
	}
	extra := []string{column.Extra}
	if !column.Default.IsLiteral() {
		extra = append(extra, "DEFAULT_GENERATED")
	}
	digits := strings.TrimSuffix(fmt.Sprintf("(%d)", stored.Type.Scale), "(0)")
	if stored.OnUpdate != "" {
		extra = append(extra, "on update CURRENT_TIMESTAMP"+digits)
	}
	d := description{"key": key, "default": value, "extra": strings.TrimSpace(strings.Join(extra, " "))}
	if g := stored.Generated; g != nil {
		d["extra"], d["generation_expression"] = generatedKind(g)+" GENERATED", shownText(g.Expression)
	}
	switch stored.Type.Kind {
	case schema.Time:
		d["type"], d["datetime_precision"] = "time"+digits, stored.Type.Scale
	case schema.Float:
		if d["type"] = typeText(stored.Type); stored.Type.Places > 0 {
			d["numeric_precision"], d["numeric_scale"] = stored.Type.Digits, stored.Type.Places
		}
	case schema.Date:
		d["datetime_precision"] = nil
	case schema.Text, schema.Enum:
		d["collation"] = column.Type.(sql.TypeWithCollation).Collation().Name()
		if stored.Type.Large {
			d["character_maximum_length"] = stored.Type.Length
		}
		d["type"] = typeText(stored.Type)
	default:
	}
	return d
}

// withShards adds how many a table lies on.
func (d description) withShards(found sql.Table) description {
	if t, ours := found.(*Table); ours {
		d["create_options"] = fmt.Sprint("shards=", t.stored.Shards)
	}
	return d
}

// describer gives the values that replace the engine's in one of its rows.
type describer = func(*sql.Context, sql.Row) (description, error)

// amend replaces values in the rows that the engine has listed.
func amend(ctx *sql.Context, listed sql.RowIter, columns sql.Schema, describe describer) (sql.RowIter, error) {
	rows, err := sql.RowIterToRows(ctx, listed)
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		d, err := describe(ctx, row)
		if err != nil {
			return nil, err
		}
		for at, column := range columns {
			name := strings.ToLower(column.Name)
			for _, key := range []string{name, strings.TrimPrefix(strings.TrimPrefix(name, "column_"), "table_")} {
				if value, ok := d[key]; ok {
					row[at] = value
				}
			}
		}
	}
	return sql.RowsToRowIter(rows...), nil
}

func amendTable(t *information_schema.InformationSchemaTable, describerIn func(sql.Catalog) describer) {
	list := t.Reader
	t.Reader = func(ctx *sql.Context, catalog sql.Catalog) (sql.RowIter, error) {
		listed, err := list(ctx, catalog)
		if err != nil {
			return nil, err
		}
		return amend(ctx, listed, t.TableSchema, describerIn(catalog))
	}
}

// amending marks the context in which the engine builds a SHOW that Builder is about to amend.
type amending struct{}

// show amends SHOW TABLES, SHOW TABLE STATUS, SHOW CHARACTER SET and SHOW COLUMNS.
func (b Builder) show(ctx *sql.Context, node sql.Node, row sql.Row) (sql.RowIter, error) {
	var describe describer
	if status, ok := node.(*plan.ShowTableStatus); ok {
		describe = func(ctx *sql.Context, row sql.Row) (description, error) {
			found, _, err := status.Database().GetTableInsensitive(ctx, row[0].(string))
			if _, isView := found.(*View); isView {
				return describeView(nil), nil
			}
			return describeSize(ctx, found).withShards(found), err
		}
	}
	if list, ok := node.(*plan.ShowTables); ok {
		describe = func(ctx *sql.Context, row sql.Row) (description, error) {
			defined, err := session.View(ctx)
			if err != nil {
				return nil, err
			} else if _, isView := defined.FindView(catalog.Name{Database: list.Database().Name(), Table: row[0].(string)}); isView {
				return describeView("VIEW"), nil
			}
			return nil, nil
		}
	}
	if _, ok := node.(*plan.ShowCharset); ok {
		describe = describeCharacterSet
	}
	if columns, ok := node.(*plan.ShowColumns); ok {
		found, _ := tableNamed(columns.Child, "")
		t, err := describable(ctx, found)
		if t == nil {
			return nil, err
		}
		describe = func(ctx *sql.Context, row sql.Row) (description, error) {
			return t.describe(ctx, row[0].(string)), nil
		}
	}
	if ctx.Value(amending{}) != nil {
		return nil, nil
	}
	listed, err := b.Engine.Build(ctx.WithContext(context.WithValue(ctx.Context, amending{}, true)), node, row)
	if err != nil {
		return nil, err
	}
	return amend(ctx, listed, node.Schema(ctx), describe)
}

// AmendInformationSchema has the engines that are made from now on amend TABLES and COLUMNS.
func AmendInformationSchema() {
	databases := information_schema.AllDatabasesWithNames
	information_schema.AllDatabasesWithNames = func(ctx *sql.Context, catalog sql.Catalog, _ bool) ([]information_schema.DbWithNames, error) {
		return databases(ctx, catalog, false) // for TABLES it would pass over the caller's grants
	}
	tables, columns := information_schema.NewTablesTable, information_schema.NewColumnsTable
	information_schema.NewTablesTable = func() *information_schema.InformationSchemaTable {
		t := tables()
		amendTable(t, func(catalog sql.Catalog) describer {
			return func(ctx *sql.Context, row sql.Row) (description, error) {
				found, _, _ := catalog.Table(ctx, row[1].(string), row[2].(string)) // one that may not be read has no size
				if _, isView := found.(*View); isView {
					const viewType = 2 // among the values of that ENUM
					return describeView(viewType), nil
				} else if !wantsSizes(ctx) {
					return unknownSize().withShards(found), nil
				}
				return describeSize(ctx, found).withShards(found), nil
			}
		})
		return t
	}
	information_schema.NewColumnsTable = func() *information_schema.ColumnsTable {
		t := columns()
		list := t.RowIter
		t.RowIter = func(ctx *sql.Context, catalog sql.Catalog, defaults sql.Schema) (sql.RowIter, error) {
			listed, err := list(ctx, catalog, defaults)
			if err != nil {
				return nil, err
			}
			return amend(ctx, listed, t.TableSchema, func(ctx *sql.Context, row sql.Row) (description, error) {
				found, _, err := catalog.Table(ctx, row[1].(string), row[2].(string))
				if ours, _ := describable(ctx, found); ours != nil { // a view that fails has no rows here
					return ours.describe(ctx, row[3].(string)), nil
				}
				return nil, err
			})
		}
		return t
	}
}
