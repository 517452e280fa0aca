package model

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// edit is a DELETE or an UPDATE. A transaction and a job mean the same.
type edit struct {
	table string
	picks condition
	// set is nil for a DELETE.
	set func(values) values
}

// effect picks rows in a snapshot, and needs them unchanged when it takes effect.
func (e edit) effect(m moment) (results []result) {
	for _, picked := range m.step.notLater(where(m.read[e.table].rows, e.picks.fits)) {
		if m.step.takesSkipped(m.now[e.table], picked) {
			results = append(results, impossible("a later import has skipped one of its rows")...)
			continue
		}
		results = append(results, commit(m, e.table, e.change(m.step, picked), affected(len(picked))))
	}
	return results
}

func (e edit) change(by *step, picked []row) change {
	if e.set == nil {
		return change{by, picked, nil}
	}
	return change{by, picked, mapped(picked, func(r row) row { return r.with(e.set(r.values)) })}
}

func commit(m moment, name string, c change, answer string) result {
	next := m.now[name].changed(c)
	if next == nil || len(c.removed) > 0 && next.birth != m.read[name].birth {
		return result{wrong: "a row that it changes has changed since it read that"}
	}
	return result{state: m.now.with(name, next), answer: answer}
}

func (e edit) step(text string) *step {
	s := &step{text: text, tables: []string{e.table}, readsEarlier: true, effect: e.effect}
	s.refusals = []refusal{refusedIf(`^Error 1213\b.*may have skipped`, s.overlapsASkip)}
	if e.set == nil {
		s.place = place{removes: e.table, fits: e.picks.fits}
	}
	return s
}

func deleteRows(hooks ...string) func(*client) {
	return func(c *client) {
		e := edit{table: c.table, picks: c.newCondition()}
		c.write(e.step(fmt.Sprintf("DELETE FROM %s WHERE %s", e.table, e.picks.text)), hooks...)
	}
}

// deleteSlowly runs as a transaction, and so with no ticket, while an import that skips comes and goes.
func deleteSlowly(c *client) {
	e := edit{table: c.table, picks: c.newCondition()}
	s := e.step(fmt.Sprintf("DELETE FROM %s WHERE %s AND SLEEP(IF(SYSDATE(6) < NOW(6) + INTERVAL 2 SECOND, 2, 0)) = 0", e.table, e.picks.text))
	s.place.unqueued = true
	var feed sync.WaitGroup
	defer feed.Wait()
	sender := c.fork()
	feed.Go(func() {
		time.Sleep(2 * placeWithin)
		importCorrections("skip")(sender)
	})
	c.write(s)
}

// overlapsASkip reports whether the table has had an import that skips rows, and may have been sent after the step.
// A batch that has no record and has not returned may count as later too: see order.LineAt.
func (s *step) overlapsASkip(m moment) bool {
	return slices.ContainsFunc(m.now[s.tables[0]].changes, func(c pastChange) bool {
		return c.by != nil && c.by.skips() && (!c.by.precedes(s) || c.by.mayHaveNoRecord() && c.by.ended >= s.sent)
	})
}

// raising returns an UPDATE that changes every row that it picks, and its SET clause. One in four also moves them to another night.
func (c *client) raising() (edit, string) {
	by, night := 1+c.Int64N(20), c.Int64N(nights)
	if c.oneIn(4) {
		set := func(r values) values { return values{r.id, night, r.u, r.v + by} }
		return edit{c.table, c.newCondition(), set}, fmt.Sprintf("v = v + %d, night = %d", by, night)
	}
	set := func(r values) values { return values{r.id, r.night, r.u, r.v + by} }
	return edit{c.table, c.newCondition(), set}, fmt.Sprint("v = v + ", by)
}

func updateRows(hooks ...string) func(*client) {
	return func(c *client) {
		e, set := c.raising()
		c.write(e.step(fmt.Sprintf("UPDATE %s SET %s WHERE %s", e.table, set, e.picks.text)), hooks...)
	}
}

// updateKeys hides where rows came from, since no key is left to meet them if they come again.
func updateKeys(c *client) {
	by := c.newOffset()
	e := edit{c.table, c.newCondition(), func(r values) values { return values{r.id + by, r.night, r.u + by, r.v} }}
	text := fmt.Sprintf("UPDATE %s SET id = id + %d, u = u + %[2]d WHERE %s", e.table, by, e.picks.text)
	c.write(e.step(text), pick(c, nil, []string{"write-as-job"}, []string{"divert-writes"})...)
}

// fromQuery spells a condition so that only a query can find its rows.
func (c *client) fromQuery(e edit, beginning string) {
	s := e.step(fmt.Sprintf("%s WHERE %s AND id IN (SELECT id FROM (SELECT id FROM %s WHERE %[2]s) AS picked)", beginning, e.picks.text, e.table))
	c.write(s, "divert-writes")
}

func deleteFromQuery(c *client) {
	c.fromQuery(edit{table: c.table, picks: c.newCondition()}, "DELETE FROM "+c.table)
}

func updateFromQuery(c *client) {
	e, set := c.raising()
	c.fromQuery(e, fmt.Sprintf("UPDATE %s SET %s", c.table, set))
}

func (c *client) rowsToInsert() []row {
	return c.newRows(fmt.Sprint("insert-", c.fresh()), batchShape{rows: 1 + c.IntN(3), night: -1, oldKeys: c.oneIn(4)}).rows
}

