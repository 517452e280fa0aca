// Package admin runs the statements that operate the cluster: imports and their
// jobs, CHECK TABLE, cluster settings and members, and users and grants.
package admin

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	sqle "github.com/dolthub/go-mysql-server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk"
	"bulkhead/internal/bulk/pipeline"
	"bulkhead/internal/bulk/upload"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/sql/account"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
	"bulkhead/internal/storage/health"
	"bulkhead/internal/storage/scrub"
)

// Config is what the statements act on.
type Config struct {
	Catalog *catalog.Catalog
	Bulk    *bulk.Service
	// RootPassword is root's, if this node is the first to start in its cluster.
	RootPassword string
	// Keyring protects the passwords in the catalog.
	Keyring account.Keyring
	// Survey gives the report that SHOW CLUSTER STATUS returns as JSON.
	Survey func(context.Context) (*health.Report, error)
	// Losses says what the loss of some shards costs each table.
	Losses func(ctx context.Context, shards []int) ([]health.Loss, error)
	// Scrubber compares the replicas for CHECK TABLE.
	Scrubber *scrub.Scrubber
	// Uploads holds the files that clients send.
	Uploads *upload.Store
	// RunForTask runs a statement as the creator of a standing task, during the epoch of its record.
	// Without parsed, text is the user's own statement, and its error is as a client would get it.
	RunForTask func(ctx context.Context, task tasks.Task, text string, parsed ast.Statement) error
}

// Admin runs the statements of one node.
type Admin struct {
	Config
	engine    *sqle.Engine
	accounts  accounts
	pipelines *pipeline.Service
	// showing keeps an older copy of the settings from overwriting a newer one.
	showing sync.Mutex
}

// New returns an Admin, whose statements can run after Install.
func New(config Config) *Admin { return &Admin{Config: config} }

// Parser wraps inner with the statements of this package.
func (a *Admin) Parser(inner sql.Parser) sql.Parser {
	return statement.Parser{Inner: inner, Read: a.read, Replace: a.replace}
}

// Install gives the engine the cluster's settings and accounts, and keeps them current until ctx ends.
func (a *Admin) Install(ctx context.Context, engine *sqle.Engine) error {
	a.engine = engine
	a.pipelines = pipeline.New(a.Bulk.Imports, a.defineRunning)
	a.Bulk.Tasks.Register(tasks.Pipeline, a.pipelines)
	engine.Analyzer.Catalog.AuthHandler = authorizer{a}
	engine.Analyzer.Catalog.DbProvider = visible{engine.Analyzer.Catalog.DbProvider.(*backend.Provider), authorizer{a}}
	a.installEvents()
	engine.Analyzer.Catalog.InfoSchema = informationSchema{engine.Analyzer.Catalog.InfoSchema, a}
	return errors.Join(a.installSettings(ctx), a.installAccounts(ctx))
}

// follow calls update now, and after each change until ctx ends.
func follow(ctx context.Context, what string, next func() <-chan struct{}, update func(context.Context) error) error {
	changed := next()
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-changed:
			}
			changed = next()
			if err := update(ctx); err != nil && ctx.Err() == nil {
				slog.Warn("cannot apply a change yet", "to", what, "error", err)
			}
		}
	}()
	return patiently(ctx, update)
}

// patiently waits out metas that are away or busy, so that a starting node doesn't end with them.
func patiently(ctx context.Context, step func(context.Context) error) error {
	for {
		err := step(ctx)
		if !fault.Is(err, fault.Unavailable) || !wait.Sleep(ctx, time.Second) {
			return err
		}
		slog.Warn("waiting for the catalog", "error", err)
	}
}

func (a *Admin) replace(stmt ast.Statement) ast.Statement {
	if set, ok := stmt.(*ast.Set); ok && setsGlobal(set) {
		return statement.As(session.Sets, statement.Exec("SET GLOBAL", func(call *statement.Call) error { return a.setGlobal(call, set) }))
	}
	if show, ok := stmt.(*ast.Show); ok && show.ShowIndexFilterOpt != nil {
		return a.showIndexWhere(*show)
	}
	if show, ok := stmt.(*ast.ShowGrants); ok {
		return a.showGrants(show)
	}
	if kill, ok := stmt.(*ast.Kill); ok {
		kill.Auth.AuthType = ast.AuthType_IGNORE // only the connection's node knows whose it is
	}
	if account.IsChange(stmt) {
		return statement.As(session.Defines, statement.Exec("account change", func(call *statement.Call) error { return a.changeAccounts(call, stmt) }))
	}
	return stmt
}

// delegate has the engine plan and run a statement that returns no rows.
func delegate(ctx *sql.Context, engine *analyzer.Analyzer, stmt ast.Statement) error {
	_, err := delegateQuery(ctx, engine, stmt)
	return err
}

func delegateQuery(ctx *sql.Context, engine *analyzer.Analyzer, stmt ast.Statement) ([]sql.Row, error) {
	node, _, err := planbuilder.New(ctx, engine.Catalog, nil).BindOnly(stmt, "", nil)
	if err != nil {
		return nil, err
	}
	rows, err := engine.ExecBuilder.Build(ctx, node, nil)
	if err != nil {
		return nil, err
	}
	return sql.RowIterToRows(ctx, rows)
}
