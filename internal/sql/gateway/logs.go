package gateway

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"golang.org/x/time/rate"

	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/sql/ddl"
	"bulkhead/internal/sql/session"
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

// isAudited is true of all of Bulkhead's own statements but those that only look, so that a new one is audited unless it is listed here.
func (s Statement) isAudited() bool {
	switch s.Parsed.(type) {
	case *sqlparser.Kill, *ddl.CreateSelect:
		return true
	case sqlparser.InjectedStatement:
		return !slices.Contains([]string{"show", "check", "start", "explain"}, sqltext.FirstWord(s.Text))
	default:
		return false
	}
}

// logStatement writes an audited statement's first line before it runs, so that it leaves a trace even if the node then dies.
func (c *connection) logStatement(ctx *sql.Context, stmt Statement) (ended func(error)) {
	started, audited := time.Now(), stmt.isAudited()
	if audited {
		c.loggerOf(ctx, stmt).Info("statement began", inAuditLog)
	}
	return func(err error) {
		took, code := time.Since(started), 0
		if err != nil {
			code = c.asMySQL(err).Num
		}
		switch {
		case audited:
			c.loggerOf(ctx, stmt).Info("statement ended", inAuditLog, "seconds", took.Seconds(), "error", code)
		case slices.Contains(denials, code):
			c.loggerOf(ctx, stmt).Info("statement denied", inAuditLog, "error", code)
		case took <= session.LongQueryTime(ctx):
		case c.gateway.slowLog.limit.Allow():
			c.loggerOf(ctx, stmt).Info("slow statement", inSlowLog, "seconds", took.Seconds(), "error", code,
				"unlogged", c.gateway.slowLog.unlogged.Swap(0))
		default:
			c.gateway.slowLog.unlogged.Add(1)
		}
	}
}

func (c *connection) loggerOf(ctx *sql.Context, stmt Statement) *slog.Logger {
	account := ctx.Client()
	return slog.With("user", account.User+"@"+account.Address, "from", c.conn.RemoteAddr().String(), "connection", c.conn.ConnectionID,
		"database", ctx.GetCurrentDatabase(), "statement", sqltext.Masked(stmt.Text, sql.LoadSqlMode(ctx).ParserOptions()))
}

// logRefusedLogin is called as a connection ends. One that never named a user, such as a load balancer's probe, is no login.
func logRefusedLogin(c *mysql.Conn) {
	if peer := c.Conn.(*client); peer.requested != nil && peer.serve == nil {
		user := peer.requested.user
		slog.Info("login refused", inAuditLog, "user", user[:min(len(user), longestLoggedUser)], "from", c.RemoteAddr().String())
	}
}
