package gateway

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/admin"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/table"
	"bulkhead/internal/storage/store"
)

// place is that of an autocommit DELETE or UPDATE in its table's queue: see fence.Join.
// Most never wait for a job, and have no turn.
type place struct {
	turn   fence.Turn
	kind   fence.Kind
	where  *sqlparser.Where
	target backend.Target
	joined bool
	// ticket is the turn once it is in the queue.
	ticket fence.Turn
}

type placeKey struct{}

// withPlace returns the context for all the tries of a write.
func withPlace(ctx *sql.Context, stmt sqlparser.Statement) (*sql.Context, *place) {
	p := new(place)
	switch s := stmt.(type) {
	case *sqlparser.Delete:
		p.kind, p.where = fence.Delete, s.Where
	case *sqlparser.Update:
		p.kind, p.where = fence.Update, s.Where
	default:
		return ctx, p
	}
	return ctx.WithContext(context.WithValue(admin.WithTurn(p.target.With(ctx.Context), &p.ticket), placeKey{}, p)), p
}

// open gives the place a turn, and reports whether the statement may have one.
func (p *place) open() bool {
	if p.turn == "" && p.kind != "" {
		p.turn = fence.Turn(rand.Text())
	}
	return p.turn != ""
}

// keepPlace takes the error of a try, and queues a write that is about to wait for a job.
// One that names its row by its key is not queued, or an application's writes would hold up every batch.
func (g *Gateway) keepPlace(ctx *sql.Context, loss error) error {
	p, found := ctx.Value(placeKey{}).(*place)
	if !found || p.target.Table == nil || !metJob(loss) {
		return nil
	}
	defer testhook.Wait(ctx, "after-meeting-a-job")
	if p.joined || p.kind != fence.Delete || p.where != nil && namesOneRow(p.where.Expr, p.target.Table) || !p.open() {
		return nil
	}
	p.joined, p.ticket = true, p.turn
	return unlessInterrupted(ctx, g.admin.Catalog.JoinQueue(ctx, p.turn, fence.NameOf(p.target.Table), nil))
}

func metJob(err error) bool {
	return fault.Is(err, fault.Conflict) && (strings.Contains(err.Error(), table.BeingRemoved) || strings.Contains(err.Error(), store.BeingLoaded))
}

func namesOneRow(where sqlparser.Expr, t *schema.Table) bool {
	return slices.ContainsFunc(t.Indexes, func(index schema.Index) bool {
		return index.Unique && !slices.ContainsFunc(index.Columns, func(column int) bool { return !fixes(where, t.Columns[column].Name) })
	})
}

// fixes reports whether a condition plainly requires a column to equal a constant.
func fixes(where sqlparser.Expr, column string) bool {
	switch e := where.(type) {
	case *sqlparser.ParenExpr:
		return fixes(e.Expr, column)
	case *sqlparser.AndExpr:
		return fixes(e.Left, column) || fixes(e.Right, column)
	case *sqlparser.ComparisonExpr:
		name, isName := e.Left.(*sqlparser.ColName)
		return isName && e.Operator == sqlparser.EqualStr && name.Name.EqualString(column) && isA[*sqlparser.SQLVal](e.Right)
	}
	return false
}
