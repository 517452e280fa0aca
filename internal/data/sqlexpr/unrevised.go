package sqlexpr

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"bulkhead/internal/base/compat"
)

type unrevisedKey struct{}

// Unrevised binds as releases before 0.9.0 did, for the definitions that they stored. There FIND_IN_SET pads as = does,
// a number made of PI() prints other digits, and a constant need not fit the character set that it is compared in.
func Unrevised(ctx *sql.Context) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, unrevisedKey{}, true))
}

// Revises reports whether the cluster has left those releases behind. Until then, one query may run on both kinds of node.
func Revises() bool { return compat.Active() >= 8 }

func isUnrevised(ctx *sql.Context) bool { return !Revises() || ctx.Value(unrevisedKey{}) != nil }

// IsOutdated reports whether e was bound Unrevised, and so may give another value than a query with the same text.
func IsOutdated(ctx *sql.Context, e sql.Expression) bool {
	return transform.InspectExpr(ctx, e, func(ctx *sql.Context, e sql.Expression) bool {
		c, ok := e.(*call)
		return ok && (c.outdated || c.name == "pi" && isUnrevised(ctx))
	})
}