func insertOf(name string, rows []row) *step {
	return &step{
		text: fmt.Sprintf("INSERT INTO %s (%s) VALUES %s", name, columns, tuples(rows)), tables: []string{name},
		effect: func(m moment) []result { return []result{commit(m, name, change{added: rows}, affected(len(rows)))} },
	}
}

func insert(c *client) { c.write(insertOf(c.table, c.rowsToInsert())) }

// upsert raises a row that has the key, and otherwise adds one. Its u is new, so no other key can be in the way.
func upsert(c *client) {
	name, n := c.table, c.fresh()
	r := row{values: values{pick(c, max(1, n-c.Int64N(60)), pick(c, c.busyKeys...)), c.Int64N(nights), n, 1000 * n}, identity: identity{fmt.Sprint("insert-", n), 0}}
	s := insertOf(name, []row{r})
	s.text += " ON DUPLICATE KEY UPDATE v = v + 1"
	s.refusals = []refusal{refusedIf(conflict.message.String(), func(m moment) bool {
		return slices.ContainsFunc(m.now[name].rows, func(stored row) bool {
			return stored.id == r.id && stored.importer != nil && !stored.importer.precedes(s)
		})
	})}
	insert := s.effect
	s.effect = func(m moment) []result {
		t := m.now[name]
		at := indexOfKey(t.rows, r.id)
		if at < 0 || !t.keyed {
			return insert(m)
		}
		if len(m.step.notLater(t.rows[at : at+1])[0]) == 0 {
			return impossible("it would change the row of a later import")
		}
		raise := edit{set: func(r values) values { return values{r.id, r.night, r.u, r.v + 1} }}
		return []result{commit(m, name, raise.change(nil, t.rows[at:at+1]), affected(2))}
	}
	c.write(s)
}

// These begin the sources of the rows that a query makes, of any table's and of their own table's.
const (
	queried  = "insert-query-"
	repeated = queried + "own-"
)

// insertSelect makes new rows, however much they look like their sources.
func insertSelect(c *client) {
	source := pick(c, tableNames...)
	c.insertFrom(source, source)
}

// insertFrom copies rows of a table, which the statement reads under a name.
func (c *client) insertFrom(source, known string) {
	name, picks, by := c.table, ofNight(c.Int64N(nights)), c.newOffset()
	kind := queried
	if source == name {
		kind = repeated
	}
	s := &step{
		text: fmt.Sprintf("INSERT INTO %s (%s) SELECT id + %d, night, u + %[3]d, v, 0, '' FROM %s WHERE %s AND id %% 2 = 0",
			name, columns, by, known, picks.text),
		tables: []string{name, source}, readsEarlier: true,
		effect: func(m moment) []result {
			var added []row
			for line, r := range where(m.read[source].rows, func(r row) bool { return picks.fits(r) && r.id%2 == 0 }) {
				added = append(added, row{
					values: values{r.id + by, r.night, r.u + by, r.v}, identity: identity{fmt.Sprint(kind, by), int64(line)}, importer: m.step,
				})
			}
			if source != name {
				cameBack := c.inputs.wasRead(name, m.step)
				m.now = m.now.with(name, m.now[name].edited(func(t *table) { t.hasDonor, t.sharesName = true, t.sharesName || cameBack }))
			}
			return []result{commit(m, name, change{by: m.step, added: added}, affected(len(added)))}
		},
	}
	if source != name {
		c.inputs.add(input{source, s})
	}
	c.write(s, pick(c, nil, []string{"write-as-job"}, []string{"divert-writes"})...)
}

// transaction reads a table, thinks for a while, updates it and inserts into another.
func transaction(c *client) {
	e, set := c.raising()
	other, rows := c.otherTable(), c.rowsToInsert()
	update, insertion := fmt.Sprintf("UPDATE %s SET %s WHERE %s", e.table, set, e.picks.text), insertOf(other, rows)
	var seen []values
	s := &step{
		text: fmt.Sprintf("BEGIN; SELECT; %s; %s; COMMIT", update, insertion.text), tables: []string{e.table, other},
		readsEarlier: true, refusals: []refusal{conflict},
	}
	s.effect = func(m moment) []result {
		if !slices.Equal(seen, m.read[e.table].visible()) {
			return impossible("its snapshot: %s", difference(e.table, seen, m.read[e.table].visible()))
		}
		picked := where(m.read[e.table].rows, e.picks.fits)
		first := commit(m, e.table, e.change(nil, picked), "")
		if first.wrong != "" {
			return []result{first}
		}
		return []result{commit(moment{s, m.read, first.state}, other, change{added: rows}, affected(len(picked)))}
	}
	// Its snapshot may have a key that has gone by now.
	s.refusals = append(s.refusals, refusedIf(duplicateKey.String(), func(m moment) bool { return m.read[other].changed(change{added: rows}).duplicate }))
	think := time.Duration(c.IntN(pick(c, 5, 500))) * time.Millisecond
	c.run(s, func(session session) (err error) {
		defer func() { _, _ = session.exec("ROLLBACK") }() // the connection is used again
		if _, err := session.exec("BEGIN"); err != nil {
			return err
		}
		read, err := session.query("SELECT id, night, u, v FROM %s", e.table)
		if err != nil {
			return err
		}
		seen = valuesOf(read)
		time.Sleep(think)
		changed, err := session.exec("%s", update)
		if err != nil {
			return err
		}
		if _, err := session.exec("%s", insertion.text); err != nil {
			return err
		}
		time.Sleep(think)
		s.answer = affected(changed)
		_, err = session.exec("COMMIT")
		return err
	})
}
