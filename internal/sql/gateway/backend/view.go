package backend

import (
	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
)

// View is a view as SHOW and information_schema list it. It has no rows: the planner puts its query in its place.
type View struct {
	provider *Provider
	stored   *schema.View
}

var errViewIsListed = fault.NotSupported("a view in this statement")

func (v *View) Name() string               { return v.stored.Name }
func (v *View) String() string             { return v.stored.Name }
func (v *View) Collation() sql.CollationID { return sql.Collation_Default }

func (v *View) Partitions(*sql.Context) (sql.PartitionIter, error) { return nil, errViewIsListed }

func (v *View) PartitionRows(*sql.Context, sql.Partition) (sql.RowIter, error) {
	return nil, errViewIsListed
}

// Schema is empty for a view whose tables no longer fit it.
func (v *View) Schema(ctx *sql.Context) sql.Schema {
	t, err := v.asTable(ctx)
	if err != nil {
		return nil
	}
	return t.Schema(ctx)
}

// asTable returns one with the columns that the view has now, which is only good for describing them.
func (v *View) asTable(ctx *sql.Context) (*Table, error) {
	describe := func() (*Table, error) {
		columns, err := v.provider.ViewColumns(ctx, v.stored)
		if err != nil {
			return nil, err
		}
		t, err := schema.New(v.stored.Database, v.stored.Name, columns, nil)
		if err != nil {
			return nil, err
		}
		return &Table{layout: &layout{stored: t, schema: engineSchema(t)}}, nil
	}
	return session.Local(ctx, v.stored, func() func() (*Table, error) { return wait.OnceValues(describe) })()
}

// describable returns the table that tells of the columns of a table or a view. It is nil for one of the engine's.
func describable(ctx *sql.Context, found sql.Table) (*Table, error) {
	if v, isView := found.(*View); isView {
		return v.asTable(ctx)
	}
	t, _ := found.(*Table)
	return t, nil
}

// describeView replaces what the engine has listed as if the view were a table.
func describeView(typ any) description {
	d := description{"type": typ, "comment": "VIEW"}
	for _, name := range []string{
		"engine", "version", "row_format", "rows", "avg_row_length", "data_length", "max_data_length", "index_length", "data_free",
		"auto_increment", "update_time", "check_time", "collation", "checksum", "create_options",
	} {
		d[name] = nil
	}
	return d
}
