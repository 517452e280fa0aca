// Package executor runs the plans that package planner makes.
//
// All the operators of a statement share one frame, a row with a slot for each value that the statement
// names: a table's column, an aggregate, a selected expression. An operator fills its own slots and tells
// its parent, whose expressions read the frame. So a column has one place however the tables are joined.
package executor

import (
	"errors"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
)

// Operator is a node of a plan.
type Operator interface {
	// Run puts each of its rows in the frame and calls emit, whose error it returns unchanged.
	// It may be run again once it has returned, as the inner side of a join is.
	Run(ctx *sql.Context, frame sql.Row, emit func() error) error
	// Explain says what the operator does, and returns those that it reads.
	Explain() (string, []Operator)
}

// List prints expressions for Explain.
func List[E fmt.Stringer](all []E) string {
	texts := make([]string, len(all))
	for i, e := range all {
		texts[i] = e.String()
	}
	return "(" + strings.Join(texts, ", ") + ")"
}

// runWhile runs op until more says that it has had enough.
func runWhile(ctx *sql.Context, op Operator, frame sql.Row, more func() (bool, error)) error {
	enough := errors.New("enough rows") // its own, since it may pass through another runWhile
	err := op.Run(ctx, frame, func() error {
		again, err := more()
		if err == nil && !again {
			return enough
		}
		return err
	})
	if errors.Is(err, enough) {
		return nil
	}
	return err
}

// OneRow is what a query without FROM reads.
type OneRow struct{}

func (OneRow) Run(_ *sql.Context, _ sql.Row, emit func() error) error { return emit() }
func (OneRow) Explain() (string, []Operator)                          { return "One row", nil }

// Filter keeps the rows for which all its conditions are true.
type Filter struct {
	Input      Operator
	Conditions []sql.Expression
}

func (f *Filter) Explain() (string, []Operator) {
	return "Filter " + List(f.Conditions), []Operator{f.Input}
}

func (f *Filter) Run(ctx *sql.Context, frame sql.Row, emit func() error) error {
	return f.Input.Run(ctx, frame, func() error {
		if ok, err := Holds(ctx, f.Conditions, frame); !ok {
			return err
		}
		return emit()
	})
}

// Holds reports whether all the conditions are true.
func Holds(ctx *sql.Context, conditions []sql.Expression, frame sql.Row) (bool, error) {
	for _, condition := range conditions {
		if result, err := sql.EvaluateCondition(ctx, condition, frame); err != nil || !sql.IsTrue(result) {
			return false, err
		}
	}
	return true, nil
}

// Project puts the value of each expression in a slot.
type Project struct {
	Input  Operator
	Values []sql.Expression
	Slots  []int
}

func (p *Project) Explain() (string, []Operator) {
	return "Project " + List(p.Values), []Operator{p.Input}
}

func (p *Project) Run(ctx *sql.Context, frame sql.Row, emit func() error) error {
	return p.Input.Run(ctx, frame, func() (err error) {
		for i, e := range p.Values {
			if frame[p.Slots[i]], err = e.Eval(ctx, frame); err != nil {
				return err
			}
		}
		return emit()
	})
}

// Limit skips Offset rows and gives the next Count.
type Limit struct {
	Input         Operator
	Offset, Count int64
	// Found, if set, is told how many rows it has read. With ReadsAll, that is all of the input's.
	Found    func(rows int64)
	ReadsAll bool
}

func (l *Limit) Explain() (string, []Operator) {
	return fmt.Sprintf("Limit %d, %d", l.Offset, l.Count), []Operator{l.Input}
}

func (l *Limit) Run(ctx *sql.Context, frame sql.Row, emit func() error) error {
	if l.Count == 0 && !l.ReadsAll {
		return nil
	}
	var seen int64
	err := runWhile(ctx, l.Input, frame, func() (_ bool, err error) {
		if seen++; seen > l.Offset && seen-l.Offset <= l.Count {
			err = emit()
		}
		return seen-l.Offset < l.Count || l.ReadsAll, err
	})
	if l.Found != nil {
		l.Found(seen)
	}
	return err
}

// Slots lists those that the expressions read, some perhaps more than once.
func Slots(expressions ...sql.Expression) (slots []int) {
	for _, e := range expressions {
		if field, ok := e.(*expression.GetField); ok {
			slots = append(slots, field.Index())
		} else if e != nil {
			slots = append(slots, Slots(e.Children()...)...)
		}
	}
	return slots
}
