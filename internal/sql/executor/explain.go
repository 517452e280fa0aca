package executor

import (
	"fmt"
	"reflect"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
)

// Describe prints a plan as an indented tree.
func Describe(op Operator) (lines []string) {
	text, inputs := op.Explain()
	lines = append(lines, text)
	for _, input := range inputs {
		for _, line := range Describe(input) {
			lines = append(lines, "  "+line)
		}
	}
	return lines
}

// Note is a line among the inputs that an operator explains. It has no rows.
type Note string

func (Note) Run(*sql.Context, sql.Row, func() error) error { return nil }
func (n Note) Explain() (string, []Operator)               { return string(n), nil }

// Explanation puts each line that describes a plan in a slot. With Analyze it first runs the plan, and drops its rows.
type Explanation struct {
	Plan    Operator
	Analyze bool
	Slot    int
}

func (e *Explanation) Explain() (string, []Operator) { return "Explain", []Operator{e.Plan} }

func (e *Explanation) Run(ctx *sql.Context, frame sql.Row, emit func() error) error {
	plan := e.Plan
	if e.Analyze {
		plan = measure(plan)
		if err := plan.Run(ctx, frame, func() error { return nil }); err != nil {
			return err
		}
	}
	for _, line := range Describe(plan) {
		frame[e.Slot] = line
		if err := emit(); err != nil {
			return err
		}
	}
	return nil
}

// measured counts what an operator does.
type measured struct {
	Operator
	rows, runs int
	took       time.Duration
}

// measure has an operator, and all that it holds, count what they do. It finds those by their type, so that none can
// be forgotten.
func measure(op Operator) Operator {
	measureWithin(reflect.Indirect(reflect.ValueOf(op)))
	if _, ok := op.(Transparent); ok {
		return op
	}
	return &measured{Operator: op}
}

// Transparent is an operator that has no line of its own, and is explained as its input is.
type Transparent interface{ Transparent() }

func measureWithin(v reflect.Value) {
	switch {
	case v.Type() == reflect.TypeFor[Operator]():
		if v.CanSet() && !v.IsNil() {
			v.Set(reflect.ValueOf(measure(v.Interface().(Operator))))
		}
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			measureWithin(v.Field(i))
		}
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			measureWithin(v.Index(i))
		}
	}
}

// Run counts the time of the operator's inputs, but not that of what takes its rows.
func (m *measured) Run(ctx *sql.Context, frame sql.Row, emit func() error) error {
	m.runs++
	resumed := time.Now()
	defer func() { m.took += time.Since(resumed) }()
	return m.Operator.Run(ctx, frame, func() error {
		m.rows, m.took = m.rows+1, m.took+time.Since(resumed)
		defer func() { resumed = time.Now() }()
		return emit()
	})
}

func (m *measured) Explain() (string, []Operator) {
	text, inputs := m.Operator.Explain()
	if m.runs == 0 {
		return text + " (never run)", inputs
	}
	return fmt.Sprintf("%s (rows=%d, runs=%d, time=%s)", text, m.rows, m.runs, m.took.Round(time.Microsecond)), inputs
}
