package admin

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/snapshot"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// scope is what BACKUP and RESTORE act on: a table, a database, or with neither the cluster.
type scope struct {
	database string
	table    ast.TableName
}

func readScope(t *tokens) (s scope) {
	switch {
	case t.take("CLUSTER"):
		return s
	case t.take("DATABASE"), t.take("SCHEMA"):
		s.database = t.name("a database's name")
	case t.take("TABLE"):
		s.table = t.table()
	}
	if s.isCluster() {
		t.fail("CLUSTER, or DATABASE or TABLE and its name,")
	}
	return s
}

func (s scope) isCluster() bool { return s.database == "" && s.table.IsEmpty() }

// authorize requires SUPER too for the cluster.
func (s scope) authorize(call *statement.Call, privileges ...sql.PrivilegeType) (statement.Name, error) {
	name := statement.Name{Database: s.database}
	if !s.table.IsEmpty() {
		return call.Authorize(s.table, privileges...)
	}
	if s.isCluster() {
		privileges = append(privileges, sql.PrivilegeType_Super)
	}
	return name, call.Require(name, privileges...)
}

// jobStatement makes a statement that submits a job, and waits for it unless the option detached is given. Submit gets the other options.
func (a *Admin) jobStatement(name string, options map[string]string, submit func(*statement.Call, map[string]string) (catalog.Job, error)) ast.Statement {
	return a.jointStatement(name, options, func(call *statement.Call, options map[string]string) ([]catalog.Job, error) {
		job, err := submit(call, options)
		return []catalog.Job{job}, err
	})
}

// jointStatement is jobStatement for one that may have a job for each of several tables.
func (a *Admin) jointStatement(
	name string, options map[string]string, submit func(*statement.Call, map[string]string) ([]catalog.Job, error),
) ast.Statement {
	return statement.As(session.Apart, a.jobQuery(name, func(call *statement.Call) ([]catalog.Job, error) {
		options := maps.Clone(options)
		detached, err := takeSwitch(options, "detached")
		if err != nil {
			return nil, err
		}
		submitted, err := a.submitOnce(call, name, options, submit)
		if err != nil || detached {
			return submitted, err
		}
		return a.awaitAll(call, submitted, func() bool { return false })
	}))
}

func takeSwitch(options map[string]string, name string) (bool, error) {
	text, given := options[name]
	delete(options, name)
	on, err := format.ParseSwitch(text)
	if given && err != nil {
		return false, fault.New(fault.BadInput, "the option %s is true or false, not %q", name, text)
	}
	return on, nil
}

func refuseOthers(options map[string]string, verb, known string) error {
	if len(options) == 0 {
		return nil
	}
	return fault.New(fault.BadInput, "%s has no option %s: it takes %s", verb, strings.Join(slices.Sorted(maps.Keys(options)), " or "), known)
}

// readBackup reads BACKUP scope TO 'url' [WITH options].
func (a *Admin) readBackup(t *tokens) ast.Statement {
	what := readScope(t)
	t.need("TO")
	url := t.literal("the backup's URL")
	return a.jobStatement("BACKUP", readOptions(t), func(call *statement.Call, options map[string]string) (none catalog.Job, _ error) {
		name, err := what.authorize(call, sql.PrivilegeType_Select)
		if err != nil {
			return none, err
		}
		full, err := takeSwitch(options, "full")
		if err != nil {
			return none, err
		}
		if err := refuseOthers(options, "BACKUP", "full and detached"); err != nil {
			return none, err
		}
		return a.Bulk.Snapshots.Backup(call, name, url, full, call.Access())
	})
}

// readRestore reads RESTORE scope [AS name] FROM 'url' [WITH options].
func (a *Admin) readRestore(t *tokens) ast.Statement {
	from := readScope(t)
	to := from
	if from.database != "" && t.take("AS") {
		to.database = t.name("a database's name")
	} else if !from.table.IsEmpty() && t.take("AS") {
		to.table = t.table()
	}
	if to.isCluster() != from.isCluster() {
		t.fail("a name")
	}
	t.need("FROM")
	url := t.literal("the backup's URL")
	return a.jobStatement("RESTORE", readOptions(t), func(call *statement.Call, options map[string]string) (catalog.Job, error) {
		request, err := authorizeRestore(call, from, to)
		if err == nil {
			err = readRestoreOptions(&request, options)
		}
		if err != nil {
			return catalog.Job{}, err
		}
		request.URL, request.Access = url, call.Access()
		return a.Bulk.Snapshots.Restore(call, request)
	})
}

