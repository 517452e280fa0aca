package model

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// load is what an import does to one table.
type load struct {
	table string
	// It brings a batch, or the rows of a source table that fit.
	batch  batch
	source string
	picks  condition

	onDuplicate string
	// omits is the column, if any, that the column list leaves out. Its default is 0.
	omits    string
	replaces *condition
	label    string
	// again is empty, reload or skip_loaded.
	again string
	// inputs is nil if no other statement has the batch.
	inputs *inputs
}

const attachedAnswer, skippedAnswer = "attached", "skipped its files"

func loadAnswer[T int | int64](stored, keptOut, removed T) string {
	return fmt.Sprintf("stored %d, kept out %d, removed %d", stored, keptOut, removed)
}

func (l load) text() string {
	target := l.table
	if l.omits != "" {
		target += " (" + strings.Replace(columns, ", "+l.omits+",", ",", 1) + ")"
	}
	text, options := fmt.Sprintf("INTO %s FROM %s", target, l.batch.url), []string{"ignore_unknown_columns"}
	if l.source != "" {
		text = fmt.Sprintf("INTO %s FROM TABLE %s", target, l.source)
	}
	if l.picks.fits != nil {
		text += " WHERE " + l.picks.text
	}
	if l.onDuplicate != "" {
		options = append(options, fmt.Sprintf("on_duplicate = '%s'", l.onDuplicate))
	}
	if l.replaces != nil {
		options = append(options, fmt.Sprintf("replace_where = '%s'", l.replaces.text))
	}
	if l.label != "" {
		options = append(options, fmt.Sprintf("label = '%s'", l.label))
	}
	if l.again != "" {
		options = append(options, l.again)
	}
	return text + " WITH " + strings.Join(options, ", ")
}

// importOf returns the step of an import into one table or more.
func importOf(loads ...load) *step {
	s := &step{text: "IMPORT " + strings.Join(mapped(loads, load.text), " ALSO ")}
	for _, l := range loads {
		s.tables, s.place.imports = append(s.tables, l.table), append(s.place.imports, l.table)
		s.refusals = append(s.refusals, refusedIf(`\breload\b`, l.mayRepeatRows), refusedIf(duplicateKey.String(), l.meetsItsCopy))
		s.refusals = append(s.refusals, refusedIf(`whose files it does not know`, func(m moment) bool { // its donor has expired, or it was restored
			t := m.now[l.table]
			isGuarded := l.again != "reload" && l.replaces == nil && (!t.keyed || l.again == "skip_loaded")
			return isGuarded && t.isHeir() && slices.ContainsFunc(t.rows, isQueried)
		}))
		if l.inputs != nil {
			l.inputs.add(input{cmp.Or(l.source, l.batch.name), s})
		}
		if l.source != "" {
			s.tables, s.readsEarlier = append(s.tables, l.source), true
		} else {
			s.batches = append(s.batches, l.batch.name+" into "+l.table)
		}
		s.reloads = s.reloads || l.again == "reload"
		if l.replaces != nil {
			s.place.removes, s.place.fits = l.table, l.replaces.fits
		}
		if l.label != "" {
			s.refusals = append(s.refusals, refusedIf(`\blabel\b`, func(m moment) bool { return m.now[l.table].knows(l.label) != never }))
		}
	}
	if len(loads) == 1 {
		s.place.keys, s.place.onDuplicate = mapped(loads[0].batch.rows, idOf), loads[0].onDuplicate
	}
	s.effect = func(m moment) []result {
		results := loads[0].effect(m)
		for _, l := range loads[1:] {
			results = l.after(results, m)
		}
		return results
	}
	return s
}

func (l load) after(firsts []result, m moment) (results []result) {
	for _, first := range firsts {
		for _, r := range l.effect(moment{m.step, m.read, first.state}) {
			results = append(results, result{r.state, first.answer + "; " + r.answer, first.wrong + r.wrong})
		}
	}
	return results
}

