package gateway

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/admin"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/session"
)

// removal is what a DELETE or an UPDATE needs to take its admin.Place while it runs as a transaction.
type removal struct {
	kind   fence.Kind
	target backend.Target
	// sets are those of an UPDATE.
	sets sqlparser.AssignmentExprs
	// job is nil if the statement has no condition that others can apply.
	job workersJob
}

// mayFreeKeys needs the target.
func (r *removal) mayFreeKeys() bool {
	return r.kind == fence.Delete || r.target.Table.MayFreeKeys(func(column string) bool {
		return slices.ContainsFunc(r.sets, func(set *sqlparser.AssignmentExpr) bool { return set.Name.Name.EqualString(column) })
	})
}

type removalKey struct{}

// withPlace returns the context for all the tries and jobs of a write. The caller must leave the place.
func (g *Gateway) withPlace(ctx *sql.Context, stmt sqlparser.Statement, job workersJob) (*sql.Context, *admin.Place) {
	r := &removal{kind: fence.Delete, job: job}
	if update, ok := stmt.(*sqlparser.Update); ok {
		r.kind, r.sets = fence.Update, update.Exprs
	} else if !isA[*sqlparser.Delete](stmt) {
		return ctx, nil
	}
	placed, place := g.admin.WithPlace(r.target.With(ctx.Context))
	return ctx.WithContext(context.WithValue(placed, removalKey{}, r)), place
}

// keepPlace takes the error of a try that will be repeated. It queues a write that is about to wait for a job.
func keepPlace(ctx *sql.Context, loss error) error {
	if !metJob(loss) {
		return nil
	}
	defer testhook.Wait(ctx, "after-meeting-a-job")
	return takePlace(ctx)
}

func takePlace(ctx *sql.Context) error {
	r, found := ctx.Value(removalKey{}).(*removal)
	if !found || r.target.Table == nil || admin.PlaceOf(ctx).IsTaken() {
		return nil
	}
	if err := session.Of(ctx).Backdate(ctx); err != nil {
		return unlessInterrupted(ctx, err)
	}
	place := fence.Place{Kind: r.kind, Name: order.NameOf(r.target.Table)}
	// As a transaction or a job from a query, an UPDATE spares any row that an import replaces meanwhile.
	// But an import must not skip a row whose key it is about to free.
	if !r.mayFreeKeys() && (r.job == nil || !r.job.HasRows(ctx, manyRows)) {
		place.Removes = schema.NoRow()
	} else if r.job != nil {
		place.Removes = r.job.Condition(session.Of(ctx).Line())
	}
	return unlessInterrupted(ctx, admin.PlaceOf(ctx).Take(ctx, place))
}

// lineOfFreed returns that of the running write if it may have freed a key, and otherwise 0.
func lineOfFreed(ctx *sql.Context) mvcc.Timestamp {
	if r, found := ctx.Value(removalKey{}).(*removal); found && r.target.Table != nil && r.mayFreeKeys() {
		return session.Of(ctx).SureLine()
	}
	return 0
}

// requirePlace ends a try. Those behind a place that has lapsed have gone on, so it must outlast the commit's locks and timestamp.
func requirePlace(ctx *sql.Context) error {
	place := admin.PlaceOf(ctx)
	if place == nil || !place.IsTaken() {
		return nil
	}
	testhook.Wait(ctx, "before-placed-commit")
	tx, err := session.Txn(ctx)
	if err != nil {
		return err
	} else if tx.Size() == 0 { // there will be no commit, but the rows may be missing for that reason
		return place.Check(ctx)
	}
	tx.BeforeDecision(place.Check)
	return nil
}

func checkPlace(ctx *sql.Context) error { return unlessInterrupted(ctx, admin.PlaceOf(ctx).Check(ctx)) }

func metJob(err error) bool {
	return fault.Is(err, fault.Conflict) && fault.Has(err, fault.BeingRemoved, fault.BeingLoaded)
}
