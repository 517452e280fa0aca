package backend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/table"
)

// There are no statistics. Every table is taken to be large, and each kind of condition to keep so many of its rows.
const (
	AssumedRows    = 1e6
	keptByFirst    = 1e-4 // a value of an index's first column
	keptByLater    = 0.2  // one of a later column
	keptByInterval = 0.05
)

// Estimate is a guess at what a scan reads.
type Estimate struct {
	Rows float64
	// Narrowed says that an index spares some of the table, and Varies that it does so by another table's row.
	Narrowed, Varies bool
}

// ChooseIndex has the scan read the index that its conditions narrow most.
func (s *Scan) ChooseIndex(ctx *sql.Context) {
	for _, condition := range s.Conditions {
		s.restriction.parts = append(s.restriction.parts, s.restrict(ctx, condition))
	}
	for _, position := range s.Table.readable {
		if estimate := s.estimate(ctx, s.Table.index(position)); estimate.Rows < s.Rows {
			s.index, s.Estimate = s.Table.index(position), estimate
		}
	}
}

func (s *Scan) estimate(ctx *sql.Context, i index) Estimate {
	e, keys, kept := Estimate{Rows: AssumedRows}, 1.0, keptByFirst
	for n, position := range i.stored.Columns {
		column := s.shape(ctx, s.restriction, position)
		if !column.narrowed {
			break
		}
		e.Narrowed, e.Varies = true, e.Varies || column.varies
		if column.values == 0 {
			e.Rows *= keptByInterval
			break
		}
		e.Rows, keys, kept = e.Rows*kept*float64(column.values), keys*float64(column.values), keptByLater
		if n == len(i.stored.Columns)-1 && i.IsUnique() {
			return Estimate{min(keys, AssumedRows/2), true, e.Varies}
		}
	}
	if e.Narrowed {
		e.Rows = min(e.Rows+1, AssumedRows/2)
	}
	return e
}

// ChooseOrder has the scan give its rows in an order, if an index has them so at no greater cost.
func (s *Scan) ChooseOrder(ctx *sql.Context, by []executor.SortKey) bool {
	positions, ok := s.sortedColumns(by)
	if !ok {
		return false
	}
	for _, position := range slices.Concat([]int{s.index.position}, s.Table.readable) {
		i := s.Table.index(position)
		estimate := s.estimate(ctx, i)
		if descending, ok := s.follows(ctx, i, positions, by); ok && estimate.Rows <= s.Rows {
			s.index, s.Estimate, s.ordered, s.reverse = i, estimate, true, descending
			return true
		}
	}
	return false
}

// sortedColumns returns the positions of keys that are all columns, under their own collations.
func (s *Scan) sortedColumns(by []executor.SortKey) (positions []int, ok bool) {
	for _, key := range by {
		column, collation := sqlexpr.Collated(key.Value)
		position, ok := s.position(column)
		if !ok || collation != s.Table.stored.Columns[position].Type.Weights() && collation != "" {
			return nil, false
		}
		positions = append(positions, position)
	}
	return positions, true
}

// follows reports whether the rows that the scan would read from an index are in an order, or in its reverse.
func (s *Scan) follows(ctx *sql.Context, i index, positions []int, by []executor.SortKey) (descending, ok bool) {
	isFixed := func(position int) bool {
		column := s.shape(ctx, s.restriction, position)
		return column.values == 1 && column.exact
	}
	n, directed := 0, false
	for k, position := range positions {
		if isFixed(position) {
			continue
		}
		for n < len(i.stored.Columns) && isFixed(i.stored.Columns[n]) {
			n++
		}
		if n == len(i.stored.Columns) {
			return descending, i.position == 0 // whose keys leave no ties
		}
		if i.stored.Columns[n] != position || !i.keepsOrder(n) || directed && by[k].Descending != descending {
			return false, false
		}
		n, descending, directed = n+1, by[k].Descending, true
	}
	return descending, true
}

// path is the part of the index that the scan reads for the values in a frame.
func (s *Scan) path(ctx *sql.Context, frame sql.Row) table.Path {
	path := table.Whole(s.index.position)
	if s.Narrowed {
		path = s.index.path(ctx, s.restriction, frame)
	}
	path.Reverse = s.reverse
	return path
}

// Locks reports whether what the statement reads of the table must be unchanged when it commits.
func (t *Table) Locks() bool { return t.access.Lock }

// AsksLock reports whether it Locks for the statement's own FOR UPDATE or FOR SHARE.
func (t *Table) AsksLock() bool { return t.access.Lock && t.asksLock }

// Unlocked returns the same scan as a plain read.
func (s *Scan) Unlocked() *Scan {
	scan, t := *s, *s.Table
	scan.Table, t.access.Lock = &t, false
	return &scan
}

// UniqueKeys lists the sets of columns that tell all rows apart, by their ordinals.
func (t *Table) UniqueKeys() (keys [][]int) {
	for _, i := range t.stored.Indexes {
		var ordinals []int
		for _, position := range i.Columns {
			if ordinal := slices.Index(t.stored.Visible, position); ordinal >= 0 && !t.stored.Columns[position].Nullable {
				ordinals = append(ordinals, ordinal)
			}
		}
		if i.Unique && !i.WriteOnly && len(ordinals) == len(i.Columns) {
			keys = append(keys, ordinals)
		}
	}
	return keys
}
