package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/events"
	"bulkhead/internal/bulk/standing"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/data/timezone"
	"bulkhead/internal/sql/account"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

func eventKind() taskKind {
	return taskKind{kind: tasks.Event, create: (*Admin).readCreateEvent, list: (*Admin).showEvents, showCreate: (*Admin).showCreateEvent}
}

func (a *Admin) installEvents() {
	a.Bulk.Tasks.Register(tasks.Event, events.Kind{Catalog: a.Catalog, Execute: a.executeEvent, Finish: a.finishDrop, MayQuoteRows: account.MayQuoteRows})
}

// executeEvent asks for EVENT at each run, so that a run without it has its record too.
func (a *Admin) executeEvent(ctx context.Context, run *standing.Run, text string) error {
	err := a.asCreator(ctx, run, func(call *statement.Call) error {
		return call.Require(statement.Name{Database: run.Task.Database}, sql.PrivilegeType_Event)
	})
	if err != nil {
		return err
	}
	client, ctx := a.WithClient(ctx, nil)
	defer client.Release()
	return a.RunForTask(ctx, run.Task, text, nil)
}

// MySQL's numbers.
const (
	erWrongValue, erBadInterval, erEndsBeforeStarts = 1525, 1542, 1543
	erEventDisabled, erEventDropped, erEventInPast  = 1544, 1588, 1589
	erSameEventName, erLongComment                  = 1551, 3507

	longestEventComment = 2048
)

// authorizeEvent leaves EVENT out of the call's Access: see executeEvent.
func authorizeEvent(call *statement.Call, named ast.TableName, as definer) (statement.Name, error) {
	name, err := call.Qualify(named)
	caller := call.Caller()
	if err == nil {
		err = caller.Require(statement.Name{Database: name.Database}, sql.PrivilegeType_Event)
	}
	if err == nil && as != (definer{}) && (as.user != caller.User || !strings.EqualFold(as.host, caller.Host)) {
		err = fault.NotSupported("a DEFINER other than the caller, as whom the event runs,")
	}
	return name, err
}

func (a *Admin) readCreateEvent(t *tokens, head taskHead) ast.Statement {
	clauses, options := readEventClauses(t, false), t.options
	return statement.Exec("CREATE EVENT", func(call *statement.Call) error {
		if _, err := authorizeEvent(call, head.name, head.definer); err != nil {
			return err
		}
		spec, over, err := a.applyEventClauses(call, clauses, events.Spec{}, options)
		if err != nil {
			return err
		} else if over && !spec.Preserve {
			return note(call, fault.New(fault.BadInput, "Event execution time is in the past and ON COMPLETION NOT PRESERVE is set. "+
				"The event was dropped immediately after creation.").WithCode(erEventDropped))
		} else if over {
			noteDisabled(call)
		}
		_, err = a.createTask(call, head, "", spec, func(tx *kv.Tx, t tasks.Task, _ *tasks.Task) error {
			t.Session.Database = t.Database
			tasks.SetPaused(tx, tasks.Put(tx, t), over || clauses.enabled != nil && !*clauses.enabled, call.QueryTime())
			return nil
		})
		return err
	})
}

func noteDisabled(call *statement.Call) {
	_ = note(call, fault.New(fault.BadInput, "Event execution time is in the past. Event has been disabled").WithCode(erEventDisabled))
}

// applyEventClauses also reports whether they give a schedule that is over.
func (a *Admin) applyEventClauses(call *statement.Call, c eventClauses, spec events.Spec, options ast.ParserOptions) (_ events.Spec, over bool, err error) {
	if c.body != "" {
		if spec.Statement, err = c.body, a.checkEventBody(call, c.body, options); err != nil {
			return spec, false, err
		}
	}
	if c.preserve != nil {
		spec.Preserve = *c.preserve
	}
	if c.comment != nil {
		if spec.Comment = *c.comment; utf8.RuneCountInString(spec.Comment) > longestEventComment {
			return spec, false, fault.New(fault.BadInput, "Comment for the event is too long (max = %d)", longestEventComment).WithCode(erLongComment)
		}
	}
	if c.schedule == nil {
		return spec, false, nil
	}
	spec.Schedule, err = a.evaluateSchedule(call, *c.schedule, options)
	s := spec.Schedule
	return spec, !s.Recurs() && s.Starts.Before(s.Since) || !s.Ends.IsZero() && s.Ends.Before(s.Since), err
}

