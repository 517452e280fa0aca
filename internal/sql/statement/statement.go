// Package statement runs statements of Bulkhead's own inside the SQL engine:
// it hooks the parser, and gives each one a plan node and a privilege check.
package statement

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/sql/session"
)

// Query makes a statement that returns rows. A prepared one runs many times.
// Its name must be among the Declarations.
func Query(name string, columns sql.Schema, run func(*Call) ([]sql.Row, error)) ast.Statement {
	return HeadedQuery(name, func(*sql.Context) sql.Schema { return columns }, run)
}

// HeadedQuery is Query for a statement whose columns depend on the session.
func HeadedQuery(name string, columns func(*sql.Context) sql.Schema, run func(*Call) ([]sql.Row, error)) ast.Statement {
	return ast.InjectedStatement{
		Auth:      ast.AuthInformation{AuthType: ast.AuthType_IGNORE},
		Statement: node{name: name, columns: columns, run: run},
	}
}

// Exec is Query for a statement that only succeeds or fails.
func Exec(name string, run func(*Call) error) ast.Statement {
	return Query(name, types.OkResultSchema, func(call *Call) ([]sql.Row, error) {
		return []sql.Row{{types.NewOkResult(0)}}, run(call)
	})
}

// As gives a statement of Query's or Exec's another kind than session.Joins.
func As(kind session.Kind, stmt ast.Statement) ast.Statement {
	injected := stmt.(ast.InjectedStatement)
	n := injected.Statement.(node)
	n.kind = kind
	injected.Statement = n
	return injected
}

// KindOf tells what a statement of Query's or Exec's does to the transaction.
func KindOf(stmt ast.InjectedStatement) session.Kind { return stmt.Statement.(node).kind }

// Is reports whether a statement is of Query's or Exec's, and has one of the names.
func Is(stmt ast.InjectedStatement, names ...string) bool {
	n, isOwn := stmt.Statement.(node)
	return isOwn && slices.Contains(names, n.name)
}

// IsAudited tells whether the audit log records a statement of Query's or Exec's.
func IsAudited(stmt ast.InjectedStatement) bool {
	return !Declarations[stmt.Statement.(node).name].Unaudited
}

// Unfenced returns the name of a statement that is declared so, and "" for any other.
func Unfenced(stmt ast.InjectedStatement) string {
	if n, isOwn := stmt.Statement.(node); isOwn && Declarations[n.name].Unfenced {
		return n.name
	}
	return ""
}

// Fail makes a statement that fails with err.
func Fail(err error) ast.Statement { return Exec("refusal", func(*Call) error { return err }) }

// Refusal returns the error of a statement of Fail's, and nil for any other.
func Refusal(stmt ast.Statement) error {
	if injected, ok := stmt.(ast.InjectedStatement); ok && Is(injected, "refusal") {
		_, err := injected.Statement.(node).run(nil)
		return err
	}
	return nil
}

type node struct {
	name      string
	kind      session.Kind
	columns   func(*sql.Context) sql.Schema
	run       func(*Call) ([]sql.Row, error)
	databases sql.DatabaseProvider
}

var (
	_ sql.ExecSourceRel  = (*node)(nil)
	_ sql.MultiDatabaser = (*node)(nil)
)

func (n node) WithResolvedChildren(context.Context, []any) (any, error) { return &n, nil }

func (n *node) Resolved() bool                                           { return true }
func (n *node) IsReadOnly() bool                                         { return false }
func (n *node) String() string                                           { return n.name }
func (n *node) Schema(ctx *sql.Context) sql.Schema                       { return n.columns(ctx) }
func (n *node) Children() []sql.Node                                     { return nil }
func (n *node) WithChildren(*sql.Context, ...sql.Node) (sql.Node, error) { return n, nil }
func (n *node) DatabaseProvider() sql.DatabaseProvider                   { return n.databases }

func (n *node) WithDatabaseProvider(databases sql.DatabaseProvider) (sql.Node, error) {
	bound := *n
	bound.databases = databases
	return &bound, nil
}

func (n *node) RowIter(ctx *sql.Context, _ sql.Row) (sql.RowIter, error) {
	declared, found := Declarations[n.name]
	if !found {
		return nil, fault.New(fault.Internal, "the statement %s does not declare its privileges", n.name)
	}
	call := NewCall(ctx, n.databases.(sql.Catalog))
	if declared.Global != nil && !n.kind.NeedsView() { // no snapshot has brought the accounts up to date
		if err := call.accounts.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	if err := call.Require(Name{}, declared.Global...); err != nil {
		return nil, err
	}
	rows, err := n.run(call)
	if err != nil {
		return nil, err
	}
	session.Of(ctx).Settle()
	testhook.Wait(ctx, "after-own-statement")
	return sql.RowsToRowIter(rows...), nil
}
