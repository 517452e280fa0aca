package gateway

import (
	"context"
	"regexp"
	"strconv"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/sql/session"
)

const erQueryTimeout = 3024

var (
	errQueryTimeout = fault.New(fault.Cancelled, "Query execution was interrupted, maximum statement execution time exceeded").WithCode(erQueryTimeout)
	timeHint        = regexp.MustCompile(`(?i)^[\s(]*select\s*/\*\+[^*]*\bmax_execution_time\s*\(\s*(\d{1,10})\s*\)`)
)

// limitTime interrupts a SELECT after its MAX_EXECUTION_TIME hint, or else max_execution_time. The limit ends with ctx.
func limitTime(ctx *sql.Context, stmt Statement) *sql.Context {
	if _, selects := stmt.Parsed.(sqlparser.SelectStatement); !selects {
		return ctx
	}
	limit := session.MaxExecutionTime(ctx)
	if hint := timeHint.FindStringSubmatch(stmt.Text); hint != nil {
		if ms, _ := strconv.Atoi(hint[1]); ms > 0 { // the pattern allows only a number
			limit = time.Duration(ms) * time.Millisecond
		}
	}
	if limit <= 0 {
		return ctx
	}
	limited, interrupt := context.WithCancelCause(ctx.Context)
	timer := time.AfterFunc(limit, func() { interrupt(errQueryTimeout) })
	context.AfterFunc(limited, func() { timer.Stop() })
	return ctx.WithContext(limited)
}
