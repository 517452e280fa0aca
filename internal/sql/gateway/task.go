package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/sql/session"
)

// taskConnection stands for a standing task's session among the connections.
type taskConnection struct {
	owner  owner
	cancel context.CancelFunc
}

// runForTask runs a statement as a task's creator, in a session that ends with it. Without parsed, text is the user's own statement.
func (g *Gateway) runForTask(parent context.Context, t tasks.Task, text string, parsed sqlparser.Statement) error {
	parent, cancel := context.WithCancel(parent)
	defer cancel()
	id := g.number(rand.Uint32(), taskConnection{owner{t.Creator.User, t.Creator.Address, t.Creator.AccountID}, cancel})
	defer g.connections.Delete(id)
	base := sql.NewBaseSessionWithClientServer("", sql.Client{User: t.Creator.User, Address: t.Creator.Address}, id)
	const beyondClients = 1 << 63 // whose statements the engine numbers from 1
	ctx := sql.NewContext(parent, sql.WithSession(g.NewSession(base)), sql.WithQuery(text), sql.WithPid(beyondClients|uint64(id)),
		sql.WithMemoryManager(g.engine.MemoryManager))
	defer session.Of(ctx).SessionEnd()
	if err := session.WorkFor(ctx, t); err != nil {
		return err
	} else if parsed != nil {
		return g.runToEnd(ctx, Statement{Text: text, Parsed: parsed})
	}
	err := g.runUsersStatement(ctx, t.String(), text)
	sent, failed := errors.AsType[*mysql.SQLError](toMySQL(err))
	switch kind := fault.Denied; {
	case !failed:
		return nil
	case g.cutShort(sent):
		return fault.Undecided(errors.New("this node is stopping"))
	case !slices.Contains(denials, sent.Num):
		kind = fault.From(sql.UnwrapError(err)).Kind
		fallthrough
	default:
		return fault.New(kind, "%s", sent.Message).WithCode(sent.Num)
	}
}

// runUsersStatement lists and logs it as a client's.
func (g *Gateway) runUsersStatement(ctx *sql.Context, from, text string) (err error) {
	done, err := g.makeRoom(ctx, text, 0)
	if err != nil {
		return err
	}
	defer done()
	ctx.ProcessList = g.engine.ProcessList
	ctx.ProcessList.AddConnection(ctx.ID(), from)
	defer ctx.ProcessList.RemoveConnection(ctx.ID())
	ctx.ProcessList.ConnectionReady(ctx.Session)
	if ctx, err = ctx.ProcessList.BeginQuery(ctx, text); err != nil {
		return err
	}
	defer ctx.ProcessList.EndQuery(ctx)
	stmt, _, err := g.Parse(ctx, text, false)
	if err == nil {
		stmt, err = g.Resolve(ctx, stmt)
	}
	if err != nil {
		return err
	}
	ended := g.logStatement(ctx, stmt, func() string { return from })
	defer func() { ended(err) }()
	return g.runToEnd(ctx.WithContext(stmt.passage().With(ctx.Context)), stmt)
}

func (g *Gateway) runToEnd(ctx *sql.Context, stmt Statement) error {
	_, rows, err := g.Run(ctx, stmt)
	if err != nil {
		return err
	}
	defer rows.Close(ctx) //nolint:errcheck // rows that are read to their end have reported it
	outcome, err := outcomeOf(ctx, rows)
	ctx.GetLastQueryInfo().RowCount.Store(int64(outcome.RowsAffected))
	return err
}