func describeImport(jobs reply) string {
	return strings.Join(mapped(jobs, func(job map[string]string) string {
		switch {
		case job["attached"] == "1":
			return attachedAnswer
		case number(job["skipped_files"]) > 0 && number(job["files"]) == 0:
			return skippedAnswer
		}
		return loadAnswer(number(job["rows"]), number(job["duplicate_rows"]), number(job["replaced_rows"])+number(job["deleted_rows"]))
	}), "; ")
}

func (l load) input(m moment) []row {
	rows := l.batch.rows
	if l.source != "" {
		rows = m.read[l.source].rows
	}
	if l.picks.fits != nil {
		rows = where(rows, l.picks.fits)
	}
	return mapped(rows, func(r row) row { return r.broughtBy(m.step) })
}

func (l load) effect(m moment) (results []result) {
	t := m.now[l.table]
	known, answer := never, ""
	if l.label != "" {
		known, answer = t.knows(l.label), attachedAnswer
	} else if l.again == "skip_loaded" {
		known, answer = t.knows(l.batch.name), skippedAnswer
	}
	if known >= possibly {
		results = append(results, result{state: m.now, answer: answer})
	}
	if known == surely {
		return results
	}
	input, overwrites := l.input(m), l.onDuplicate == "replace" || l.onDuplicate == "update"
	atRisk := where(t.rows, func(stored row) bool {
		return l.replaces != nil && l.replaces.fits(stored) || overwrites && t.keyed && indexOfKey(input, stored.id) >= 0
	})
	for _, removable := range m.step.notLater(atRisk) {
		results = append(results, l.store(m, input, removable))
	}
	return results
}

func indexOfKey(rows []row, id int64) int {
	return slices.IndexFunc(rows, func(r row) bool { return r.id == id })
}

// store removes some rows, and adds those of the input that on_duplicate does not keep out.
func (l load) store(m moment, input, removed []row) result {
	t := m.now[l.table]
	kept, _ := without(t.rows, removed)
	var added, brought []row
	for _, r := range input {
		settles := t.keyed && l.onDuplicate != ""
		if settles && indexOfKey(kept, r.id) >= 0 {
			continue
		}
		if replaced := indexOfKey(removed, r.id); settles && replaced >= 0 {
			r.identity, r.replacement, r.moved = removed[replaced].identity, r.identity, removed[replaced].moved
			r = l.over(removed[replaced], r)
		} else {
			r = l.over(row{importer: r.importer}, r)
			brought = append(brought, r)
		}
		added = append(added, r)
	}
	next := t.changed(change{m.step, removed, added}).edited(func(t *table) {
		t.records = append(t.records, l.records(m)...)
		if source := m.read[l.source]; l.source != "" && source.hasDonor && slices.ContainsFunc(input, isQueried) {
			t.hasDonor, t.sharesName = true, t.sharesName || source.sharesName || l.inputs.wasRead(l.table, m.step)
		}
	})
	r := result{state: m.now.with(l.table, next), answer: loadAnswer(len(added), len(input)-len(added), len(removed))}
	if l.again != "reload" && l.replaces == nil {
		// A reload that ran at the same time may count as the second load, even if it was published first.
		r.wrong = storedTwice(brought, where(kept, func(r row) bool { return r.importer == nil || !r.importer.reloads || r.importer.ended < m.step.sent }))
	}
	return r
}

// over gives an input row what it keeps of the one under it. As through an UPDATE, a row stays the import's that brought it.
func (l load) over(under, r row) row {
	switch l.omits {
	case "v":
		r.v, r.importer = under.v, under.importer
	case "night":
		r.night, r.importer = under.night, under.importer
	}
	return r
}

// storedTwice objects if a table keeps a row that is being added.
func storedTwice(added, kept []row) string {
	for _, r := range added {
		if at := slices.IndexFunc(kept, func(other row) bool { return other.identity == r.identity || other.replacement == r.identity }); at >= 0 {
			return fmt.Sprintf("it would store line %d of %s twice: as %v, and as %v", r.identity.line, r.identity.source, kept[at].values, r.values)
		}
	}
	return ""
}

