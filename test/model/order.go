package model

import (
	"regexp"
	"slices"
	"strings"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/order"
)

// This file has the rules for the order of a table's work. The later import wins: nothing removes or overwrites
// the rows of an import that was sent after it.

// place is what those rules need to know of a step.
type place struct {
	// imports are the tables that it imports into, and keys the primary keys that it is known to bring.
	imports []string
	keys    []int64
	// onDuplicate is that option of an import into one table.
	onDuplicate string
	// removes is the table of a DELETE or a replace_where, which takes the rows that fit.
	removes string
	fits    func(row) bool
	// unqueued marks a removal that takes no ticket. No import waits for it, but it must not succeed after one has skipped its rows.
	unqueued bool
	// undoes is the job that an UNDO takes back, in whichever tables have its change.
	undoes *step
	// empties are the names whose tables a TRUNCATE or a RENAME takes away.
	empties []string
	// unknown marks a step that the cluster sends by itself, at any time before it ends.
	unknown bool
}

// precedes reports whether s surely had its place before other was sent.
func (s *step) precedes(other *step) bool { return s.placed < other.sent }

// mayWaitInLine reports whether the step is an import that may have its place but no record, while it waits for its node.
func (s *step) mayWaitInLine() bool {
	skipsLine := strings.HasPrefix(s.text, "IMPORT ") && (s.place.onDuplicate == "update" || s.place.removes != "")
	return testhook.On("few-turns") && len(s.place.imports) > 0 && !skipsLine
}

// skips reports whether the step is an import that leaves out the rows whose keys are stored.
func (s *step) skips() bool {
	return strings.Contains(s.text, "'skip'") || strings.Contains(s.text, " IGNORE INTO ")
}

// mayHaveNoRecord reports whether the step is an import that a replace_where may not know of.
func (s *step) mayHaveNoRecord() bool {
	isJob := func(option string) bool { return strings.Contains(s.text, option) }
	return strings.Contains(s.text, onlyFile) && !slices.ContainsFunc([]string{"detached", "skip_loaded", "replace_where", "ALSO INTO"}, isJob)
}

// lostItsTable reports whether the step was refused as a batch that a TRUNCATE, a DROP or a RENAME has passed.
func (s *step) lostItsTable() bool {
	return s.outcome == refused && strings.Contains(s.err.Error(), "RENAME of the table was accepted before")
}

// mayLoseItsTableTo reports whether other justifies that. It need not have succeeded, but must have come while s ran.
func (s *step) mayLoseItsTableTo(other *step) bool {
	takes := func(name string) bool {
		return slices.Contains(other.place.empties, name) || strings.HasPrefix(other.text, "UNDROP TABLE "+name+" ")
	}
	isUnqueued := s.mayHaveNoRecord() || s.mayWaitInLine()
	return isUnqueued && !other.precedes(s) && other.sent <= s.ended && slices.ContainsFunc(s.place.imports, takes)
}

// cannotTellLaterRows reports whether the step was refused as a write or a correction whose table has changed, and some
// steps justify that: an import into that name, or from it, which was not surely sent first, and then a RENAME or
// a TRUNCATE while the step ran.
func (s *step) cannotTellLaterRows(steps []*step) bool {
	overwrites := s.place.removes != "" || overwritesStoredRows.MatchString(s.text) || changesStoredRows.MatchString(s.text)
	if s.outcome != refused || !overwrites || !s.lostItsTable() && !strings.Contains(s.err.Error(), "has brought one of its rows") {
		return false
	}
	return slices.ContainsFunc(steps, func(swap *step) bool {
		cameBetween := func(later *step) bool {
			isSwapped := func(name string) bool {
				return slices.Contains(s.tables, name) && slices.Contains(swap.place.empties, name)
			}
			isCopied := func(name string) bool {
				return isSwapped(name) && strings.Contains(later.text+" ", " FROM TABLE "+name+" ")
			}
			return later != s && !later.precedes(s) && later.sent <= swap.ended &&
				(slices.ContainsFunc(later.place.imports, isSwapped) || slices.ContainsFunc(s.tables, isCopied))
		}
		return swap.outcome != refused && swap.sent <= s.ended && s.sent <= swap.ended && slices.ContainsFunc(steps, cameBetween)
	})
}

// cameLate reports whether the step was refused as a TRUNCATE or a RENAME that was held up before it had its ticket.
func (s *step) cameLate() bool {
	allowed := order.OnTime
	if strings.HasPrefix(s.text, "RENAME ") {
		allowed = order.BrieflyLate
	}
	return s.outcome == refused && strings.Contains(s.err.Error(), "got its place late") && s.ended-s.sent > allowed
}

