package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
)

// row is the table's three integer columns, and one that stands in for the hidden ticket of the import that brought it.
type row [4]int64

const (
	idColumn = iota
	aColumn
	bColumn
	ticketColumn
	null = -1
)

func (r *row) values() []codec.Value {
	if r == nil {
		return nil
	}
	values := make([]codec.Value, len(r))
	for i, v := range r {
		values[i] = codec.Value{Int: v, Null: v == null}
	}
	return values
}

// history is what clients did and were told, and what the logs and the catalog decided.
type history struct {
	transactions map[mvcc.Timestamp]*transaction // by start
	tables       []tableChange
	readings     []reading
	migrations   []migration
	mismatches   []mismatch
	// loads has the statements that jobs were accepted for, by their tickets.
	loads map[int64]*statement
}

// mismatch is an index that a build's check found to differ from the rows.
type mismatch struct {
	at    mvcc.Timestamp
	index shard.Index
}

type transaction struct {
	// table is as of its latest snapshot.
	table *schema.Table
	blind bool
	// before and after hold the rows that it wrote or locked, by id. Nil is no row.
	before, after map[int64]*row
	// written has every row that it wrote, even if it changed that again.
	written []row
	// inserted has those for which it put an entry in every index.
	inserted []row
	ranges   []*lockedRange
	// committed comes from the primary's log. The client was told confirmed, refused or neither.
	committed          mvcc.Timestamp
	confirmed, refused bool
	firstAsked         int
}

// lockedRange is the ids that a locking read covered, and the rows that the model had there at its snapshot.
type lockedRange struct {
	at       mvcc.Timestamp
	from, to int64
	found    map[int64]row
}

func (m *model) within(r *lockedRange) map[int64]row {
	rows := maps.Clone(m.rows)
	maps.DeleteFunc(rows, func(id int64, _ row) bool { return id < r.from || id >= r.to })
	return rows
}

func (t *transaction) record(id int64, before, after *row) {
	if _, touched := t.before[id]; !touched {
		t.before[id] = before
	}
	t.after[id] = after
	if after != nil {
		t.written = append(t.written, *after)
	}
	if before == nil && after != nil {
		t.inserted = append(t.inserted, *after)
	}
}

// tableChange is a write to the catalog that changed the table or published rows.
type tableChange struct {
	at        mvcc.Timestamp
	table     *schema.Table
	published *statement
	swap      bool
	// by is the migration that made it, if one did.
	by *author
}

// reading is what a reader found in each index, by position.
type reading struct {
	at      mvcc.Timestamp
	table   *schema.Table
	indexes [][]row
}

type migration struct {
	*author
	err error
}

// model is the table as one map, changed by one event at a time.
type model struct {
	count func(what string)
	loads map[int64]*statement
	table *schema.Table
	rows  map[int64]row
	// away has the rows of the tables that have lost the name.
	away map[schema.TableID]map[int64]row
	// gone has the table and index ids that must never come back.
	gone map[[2]uint32]bool
	// contested has the unfinished unique indexes in which two rows have had one value, if only for a moment.
	contested map[shard.Index]bool
}

