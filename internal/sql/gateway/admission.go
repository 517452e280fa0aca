package gateway

import (
	"errors"
	"runtime"
	"runtime/metrics"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/admission"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// queues are what a node's clients wait at. Each class of work has its own, so that none starves another.
type queues struct {
	statements, batches *admission.Queue
	// patterns are the imports with a wildcard. A night is one of those, and must not be refused for a flood of single files.
	patterns *admission.Queue
}

// newQueues takes a function that reports whether the metas are out of reach.
func newQueues(cutOff func() bool) queues {
	// Enough must run at once to share each sync and each load. More would only fill the memory, and slow each other.
	const statementsPerCore, batchesPerCore, leastBatches = 128, 16, 64
	cores := runtime.GOMAXPROCS(0)
	statements := admission.Config{
		Name: "statements", Turns: statementsPerCore * cores,
		Patience: 4 * time.Second, Longest: 8 * time.Second, Target: 250 * time.Millisecond,
		Grace: time.Second, Quiet: time.Second, LongestTurn: 5 * time.Second,
	}
	statements.AllWait = func(age time.Duration) bool { return cutOff() || age < statements.LongestTurn && processorsAreBusy() }
	batches := admission.Config{
		Name: "batches", Turns: max(batchesPerCore*cores, leastBatches),
		Patience: 6 * time.Second, Longest: time.Minute, Target: time.Second,
		Grace: 2 * time.Second, Quiet: 5 * time.Second, LongestTurn: 20 * time.Second,
	}
	if testhook.On("few-turns") {
		statements.Turns, batches.Turns = 2, 1
	}
	patterns := batches
	patterns.Name = "patterns"
	return queues{admission.NewQueue(statements), admission.NewQueue(batches), admission.NewQueue(patterns)}
}

func processorsAreBusy() bool {
	const perCore = 4
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(runnable)
	return int(runnable[0].Value.Uint64()) > perCore*runtime.GOMAXPROCS(0)
}

// Queues returns those at which clients wait.
func (g *Gateway) Queues() []*admission.Queue {
	return []*admission.Queue{g.queues.statements, g.queues.batches, g.queues.patterns}
}

// queueFor goes by a statement's first words, since a refusal must cost far less than the statement. It returns nil for
// one that moves no rows. So an operator can always look and act, and a driver can always set its session up.
func (c *connection) queueFor(text string) (*admission.Queue, admission.Standing) {
	queues := c.gateway.queues
	switch sqltext.FirstWord(text) {
	case "select":
		if hasFrom(text) {
			return queues.statements, admission.New
		}
	case "execute":
		if p := session.Of(c.session).Prepared.Find(executedName(text)); p != nil {
			return c.queueFor(p.Text) // which is no EXECUTE
		}
		return queues.statements, admission.New
	case "insert", "replace", "update", "delete", "with", "table", "(":
		return queues.statements, admission.New
	case "commit":
		return queues.statements, admission.Urgent
	case "load":
		return queues.batches, admission.New
	case "import", "send":
		// Files that were sent have their place in the table's queue, and others may wait for that. An import that
		// waits for earlier ones there must get its place now, and the limit on jobs bounds those.
		if c.files.HoldsAny() || sqltext.ImportsInOrder(text) {
			return queues.batches, admission.Urgent
		} else if strings.Contains(text, "*") {
			return queues.patterns, admission.New
		}
		return queues.batches, admission.New
	}
	return nil, admission.New
}

// executedName returns the name after EXECUTE, as a session keeps it.
func executedName(text string) string {
	follows := false
	for t := range sqltext.StatementTokens(text, sqlparser.ParserOptions{}) {
		if follows && t.Kind != sqltext.CommentToken {
			return strings.ToLower(strings.Trim(t.Text, "`"))
		}
		follows = follows || t.Is("execute")
	}
	return ""
}

func hasFrom(text string) bool {
	for t := range sqltext.StatementTokens(text, sqlparser.ParserOptions{}) {
		if t.Is("from") {
			return true
		}
	}
	return false
}

// inTurn is withRoom for a statement that is to run. isRest says that it follows another of the same command.
// Its client might send all of that again after a refusal.
func (c *connection) inTurn(text string, isRest bool, run func(*sql.Context) error) error {
	session.Of(c.session).Arrive(c.earliest, c.latest)
	defer session.Of(c.session).Depart()
	return c.withRoom(text, func(ctx *sql.Context) error {
		c.hasBegun = c.hasBegun && session.Of(ctx).InTransaction() || session.Of(ctx).HasUsedTable() // as a SET can, with no turn
		queue, standing := c.queueFor(text)
		if queue == nil {
			return run(ctx)
		} else if standing == admission.New && (isRest || c.hasBegun || session.Restores(ctx)) {
			standing = admission.Begun
		}
		turn, err := queue.Enter(standing)
		if err != nil {
			return err
		}
		defer func() { turn.End(c.alive.Err() != nil) }()
		defer c.files.LeaveLine()
		if err := c.await(ctx, text, turn); err != nil {
			return err
		}
		c.hasBegun = true
		ctx.Context = turn.With(ctx.Context)
		err = run(ctx)
		if told, ok := errors.AsType[*mysql.SQLError](err); ok && told.State == fault.StateOverloaded {
			queue.CountRefusal()
		}
		return err
	})
}

// await lists a statement as a process while it is in line, so that KILL reaches it.
func (c *connection) await(ctx *sql.Context, text string, turn *admission.Turn) error {
	if !turn.MustWait() {
		return nil
	}
	listed, err := ctx.ProcessList.BeginQuery(ctx, text)
	if err != nil {
		return err
	}
	defer ctx.ProcessList.EndQuery(listed)
	defer c.watch(c.gone)()
	account := session.Of(ctx).Account()
	account.SetIdle(true)
	defer account.SetIdle(false)
	if !c.files.EnterLine(statement.NewCall(listed, c.gateway.engine.Analyzer.Catalog), text) && sqltext.MayOverwrite(text) {
		session.Of(ctx).DrawLineEarly(listed)
	}
	return turn.Await(listed)
}
