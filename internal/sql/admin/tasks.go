package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/standing"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// taskKind is what the statements of one kind of standing task do not share with the others.
type taskKind struct {
	kind tasks.Kind
	// create reads what follows the name in a CREATE.
	create func(a *Admin, t *tokens, head taskHead) ast.Statement
	// show has the columns of the SHOW that lists the tasks.
	show result[standing.Status]
	// fill, if set, completes each status before it is shown.
	fill func(a *Admin, call *statement.Call, status *standing.Status) error
	// list and showCreate, if set, take the place of the usual statements.
	list       func(a *Admin, from string, wanted filter) ast.Statement
	showCreate func(a *Admin, name ast.TableName) ast.Statement
}

func taskKinds() []taskKind {
	return []taskKind{
		eventKind(),
		pipelines(),
		changefeeds(),
	}
}

// word is the kind's keyword.
func (k taskKind) word() string { return strings.ToUpper(string(k.kind)) }

func (k taskKind) title() string { return k.word()[:1] + string(k.kind[1:]) }

// takeTaskKind consumes the keyword of a kind, if one is next with the given ending.
func takeTaskKind(t *tokens, ending string) (_ taskKind, found bool) {
	for _, k := range taskKinds() {
		if t.take(k.word() + ending) {
			return k, true
		}
	}
	return taskKind{}, false
}

// taskHead is CREATE [OR REPLACE] [DEFINER = account] kind [IF NOT EXISTS] name.
type taskHead struct {
	kind               tasks.Kind
	name               ast.TableName
	replaces, ifAbsent bool
	definer            definer
}

// readCreateTask returns nil for any other CREATE.
func (a *Admin) readCreateTask(t *tokens) ast.Statement {
	var head taskHead
	if t.take("OR") {
		head.replaces = t.take("REPLACE")
	}
	head.definer = readDefiner(t)
	k, found := takeTaskKind(t, "")
	if !found {
		return nil
	} else if head.definer != (definer{}) && k.kind != tasks.Event {
		t.fail("no DEFINER")
	}
	if head.ifAbsent = !head.replaces && t.take("IF"); head.ifAbsent {
		t.need("NOT", "EXISTS")
	}
	head.kind, head.name = k.kind, t.table()
	return statement.As(session.Defines, k.create(a, t, head))
}

const longestTaskName = 64

// newTask is the record of a task whose creator is the caller, with all that the call has required so far.
func (a *Admin) newTask(call *statement.Call, kind tasks.Kind, named ast.TableName, text string, spec any) (t tasks.Task, err error) {
	name, err := call.Qualify(named)
	if err != nil {
		return t, err
	}
	if length := utf8.RuneCountInString(name.Table); length == 0 || length > longestTaskName {
		return t, fault.New(fault.BadInput, "Identifier name '%.100s' is empty or too long", name.Table).WithCode(1059)
	}
	if err := cmp.Or(reveal(call.Caller(), statement.Name{Database: name.Database}), a.Catalog.CheckUpgraded(call)); err != nil {
		return t, err
	}
	if view, err := call.Latest(); err != nil {
		return t, err
	} else if database, found := view.Database(name.Database); found {
		name.Database = database.Name
	}
	t = tasks.Task{Kind: kind, Database: name.Database, Name: name.Table, Text: text, Creator: call.Access(), Session: session.ForTask(call.Context)}
	t.Creator.Locks = nil
	t.Spec, err = wire.MarshalStrict(spec)
	return t, err
}

// createTask stores a task. with, unless nil, runs in the same write, and is given the task that is replaced, if any.
func (a *Admin) createTask(
	call *statement.Call, head taskHead, text string, spec any, with func(tx *kv.Tx, t tasks.Task, replaced *tasks.Task) error,
) (stored tasks.Task, err error) {
	t, err := a.newTask(call, head.kind, head.name, text, spec)
	if err != nil {
		return t, err
	}
	permit, caller := call.Permit(), call.Caller()
	err = a.Catalog.ChangeTasks(call, func(tx *kv.Tx) (err error) {
		if err := cmp.Or(permit.Check(tx), fence.CheckTaskIn(tx, t.Database)); err != nil {
			return err
		}
		var replaced *tasks.Task
		switch old, found := tasks.Named(tx, t.Kind, t.Database, t.Name); {
		case !found:
			stored, err = tasks.Create(tx, t, time.Now())
		case !head.replaces:
			return tasks.ErrExists(t.Kind, t.Name)
		case !caller.Created(old) && !caller.Has(cluster, sql.PrivilegeType_Super):
			return caller.Require(cluster, sql.PrivilegeType_Super)
		default:
			stored, err = tasks.Redefine(tx, old, t, time.Now())
			replaced = &old
		}
		if err != nil || with == nil {
			return err
		}
		return with(tx, stored, replaced)
	})
	if head.ifAbsent && fault.Is(err, fault.Exists) {
		return stored, note(call, err)
	} else if err != nil {
		return stored, err
	}
	return stored, a.Catalog.AwaitTaskStop(call, stored.ID)
}

