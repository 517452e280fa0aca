package parallel

import (
	"slices"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/sql/pushdown"
)

// probing is the step that finds each row's matches in a relation, by the keys that that was written with.
type probing struct {
	Keys       []int
	Build      relation
	Conditions []pushdown.Expr
	// Outer also gives the rows that have no match. Mark, unless it is -1, then has each row given once, with whether it
	// has any.
	Outer bool
	Mark  int
	// Partitioned says that the task's input is in the same buckets as Build. Otherwise each node holds all of Build.
	Partitioned bool
}

// joinTable holds rows by their keys.
type joinTable struct {
	keyTable
	slots   []int
	vectors []vector
	// first has a row for each key, and next one for each row, or absent.
	first, next []int32
	longest     int
}

// newJoinTable returns one for the slots of Build that are read once the match is found.
func (s *step) newJoinTable() *joinTable {
	slots := among(s.Probe.Build.Slots, s.matchedSlots())
	return &joinTable{slots: slots, vectors: make([]vector, len(slots))}
}

func (s *step) matchedSlots() []int {
	if s.Probe.Mark >= 0 {
		return union(pushdown.Columns(s.Probe.Conditions...))
	}
	return union(s.Live, pushdown.Columns(s.Probe.Conditions...))
}

func (t *joinTable) empty() {
	t.reset()
	t.first, t.next, t.longest = t.first[:0], t.next[:0], 0
	for i := range t.vectors {
		truncate(&t.vectors[i])
	}
}

// load replaces the table's rows, and returns how many the input had. It tells grown of its bytes after each batch.
func (t *joinTable) load(w *worker, s shape, input blocks, grown func(bytes int) error) (int64, error) {
	t.empty()
	k := w.newKeys(s.Keys)
	var ids []int32
	return w.newRowReader(s.Slots).readAll(input, func(n int) error {
		k.load(n)
		t.add(k, columns.Resize(&ids, n))
		for len(t.first) < t.len() {
			t.first = append(t.first, absent)
		}
		for row, id := range ids {
			if k.hasNull(row) {
				t.next = append(t.next, absent)
			} else {
				t.next, t.first[id] = append(t.next, t.first[id]), int32(len(t.next))
			}
		}
		for i, slot := range t.slots {
			t.appendColumn(&t.vectors[i], w.frame[slot])
		}
		return grown(t.bytes() + bytesOf(t.vectors) + 6*(len(t.first)+len(t.next)))
	})
}

func (t *joinTable) appendColumn(to, from *vector) {
	if isPlain(to) && isPlain(from) {
		to.Ints = append(to.Ints, from.Ints...)
		return
	}
	for row := range from.Ints {
		pushFrom(to, from, row)
	}
	t.longest = max(t.longest, int(columns.LensOf(from.Cells).Most))
}

// prober runs a probing on one worker.
type prober struct {
	*worker
	*probing
	table      *joinTable
	keys       *keys
	conditions conditions
	next       consumer
	// whole has the slots of the probing rows that are still read, and outer those that a pair needs.
	whole, outer *picker
	inner        []vector
	survivors    *picker

	// open are the rows that may have more matches, and cursors has the next for each row.
	open, cursors []int32
	// rows and matches are pairs.
	rows, matches, kept []int32
	matched, nulls      vector
}

func (w *worker) newProber(s *step, table *joinTable, next consumer) (*prober, error) {
	own := func(slots []int) []int { return without(without(slots, s.Probe.Build.Slots...), s.Probe.Mark) }
	conditions, err := w.newConditions(s.Probe.Conditions)
	return &prober{
		worker: w, probing: s.Probe, table: table, keys: w.newKeys(s.Probe.Keys), conditions: conditions, next: next,
		whole: w.newPicker(own(s.Live)), outer: w.newPicker(own(s.matchedSlots())), survivors: w.newPicker(s.Live),
		inner: make([]vector, len(table.slots)),
	}, err
}

func (p *prober) probe(n int) error {
	if err := p.match(n); err != nil {
		return err
	}
	return p.finish(n)
}

// match gives the pairs of a batch's rows, unless it only marks those, and sets matched.
func (p *prober) match(n int) error {
	p.keys.load(n)
	p.table.find(p.keys, columns.Resize(&p.cursors, n))
	p.open = p.open[:0]
	for row, id := range p.cursors {
		if id != absent && p.table.first[id] != absent {
			p.open, p.cursors[row] = append(p.open, int32(row)), p.table.first[id]
		}
	}
	p.whole.note()
	p.outer.note()
	p.matched.Ints = padded(p.matched.Ints[:0], n)
	for len(p.open) > 0 {
		if err := p.ctx.Err(); err != nil {
			return err
		} else if err := p.tryPairs(n); err != nil {
			return err
		}
	}
	return nil
}

// finish gives the rows that wait until all their matches are known.
func (p *prober) finish(n int) error {
	switch {
	case p.Mark >= 0:
		p.whole.restore()
		p.frame[p.Mark] = &p.matched
		return p.next(n)
	case p.Outer:
		return p.giveUnmatched()
	}
	return nil
}

// tryPairs pairs the open rows of a batch of n with their next matches.
func (p *prober) tryPairs(n int) error {
	p.rows, p.matches = p.rows[:0], p.matches[:0]
	most := max(longestComputed/(p.table.longest+1), 1)
	whole := len(p.open) == n && n <= most // then one round pairs each row, in order
	for len(p.open) > 0 && len(p.rows) < min(batchLen/4, most) {
		whole = whole && len(p.rows) == 0
		still := p.open[:0]
		for _, row := range p.open {
			if len(p.rows) < most {
				match := p.cursors[row]
				p.rows, p.matches, p.cursors[row] = append(p.rows, row), append(p.matches, match), p.table.next[match]
			}
			if p.cursors[row] != absent {
				still = append(still, row)
			}
		}
		p.open = still
	}
	if whole {
		p.outer.restore()
	} else {
		p.outer.pick(p.rows)
	}
	for i, slot := range p.table.slots {
		gather(&p.inner[i], &p.table.vectors[i], p.matches)
		p.frame[slot] = &p.inner[i]
	}
	kept, err := p.conditions.keep(everyRow(&p.kept, len(p.rows)))
	if err != nil {
		return err
	}
	for _, pair := range kept {
		p.matched.Ints[p.rows[pair]] = 1
	}
	if p.Mark >= 0 {
		p.open = slices.DeleteFunc(p.open, func(row int32) bool { return p.matched.Ints[row] == 1 })
		return nil
	}
	return p.survivors.narrow(kept, len(p.rows), p.next)
}

func (p *prober) giveUnmatched() error {
	p.rows = p.rows[:0]
	for row, matched := range p.matched.Ints {
		if matched == 0 {
			p.rows = append(p.rows, int32(row))
		}
	}
	if len(p.rows) == 0 {
		return nil
	}
	p.whole.pick(p.rows)
	fillNulls(&p.nulls, len(p.rows))
	for _, slot := range p.table.slots {
		p.frame[slot] = &p.nulls
	}
	return p.next(len(p.rows))
}
