package gateway

import (
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/gateway/protocol"
	"bulkhead/internal/sql/session"
)

// spoolCopies counts a value, its text and its packet.
const spoolCopies = 3

// reply is how a statement's result is to be sent.
type reply struct {
	binary bool
	// more is set if another statement of the same query follows.
	more bool
	// cursorOf, if set, keeps the rows until they are fetched.
	cursorOf *handle
	// total, if set, takes the outcome of a part of a statement, and nothing is sent.
	total *types.OkResult
}

// spool runs a statement and sends its result. An error may come after some of the rows.
func (c *connection) spool(ctx *sql.Context, stmt Statement, how reply) (err error) {
	ended := c.gateway.logStatement(ctx, stmt, c.address)
	defer func() { ended(err) }()
	if err := limitResults(ctx); err != nil {
		return err
	}
	ctx = ctx.WithContext(stmt.passage().With(ctx.Context))
	if stmt.dumps() {
		ctx = ctx.WithContext(memory.ForDump(ctx.Context))
		if onlyPrints(stmt.Parsed.(*sqlparser.Select)) {
			ctx = ctx.WithContext(backend.OnlyPrinting(ctx.Context))
		}
	}
	schema, rows, err := c.gateway.Run(ctx, stmt)
	if err != nil {
		return err
	}
	defer rows.Close(ctx) //nolint:errcheck // rows that are read to their end have reported it
	var flags uint16
	if how.more {
		flags = mysql.ServerMoreResultsExists
	}
	if len(schema) == 0 || types.IsOkResultSchema(schema) {
		warnOfIgnoredRemoval(ctx, stmt)
		return c.sendOutcome(ctx, rows, flags, how.total)
	}
	if c.conn.Conn.(*client).atPrompt && stmt.isImport() {
		if schema, rows, err = forTerminal(ctx, schema, rows); err != nil {
			return err
		}
	}
	result := encoderOf(ctx, stmt, schema, how.binary)
	if how.cursorOf != nil {
		return c.openCursor(ctx, how.cursorOf, result, rows)
	}
	c.sendHeading(result, 0)
	err = result.each(ctx, rows, func(row []byte) error {
		c.send(row)
		return c.failed
	})
	if err == nil {
		c.sendEnd(flags)
	}
	return err
}

// warnOfIgnoredRemoval follows a statement that has succeeded. Whoever wrote TTL into a table's definition counts on it.
func warnOfIgnoredRemoval(ctx *sql.Context, stmt Statement) {
	if !stmt.is(session.Defines) {
		return
	}
	if clause := sqltext.IgnoredRemoval(stmt.Text, stmt.parserOptions(ctx)); clause != "" {
		ctx.Warn(mysql.ERNotSupportedYet, "%s in another server's comment was ignored, so it removes no rows: use DELETE, in an EVENT if it is to repeat", clause)
	}
}

// outcomeOf reads a statement's rows to their end.
func outcomeOf(ctx *sql.Context, rows sql.RowIter) (outcome types.OkResult, err error) {
	err = eachRow(ctx, rows, func(row sql.Row) error {
		if types.IsOkResult(row) {
			outcome = types.GetOkResult(row)
		}
		return nil
	})
	return outcome, err
}

func (c *connection) sendOutcome(ctx *sql.Context, rows sql.RowIter, flags uint16, total *types.OkResult) error {
	outcome, err := outcomeOf(ctx, rows)
	if err == nil && total != nil {
		addPart(total, outcome)
	} else if err == nil {
		ctx.GetLastQueryInfo().RowCount.Store(int64(outcome.RowsAffected)) // the engine takes a job for a query, and has stored -1
		c.sendOK(outcome, flags)
	}
	return err
}

func (c *connection) sendHeading(result *encoder, flags uint16) {
	c.send(protocol.AppendInt(nil, uint64(len(result.columns))))
	c.sendColumns(result.columns, flags)
}

func (c *connection) openCursor(ctx *sql.Context, h *handle, result *encoder, rows sql.RowIter) (err error) {
	if h.cursor, err = newCursor(c.gateway.planner.Spilling.Dir); err != nil {
		return err
	}
	c.cursors++
	if err = result.each(ctx, rows, h.cursor.add); err == nil {
		err = h.cursor.rewind()
	}
	if err != nil {
		c.closeCursor(h)
		return err
	}
	c.sendHeading(result, mysql.ServerCursorExists)
	return nil
}

func eachRow(ctx *sql.Context, rows sql.RowIter, take func(sql.Row) error) error {
	for {
		row, err := rows.Next(ctx)
		if err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection, not the end of the rows
			return nil
		} else if err != nil {
			return err
		}
		if err := take(row); err != nil {
			return err
		}
	}
}

// encoder makes messages of a result's rows.
type encoder struct {
	fields []*query.Field
	// columns are the messages that describe the fields.
	columns [][]byte
	printed sql.Schema
	binary  bool
}

func newEncoder(ctx *sql.Context, stmt Statement, heading sql.Schema, binary bool) *encoder {
	fields := fieldsOf(ctx, heading)
	return &encoder{fields: fields, columns: columnsOf(fields), printed: printable(heading, stmt, binary), binary: binary}
}

// each calls take with each row's message, which lasts until take returns.
func (e *encoder) each(ctx *sql.Context, rows sql.RowIter, take func([]byte) error) error {
	account, reserved := session.Of(ctx).Account(), int64(0)
	defer func() { account.Shrink(reserved) }()
	var counted int
	if memory.IsDump(ctx) { // its scan holds as much for each row, and the longest take most of a small node's memory
		counted = codec.MaxRowSize
	}
	var message []byte
	return eachRow(ctx, rows, func(row sql.Row) error {
		size := executor.VariableBytes(row)
		if more := spoolCopies*int64(size-counted) - reserved; more > 0 {
			if err := account.Grow(ctx, more); err != nil {
				return err
			}
			reserved += more
		}
		if counted > 0 {
			memory.TakeTurn(spoolCopies * size)()
		}
		values, err := printRow(ctx, e.printed, row)
		if err != nil {
			return err
		}
		if !e.binary {
			message = protocol.AppendTextRow(message[:0], values)
		} else if message, err = protocol.AppendBinaryRow(message[:0], e.fields, values); err != nil {
			return err
		}
		return take(message)
	})
}
