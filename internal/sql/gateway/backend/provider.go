// Package backend presents the cluster's databases and tables to the SQL engine.
package backend

import (
	"sync"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/dialect"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/gateway/session"
	"bulkhead/internal/sql/pushdown"
	"bulkhead/internal/sql/pushdown/exact"
)

// maxLayouts bounds the cache of layouts, which would otherwise keep dropped tables.
const maxLayouts = 4096

// Provider finds databases and tables in the snapshot of the statement's transaction.
type Provider struct {
	catalog   *catalog.Catalog
	pushdown  pushdown.Client
	functions map[string]sql.Function
	rowIDs    atomic.Uint64

	mu      sync.Mutex
	layouts map[schema.TableID]*layout
}

var _ sql.FunctionProvider = (*Provider)(nil)

// NewProvider returns the provider of one node.
func NewProvider(c *catalog.Catalog, nodes pushdown.Client) *Provider {
	functions := exact.Functions()
	functions["load_file"] = sql.FunctionN{Name: "load_file", Fn: func(*sql.Context, ...sql.Expression) (sql.Expression, error) {
		return nil, Unsupported("LOAD_FILE")
	}}
	for _, f := range session.LockFunctions() {
		functions[f.FunctionName()] = f
	}
	return &Provider{catalog: c, pushdown: nodes, functions: functions, layouts: map[schema.TableID]*layout{}}
}

// Unsupported refuses a feature by name.
func Unsupported(what string) error {
	return fault.New(fault.Unsupported, "%s is not supported", what)
}

// Function returns the functions that replace the engine's.
func (p *Provider) Function(_ *sql.Context, _, name string) (sql.Function, bool) {
	if f, ok := p.functions[name]; ok {
		return f, true
	}
	return dialect.Function(name)
}

// Database implements sql.DatabaseProvider.
func (p *Provider) Database(ctx *sql.Context, name string) (sql.Database, error) {
	view, err := session.View(ctx)
	if err != nil {
		return nil, err
	}
	found, ok := view.Database(name)
	if !ok {
		return nil, sql.ErrDatabaseNotFound.New(name)
	}
	return database{p, found}, nil
}

// HasDatabase implements sql.DatabaseProvider. The session reports a failure to take a snapshot.
func (p *Provider) HasDatabase(ctx *sql.Context, name string) bool {
	_, err := p.Database(ctx, name)
	return err == nil
}

// AllDatabases implements sql.DatabaseProvider. The session reports a failure to take a snapshot.
func (p *Provider) AllDatabases(ctx *sql.Context) (all []sql.Database) {
	if view, err := session.View(ctx); err == nil {
		for _, found := range view.Databases() {
			all = append(all, database{p, found})
		}
	}
	return all
}

// layout is what all statements on one generation of a table share.
type layout struct {
	stored *schema.Table
	codec  *codec.Table
	schema sql.PrimaryKeySchema
}

func (p *Provider) layout(t *schema.Table) (*layout, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if known := p.layouts[t.ID]; known != nil && known.stored == t {
		return known, nil
	}
	columns, err := sqltype.Schema(t)
	if err != nil {
		return nil, err
	}
	if len(p.layouts) == maxLayouts {
		clear(p.layouts)
	}
	placement, _ := p.catalog.Map()
	p.layouts[t.ID] = &layout{stored: t, codec: codec.New(t, len(placement.Shards)), schema: columns}
	return p.layouts[t.ID], nil
}

type database struct {
	provider *Provider
	record   catalog.Database
}

var (
	_ sql.VersionedDatabase       = database{}
	_ sql.CollatedDatabase        = database{}
	_ sql.TriggerDatabase         = database{}
	_ sql.ViewDatabase            = database{}
	_ sql.StoredProcedureDatabase = database{}
)

func (d database) Name() string { return d.record.Name }

func (d database) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	return d.table(ctx, name, access{})
}

func (d database) GetTableInsensitiveAsOf(ctx *sql.Context, name string, annotation any) (sql.Table, bool, error) {
	how, err := parseAccess(annotation)
	if err != nil {
		return nil, false, err
	}
	return d.table(ctx, name, how)
}

func (d database) table(ctx *sql.Context, name string, how access) (sql.Table, bool, error) {
	view, err := session.View(ctx)
	if err != nil {
		return nil, false, err
	}
	stored, ok := view.Table(d.Name(), name)
	if !ok {
		return nil, false, nil
	}
	layout, err := d.provider.layout(stored)
	if err != nil {
		return nil, false, err
	}
	t, err := newTable(ctx, d.provider, layout, how)
	if err != nil {
		return nil, false, err
	}
	return t, true, nil
}

func (d database) GetTableNames(ctx *sql.Context) (names []string, err error) {
	view, err := session.View(ctx)
	if err != nil {
		return nil, err
	}
	for _, t := range view.Tables(d.Name()) {
		names = append(names, t.Name)
	}
	return names, nil
}

func (d database) GetTableNamesAsOf(*sql.Context, any) ([]string, error) {
	return nil, Unsupported("AS OF")
}

func (d database) GetCollation(*sql.Context) sql.CollationID {
	return sqltype.Collation(d.record.Collation)
}

func (d database) SetCollation(*sql.Context, sql.CollationID) error {
	return Unsupported("ALTER DATABASE")
}

// The engine asks for views on every lookup, for triggers on every write, and for procedures in SHOW. There are none.

func (d database) AllViews(*sql.Context) ([]sql.ViewDefinition, error) { return nil, nil }
func (d database) GetViewDefinition(*sql.Context, string) (sql.ViewDefinition, bool, error) {
	return sql.ViewDefinition{}, false, nil
}
func (d database) CreateView(*sql.Context, string, string, string) error { return Unsupported("VIEW") }
func (d database) DropView(*sql.Context, string) error                   { return Unsupported("VIEW") }

func (d database) GetTriggers(*sql.Context) ([]sql.TriggerDefinition, error) { return nil, nil }
func (d database) DropTrigger(*sql.Context, string) error                    { return Unsupported("TRIGGER") }
func (d database) CreateTrigger(*sql.Context, sql.TriggerDefinition) error {
	return Unsupported("TRIGGER")
}

func (d database) GetStoredProcedures(*sql.Context) ([]sql.StoredProcedureDetails, error) {
	return nil, nil
}
func (d database) GetStoredProcedure(*sql.Context, string) (sql.StoredProcedureDetails, bool, error) {
	return sql.StoredProcedureDetails{}, false, nil
}
func (d database) DropStoredProcedure(*sql.Context, string) error { return Unsupported("PROCEDURE") }
func (d database) SaveStoredProcedure(*sql.Context, sql.StoredProcedureDetails) error {
	return Unsupported("PROCEDURE")
}
