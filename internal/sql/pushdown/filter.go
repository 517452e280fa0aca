package pushdown

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/table"
	"bulkhead/internal/storage/shard"
)

// Filter picks the records of one index that meet all of its conditions. The index covers their columns.
type Filter struct {
	Table      *schema.Table
	Index      int
	Conditions []Expr
	// Settings is set if a condition reads them.
	Settings *Settings `cbor:",omitempty"`
}

// Encode returns the filter as table.Read takes it.
func (f Filter) Encode() ([]byte, error) { return wire.Marshal(f) }

// Want marks the columns that the conditions read.
func (f Filter) Want() []bool {
	want := make([]bool, len(f.Table.Columns))
	for _, condition := range f.Conditions {
		condition.Mark(want)
	}
	return want
}

// CompileFilter is what a node's store calls for a scan that carries an encoded Filter.
func CompileFilter(encoded []byte) (shard.Keep, []columns.Constraint, error) {
	var f Filter
	if err := wire.UnmarshalStrict(encoded, &f); err != nil {
		return nil, nil, err
	}
	e, err := newEvaluator(context.Background(), f)
	if err != nil {
		return nil, nil, err
	}
	return func(key, value []byte) (bool, error) {
		if err := e.load(key, value); err != nil {
			return false, err
		}
		// The gateway checks the rows again, and reports an error with its proper code.
		matches, err := e.matches()
		return matches || err != nil, nil
	}, e.constraints(), nil
}

// Constraints lets a scan of the filter's index skip pages and records that cannot meet it.
func (f Filter) Constraints(ctx context.Context) ([]columns.Constraint, error) {
	e, err := newEvaluator(ctx, f)
	if err != nil {
		return nil, err
	}
	return e.constraints(), nil
}

// evaluator evaluates expressions over one record at a time, on one goroutine.
type evaluator struct {
	ctx        *sql.Context
	codec      *codec.Table
	index      int
	tests      []sqltype.Test
	tested     []sql.Expression // the conditions that those stand for
	conditions []sql.Expression // those that are not tests
	want       []bool
	stored     []codec.Value
	// boxed lists the columns that expressions read, which are also kept in the engine's form.
	boxed []int
	row   sql.Row
}

func newEvaluator(ctx context.Context, f Filter) (*evaluator, error) {
	session, err := f.Settings.NewContext(ctx)
	if err != nil {
		return nil, err
	}
	width := len(f.Table.Columns)
	e := &evaluator{
		ctx:    session,
		codec:  codec.New(f.Table),
		index:  f.Index,
		want:   f.Want(),
		stored: make([]codec.Value, width),
		row:    make(sql.Row, width),
	}
	for _, condition := range f.Conditions {
		built, err := condition.Build(e.ctx, f.Table)
		if err != nil {
			return nil, err
		}
		if test := sqltype.StoredTest(e.ctx, f.Table, built); test != nil {
			e.tests, e.tested = append(e.tests, test), append(e.tested, built)
		} else {
			e.box(condition)
			e.conditions = append(e.conditions, built)
		}
	}
	return e, nil
}

// constraints lets a scan skip records that would fail a test. Tests come before all other conditions, so skipping
// changes no warning and no error.
func (e *evaluator) constraints() []columns.Constraint {
	return e.codec.Constraints(e.index, sqltype.StoredLimits(e.ctx, e.codec.Schema, e.tested))
}

// box adds the columns that expr reads to boxed.
func (e *evaluator) box(expr Expr) {
	reads := make([]bool, len(e.want))
	expr.Mark(reads)
	for _, position := range e.boxed {
		reads[position] = false
	}
	for position, read := range reads {
		if read {
			e.boxed = append(e.boxed, position)
		}
	}
}

func (e *evaluator) load(key, value []byte) error {
	return table.Decode(e.codec, e.stored, e.index, table.Record{Key: key, Value: value}, e.want)
}

// matches checks the loaded record. If it matches, expressions can be evaluated over e.row.
func (e *evaluator) matches() (bool, error) {
	for _, test := range e.tests {
		if !test(e.stored) {
			return false, nil
		}
	}
	for _, position := range e.boxed {
		e.row[position] = sqltype.Decode(e.codec.Schema.Columns[position].Type, e.stored[position])
	}
	for _, condition := range e.conditions {
		if result, err := sql.EvaluateCondition(e.ctx, condition, e.row); err != nil || !sql.IsTrue(result) {
			return false, err
		}
	}
	return true, nil
}
