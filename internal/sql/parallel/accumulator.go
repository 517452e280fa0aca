package parallel

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/pushdown"
	"bulkhead/internal/sql/pushdown/exact"
)

// accumulator keeps one state of each group.
type accumulator interface {
	// add takes the frame's batch, whose rows belong to the groups with the given numbers, of so many in all.
	add(ids []int32, groups int) error
	// result appends the states of some groups. Unless they are final, they are to be merged.
	result(to *vector, from, end int, final bool) error
	bytes() int
	reset()
}

func (w *worker) newAccumulator(s state) accumulator {
	switch {
	case s.Func == Count:
		return &counter{worker: w, state: s}
	case s.Func == Sum && w.typeOf(s.To).Kind == schema.Float:
		return &doubleAdder{worker: w, state: s}
	case s.Func == Sum:
		return &adder{worker: w, state: s}
	case s.Func == Min:
		return &extremes{worker: w, state: s, compare: orderOf(*w.typeOf(s.To)), sign: -1}
	default:
		return &extremes{worker: w, state: s, compare: orderOf(*w.typeOf(s.To)), sign: 1}
	}
}

type counter struct {
	*worker
	state
	counts []int64
}

func (c *counter) bytes() int { return 12 * len(c.counts) }
func (c *counter) reset()     { c.counts = c.counts[:0] }

func (c *counter) add(ids []int32, groups int) error {
	c.counts = padded(c.counts, groups)
	counts := c.counts
	switch {
	case c.Merges:
		v := c.frame[c.From[0]]
		for row, id := range ids {
			if !v.IsNull(row) {
				counts[id] += v.Ints[row]
			}
		}
	case slices.ContainsFunc(c.From, func(slot int) bool { return len(c.frame[slot].Nulls) > 0 }):
		for row, id := range ids {
			if !slices.ContainsFunc(c.From, func(slot int) bool { return c.frame[slot].IsNull(row) }) {
				counts[id]++
			}
		}
	case groups == 1:
		counts[0] += int64(len(ids))
	default:
		for _, id := range ids {
			counts[id]++
		}
	}
	return nil
}

func (c *counter) result(to *vector, from, end int, _ bool) error {
	to.Ints = append(to.Ints, c.counts[from:end]...)
	return nil
}

// adder adds exact numbers.
type adder struct {
	*worker
	state
	// sums has the terms that have the sum's own scale, as far as they fit. Each group's others are in its total, if it
	// has one.
	sums   []smallSum
	totals []*exact.Total
	made   int
}

type smallSum struct {
	digits int64
	isSet  bool
}

func (a *adder) bytes() int {
	return 24*len(a.sums) + 12*len(a.totals) + a.made*int(unsafe.Sizeof(exact.Total{}))
}
func (a *adder) reset() { a.sums, a.totals, a.made = a.sums[:0], a.totals[:0], 0 }

func (a *adder) total(id int32) *exact.Total {
	if a.totals = padded(a.totals, len(a.sums)); a.totals[id] == nil {
		a.totals[id], a.made = new(exact.Total), a.made+1
	}
	return a.totals[id]
}

// scale is that of the sum of no terms: see exact.Total.Exact.
func (a *adder) scale() int { return a.typeOf(a.To).Scale % types.DecimalTypeMaxScale }

func (a *adder) add(ids []int32, groups int) error {
	a.sums = padded(a.sums, groups)
	v, t, own := a.frame[a.From[0]], a.typeOf(a.From[0]), a.scale()
	plain := isPlain(v) && t.Scale == own && !t.Unsigned
	for row, id := range ids {
		sum, digits, scale := &a.sums[id], v.Ints[row], own
		if !plain {
			if v.IsNull(row) {
				continue
			}
			var fits bool
			value := v.Value(row)
			if digits, scale, fits = pushdown.Digits(t, &value); !fits {
				if err := a.total(id).Add(a.ctx, pushdown.Decode(*t, value), true); err != nil {
					return leftToGateway("%v", err)
				}
				digits, scale = 0, own
			}
		}
		sum.isSet = true
		if next := sum.digits + digits; scale == own && (next > sum.digits) == (digits > 0) {
			sum.digits = next
		} else {
			a.total(id).AddScaled(digits, int32(scale))
		}
	}
	return nil
}

