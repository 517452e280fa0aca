package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/sql/admin"
	"bulkhead/internal/sql/gateway/protocol"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/storage/txn"
)

// connection answers a client's commands, one after the other. Nothing else uses its session.
type connection struct {
	*packets
	*handler
	conn *mysql.Conn
	// session is for what is asked between statements.
	session *sql.Context
	// alive and left are the client's.
	alive context.Context
	left  context.CancelCauseFunc
	// handles are the statements of the binary protocol.
	handles    map[uint32]*handle
	lastHandle uint32
	// sentAhead is the bytes that they hold for their next executions.
	sentAhead int
	cursors   int
	points    points
	// command is the memory of the command at hand, and of what was sent ahead.
	command commandRoom
	// files are those that the client has sent for an import to come.
	files *admin.Client
	// unwatch ends the watch over the client that lasts while a statement runs.
	unwatch func()
	// hasBegun says that a statement of the open transaction has had its turn.
	hasBegun bool
	// The command at hand came between earliest and latest.
	earliest, latest time.Time
}

func newConnection(h *handler, conn *mysql.Conn, ctx *sql.Context) *connection {
	peer := conn.Conn.(*client)
	c := &connection{handler: h, conn: conn, session: ctx, alive: peer.alive, left: peer.left, handles: map[uint32]*handle{}}
	c.files, c.alive = h.gateway.admin.WithClient(c.alive, c.readFile)
	// Other statements have their turn at the memory while a slow client is waited for.
	c.packets = newPackets(peer, func(waiting bool) { session.Of(c.session).Account().SetIdle(waiting) })
	return c
}

// serve returns when the connection is to end. What a client has sent ahead of leaving is not run, since the statement before it may have been cut short.
func (c *connection) serve() {
	defer c.endSession()
	defer c.closeHandles()
	defer c.command.release(0)
	defer c.files.Release()
	var unanswered error // the refusal of a command that has no reply
	c.peer.arrivals.Skip()
	for c.alive.Err() == nil && !session.Of(c.session).Released {
		command, err := c.readCommand(c.admitCommand, session.WaitTimeout(c.session))
		if command == nil || command[0] == mysql.ComQuit {
			return
		}
		c.earliest, c.latest = c.peer.arrivals.Next(c.peer.hasReadAhead())
		c.patience, err = writeTimeout(c.session), cmp.Or(unanswered, err)
		switch {
		case err == nil:
			c.sendError(c.answer(command[0], command[1:]))
		case command[0] == mysql.ComStmtSendLongData || command[0] == mysql.ComStmtClose:
			unanswered = err
		default:
			if c.sendError(err); unanswered != nil || c.sentAhead > 0 || mayEndTransaction(command) || c.asMySQL(err).Num == mysql.ERNetPacketTooLarge {
				c.left(err)
			}
		}
		c.command.release(c.sentAhead)
		c.peer.arrivals.Answered()
		if c.flush() != nil {
			return
		}
	}
}

// endSession may wait for the metas. The engine would end the session under a lock that every login needs.
func (c *connection) endSession() { session.Of(c.session).SessionEnd() }

// mayEndTransaction takes the start of a command that was refused unread. Such a COMMIT or ROLLBACK must not leave its transaction open.
func mayEndTransaction(start []byte) bool {
	return start[0] == mysql.ComQuery && slices.Contains([]string{"", "commit", "rollback"}, sqltext.FirstWord(string(start[1:])))
}

func writeTimeout(ctx *sql.Context) time.Duration {
	seconds, _ := ctx.GetSessionVariable(ctx, "net_write_timeout") // the engine defines it
	return time.Duration(min(seconds.(int64), math.MaxInt32)) * time.Second
}

// answer sends a command's reply, or returns the error that is to end it.
func (c *connection) answer(kind byte, body []byte) (err error) {
	switch kind {
	case mysql.ComQuery:
		text := string(body)
		return c.restoreInParts(text, c.query(text))
	case mysql.ComPrepare:
		return c.prepare(string(body))
	case mysql.ComStmtExecute, mysql.ComStmtFetch, mysql.ComStmtSendLongData, mysql.ComStmtReset, mysql.ComStmtClose:
		return c.useHandle(kind, body)
	case mysql.ComFieldList:
		table, _, _ := bytes.Cut(body, []byte{0})
		return c.listFields(string(table))
	case mysql.ComSetOption:
		return c.setOption(body)
	case mysql.ComInitDB:
		err = c.ComInitDB(c.conn, string(body))
	case mysql.ComResetConnection:
		err = c.reset()
	case mysql.ComPing:
		if c.gateway.stopping() {
			err = mysql.NewSQLError(mysql.ERServerShutdown, mysql.SSServerShutdown, "Server shutdown in progress")
		}
	case comStatistics:
		c.send(c.gateway.statistics())
		return nil
	case comProcessInfo:
		return c.query("SHOW PROCESSLIST")
	case comProcessKill:
		return c.killProcess(body)
	case comRefresh: // no log or cache needs flushing, but the privilege is asked for
		return c.query("FLUSH PRIVILEGES")
	default:
		if name, ok := refusedCommands[kind]; ok {
			return fault.NotSupported("%s", name)
		}
		err = errUnknownCommand
	}
	if err == nil {
		c.send(protocol.OK(0, 0, protocol.Status{Flags: statusFlags(c.session)}))
	}
	return err
}

var errUnknownCommand = mysql.NewSQLError(mysql.ERUnknownComError, mysql.SSUnknownComError, "Unknown command")

