package gateway

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/dolthub/go-mysql-server/server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/fault"
	"bulkhead/internal/gateway/session"
)

// handler answers the protocol's commands. It leaves connections and the spooling
// of rows to the engine's handler, and has Gateway.Run execute the statements.
type handler struct {
	mysql.Handler
	spooler  mysql.ExtendedHandler
	gateway  *Gateway
	sessions *server.SessionManager
}

func (h *handler) ComQuery(ctx context.Context, c *mysql.Conn, text string, send mysql.ResultSpoolFn) error {
	_, err := h.query(ctx, c, text, false, send)
	return err
}

func (h *handler) ComMultiQuery(ctx context.Context, c *mysql.Conn, text string, send mysql.ResultSpoolFn) (string, error) {
	return h.query(ctx, c, text, true, send)
}

func (h *handler) query(ctx context.Context, c *mysql.Conn, text string, multi bool, send mysql.ResultSpoolFn) (string, error) {
	sqlCtx, err := h.sessions.NewContextWithQuery(ctx, c, text)
	if err != nil {
		return "", toMySQL(err)
	}
	stmt, rest, err := h.gateway.Parse(sqlCtx, text, multi)
	if err != nil {
		return "", toMySQL(err)
	}
	err = h.execute(sqlCtx, c, stmt, func(r *sqltypes.Result) error { return send(r, rest != "") })
	if err != nil {
		return "", err // MySQL runs nothing after a failed statement
	}
	return rest, nil
}

func (h *handler) ComStmtExecute(ctx context.Context, c *mysql.Conn, prepared *mysql.PrepareData, send func(*sqltypes.Result) error) error {
	sqlCtx, err := h.sessions.NewContextWithQuery(ctx, c, prepared.PrepareStmt)
	if err != nil {
		return toMySQL(err)
	}
	stmt := Statement{Text: sql.RemoveSpaceAndDelimiter(prepared.PrepareStmt, ';'), Bindings: map[string]sqlparser.Expr{}}
	stmt.Parsed, _ = sqlCtx.GetPreparedQuery(stmt.Text)
	if stmt.Parsed == nil {
		return mysql.NewSQLError(erUnknownStatement, "", "unknown prepared statement")
	}
	for name, variable := range prepared.BindVars {
		value, err := sqltypes.BindVariableToValue(variable)
		if err == nil {
			stmt.Bindings[name], err = sqlparser.ExprFromValue(value)
		}
		if err != nil {
			return toMySQL(err)
		}
	}
	return h.execute(sqlCtx, c, stmt, send)
}

func (h *handler) execute(ctx *sql.Context, c *mysql.Conn, stmt Statement, send func(*sqltypes.Result) error) error {
	started := time.Now()
	node := &statementNode{gateway: h.gateway, statement: stmt}
	err := h.spooler.ComExecuteBound(ctx.Context, c, stmt.Text, node, func(r *sqltypes.Result, _ bool) error {
		if node.closed { // else the last rows are still being read, on another goroutine
			setStatus(ctx, c)
		}
		r.Info = "" // the protocol library sends it with a wrong length
		return send(r)
	})
	if node.rows != nil {
		node.restoreCounts(ctx)
	}
	setStatus(ctx, c)
	if observe := h.gateway.config.Observe; observe != nil {
		observe(time.Since(started), err)
	}
	return err
}

func setStatus(ctx *sql.Context, c *mysql.Conn) {
	c.StatusFlags &^= mysql.ServerInTransaction
	if session.Of(ctx).InTransaction() {
		c.StatusFlags |= mysql.ServerInTransaction
	}
}

func (h *handler) ComPrepare(ctx context.Context, c *mysql.Conn, text string, prepared *mysql.PrepareData) (fields []*query.Field, err error) {
	err = h.peek(ctx, c, func(sqlCtx *sql.Context) error {
		if fields, err = h.Handler.ComPrepare(ctx, c, text, prepared); err != nil {
			// The engine's handler has dropped the error's kind, so meet the error again.
			if _, cause := h.gateway.engine.PrepareQuery(sqlCtx, text); cause != nil {
				return cause
			}
		}
		return err
	})
	return fields, err
}

