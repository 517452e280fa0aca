package parallel

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/pushdown"
)

// plan runs the stages that a node of the plan needs finished, and returns the one that gives its rows, with the
// needed slots.
func (x *execution) plan(node Node, need []int) (s stream, err error) {
	switch n := node.(type) {
	case *Scan:
		return stream{scan: n}, nil
	case *Rows:
		return stream{rows: n}, nil
	case *Filter:
		s, err = x.plan(n.Input, union(need, pushdown.Columns(n.Conditions...)))
		if len(n.Conditions) == 0 {
			return s, err
		}
		return s.then(step{Filter: n.Conditions}), err
	case *Compute:
		if !slices.Contains(need, n.Slot) {
			return x.plan(n.Input, need)
		}
		s, err = x.plan(n.Input, union(without(need, n.Slot), pushdown.Columns(n.Value)))
		return s.compute(n.Slot, n.Value), err
	case *Append:
		s.parts = make([]stream, len(n.Inputs))
		for i := 0; err == nil && i < len(s.parts); i++ {
			s.parts[i], err = x.plan(n.Inputs[i], need)
		}
		return s, err
	case *Join:
		return x.planJoin(n, need)
	case *Match:
		return x.planMatch(n, need)
	case *Group:
		return x.planGroup(n, need)
	}
	return x.planWindow(node.(*Window), need)
}

func (s stream) compute(slot int, value pushdown.Expr) stream {
	return s.then(step{Compute: &computing{slot, value}})
}

func (x *execution) planWindow(w *Window, need []int) (stream, error) {
	need = union(without(need, w.Call.Slot), w.Call.Arguments, w.Partition, slotsOf(w.Order), w.Ties)
	s, err := x.plan(w.Input, need)
	if err != nil {
		return s, err
	}
	rows, err := x.write(s, need, w.Partition)
	keys := append(Ascending(w.Partition...), w.Order...)
	return stream{input: rows}.then(step{Sort: &ordering{Keys: keys, Partitioned: len(w.Partition), Window: &w.Call, Ties: w.Ties}}), err
}

// The types of counts, and of sums of DOUBLEs.
var (
	countType  = schema.Type{Kind: schema.Int, Bits: 64}
	doubleType = schema.Type{Kind: schema.Float, Bits: 64}
)

// planGroup makes each function's states in slots of their own, and works out the function from those.
func (x *execution) planGroup(g *Group, need []int) (stream, error) {
	spec := &grouping{Keys: g.Keys, Carried: among(g.Carried, need)}
	var distinct [][]int // by state
	var results []computing
	add := func(a Aggregate, f Func, t schema.Type) pushdown.Expr {
		s := state{Func: f, From: union([]int{a.Argument}), To: x.AddSlot(t)}
		if f == Count && a.Distinct != nil {
			s.From = a.Distinct
		}
		spec.States, distinct = append(spec.States, s), append(distinct, a.Distinct)
		return pushdown.Column(s.To)
	}
	for _, a := range g.Aggregates {
		result := computing{Slot: a.Slot}
		switch {
		case !slices.Contains(need, a.Slot):
			continue
		case a.Func == Count:
			result.Value = add(a, Count, countType)
		case a.Func == Sum:
			result.Value = add(a, Sum, x.sumType(a.Argument))
		case a.Func == Average:
			result.Value = pushdown.Apply("/", add(a, Sum, x.sumType(a.Argument)), add(a, Count, countType))
		default:
			result.Value = add(a, a.Func, x.Frame.Columns[a.Argument].Type)
		}
		results = append(results, result)
	}
	s, err := x.plan(g.Input, union(spec.reads(), slices.Concat(distinct...)))
	if err == nil && slices.ContainsFunc(distinct, func(keys []int) bool { return keys != nil }) {
		s, err = x.deduplicate(s, spec, distinct)
	}
	if err == nil {
		s, err = x.group(s, spec)
	}
	for _, result := range results {
		s = s.compute(result.Slot, result.Value)
	}
	return s, err
}

func (x *execution) sumType(argument int) schema.Type {
	t := x.Frame.Columns[argument].Type
	if t.Kind == schema.Float {
		return doubleType
	}
	return schema.Type{Kind: schema.Decimal, Precision: types.DecimalTypeMaxPrecision, Scale: t.Scale}
}

// The last digits of a sum of DOUBLEs depend on the order of its terms. MySQL adds them in the order of the index that
// it reads, which the nodes cannot. fewDoubles take the gateway about a tenth of a second to add so. See
// journal/dialect.md.
const fewDoubles = 100_000

func (x *execution) group(s stream, spec *grouping) (stream, error) {
	parts, err := x.write(s.then(step{Group: spec}), spec.fills(), spec.Keys)
	if err == nil && parts.counts.Doubles > 0 && parts.counts.Doubles <= fewDoubles {
		err = leftToGateway("so few DOUBLEs are added in the order of their index")
	}
	return stream{input: parts, merge: spec.merging()}, err
}

// deduplicate comes before a grouping whose states have DISTINCT keys, and changes it to read the rows that it gives.
// It groups by those keys too. Where states have different ones, each row is first given once for each set of them.
func (x *execution) deduplicate(s stream, spec *grouping, distinct [][]int) (stream, error) {
	var sets, owned [][]int
	for _, keys := range distinct {
		if keys != nil && !slices.ContainsFunc(sets, func(set []int) bool { return slices.Equal(set, keys) }) {
			sets, owned = append(sets, keys), append(owned, nil)
		}
	}
	copies := map[[2]int]int{}
	own := func(set int, slots []int) (own []int) {
		for _, slot := range slots {
			if _, known := copies[[2]int{set, slot}]; len(sets) == 1 {
				copies[[2]int{set, slot}] = slot
			} else if !known {
				copied := x.AddSlot(x.Frame.Columns[slot].Type)
				s = s.compute(copied, pushdown.Column(slot))
				owned[set], copies[[2]int{set, slot}] = append(owned[set], copied), copied
			}
			own = append(own, copies[[2]int{set, slot}])
		}
		return own
	}
	finer := &grouping{Keys: spec.Keys, Carried: spec.Carried}
	for i, keys := range distinct {
		state := &spec.States[i]
		if keys != nil {
			set := slices.IndexFunc(sets, func(set []int) bool { return slices.Equal(set, keys) })
			state.From = own(set, state.From)
			finer.Keys, finer.Carried = union(finer.Keys, own(set, keys)), union(finer.Carried, state.From)
			continue
		}
		if len(state.From) == 0 && len(sets) > 1 {
			state.From = []int{x.AddSlot(countType)}
			s = s.compute(state.From[0], pushdown.Integer(1))
		}
		state.From = own(0, state.From)
		finer.States, *state = append(finer.States, *state), state.merging()
	}
	if len(sets) > 1 {
		s = s.then(step{Expand: owned})
	}
	return x.group(s, finer)
}