func (c *connection) query(text string) error {
	for more, whole := true, len(text); more && c.failed == nil && c.alive.Err() == nil && !session.Of(c.session).Released; more = text != "" {
		err := c.inTurn(text, len(text) < whole, func(ctx *sql.Context) (err error) {
			var stmt Statement
			if stmt, text, err = c.parse(ctx, text, c.conn.Capabilities&mysql.CapabilityClientMultiStatements != 0); err != nil {
				return err
			}
			return c.execute(ctx, stmt, reply{more: text != ""})
		})
		if err != nil {
			return err // MySQL runs nothing after a failed statement
		}
	}
	return nil
}

// withRoom gives a statement its context, and the memory for its tree.
func (c *connection) withRoom(text string, run func(*sql.Context) error) error {
	ctx, err := c.sessions.NewContextWithQuery(c.alive, c.conn, text)
	if err != nil {
		return err
	}
	c.command.arrived()
	session.Of(ctx).AgeWarnings()
	done, err := c.gateway.makeRoom(ctx, text, c.command.bytes)
	if err == nil {
		defer done()
		err = run(ctx)
	}
	if err != nil {
		ctx.GetLastQueryInfo().RowCount.Store(-1)
		sent := c.asMySQL(err)
		session.Of(ctx).NoteError(sent.Num, sent.Message)
	}
	return err
}

// execute lists a statement as a process, which KILL can reach, while it runs and its result is sent.
func (c *connection) execute(ctx *sql.Context, stmt Statement, how reply) (err error) {
	if ctx, err = ctx.ProcessList.BeginQuery(ctx, stmt.Text); err != nil {
		return err
	}
	defer ctx.ProcessList.EndQuery(ctx)
	c.unwatch = c.watch(c.gone)
	defer func() { c.unwatch() }() // readFile replaces it
	started := time.Now()
	if stmt, err = c.gateway.Resolve(ctx, stmt); err == nil {
		if !stmt.keepsSettings() {
			c.points.forget()
		}
		if kind, _ := kindOf(stmt); kind.ChangesData() {
			c.files.Precede(stmt.Parsed)
		}
		err = stmt.inDatabase(ctx, func() error { return c.spool(ctx.WithQuery(stmt.Text), stmt, how) })
	}
	// A stopping node also cuts off the writes that KILL lets finish, so only a read is safe to repeat.
	if err = toMySQL(err); c.gateway.cutShort(err) && !stmt.is(session.Reads) {
		err = toMySQL(fmt.Errorf("this node is stopping: %w", txn.ErrUnknown))
	}
	err = c.gateway.unlessStopping(err)
	if observe := c.gateway.config.Observe; observe != nil {
		observe(time.Since(started), err)
	}
	return err
}

func (c *connection) gone() { c.left(server.ErrConnectionWasClosed.New()) }

// listFields is what the mysql command completes names from.
func (c *connection) listFields(table string) error {
	text := "SELECT * FROM " + sqlparser.String(sqlparser.NewTableIdent(table))
	return c.withRoom(text, func(ctx *sql.Context) error {
		_, fields, err := c.gateway.prepare(ctx, text)
		if err != nil {
			return err
		}
		for _, field := range fields {
			c.send(append(protocol.Column(field), mysql.NullValue)) // its default
		}
		c.sendEnd(0)
		return nil
	})
}

func (c *connection) setOption(body []byte) error {
	if len(body) != 2 || binary.LittleEndian.Uint16(body) > 1 {
		return errUnknownCommand
	}
	if c.conn.Capabilities &^= mysql.CapabilityClientMultiStatements; body[0] == 0 {
		c.conn.Capabilities |= mysql.CapabilityClientMultiStatements
	}
	c.sendEnd(0)
	return nil
}

// reset keeps the name of the database, as MySQL does even if it has been dropped.
func (c *connection) reset() error {
	c.files.Release()
	c.closeHandles()
	c.points.forget()
	c.endSession()
	ctx, err := c.startSession(c.conn, c.session.GetCurrentDatabase())
	if err != nil {
		c.left(err)
		return err
	}
	c.session = ctx
	return nil
}

func statusFlags(ctx *sql.Context) (flags uint16) {
	if session.Of(ctx).InTransaction() {
		flags |= mysql.ServerInTransaction
	}
	if session.AutocommitSetting(ctx) {
		flags |= mysql.ServerStatusAutocommit
	}
	return flags
}

func (c *connection) status(flags uint16) protocol.Status {
	return protocol.Status{Flags: flags | statusFlags(c.session), Warnings: c.session.WarningCount()}
}

func (c *connection) sendError(err error) {
	if err != nil {
		c.send(protocol.Error(c.asMySQL(err)))
	}
}

func (c *connection) address() string { return c.conn.RemoteAddr().String() }

func (c *connection) asMySQL(err error) *mysql.SQLError { return c.gateway.asMySQL(err) }

func (g *Gateway) asMySQL(err error) *mysql.SQLError {
	sent, ok := errors.AsType[*mysql.SQLError](err)
	if !ok {
		sent, _ = errors.AsType[*mysql.SQLError](g.unlessStopping(toMySQL(err)))
	}
	return sent
}

func (c *connection) endsWithOK() bool {
	return c.conn.Capabilities&mysql.CapabilityClientDeprecateEOF != 0
}

func (c *connection) sendEnd(flags uint16) { c.send(protocol.End(c.status(flags), c.endsWithOK())) }

// sendColumns ends the list with the flags, if there are any or the client needs an end.
func (c *connection) sendColumns(columns [][]byte, flags uint16) {
	for _, column := range columns {
		c.send(column)
	}
	if len(columns) > 0 && (flags != 0 || !c.endsWithOK()) {
		c.sendEnd(flags)
	}
}

func columnsOf(fields []*query.Field) [][]byte {
	columns := make([][]byte, len(fields))
	for i, field := range fields {
		columns[i] = protocol.Column(field)
	}
	return columns
}