func (a *adder) result(to *vector, from, end int, _ bool) error {
	t, scale := a.typeOf(a.To), a.scale()
	for id := from; id < end; id++ {
		value := pushdown.Decimal(a.sums[id].digits, scale, t.Scale)
		if value.Null = !a.sums[id].isSet; id < len(a.totals) && a.totals[id] != nil {
			a.totals[id].AddScaled(value.Int, int32(scale))
			value, _ = pushdown.Encode(*t, a.totals[id].Exact(t.Scale)) // which is finite
		}
		pushValue(to, value)
	}
	return nil
}

// doubleAdder adds DOUBLEs. Until a sum is final, its Bytes have what its roundings dropped.
type doubleAdder struct {
	*worker
	state
	totals []exact.Total
	taken  int64
}

func (a *doubleAdder) bytes() int { return 3 * len(a.totals) * int(unsafe.Sizeof(exact.Total{})) / 2 }
func (a *doubleAdder) reset()     { a.totals = a.totals[:0] }

func (a *doubleAdder) add(ids []int32, groups int) error {
	a.totals = padded(a.totals, groups)
	v := a.frame[a.From[0]]
	for row, id := range ids {
		if v.IsNull(row) {
			continue
		}
		var lost float64
		if bytes := v.Bytes(row); len(bytes) > 0 {
			lost = math.Float64frombits(binary.LittleEndian.Uint64(bytes))
		}
		a.totals[id].AddDouble(math.Float64frombits(uint64(v.Ints[row])), lost)
		a.taken++
	}
	if !a.Merges {
		a.doubles = max(a.doubles, a.taken)
	}
	return nil
}

func (a *doubleAdder) result(to *vector, from, end int, final bool) error {
	var bytes [8]byte
	for id := from; id < end; id++ {
		total := &a.totals[id]
		sum, lost := total.Double()
		if total.Overflowed() || math.IsInf(sum+lost, 0) {
			return leftToGateway("%v", exact.ErrOverflow)
		} else if final {
			push(to, total.Count == 0, codec.FloatValue(sum+lost).Int, nil)
		} else {
			push(to, total.Count == 0, codec.FloatValue(sum).Int,
				binary.LittleEndian.AppendUint64(bytes[:0], math.Float64bits(lost)))
		}
	}
	return nil
}

// extremes is MIN if sign is -1, and MAX if it is 1.
type extremes struct {
	*worker
	state
	compare func(a, b *codec.Value) int
	sign    int
	best    []codec.Value
	text    int
	offered codec.Value
}

func (e *extremes) bytes() int { return 3*len(e.best)*int(unsafe.Sizeof(codec.Value{}))/2 + e.text }

func (e *extremes) reset() {
	clear(e.best)
	e.best, e.text = e.best[:0], 0
}

func (e *extremes) add(ids []int32, groups int) error {
	for len(e.best) < groups {
		e.best = append(e.best, codec.Value{Null: true})
	}
	v := e.frame[e.From[0]]
	for row, id := range ids {
		best := &e.best[id]
		e.offered = v.Value(row)
		if e.offered.Null || !best.Null && e.compare(&e.offered, best)*e.sign <= 0 {
			continue
		} else if len(e.offered.Bytes) > longestRow {
			return errLongRows
		}
		e.text -= cap(best.Bytes)
		*best = codec.Value{Int: e.offered.Int, Bytes: append(best.Bytes[:0], e.offered.Bytes...)}
		e.text += cap(best.Bytes)
	}
	return nil
}

func (e *extremes) result(to *vector, from, end int, _ bool) error {
	for _, best := range e.best[from:end] {
		pushValue(to, best)
	}
	return nil
}
