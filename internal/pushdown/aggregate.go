package pushdown

import (
	"bytes"
	"context"
	endian "encoding/binary"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/codec"
	"bulkhead/internal/fault"
	"bulkhead/internal/mvcc"
	"bulkhead/internal/pushdown/exact"
	"bulkhead/internal/schema"
	"bulkhead/internal/sqltype"
	"bulkhead/internal/table"
)

// maxGroups bounds the groups of one shard and of one node. Past it, the gateway does the grouping.
const maxGroups = 16384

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
}

// Query aggregates the records that a filter picks from spans of its index.
type Query struct {
	Filter     Filter
	Snapshot   mvcc.Snapshot
	Spans      []table.Span
	GroupBy    []int // columns, by position
	Aggregates []Aggregate
}

// Want marks all the columns that the query reads.
func (q Query) Want() []bool {
	want := q.Filter.Want()
	for _, position := range q.GroupBy {
		want[position] = true
	}
	for _, a := range q.Aggregates {
		a.Argument.Mark(want)
	}
	return want
}

// Group is the rows whose GroupBy columns hold the same bytes. A collation may make two groups equal.
type Group struct {
	Key    []codec.Value
	States []State // one for each aggregate
}

// State is an aggregate's value over some rows.
type State struct {
	Total exact.Total
	// Best is the least or greatest value, if Total.Count is not 0.
	Best codec.Value
	best any
}

// Collate sorts groups, and joins those that their collation makes equal.
// Without GROUP BY there is one group, even of no rows.
func (q Query) Collate(ctx *sql.Context, found []*Group) (collated []*Group, err error) {
	if len(q.GroupBy) == 0 && len(found) == 0 {
		return []*Group{{States: make([]State, len(q.Aggregates))}}, nil
	}
	engineTypes := make([]sql.Type, len(q.GroupBy))
	for i, position := range q.GroupBy {
		engineTypes[i] = sqltype.ToEngine(q.Filter.Table.Columns[position].Type)
	}
	compare := func(a, b *Group) (order int) {
		for i := 0; i < len(q.GroupBy) && order == 0 && err == nil; i++ {
			stored := q.Filter.Table.Columns[q.GroupBy[i]].Type
			order, err = engineTypes[i].Compare(ctx, sqltype.Decode(stored, a.Key[i]), sqltype.Decode(stored, b.Key[i]))
		}
		return order
	}
	slices.SortFunc(found, compare)
	for _, g := range found {
		if last := len(collated) - 1; last < 0 || compare(collated[last], g) != 0 {
			collated = append(collated, g)
		} else if err == nil {
			err = q.merge(ctx, collated[last], g)
		}
	}
	return collated, err
}

// merge adds the rows of another group to g.
func (q Query) merge(ctx *sql.Context, g, other *Group) error {
	for i, a := range q.Aggregates {
		state, from := &g.States[i], &other.States[i]
		if !a.Func.Picks() {
			state.Total.Merge(&from.Total)
		} else if from.Total.Count > 0 {
			stored := q.Filter.Table.Columns[a.Argument.Column].Type
			if err := state.offer(ctx, a.Func, columnType{stored, sqltype.ToEngine(stored)}, from.Best); err != nil {
				return err
			}
		}
	}
	return nil
}

type columnType struct {
	stored schema.Type
	engine sql.Type
}