// note turns the error that IF EXISTS or IF NOT EXISTS has spared a statement into a note.
func note(call *statement.Call, spared error) error {
	call.Session.Warn(&sql.Warning{Level: "Note", Code: fault.From(spared).Code, Message: spared.Error()})
	return nil
}

// findTask reads a task for its creator, or for a caller with the privilege over others' jobs.
func (a *Admin) findTask(call *statement.Call, kind tasks.Kind, named ast.TableName, overOthers sql.PrivilegeType) (t tasks.Task, _ error) {
	name, err := call.Qualify(named)
	if err != nil {
		return t, err
	}
	caller := call.Caller()
	if !caller.Has(cluster, overOthers) && !caller.Sees(statement.Name{Database: name.Database}) {
		// A creator who has lost all privileges can still drop its task, and nobody else learns of one.
		all, err := a.visibleTasks(call, kind)
		if err != nil || !slices.ContainsFunc(all, func(t tasks.Task) bool { return isNamed(t, name) }) {
			return t, cmp.Or(err, reveal(caller, statement.Name{Database: name.Database}))
		}
	}
	err = a.Catalog.ReadTasks(call, func(tx *kv.Tx) error {
		var found bool
		if t, found = tasks.Named(tx, kind, name.Database, name.Table); !found {
			return tasks.ErrUnknown(kind, name.Table)
		}
		return nil
	})
	if err == nil && !caller.Created(t) {
		err = caller.Require(cluster, overOthers)
	}
	return t, err
}

func isNamed(t tasks.Task, name statement.Name) bool {
	return strings.EqualFold(t.Database, name.Database) && strings.EqualFold(t.Name, name.Table)
}

// visibleTasks returns those of a kind that the caller may see, in all databases.
func (a *Admin) visibleTasks(call *statement.Call, kind tasks.Kind) ([]tasks.Task, error) {
	all, err := a.Catalog.Tasks(call)
	caller := call.Caller()
	return slices.DeleteFunc(all, func(t tasks.Task) bool {
		return t.Kind != kind || !caller.Created(t) && !caller.Has(cluster, sql.PrivilegeType_Process)
	}), err
}

// changeTask makes a change to a task that the caller may control, and returns once the work that it ends has stopped.
func (a *Admin) changeTask(call *statement.Call, kind tasks.Kind, name ast.TableName, change func(*kv.Tx, tasks.Task) error) error {
	seen, err := a.findTask(call, kind, name, sql.PrivilegeType_Super)
	if err != nil {
		return err
	}
	caller := call.Caller()
	err = a.Catalog.ChangeTasks(call.UnderLocks(), func(tx *kv.Tx) error {
		t, err := tasks.Standing(tx, seen.ID)
		if err != nil {
			return tasks.ErrUnknown(kind, seen.Name)
		} else if !caller.Created(t) && !caller.Has(cluster, sql.PrivilegeType_Super) { // it has been replaced meanwhile
			return caller.Require(cluster, sql.PrivilegeType_Super)
		}
		return change(tx, t)
	})
	if err != nil || call.Access().Task.ID == seen.ID { // an event that changes itself is its own last work
		return err
	}
	return a.Catalog.AwaitTaskStop(call, seen.ID)
}

// readPauseTask reads what follows PAUSE or RESUME. It returns nil if that is no task.
func (a *Admin) readPauseTask(t *tokens, verb string) ast.Statement {
	k, found := takeTaskKind(t, "")
	if !found {
		return nil
	}
	name, paused := t.table(), verb == "PAUSE"
	return statement.As(session.Defines, statement.Exec(verb+" task", func(call *statement.Call) error {
		return a.changeTask(call, k.kind, name, func(tx *kv.Tx, t tasks.Task) error {
			if t.Failure != "" && !paused {
				return fault.New(fault.BadInput, "%s has failed for good, and can only be dropped: %s", t, t.Failure)
			}
			tasks.SetPaused(tx, t, paused, time.Now())
			return nil
		})
	}))
}

// readDropTask returns nil for any other DROP.
func (a *Admin) readDropTask(t *tokens) ast.Statement {
	k, found := takeTaskKind(t, "")
	if !found {
		return nil
	}
	ifExists := t.take("IF")
	if ifExists {
		t.need("EXISTS")
	}
	name := t.table()
	return statement.As(session.Defines, statement.Exec("DROP task", func(call *statement.Call) error {
		err := a.changeTask(call, k.kind, name, func(tx *kv.Tx, t tasks.Task) error {
			tasks.Drop(tx, t)
			return nil
		})
		if ifExists && fault.Is(err, fault.NotFound) {
			return note(call, fault.New(fault.NotFound, "%s %s does not exist", k.title(), name.Name.String()).WithCode(1305))
		}
		return err
	}))
}