func (a *Admin) evaluateSchedule(call *statement.Call, c scheduleClause, options ast.ParserOptions) (s events.Schedule, err error) {
	s.Since = call.QueryTime().Truncate(time.Second)
	s.Starts, s.Unit = s.Since, c.unit
	if c.every == "" {
		s.Starts, err = a.evaluateTime(call, "AT", c.starts, options)
		return s, err
	}
	if err := a.evaluateInterval(call, c, options, &s); err != nil {
		return s, err
	}
	if c.starts != "" {
		s.Starts, err = a.evaluateTime(call, "STARTS", c.starts, options)
	}
	if c.ends != "" && err == nil {
		if s.Ends, err = a.evaluateTime(call, "ENDS", c.ends, options); err == nil && !s.Ends.After(s.Starts) {
			err = fault.New(fault.BadInput, "ENDS is either invalid or before STARTS").WithCode(erEndsBeforeStarts)
		}
	}
	return s, err
}

// intervalUnits has the sizes of each unit's fields: in months for those of years and months, and otherwise in seconds.
var intervalUnits = func() map[string][]int64 {
	const minute, hour, day = 60, 60 * 60, 24 * 60 * 60
	return map[string][]int64{
		"YEAR": {12}, "QUARTER": {3}, "MONTH": {1}, "YEAR_MONTH": {12, 1},
		"WEEK": {7 * day}, "DAY": {day}, "HOUR": {hour}, "MINUTE": {minute}, "SECOND": {1},
		"DAY_HOUR": {day, hour}, "DAY_MINUTE": {day, hour, minute}, "DAY_SECOND": {day, hour, minute, 1},
		"HOUR_MINUTE": {hour, minute}, "HOUR_SECOND": {hour, minute, 1}, "MINUTE_SECOND": {minute, 1},
	}
}()

func (a *Admin) evaluateInterval(call *statement.Call, c scheduleClause, options ast.ParserOptions, s *events.Schedule) error {
	const longest = 1_000_000_000
	sizes, length := intervalUnits[c.unit], &s.Seconds
	if len(sizes) == 1 {
		c.every = "CAST((" + c.every + "\n) AS SIGNED)"
	}
	given, found, err := a.evaluate(call, c.every, options)
	fields := strings.FieldsFunc(given, func(char rune) bool { return char < '0' || char > '9' })
	if err != nil || !found || len(fields) > len(sizes) {
		return cmp.Or[error](err, fault.New(fault.BadInput, "Incorrect INTERVAL value: '%.100s'", cmp.Or(given, "NULL")).WithCode(erWrongValue))
	}
	if slices.Contains([]string{"YEAR", "QUARTER", "MONTH", "YEAR_MONTH"}, c.unit) {
		length = &s.Months
	}
	for i, digits := range fields { // those that are left out are the first
		count, _ := strconv.ParseInt(digits, 10, 32) // too large a one gives the largest
		*length += count * sizes[len(sizes)-len(fields)+i]
	}
	if *length == 0 || *length > longest || strings.HasPrefix(strings.TrimSpace(given), "-") {
		return fault.New(fault.BadInput, "INTERVAL is either not positive or too big").WithCode(erBadInterval)
	}
	return nil
}

// evaluateTime returns the whole second that an expression stands for in the session's zone.
func (a *Admin) evaluateTime(call *statement.Call, clause, expression string, options ast.ParserOptions) (time.Time, error) {
	text, _, err := a.evaluate(call, "CAST(("+expression+"\n) AS DATETIME(6))", options)
	if err != nil {
		return time.Time{}, err
	}
	zone, err := session.Zone(call.Context)
	if err != nil {
		return time.Time{}, err
	}
	clock, err := time.Parse(time.DateTime, text)
	at := timezone.Instant(clock.Truncate(time.Second), zone)
	if err != nil || !events.InRange(at) {
		given, _, _ := a.evaluate(call, expression, options)
		return at, fault.New(fault.BadInput, "Incorrect %s value: '%.100s'", clause, cmp.Or(given, "NULL")).WithCode(erWrongValue)
	}
	return at, nil
}

// readAlterEvent returns nil for any other ALTER.
func (a *Admin) readAlterEvent(t *tokens) ast.Statement {
	as := readDefiner(t)
	if !t.take("EVENT") {
		return nil
	}
	name := t.table()
	clauses, options := readEventClauses(t, true), t.options
	return statement.As(session.Defines, statement.Exec("ALTER EVENT", func(call *statement.Call) error {
		for {
			if err := a.alterEvent(call, name, as, clauses, options); err != errEventChanged { //nolint:errorlint // it is never wrapped
				return err
			}
		}
	}))
}

