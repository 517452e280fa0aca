package model

import "slices"

// This file has the rules for the order of a table's work. The later import wins: nothing removes or overwrites
// the rows of an import that was sent after it.

// place is what those rules need to know of a step.
type place struct {
	// imports are the tables that it imports into, and keys the primary keys that it is known to bring.
	imports []string
	keys    []int64
	// removes is the table of a DELETE or a replace_where, which takes the rows that fit.
	removes string
	fits    func(row) bool
	// undoes is the job that an UNDO takes back, in whichever tables have its change.
	undoes *step
	// empties are the names whose tables a TRUNCATE or a RENAME takes away.
	empties []string
}

// precedes reports whether s surely had its place before other was sent.
func (s *step) precedes(other *step) bool { return s.placed < other.sent }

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

// mayTake reports whether a removal's condition fits a row. That of an UNDO fits all.
func (s *step) mayTake(name string, t *table, r row) bool {
	return s.place.removes == name && s.place.fits(r) || slices.ContainsFunc(t.changes, func(c change) bool { return c.by == s.place.undoes })
}

// waitsFor reports whether s must let another step end first, which is yet to take effect.
func (s *step) waitsFor(other *step, now state) bool {
	if other.outcome != done || !other.precedes(s) {
		return false
	}
	for _, name := range s.place.imports {
		takesAKey := func(r row) bool {
			return slices.Contains(s.place.keys, r.id) && other.mayTake(name, now[name], r) && (r.importer == nil || r.importer.precedes(other))
		}
		switch {
		case slices.Contains(other.place.empties, name):
			return true
		case s.place.removes == name && slices.Contains(other.place.imports, name):
			return true
		case now[name].keyed && slices.ContainsFunc(now[name].rows, takesAKey):
			return true
		}
	}
	return false
}
