package planner

import (
	"fmt"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlvalue"
	"bulkhead/internal/data/timezone"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/session"
)

// withTime returns a reference whose AS OF, if it has one, has been worked out.
func (b *binder) withTime(e *ast.AliasedTableExpr) *ast.AliasedTableExpr {
	if !backend.ReadsPast(e) {
		return e
	}
	return must(backend.InPast(e, b.instant(e.AsOf.Time)))
}

// instant reads a time in the session's zone. It is zero while a statement with a placeholder for it is prepared.
func (b *binder) instant(tree ast.Expr) time.Time {
	if needsQuery(tree) {
		fail(fault.NotSupported("a subquery in AS OF"))
	}
	toTime := &ast.ConvertType{Type: "datetime", Length: ast.NewIntVal([]byte("6"))}
	e := b.expr(&scope{}, &ast.ConvertExpr{Name: "cast", Expr: tree, Type: toTime})
	isPlaceholder := func(_ *sql.Context, e sql.Expression) bool {
		_, is := e.(*expression.BindVar)
		return is
	}
	if transform.InspectExpr(b.ctx, e, isPlaceholder) {
		return time.Time{}
	}
	const refusal = "AS OF anything but a date and a time, such as '2027-01-05 01:00:00',"
	zone := must(session.Zone(b.ctx))
	if given := b.expr(&scope{}, tree); types.IsText(given.Type(b.ctx)) {
		text, _, err := types.LongText.Convert(b.ctx, must(given.Eval(b.ctx, nil)))
		then, ok := readInstant(fmt.Sprint(text), zone)
		if err != nil || !ok {
			fail(fault.NotSupported(refusal))
		}
		return then
	}
	warnings := b.ctx.WarningCount()
	clock, isTime := must(e.Eval(b.ctx, nil)).(time.Time)
	if !isTime || b.ctx.WarningCount() > warnings || clock.Year() <= 1 {
		fail(fault.NotSupported(refusal))
	}
	return timezone.Instant(clock, zone)
}

// readInstant reads text in a zone, unless the text gives its own offset or ends in Z.
func readInstant(text string, zone *time.Location) (_ time.Time, ok bool) {
	text = strings.TrimSpace(text)
	written, ok := sqlvalue.ReadClock(text)
	if strings.HasSuffix(text, "Z") {
		zone = time.UTC
	} else if ok && written.Offset != "" {
		zone, ok = timezone.Offset(written.Offset)
	}
	if !ok || written.Rest != "" || written.At.Year() <= 1 {
		return time.Time{}, false
	}
	return timezone.Instant(written.At, zone), true
}

// refusePast is for a clause that would be ignored, since it follows no stored table.
func refusePast(e *ast.AliasedTableExpr) {
	if backend.ReadsPast(e) {
		fail(fault.NotSupported("AS OF on anything but a stored table"))
	}
}

// Instant works out the time of an AS OF that is not part of a query.
func (p Planner) Instant(ctx *sql.Context, tree ast.Expr) (_ time.Time, err error) {
	defer recoverFailure(&err)
	return p.newBinder(ctx, &ast.Select{}, nil).instant(tree), nil
}
