package gateway

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/data/schema"
)

// refusalKeptFor outlasts a client's pause before it sends a statement again.
const refusalKeptFor = 10 * time.Minute

var statementSeed = maphash.MakeSeed()

// refusedRemovals are the statements that have lately failed because an import skipped one of their rows. Beside a feed
// that repeats itself they would fail each time. So they take their places before they begin, and the imports wait.
type refusedRemovals struct {
	targets sync.Map // of *schema.Table, by statementID
}

func statementID(ctx *sql.Context, stmt Statement) uint64 {
	return maphash.Comparable(statementSeed, [...]string{ctx.Client().User, ctx.GetCurrentDatabase(), stmt.Text})
}

// note takes a write's outcome.
func (all *refusedRemovals) note(ctx *sql.Context, stmt Statement, outcome error) {
	r, found := ctx.Value(removalKey{}).(*removal)
	if !found || !skips.IsRefusal(outcome) {
		return
	}
	id := statementID(ctx, stmt)
	all.targets.Store(id, r.target.Table)
	time.AfterFunc(refusalKeptFor, func() { all.targets.Delete(id) })
}

// queueFirst comes before a write's first try.
func (all *refusedRemovals) queueFirst(ctx *sql.Context, stmt Statement) error {
	table, wasRefused := all.targets.Load(statementID(ctx, stmt))
	r, found := ctx.Value(removalKey{}).(*removal)
	if !wasRefused || !found {
		return nil
	}
	r.target.Table = table.(*schema.Table)
	return takePlace(ctx)
}
