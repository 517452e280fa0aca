package backend

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/pushdown"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/table"
)

// Scan is the operator that reads a table, and gives the rows that meet its conditions.
type Scan struct {
	Table *Table
	// Slots has one for each visible column, or -1 if it is not wanted.
	Slots []int
	// Conditions may read other slots too, which are filled before the scan runs. They give the same answer each time.
	Conditions []sql.Expression
	Estimate

	index            index
	restriction      restriction
	ordered, reverse bool
	top              *top // or nil
}

// NewScan reads all of the primary key, or of the index that FORCE INDEX names.
func (t *Table) NewScan(slots []int, conditions []sql.Expression) *Scan {
	s := &Scan{Table: t, Slots: slots, Conditions: conditions, Estimate: Estimate{Rows: AssumedRows}, index: t.index(0)}
	if t.access.forces() && len(t.readable) > 0 {
		s.index = t.index(t.readable[0])
	}
	return s
}

// Explain implements executor.Operator.
func (s *Scan) Explain() (string, []executor.Operator) {
	text := fmt.Sprintf("Scan %s, index: [%s]", s.Table.Name(), strings.Join(s.index.Expressions(), ","))
	if s.Narrowed {
		text += ", in ranges"
	}
	if s.ordered {
		text += ", in order"
	}
	if len(s.Conditions) > 0 {
		text += ", where " + executor.List(s.Conditions)
	}
	return text, nil
}

// position returns where a column of the table is stored, if e is one.
func (s *Scan) position(e sql.Expression) (_ int, ok bool) {
	if field, ok := sqlexpr.Unmarked(e).(*expression.GetField); ok {
		if ordinal := slices.Index(s.Slots, field.Index()); ordinal >= 0 {
			return s.Table.stored.Visible[ordinal], true
		}
	}
	return 0, false
}

// reads reports whether e depends on the table's row.
func (s *Scan) reads(e sql.Expression) bool {
	return slices.ContainsFunc(executor.Slots(e), func(slot int) bool { return slices.Contains(s.Slots, slot) })
}

// isZoned reports whether the session sees other times in a column than are stored.
func (t *Table) isZoned(position int) bool { return t.zone != time.UTC && t.isTimestamp(position) }

// describe gives the form in which an expression travels to the nodes, with the values that other slots have now.
func (s *Scan) describe(ctx *sql.Context, room *pushdown.Room, e sql.Expression, frame sql.Row) (pushdown.Expr, bool) {
	return room.Describe(ctx, s.Table.stored, e, func(e sql.Expression) (pushdown.Expr, bool) {
		field, ok := e.(*expression.GetField)
		if !ok {
			return pushdown.Expr{}, false
		}
		if position, ok := s.position(field); ok {
			return pushdown.Column(position), !s.Table.isZoned(position)
		}
		constant, ok := pushdown.Literal(ctx, frame[field.Index()], field.Type(ctx))
		// A string means something else as a constant: its collation counts for less, and its bytes may be a number.
		return constant, ok && !types.IsText(field.Type(ctx))
	})
}

// fold works out the side of a comparison that is the same for all rows, such as a subquery, which the nodes could not.
func (s *Scan) fold(ctx *sql.Context, condition sql.Expression, frame sql.Row) sql.Expression {
	if _, compares := condition.(expression.Comparer); !compares {
		return condition
	}
	sides := slices.Clone(condition.Children())
	for i, side := range sides {
		if _, isList := side.(expression.Tuple); !isList && !s.reads(side) {
			if value, err := side.Eval(ctx, frame); err == nil {
				sides[i] = expression.NewLiteral(value, side.Type(ctx))
			}
		}
	}
	if folded, err := condition.WithChildren(ctx, sides...); err == nil {
		return folded
	}
	return condition
}

// pushed returns the conditions that the nodes can check, and whether those are all.
func (s *Scan) pushed(ctx *sql.Context, frame sql.Row) (f pushdown.Filter, all bool) {
	f = pushdown.Filter{Table: s.Table.stored, Index: s.index.position}
	all = true
	var room pushdown.Room
	for _, condition := range expression.SplitConjunction(ctx, expression.JoinAnd(s.Conditions...)) {
		described, ok := s.describe(ctx, &room, condition, frame)
		if !ok {
			described, ok = s.describe(ctx, &room, s.fold(ctx, condition, frame), frame)
		}
		if all = all && ok; ok {
			f.Conditions = append(f.Conditions, described)
		}
	}
	if slices.ContainsFunc(f.Conditions, pushdown.Expr.ReadsSettings) {
		f.Settings = Settings(ctx)
	}
	return f, all
}

