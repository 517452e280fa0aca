package model

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
)

// values are what a client sees of a row. An index can make u unique, and updates raise v.
type values struct{ id, night, u, v int64 }

func (v values) String() string {
	return fmt.Sprintf("(id %d, night %d, u %d, v %d)", v.id, v.night, v.u, v.v)
}

func (v values) compare(other values) int {
	return cmp.Or(cmp.Compare(v.id, other.id), cmp.Compare(v.night, other.night), cmp.Compare(v.u, other.u), cmp.Compare(v.v, other.v))
}

// identity says which row this truly is, whatever its key and values have become.
type identity struct {
	// source is the files or the INSERT that first had the row.
	source string
	line   int64
}

type row struct {
	values
	identity identity
	// replacement is the last row of a file that took its place under on_duplicate. It then counts as both.
	replacement identity
	// importer is the last import or INSERT … SELECT that brought the row, if any.
	importer *step
	// moved is set once it has had another key.
	moved bool
}

// with returns the same row with other values.
func (r row) with(v values) row {
	r.values, r.moved = v, r.moved || v.id != r.id
	return r
}

func (r row) broughtBy(importer *step) row {
	r.importer = importer
	return r
}

// record says that a table has had some files or a label.
type record struct {
	name      string
	by        *step
	certainty certainty
}

type certainty int

const (
	never    certainty = iota
	undone             // it no longer counts, but may leave a doubt
	possibly           // a copy may have brought it
	surely
)

// change is what one statement did to one table.
type change struct {
	by             *step
	removed, added []row
}

type pastChange struct {
	change
	hash uint64
}

// table is never changed once it is part of a state.
type table struct {
	// birth tells apart the tables that have had one name.
	birth *step
	// keyed says that id is the primary key. Otherwise the table makes up its own.
	keyed bool
	// hasDonor is set once a query has read another table for it, or it has copied such rows.
	hasDonor bool
	// sharesName is set once it has taken another table's name, or rows of its own name may have come back to it.
	sharesName           bool
	hasUnique, hasColumn bool
	rows                 []row
	records              []record
	changes              []pastChange

	hash      uint64
	duplicate bool
}

var hashSeed = maphash.MakeSeed()

// hashOfSet does not depend on the order.
func hashOfSet[T comparable](set []T) (sum uint64) {
	for _, element := range set {
		sum += maphash.Comparable(hashSeed, element)
	}
	return sum
}

// edited returns a copy with an edit, which must not write into the slices that it finds.
func (t *table) edited(edit func(*table)) *table {
	next := *t
	next.rows, next.records, next.changes = slices.Clip(t.rows), slices.Clip(t.records), slices.Clip(t.changes)
	edit(&next)
	next.rows = slices.SortedFunc(slices.Values(next.rows), func(a, b row) int { return a.compare(b.values) })
	next.duplicate = next.keyed && repeats(next.rows, idOf) || next.hasUnique && repeats(next.rows, func(r row) int64 { return r.u })
	next.hash = maphash.Comparable(hashSeed, [...]any{next.birth, next.hasDonor, next.sharesName, next.hasUnique, next.hasColumn, hashOfSet(next.rows), hashOfSet(next.records)})
	for _, c := range next.changes {
		next.hash += c.hash
	}
	return &next
}

// changed returns a copy with other rows, or nil if one that is to be removed is not there.
func (t *table) changed(c change) *table {
	kept, found := without(t.rows, c.removed)
	if !found {
		return nil
	}
	return t.edited(func(t *table) {
		t.rows = append(kept, c.added...)
		if c.by != nil {
			t.changes = append(t.changes, pastChange{c, maphash.Comparable(hashSeed, [...]any{c.by, hashOfSet(c.removed), hashOfSet(c.added)})})
		}
	})
}

func (t *table) knows(name string) (best certainty) {
	for _, r := range t.records {
		if r.name == name {
			best = max(best, r.certainty)
		}
	}
	return best
}

func (t *table) visible() []values { return mapped(t.rows, func(r row) values { return r.values }) }

func idOf(r row) int64 { return r.id }

func repeats(rows []row, key func(row) int64) bool {
	keys := mapped(rows, key)
	slices.Sort(keys)
	return len(slices.Compact(keys)) < len(rows)
}

// without takes one element out of all for each of some, and reports whether it found them all.
func without[T comparable](all, some []T) (rest []T, found bool) {
	wanted := map[T]int{}
	for _, element := range some {
		wanted[element]++
	}
	rest = where(all, func(element T) bool {
		if wanted[element] == 0 {
			return true
		}
		wanted[element]--
		return false
	})
	return rest, len(rest)+len(some) == len(all)
}

func where[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(element T) bool { return !keep(element) })
}

func mapped[T, U any](all []T, convert func(T) U) []U {
	converted := make([]U, len(all))
	for i, element := range all {
		converted[i] = convert(element)
	}
	return converted
}

// state has the tables by name, and the last backup in each folder by its URL. It is never changed.
type state map[string]*table

func (s state) with(name string, t *table) state {
	next := maps.Clone(s)
	next[name] = t
	return next
}

func (s state) hash() (sum uint64) {
	for name, t := range s {
		sum += maphash.Comparable(hashSeed, [...]any{name, t.hash})
	}
	return sum
}

func (s state) hasDuplicate() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s)), func(t *table) bool { return t.duplicate })
}

// isHeir reports whether queries may have given it the rows of files that were loaded under its name.
func (t *table) isHeir() bool { return t.hasDonor && t.sharesName }
