package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/bulk/events"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/snapshot"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/standing"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tasks"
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
		if err != nil || detached && call.Access().Task.ID == 0 { // an event's run lasts as long as its job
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

// takeProfile returns the option profile, if it is given, of a statement that has the URL.
func (a *Admin) takeProfile(options map[string]string, url string) (string, error) {
	profile, given := options["profile"]
	if delete(options, "profile"); given && profile == "" {
		return "", fault.New(fault.BadInput, "option profile: a profile has a name")
	}
	return profile, a.Bulk.Sources.CheckProfile(profile, url)
}

// placeOf takes the option profile, and refuses any other.
func (a *Admin) placeOf(url string, options map[string]string, verb, known string) (source.Place, error) {
	profile, err := a.takeProfile(options, url)
	if err = cmp.Or(err, refuseOthers(options, verb, known)); err != nil {
		return nil, err
	}
	return a.Bulk.Sources.Under(profile).Place(url)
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
		profile, err := a.takeProfile(options, url)
		if err := cmp.Or(err, refuseOthers(options, "BACKUP", "full, profile and detached")); err != nil {
			return none, err
		}
		return a.Bulk.Snapshots.Backup(call, name, url, profile, full, call.Access())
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
			request.Profile, err = a.takeProfile(options, url)
		}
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
	r.MayCreateViews, r.KeepsDefiners = call.Has(r.To, sql.PrivilegeType_CreateView), call.Has(cluster, sql.PrivilegeType_Super)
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
	return refuseOthers(options, "RESTORE", "backup, dry_run, profile and detached")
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
	given := readOptions(t)
	return backups.query("SHOW BACKUPS", func(call *statement.Call) ([]backup.Manifest, error) {
		place, err := a.placeOf(url, maps.Clone(given), "SHOW BACKUPS", "profile")
		if err != nil {
			return nil, err
		}
		return a.Bulk.Snapshots.ListBackups(call, place, given["profile"])
	})
}

// readDropBackups reads what follows DROP, if that is BACKUPS IN 'url' BEFORE time [WITH drop_last].
// A time that is only text is in UTC, and any other expression in the session's zone.
func (a *Admin) readDropBackups(t *tokens) ast.Statement {
	if !t.take("BACKUPS") {
		return nil
	}
	t.need("IN")
	url := t.literal("the backups' URL")
	expression := t.clause("BEFORE", ast.WITH)
	if expression == "" {
		t.fail("BEFORE")
	}
	alone := newTokens(expression, t.options)
	text := alone.literal("a time")
	if alone.finish(); alone.err == nil {
		expression = ""
	}
	given := readOptions(t)
	return backups.query("DROP BACKUPS", func(call *statement.Call) ([]backup.Manifest, error) {
		options := maps.Clone(given) // a prepared statement runs again
		dropLast, err := takeSwitch(options, "drop_last")
		if err != nil {
			return nil, err
		}
		place, err := a.placeOf(url, options, "DROP BACKUPS", "drop_last and profile")
		if err != nil {
			return nil, err
		}
		drop := func(before time.Time) ([]backup.Manifest, error) {
			decided := backupDrop{URL: url, Profile: given["profile"], Before: before, DropLast: dropLast}
			return a.Bulk.Snapshots.DropBackups(call, place, given["profile"], before, dropLast, func() error { return a.decide(call, decided) })
		}
		if expression != "" {
			before, err := a.evaluateInUTC(call, "BEFORE", expression, t.options)
			if err != nil {
				return nil, err
			}
			return drop(before)
		}
		for _, layout := range []string{time.DateOnly, time.DateTime, time.RFC3339} {
			if before, err := time.Parse(layout, text); err == nil {
				return drop(before)
			}
		}
		return nil, fault.New(fault.BadInput, "BEFORE takes a time in UTC, such as '2027-01-01' or '2027-01-01 04:30:00', not %q", text)
	})
}

// evaluateInUTC is evaluateTime as a session in that zone would, so that NOW() and a time from SHOW BACKUPS both mean what they say.
func (a *Admin) evaluateInUTC(call *statement.Call, clause, expression string, options ast.ParserOptions) (_ time.Time, err error) {
	ctx, own := call.Context, session.TimeZone(call.Context)
	if err := ctx.SetSessionVariable(ctx, "time_zone", "+00:00"); err != nil {
		return time.Time{}, err
	}
	defer func() { err = cmp.Or(err, ctx.SetSessionVariable(ctx, "time_zone", own)) }()
	return a.evaluateTime(call, clause, expression, options)
}

// backupDrop is a DROP BACKUPS that has chosen its backups. To run it again later removes at least those.
type backupDrop struct {
	URL, Profile string
	Before       time.Time
	DropLast     bool
}

// decide is the point up to which a lost lock stops a drop. No store can fence the removals that follow,
// so an event's next owner makes them too before it goes on. Any that come late then find nothing.
func (a *Admin) decide(call *statement.Call, drop backupDrop) error {
	by := call.Access()
	if by.Task.ID == 0 {
		return a.Catalog.CheckLocks(call, by.Locks)
	}
	defer testhook.Wait(call, "after-deciding-a-drop")
	return a.Catalog.UpdateTask(call.UnderLocks(), by.Task.ID, func(tx *kv.Tx, t tasks.Task) error {
		tx.Put(events.DecidedKey(t), drop)
		return nil
	})
}

// finishDrop is events.Kind.Finish.
func (a *Admin) finishDrop(ctx context.Context, run *standing.Run) error {
	var drop backupDrop
	err := run.Update(ctx, func(tx *kv.Tx) error {
		tx.Get(events.DecidedKey(run.Task), &drop)
		return nil
	})
	if err != nil {
		return err
	}
	place, err := a.Bulk.Sources.Under(drop.Profile).Place(drop.URL)
	if err == nil {
		_, err = a.Bulk.Snapshots.DropBackups(ctx, place, drop.Profile, drop.Before, drop.DropLast, func() error { return run.Check(ctx) })
	}
	return err
}
