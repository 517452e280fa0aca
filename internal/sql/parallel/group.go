package parallel

import (
	"bytes"
	"cmp"
	"slices"

	"bulkhead/internal/data/columns"
)

// grouping makes groups of rows, or of groups that were made before. Both have the same slots, so they travel alike.
type grouping struct {
	Keys, Carried []int
	States        []state
}

// state is what a group keeps of an aggregate.
type state struct {
	Func Func
	// From has one slot, but a Count is of the rows in which none of its slots is NULL.
	From []int
	To   int
	// Merges says that the rows are groups, and From is a state of theirs.
	Merges bool `cbor:",omitempty"`
}

func (g *grouping) reads() []int {
	slots := union(g.Keys, g.Carried)
	for _, s := range g.States {
		slots = union(slots, s.From)
	}
	return slots
}

func (g *grouping) fills() []int {
	slots := union(g.Keys, g.Carried)
	for _, s := range g.States {
		slots = union(slots, []int{s.To})
	}
	return slots
}

// merging returns the grouping that finishes what g has begun.
func (g *grouping) merging() *grouping {
	merging := &grouping{Keys: g.Keys, Carried: g.Carried}
	for _, s := range g.States {
		merging.States = append(merging.States, s.merging())
	}
	return merging
}

func (s state) merging() state { return state{Func: s.Func, From: []int{s.To}, To: s.To, Merges: true} }

// grouper holds the groups of one worker.
type grouper struct {
	*worker
	*grouping
	room  *room
	keys  *keys
	table keyTable
	ids   []int32
	// carried also has the keys that the table holds in another form. collated are those of them that have a collation.
	carried      []int
	collated     []int
	kept         []vector
	accumulators []accumulator
	views        []vector // by slot
	results      []vector // by state
}

func (w *worker) newGrouper(spec *grouping, most int) *grouper {
	g := &grouper{worker: w, grouping: spec, room: w.newRoom(most), keys: w.newKeys(spec.Keys)}
	g.carried = union(without(spec.Carried, spec.Keys...), slices.DeleteFunc(slices.Clone(spec.Keys), func(slot int) bool {
		return isCanonical(w.typeOf(slot))
	}))
	for i, slot := range g.carried {
		if w.typeOf(slot).Collation != "" && isText(w.typeOf(slot)) {
			g.collated = append(g.collated, i)
		}
	}
	g.kept, g.views, g.results = make([]vector, len(g.carried)), make([]vector, len(w.frame)),
		make([]vector, len(spec.States))
	for _, s := range spec.States {
		g.accumulators = append(g.accumulators, w.newAccumulator(s))
	}
	return g
}

func (g *grouper) add(n int) error {
	ids, known := columns.Resize(&g.ids, n), g.table.len()
	if len(g.Keys) == 0 && known > 0 {
		clear(ids)
	} else {
		g.keys.load(n)
		g.table.add(g.keys, ids)
	}
	if len(g.carried) > 0 && (g.table.len() > known || len(g.collated) > 0) {
		g.carry(ids, known)
	}
	return g.accumulate(ids, g.table.len())
}

func (g *grouper) accumulate(ids []int32, groups int) error {
	text := 0
	for _, a := range g.accumulators {
		if err := a.add(ids, groups); err != nil {
			return err
		}
		if best, ok := a.(*extremes); ok {
			if text += best.text; text > g.room.most+g.service.mostText() {
				return errLongRows
			}
		}
	}
	return nil
}

// carry keeps a row of each new group. Of texts that a collation makes equal, the same one stands for them each time.
func (g *grouper) carry(ids []int32, known int) {
	for row, id := range ids {
		if int(id) == known {
			known++
			for i, slot := range g.carried {
				pushFrom(&g.kept[i], g.frame[slot], row)
			}
		} else if len(g.collated) > 0 && g.precedes(row, int(id)) {
			for i, slot := range g.carried {
				replace(&g.kept[i], int(id), g.frame[slot].Value(row))
			}
		}
	}
}

func (g *grouper) precedes(row, id int) bool {
	for _, i := range g.collated {
		if v := g.frame[g.carried[i]]; !v.IsNull(row) {
			a, b := v.Bytes(row), g.kept[i].Bytes(id)
			if order := cmp.Or(cmp.Compare(len(a), len(b)), bytes.Compare(a, b)); order != 0 {
				return order < 0
			}
		}
	}
	return false
}

// fewGroups are kept whatever they take, so that splitting ends.
const fewGroups = 4

func (g *grouper) isFull() bool {
	size := g.table.bytes() + bytesOf(g.kept)
	for _, a := range g.accumulators {
		size += a.bytes()
	}
	return !g.room.fits(size) && g.table.len() > fewGroups
}

// isWorth reports whether the groups are enough fewer than the rows that they were made of.
func (g *grouper) isWorth(rows int) bool { return rows >= g.table.len()+g.table.len()/16 }

