package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"bulkhead/test/faults/check"
	"bulkhead/test/faults/history"
)

const (
	// QueueWithin is how long, beside faults, a statement gets to show in the queue before the next is sent anyway.
	QueueWithin = 2 * time.Second
	batchIndex  = "by_tag"
)

// beginSwap loads the two tables, and writes two more batches.
func (r *Round) beginSwap(ctx context.Context) (err error) {
	for batch := 1; batch < len(r.batches); batch++ {
		if r.batches[batch], err = r.writeBatch(ctx, batch); err != nil {
			return err
		}
	}
	return errors.Join(r.loadAside(ctx, history.Live, r.batches[1]), r.loadAside(ctx, history.Staging, r.batches[2]))
}

// QueueSwap sends an import into a small table, and behind it a swap of that table's name with another's, a second
// import, an index build and a TRUNCATE of the other name. Each is sent once, when the one before it shows in
// the queue or has had so long to. They queue for as long as something holds the first import back.
// wait returns when all have been answered and both tables have been read again.
func (r *Round) QueueSwap(ctx context.Context, queueWithin time.Duration) (wait func() error) {
	readers, c := newCrowd(ctx), r.client(0, 1<<16)
	for node := 1; node <= len(r.Nodes); node++ {
		readers.loop(r.client(node, 1<<16|node), 40*time.Millisecond, client.peek)
	}
	var (
		senders sync.WaitGroup
		behind  bool
	)
	for i, next := range []struct {
		op        history.Op
		statement string
	}{
		{history.Op{Kind: history.AddBatch, Table: history.Live, Key: 3}, "IMPORT INTO $db.live FROM " + r.batches[3]},
		{history.Op{Kind: history.Swap}, "RENAME TABLE $db.live TO $db.between_names, $db.staging TO $db.live, $db.between_names TO $db.staging"},
		{history.Op{Kind: history.AddBatch, Table: history.Live, Key: 4}, "IMPORT INTO $db.live FROM " + r.batches[4]},
		{history.Op{Kind: history.AddIndex, Table: history.Live}, "CREATE UNIQUE INDEX " + batchIndex + " ON $db.live (tag)"},
		{history.Op{Kind: history.Truncate, Table: history.Staging}, "TRUNCATE TABLE $db.staging"},
	} {
		next.op.Node, next.op.Behind = 1+c.random.IntN(len(r.Nodes)), behind
		answered := make(chan struct{})
		senders.Go(func() {
			defer close(answered)
			ctx, cancel := context.WithTimeout(ctx, 2*check.EndWithin)
			defer cancel()
			r.record(next.op, func(*history.Op) error {
				_, err := r.client(next.op.Node, 0).ask(ctx, next.statement)
				return err
			})
		})
		if queue := r.awaitQueue(ctx, min(i, 3), queueWithin, answered); next.op.Kind == history.Swap {
			behind = strings.Contains(queue, "RENAME")
		}
	}
	return func() error {
		senders.Wait()
		readers.stop()
		return r.peekAtBoth(ctx)
	}
}

func (r *Round) writeBatch(ctx context.Context, batch int) (source string, err error) {
	rows := make([][]string, history.BatchRows)
	for i := range rows {
		rows[i] = r.row(batch, i)
	}
	pattern, err := r.writeFiles(ctx, "batch-"+strconv.Itoa(batch), rows, 2)
	return "'" + pattern + "'", err
}

// awaitQueue waits until the live table has a holder and so many waiters, and returns the waiters' rows.
func (r *Round) awaitQueue(ctx context.Context, waiters int, within time.Duration, answered <-chan struct{}) string {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	statement := "SHOW IMPORT QUEUE"
	if waiters == 0 {
		statement = showJobs + " AND state = 'running' AND phase IN ('encode', 'build', 'verify', 'publish')"
	}
	for {
		queue, _ := r.query(ctx, r.Nodes[r.anyNode()-1], statement) // an error is an empty queue
		rows := slices.DeleteFunc(queue.rows, func(row []string) bool {
			return queue.field(row, "database_name") != r.Database || queue.field(row, "table_name") != history.Live
		})
		if len(rows) >= max(waiters, 1) {
			return fmt.Sprint(rows)
		}
		select {
		case <-answered:
			return ""
		case <-ctx.Done():
			return ""
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func (c client) peek(ctx context.Context) {
	c.peekAt([]history.Kind{history.Peek, history.Peek, history.PeekIndex}[c.random.IntN(3)], []string{history.Live, history.Staging}[c.random.IntN(2)],
		func(statement string) (table, error) { return c.ask(ctx, statement) })
}

func (r *Round) peekAtBoth(ctx context.Context) error {
	for _, name := range []string{history.Live, history.Staging} {
		for _, kind := range []history.Kind{history.Peek, history.PeekIndex} {
			if op := r.client(0, 0).peekAt(kind, name, func(statement string) (table, error) { return r.insist(ctx, statement) }); op.Outcome != history.OK {
				return fmt.Errorf("%s cannot be read: %s", name, op.Error)
			}
		}
	}
	return nil
}

func (c client) peekAt(kind history.Kind, name string, ask func(string) (table, error)) history.Op {
	return c.record(history.Op{Kind: kind, Node: c.node, Table: name, Counts: map[int]int{}}, func(op *history.Op) error {
		if kind == history.PeekIndex {
			result, err := ask("SHOW CREATE TABLE $db." + name)
			op.Changed = int64(strings.Count(fmt.Sprint(result.rows), batchIndex))
			return err
		}
		result, err := ask("SELECT night, COUNT(*) FROM $db." + name + " GROUP BY night")
		for _, row := range result.rows {
			op.Counts[number(row[0])] += number(row[1])
		}
		return err
	})
}
