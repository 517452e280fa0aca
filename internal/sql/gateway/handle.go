package gateway

import (
	"encoding/binary"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/gateway/protocol"
	"bulkhead/internal/sql/session"
)

const erNoOpenCursor = 1421

// handle is a prepared statement of the binary protocol.
type handle struct {
	statement  *session.Prepared
	parameters protocol.Parameters
	cursor     *cursor // or nil
}

// placeholderColumns describes as bytes each placeholder that has no type.
func placeholderColumns(count int, typed sqlexpr.Placeholders) [][]byte {
	describe := func(kind query.Type) []byte {
		return protocol.Column(&query.Field{Name: "?", Type: kind, Charset: uint32(sql.Collation_binary)})
	}
	columns := slices.Repeat([][]byte{describe(sqltypes.VarBinary)}, count)
	for i := range columns {
		if t, found := typed[i]; found {
			columns[i] = describe(t.Type())
		}
	}
	return columns
}

func (c *connection) prepare(text string) error {
	return c.withRoom(text, func(ctx *sql.Context) error {
		typed := sqlexpr.Placeholders{}
		statement, fields, err := c.gateway.prepare(typed.Describing(ctx), text)
		if err != nil {
			return err
		}
		for c.lastHandle++; c.lastHandle == 0 || c.handles[c.lastHandle] != nil; {
			c.lastHandle++
		}
		if err := session.Of(ctx).Prepared.Keep(c.lastHandle, statement, c.gateway.config.MaxStatement); err != nil {
			return err
		}
		c.handles[c.lastHandle] = &handle{statement: statement, parameters: protocol.Parameters{Count: statement.Parameters}}
		c.send(protocol.Prepared(c.lastHandle, len(fields), statement.Parameters))
		c.sendColumns(placeholderColumns(statement.Parameters, typed), 0)
		c.sendColumns(columnsOf(fields), 0)
		return nil
	})
}

// useHandle answers a command that starts with a statement's id.
func (c *connection) useHandle(kind byte, body []byte) error {
	var id uint32
	if len(body) >= 4 {
		id, body = binary.LittleEndian.Uint32(body), body[4:]
	}
	h := c.handles[id]
	if h == nil && (kind == mysql.ComStmtClose || kind == mysql.ComStmtSendLongData) { // they have no reply
		return nil
	} else if h == nil {
		return errUnknownPrepared(id)
	}
	before := h.parameters.AheadBytes
	defer func() { c.sentAhead += h.parameters.AheadBytes - before }()
	switch kind {
	case mysql.ComStmtExecute:
		c.closeCursor(h)
		return c.executeHandle(h, body)
	case mysql.ComStmtFetch:
		if h.cursor == nil || len(body) < 4 {
			return mysql.NewSQLError(erNoOpenCursor, "", "The statement (%d) has no open cursor.", id)
		}
		return c.fetch(h, binary.LittleEndian.Uint32(body))
	case mysql.ComStmtSendLongData:
		h.parameters.SendAhead(body)
		return nil
	case mysql.ComStmtClose:
		delete(c.handles, id)
		session.Of(c.session).Prepared.Drop(id)
	case mysql.ComStmtReset:
		c.send(protocol.OK(0, 0, c.status(0)))
	}
	h.parameters.Reset()
	c.closeCursor(h)
	return nil
}

func (c *connection) executeHandle(h *handle, body []byte) error {
	values, wantsCursor, err := h.parameters.Read(body)
	if err != nil {
		return err
	}
	return c.inTurn(h.statement.Text, false, func(ctx *sql.Context) error {
		for _, value := range values {
			if value.Type() == sqltypes.Blob {
				continue
			} else if err := checkEncoding(ctx, string(value.Raw())); err != nil {
				return err
			}
		}
		stmt, err := c.bind(ctx, h.statement, values)
		if err != nil {
			return err
		}
		how := reply{binary: true}
		if wantsCursor && c.cursors < mostCursors { // a client also takes its rows at once, if the server sends them so
			how.cursorOf = h
		}
		return c.execute(ctx, stmt, how)
	})
}

func (c *connection) closeHandles() {
	for _, h := range c.handles {
		c.closeCursor(h)
	}
	clear(c.handles)
	c.sentAhead = 0
}
