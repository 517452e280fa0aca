package parallel

import (
	"math"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/kernel"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/pushdown"
)

// evaluator evaluates an expression over batches. It asks the row evaluator about all that its kernel is unsure of.
type evaluator struct {
	*worker
	bound  sql.Expression
	kernel *kernel.Kernel // or nil
	reads  []int
	row    sql.Row
	// longest is the most text that it has made of a batch.
	longest int
}

func (w *worker) newEvaluator(e pushdown.Expr) (*evaluator, error) {
	bound, err := e.Build(w.ctx, w.task.Frame)
	if err != nil {
		return nil, leftToGateway("%v", err)
	}
	return &evaluator{worker: w, bound: bound, kernel: kernel.Compile(w.ctx, bound, w.frame),
		reads: union(pushdown.Columns(e))}, nil
}

// box returns a row in the engine's form.
func (e *evaluator) box(row int) sql.Row {
	e.row = padded(e.row, len(e.frame))
	for _, slot := range e.reads {
		e.row[slot] = pushdown.Decode(*e.typeOf(slot), e.frame[slot].Value(row))
	}
	return e.row
}

// keep returns those of some rows for which the expression is true, in the same memory.
func (e *evaluator) keep(rows []int32) ([]int32, error) {
	if n := int(rows[len(rows)-1]) + 1; len(rows) >= n/sparse {
		if truths, _, ok := e.kernel.Numbers(n); ok {
			return keepTrue(rows, truths), nil
		}
	}
	kept, quick := rows[:0], e.kernel != nil && e.kernel.Kind == kernel.Exact
	for _, row := range rows {
		status := kernel.Unsure
		if quick {
			status = e.kernel.Eval(int(row))
		}
		holds := status == kernel.Known && e.kernel.Digits != 0
		if status == kernel.Unsure {
			result, err := sql.EvaluateCondition(e.ctx, e.bound, e.box(int(row)))
			if err != nil {
				return nil, leftToGateway("%v", err)
			}
			holds = sql.IsTrue(result)
		}
		if holds {
			kept = append(kept, row)
		}
	}
	return kept, nil
}

// A batch of which only one row in sparse is left is quicker a row at a time.
const sparse = 8

func keepTrue(rows []int32, truths []int64) []int32 {
	kept := 0
	for _, row := range rows {
		if rows[kept] = row; truths[row] != 0 {
			kept++
		}
	}
	return rows[:kept]
}

// longestComputed bounds the text that an expression makes of one batch.
const longestComputed = 2 << 20

// fill makes v the values of a batch, in a type.
func (e *evaluator) fill(v *vector, t *schema.Type, n int) error {
	truncate(v)
	if t.Kind == schema.Decimal || isWideInteger(t) {
		if numbers, scale, ok := e.kernel.Numbers(n); ok && scale == t.Scale {
			copy(columns.Resize(&v.Ints, n), numbers)
			return nil
		}
	}
	for row := range n {
		if !e.pushQuickly(v, t, row) {
			result, err := e.bound.Eval(e.ctx, e.box(row))
			if err != nil {
				return leftToGateway("%v", err)
			}
			value, ok := pushdown.Encode(*t, result)
			if !ok {
				return leftToGateway("a %T is no value of type %s", result, t)
			}
			pushValue(v, value)
		}
		if grown := len(v.Text) - e.longest; grown > 0 {
			e.longest, e.computedText = len(v.Text), e.computedText+grown
		}
		if e.longest > longestComputed || e.computedText > e.service.mostText() {
			return errLongRows
		}
	}
	return nil
}

func isWideInteger(t *schema.Type) bool { return t.Kind == schema.Int && t.Bits == 64 && !t.Unsigned }

// pushQuickly appends a row's value if the kernel knows it.
func (e *evaluator) pushQuickly(v *vector, t *schema.Type, row int) bool {
	k := e.kernel
	if k == nil {
		return false
	}
	switch status := k.Eval(row); {
	case status == kernel.Unsure:
		return false
	case status == kernel.Null:
		push(v, true, 0, nil)
	case k.Kind == kernel.Exact && t.Kind == schema.Decimal:
		pushValue(v, pushdown.Decimal(k.Digits, k.Scale, t.Scale))
	case k.Kind == kernel.Exact && k.Scale == 0 && pushdown.Holds(t, k.Digits),
		k.Kind == kernel.Clock && t.Kind == schema.DateTime:
		push(v, false, k.Digits, nil)
	case k.Kind == kernel.Clock && t.Kind == schema.Date && k.Digits%microsPerDay == 0:
		push(v, false, k.Digits/microsPerDay, nil)
	case k.Kind == kernel.Double && t.Kind == schema.Float && t.Bits == 64:
		push(v, false, int64(math.Float64bits(k.Double)), nil)
	case k.Kind == kernel.Text && t.Kind == schema.Text, k.Kind == kernel.Key && t.Kind == schema.Binary:
		push(v, false, 0, k.Text)
	default:
		return false
	}
	return true
}

