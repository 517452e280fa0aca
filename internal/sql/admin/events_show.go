package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/events"
	"bulkhead/internal/bulk/standing"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/data/timezone"
	"bulkhead/internal/sql/account"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// shownEvent is an event as MySQL's lists describe it.
type shownEvent struct {
	standing.Status
	spec              events.Spec
	zone, sessionZone *time.Location
	lastRun           time.Time
	collation         string
}

func (e shownEvent) status() string {
	if e.Paused {
		return "DISABLED"
	}
	return "ENABLED"
}

func (e shownEvent) onCompletion() string {
	if e.spec.Preserve {
		return "PRESERVE"
	}
	return "NOT PRESERVE"
}

func (e shownEvent) kind() any {
	if e.spec.Schedule.Recurs() {
		return "RECURRING"
	}
	return "ONE TIME"
}

func (e shownEvent) interval() any {
	if !e.spec.Schedule.Recurs() {
		return nil
	}
	return spellInterval(e.spec.Schedule)
}

// first is the first due time, if the event recurs as is asked.
func (e shownEvent) first(recurs bool) any {
	if e.spec.Schedule.Recurs() != recurs {
		return nil
	}
	return clockIn(e.spec.Schedule.Starts, e.zone)
}

func clockIn(at time.Time, zone *time.Location) any {
	if at.IsZero() {
		return nil
	}
	return timezone.Clock(at, zone)
}

// nameText compares in any case, as names do.
var nameText = types.CreateText(sql.Collation_utf8mb4_0900_as_ci)

// eventColumns are those of information_schema.events. The last three are not MySQL's.
var eventColumns = result[shownEvent]{
	{"EVENT_CATALOG", types.Text, func(shownEvent) any { return "def" }},
	{"EVENT_SCHEMA", nameText, func(e shownEvent) any { return e.Database }},
	{"EVENT_NAME", nameText, func(e shownEvent) any { return e.Name }},
	{"DEFINER", types.Text, func(e shownEvent) any { return creatorOf(e.Task) }},
	{"TIME_ZONE", types.Text, func(e shownEvent) any { return e.Session.TimeZone }},
	{"EVENT_BODY", types.Text, func(shownEvent) any { return "SQL" }},
	{"EVENT_DEFINITION", types.LongText, func(e shownEvent) any { return e.spec.Statement }},
	{"EVENT_TYPE", types.Text, shownEvent.kind},
	{"EXECUTE_AT", types.Datetime, func(e shownEvent) any { return e.first(false) }},
	{"INTERVAL_VALUE", types.Text, shownEvent.interval},
	{"INTERVAL_FIELD", types.Text, func(e shownEvent) any { return orNull(e.spec.Schedule.Unit) }},
	{"SQL_MODE", types.Text, func(e shownEvent) any { return e.Session.SQLMode }},
	{"STARTS", types.Datetime, func(e shownEvent) any { return e.first(true) }},
	{"ENDS", types.Datetime, func(e shownEvent) any { return clockIn(e.spec.Schedule.Ends, e.zone) }},
	{"STATUS", types.Text, func(e shownEvent) any { return e.status() }},
	{"ON_COMPLETION", types.Text, func(e shownEvent) any { return e.onCompletion() }},
	{"CREATED", types.Datetime, func(e shownEvent) any { return clockIn(e.Created.Truncate(time.Second), e.sessionZone) }},
	{"LAST_ALTERED", types.Datetime, func(e shownEvent) any { return clockIn(e.Altered.Truncate(time.Second), e.sessionZone) }},
	{"LAST_EXECUTED", types.Datetime, func(e shownEvent) any { return clockIn(e.lastRun.Truncate(time.Second), e.zone) }},
	{"EVENT_COMMENT", types.Text, func(e shownEvent) any { return e.spec.Comment }},
	{"ORIGINATOR", types.Uint32, func(shownEvent) any { return uint32(1) }},
	{"CHARACTER_SET_CLIENT", types.Text, func(e shownEvent) any { return e.Session.Charset }},
	{"COLLATION_CONNECTION", types.Text, func(e shownEvent) any { return e.Session.Collation }},
	{"DATABASE_COLLATION", types.Text, func(e shownEvent) any { return e.collation }},
	{"lag_seconds", taskLag.sqlType, func(e shownEvent) any { return taskLag.value(e.Status) }},
	{"error", taskError.sqlType, func(e shownEvent) any { return taskError.value(e.Status) }},
	{"node", taskNode.sqlType, func(e shownEvent) any { return taskNode.value(e.Status) }},
}

// eventColumnsAs picks some, each given as its name, or as its heading, a colon and its name.
func eventColumnsAs(headings ...string) (picked result[shownEvent]) {
	for _, heading := range headings {
		heading, name, _ := strings.Cut(heading, ":")
		c := eventColumns[slices.IndexFunc(eventColumns, func(c column[shownEvent]) bool { return strings.EqualFold(c.name, cmp.Or(name, heading)) })]
		c.name = heading
		picked = append(picked, c)
	}
	return picked
}

func (a *Admin) describeEvents(call *statement.Call, statuses ...standing.Status) ([]shownEvent, error) {
	view, err := session.View(call.Context)
	if err != nil {
		return nil, err
	}
	sessionZone, err := session.Zone(call.Context)
	if err != nil {
		return nil, err
	}
	all := make([]shownEvent, len(statuses))
	return all, a.Catalog.ReadTasks(call, func(tx *kv.Tx) (err error) {
		for i := 0; i < len(all) && err == nil; i++ {
			database, _ := view.Database(statuses[i].Database)
			all[i] = shownEvent{Status: statuses[i], sessionZone: sessionZone, collation: cmp.Or(database.Collation, sql.Collation_Default.Name())}
			all[i].lastRun = events.ReadPosition(tx, statuses[i].Task).Last.Started
			all[i].spec, all[i].zone, err = events.SpecOf(statuses[i].Task)
		}
		return err
	})
}

