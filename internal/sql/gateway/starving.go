package gateway

import (
	"context"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/storage/store"
	"bulkhead/internal/storage/txn"
)

// overwrites are the tries that a statement has lost to others' writes of its rows.
type overwrites struct {
	txn.Precedence
	streak
}

// starve takes the error of a try, and reports whether the statement should reserve its rows.
func (o *overwrites) starve(err error, isLast bool) bool {
	return txn.WasOverwritten(err) && compat.Active() >= 6 && (o.lengthen() || isLast)
}

// streak is a run of lost tries.
type streak struct {
	count int
	since time.Time
}

// lengthen adds a try, and reports whether the write starves.
func (s *streak) lengthen() bool {
	if s.count++; s.count == 1 {
		s.since = time.Now()
	}
	return s.count >= leastLosses && time.Since(s.since) >= starvedAfter
}

// tryFirst is tryInTurn while the other writers of the last try's rows give way.
func (g *Gateway) tryFirst(ctx *sql.Context, stmt Statement, kind session.Kind, o *overwrites) (sql.Schema, sql.RowIter, error) {
	o.count = 0 // should this not help, they have their turn again
	defer g.config.Txns.Reserve(ctx, &o.Precedence)()
	testhook.Wait(ctx, "after-reserving")
	return g.tryInTurn(ctx, stmt, kind)
}

// mayReserve takes the error of a diverted statement's job.
func mayReserve(d *backend.Diversion, err error) bool {
	const mostRows = 500_000 // the meta is sent their hashes every second
	return err != nil && strings.Contains(err.Error(), store.ErrRowWritten.Error()) && d.Removed <= mostRows && compat.Active() >= 6
}

// reserveForJob does nothing if starved has no rows.
func (g *Gateway) reserveForJob(ctx context.Context, starved *txn.Precedence) (release func()) {
	// A job may queue for hours, and the writers that give way retry for 50 s by default.
	ctx, release = context.WithTimeout(ctx, 30*time.Second)
	if starved.HasRows() {
		g.config.Txns.Reserve(ctx, starved)
	}
	return release
}
