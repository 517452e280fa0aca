package pushdown

import (
	"bytes"
	"cmp"
	endian "encoding/binary"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/pushdown/exact"
	"bulkhead/internal/sql/table"
)

// These bound the groups of one query, and their keys.
const maxGroups, maxKeyBytes = 1 << 18, 16 << 20

// Func is an aggregate function. AVG is a Sum, which also counts.
type Func string

// The argument of Min and Max is a column.
const (
	Count Func = "count"
	Sum   Func = "sum"
	Min   Func = "min"
	Max   Func = "max"
)

// Picks reports whether f picks one of its column's values.
func (f Func) Picks() bool { return f == Min || f == Max }

// Aggregate is a function of an expression over the rows of a group.
type Aggregate struct {
	Func     Func
	Argument Expr
	// Distinct makes it a count of the different values of these columns. The client works that out from groups.
	Distinct []int `cbor:"-"`
}

// CountRows is COUNT(*).
func CountRows() Aggregate {
	return Aggregate{Func: Count, Argument: Expr{Op: opLiteral, Type: &schema.Type{Kind: schema.Int, Bits: 64}, Value: &codec.Value{}}}
}

// Query aggregates the records that a filter picks from spans of its index.
type Query struct {
	// Strict has it fail if a value raises a warning.
	Strict   bool `cbor:",omitempty"`
	Filter   Filter
	Snapshot mvcc.Snapshot
	Spans    []table.Span
	GroupBy  []int // columns, by position
	// Computed, if set, tells the groups apart. GroupBy is then the columns that it reads, as one row of the group has them.
	Computed   []Expr
	Aggregates []Aggregate
	// With Parts set, only those groups count whose identities hash to Part of so many.
	Part, Parts uint64 `cbor:",omitempty"`
	// Ranking is set by Client.Top.
	Ranking *ranking `cbor:",omitempty"`
}

// Want marks all the columns that the query reads.
func (q Query) Want() []bool {
	want := q.Filter.Want()
	for _, position := range q.GroupBy {
		want[position] = true
	}
	for _, a := range q.Aggregates {
		a.Argument.Mark(want)
		for _, position := range a.Distinct {
			want[position] = true
		}
	}
	return want
}

// Group is the rows whose GroupBy columns hold the same bytes, or that give the same Computed values. A collation may make two groups equal.
type Group struct {
	_        struct{} `cbor:",toarray"`
	Identity []byte
	Key      []codec.Value
	States   []State // one for each aggregate
}

// State is an aggregate's value over some rows.
type State struct {
	_     struct{} `cbor:",toarray"`
	Total exact.Total
	// Best is the least or greatest value, if Total.Count is not 0.
	Best codec.Value
}

// collate sorts groups, and joins those that their collation makes equal.
// Without GROUP BY there is one group, even of no rows.
func (q Query) collate(found []*Group) (collated []*Group) {
	if len(q.GroupBy) == 0 && len(found) == 0 {
		return []*Group{{States: make([]State, len(q.Aggregates))}}
	}
	if q.Parts > 1 { // no two are equal, and the parts are in no order
		return found
	}
	compare := q.order()
	if slices.ContainsFunc(q.GroupBy, func(position int) bool { return q.Filter.Table.Columns[position].Type.HasOldWeights() }) {
		// Old weights decide the order, and MySQL's what is equal.
		byOld, byRevised := compare, q.orderAs(schema.Type.Revise)
		compare = func(a, b *Group) int { return cmp.Or(byOld(a, b), byRevised(a, b)) }
	}
	// Of texts that are equal, the same one stands for them each time.
	slices.SortFunc(found, func(a, b *Group) int { return cmp.Or(compare(a, b), bytes.Compare(a.Identity, b.Identity)) })
	for _, g := range found {
		if last := len(collated) - 1; last < 0 || len(q.Computed) > 0 || compare(collated[last], g) != 0 {
			collated = append(collated, g)
		} else {
			q.merge(collated[last], g)
		}
	}
	return collated
}

// order compares groups by their keys, as ORDER BY does.
func (q Query) order() func(a, b *Group) int {
	return q.orderAs(func(t schema.Type) schema.Type { return t })
}

func (q Query) orderAs(change func(schema.Type) schema.Type) func(a, b *Group) int {
	orders := make([]func(a, b *codec.Value) int, len(q.GroupBy))
	for i, position := range q.GroupBy {
		orders[i] = orderOf(change(q.Filter.Table.Columns[position].Type))
	}
	return func(a, b *Group) (order int) {
		for i := 0; i < len(orders) && order == 0; i++ {
			switch x, y := &a.Key[i], &b.Key[i]; {
			case !x.Null && !y.Null:
				order = orders[i](x, y)
			case !y.Null:
				order = -1
			case !x.Null:
				order = 1
			}
			if q.Ranking != nil && q.Ranking.Descending[i] {
				order = -order
			}
		}
		return order
	}
}

// merge adds the rows of another group to g.
func (q Query) merge(g, other *Group) {
	for i, a := range q.Aggregates {
		if state, from := &g.States[i], &other.States[i]; !a.Func.Picks() {
			state.Total.Merge(&from.Total)
		} else if from.Total.Count > 0 {
			state.offer(a.Func, orderOf(q.Filter.Table.Columns[a.Argument.Column].Type), &from.Best)
		}
	}
}

// offer keeps value if it is the least or greatest so far.
func (s *State) offer(f Func, compare func(a, b *codec.Value) int, value *codec.Value) {
	if s.Total.Count == 0 || (f == Min && compare(value, &s.Best) < 0) || (f == Max && compare(value, &s.Best) > 0) {
		s.Total.Count, s.Best = 1, clone(*value)
	}
}

func clone(v codec.Value) codec.Value {
	v.Bytes = bytes.Clone(v.Bytes)
	return v
}

func appendIdentity(dst []byte, v codec.Value) []byte {
	if v.Null {
		return append(dst, 0)
	}
	dst = endian.AppendVarint(endian.AppendUvarint(dst, uint64(len(v.Bytes))+1), v.Int)
	return append(dst, v.Bytes...)
}

// groups holds groups by the identity of their keys.
type groups map[string]*Group

// codeManyGroups tells the refusals after which a part of the groups may still be had.
const codeManyGroups = 1038

var errManyGroups = fault.New(fault.Unsupported, "too many groups to aggregate on the nodes").WithCode(codeManyGroups)
