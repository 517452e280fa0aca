package executor

import (
	"errors"
	"io"
	"iter"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/session"
)

// EngineTable reads what only the engine has, such as information_schema.
type EngineTable struct {
	Name    string
	Node    sql.Node
	Builder sql.NodeExecBuilder
	// Slots has one for each of the node's columns, or -1 if it is not wanted.
	Slots []int
	// Equal has the text that some columns must equal. The table may pass over other rows.
	Equal map[string]string
}

func (t *EngineTable) Explain() (string, []Operator) { return "Read " + t.Name, nil }

func (t *EngineTable) Run(ctx *sql.Context, frame sql.Row, emit func() error) error {
	ctx = session.WithoutTemporary(ctx)
	rows, err := t.Builder.Build(session.WithEqualities(ctx, t.Equal), t.Node, frame)
	if err != nil {
		return err
	}
	defer rows.Close(ctx) //nolint:errcheck // it only read
	for {
		row, err := rows.Next(ctx)
		if err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection
			return nil
		} else if err != nil {
			return err
		} else if len(row) == 0 && len(t.Slots) > 0 { // which is how the engine's help tables say that they are empty
			continue
		}
		place(frame, t.Slots, row)
		if err := emit(); err != nil {
			return err
		}
	}
}

// place puts a row's values in their slots, but for those whose slot is -1.
func place(frame sql.Row, slots []int, row sql.Row) {
	for i, slot := range slots {
		if slot >= 0 {
			frame[slot] = row[i]
		}
	}
}

// JSONTable reads the rows of a document. Its Slots are as an EngineTable's.
type JSONTable struct {
	Name  string
	Table *sqlexpr.JSONTable
	Slots []int
}

func (t *JSONTable) Explain() (string, []Operator) { return "Read " + t.Name, nil }

func (t *JSONTable) Run(ctx *sql.Context, frame sql.Row, emit func() error) error {
	return t.Table.Each(ctx, frame, func(row sql.Row) error {
		place(frame, t.Slots, row)
		return emit()
	})
}

// Rows runs a plan in a frame of the given width, and gives the engine some of its slots as rows.
func Rows(ctx *sql.Context, plan Operator, width int, slots []int) sql.RowIter {
	r := &rows{}
	r.next, r.stop = iter.Pull(func(yield func(sql.Row) bool) {
		goroutines.Grow()
		frame := make(sql.Row, width)
		r.err = runWhile(ctx, plan, frame, func() (bool, error) { return yield(save(frame, slots)), nil })
		if errors.Is(r.err, io.EOF) { // which would pass for the end of the rows
			r.err = errors.Join(r.err)
		}
	})
	return r
}

type rows struct {
	next func() (sql.Row, bool)
	stop func()
	err  error
}

func (r *rows) Next(*sql.Context) (sql.Row, error) {
	row, ok := r.next()
	if !ok && r.err == nil {
		return nil, io.EOF
	}
	return row, r.err
}

func (r *rows) Close(*sql.Context) error {
	r.stop()
	return nil
}
