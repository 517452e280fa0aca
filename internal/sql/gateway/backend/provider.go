// Package backend presents the cluster's databases and tables to the SQL engine.
package backend

import (
	"sync"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/parallel"
	"bulkhead/internal/sql/pushdown/exact"
	"bulkhead/internal/sql/session"
)

// maxLayouts bounds the cache of layouts, which would otherwise keep dropped tables.
const maxLayouts = 4096

// Provider finds databases and tables in the snapshot of the statement's transaction.
type Provider struct {
	// AuthorizePast refuses a table of the past that the caller may not read.
	AuthorizePast func(*sql.Context, *schema.Table) error
	// ViewColumns returns those that a view has now.
	ViewColumns func(*sql.Context, *schema.View) ([]schema.Column, error)

	catalog   *catalog.Catalog
	nodes     *parallel.Service
	functions map[string]sql.Function
	rowIDs    atomic.Uint64

	mu      sync.Mutex
	layouts map[schema.TableID]*layout
}

var _ sql.FunctionProvider = (*Provider)(nil)

// NewProvider returns the provider of one node.
func NewProvider(c *catalog.Catalog, nodes *parallel.Service) *Provider {
	functions := exact.Functions()
	functions["load_file"] = sql.FunctionN{Name: "load_file", Fn: func(*sql.Context, ...sql.Expression) (sql.Expression, error) {
		return nil, fault.NotSupported("LOAD_FILE")
	}}
	for _, f := range session.Functions() {
		functions[f.FunctionName()] = f
	}
	return &Provider{catalog: c, nodes: nodes, functions: functions, layouts: map[schema.TableID]*layout{}}
}

// Function returns the functions that replace the engine's.
func (p *Provider) Function(_ *sql.Context, _, name string) (sql.Function, bool) {
	if f, ok := p.functions[name]; ok {
		return f, true
	}
	return sqlexpr.Function(name)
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
	if view, err := session.Definitions(ctx); err == nil {
		for _, found := range view.Databases() {
			all = append(all, database{p, found})
		}
	}
	return all
}

// layout is what all statements on one generation of a table share.
type layout struct {
	stored         *schema.Table
	codec          *codec.Table
	schema         sql.PrimaryKeySchema
	keyExpressions []keyExpression
	// estimated is the size when it was last asked for, or nil.
	estimated atomic.Pointer[estimate]
}

func newLayout(t *schema.Table) *layout {
	return &layout{stored: t, codec: codec.New(t), schema: engineSchema(t), keyExpressions: keyExpressionsOf(t)}
}

func (p *Provider) layout(t *schema.Table) *layout {
	p.mu.Lock()
	defer p.mu.Unlock()
	if known := p.layouts[t.ID]; known != nil && known.stored == t {
		return known
	}
	if len(p.layouts) == maxLayouts {
		clear(p.layouts)
	}
	p.layouts[t.ID] = newLayout(t)
	return p.layouts[t.ID]
}