var errEventChanged = fault.New(fault.Conflict, "another session has changed the event at the same time")

func (a *Admin) alterEvent(call *statement.Call, named ast.TableName, as definer, c eventClauses, options ast.ParserOptions) error {
	_, err := authorizeEvent(call, named, as)
	if err != nil {
		return err
	}
	old, err := a.findTask(call, tasks.Event, named, sql.PrivilegeType_Super)
	if err != nil {
		return err
	}
	to := ast.TableName{DbQualifier: ast.NewTableIdent(old.Database), Name: ast.NewTableIdent(old.Name)}
	if !c.rename.IsEmpty() {
		to = c.rename
		if name, err := authorizeEvent(call, to, as); err != nil {
			return err
		} else if isNamed(old, name) {
			return fault.New(fault.BadInput, "Same old and new event name").WithCode(erSameEventName)
		}
	}
	var spec events.Spec
	if err := wire.UnmarshalStrict(old.Spec, &spec); err != nil {
		return err
	}
	spec, over, err := a.applyEventClauses(call, c, spec, options)
	if err != nil {
		return err
	} else if over && !spec.Preserve {
		return fault.New(fault.BadInput, "Event execution time is in the past and ON COMPLETION NOT PRESERVE is set. "+
			"The event was not changed. Specify a time in the future.").WithCode(erEventInPast)
	} else if over {
		c.enabled = new(false)
		noteDisabled(call)
	}
	altered, err := a.newTask(call, tasks.Event, to, "", spec)
	if err != nil {
		return err
	}
	// The statement goes on being read as when it was written. It shares one zone with the schedule, so that changes only with both.
	if c.body == "" {
		altered.Session = old.Session
	}
	if altered.Session.Database = altered.Database; c.schedule == nil {
		altered.Session.TimeZone = old.Session.TimeZone
	}
	return a.changeTask(call, tasks.Event, named, func(tx *kv.Tx, t tasks.Task) (err error) {
		if t.ID != old.ID || t.Version != old.Version {
			return errEventChanged
		}
		if err := fence.CheckTaskIn(tx, altered.Database); err != nil {
			return err
		}
		if t, err = tasks.Redefine(tx, t, altered, time.Now()); err == nil && c.enabled != nil {
			tasks.SetPaused(tx, t, !*c.enabled, call.QueryTime())
		}
		return err
	})
}

// spellEvent is the statement that would create an event, in a session of its zone.
func spellEvent(e shownEvent) string {
	var text strings.Builder
	fmt.Fprintf(&text, "CREATE DEFINER=%s@%s EVENT %s ON SCHEDULE ", quoteName(e.Creator.User), quoteName(e.Creator.Address), quoteName(e.Name))
	spellTime := func(clause string, at time.Time) {
		if !at.IsZero() {
			fmt.Fprintf(&text, "%s '%s' ", clause, timezone.Clock(at, e.zone).Format(time.DateTime))
		}
	}
	if s := e.spec.Schedule; s.Recurs() {
		fmt.Fprintf(&text, "EVERY %s %s ", spellInterval(s), s.Unit)
		spellTime("STARTS", s.Starts)
		spellTime("ENDS", s.Ends)
	} else {
		spellTime("AT", s.Starts)
	}
	fmt.Fprintf(&text, "ON COMPLETION %s %s ", e.onCompletion(), strings.TrimSuffix(e.status(), "D"))
	if e.spec.Comment != "" {
		text.WriteString("COMMENT ")
		sqltypes.NewVarChar(e.spec.Comment).EncodeSQL(&text)
		text.WriteString(" ")
	}
	return text.String() + "DO " + e.spec.Statement
}

// spellInterval gives its value in the schedule's unit.
func spellInterval(s events.Schedule) string {
	left := s.Months + s.Seconds
	var fields []string
	for _, size := range intervalUnits[s.Unit] {
		fields, left = append(fields, strconv.FormatInt(left/size, 10)), left%size
	}
	if len(fields) == 1 {
		return fields[0]
	}
	largest, _, _ := strings.Cut(s.Unit, "_")
	return "'" + fields[0] + cmp.Or(map[string]string{"YEAR": "-", "DAY": " "}[largest], ":") + strings.Join(fields[1:], ":") + "'"
}
