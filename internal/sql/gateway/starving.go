package gateway

import (
	"context"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/storage/txn"
)

// longestReservation is well within the time for which the writers that give way are retried by default.
const longestReservation = 20 * time.Second

// overwrites are the tries that a statement has lost to others' writes of its rows.
type overwrites struct {
	txn.Precedence
	streak
}

// starve takes the error of a try, and reports whether the statement should reserve its rows.
func (o *overwrites) starve(err error, isLast bool) bool {
	if testhook.On("never-reserve-rows") {
		return false
	}
	return txn.WasOverwritten(err) && (o.lengthen() || isLast)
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
	longest := longestReservation
	if testhook.On("short-reservation") {
		longest = time.Second
	}
	limited, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	defer g.config.Txns.Reserve(limited, &o.Precedence)()
	testhook.Wait(ctx, "after-reserving")
	return g.tryInTurn(ctx, stmt, kind)
}
