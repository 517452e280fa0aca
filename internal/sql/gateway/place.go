package gateway

import (
	"context"
	"crypto/rand"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/admin"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/table"
	"bulkhead/internal/storage/store"
)

// place is that of an autocommit DELETE or UPDATE in its table's queue: see fence.Join. Most never wait for a job, and
// have no turn. An UPDATE's holds up only later removals: it spares any row that an import replaces meanwhile.
type place struct {
	kind   fence.Kind
	turn   fence.Turn
	target backend.Target
	// job is nil if the statement has no condition that others can apply.
	job *admin.DeleteJob
}

type placeKey struct{}

// withPlace returns the context for all the tries and jobs of a write. The caller must leavePlace.
func withPlace(ctx *sql.Context, stmt sqlparser.Statement, job workersJob) *sql.Context {
	p := &place{kind: fence.Delete}
	p.job, _ = job.(*admin.DeleteJob)
	if isA[*sqlparser.Update](stmt) {
		p.kind = fence.Update
	} else if !isA[*sqlparser.Delete](stmt) {
		return ctx
	}
	return ctx.WithContext(context.WithValue(admin.WithTurn(p.target.With(ctx.Context), &p.turn), placeKey{}, p))
}

// keepPlace takes the error of a try that will be repeated. It queues a write that is about to wait for a job.
func (g *Gateway) keepPlace(ctx *sql.Context, loss error) error {
	if !metJob(loss) {
		return nil
	}
	defer testhook.Wait(ctx, "after-meeting-a-job")
	return g.takePlace(ctx)
}

func (g *Gateway) takePlace(ctx *sql.Context) error {
	p, found := ctx.Value(placeKey{}).(*place)
	if !found || p.turn != "" || p.target.Table == nil {
		return nil
	}
	var where *schema.Condition
	if p.kind == fence.Update {
		where = schema.NoRow()
	} else if p.job != nil {
		where = p.job.Condition(session.Of(ctx).Line())
	}
	p.turn = fence.Turn("write-" + rand.Text()) // which sorts after its job's ticket, so that waiters name the job
	return unlessInterrupted(ctx, g.admin.Catalog.JoinQueue(ctx, p.turn, p.kind, order.NameOf(p.target.Table), where))
}

// checkPlace comes before a later try. Once the place has lapsed, imports may have skipped rows that the write would take.
func (g *Gateway) checkPlace(ctx *sql.Context) error {
	if p, found := ctx.Value(placeKey{}).(*place); found && p.turn != "" {
		return unlessInterrupted(ctx, g.admin.Catalog.CheckPlace(ctx, p.turn))
	}
	return nil
}

// leavePlace takes the outcome of the write, or of the workers' job to which it has offered its place.
func (g *Gateway) leavePlace(ctx *sql.Context, outcome error) {
	if p, found := ctx.Value(placeKey{}).(*place); found && p.turn != "" {
		g.admin.Catalog.LeaveQueue(p.turn, outcome)
		p.turn = ""
	}
}

func metJob(err error) bool {
	return fault.Is(err, fault.Conflict) && (strings.Contains(err.Error(), table.BeingRemoved) || strings.Contains(err.Error(), store.BeingLoaded))
}
