package ddl

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/server"
	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// attempt is one try at a migration, on the tables as they are when it starts.
type attempt struct {
	*statement.Call
	view *catalog.View
	// wait is what is left of the session's lock_wait_timeout.
	wait time.Duration
	// found are the tables that the attempt acts on.
	found []*schema.Table
}

func (a *attempt) table(name statement.Name) (*schema.Table, error) {
	t, err := statement.Find(a.view, name)
	if err == nil {
		a.found = append(a.found, t)
	}
	return t, err
}

// migrate runs try, and runs it again if it failed because a migration that was
// ahead of it at the fence has changed or replaced one of its tables.
func migrate(call *statement.Call, try func(*attempt) error) error {
	deadline := time.Now().Add(session.LockWait(call.Context))
	view, err := call.Latest()
	if err != nil {
		return err
	}
	for {
		a := &attempt{Call: call, view: view, wait: max(time.Until(deadline), time.Millisecond)}
		failure := try(a)
		if !fault.Is(failure, fault.NotFound, fault.SchemaChanged) {
			return failure
		}
		if view, err = call.Latest(); err != nil {
			return err
		}
		if !slices.ContainsFunc(a.found, func(t *schema.Table) bool {
			now, ok := view.TableByID(t.ID)
			return !ok || now.Generation != t.Generation
		}) {
			return failure
		}
	}
}

func (r *Runner) alterTable(call *statement.Call, stmt *ast.AlterTable) error {
	parts := stmt.Statements
	if len(parts) == 1 && parts[0].Action == ast.RenameStr {
		return r.rename(call, parts[0])
	}
	name, err := call.Qualify(stmt.Table)
	if err != nil {
		return err
	}
	onlyIndexes := len(parts) > 0 && !slices.ContainsFunc(parts, func(part *ast.DDL) bool { return part.IndexSpec == nil })
	if !onlyIndexes || !call.Has(name, sql.PrivilegeType_Index) {
		if err := call.Require(name, sql.PrivilegeType_Alter); err != nil {
			return err
		}
	}
	return migrate(call, func(a *attempt) error {
		t, err := a.table(name)
		if err != nil {
			return err
		}
		if len(parts) == 1 && parts[0].AutoIncSpec != nil {
			first, err := readAutoIncrement(ast.String(parts[0].AutoIncSpec.Value))
			return errors.Join(err, r.raiseAutoIncrement(call, t, first))
		}
		change, err := readChange(call.Context, t, stmt)
		if err != nil || len(change.Clauses) == 0 {
			return err
		}
		return r.apply(a, t, change)
	})
}

// apply makes a change with one catalog write or, if it adds indexes, with a job that builds them.
func (r *Runner) apply(a *attempt, t *schema.Table, change schema.Change) error {
	final, err := change.Apply(t)
	if err != nil {
		return err
	}
	if err := checkExpressions(a.Context, final); err != nil {
		return err
	}
	if _, needsBuild := schema.Building(t, final); !needsBuild {
		return r.Catalog.Alter(a, t.ID, change, a.wait)
	}
	var job catalog.Job
	err = statement.Decide(a, func(ctx context.Context) (err error) {
		job, err = r.Bulk.BuildIndexes(ctx, bulk.Migration{Table: t, Change: change, User: a.User(), LockWait: a.wait})
		return err
	})
	if err != nil {
		return err
	}
	// Only KILL cancels a build. It outlives its client, and another node resumes it if this one stops.
	killed := func() bool { return !server.ErrConnectionWasClosed.Is(context.Cause(a)) && !r.Bulk.Stopping() }
	_, err = statement.Await(a, r.Catalog, job.ID, killed)
	return err
}

// raiseAutoIncrement makes first the lowest value that t may still generate.
func (r *Runner) raiseAutoIncrement(ctx context.Context, t *schema.Table, first uint64) error {
	if _, ok := t.AutoIncrementColumn(); !ok || first <= 1 {
		return nil
	}
	return statement.Decide(ctx, func(ctx context.Context) error {
		_, err := r.Catalog.ReserveAutoIncrement(ctx, t, 0, first-1)
		return err
	})
}

func (r *Runner) truncate(call *statement.Call, table ast.TableName) error {
	name, err := call.Authorize(table, sql.PrivilegeType_Drop)
	if err != nil {
		return err
	}
	return migrate(call, func(a *attempt) error {
		t, err := a.table(name)
		if err != nil {
			return err
		}
		return r.Catalog.Truncate(call, t.ID, a.wait)
	})
}

func (r *Runner) dropTables(call *statement.Call, stmt *ast.DDL) error {
	return migrate(call, func(a *attempt) error {
		var ids []schema.TableID
		for _, table := range stmt.FromTables {
			name, err := call.Authorize(table, sql.PrivilegeType_Drop)
			if err != nil {
				return err
			}
			if t, err := a.table(name); err == nil {
				ids = append(ids, t.ID)
				continue
			}
			unknown := fault.New(fault.NotFound, "Unknown table '%s'", name).WithCode(1051)
			if err := excuse(call, unknown, stmt.IfExists, fault.NotFound); err != nil {
				return err
			}
		}
		if len(ids) == 0 {
			return nil
		}
		slices.Sort(ids)
		return r.Catalog.DropTables(call, slices.Compact(ids), a.wait)
	})
}

func (r *Runner) rename(call *statement.Call, stmt *ast.DDL) error {
	return migrate(call, func(a *attempt) error {
		var moves []catalog.Move
		// A later move may name a table by where an earlier one put it, as a swap does.
		moved := map[string]schema.TableID{}
		for i := range stmt.FromTables {
			from, err := call.Authorize(stmt.FromTables[i], sql.PrivilegeType_Alter, sql.PrivilegeType_Drop)
			if err != nil {
				return err
			}
			to, err := call.Authorize(stmt.ToTables[i], sql.PrivilegeType_Create, sql.PrivilegeType_Insert)
			if err != nil {
				return err
			}
			if err := schema.CheckName(to.Table); err != nil {
				return err
			}
			id, known := moved[strings.ToLower(from.String())]
			if !known {
				t, err := a.table(from)
				if err != nil {
					return err
				}
				id = t.ID
			} else if id == 0 {
				return statement.NoSuchTable(from)
			}
			moved[strings.ToLower(from.String())], moved[strings.ToLower(to.String())] = 0, id
			moves = append(moves, catalog.Move{Table: id, Database: to.Database, Name: to.Table})
		}
		return r.Catalog.Rename(call, moves, a.wait)
	})
}