// check plays the history in the order of its timestamps.
func (h *history) check(count func(what string)) error {
	type event struct {
		at   mvcc.Timestamp
		play func() error
	}
	m := &model{count: count, loads: h.loads, table: new(schema.Table), away: map[schema.TableID]map[int64]row{}, gone: map[[2]uint32]bool{}, contested: map[shard.Index]bool{}}
	var events []event
	for _, start := range slices.Sorted(maps.Keys(h.transactions)) {
		switch t := h.transactions[start]; {
		case t.confirmed && t.committed == 0 || t.refused && t.committed != 0:
			return fmt.Errorf("wrong answer: transaction %x has commit timestamp %x, and its client was told otherwise", start, t.committed)
		case t.committed != 0:
			events = append(events, event{t.committed, func() error { return m.commit(t) }})
			for _, r := range t.ranges {
				events = append(events, event{r.at, func() error { r.found = m.within(r); return nil }})
			}
		}
	}
	for _, change := range h.tables {
		events = append(events, event{change.at, func() error { return m.change(change) }})
	}
	for _, r := range h.readings {
		events = append(events, event{r.at, func() error { return m.compare(r) }})
	}
	for _, found := range h.mismatches {
		events = append(events, event{found.at, func() error {
			if m.contested[found.index] {
				return nil
			}
			return fmt.Errorf("needless failure: index %v differs from the rows, though no two shared a value", found.index)
		}})
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	for _, e := range events {
		if err := cmp.Or(e.play(), m.checkUnique()); err != nil {
			return fmt.Errorf("%w (timestamp %x)", err, e.at)
		}
		m.noteContested(slices.Collect(maps.Values(m.rows)))
	}
	for _, m := range h.migrations {
		if m.schemaChanges > 1 || (m.err == nil) != (m.schemaChanges == 1) {
			return fmt.Errorf("wrong answer: a migration was applied %d times, and its client was told %q", m.schemaChanges, fmt.Sprint(m.err))
		}
	}
	return nil
}

func (m *model) commit(t *transaction) error {
	if t.table.ID != m.table.ID {
		return fmt.Errorf("lost write: a transaction committed into table %d, which is gone", t.table.ID)
	}
	for _, r := range t.ranges {
		if now := m.within(r); !maps.Equal(now, r.found) {
			return fmt.Errorf("phantom: a transaction locked %v in ids %d to %d, and committed over %v", r.found, r.from, r.to, now)
		}
	}
	if err := t.checkOwnEntries(); err != nil {
		return err
	}
	m.noteContested(t.written)
	for _, id := range slices.Sorted(maps.Keys(t.before)) {
		is, exists := m.rows[id]
		if was := t.before[id]; exists != (was != nil) || exists && is != *was {
			return fmt.Errorf("lost update: a transaction saw row %d as %v, and committed over %v", id, was, is)
		}
		if delete(m.rows, id); t.after[id] != nil {
			m.rows[id] = *t.after[id]
		}
	}
	return nil
}

// checkOwnEntries refuses two of the transaction's own rows with one unique value. An unfinished index may hide an
// older row from it, but never those.
func (t *transaction) checkOwnEntries() error {
	for _, index := range t.table.Indexes {
		owners := map[int64]int64{}
		for _, r := range t.inserted {
			id, value := r[idColumn], r[index.Columns[0]]
			if kept := t.after[id]; !index.Unique || value == null || kept == nil || *kept != r {
				continue
			}
			if owner, taken := owners[value]; taken && owner != id {
				return fmt.Errorf("duplicate: a transaction gave rows %d and %d the value %d in index %s", owner, id, value, index.Name)
			}
			owners[value] = id
		}
	}
	return nil
}

func (m *model) change(c tableChange) error {
	if c.table == nil {
		return nil
	}
	if c.published != nil && c.published.rewrites {
		for id, r := range m.rows {
			m.rows[id] = converted(r)
		}
	} else if c.table.ID != m.table.ID {
		if err := m.checkNoneIsLater(c.by); err != nil {
			return err
		}
		m.away[m.table.ID], m.rows = m.rows, map[int64]row{}
		maps.Copy(m.rows, m.away[c.table.ID])
	}
	for _, index := range m.table.Indexes {
		if _, kept := c.table.Index(index.ID); c.table.ID == m.table.ID && !kept || c.table.ID != m.table.ID && !c.swap {
			m.gone[[2]uint32{uint32(m.table.ID), uint32(index.ID)}] = true
		}
	}
	m.table = c.table
	for _, index := range c.table.Indexes {
		if m.gone[[2]uint32{uint32(c.table.ID), uint32(index.ID)}] {
			return fmt.Errorf("one fence: index id %d of table %d is used again", index.ID, c.table.ID)
		}
	}
	if c.published == nil {
		return nil
	}
	return m.publish(c.published, c.at.Revision())
}

// noteContested compares some rows with the stored ones.
func (m *model) noteContested(rows []row) {
	for _, position := range m.table.UnfinishedIndexes() {
		index := m.table.Indexes[position]
		for _, stored := range m.rows {
			value := stored[index.Columns[0]]
			shares := func(r row) bool { return r[idColumn] != stored[idColumn] && r[index.Columns[0]] == value }
			if index.Unique && value != null && slices.ContainsFunc(rows, shares) {
				m.contested[shard.Index{Table: m.table.ID, Index: index.ID}] = true
			}
		}
	}
}

func (m *model) checkUnique() error {
	for _, index := range m.table.Indexes {
		var values []int64
		for _, r := range m.rows {
			if v := r[index.Columns[0]]; v != null && index.Unique && !index.WriteOnly {
				values = append(values, v)
			}
		}
		if slices.Sort(values); len(slices.Compact(slices.Clone(values))) < len(values) {
			return fmt.Errorf("duplicate: unique index %s covers the values %v", index.Name, values)
		}
	}
	return nil
}

// compare requires exactly the model's rows, and exactly one entry for each in every readable index.
func (m *model) compare(r reading) error {
	byColumns := func(a, b row) int { return slices.Compare(a[:], b[:]) }
	for position, index := range r.table.Indexes {
		var want []row
		for _, whole := range m.rows {
			part := row{whole[idColumn]}
			if part[index.Columns[0]] = whole[index.Columns[0]]; position == 0 {
				part = whole
			}
			want = append(want, part)
		}
		slices.SortFunc(want, byColumns)
		if got := slices.SortedFunc(slices.Values(r.indexes[position]), byColumns); !index.WriteOnly && !slices.Equal(got, want) {
			return fmt.Errorf("wrong read: index %s gave %v, and should hold %v", index.Name, got, want)
		}
	}
	return nil
}
