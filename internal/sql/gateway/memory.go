package gateway

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/sql/ddl"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/session"
)

// treeBytes is about what each byte of a statement takes to parse and plan, if its values are short.
const treeBytes = 50

// sortShare is the part of the statements' memory past which a sort spills.
const sortShare = 4

// shortStatement is never refused for its length: it may be the KILL or ROLLBACK TO that frees the memory.
const shortStatement = 256

// longCommand is the length from which a command waits for its memory before it is read. Until then it is the client that holds it.
const longCommand = 64 << 10

// slowClient is how long a command keeps its turn at the memory while it is read.
const slowClient = 10 * time.Second

// largestTree is how many times the statements' memory one tree may take. The rest of it comes from the other parts' slack.
const largestTree = 3

// treeShare is what a statement reserves. A long one is more likely to have long values, and must leave room for what it writes.
func (g *Gateway) treeShare(length int) int64 {
	if length <= shortStatement {
		return 0
	}
	return min(int64(length)*treeBytes, g.config.Memory/3)
}

// checkTree refuses a statement of so many short values that parsing it would take the node past its memory.
func (g *Gateway) checkTree(text string, options sqlparser.ParserOptions) error {
	most := largestTree * g.config.Memory
	if most == 0 || sqltext.MostTreeSize(text) <= most || sqltext.TreeSize(text, options) <= most {
		return nil
	}
	return fault.New(fault.BadInput, "the statement has too many values for this node's --memory: split it, or use IMPORT INTO").WithCode(mysql.EROutOfSortMemory)
}

// copiesShare is the part of the statements' memory that the copies of a statement's variables may take.
const copiesShare = 4

// checkVariables refuses a statement that mentions long variables too often. Planning copies a value several times for each mention.
func (g *Gateway) checkVariables(ctx *sql.Context, stmt Statement) error {
	if g.config.Memory == 0 || stmt.Parsed == nil || !strings.Contains(stmt.Text, "@") {
		return nil
	}
	copies, seen := 0, map[string]bool{}
	mention := func(name string) {
		name = strings.ToLower(strings.Trim(strings.TrimPrefix(name, "@"), "`'\""))
		if _, value, _ := ctx.GetUserVariable(ctx, name); seen[name] { // which only looks in a map
			copies += executor.VariableBytes(sql.Row{value})
		}
		seen[name] = true
	}
	var tree sqlparser.SQLNode = stmt.Parsed
	switch s := tree.(type) { // a walk does not reach into these
	case *ddl.CreateSelect:
		tree = s.Query()
	case *sqlparser.Execute:
		for _, name := range s.VarList {
			mention(name)
		}
	}
	sqltree.Contains(tree, func(node sqlparser.SQLNode) bool {
		if name, ok := node.(*sqlparser.ColName); ok && sqltree.IsVariable(name) {
			mention(strings.TrimPrefix(name.Qualifier.Name.String()+"."+name.Name.String(), "."))
		}
		return false
	})
	if int64(copies) > g.config.Memory/copiesShare {
		return fault.New(fault.BadInput, "the statement mentions long variables too often for this node's --memory").WithCode(mysql.EROutOfSortMemory)
	}
	return nil
}

// commandRoom is what a long command has reserved.
type commandRoom struct {
	account *memory.Account
	bytes   int64
	// stopWaiting, if set, ends the wait for the rest of the command.
	stopWaiting func()
}

// await has a slow client's command give up its turn, and all but the memory of its text.
func (r *commandRoom) await(length int) {
	done := make(chan struct{})
	slow := time.AfterFunc(slowClient, func() {
		defer close(done)
		r.shrinkTo(length)
		r.account.SetIdle(true)
	})
	r.stopWaiting = func() {
		if !slow.Stop() {
			<-done
		}
	}
}

func (r *commandRoom) arrived() {
	if r.stopWaiting != nil {
		r.stopWaiting()
		r.stopWaiting = nil
	}
}

func (r *commandRoom) shrinkTo(length int) {
	kept := min(r.bytes, int64(length))
	r.account.Shrink(r.bytes - kept)
	r.bytes = kept
}

// release follows a command, and keeps the memory of so many bytes that were sent ahead.
func (r *commandRoom) release(sentAhead int) {
	if r.account == nil {
		return
	}
	r.arrived()
	r.shrinkTo(sentAhead)
	if r.account.SetRunning(false); r.bytes == 0 {
		r.account = nil
	}
}

func (c *connection) checkLength(length int64) error {
	switch config := &c.gateway.config; {
	case length <= config.MaxStatement:
		return nil
	case !session.Restores(c.session):
		return mysql.NewSQLError(mysql.ERNetPacketTooLarge, "08S01",
			"the statement is longer than max_allowed_packet, %d bytes on this node: split it, or use IMPORT INTO", config.MaxStatement)
	case length > config.MaxRestored:
		return mysql.NewSQLError(mysql.ERNetPacketTooLarge, "08S01",
			"the dump has a statement of over %d bytes: restore it on nodes whose --memory is 40 times its longest row", config.MaxRestored)
	default:
		return nil
	}
}

// admitCommand comes before a command is read up to a length.
func (c *connection) admitCommand(length int) error {
	c.peer.arrivals.Expect(length)
	length += c.sentAhead
	if err := c.checkLength(int64(length)); err != nil || length < longCommand {
		return err
	}
	r := &c.command
	r.arrived()
	account, more := session.Of(c.session).Account(), max(c.gateway.treeShare(length)-r.bytes, 0)
	r.account = account
	account.SetRunning(true)
	if err := account.Grow(c.alive, more); err != nil {
		return err
	}
	r.bytes += more
	r.await(length)
	return nil
}

// makeRoom reserves memory for a statement's tree, beyond what is reserved already, and marks the session as running until done is called.
func (g *Gateway) makeRoom(ctx *sql.Context, text string, reserved int64) (done func(), err error) {
	account, size := session.Of(ctx).Account(), max(g.treeShare(len(text))-reserved, 0)
	if size > 0 && sqltext.EndsTransaction(text) { // if it were refused, the next BEGIN would commit
		size = 0
	}
	account.SetRunning(true)
	if err := account.Grow(ctx, size); err != nil {
		account.SetRunning(false)
		return nil, err
	}
	return func() {
		account.Shrink(size)
		account.SetRunning(false)
	}, nil
}

// mayWait reports whether a statement that found the memory taken should run again. A long one would keep its tree's share from the others.
func mayWait(stmt Statement, err error) bool {
	return errors.Is(err, memory.ErrBusy) && len(stmt.Text)*treeBytes < 1<<20
}

const (
	// connectionBytes is about what an idle connection takes, in buffers and system variables.
	connectionBytes = 64 << 10
	// connectionsCeiling is MySQL's.
	connectionsCeiling = 100_000
)

// mostConnections lets idle connections take as much again as the statements share.
func (g *Gateway) mostConnections() int64 {
	return min(cmp.Or(g.config.Memory/connectionBytes, connectionsCeiling), connectionsCeiling)
}

func showMaxConnections(most int64) {
	const name = "max_connections"
	sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{&sql.MysqlSystemVariable{
		Name: name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Global), Type: types.NewSystemIntType(name, 1, most, false), Default: most,
	}})
}