func (h *handler) ComInitDB(c *mysql.Conn, name string) error {
	return h.peek(context.Background(), c, func(ctx *sql.Context) error {
		if name != "" {
			if _, err := h.gateway.engine.Analyzer.Catalog.Database(ctx, name); err != nil {
				return err
			}
		}
		return h.Handler.ComInitDB(c, name)
	})
}

func (h *handler) ComResetConnection(c *mysql.Conn) error {
	if err := h.Handler.ComResetConnection(c); err != nil {
		return toMySQL(err)
	}
	// The new session has looked its database up, which took a snapshot.
	ctx, err := h.sessions.NewContextWithQuery(context.Background(), c, "")
	if err == nil {
		session.Of(ctx).Rollback()
	}
	return toMySQL(err)
}

func (h *handler) peek(ctx context.Context, c *mysql.Conn, look func(*sql.Context) error) error {
	sqlCtx, err := h.sessions.NewContextWithQuery(ctx, c, "")
	if err != nil {
		return toMySQL(err)
	}
	return toMySQL(session.Peek(sqlCtx, func() error { return look(sqlCtx) }))
}

// Parse reads one statement, and with multi returns the text that follows it.
func (g *Gateway) Parse(ctx *sql.Context, text string, multi bool) (stmt Statement, rest string, err error) {
	stmt.Parsed, stmt.Text, rest, err = g.engine.Parser.ParseWithOptions(ctx, text, ';', multi, sql.LoadSqlMode(ctx).ParserOptions())
	if errors.Is(err, sqlparser.ErrEmpty) {
		return Statement{Text: stmt.Text}, rest, nil
	}
	if _, classified := errors.AsType[*fault.Error](err); err != nil && !classified {
		err = sql.ErrSyntaxError.New(err.Error())
	}
	return stmt, rest, err
}

// statementNode is the plan that the engine's handler is given for every statement.
// That handler would send most errors as 1105, so they are mapped before it sees them.
type statementNode struct {
	gateway   *Gateway
	statement Statement
	schema    sql.Schema
	rows      sql.RowIter
	closed    bool
	// The engine overwrites ROW_COUNT() and FOUND_ROWS() as if this node were a SELECT.
	rowCount, foundRows int64
}

var _ sql.ExecSourceRel = (*statementNode)(nil)

func (n *statementNode) Resolved() bool                 { return true }
func (n *statementNode) String() string                 { return "Statement" }
func (n *statementNode) Schema(*sql.Context) sql.Schema { return n.schema }
func (n *statementNode) Children() []sql.Node           { return nil }
func (n *statementNode) IsReadOnly() bool               { return false }

func (n *statementNode) WithChildren(*sql.Context, ...sql.Node) (sql.Node, error) { return n, nil }

func (n *statementNode) RowIter(ctx *sql.Context, _ sql.Row) (_ sql.RowIter, err error) {
	if n.schema, n.rows, err = n.gateway.Run(ctx, n.statement); err != nil {
		return nil, toMySQL(err)
	}
	return n, nil
}

func (n *statementNode) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := n.rows.Next(ctx)
	if err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection, not the end of the rows
		return nil, err
	}
	return row, toMySQL(err)
}

func (n *statementNode) Close(ctx *sql.Context) error {
	err := n.rows.Close(ctx)
	info := ctx.GetLastQueryInfo()
	n.closed, n.rowCount, n.foundRows = true, info.RowCount.Load(), info.FoundRows.Load()
	return toMySQL(err)
}

func (n *statementNode) restoreCounts(ctx *sql.Context) {
	if !n.closed {
		_ = n.Close(ctx) // the statement has failed already
	}
	ctx.GetLastQueryInfo().RowCount.Store(n.rowCount)
	ctx.GetLastQueryInfo().FoundRows.Store(n.foundRows)
}
