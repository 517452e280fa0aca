package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"bulkhead/test/faults/history"
)

// client sends one statement after another to one node.
type client struct {
	*Round
	node   int
	random *rand.Rand
	killed bool // its commits race a KILL QUERY
}

var rowColumns = strings.Join(history.Columns, ", ")

// Traffic starts clients on every node, which each pause about that long between
// statements. stop waits for the statements under way.
func (r *Round) Traffic(ctx context.Context, pause time.Duration) (stop func()) {
	clients := newCrowd(ctx)
	for node := 1; node <= len(r.Nodes); node++ {
		for i, steps := range append([][]step{
			{client.write, client.read, client.read},
			{client.insert, client.transfer},
			{client.count, client.probe, client.probe, client.total},
			{client.poll},
			{client.retag, client.remove, client.restore, client.lookUp, client.lookUp, client.clash},
			{killed(client.insert), killed(client.transfer)},
		}, r.correctionSteps()...) {
			clients.loop(r.client(node, node<<8|i), pause, steps...)
		}
		clients.loop(r.client(node, node<<8|0xff), pause, client.share)
	}
	return clients.stop
}

// AwaitCount waits a minute for Traffic to count the table afresh, since a recovery is timed up to that.
func (r *Round) AwaitCount(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	now := history.Now()
	counted := func(op history.Op) bool {
		return op.Kind == history.Count && op.Outcome == history.OK && op.Start > now
	}
	for !slices.ContainsFunc(r.History().Ops, counted) {
		if !sleep(ctx, 100*time.Millisecond) {
			return errors.New("the table cannot be counted")
		}
	}
	return nil
}

// Watch starts only a client that polls the jobs.
func (r *Round) Watch(ctx context.Context, node int, pause time.Duration) (stop func()) {
	clients := newCrowd(ctx)
	clients.loop(r.client(node, 0), pause, client.poll)
	return clients.stop
}

// Steady starts a point read or an insert at every interval, on the given nodes in turn. It never
// waits for an answer, so a stall counts against every statement that it would have held up.
func (r *Round) Steady(ctx context.Context, interval time.Duration, nodes ...int) (stop func()) {
	clients := newCrowd(ctx)
	clients.Go(func() {
		for i, start := 0, time.Now(); sleep(clients.running, time.Until(start.Add(time.Duration(i)*interval))); i++ {
			clients.Go(func() { clients.take(r.client(nodes[i/2%len(nodes)], i), []step{client.probe, client.insert}[i%2]) })
		}
	})
	return clients.stop
}

type step func(client, context.Context)

// crowd is clients that stop together, each after the statement that it is in.
type crowd struct {
	sync.WaitGroup
	ctx, running context.Context
	cancel       context.CancelFunc
}

func newCrowd(ctx context.Context) *crowd {
	running, cancel := context.WithCancel(ctx)
	return &crowd{ctx: ctx, running: running, cancel: cancel}
}

func (all *crowd) loop(c client, pause time.Duration, steps ...step) {
	all.Go(func() {
		for sleep(all.running, time.Duration(c.random.Int64N(int64(2*pause)))) {
			all.take(c, steps[c.random.IntN(len(steps))])
		}
	})
}

func (all *crowd) take(c client, s step) {
	ctx, cancel := context.WithTimeout(all.ctx, patience)
	defer cancel()
	s(c, ctx)
}

func (all *crowd) stop() {
	all.cancel()
	all.Wait()
}

func (r *Round) client(node, stream int) client {
	return client{Round: r, node: node, random: rand.New(rand.NewPCG(r.Seed, uint64(stream)))}
}

func (c client) ask(ctx context.Context, statement string, args ...any) (table, error) {
	conn, err := c.connect(ctx, c.node)
	if err != nil {
		return table{}, err
	}
	defer conn.Close()
	return c.query(ctx, conn, statement, args...)
}

// write moves an entry of the index that is being built.
func (c client) write(ctx context.Context) {
	op := history.Op{Kind: history.Write, Node: c.node, Key: 1 + c.random.Int64N(registers), Value: fmt.Sprint("written-", c.serial.Add(1))}
	c.record(op, func(*history.Op) error {
		_, err := c.ask(ctx, "UPDATE $db.parcels SET tag = ? WHERE id = ?", op.Value, op.Key)
		return err
	})
}

