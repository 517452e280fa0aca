package executor

import (
	"sort"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/session"
)

// numbers gives 0 to its value, less one, in slot 0.
type numbers int

func (numbers) Explain() (string, []Operator) { return "Numbers", nil }

func (n numbers) Run(_ *sql.Context, frame sql.Row, emit func() error) (err error) {
	for i := 0; err == nil && i < int(n); i++ {
		frame[0] = int64(i)
		err = emit()
	}
	return err
}

// Each group has three rows, far apart. The first stands for it, and its aggregates see all three in their order.
func TestGroupsThatDoNotFitAreSortedAndTheInputIsReadOnce(t *testing.T) {
	const groups = 5000
	number, rest := expression.NewGetField(0, types.Int64, "n", false), expression.NewGetField(1, types.Int64, "rest", false)
	modulo, err := sqlexpr.Arithmetic(sql.NewEmptyContext(), number, expression.NewLiteral(int64(groups), types.Int64), "%")
	require.NoError(t, err)
	for _, aggregates := range [][]Aggregate{nil, {{Function: aggregation.NewLast(number), Slot: 2}, {Function: aggregation.NewCount(number), Slot: 3}}} {
		input := measure(&Project{Input: numbers(3 * groups), Values: []sql.Expression{modulo}, Slots: []int{1}}).(*measured)
		grouping := &Group{
			Input: input, Keys: []sql.Expression{rest}, Aggregates: aggregates, Slots: []int{0, 1},
			Spilling: Spilling{Dir: t.TempDir(), Bytes: 32 << 10}, Spilled: []int{0, 1}, KeySlot: 4,
		}
		s := session.New(sql.NewBaseSession(), nil, nil, memory.NewBudget(4<<20))
		frame, seen := make(sql.Row, 5), map[any]bool{}
		require.NoError(t, grouping.Run(sql.NewContext(t.Context(), sql.WithSession(s)), frame, func() error {
			require.False(t, seen[frame[1]])
			require.Equal(t, frame[1], frame[0])
			if seen[frame[1]] = true; aggregates != nil {
				require.Equal(t, sql.Row{frame[1].(int64) + 2*groups, int64(3)}, frame[2:4])
			}
			return nil
		}))
		require.Len(t, seen, groups)
		require.NotNil(t, frame[4], "some rows were put aside")
		require.Equal(t, 1, input.runs)
		require.False(t, s.Account().Holds())
	}
}

func TestASortSpillsHoweverLittleAGroupingLeaves(t *testing.T) {
	const limit = 8 << 20
	run := func(op Operator, emit func(sql.Row)) error {
		s := session.New(sql.NewBaseSession(), nil, nil, memory.NewBudget(limit))
		frame := make(sql.Row, 4)
		return op.Run(sql.NewContext(t.Context(), sql.WithSession(s)), frame, func() error { emit(frame); return nil })
	}
	key := expression.NewGetField(0, types.Int64, "n", false)
	spilling := Spilling{Dir: t.TempDir(), Bytes: limit / 4}
	grouping := func(groups int, spills bool) *Group {
		g := &Group{
			Input: numbers(groups), Keys: []sql.Expression{key}, Slots: []int{0},
			Aggregates: []Aggregate{{Function: aggregation.NewCount(key), Slot: 1}},
		}
		if spills {
			g.Spilling, g.Spilled, g.KeySlot = spilling, []int{0}, 3
		}
		return g
	}
	fitting := sort.Search(limit/entryBytes, func(groups int) bool { return run(grouping(groups+1, false), func(sql.Row) {}) != nil })
	require.Greater(t, fitting, 10_000)

	// A row of the sort is about as large as a group, or, if the groups spill too, much larger.
	for spills, width := range map[bool]int{false: 100, true: 4000} {
		text := []sql.Expression{expression.NewLiteral(strings.Repeat("x", width), types.LongText)}
		for _, groups := range []int{fitting, fitting - 30} {
			next := groups
			require.NoError(t, run(&Sort{
				Input: &Project{Input: grouping(groups, spills), Values: text, Slots: []int{2}},
				By:    []SortKey{{Value: key, Descending: true}}, Slots: []int{0, 1, 2}, Spilling: spilling,
			}, func(row sql.Row) {
				next--
				require.Equal(t, sql.Row{int64(next), int64(1)}, row[:2])
			}), "%d groups, spilling: %t", groups, spills)
			require.Zero(t, next)
		}
	}
}