func (l load) records(m moment) []record {
	if l.source != "" {
		var records []record
		for _, r := range m.read[l.source].records {
			if copied := (record{r.name, m.step, possibly}); !slices.Contains(records, copied) {
				records = append(records, copied)
			}
		}
		return records
	}
	return where([]record{{l.batch.name, m.step, surely}, {l.label, m.step, surely}}, func(r record) bool { return r.name != "" })
}

func isQueried(r row) bool { return strings.HasPrefix(r.identity.source, queried) }

// mayRepeatRows reports whether an import may be refused for lack of reload.
func (l load) mayRepeatRows(m moment) bool {
	t := m.now[l.table]
	if l.again == "reload" {
		return false
	} else if l.replaces != nil { // which spares a later import's rows, and must not repeat them
		return l.source != l.table && slices.ContainsFunc(t.rows, func(kept row) bool {
			isRepeated := func(r row) bool { return r.sharesSource(kept) }
			return kept.importer != nil && !kept.importer.precedes(m.step) && slices.ContainsFunc(l.input(m), isRepeated)
		})
	}
	if l.again == "skip_loaded" && t.knows(l.batch.name) != never {
		return true // it never guesses
	}
	// A query may have given it the rows of a table whose name it has, or its own by way of another.
	if t.isHeir() && len(l.input(m)) > 0 && (l.again == "skip_loaded" || slices.ContainsFunc(t.rows, isQueried)) &&
		(l.source != "" || l.inputs.wasRead(l.batch.name, m.step)) {
		return true
	}
	// A row that has moved may be one that an earlier load of the file has met.
	hasMet := func(r record) bool {
		return r.name == l.batch.name && (r.by.mayHaveMetRows() || r.certainty == possibly)
	}
	if l.source == "" && slices.ContainsFunc(t.records, hasMet) && slices.ContainsFunc(t.rows, func(r row) bool { return r.moved }) {
		return true
	}
	// Any older row of the source may be one of a correction's file: see the known issues.
	isSharedCorrection := func(r record) bool { return r.by.mayHaveMetRows() && t.knows(r.name) != never }
	if l.source != "" && len(l.input(m)) > 0 && slices.ContainsFunc(m.read[l.source].records, isSharedCorrection) {
		return true
	}
	return slices.ContainsFunc(l.input(m), func(r row) bool {
		return slices.ContainsFunc(t.rows, func(kept row) bool {
			// An INSERT may have put one of the file's rows back, where keys are made up or it has read its own table.
			isFrom := func(kind string) bool { return strings.HasPrefix(kept.identity.source, kind) }
			putBack := (!t.keyed && isFrom("insert") || isFrom(repeated) && (l.onDuplicate == "" || l.source == "")) && t.knows(r.identity.source) != never
			return putBack || r.sharesSource(kept)
		})
	})
}

// mayHaveMetRows reports whether a step is a correction, unless its answer says that it only added rows.
func (s *step) mayHaveMetRows() bool {
	return strings.Contains(s.text, "on_duplicate") && s.answer != loadAnswer(len(s.place.keys), 0, 0)
}

// meetsItsCopy reports whether skip_loaded must read a file that the table has had under another name, and finds some of its keys.
func (l load) meetsItsCopy(m moment) bool {
	isCopy := func(r record) bool { return r.name == l.batch.name && r.by.renames }
	return l.again == "skip_loaded" && slices.ContainsFunc(m.now[l.table].records, isCopy) && l.store(m, l.input(m), nil).state.hasDuplicate()
}

func (r row) sharesSource(other row) bool {
	theirs := []string{other.identity.source, other.replacement.source}
	return slices.Contains(theirs, r.identity.source) || r.replacement.source != "" && slices.Contains(theirs, r.replacement.source)
}
