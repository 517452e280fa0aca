package gateway

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"golang.org/x/time/rate"

	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// The audit log and the slow log are lines of the node's log. They give an error's number but never its text, which may quote a row.
var (
	inAuditLog = slog.String("log", "audit")
	inSlowLog  = slog.String("log", "slow")
)

// On an overloaded node every statement is slow, and to log them all would add to the load.
const slowLinesPerSecond, slowLinesAtOnce = 10, 100

// longestLoggedUser bounds a name that anybody may send.
const longestLoggedUser = 128

type slowLog struct {
	limit *rate.Limiter
	// unlogged counts the slow statements since the last line.
	unlogged atomic.Int64
}

var denials = []int{mysql.ERDBAccessDenied, mysql.ERAccessDeniedError, erTableAccessDenied, mysql.ERSpecifiedAccessDenied, mysql.ERKillDenied}

// isAudited is false only of what is listed here or is declared so, so that a new kind of statement is audited.
func (s Statement) isAudited() bool {
	switch parsed := s.Parsed.(type) {
	case sqlparser.InjectedStatement:
		return statement.IsAudited(parsed)
	case nil, sqlparser.SelectStatement, *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Set, *sqlparser.Use,
		*sqlparser.Show, *sqlparser.ShowPrivileges, *sqlparser.Explain, *sqlparser.Analyze, *sqlparser.Flush, *sqlparser.Signal, *sqlparser.Call,
		*sqlparser.Begin, *sqlparser.Commit, *sqlparser.Rollback, *sqlparser.LockTables, *sqlparser.UnlockTables,
		*sqlparser.Savepoint, *sqlparser.RollbackSavepoint, *sqlparser.ReleaseSavepoint:
		return false
	default:
		return true
	}
}

// logStatement writes an audited statement's first line before it runs, so that it leaves a trace even if the node then dies.
func (c *connection) logStatement(ctx *sql.Context, stmt Statement) (ended func(error)) {
	started, audited := time.Now(), stmt.isAudited()
	options := func() sqlparser.ParserOptions { return stmt.parserOptions(ctx) }
	if !stmt.keepsSettings() {
		before := options()
		options = func() sqlparser.ParserOptions { return before }
	}
	if audited {
		loggerOf(ctx, c.conn, stmt.Text, options()).Info("statement began", inAuditLog)
	}
	return func(err error) {
		took, code := time.Since(started), 0
		if err != nil {
			code = c.asMySQL(err).Num
		}
		switch {
		case audited:
			loggerOf(ctx, c.conn, stmt.Text, options()).Info("statement ended", inAuditLog, "seconds", took.Seconds(), "error", code)
		case slices.Contains(denials, code):
			loggerOf(ctx, c.conn, stmt.Text, options()).Info("statement denied", inAuditLog, "error", code)
		case took <= session.LongQueryTime(ctx):
		case c.gateway.slowLog.limit.Allow():
			loggerOf(ctx, c.conn, stmt.Text, options()).Info("slow statement", inSlowLog, "seconds", took.Seconds(), "error", code,
				"unlogged", c.gateway.slowLog.unlogged.Swap(0))
		default:
			c.gateway.slowLog.unlogged.Add(1)
		}
	}
}

// parserOptions tell a statement's strings from its names. Call it before a statement runs that may change sql_mode.
func (s Statement) parserOptions(ctx *sql.Context) sqlparser.ParserOptions {
	if s.prepared != nil {
		return sql.NewSqlModeFromString(fmt.Sprint(s.prepared.Mode)).ParserOptions()
	}
	return sql.LoadSqlMode(ctx).ParserOptions()
}

// logDenial is for a statement that is refused before it gets to run.
func (g *Gateway) logDenial(ctx *sql.Context, text string, err error) {
	denial, _ := errors.AsType[*mysql.SQLError](toMySQL(err))
	if conn, found := g.connections.Load(ctx.ID()); found && denial != nil && slices.Contains(denials, denial.Num) {
		loggerOf(ctx, conn.(*mysql.Conn), text, sql.LoadSqlMode(ctx).ParserOptions()).Info("statement denied", inAuditLog, "error", denial.Num)
	}
}

func loggerOf(ctx *sql.Context, conn *mysql.Conn, text string, options sqlparser.ParserOptions) *slog.Logger {
	account := ctx.Client()
	return slog.With("user", account.User+"@"+account.Address, "from", conn.RemoteAddr().String(), "connection", conn.ConnectionID,
		"database", ctx.GetCurrentDatabase(), "statement", sqltext.Masked(text, options))
}

// logRefusedLogin is called as a connection ends. One that never named a user, such as a load balancer's probe, is no login.
func logRefusedLogin(c *mysql.Conn) {
	if peer := c.Conn.(*client); peer.requested != nil && peer.serve == nil {
		user := peer.requested.user
		slog.Info("login refused", inAuditLog, "user", user[:min(len(user), longestLoggedUser)], "from", c.RemoteAddr().String())
	}
}
