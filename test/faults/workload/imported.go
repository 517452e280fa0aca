package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"bulkhead/test/faults/history"
)

// purge deletes most of the edited night. Once that is collected, what is left of its files is rewritten.
func (r *Round) purge(ctx context.Context) error {
	first := history.EditedNight * idsPerNight
	_, err := r.insist(ctx, "DELETE FROM $db.parcels WHERE id BETWEEN ? AND ?"+r.neverAJob(), first+history.KeptRows, first+editedRows)
	return err
}

// edit records a statement about one of the imported rows that clients change. The row comes with a new tag.
func (c client) edit(kind history.Kind, do func(op *history.Op, row []string) error) {
	row := c.row(history.EditedNight, c.random.IntN(history.EditedRows))
	row[history.Tag] = fmt.Sprint("edited-", c.serial.Add(1))
	op := history.Op{Kind: kind, Node: c.node, Key: int64(number(row[history.ID])), Value: row[history.Tag]}
	c.record(op, func(op *history.Op) error { return do(op, row) })
}

func (c client) retag(ctx context.Context) {
	c.edit(history.Retag, func(op *history.Op, _ []string) (err error) {
		op.Changed, err = c.change(ctx, "UPDATE "+c.Database+".parcels SET tag = ? WHERE id = ?", op.Value, op.Key)
		return err
	})
}

func (c client) remove(ctx context.Context) {
	c.edit(history.Delete, func(op *history.Op, row []string) (err error) {
		op.Changed, err = c.change(ctx, "DELETE FROM "+c.Database+".parcels WHERE code = ?"+c.neverAJob(), row[history.Code])
		return err
	})
}

func (c client) restore(ctx context.Context) {
	c.edit(history.Restore, c.inserting(ctx))
}

func (c client) lookUp(ctx context.Context) {
	c.edit(history.LookUp, c.finding(ctx))
}

func (c client) inserting(ctx context.Context) func(*history.Op, []string) error {
	return func(_ *history.Op, row []string) error {
		_, err := c.ask(ctx, insertRow, arguments(row)...)
		return err
	}
}

func (c client) finding(ctx context.Context) func(*history.Op, []string) error {
	return func(op *history.Op, row []string) (err error) {
		op.Row, err = c.find(ctx, row)
		return err
	}
}

func (c client) change(ctx context.Context, statement string, args ...any) (rows int64, err error) {
	conn, err := c.connect(ctx, c.node)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	result, err := conn.ExecContext(ctx, statement, args...)
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}

// clash inserts a row with one key of a row that is known to be imported.
func (c client) clash(ctx context.Context) {
	night, columns := BaseNight, []int{history.ID, history.Code}
	if c.Job(RacedNight).State == history.Succeeded {
		night = []int{BaseNight, RacedNight}[c.random.IntN(2)]
	}
	if c.Job(IndexBuild).State == history.Succeeded {
		columns = append(columns, history.Tag)
	}
	row, column := c.newRow(), columns[c.random.IntN(len(columns))]
	row[column] = c.row(night, c.random.IntN(c.Rows))[column]
	c.record(history.Op{Kind: history.Clash, Node: c.node, Row: row, Value: row[column]}, func(*history.Op) error {
		_, err := c.ask(ctx, insertRow, arguments(row)...)
		return err
	})
}

// share lets two rows have one tag inside a transaction that, in the end, changes nothing. So it can fail no build.
func (c client) share(ctx context.Context) {
	first, second := c.row(BaseNight, c.random.IntN(c.Rows)), c.newRow()
	second[history.Tag] = first[history.Tag]
	level := []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}[c.random.IntN(3)]
	values := func(row []string) string {
		return "INTO $db.parcels (" + rowColumns + ") VALUES ('" + strings.Join(row, "', '") + "')"
	}
	c.record(history.Op{Kind: history.Share, Node: c.node, Row: second}, func(*history.Op) error {
		return c.transact(ctx, "SET TRANSACTION ISOLATION LEVEL "+level, "BEGIN",
			"INSERT "+values(second), "REPLACE "+values(first), "DELETE FROM $db.parcels WHERE id = "+second[history.ID]+c.neverAJob())
	})
}

// contest imports a night while an insert wants one of its codes.
func (r *Round) contest(ctx context.Context) error {
	var inserter sync.WaitGroup
	defer inserter.Wait()
	inserter.Go(func() {
		random := rand.New(rand.NewPCG(r.Seed, history.ContestedNight))
		row := r.newRow()
		row[history.Code] = r.row(history.ContestedNight, random.IntN(smallRows))[history.Code]
		// The last small import shows how long this one may take.
		sleep(ctx, time.Duration(random.Float64()*float64(r.lastImportTook())))
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		c := r.client(1+random.IntN(len(r.Nodes)), 0)
		c.record(history.Op{Kind: history.Insert, Node: c.node, Night: history.ContestedNight, Row: row}, func(*history.Op) error {
			_, err := c.ask(ctx, insertRow, arguments(row)...)
			return err
		})
	})
	return r.Load(ctx, history.ContestedNight)
}

func (r *Round) lastImportTook() (took time.Duration) {
	for _, op := range r.History().Ops {
		if op.Kind == history.Import {
			took = op.End.Sub(op.Start)
		}
	}
	return took
}
