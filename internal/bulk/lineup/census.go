package lineup

import (
	"bytes"
	"maps"
	"slices"

	"bulkhead/internal/data/schema"
)

// index finds the relations that are about a row of one side.
type index struct {
	relations []Relation
	side      Side
	// From each of starts up to the next, the origins are in the same relations, whose positions are in lists.
	starts []schema.Origin
	lists  [][]int
}

func newIndex(relations []Relation, side Side) *index {
	x := &index{relations: relations, side: side}
	for _, r := range relations {
		for _, origins := range r.origins(side) {
			x.starts = append(x.starts, origins.First, max(origins.Last+1, origins.First)) // the last origin has no successor
		}
	}
	x.starts = slices.Compact(slices.Sorted(slices.Values(x.starts)))
	x.lists = make([][]int, len(x.starts))
	for position, r := range relations {
		for _, origins := range r.origins(side) {
			for i, _ := slices.BinarySearch(x.starts, origins.First); i < len(x.starts) && x.starts[i] <= origins.Last; i++ {
				x.lists[i] = append(x.lists[i], position)
			}
		}
	}
	return x
}

// each visits the positions of the row's relations.
func (x *index) each(row Row, visit func(relation int)) {
	i, found := slices.BinarySearch(x.starts, row.Origin)
	if !found {
		i--
	}
	if i < 0 {
		return
	}
	for _, position := range x.lists[i] {
		if x.relations[position].covers(x.side, row) {
			visit(position)
		}
	}
}

// Count is of the rows of one side that a relation is about.
type Count struct {
	// Moved of the Rows no longer have their first key.
	Rows, Moved int64
	Example     Row
}

// Census has the counts of each side that are not 0, by the position of their relation. It settles most comparisons.
type Census [Kept + 1]map[int]*Count

// Counter returns what counts the rows of one side.
func (c *Census) Counter(relations []Relation, side Side) func(Row) {
	x := newIndex(relations, side)
	return func(row Row) {
		x.each(row, func(relation int) {
			count := c.of(side, relation, row)
			if count.Rows++; row.FirstKey != nil {
				count.Moved++
			}
		})
	}
}

func (c *Census) of(side Side, relation int, example Row) *Count {
	count := c[side][relation]
	if count != nil {
		return count
	} else if c[side] == nil {
		c[side] = map[int]*Count{}
	}
	example.Key, example.FirstKey = bytes.Clone(example.Key), bytes.Clone(example.FirstKey)
	c[side][relation] = &Count{Example: example}
	return c[side][relation]
}

// Merge adds that of another shard.
func (c *Census) Merge(other Census) {
	for side, counts := range other {
		for relation, count := range counts {
			own := c.of(Side(side), relation, count.Example)
			own.Rows, own.Moved = own.Rows+count.Rows, own.Moved+count.Moved
		}
	}
}

// Judge returns a pair that the counts prove, or else what is left to find out.
// Two rows that both have their first key need no look: if those are equal, the primary key decides.
func (c *Census) Judge(relations []Relation) (proven *Pair, open Join) {
	for _, position := range slices.Sorted(maps.Keys(c[Kept])) {
		r, added, kept := relations[position], c[Added][position], c[Kept][position]
		if added == nil {
			continue
		} else if r.By == Always {
			return &Pair{Always, added.Example, kept.Example}, Join{}
		} else if added.Moved+kept.Moved > 0 {
			open.Relations = append(open.Relations, r)
			open.OnlyMoved = append(open.OnlyMoved, [...]bool{Added: kept.Moved == 0, Kept: added.Moved == 0})
			open.Rows += added.Rows + kept.Rows
		}
	}
	return nil, open
}
