package gateway

import (
	"context"

	"github.com/dolthub/go-mysql-server/server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/sql/account"
	"bulkhead/internal/sql/session"
)

// handler follows a connection through its login, and leaves the list of sessions to the engine's handler.
type handler struct {
	mysql.Handler
	gateway  *Gateway
	sessions *server.SessionManager
}

func (h *handler) NewConnection(c *mysql.Conn) {
	c.ConnectionID = h.gateway.number(c.ConnectionID, c)
	// Python's drivers turn autocommit off only if the greeting says that it is on.
	if _, on, _ := sql.SystemVariables.GetGlobal(sql.AutoCommitSessionVar); on != int8(0) {
		c.StatusFlags = mysql.ServerStatusAutocommit
	}
	h.Handler.NewConnection(c)
}

func (h *handler) ConnectionAuthenticated(c *mysql.Conn) error {
	const wantsCompression = 1 << 5
	peer := c.Conn.(*client)
	if peer.flags&wantsCompression != 0 { // the greeting does not offer it, but some drivers would start all the same
		return toMySQL(fault.NotSupported("the compressed protocol"))
	}
	ctx, err := h.startSession(c, "")
	if err != nil {
		return toMySQL(err)
	}
	c.StatusFlags, peer.serve = statusFlags(ctx), newConnection(h, c, ctx).serve
	return nil
}

// startSession ends the session that the connection has, if any, and gives it one in the character set of its login.
func (h *handler) startSession(c *mysql.Conn, database string) (*sql.Context, error) {
	if err := h.sessions.NewSession(context.Background(), c); err != nil {
		return nil, err
	}
	ctx, err := h.sessions.NewContextWithQuery(context.Background(), c, "")
	if err != nil {
		return nil, err
	}
	session.Of(ctx).AccountID = account.ID(c.Conn.(*client).requested.account)
	c.Conn.(*client).owner.Store(ownerOf(ctx))
	ctx.SetCurrentDatabase(database)
	ctx.ProcessList.ConnectionReady(ctx.Session)
	set := sql.CollationID(c.CharacterSet).CharacterSet()
	if c.CharacterSet == 0 || set.Name() == "" || readsAsUTF8(set.Name()) {
		return ctx, nil
	}
	if err := ctx.SetSessionVariable(ctx, "character_set_client", set.Name()); err != nil {
		return nil, err
	}
	return ctx, ctx.SetSessionVariable(ctx, "character_set_results", set.Name())
}

func (h *handler) ConnectionClosed(c *mysql.Conn) {
	logRefusedLogin(c)
	h.Handler.ConnectionClosed(c)
	h.gateway.connections.Delete(c.ConnectionID)
}

// ComInitDB also chooses the database that a login names.
func (h *handler) ComInitDB(c *mysql.Conn, name string) error {
	ctx, err := h.sessions.NewContextWithQuery(context.Background(), c, "")
	if err != nil {
		return toMySQL(err)
	}
	return h.gateway.unlessStopping(toMySQL(session.Peek(ctx, func() error {
		if name != "" {
			if _, err := h.gateway.engine.Analyzer.Catalog.Database(ctx, name); err != nil {
				h.gateway.logDenial(ctx, "USE "+sqlparser.String(sqlparser.NewTableIdent(name)), err)
				return err
			}
		}
		return h.Handler.ComInitDB(c, name)
	})))
}