func (a *Admin) eventsIn(call *statement.Call, database string) ([]shownEvent, error) {
	statuses, err := a.taskStatuses(call, tasks.Event, database)
	if err != nil {
		return nil, err
	}
	return a.describeEvents(call, statuses...)
}

func (a *Admin) showEvents(from string, wanted filter) ast.Statement {
	columns := eventColumnsAs("Db:event_schema", "Name:event_name", "Definer", "Time zone:time_zone", "Type:event_type", "Execute at:execute_at",
		"Interval value:interval_value", "Interval field:interval_field", "Starts", "Ends", "Status", "Originator",
		"character_set_client", "collation_connection", "Database Collation:database_collation", "lag_seconds", "error", "node")
	return statement.Query("SHOW tasks", columns.schema(), func(call *statement.Call) ([]sql.Row, error) {
		all, err := a.eventsIn(call, cmp.Or(from, call.GetCurrentDatabase()))
		if err != nil {
			return nil, err
		}
		return wanted.apply(call.Context, a.engine.Analyzer.Catalog, columns.schema(), columns.rows(all...))
	})
}

func (a *Admin) showCreateEvent(name ast.TableName) ast.Statement {
	columns := eventColumnsAs("Event:event_name", "sql_mode", "time_zone", "character_set_client", "collation_connection", "Database Collation:database_collation")
	columns = slices.Insert(columns, 3, column[shownEvent]{"Create Event", types.LongText, func(e shownEvent) any { return spellEvent(e) }})
	return columns.query("SHOW CREATE task", func(call *statement.Call) ([]shownEvent, error) {
		t, err := a.findTask(call, tasks.Event, name, sql.PrivilegeType_Process)
		if err != nil {
			return nil, err
		}
		return a.describeEvents(call, standing.Status{Task: t})
	})
}

func eventsTable() listedTable {
	return schemaTable("events", eventColumns, func(a *Admin, call *statement.Call, _ map[string]string, yield func(shownEvent) bool) error {
		all, err := a.eventsIn(call, "")
		for i := 0; err == nil && i < len(all) && yield(all[i]); {
			i++
		}
		return err
	})
}

// eventRun is a row of information_schema.event_runs, whose times are in the session's zone.
type eventRun struct {
	events.Run
	event tasks.Task
	zone  *time.Location
	cause any
}

func eventRunsTable() listedTable {
	columns := result[eventRun]{
		{"event_schema", nameText, func(r eventRun) any { return r.event.Database }},
		{"event_name", nameText, func(r eventRun) any { return r.event.Name }},
		{"due_at", types.Datetime, func(r eventRun) any { return clockIn(r.Due, r.zone) }},
		{"state", types.Text, func(r eventRun) any { return string(r.State) }},
		{"error", types.LongText, func(r eventRun) any { return r.cause }},
		{"error_code", types.Int64, func(r eventRun) any { return orNull(int64(cmp.Or(r.Error, new(fault.Error)).Code)) }},
		{"started_at", types.DatetimeMaxPrecision, func(r eventRun) any { return clockIn(r.Started.Truncate(time.Microsecond), r.zone) }},
		{"ended_at", types.DatetimeMaxPrecision, func(r eventRun) any { return clockIn(r.Ended.Truncate(time.Microsecond), r.zone) }},
		{"node", types.Text, func(r eventRun) any { return orNull(r.Node) }},
	}
	return schemaTable("event_runs", columns, (*Admin).listEventRuns)
}

func (a *Admin) listEventRuns(call *statement.Call, equal map[string]string, yield func(eventRun) bool) error {
	all, err := a.visibleTasks(call, tasks.Event)
	if err != nil {
		return err
	}
	zone, err := session.Zone(call.Context)
	if err != nil {
		return err
	}
	caller := call.Caller()
	show := func(t tasks.Task, runs ...events.Run) bool {
		return !slices.ContainsFunc(runs, func(run events.Run) bool { return !yield(eventRun{run, t, zone, causeOfRun(caller, t, run)}) })
	}
	for _, t := range all {
		if name, given := equal["event_name"]; given && !strings.EqualFold(name, t.Name) {
			continue
		}
		var runs []events.Run
		if err := a.Catalog.ReadTasks(call, func(tx *kv.Tx) error { runs = events.Runs(tx, t); return nil }); err != nil || !show(t, runs...) {
			return err
		}
	}
	var completed []events.Completed
	err = a.Catalog.ReadTasks(call, func(tx *kv.Tx) error { completed = events.ListCompleted(tx); return nil })
	for _, c := range completed {
		if (caller.Created(c.Task) || caller.Has(cluster, sql.PrivilegeType_Process)) && !show(c.Task, c.Run) {
			break
		}
	}
	return err
}

// causeOfRun goes by the account whose statement it was, since the event may have had another creator then.
func causeOfRun(caller *account.Caller, t tasks.Task, run events.Run) any {
	t.Creator = run.Creator
	switch {
	case run.Error == nil:
		return nil
	case account.MayQuoteRows(run.Error) && !caller.Created(t) && !caller.Has(cluster, sql.PrivilegeType_Select):
		return fmt.Sprintf("error %d, whose text is for the event's creator, and for users with SELECT on *.*", run.Error.Code)
	}
	return run.Error.Message
}