// conditions narrows batches.
type conditions []*evaluator

func (w *worker) newConditions(all []pushdown.Expr) (c conditions, _ error) {
	for _, condition := range all {
		e, err := w.newEvaluator(condition)
		if err != nil {
			return nil, err
		}
		c = append(c, e)
	}
	return c, nil
}

// keep returns those of some rows that meet all, in the same memory. A condition sees only rows that met those before
// it.
func (c conditions) keep(rows []int32) (_ []int32, err error) {
	for i := 0; err == nil && len(rows) > 0 && i < len(c); i++ {
		rows, err = c[i].keep(rows)
	}
	return rows, err
}

// picker replaces some slots of a frame with a choice of their rows.
type picker struct {
	frame  []*vector
	slots  []int
	from   []*vector
	picked []vector
}

func (w *worker) newPicker(slots []int) *picker {
	return &picker{w.frame, slots, make([]*vector, len(slots)), make([]vector, len(slots))}
}

// note takes the frame's vectors as those to pick from.
func (p *picker) note() {
	for i, slot := range p.slots {
		p.from[i] = p.frame[slot]
	}
}

// restore undoes all changes to the slots since note.
func (p *picker) restore() {
	for i, slot := range p.slots {
		p.frame[slot] = p.from[i]
	}
}

func (p *picker) pick(rows []int32) {
	for i, slot := range p.slots {
		gather(&p.picked[i], p.from[i], rows)
		p.frame[slot] = &p.picked[i]
	}
}

// narrow leaves some of a batch's n rows, which ascend, and gives them to next.
func (p *picker) narrow(rows []int32, n int, next consumer) error {
	if len(rows) == 0 {
		return nil
	} else if len(rows) < n {
		p.note()
		p.pick(rows)
	}
	return next(len(rows))
}

func (w *worker) filter(all []pushdown.Expr, live []int, next consumer) (consumer, error) {
	c, err := w.newConditions(all)
	survivors := w.newPicker(live)
	var rows []int32
	return func(n int) error {
		kept, err := c.keep(everyRow(&rows, n))
		if err != nil {
			return err
		}
		return survivors.narrow(kept, n, next)
	}, err
}

// computing is the step of a Compute.
type computing struct {
	Slot  int
	Value pushdown.Expr
}

func (w *worker) compute(c *computing, next consumer) (consumer, error) {
	to := w.typeOf(c.Slot)
	if c.Value.IsColumn() && isStoredAlike(w.typeOf(c.Value.Column), to) {
		return func(n int) error {
			w.frame[c.Slot] = w.frame[c.Value.Column]
			return next(n)
		}, nil
	}
	e, err := w.newEvaluator(c.Value)
	var values vector
	return func(n int) error {
		if err := e.fill(&values, to, n); err != nil {
			return err
		}
		w.frame[c.Slot] = &values
		return next(n)
	}, err
}

// isStoredAlike reports whether each codec.Value of one type means the same in another.
func isStoredAlike(a, b *schema.Type) bool {
	return a.Kind == b.Kind && a.Bits == b.Bits && a.Unsigned == b.Unsigned &&
		(a.Kind != schema.Decimal || a.Scale == b.Scale)
}

// feed gives the gateway's own rows to next.
func (w *worker) feed(rows *Rows, next consumer) error {
	vectors, n, size := make([]vector, len(rows.Slots)), 0, 0
	flush := func() error {
		for i, slot := range rows.Slots {
			w.frame[slot] = &vectors[i]
			defer truncate(&vectors[i])
		}
		full := n
		n, size = 0, 0
		return next(full)
	}
	err := rows.Each(func(frame sql.Row) error {
		for i, slot := range rows.Slots {
			value, ok := pushdown.Encode(*w.typeOf(slot), frame[slot])
			if !ok {
				return leftToGateway("a %T is no value of type %s", frame[slot], w.typeOf(slot))
			}
			pushValue(&vectors[i], value)
			size += len(value.Bytes)
		}
		if n++; n < batchLen && size < chunkBytes {
			return nil
		}
		return flush()
	})
	if err != nil || n == 0 {
		return err
	}
	return flush()
}
