package ddl

import (
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/migrate"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// migrate makes a change at its turn at the fence.
func (r *Runner) migrate(call *statement.Call, m fence.Migration, wait time.Duration) error {
	testhook.Wait(call, "before-migration")
	return r.Catalog.Migrate(call, m, call.Permit(), wait)
}

// drop is migrate for a statement that takes tables away with their rows.
func (r *Runner) drop(call *statement.Call, m fence.Migration) error {
	arrived, err := session.WithArrival(call.Context, false)
	if err != nil {
		return err
	}
	testhook.Wait(call, "before-migration")
	return r.Catalog.Migrate(arrived, m, call.Permit(), session.LockWait(call.Context))
}

func (r *Runner) alterTable(call *statement.Call, stmt alterStatement) error {
	parts := stmt.Statements
	if len(parts) == 1 && parts[0].Action == ast.RenameStr {
		return r.rename(call, parts[0])
	}
	name, err := call.Resolve(stmt.Table)
	if err != nil {
		return err
	}
	onlyIndexes := len(parts) > 0 && !slices.ContainsFunc(parts, func(part *ast.DDL) bool {
		return part.IndexSpec == nil || part.IndexSpec.Type == ast.PrimaryStr
	})
	privilege := sql.PrivilegeType_Alter
	if onlyIndexes && call.Has(name, sql.PrivilegeType_Index) {
		privilege = sql.PrivilegeType_Index
	}
	if err := call.Require(name, privilege); err != nil {
		return err
	}
	deadline := time.Now().Add(session.LockWait(call.Context))
	for {
		build, err := r.alterOnce(call, name, stmt, max(time.Until(deadline), time.Millisecond))
		if err == nil && build.ID != 0 {
			// Only KILL cancels a build. It outlives its client, and another node resumes it if this one stops.
			_, err = statement.Await(call, r.Catalog, build.ID, func() bool { return call.Killed() && !r.Bulk.Stopping() })
		}
		if !fault.Is(err, fault.SchemaChanged) || time.Now().After(deadline) {
			return err
		}
	}
}

// alterOnce makes a change with one catalog write or, if it must read or write the rows, returns the job that makes it.
// Earlier waiters may change what a statement means, and whether it is valid, so it is read at its turn.
// Only a plain index build, which means the same on any table, waits as a job.
func (r *Runner) alterOnce(call *statement.Call, name statement.Name, stmt alterStatement, wait time.Duration) (build catalog.Job, err error) {
	t, err := call.Table(name)
	if err != nil {
		return build, err
	}
	if !setsAutoIncrement(stmt) {
		change, work, err := checkedChange(call.Context, t, stmt)
		if fault.Is(err, fault.Unsupported) || err == nil && len(change.Clauses) == 0 {
			return build, err
		}
		if heir, found := r.Bulk.Migrations.HeirOf(t, change); found && r.Catalog.Resume(call, heir.ID) == nil {
			return heir, nil
		}
		if err == nil && work == fence.IndexBuild && change.OnlyIndexes() {
			return r.Bulk.Migrations.BuildIndexes(call, migrate.Migration{Table: t, Change: change, Access: call.Access(), LockWait: wait})
		}
	}
	err = r.Catalog.AtTurn(call, order.Alter, "ALTER TABLE", []statement.Name{name}, call.Permit(), wait, func(turn fence.Turn) (err error) {
		build, err = r.alterInTurn(call, name, stmt, turn, wait)
		return err
	})
	return build, err
}

func setsAutoIncrement(stmt alterStatement) bool {
	return len(stmt.Statements) == 1 && stmt.Statements[0].AutoIncSpec != nil
}

func (r *Runner) alterInTurn(call *statement.Call, name statement.Name, stmt alterStatement, turn fence.Turn, wait time.Duration) (build catalog.Job, err error) {
	t, err := call.Table(name)
	if err != nil {
		return build, err
	}
	if setsAutoIncrement(stmt) {
		first, err := readAutoIncrement(ast.String(stmt.Statements[0].AutoIncSpec.Value))
		if err != nil {
			return build, err
		}
		return build, r.Catalog.RaiseAutoIncrement(call, t, first)
	}
	change, work, err := checkedChange(call.Context, t, stmt)
	if err != nil {
		return build, err
	}
	migration := migrate.Migration{Table: t, Change: change, Access: call.Access(), LockWait: wait, Turn: turn}
	switch work {
	case fence.IndexBuild:
		return r.Bulk.Migrations.BuildIndexes(call, migration)
	case fence.Rewrite:
		return r.Bulk.Migrations.Rewrite(call, migration)
	}
	return build, r.migrate(call, fence.Alter(name, func(current *schema.Table) (schema.Change, error) {
		if current.ID == t.ID && current.Generation == t.Generation {
			return change, nil
		}
		reread, _, err := checkedChange(call.Context, current, stmt)
		return reread, err
	}).In(turn), wait)
}

// checkedChange also returns the kind of job that the change needs, if it needs one.
func checkedChange(
	ctx *sql.Context, t *schema.Table, stmt alterStatement,
) (change schema.Change, work fence.Kind, err error) {
	if change, err = readChange(ctx, t, stmt); err != nil {
		return change, "", err
	}
	if change, err = rebuildRetypedKeys(change, t); err != nil {
		return change, "", err
	}
	final, err := apply(ctx, change, t)
	if err != nil {
		return change, "", err
	}
	if !change.Rewrites(t, final) && retypesCheck(ctx, t, final) {
		change.Clauses = append(change.Clauses, schema.Clause{Op: schema.Force})
		if final, err = change.Apply(t); err != nil {
			return change, "", err
		}
	}
	if change.Rewrites(t, final) {
		if stmt.Instant {
			return change, "", fault.New(fault.BadInput, "ALGORITHM=INSTANT is not supported. Reason: "+
				"the change rewrites the table, while reads and writes go on. Try ALGORITHM=INPLACE.").WithCode(1846)
		}
		return change, fence.Rewrite, checkRewritten(ctx, t, final)
	}
	if _, needsBuild := change.Building(t, final); needsBuild {
		work = fence.IndexBuild
	}
	return change, work, checkExpressions(ctx, t, final)
}

func (r *Runner) truncate(call *statement.Call, table ast.TableName) error {
	name, err := call.AuthorizeAny(table, sql.PrivilegeType_Drop)
	if err != nil {
		return err
	}
	return r.drop(call, fence.Truncate(name))
}

// dropTables takes a temporary table in the place of the one that it hides.
func (r *Runner) dropTables(call *statement.Call, stmt *ast.DDL) error {
	temporary, names, err := splitTemporary(call, stmt.FromTables)
	noted := map[statement.Name]bool{}
	absent := func(name statement.Name) error {
		if noted[name] {
			return nil
		}
		noted[name] = stmt.IfExists
		return noteIfAllowed(call, fault.New(fault.NotFound, "Unknown table '%s'", name).WithCode(1051), stmt.IfExists, fault.NotFound)
	}
	for i := 0; i < len(names) && err == nil; i++ {
		if stmt.Temporary {
			err = absent(names[i])
		} else {
			err = call.Require(names[i], sql.PrivilegeType_Drop)
		}
	}
	if err == nil && len(names) > 0 && !stmt.Temporary {
		err = r.drop(call, fence.DropTables(names, absent))
	}
	for i := 0; i < len(temporary) && err == nil; i++ {
		session.Of(call.Context).DropTemporary(temporary[i])
	}
	return err
}