// drain gives all the groups to next, and forgets them.
func (g *grouper) drain(final bool, next consumer) error {
	for from := 0; from < g.table.len(); from += batchLen {
		to := min(from+batchLen, g.table.len())
		show := func(slots []int, vectors []vector) {
			for i, slot := range slots {
				g.views[slot] = view(&vectors[i], from, to)
				g.frame[slot] = &g.views[slot]
			}
		}
		show(g.Keys, g.table.keys)
		show(g.carried, g.kept)
		if err := g.give(from, to, final, next); err != nil {
			return err
		}
	}
	g.table.reset()
	for i := range g.kept {
		truncate(&g.kept[i])
	}
	g.resetStates()
	return nil
}

func (g *grouper) resetStates() {
	for _, a := range g.accumulators {
		a.reset()
	}
}

// give adds the states of some groups to the frame, and calls next.
func (g *grouper) give(from, to int, final bool, next consumer) error {
	for i, a := range g.accumulators {
		truncate(&g.results[i])
		if err := a.result(&g.results[i], from, to, final); err != nil {
			return err
		}
		g.frame[g.States[i].To] = &g.results[i]
	}
	return next(to - from)
}

// passOn makes a group of each row, and gives those to next.
func (g *grouper) passOn(n int, next consumer) error {
	defer g.resetStates()
	if err := g.accumulate(everyRow(&g.ids, n), n); err != nil {
		return err
	}
	return g.give(0, n, false, next)
}

const (
	// mostPartial is the memory of a worker's first grouping. More would save few rows, and miss the cache for all.
	mostPartial = 16 << 20
	// If trialGroups have barely more rows, the next untriedRows are passed on as they are.
	trialGroups, untriedRows = 1 << 14, 1 << 20
)

// partialGroups merges the rows that are worth merging before they travel.
func (w *worker) partialGroups(spec *grouping, next consumer) consumer {
	g := w.newGrouper(spec, min(w.service.buffer(), mostPartial))
	w.atEnd = append(w.atEnd, func() error { return g.drain(false, next) })
	var taken, untried int
	return func(n int) error {
		if untried > 0 {
			untried -= n
			return g.passOn(n, next)
		} else if err := g.add(n); err != nil {
			return err
		}
		taken += n
		full := g.isFull()
		if (full || g.table.len() >= trialGroups) && !g.isWorth(taken) {
			untried = untriedRows
		} else if !full {
			return nil
		}
		taken = 0
		return g.drain(false, next)
	}
}

// merger finishes groups. All the parts of a group are in one input.
type merger struct {
	*grouper
	reader *rowReader
	next   consumer
}

func (w *worker) newMerger(spec *grouping, next consumer) *merger {
	return &merger{w.newGrouper(spec, tableBuffers*w.service.buffer()), w.newRowReader(spec.fills()), next}
}

// merge takes an input of about so many rows, and returns how many it had.
func (m *merger) merge(input blocks, expected int64, depth int) (rows int64, err error) {
	var aside split
	taken, merges := 0, true
	rows, err = m.reader.readAll(input, func(n int) error {
		if !merges {
			return aside.add(n)
		}
		taken += n
		if err := m.add(n); err != nil || !m.isFull() || depth == deepestSplit {
			return err
		}
		if aside.writer == nil {
			aside = m.newSplit(shape{Slots: m.fills(), Keys: m.Keys}, bucketsFor(expected, taken), depth)
		}
		taken, merges = 0, m.isWorth(taken)
		return m.drain(false, aside.add)
	})
	if aside.writer != nil {
		defer m.closeSplit(aside)
	}
	switch {
	case err != nil:
		return rows, err
	case aside.writer != nil:
		return rows, m.mergeAside(aside, depth+1)
	case rows == 0 && len(m.Keys) == 0:
		return 0, m.giveEmpty()
	}
	return rows, m.drain(true, m.next)
}

func (m *merger) mergeAside(aside split, depth int) error {
	err := m.drain(false, aside.add)
	if err == nil {
		err = aside.seal()
	}
	for bucket := 0; err == nil && bucket < aside.count; bucket++ {
		_, err = m.merge(aside.bucket(m.ctx, bucket), aside.rowsEach(), depth)
	}
	return err
}

// giveEmpty gives the group of no rows.
func (m *merger) giveEmpty() error {
	var null vector
	fillNulls(&null, 1)
	for _, slot := range m.fills() {
		m.frame[slot] = &null
	}
	if err := m.add(1); err != nil {
		return err
	}
	return m.drain(true, m.next)
}

// expand gives each batch once for each set of slots, with NULL in those of the other sets.
func (w *worker) expand(sets [][]int, live []int, next consumer) consumer {
	saved := w.newPicker(live)
	var nulls vector
	return func(n int) error {
		saved.note()
		fillNulls(&nulls, n)
		for own := range sets {
			saved.restore()
			for other, slots := range sets {
				for i := 0; other != own && i < len(slots); i++ {
					w.frame[slots[i]] = &nulls
				}
			}
			if err := next(n); err != nil {
				return err
			}
		}
		return nil
	}
}