// asCreator runs a function as a statement of a task's creator, in a session of its own that holds the task's lock.
func (a *Admin) asCreator(ctx context.Context, run *standing.Run, work func(*statement.Call) error) error {
	return a.RunForTask(ctx, run.Task, run.Task.String(), statement.As(session.Defines, statement.Exec("step of a task", work)))
}

// The columns that the lists of all kinds have.
var (
	taskName     = column[standing.Status]{"name", types.Text, func(s standing.Status) any { return s.Name }}
	taskState    = column[standing.Status]{"state", types.Text, func(s standing.Status) any { return s.State() }}
	taskLag      = column[standing.Status]{"lag_seconds", types.Float64, func(s standing.Status) any { return float64(s.Lag().Round(time.Millisecond).Milliseconds()) / 1000 }}
	taskError    = column[standing.Status]{"error", types.LongText, func(s standing.Status) any { return orNull(s.Error) }}
	taskDatabase = column[standing.Status]{"database_name", types.Text, func(s standing.Status) any { return s.Database }}
	taskCreator  = column[standing.Status]{"creator", types.Text, func(s standing.Status) any { return creatorOf(s.Task) }}
	taskNode     = column[standing.Status]{"node", types.Text, func(s standing.Status) any { return orNull(s.Node) }}
)

func creatorOf(t tasks.Task) string { return t.Creator.User + "@" + t.Creator.Address }

// readShowTasks reads SHOW kinds [FROM database] [LIKE pattern | filter], or SHOW CREATE kind name. It returns nil for any other SHOW.
// With no database named or selected, it lists the tasks of all.
func (a *Admin) readShowTasks(t *tokens) ast.Statement {
	if t.take("CREATE") {
		if t.take("VIEW") {
			return a.showCreateView(t.table())
		} else if k, found := takeTaskKind(t, ""); found && k.showCreate != nil {
			return k.showCreate(a, t.table())
		} else if found {
			return a.showCreateTask(k, t.table())
		}
		return nil
	}
	k, found := takeTaskKind(t, "S")
	if !found {
		return nil
	}
	var from string
	if t.take("FROM") || t.take("IN") {
		from = t.name("a database's name")
	}
	columns := slices.Concat(k.show, result[standing.Status]{taskDatabase, taskCreator, taskNode})
	wanted := readLikeOrFilter(t, "name")
	if k.list != nil {
		return k.list(a, from, wanted)
	}
	return statement.Query("SHOW tasks", columns.schema(), func(call *statement.Call) ([]sql.Row, error) {
		statuses, err := a.taskStatuses(call, k.kind, cmp.Or(from, call.GetCurrentDatabase()))
		for i := 0; i < len(statuses) && err == nil && k.fill != nil; i++ {
			err = k.fill(a, call, &statuses[i])
		}
		if err != nil {
			return nil, err
		}
		return wanted.apply(call.Context, a.engine.Analyzer.Catalog, columns.schema(), columns.rows(statuses...))
	})
}

// readLikeOrFilter reads LIKE as a filter on a column.
func readLikeOrFilter(t *tokens, column string) filter {
	from := t.position()
	if !t.take("LIKE") {
		return readFilter(t)
	}
	pattern := t.source[from:t.position()]
	t.literal("a pattern")
	f := readFilter(t)
	f.condition = fmt.Sprintf("`%s` LIKE %s\nAND (%s\n)", column, pattern, cmp.Or(f.condition, "TRUE"))
	return f
}

// taskStatuses are those that the caller may see, by name, of one database or with none of all.
func (a *Admin) taskStatuses(call *statement.Call, kind tasks.Kind, database string) ([]standing.Status, error) {
	all, err := a.visibleTasks(call, kind)
	if err != nil {
		return nil, err
	}
	all = slices.DeleteFunc(all, func(t tasks.Task) bool { return database != "" && !strings.EqualFold(t.Database, database) })
	slices.SortFunc(all, func(a, b tasks.Task) int {
		return cmp.Or(cmp.Compare(a.Database, b.Database), cmp.Compare(a.Name, b.Name))
	})
	return a.Bulk.Tasks.Statuses(call, all)
}

func quoteName(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

func (a *Admin) showCreateTask(k taskKind, name ast.TableName) ast.Statement {
	title := k.title()
	columns := result[tasks.Task]{
		{title, types.Text, func(t tasks.Task) any { return t.Name }},
		{"Create " + title, types.LongText, func(t tasks.Task) any { return fmt.Sprintf("CREATE %s %s %s", k.word(), quoteName(t.Name), t.Text) }},
		{"sql_mode", types.Text, func(t tasks.Task) any { return t.Session.SQLMode }},
		{"time_zone", types.Text, func(t tasks.Task) any { return t.Session.TimeZone }},
	}
	return columns.query("SHOW CREATE task", func(call *statement.Call) ([]tasks.Task, error) {
		t, err := a.findTask(call, k.kind, name, sql.PrivilegeType_Process)
		return []tasks.Task{t}, err
	})
}
