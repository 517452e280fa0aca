package parallel

import (
	"cmp"
	"slices"

	"bulkhead/internal/sql/pushdown"
)

// estimate guesses how many rows a node of the plan gives. It only has to tell the largest input of a join.
func (x *execution) estimate(node Node) (rows int64, err error) {
	switch n := node.(type) {
	case *Scan:
		return n.Estimate()
	case *Filter:
		rows, err = x.estimate(n.Input)
		return rows / 2, err
	case *Group:
		rows, err = x.estimate(n.Input)
		return rows / 8, err
	case *Compute:
		return x.estimate(n.Input)
	case *Window:
		return x.estimate(n.Input)
	case *Match:
		return x.estimate(n.Outer)
	case *Append:
		for i := 0; err == nil && i < len(n.Inputs); i++ {
			var own int64
			own, err = x.estimate(n.Inputs[i])
			rows += own
		}
	case *Join:
		for i := 0; err == nil && i < len(n.Inputs); i++ {
			var own int64
			own, err = x.estimate(n.Inputs[i].Node)
			rows = max(rows, own)
		}
	}
	return rows, err
}

// joinTree has a Join's largest input at its root, so that this is only scanned. Every other input is joined to its
// parent once it has been joined to its own children, and so has been narrowed by them.
type joinTree struct {
	*execution
	*Join
	fills    [][]int
	rows     []int64
	children [][]int
	// pending are the conditions that no step checks yet. Those that stand for pairs of Equal come first.
	pending []joinCondition
}

type joinCondition struct {
	pushdown.Expr
	isPair bool
}

func (x *execution) planJoin(j *Join, need []int) (stream, error) {
	t := &joinTree{execution: x, Join: j, children: make([][]int, len(j.Inputs))}
	for _, input := range j.Inputs {
		rows, err := x.estimate(input.Node)
		if err != nil {
			return stream{}, err
		}
		t.fills, t.rows = append(t.fills, input.Fills()), append(t.rows, rows)
	}
	for _, pair := range j.Equal {
		t.pending = append(t.pending, joinCondition{pushdown.Apply("Equals", pushdown.Column(pair[0]),
			pushdown.Column(pair[1])), true})
	}
	for _, condition := range j.Conditions {
		t.pending = append(t.pending, joinCondition{Expr: condition})
	}
	root := slices.Index(t.rows, slices.Max(t.rows))
	t.grow(root)
	return t.planSubtree(root, need)
}

// grow gives each input a parent. It follows unique keys first, since such a join makes no more rows than it is given.
func (t *joinTree) grow(root int) {
	const byUniqueKey, byKey, byNothing = 0, 1, 2
	for placed := []int{root}; len(placed) < len(t.Inputs); {
		best := struct{ parent, child, how int }{how: byNothing + 1}
		for _, parent := range placed {
			for child, input := range t.Inputs {
				how := byNothing
				_, keys := t.keysBetween(t.fills[parent], t.fills[child])
				if slices.ContainsFunc(input.Unique, func(unique []int) bool { return within(unique, keys) }) {
					how = byUniqueKey
				} else if len(keys) > 0 {
					how = byKey
				}
				if !slices.Contains(placed, child) && (how < best.how || how == best.how && t.rows[child] < t.rows[best.child]) {
					best.parent, best.child, best.how = parent, child, how
				}
			}
		}
		t.children[best.parent], placed = append(t.children[best.parent], best.child), append(placed, best.child)
	}
}

// keysBetween returns the sides of the pairs that have one in each set of slots.
func (t *joinTree) keysBetween(outer, inner []int) (outerKeys, innerKeys []int) {
	for _, pair := range t.Equal {
		for side := range 2 {
			if slices.Contains(outer, pair[side]) && slices.Contains(inner, pair[1-side]) {
				outerKeys, innerKeys = append(outerKeys, pair[side]), append(innerKeys, pair[1-side])
			}
		}
	}
	return outerKeys, innerKeys
}

func (t *joinTree) subtreeFills(input int) []int {
	slots := t.fills[input]
	for _, child := range t.children[input] {
		slots = union(slots, t.subtreeFills(child))
	}
	return slots
}

// stillRead returns those of some slots that are needed, or that a condition reads which they alone cannot decide.
func (t *joinTree) stillRead(slots, need []int) []int {
	for _, condition := range t.pending {
		if reads := pushdown.Columns(condition.Expr); !within(reads, slots) {
			need = union(need, reads)
		}
	}
	return among(need, slots)
}

