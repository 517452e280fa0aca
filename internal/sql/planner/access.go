package planner

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
)

// The parser's marks on a statement's tables are not trusted: it asks for UPDATE on all that an UPDATE
// names, derived tables' too, and for nothing on a table that shares a name with a common table.

func asking(privilege string, table ast.TableName) ast.AuthInformation {
	names := []string{table.DbQualifier.String(), table.Name.String()}
	return ast.AuthInformation{AuthType: privilege, TargetType: ast.AuthTargetType_SingleTableIdentifier, TargetNames: names}
}

// toOpen is what it takes to bind a table: SELECT, unless a write may turn out only to change it.
func (b *binder) toOpen(e *ast.AliasedTableExpr, name ast.TableName) ast.AuthInformation {
	if e.Auth.AuthType == ast.AuthType_VISIBLE || slices.Contains(b.changeable, e) {
		return asking(ast.AuthType_VISIBLE, name)
	}
	return asking(ast.AuthType_SELECT, name)
}

// mayChange notes the tables of an UPDATE or DELETE, whose privileges authorize must then check.
func (b *binder) mayChange(tables ...ast.TableExpr) {
	for _, table := range tables {
		switch e := table.(type) {
		case *ast.AliasedTableExpr:
			b.changeable = append(b.changeable, e)
		case *ast.ParenTableExpr:
			b.mayChange(e.Exprs...)
		case *ast.JoinTableExpr:
			b.mayChange(e.LeftExpr, e.RightExpr)
		}
	}
}

// authorize requires a write's privilege on the tables that it changes, and SELECT on the others and on those whose columns it reads.
func (b *binder) authorize(tables, changed []*source, privilege string) {
	for _, t := range tables {
		if t.reference == nil {
			continue
		}
		isChanged := slices.Contains(changed, t)
		if isChanged {
			fail(b.allow(t, privilege))
		}
		if !isChanged || t.isRead {
			fail(b.allow(t, ast.AuthType_SELECT))
		}
	}
}

// authorizeLock requires UPDATE, DELETE or LOCK TABLES on the tables of a FOR UPDATE. As in MySQL, EXPLAIN needs none.
func (b *binder) authorizeLock(tables []*source, lock *ast.Lock) {
	if explain, ok := b.tree.(*ast.Explain); ok && !explain.Analyze || lock == nil || !strings.HasPrefix(lock.Type, ast.ForUpdateStr) {
		return
	}
	for _, t := range tables {
		isNamed := func(name ast.TableName) bool { return strings.EqualFold(name.Name.String(), t.name) }
		if t.reference == nil || len(lock.Tables) > 0 && !slices.ContainsFunc(lock.Tables, isNamed) {
			continue
		}
		if b.allow(t, ast.AuthType_LOCK) != nil && b.allow(t, ast.AuthType_DELETE) != nil {
			fail(b.allow(t, ast.AuthType_UPDATE))
		}
	}
}

// refuseLockOptions follows authorizeLock, since a missing privilege is the first error.
func refuseLockOptions(lock *ast.Lock) {
	for _, option := range []string{"SKIP LOCKED", "NOWAIT"} {
		if lock != nil && strings.HasSuffix(lock.Type, " "+strings.ToLower(option)) {
			fail(fault.NotSupported("%s", option))
		}
	}
}

// AuthorizeAnalyze requires SELECT and INSERT on the tables of an ANALYZE TABLE.
func (p Planner) AuthorizeAnalyze(ctx *sql.Context, stmt *ast.Analyze) error {
	for _, table := range stmt.Tables {
		for _, privilege := range []string{ast.AuthType_SELECT, ast.AuthType_INSERT} {
			if err := p.Engine.Analyzer.Catalog.AuthHandler.HandleAuth(ctx, nil, asking(privilege, table)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *binder) allow(t *source, privilege string) error {
	return b.ask(privilege, t.reference.Expr.(ast.TableName))
}
