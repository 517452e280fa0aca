package admin

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
)

// eventClauses are those of a CREATE EVENT or an ALTER EVENT. Each is nil or empty unless it is given.
type eventClauses struct {
	schedule          *scheduleClause
	preserve, enabled *bool
	rename            ast.TableName
	comment           *string
	body              string
}

// scheduleClause has expressions as text. That of AT counts as starts.
type scheduleClause struct{ every, unit, starts, ends string }

// definer is the account that DEFINER names. It is zero for the caller.
type definer struct{ user, host string }

func readDefiner(t *tokens) (d definer) {
	if !t.take("DEFINER") {
		return d
	}
	if t.need("="); t.take("CURRENT_USER") {
		if t.take("(") {
			t.need(")")
		}
		return d
	}
	d.user, d.host = t.expect(t.kind == ast.STRING || t.isName(), "a user"), "%"
	if t.take("@") {
		d.host = t.expect(t.kind == ast.STRING || t.isName(), "a host")
	}
	return d
}

func readEventClauses(t *tokens, alters bool) (c eventClauses) {
	on := t.take("ON")
	if on && t.take("SCHEDULE") {
		c.schedule, on = readSchedule(t), t.take("ON")
	} else if !alters {
		t.fail("ON SCHEDULE")
	}
	if on {
		t.need("COMPLETION")
		c.preserve = new(!t.take("NOT"))
		t.need("PRESERVE")
	}
	if alters && t.take("RENAME") {
		t.need("TO")
		c.rename = t.table()
	}
	if t.take("ENABLE") {
		c.enabled = new(true)
	} else if t.take("DISABLE") {
		if c.enabled = new(false); t.take("ON") && !t.take("SLAVE") {
			t.need("REPLICA")
		}
	}
	if t.take("COMMENT") {
		c.comment = new(t.literal("a comment"))
	}
	if from := t.position(); t.take("DO") {
		c.body = readEventBody(t, from)
	} else if !alters {
		t.fail("DO")
	} else if c == (eventClauses{}) {
		t.fail("what to change")
	}
	return c
}

func readEventBody(t *tokens, from int) string {
	to := from
	if t.kind == ast.BEGIN && t.err == nil {
		t.err = fault.NotSupported("BEGIN … END in an event, which runs one statement")
	}
	for ; t.kind != 0 && t.kind != ';' && t.kind != ast.LEX_ERROR; t.next() {
		if to = t.position(); t.kind == ast.VALUE_ARG {
			t.fail("a value, and no placeholder,")
		}
	}
	if to == from {
		t.fail("a statement")
	}
	return strings.TrimSpace(t.source[from:to])
}

var afterEventTime = strings.Fields("STARTS ENDS ON RENAME ENABLE DISABLE COMMENT DO")

func readSchedule(t *tokens) (s *scheduleClause) {
	s = new(scheduleClause)
	if s.starts = readEventTime(t, "AT"); s.starts != "" {
		return s
	}
	interval := readEventTime(t, "EVERY")
	cut := strings.LastIndexFunc(interval, func(c rune) bool { return c != '_' && (c|' ' < 'a' || c|' ' > 'z') }) + 1
	s.every, s.unit = interval[:cut], strings.ToUpper(interval[cut:])
	if strings.HasSuffix(s.unit, "MICROSECOND") && t.err == nil {
		t.err = fault.NotSupported("MICROSECOND in a schedule")
	} else if s.every == "" || intervalUnits[s.unit] == nil {
		t.fail("AT and a time, or EVERY with a number and a unit,")
	}
	s.starts = readEventTime(t, "STARTS")
	s.ends = readEventTime(t, "ENDS")
	return s
}

// readEventTime returns the text after a keyword, if that is next, up to the next clause.
func readEventTime(t *tokens, keyword string) string {
	from := t.position()
	if !t.take(keyword) {
		return ""
	}
	to := from
	for depth := 0; t.kind != 0 && t.kind != ';' && t.kind != ast.LEX_ERROR; t.next() {
		if t.kind != ast.STRING && depth == 0 && slices.Contains(afterEventTime, strings.ToUpper(t.text)) {
			break
		} else if t.kind == '(' {
			depth++
		} else if t.kind == ')' {
			depth--
		}
		to = t.position()
	}
	if to == from {
		t.fail("an expression after " + keyword)
	}
	return strings.TrimSpace(t.source[from:to])
}
