package gateway

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/sql/session"
)

// A connection's id starts with its node's, so that KILL finds it from any node, and never meets another of the same number.
const serialBits = 20

func firstConnectionID(node placement.NodeID) uint32 { return uint32(node) << serialBits }

// number gives a new connection an id that no open one has.
func (g *Gateway) number(serial uint32, connection any) uint32 {
	for ; ; serial++ {
		id := firstConnectionID(g.config.Node) | serial%(1<<serialBits)
		if _, taken := g.connections.LoadOrStore(id, connection); !taken {
			return id
		}
	}
}

// owner is the account that a connection has logged in as.
type owner struct{ User, Host, AccountID string }

func ownerOf(ctx *sql.Context) *owner {
	return &owner{ctx.Client().User, ctx.Client().Address, session.Of(ctx).AccountID}
}

type killRequest struct {
	Connection uint32
	Close      bool
	// OnlyOf, if set, gets Denied for another account's connection.
	OnlyOf *owner
}

var kill = wire.Method[killRequest, bool]("gateway.kill")

var errOthersConnection = fault.New(fault.Denied, "the connection is another account's")

// killHere reports whether this node has the connection.
func (g *Gateway) killHere(_ context.Context, r killRequest) (bool, error) {
	conn, ok := g.connections.Load(r.Connection)
	if !ok {
		return false, nil
	}
	if task, is := conn.(taskConnection); is {
		if r.OnlyOf != nil && *r.OnlyOf != task.owner {
			return false, errOthersConnection
		}
		task.cancel()
		return true, nil
	}
	peer := conn.(*mysql.Conn).Conn.(*client)
	if its := peer.owner.Load(); r.OnlyOf != nil && (its == nil || *its != *r.OnlyOf) {
		return false, errOthersConnection
	}
	g.engine.ProcessList.Kill(r.Connection)
	if r.Close {
		peer.left(context.Canceled) // a closed socket would not stop what it has sent ahead
		conn.(*mysql.Conn).Close()
	}
	return true, nil
}

// killer runs KILL on the connection's node. Another account's takes SUPER.
type killer struct {
	sql.NodeExecBuilder
	gateway *Gateway
}

func (k killer) Build(ctx *sql.Context, node sql.Node, row sql.Row) (sql.RowIter, error) {
	n, ok := node.(*plan.Kill)
	if !ok {
		return k.NodeExecBuilder.Build(ctx, node, row)
	}
	config := k.gateway.config
	members, _ := config.Catalog.Map()
	for id, member := range members.Nodes {
		if firstConnectionID(id)>>serialBits != n.ConnID>>serialBits {
			continue
		}
		request := killRequest{n.ConnID, n.Kt == plan.KillType_Connection, ownerOf(ctx)}
		found, err := kill.Call(ctx, config.Client, member.Addr, request)
		if fault.Is(err, fault.Denied) {
			if err = k.gateway.admin.AllowSuper(ctx); err == nil {
				request.OnlyOf = nil
				found, err = kill.Call(ctx, config.Client, member.Addr, request)
			}
		}
		if found || err != nil {
			return sql.RowsToRowIter(sql.Row{types.NewOkResult(0)}), err
		}
	}
	return nil, fault.New(fault.NotFound, "Unknown thread id: %d", n.ConnID).WithCode(mysql.ERNoSuchThread)
}