func (c client) read(ctx context.Context) {
	c.record(history.Op{Kind: history.Read, Node: c.node, Key: 1 + c.random.Int64N(registers)}, func(op *history.Op) error {
		result, err := c.ask(ctx, "SELECT tag FROM $db.parcels WHERE id = ?", op.Key)
		for _, row := range result.rows {
			op.Value += row[0]
		}
		return err
	})
}

func (c client) insert(ctx context.Context) {
	row := c.newRow()
	row[history.Note] = "inserted"
	c.record(history.Op{Kind: history.Insert, Node: c.node, Row: row, Killed: c.killed}, func(*history.Op) error {
		conn, err := c.connect(ctx, c.node)
		if err != nil {
			return err
		}
		defer conn.Close()
		return c.commit(ctx, conn, insertRow, arguments(row)...)
	})
}

var insertRow = "INSERT INTO $db.parcels (" + rowColumns + ") VALUES (?, ?, ?, ?, ?, ?)"

func arguments(row []string) (args []any) {
	for _, field := range row {
		args = append(args, field)
	}
	return args
}

func (c client) transfer(ctx context.Context) {
	accounts, amount := c.random.Perm(history.Accounts), 1+c.random.IntN(100)
	row := []string{fmt.Sprint(c.serial.Add(1)), fmt.Sprint(accounts[0]), fmt.Sprint(accounts[1]), fmt.Sprint(amount)}
	c.record(history.Op{Kind: history.Transfer, Node: c.node, Row: row, Killed: c.killed}, func(*history.Op) error {
		return c.transact(ctx, "BEGIN",
			fmt.Sprintf("UPDATE $db.accounts SET balance = balance - %d WHERE id = %d", amount, accounts[0]),
			fmt.Sprintf("UPDATE $db.accounts SET balance = balance + %d WHERE id = %d", amount, accounts[1]),
			"INSERT INTO $db.transfers VALUES ("+strings.Join(row, ", ")+")")
	})
}

// transact runs the statements of a transaction, and commits it.
func (c client) transact(ctx context.Context, statements ...string) error {
	conn, err := c.connect(ctx, c.node)
	if err != nil {
		return err
	}
	defer conn.Close()
	for _, statement := range statements {
		if _, err := c.query(ctx, conn, statement); err != nil {
			hangUp(conn)
			return errors.Join(errNotSent, err)
		}
	}
	if err = c.commit(ctx, conn, "COMMIT"); err != nil {
		hangUp(conn)
	}
	return err
}

func (c client) total(ctx context.Context) {
	c.record(history.Op{Kind: history.Total, Node: c.node}, func(op *history.Op) error {
		result, err := c.ask(ctx, "SELECT SUM(balance) FROM $db.accounts")
		if err == nil {
			op.Value = result.rows[0][0]
		}
		return err
	})
}

func (c client) count(ctx context.Context) {
	c.record(history.Op{Kind: history.Count, Node: c.node, Counts: map[int]int{}}, func(op *history.Op) error {
		result, err := c.ask(ctx, "SELECT night, COUNT(*) FROM $db.parcels GROUP BY night")
		for _, row := range result.rows {
			op.Counts[number(row[0])] += number(row[1])
		}
		return err
	})
}

// probe looks for an imported row that nobody changes.
func (c client) probe(ctx context.Context) {
	night := []int{BaseNight, RacedNight, RacedNight}[c.random.IntN(3)]
	c.record(history.Op{Kind: history.Probe, Node: c.node, Night: night}, func(op *history.Op) (err error) {
		op.Row, err = c.find(ctx, c.row(night, c.random.IntN(c.Rows)))
		return err
	})
}

// find looks for a row, by its primary key or through an index.
func (c client) find(ctx context.Context, like []string) ([]string, error) {
	column := []int{history.ID, history.Code}[c.random.IntN(2)]
	var key any = like[column]
	if column == history.ID {
		key = number(key.(string))
	}
	result, err := c.ask(ctx, "SELECT "+rowColumns+" FROM $db.parcels WHERE "+history.Columns[column]+" = ?", key)
	return slices.Concat(result.rows...), err
}

func (c client) poll(ctx context.Context) {
	c.record(history.Op{Kind: history.Poll, Node: c.node}, func(op *history.Op) error {
		result, err := c.ask(ctx, showJobs)
		op.Jobs, _ = c.jobsIn(result)
		return err
	})
}

// number reads what the server sent as an integer. Anything else becomes 0, which the checker then finds wrong.
func number(text string) int {
	n, _ := strconv.Atoi(text)
	return n
}
