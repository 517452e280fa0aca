package session

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/data/schema"
)

// Actor takes the place of the session's account while a view's tables are looked up.
type Actor struct {
	schema.Definer
	// Describes is for a view whose columns are only to be listed, which takes no privilege on its tables.
	Describes bool
}

type actorKey struct{}

// ActingAs returns a context in which the actor's privileges count. Nothing may run in it.
func ActingAs(ctx *sql.Context, actor Actor) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, actorKey{}, actor))
}

// ActorOf reports false if the session's own privileges count.
func ActorOf(ctx context.Context) (Actor, bool) {
	actor, acts := ctx.Value(actorKey{}).(Actor)
	return actor, acts
}
