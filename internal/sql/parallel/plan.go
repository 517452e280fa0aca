package parallel

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/pushdown"
	"bulkhead/internal/sql/table"
)

// Query is a plan, and what its caller wants of the rows.
type Query struct {
	Settings *pushdown.Settings
	// Frame has a column for each slot. Expressions read the slots as its columns.
	Frame *schema.Table
	Root  Node
	Slots []int
	Order []SortKey
	// Tidy says that the Order is only a courtesy, which is not worth sorting many rows for.
	Tidy bool
	// First, if not 0, is how many rows are wanted.
	First int
	// Strict leaves the query to the caller if a value raises a warning.
	Strict bool
	// Warn, if set, is told of the first warnings otherwise.
	Warn func(*sql.Warning)
	// Account, if set, is the statement's. The last sort takes its memory from that.
	Account *memory.Account
}

// AddSlot returns a new slot for values of a type.
func (q *Query) AddSlot(t schema.Type) int {
	q.Frame.Columns = append(q.Frame.Columns, schema.Column{Type: t, Nullable: true})
	return len(q.Frame.Columns) - 1
}

// SortKey orders rows by a slot. NULL is its least value, and text goes by its bytes.
type SortKey struct {
	Slot       int
	Descending bool `cbor:",omitempty"`
}

// Node is a part of a plan.
type Node interface {
	// Fills lists the slots that its rows have.
	Fills() []int
}

// Scan reads spans of an index that covers its columns.
type Scan struct {
	// Filter names the table and the index. Its conditions only spare work, so the plan must check them too.
	Filter   pushdown.Filter
	Snapshot mvcc.Snapshot
	Spans    []table.Span
	Hiding   Hiding `cbor:",omitzero" since:"7"`
	// Slots has one for each column of the table, or -1.
	Slots []int
	// RowKey, unless it is -1, is a slot for each row's primary key, without its prefix.
	RowKey int
	// Estimate tells about how many rows the table has. Only a join asks.
	Estimate func() (int64, error) `cbor:"-"`
}

// Rows are those that the gateway finds by itself.
type Rows struct {
	Slots []int
	// Each puts each row in a frame, and calls emit.
	Each func(emit func(frame sql.Row) error) error
}

// Filter keeps the rows for which all its conditions are true.
type Filter struct {
	Input      Node
	Conditions []pushdown.Expr
}

// Compute puts a value in a slot.
type Compute struct {
	Input Node
	Slot  int
	Value pushdown.Expr
}

// Append gives the rows of all its inputs, which fill the same Slots.
type Append struct {
	Inputs []Node
	Slots  []int
}

// Join is the product of its inputs, as far as it meets its conditions. Its order is chosen as it runs.
type Join struct {
	Inputs []JoinInput
	// Equal are pairs of slots of two inputs, whose values must be the same and not NULL.
	Equal      [][2]int
	Conditions []pushdown.Expr
	// Partial says that more inputs follow, which may be what connects these. Their product is then not worth making.
	Partial bool
}

// JoinInput is one of a Join's.
type JoinInput struct {
	Node
	// Unique has sets of slots in which no two rows are the same.
	Unique [][]int
}

// Match finds, for each row of Outer, the rows of Inner that have its keys and meet the conditions.
type Match struct {
	Outer, Inner         Node
	OuterKeys, InnerKeys []int
	Conditions           []pushdown.Expr
	// Mark is a slot that tells whether there is any. If it is -1, the Match is a left outer join instead.
	Mark int
}

// Group gives a row for each value of its keys. Without keys it gives one, even of no rows.
type Group struct {
	Input Node
	Keys  []int
	// Carried are kept as one row of each group has them.
	Carried    []int
	Aggregates []Aggregate
}

// Func is an aggregate function.
type Func string

// The functions that the nodes know.
const (
	Count   Func = "count"
	Sum     Func = "sum"
	Average Func = "avg"
	Min     Func = "min"
	Max     Func = "max"
)

// Aggregate puts a function's value for each group in a slot.
type Aggregate struct {
	Func Func
	// Argument is a slot, or -1 to count the rows.
	Argument int
	// Distinct, if set, has the function see one row for each value of these slots, and none in which one is NULL.
	Distinct []int
	Slot     int
}

// Window puts the value of a window function in a slot.
type Window struct {
	Input     Node
	Partition []int
	Order     []SortKey
	// Ties are slots that settle the order of peers, though in no ascending one.
	Ties []int
	Call WindowCall
}

// WindowCall is one whose Bounds have no Value, and whose Aggregate, if any, is a Func.
type WindowCall struct {
	executor.WindowCall
	// Arguments are the slots of its Args, or of its aggregate's argument.
	Arguments []int
	Slot      int
}

// Fills implements Node.
func (s *Scan) Fills() []int { return union(s.Slots, []int{s.RowKey}) }

// Fills implements Node.
func (r *Rows) Fills() []int { return r.Slots }

// Fills implements Node.
func (a *Append) Fills() []int { return a.Slots }

// Fills implements Node.
func (f *Filter) Fills() []int { return f.Input.Fills() }

// Fills implements Node.
func (c *Compute) Fills() []int { return union(c.Input.Fills(), []int{c.Slot}) }

// Fills implements Node.
func (w *Window) Fills() []int { return union(w.Input.Fills(), []int{w.Call.Slot}) }

// Fills implements Node.
func (j *Join) Fills() (slots []int) {
	for _, input := range j.Inputs {
		slots = union(slots, input.Fills())
	}
	return slots
}

// Fills implements Node.
func (m *Match) Fills() []int {
	if m.Mark >= 0 {
		return union(m.Outer.Fills(), []int{m.Mark})
	}
	return union(m.Outer.Fills(), m.Inner.Fills())
}

// Fills implements Node.
func (g *Group) Fills() []int {
	slots := union(g.Keys, g.Carried)
	for _, a := range g.Aggregates {
		slots = union(slots, []int{a.Slot})
	}
	return slots
}

// union gives each slot once, in order. It leaves out -1, which stands for none.
func union(lists ...[]int) []int {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...)))), func(slot int) bool {
		return slot < 0
	})
}

func without(slots []int, others ...int) []int {
	return slices.DeleteFunc(slices.Clone(slots), func(slot int) bool { return slices.Contains(others, slot) })
}

func among(slots, others []int) []int { return without(slots, without(slots, others...)...) }

func within(slots, others []int) bool { return len(without(slots, others...)) == 0 }

func slotsOf(keys []SortKey) []int {
	slots := make([]int, len(keys))
	for i, key := range keys {
		slots[i] = key.Slot
	}
	return slots
}

// Ascending sorts by some slots.
func Ascending(slots ...int) []SortKey {
	keys := make([]SortKey, len(slots))
	for i, slot := range slots {
		keys[i].Slot = slot
	}
	return keys
}