// mayTakeRowsOf reports whether other justifies that, as an import that was not surely sent first.
func (s *step) mayTakeRowsOf(other *step) bool {
	takes := func(name string) bool { return slices.Contains(s.place.empties, name) }
	return !other.precedes(s) && other.sent <= s.ended && slices.ContainsFunc(other.place.imports, takes)
}

// mayHalve reports whether the step was refused for taking half of a transaction, and some steps justify that: an import
// that was not surely sent first, and an UPDATE or an upsert that can have changed its rows while the step ran.
func (s *step) mayHalve(steps []*step) bool {
	if s.outcome != refused || !strings.Contains(s.err.Error(), "together with a row of an import") {
		return false
	}
	return slices.ContainsFunc(steps, func(later *step) bool {
		changesItsRows := func(other *step) bool {
			isInBoth := func(name string) bool { return slices.Contains(s.tables, name) && slices.Contains(other.tables, name) }
			return other != s && other.outcome != refused && changesStoredRows.MatchString(other.text) &&
				later.sent <= other.ended && other.sent <= s.ended && slices.ContainsFunc(later.place.imports, isInBoth)
		}
		return later.outcome != refused && !later.precedes(s) && slices.ContainsFunc(steps, changesItsRows)
	})
}

var changesStoredRows, overwritesStoredRows = regexp.MustCompile(`\b(UPDATE|REPLACE|DELETE) `), regexp.MustCompile(`'(replace|update)'`)

// takesSkipped reports whether an unqueued removal picks a row whose key a later import has skipped.
func (s *step) takesSkipped(t *table, picked []row) bool {
	return s.place.unqueued && t.keyed && slices.ContainsFunc(t.changes, func(c pastChange) bool {
		wasSkipped := func(r row) bool { return slices.Contains(c.by.place.keys, r.id) && indexOfKey(c.added, r.id) < 0 }
		return c.by != nil && c.by.skips() && s.precedes(c.by) && slices.ContainsFunc(picked, wasSkipped)
	})
}

// notLater returns each set of the rows that a step may see, when it removes or changes rows. There are several
// if an import was sent at about the same time, since its rows are then all later or all not.
// So it is with any later INSERT … SELECT, whose rows have no protection, but may be published after a job has looked.
func (s *step) notLater(rows []row) [][]row {
	rows = where(rows, func(r row) bool {
		return r.importer == nil || len(r.importer.place.imports) == 0 || !s.precedes(r.importer)
	})
	choices := [][]row{rows}
	var inDoubt []*step
	for _, r := range rows {
		if r.importer == nil || r.importer.precedes(s) || slices.Contains(inDoubt, r.importer) {
			continue
		}
		inDoubt = append(inDoubt, r.importer)
		for _, choice := range choices {
			choices = append(choices, where(choice, func(other row) bool { return other.importer != r.importer }))
		}
	}
	return choices
}

// doomed returns the rows of a table that a removal may take. An UNDO may take any.
func (s *step) doomed(name string, t *table) []row {
	undoes := slices.ContainsFunc(t.changes, func(c pastChange) bool { return c.by == s.place.undoes })
	return where(t.rows, func(r row) bool {
		return (undoes || s.place.removes == name && s.place.fits(r)) && (r.importer == nil || r.importer.precedes(s))
	})
}

// waitsFor reports whether s must let an earlier step end first, which is yet to take effect.
// A label that attaches only repeats what was sent before.
func (s *step) waitsFor(earlier *step, now state) bool {
	if earlier.place.unqueued {
		return false
	}
	return s.answer != attachedAnswer && slices.ContainsFunc(s.place.imports, func(name string) bool {
		hasItsKey := func(r row) bool {
			return s.answer != skippedAnswer && now[name].keyed && slices.Contains(s.place.keys, r.id)
		}
		corrects := earlier.place.onDuplicate != "" && earlier.answer != attachedAnswer && slices.Contains(earlier.place.imports, name)
		return slices.Contains(earlier.place.empties, name) ||
			s.place.onDuplicate == "update" && s.answer != skippedAnswer && (corrects || earlier.place.removes == name) ||
			s.place.removes == name && slices.Contains(earlier.place.imports, name) ||
			slices.ContainsFunc(earlier.doomed(name, now[name]), hasItsKey)
	})
}

// spared returns a state without the rows that an import must not be refused for, since an earlier step is yet to take them.
func (s *step) spared(earlier *step, now state) state {
	if earlier.place.unqueued {
		return now
	}
	for _, name := range s.place.imports {
		gone := earlier.doomed(name, now[name])
		if slices.Contains(earlier.place.empties, name) {
			gone = now[name].rows
		}
		now = now.with(name, now[name].changed(change{removed: gone}))
	}
	return now
}
