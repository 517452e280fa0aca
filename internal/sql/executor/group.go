package executor

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// Function is an aggregate function.
type Function interface {
	NewBuffer(*sql.Context) (sql.AggregationBuffer, error)
	String() string
}

// Aggregate puts a function's value for each group in a slot.
type Aggregate struct {
	Function
	// Distinct, if set, has the function see one row for each value of these keys, and none in which one is NULL.
	Distinct []sql.Expression
	Slot     int
}

// Group gives a row for each value of its keys. Without keys it gives one, even of no rows.
// Without aggregates it is DISTINCT, and gives each row as soon as it comes.
type Group struct {
	Input      Operator
	Keys       []sql.Expression
	Aggregates []Aggregate
	// Slots are kept as the first row of each group has them.
	Slots []int
	// Once the groups have Spilling.Bytes, the Spilled slots of the rows of all further ones are sorted by their keys,
	// which KeySlot holds meanwhile. Those groups come last.
	Spilling Spilling
	Spilled  []int
	KeySlot  int
}

func (g *Group) Explain() (string, []Operator) {
	return "Group by " + List(g.Keys) + " for " + List(g.Aggregates), []Operator{g.Input}
}

// group is the state of one group.
type group struct {
	size    int
	kept    int // the part of size that is the aggregates' values
	first   sql.Row
	buffers []sql.AggregationBuffer
	seen    []keySet // for each aggregate, if any has DISTINCT
}

// bufferBytes is about what an aggregate's state takes.
const bufferBytes = 128

// grouping is one run of a Group.
type grouping struct {
	*Group
	memory    held
	keepsText []bool // by aggregate
	// grows is set once a group has kept a value.
	grows bool
	emit  func() error
}

func (g *Group) Run(ctx *sql.Context, frame sql.Row, emit func() error) error {
	run := &grouping{Group: g, emit: emit}
	defer run.memory.release(ctx)
	for _, a := range g.Aggregates {
		run.keepsText = append(run.keepsText, a.keepsText(ctx))
	}
	if g.Spilling.Bytes == 0 || len(g.Keys) == 0 {
		return run.hash(ctx, frame, nil)
	}
	aside := &Sort{
		Input: overflow{run}, By: []SortKey{{Value: expression.NewGetField(g.KeySlot, types.LongBlob, "key", false)}},
		Slots: append(slices.Clip(g.Spilled), g.KeySlot), Spilling: g.Spilling,
	}
	var current *group
	var key string
	err := aside.Run(ctx, frame, func() (err error) {
		if next := frame[g.KeySlot].(string); next != key {
			row := save(frame, g.Spilled)
			if err := run.finish(ctx, current, frame); err != nil {
				return err
			} else if err := restore(ctx, frame, g.Spilled, row); err != nil {
				return err
			} else if current, err = run.start(ctx, len(next), frame); err != nil {
				return err
			}
			key = next
		}
		return run.update(ctx, current, frame)
	})
	if err != nil {
		return err
	}
	return run.finish(ctx, current, frame)
}

// overflow gives the rows whose groups don't fit. It finishes the others by itself.
type overflow struct{ *grouping }

func (o overflow) Run(ctx *sql.Context, frame sql.Row, emit func() error) error {
	return o.hash(ctx, frame, emit)
}

// hash makes and finishes groups as long as they fit, and gives the rows of the others to putAside, unless that is nil.
func (g *grouping) hash(ctx *sql.Context, frame sql.Row, putAside func() error) error {
	var groups []*group
	var key []byte
	byKey, full := map[string]*group{}, false
	err := g.Input.Run(ctx, frame, func() (err error) {
		if key, _, err = keyOf(ctx, key, g.Keys, frame); err != nil {
			return err
		}
		into, known := byKey[string(key)]
		// Once one group has been put aside, a row of it must never start it here.
		full = full || putAside != nil && g.isFull()
		if !known && full {
			frame[g.KeySlot] = string(key)
			return putAside()
		} else if !known {
			if into, err = g.start(ctx, len(key), frame); err != nil {
				return err
			} else if into != nil {
				groups = append(groups, into)
			}
			byKey[string(key)] = into
		}
		return g.update(ctx, into, frame)
	})
	if err == nil && len(groups) == 0 && len(g.Keys) == 0 {
		var empty *group
		empty, err = g.start(ctx, 0, make(sql.Row, len(frame)))
		groups = append(groups, empty)
	}
	clear(byKey)
	for i := 0; err == nil && i < len(groups); i++ {
		err, groups[i] = g.finish(ctx, groups[i], frame), nil
	}
	g.memory.release(ctx)
	return err
}