// take returns the pending conditions that some slots decide.
func (t *joinTree) take(slots []int, onlyPairs bool) (taken []pushdown.Expr) {
	t.pending = slices.DeleteFunc(t.pending, func(condition joinCondition) bool {
		decided := within(pushdown.Columns(condition.Expr), slots) && (condition.isPair || !onlyPairs)
		if decided {
			taken = append(taken, condition.Expr)
		}
		return decided
	})
	return taken
}

// fewRows make a product that is worth no thought.
const fewRows = 100

func (t *joinTree) planSubtree(input int, need []int) (stream, error) {
	type branch struct {
		build *written
		keys  []int
		fills []int
		// share is about how much of its table it keeps.
		share float64
	}
	var branches []branch
	have := t.fills[input]
	for _, child := range t.children[input] {
		b := branch{fills: t.subtreeFills(child)}
		slots := t.stillRead(b.fills, need)
		s, err := t.planSubtree(child, slots)
		if err != nil {
			return s, err
		}
		var innerKeys []int
		b.keys, innerKeys = t.keysBetween(have, b.fills)
		if b.build, err = t.write(s, slots, innerKeys); err != nil {
			return s, err
		} else if len(b.keys) == 0 && t.Partial && b.build.Rows > fewRows {
			return s, leftToGateway("the nodes would join tables that only later ones connect")
		}
		b.share = float64(b.build.Rows) / float64(max(b.build.counts.Read, t.rows[child])+1)
		branches = append(branches, b)
	}
	// The join that keeps the least of its table goes first.
	slices.SortStableFunc(branches, func(a, b branch) int { return cmp.Compare(a.share, b.share) })
	own := t.Inputs[input].Node
	if conditions := t.take(have, false); conditions != nil {
		own = &Filter{Input: own, Conditions: conditions}
	}
	s, err := t.plan(own, t.stillRead(have, need))
	for i := 0; err == nil && i < len(branches); i++ {
		b := branches[i]
		slots := t.stillRead(have, need)
		t.take(union(t.fills[input], b.fills), true) // which are the keys
		have = union(have, b.fills)
		s, err = t.probe(s, slots, t.rows[input], b.build, probing{Keys: b.keys, Conditions: t.take(have, false), Mark: -1})
	}
	return s, err
}

func (x *execution) planMatch(m *Match, need []int) (stream, error) {
	reads := pushdown.Columns(m.Conditions...)
	innerNeed := among(union(reads, m.InnerKeys), m.Inner.Fills())
	if m.Mark < 0 {
		innerNeed = union(innerNeed, among(need, m.Inner.Fills()))
	}
	inner, err := x.plan(m.Inner, innerNeed)
	if err != nil {
		return inner, err
	}
	if m.Mark >= 0 && len(m.Conditions) == 0 { // one row of each key is enough
		inner = inner.then(step{Group: &grouping{Keys: innerNeed}})
	}
	build, err := x.write(inner, innerNeed, m.InnerKeys)
	if err != nil {
		return inner, err
	}
	rows, err := x.estimate(m.Outer)
	if err != nil {
		return inner, err
	}
	need = without(among(union(need, reads, m.OuterKeys), m.Outer.Fills()), innerNeed...)
	outer, err := x.plan(m.Outer, need)
	if err != nil {
		return outer, err
	}
	return x.probe(outer, need, rows, build, probing{Keys: m.OuterKeys, Conditions: m.Conditions, Outer: true,
		Mark: m.Mark})
}

const (
	// broadcastRows take one core of a node a few milliseconds to hash. More are worth it only if they spare much more.
	broadcastRows = 1 << 17
	// tableRowBytes is about what a table spends on a row, and tableSlotBytes on each of its values, beside their text.
	tableRowBytes, tableSlotBytes = 80, 20
)

// probe joins a stream of about so many rows to a relation. All nodes get all of that if it proves small. Otherwise
// the stream's slots are written to the same buckets.
func (x *execution) probe(s stream, slots []int, rows int64, build *written, p probing) (stream, error) {
	p.Build = build.relation
	size := 3*build.Bytes/2 + build.Rows*int64(tableRowBytes+tableSlotBytes*len(build.Slots))
	room := int64(x.memory/broadcastShare) - s.broadcast
	if x.frugal {
		room = 0
	}
	cheap := build.Rows <= max(broadcastRows, 2*rows/int64(max(len(x.nodes), 1)*x.workers))
	if len(p.Keys) > 0 && (size > room || !cheap) {
		input, err := x.write(s, slots, p.Keys)
		if err != nil {
			return s, err
		}
		s, size, p.Partitioned = stream{input: input}, 0, true
	}
	s.broadcast, s.builds = s.broadcast+size, append(s.builds, build)
	return s.then(step{Probe: &p}), nil
}
