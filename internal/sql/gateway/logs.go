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

	"bulkhead/internal/base/fault"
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

// auditedRows is how many an UPDATE or a DELETE must change to get a line in the audit log.
const auditedRows = 100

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
func (g *Gateway) logStatement(ctx *sql.Context, stmt Statement, from func() string) (ended func(error)) {
	started, audited := time.Now(), stmt.isAudited()
	options := func() sqlparser.ParserOptions { return stmt.parserOptions(ctx) }
	if !stmt.keepsSettings() {
		before := options()
		options = func() sqlparser.ParserOptions { return before }
	}
	session.Of(ctx).Effect = session.Effect{}
	if audited {
		loggerOf(ctx, from(), stmt.Text, options()).Info("statement began", inAuditLog)
	}
	return func(err error) {
		took, code := time.Since(started), 0
		if err != nil {
			code = g.asMySQL(err).Num
		}
		switch {
		case audited:
			loggerOf(ctx, from(), stmt.Text, options()).Info("statement ended", inAuditLog, "seconds", took.Seconds(), "error", code)
		case stmt.changesRows() && code == fault.CodeUnknownOutcome:
			loggerOf(ctx, from(), stmt.Text, options()).Info("rows may have changed", inAuditLog, "seconds", took.Seconds(), "error", code)
		case stmt.changesRows() && code == 0 && ctx.GetLastQueryInfo().RowCount.Load() >= auditedRows:
			loggerOf(ctx, from(), stmt.Text, options()).Info("rows changed", inAuditLog, asOf(ctx), "seconds", took.Seconds(), "error", code,
				"rows", ctx.GetLastQueryInfo().RowCount.Load(), "committed", !session.Of(ctx).InTransaction())
		case slices.Contains(denials, code):
			loggerOf(ctx, from(), stmt.Text, options()).Info("statement denied", inAuditLog, "error", code)
		}
		switch {
		case audited || slices.Contains(denials, code) || took <= session.LongQueryTime(ctx):
		case g.slowLog.limit.Allow():
			loggerOf(ctx, from(), stmt.Text, options()).Info("slow statement", inSlowLog, "seconds", took.Seconds(), "error", code,
				"unlogged", g.slowLog.unlogged.Swap(0))
		default:
			g.slowLog.unlogged.Add(1)
		}
	}
}

// changesRows reports whether a statement is an UPDATE or a DELETE.
func (s Statement) changesRows() bool {
	return isA[*sqlparser.Update](s.Parsed) || isA[*sqlparser.Delete](s.Parsed)
}

// asOf spells the time just before a write took effect, so that AS OF reads it alike in every zone. It is empty if that is unknown.
func asOf(ctx *sql.Context) slog.Attr {
	before, known := session.Of(ctx).TimeBeforeEffect(ctx)
	if !known {
		return slog.Attr{}
	}
	return slog.String("as_of", before.UTC().Format("2006-01-02 15:04:05.000000Z"))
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
	listed, _ := g.connections.Load(ctx.ID())
	if conn, found := listed.(*mysql.Conn); found && denial != nil && slices.Contains(denials, denial.Num) {
		loggerOf(ctx, conn.RemoteAddr().String(), text, sql.LoadSqlMode(ctx).ParserOptions()).Info("statement denied", inAuditLog, "error", denial.Num)
	}
}

func loggerOf(ctx *sql.Context, from, text string, options sqlparser.ParserOptions) *slog.Logger {
	account := ctx.Client()
	return slog.With("user", account.User+"@"+account.Address, "from", from, "connection", ctx.ID(),
		"database", ctx.GetCurrentDatabase(), "statement", sqltext.Masked(text, options))
}

// logRefusedLogin is called as a connection ends. One that never named a user, such as a load balancer's probe, is no login.
func logRefusedLogin(c *mysql.Conn) {
	if peer := c.Conn.(*client); peer.requested != nil && peer.serve == nil {
		user := peer.requested.user
		slog.Info("login refused", inAuditLog, "user", user[:min(len(user), longestLoggedUser)], "from", c.RemoteAddr().String())
	}
}
