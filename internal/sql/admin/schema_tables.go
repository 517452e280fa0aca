package admin

import (
	"context"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// schemaTables are Bulkhead's own tables of information_schema. One takes the place of the engine's of its name.
func schemaTables() []listedTable {
	return []listedTable{
		eventsTable(), eventRunsTable(), importErrorsTable(),
		pipelineFiles(), viewsTable(), viewUsageTable(),
	}
}

type listedTable struct {
	name    string
	columns sql.Schema
	list    func(a *Admin, call *statement.Call, yield func(sql.Row) bool) error
}

// schemaTable makes a table whose rows list streams. equal has the columns that the query compares with a constant, which
// it does again, so list may pass over the rows that surely differ. They are compared in any case, as names are.
func schemaTable[T any](name string, columns result[T], list func(a *Admin, call *statement.Call, equal map[string]string, yield func(T) bool) error,
) listedTable {
	schema := columns.schema()
	for _, column := range schema {
		column.Source, column.DatabaseSource = name, sql.InformationSchemaDatabaseName
	}
	return listedTable{name, schema, func(a *Admin, call *statement.Call, yield func(sql.Row) bool) error {
		return list(a, call, session.Equalities(call), func(item T) bool { return yield(columns.rows(item)[0]) })
	}}
}

// informationSchema is the engine's, with schemaTables.
type informationSchema struct {
	sql.Database
	admin *Admin
}

func (d informationSchema) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	for _, t := range schemaTables() {
		if strings.EqualFold(t.name, name) {
			table := &information_schema.InformationSchemaTable{TableName: t.name, TableSchema: t.columns, Reader: d.reader(t)}
			return table.AssignCatalog(d.admin.engine.Analyzer.Catalog), true, nil
		}
	}
	return d.Database.GetTableInsensitive(ctx, name)
}

func (d informationSchema) GetTableNames(ctx *sql.Context) ([]string, error) {
	names, err := d.Database.GetTableNames(ctx)
	for _, t := range schemaTables() {
		if !slices.Contains(names, t.name) {
			names = append(names, t.name)
		}
	}
	return names, err
}

func (d informationSchema) reader(t listedTable) func(*sql.Context, sql.Catalog) (sql.RowIter, error) {
	return func(ctx *sql.Context, engine sql.Catalog) (sql.RowIter, error) {
		if _, err := d.admin.callerInView(ctx); err != nil {
			return nil, err
		}
		listing, cancel := context.WithCancel(ctx.Context)
		r := &listedRows{cancel: cancel}
		r.next, r.stop = iter.Pull(func(yield func(sql.Row) bool) {
			defer goroutines.Recover("listing "+t.name, &r.err)
			r.err = t.list(d.admin, statement.NewCall(ctx.WithContext(listing), engine), yield)
		})
		return r, nil
	}
}

type listedRows struct {
	next         func() (sql.Row, bool)
	stop, cancel func()
	err          error
}

func (r *listedRows) Next(*sql.Context) (sql.Row, error) {
	if row, more := r.next(); more {
		return row, nil
	} else if r.err != nil {
		return nil, r.err
	}
	return nil, io.EOF
}

func (r *listedRows) Close(*sql.Context) error {
	r.cancel()
	r.stop()
	return nil
}
