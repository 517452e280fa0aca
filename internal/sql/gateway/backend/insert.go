package backend

import (
	"cmp"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"bulkhead/internal/data/codec"
)

// insertBatch is how many rows share one read for uniqueness, and one request for AUTO_INCREMENT values.
const insertBatch = 1024

// insertSource stands between an INSERT and its rows. It takes them in batches, converts
// them strictly, numbers them, and reads ahead the keys that they will be checked against.
type insertSource struct {
	// Node is the source as planned, in which the engine looks for defaults and AUTO_INCREMENT.
	sql.Node
	builder sql.NodeExecBuilder
	table   *Table
	ignore  bool
}

var _ sql.ExecSourceRel = insertSource{}

func (s insertSource) Children() []sql.Node { return []sql.Node{s.Node} }

func (s insertSource) RowIter(ctx *sql.Context, row sql.Row) (sql.RowIter, error) {
	unnumbered, _, err := transform.OneNodeExprsWithNode(ctx, s.Node,
		func(_ *sql.Context, _ sql.Node, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if auto, ok := e.(*expression.AutoIncrement); ok {
				return auto.Child, transform.NewTree, nil
			}
			return e, transform.SameTree, nil
		})
	if err != nil {
		return nil, err
	}
	rows, err := s.builder.Build(ctx, unnumbered, row)
	if err != nil {
		return nil, err
	}
	iter := &insertIter{RowIter: rows, table: s.table}
	for ordinal := range s.table.columns {
		iter.columns = append(iter.columns, s.table.assigner(ordinal, s.ignore))
	}
	return iter, nil
}

type insertIter struct {
	sql.RowIter
	table   *Table
	columns []assigner
	ready   []sql.Row
	done    bool
	// failure follows the ready rows. INSERT IGNORE may go on after it.
	failure error
}

func (i *insertIter) Next(ctx *sql.Context) (sql.Row, error) {
	if len(i.ready) == 0 && !i.done && i.failure == nil {
		if err := i.fill(ctx); err != nil {
			return nil, err
		}
	}
	if len(i.ready) == 0 {
		err := cmp.Or(i.failure, io.EOF)
		i.failure = nil
		return nil, err
	}
	row := i.ready[0]
	i.ready = i.ready[1:]
	return row, nil
}

func (i *insertIter) fill(ctx *sql.Context) error {
	t := i.table
	for len(i.ready) < insertBatch {
		row, err := i.RowIter.Next(ctx)
		if i.done = err == io.EOF; i.done { //nolint:errorlint // a wrapped EOF is a broken connection
			break
		} else if err != nil {
			i.failure = err
			break
		}
		row = slices.Clone(row[len(row)-len(t.columns):])
		for ordinal := range row {
			if row[ordinal], err = i.columns[ordinal].assign(ctx, row[ordinal]); err != nil {
				return err
			}
		}
		i.ready = append(i.ready, row)
	}
	edits, err := t.edits(ctx)
	if err != nil {
		return err
	}
	if err := i.number(ctx, edits); err != nil {
		return err
	}
	encoded := make([][]codec.Value, 0, len(i.ready))
	for _, row := range i.ready {
		// Under IGNORE the engine has yet to adjust some values. Those rows are checked singly.
		if values, err := t.encodeRow(ctx, row); err == nil {
			encoded = append(encoded, values)
		}
	}
	return edits.Expect(ctx, encoded)
}

// number fills in AUTO_INCREMENT values. Each passes all that come before it, given ones too.
func (i *insertIter) number(ctx *sql.Context, edits *edits) error {
	t := i.table
	position, ok := t.stored.AutoIncrementColumn()
	if !ok {
		return nil
	}
	ordinal, keepZero := slices.Index(t.positions, position), sql.LoadSqlMode(ctx).ModeEnabled(sql.NoAutoValueOnZero)
	clear(edits.generated)
	var above uint64
	var waiting []sql.Row
	reserve := func() error {
		first, err := t.reserveIDs(ctx, uint64(len(waiting)), above)
		for n := 0; err == nil && n < len(waiting); n++ {
			waiting[n][ordinal], err = t.assigner(ordinal, false).assign(ctx, first+uint64(n))
			edits.generated[int64(first)+int64(n)] = true
		}
		above, waiting = 0, nil
		return err
	}
	for _, row := range i.ready {
		given, err := t.encode(ctx, position, row[ordinal])
		if err != nil || given.Null || (given.Int == 0 && !keepZero) {
			waiting = append(waiting, row)
			continue
		}
		if len(waiting) > 0 {
			if err := reserve(); err != nil {
				return err
			}
		}
		above = max(above, t.idOf(position, given))
	}
	if len(waiting) == 0 && above == 0 {
		return nil
	}
	return reserve()
}