// Run implements executor.Operator.
func (s *Scan) Run(ctx *sql.Context, frame sql.Row, emit func() error) error {
	t := s.Table
	if err := executor.Spend(ctx, s.openingCost()); err != nil {
		return err
	}
	var seen *seenRows
	if session.Of(ctx).Writes() && t.losesIdentity() && t.past == nil { // a row of the past is never the one to change
		seen = t.seen(ctx)
	}
	rows, err := s.open(ctx, frame, seen != nil)
	if err != nil {
		return err
	}
	count := 0 // of the rows that came to the gateway, which shows how much the nodes kept back
	defer func() { session.CountRows(ctx, count) }()
	stored := make([]codec.Value, len(t.stored.Columns))
	tests, conditions := []sqltype.Test(nil), s.Conditions
	documents := t.documents(ctx, s, func(ordinal int) bool { return (s.Slots[ordinal] >= 0 || seen != nil) && !onlyPrints(ctx) })
	for {
		if err := rows.Next(ctx, stored); err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection
			return nil
		} else if err != nil {
			return err
		}
		if count++; count == manyRows {
			tests, conditions = s.quickTests(ctx)
		}
		if err := executor.SpendOnRow(ctx, count); err != nil {
			return err
		} else if !passes(tests, stored) {
			continue
		} else if err := documents.reserve(ctx, stored); err != nil {
			return err
		}
		for ordinal, position := range t.stored.Visible {
			if slot := s.Slots[ordinal]; slot >= 0 {
				frame[slot] = t.scanned(ctx, position, stored[position])
			}
		}
		ok, err := executor.Holds(ctx, conditions, frame)
		if ok && seen != nil {
			err = seen.add(ctx, stored)
		}
		if ok && err == nil {
			err = emit()
		}
		if err != nil {
			return err
		}
		if count >= aheadAfter && len(documents.positions) == 0 && t.readsAlone(ctx) {
			return s.runAhead(ctx, rows, tests, frame, &count, func() error {
				if ok, err := executor.Holds(ctx, conditions, frame); !ok {
					return err
				}
				return emit()
			})
		}
	}
}

// manyRows is from where on it is worth preparing quickTests.
const manyRows = 8

func passes(tests []sqltype.Test, stored []codec.Value) bool {
	return !slices.ContainsFunc(tests, func(test sqltype.Test) bool { return !test(stored) })
}

// quickTests splits the conditions into those that can be checked on the stored values, and the others.
func (s *Scan) quickTests(ctx *sql.Context) (tests []sqltype.Test, others []sql.Expression) {
	for _, condition := range s.Conditions {
		own := true
		byPosition, _, err := transform.Expr(ctx, condition, func(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			field, ok := e.(*expression.GetField)
			if !ok {
				return e, transform.SameTree, nil
			}
			position, ok := s.position(field)
			own = own && ok && !s.Table.isZoned(position)
			return field.WithIndex(position), transform.NewTree, nil
		})
		var test sqltype.Test
		if err == nil && own {
			test = sqltype.StoredTest(ctx, s.Table.stored, byPosition)
		}
		if test != nil {
			tests = append(tests, test)
		} else {
			others = append(others, condition)
		}
	}
	return tests, others
}

type storedRows interface {
	Next(ctx context.Context, row []codec.Value) error
}

// open starts the read. With whole, it gives all that identifies each row.
func (s *Scan) open(ctx *sql.Context, frame sql.Row, whole bool) (storedRows, error) {
	t := s.Table
	stored, err := t.reader(ctx)
	if err != nil {
		return nil, err
	}
	read := table.Read{Path: s.path(ctx, frame), Want: make([]bool, len(t.stored.Columns))}
	if s.Narrowed && len(read.Spans) == 1 && len(read.Spans[0].Lo)+len(read.Spans[0].Hi) == 0 {
		// There were too many values to look up. An error comes again with the read.
		rows, _ := t.EstimateRows(ctx)
		if err := executor.Spend(ctx, int(rows)); err != nil {
			return nil, err
		}
	}
	if s.top != nil && len(read.Spans) > 0 {
		if read.Path, err = s.firstRows(ctx, stored, read.Path, frame); err != nil {
			return nil, err
		}
	}
	resorts := s.ordered && s.index.needsResorting()
	for position := range read.Want {
		ordinal := slices.Index(t.stored.Visible, position)
		read.Want[position] = ordinal >= 0 && (whole || s.Slots[ordinal] >= 0) ||
			whole && slices.Contains(t.stored.Indexes[0].Columns, position) || resorts && slices.Contains(s.index.stored.Columns, position)
	}
	var filter pushdown.Filter
	var filtersAll bool
	if len(read.Spans) > 0 && len(s.Conditions) > 0 {
		filter, filtersAll = s.pushed(ctx, frame)
		if s.isWorthSending(ctx, filter, frame) {
			if read.Filter, err = filter.Encode(); err != nil {
				return nil, err
			}
		}
	}
	switch {
	case resorts:
		return &resorted{rows: t.open(stored, read), index: s.index, reverse: s.reverse}, nil
	case filtersAll && !s.ordered && !t.access.Lock && !t.access.restricts() && !session.Of(ctx).Writes() && !table.Covers(t.codec, read.Index, read.Want):
		return &switching{Rows: stored.Open(read), statement: ctx, scan: s, stored: stored, read: read, filter: filter, given: map[string]bool{}}, nil
	default:
		return t.open(stored, read), nil
	}
}

// isWorthSending reports whether a filter may save more than it costs each node to compile.
// One that only repeats the bounds of a short scan does not.
func (s *Scan) isWorthSending(ctx *sql.Context, filter pushdown.Filter, frame sql.Row) bool {
	if len(filter.Conditions) == 0 {
		return false
	}
	outsideKey := func(position int) bool { return !slices.Contains(s.index.stored.Columns, position) }
	return slices.ContainsFunc(pushdown.Columns(filter.Conditions...), outsideKey) || !s.IsShort(ctx, frame)
}

// partition is all of a table: the transaction's scan already merges the shards.
type partition struct{}

func (partition) Key() []byte { return nil }

// Partitions implements sql.Table.
func (t *Table) Partitions(*sql.Context) (sql.PartitionIter, error) {
	return sql.PartitionsToPartitionIter(partition{}), nil
}

// PartitionRows implements sql.Table.
func (t *Table) PartitionRows(ctx *sql.Context, _ sql.Partition) (sql.RowIter, error) {
	slots := make([]int, len(t.stored.Visible))
	for ordinal := range slots {
		slots[ordinal] = ordinal
	}
	return executor.Rows(ctx, t.NewScan(slots, nil), len(slots), slots), nil
}
