package netchange

import (
	"bytes"
	"slices"

	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/export"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store"
)

// To a reader of files, a row is the values that it has under each column's name, and a column that is not there is
// a NULL. So adding a column of NULLs changes no row, and dropping or renaming one changes the rows that have a value in it.

// ReadAlike reports whether a stored row that nobody has written is sure to be the same under two definitions.
func ReadAlike(then, now *schema.Table) bool {
	if then.ID != now.ID {
		return false
	}
	for _, p := range pairColumns(then, now) {
		if p.now == none {
			return false
		}
		is := now.Columns[p.now]
		isNull := is.Backfill == nil && is.Generated == nil
		switch {
		case p.then == none && (p.now < len(then.Columns) && !then.Pending(p.now) || !isNull):
			return false
		case p.then != none && (p.then != p.now || !spellsAlike(then.Columns[p.then].Type, is.Type)):
			return false
		}
	}
	return true
}

// spellsAlike reports whether equal stored values of two types are written alike.
func spellsAlike(was, is schema.Type) bool {
	if was.Kind == schema.Enum {
		return is.Widens(was)
	}
	return was.Kind == is.Kind && (was.Kind != schema.Float || was.Bits == is.Bits) &&
		(was.Scale == is.Scale || was.Kind == schema.DateTime || was.Kind == schema.Timestamp)
}

// pair has the positions of the columns that have one name.
type pair struct{ then, now int }

const none = -1

func pairColumns(then, now *schema.Table) (pairs []pair) {
	for _, position := range now.Visible {
		pairs = append(pairs, pair{none, position})
	}
	for _, position := range then.Visible {
		hasName := func(other int) bool { return now.Columns[other].Name == then.Columns[position].Name }
		if i := slices.IndexFunc(now.Visible, hasName); i >= 0 {
			pairs[i].then = position
		} else {
			pairs = append(pairs, pair{position, none})
		}
	}
	return pairs
}

// side decodes the rows of one snapshot.
type side struct {
	table   *codec.Table
	visible []bool
	row     []codec.Value
	text    []byte
}

func newSide(table *codec.Table) side {
	width := len(table.Schema.Columns)
	s := side{table: table, visible: make([]bool, width), row: make([]codec.Value, width)}
	for _, position := range table.Schema.Visible {
		s.visible[position] = true
	}
	return s
}

func (s *side) decode(key, payload []byte) ([]codec.Value, error) {
	clear(s.row)
	return s.row, s.table.DecodeRow(s.row, key, payload, s.visible)
}

func (s *side) isNull(position int) bool { return position == none || s.row[position].Null }

func (s *side) typeOf(position int) *schema.Type { return &s.table.Schema.Columns[position].Type }

// isText reports whether a column's values are strings to a reader.
func (s *side) isText(position int) bool {
	return !slices.Contains([]schema.Kind{schema.Int, schema.Decimal, schema.Float, schema.Year, schema.JSON}, s.typeOf(position).Kind)
}

func (s *side) spell(position int) []byte {
	s.text = export.Spell(s.text[:0], s.typeOf(position), &s.row[position])
	return s.text
}

// comparer tells whether a row has changed. Its bytes may differ all the same, as by its provenance.
type comparer struct {
	then, now side
	pairs     []pair
	// alike says for each pair that its values can be compared as they are stored.
	alike []bool
}

func newComparer(then, now *codec.Table) *comparer {
	c := &comparer{then: newSide(then), now: newSide(now), pairs: pairColumns(then.Schema, now.Schema)}
	for _, p := range c.pairs {
		both := p.then != none && p.now != none
		c.alike = append(c.alike, both && spellsAlike(*c.then.typeOf(p.then), *c.now.typeOf(p.now)))
	}
	return c
}

func (c *comparer) same(row store.ChangedRow) (bool, error) {
	was, err := c.then.decode(row.Key, row.Before.Payload)
	if err != nil {
		return false, err
	}
	is, err := c.now.decode(row.Key, row.Now.Payload)
	if err != nil {
		return false, err
	}
	for i, p := range c.pairs {
		var differs bool
		switch wasNull, isNull := c.then.isNull(p.then), c.now.isNull(p.now); {
		case wasNull || isNull:
			differs = wasNull != isNull
		case c.alike[i]:
			differs = convert.Differ(was[p.then], is[p.now])
		default:
			differs = c.then.isText(p.then) != c.now.isText(p.now) || !bytes.Equal(c.then.spell(p.then), c.now.spell(p.now))
		}
		if differs {
			return false, nil
		}
	}
	return true, nil
}