func (s *State) offer(ctx *sql.Context, f Func, t columnType, value codec.Value) error {
	boxed := sqltype.Decode(t.stored, value)
	if s.Total.Count > 0 {
		if s.best == nil {
			s.best = sqltype.Decode(t.stored, s.Best)
		}
		order, err := t.engine.Compare(ctx, boxed, s.best)
		if err != nil || order == 0 || (order < 0) != (f == Min) {
			return err
		}
	}
	s.Total.Count, s.Best, s.best = 1, clone(value), nil
	return nil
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

var errManyGroups = fault.New(fault.Unsupported, "too many groups to aggregate on the nodes")

func (into groups) merge(ctx *sql.Context, q Query, others []*Group) error {
	for _, other := range others {
		var identity []byte
		for _, value := range other.Key {
			identity = appendIdentity(identity, value)
		}
		if g := into[string(identity)]; g == nil {
			into[string(identity)] = other
		} else if err := q.merge(ctx, g, other); err != nil {
			return err
		}
	}
	if len(into) > maxGroups {
		return errManyGroups
	}
	return nil
}

// aggregator runs a query over records, on one goroutine.
type aggregator struct {
	*evaluator
	query    Query
	steps    []func(*State) error
	decodes  bool
	groups   groups
	current  *Group
	identity []byte
}

func newAggregator(ctx context.Context, q Query) (*aggregator, error) {
	e, err := newEvaluator(ctx, q.Filter)
	if err != nil {
		return nil, err
	}
	a := &aggregator{evaluator: e, query: q, groups: groups{}}
	for _, aggregate := range q.Aggregates {
		step, err := a.step(aggregate)
		if err != nil {
			return nil, err
		}
		a.steps = append(a.steps, step)
	}
	e.want = q.Want()
	a.decodes = slices.Contains(e.want, true)
	return a, nil
}

// step returns what adds the loaded record to an aggregate. Constants and plain columns need no boxing.
func (a *aggregator) step(aggregate Aggregate) (func(*State) error, error) {
	f, argument := aggregate.Func, aggregate.Argument
	if f == Count && argument.Op == opLiteral && argument.Type != nil {
		return func(s *State) error { s.Total.Count++; return nil }, nil
	}
	if argument.Op == opColumn {
		if step := a.columnStep(f, argument.Column); step != nil {
			value := &a.stored[argument.Column]
			return func(s *State) error {
				if value.Null {
					return nil
				}
				return step(s, value)
			}, nil
		}
	}
	built, err := a.compile(argument)
	if err != nil {
		return nil, err
	}
	exactly := exact.IsExact(built.Type(a.ctx))
	return func(s *State) error {
		value, err := built.Eval(a.ctx, a.row)
		if err != nil || value == nil {
			return err
		} else if f == Count {
			s.Total.Count++
			return nil
		}
		return s.Total.Add(a.ctx, value, exactly)
	}, nil
}

func (a *aggregator) columnStep(f Func, position int) func(*State, *codec.Value) error {
	stored := a.codec.Schema.Columns[position].Type
	switch {
	case f == Count:
		return func(s *State, _ *codec.Value) error { s.Total.Count++; return nil }
	case f.Picks():
		t := columnType{stored, sqltype.ToEngine(stored)}
		return func(s *State, v *codec.Value) error { return s.offer(a.ctx, f, t, *v) }
	case stored.Kind == schema.Int || stored.Kind == schema.Decimal:
		unsigned := stored.Kind == schema.Int && stored.Unsigned
		return func(s *State, v *codec.Value) error {
			if len(v.Bytes) > 0 || (unsigned && v.Int < 0) {
				return s.Total.Add(a.ctx, sqltype.Decode(stored, *v), true)
			}
			s.Total.AddScaled(v.Int, int32(stored.Scale))
			return nil
		}
	default:
		return nil
	}
}

// add takes one record. If an expression fails, the error is fault.Unsupported,
// so that the gateway runs the query itself and meets the error with its proper code.
func (a *aggregator) add(key, value []byte) error {
	if a.decodes {
		if err := a.load(key, value); err != nil {
			return err
		}
	}
	matches, err := a.matches()
	if matches {
		err = a.group()
		for i := 0; err == nil && i < len(a.steps); i++ {
			err = a.steps[i](&a.current.States[i])
		}
	}
	if err != nil {
		return fault.New(fault.Unsupported, "%v", err)
	}
	return nil
}

// group makes the loaded record's group the current one.
func (a *aggregator) group() error {
	if a.current != nil && len(a.query.GroupBy) == 0 {
		return nil
	}
	a.identity = a.identity[:0]
	for _, position := range a.query.GroupBy {
		a.identity = appendIdentity(a.identity, a.stored[position])
	}
	if a.current = a.groups[string(a.identity)]; a.current != nil {
		return nil
	}
	if len(a.groups) == maxGroups {
		return errManyGroups
	}
	a.current = &Group{States: make([]State, len(a.steps))}
	for _, position := range a.query.GroupBy {
		a.current.Key = append(a.current.Key, clone(a.stored[position]))
	}
	a.groups[string(a.identity)] = a.current
	return nil
}