// growth is how many times their size is left for groups that keep values.
const growth = 16

func (g *grouping) isFull() bool {
	return g.memory.bytes > g.Spilling.Bytes || g.grows && g.memory.bytes > g.Spilling.Bytes/growth
}

// start makes the group of the frame's row. DISTINCT needs none, and gives the row at once.
func (g *grouping) start(ctx *sql.Context, keyBytes int, frame sql.Row) (_ *group, err error) {
	if len(g.Aggregates) == 0 && len(g.Keys) > 0 {
		if err := g.memory.grow(ctx, entryBytes+keyBytes); err != nil {
			return nil, err
		}
		return nil, g.emit()
	}
	fresh := &group{first: save(frame, g.Slots), buffers: make([]sql.AggregationBuffer, len(g.Aggregates))}
	for i, a := range g.Aggregates {
		if fresh.buffers[i], err = a.NewBuffer(ctx); err != nil {
			return nil, err
		}
	}
	fresh.size = 2*entryBytes + keyBytes + sizeOf(fresh.first) + len(g.Aggregates)*bufferBytes
	return fresh, g.memory.grow(ctx, fresh.size)
}

// count charges a group for the values that its aggregates have come to keep.
func (g *grouping) count(ctx *sql.Context, grown *group) error {
	kept := 0
	for i, buffer := range grown.buffers {
		if collecting, ok := buffer.(interface{ Size() int }); ok {
			kept += collecting.Size()
		} else if g.keepsText[i] {
			value, _ := buffer.Eval(ctx) // which only returns it
			kept += VariableBytes(sql.Row{value})
		}
	}
	if kept <= grown.kept {
		return nil
	}
	more := kept - grown.kept
	grown.size, grown.kept, g.grows = grown.size+more, kept, true
	return g.memory.grow(ctx, more)
}

// keepsText reports whether the aggregate's state is one of its arguments, which may be long.
func (a Aggregate) keepsText(ctx *sql.Context) bool {
	switch f := a.Function.(type) {
	case *aggregation.Max, *aggregation.Min, *aggregation.AnyValue:
		typ := f.(sql.Expression).Type(ctx)
		return types.IsText(typ) || types.IsJSON(typ)
	}
	return false
}

// update adds the frame's row to a group, unless that is nil.
func (g *grouping) update(ctx *sql.Context, into *group, frame sql.Row) error {
	if into == nil {
		return nil
	}
	before := g.memory.bytes
	for i, a := range g.Aggregates {
		if a.Distinct != nil {
			if into.seen == nil {
				into.seen, g.grows = make([]keySet, len(g.Aggregates)), true
			}
			if isNew, hasNull, err := into.seen[i].add(ctx, a.Distinct, frame, &g.memory); err != nil {
				return err
			} else if !isNew || hasNull {
				continue
			}
		}
		if err := into.buffers[i].Update(ctx, frame); err != nil {
			return err
		}
	}
	into.size += g.memory.bytes - before
	return g.count(ctx, into)
}

// finish gives a group's row, and frees its memory. Without a group, it frees that of the last key.
func (g *grouping) finish(ctx *sql.Context, done *group, frame sql.Row) error {
	if done == nil {
		g.memory.release(ctx)
		return nil
	}
	g.memory.shrink(ctx, done.size-done.kept) // for what takes the row
	defer g.memory.shrink(ctx, done.kept)     // once the frame has had those values
	err := restore(ctx, frame, g.Slots, done.first)
	for i := 0; err == nil && i < len(g.Aggregates); i++ {
		frame[g.Aggregates[i].Slot], err = done.buffers[i].Eval(ctx)
		done.buffers[i].Dispose(ctx)
	}
	if err != nil {
		return err
	}
	return g.emit()
}