func authorizeRestore(call *statement.Call, from, to scope) (r snapshot.Restore, err error) {
	if r.To, err = to.authorize(call, sql.PrivilegeType_Create, sql.PrivilegeType_Insert); err != nil {
		return r, err
	}
	if r.From, err = from.authorize(call, sql.PrivilegeType_Select); err != nil {
		return r, err
	}
	r.MayCreateDatabase = call.Has(statement.Name{Database: r.To.Database}, sql.PrivilegeType_Create)
	if to.isCluster() {
		return r, nil
	}
	if err := schema.CheckDatabaseName(r.To.Database); err != nil || from.table.IsEmpty() {
		return r, err
	}
	return r, schema.CheckName(r.To.Table)
}

func readRestoreOptions(r *snapshot.Restore, options map[string]string) (err error) {
	if text, given := options["backup"]; given {
		if r.Backup, err = strconv.ParseUint(text, 10, 64); err != nil || r.Backup == 0 {
			return fault.New(fault.BadInput, "the option backup is a backup_id of SHOW BACKUPS, not %q", text)
		}
		delete(options, "backup")
	}
	if r.DryRun, err = takeSwitch(options, "dry_run"); err != nil {
		return err
	}
	return refuseOthers(options, "RESTORE", "backup, dry_run and detached")
}

var backups = result[backup.Manifest]{
	{"backup_id", types.Uint64, func(m backup.Manifest) any { return m.ID }},
	{"taken_at", types.DatetimeMaxPrecision, func(m backup.Manifest) any { return instant(m.TakenAt) }},
	{"kind", types.Text, func(m backup.Manifest) any { return m.Kind }},
	{"rows", types.Int64, func(m backup.Manifest) any { return m.Rows }},
	{"bytes", types.Int64, func(m backup.Manifest) any { return m.Bytes }},
	{"scope", types.Text, func(m backup.Manifest) any { return m.Scope }},
}

// readShowBackups reads what follows SHOW BACKUPS.
func (a *Admin) readShowBackups(t *tokens) ast.Statement {
	t.need("IN")
	url := t.literal("the backups' URL")
	return backups.query("SHOW BACKUPS", func(call *statement.Call) ([]backup.Manifest, error) {
		place, err := a.Bulk.Sources.Place(url)
		if err != nil {
			return nil, err
		}
		return backup.List(call, place)
	})
}

// readDropBackups reads what follows DROP, if that is BACKUPS IN 'url' BEFORE 'time' [WITH drop_last].
func (a *Admin) readDropBackups(t *tokens) ast.Statement {
	if !t.take("BACKUPS") {
		return nil
	}
	t.need("IN")
	url := t.literal("the backups' URL")
	t.need("BEFORE")
	text := t.literal("a date or a time")
	given := readOptions(t)
	return backups.query("DROP BACKUPS", func(call *statement.Call) ([]backup.Manifest, error) {
		options := maps.Clone(given) // a prepared statement runs again
		dropLast, err := takeSwitch(options, "drop_last")
		if err = cmp.Or(err, refuseOthers(options, "DROP BACKUPS", "drop_last")); err != nil {
			return nil, err
		}
		place, err := a.Bulk.Sources.Place(url)
		if err != nil {
			return nil, err
		}
		for _, layout := range []string{time.DateOnly, time.DateTime, time.RFC3339} {
			if before, err := time.Parse(layout, text); err == nil {
				return backup.Drop(call, place, before, dropLast)
			}
		}
		return nil, fault.New(fault.BadInput, "BEFORE takes a time in UTC, such as '2027-01-01' or '2027-01-01 04:30:00', not %q", text)
	})
}
