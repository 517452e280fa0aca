package gateway

import (
	"errors"
	"reflect"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/sql/admin"
	"bulkhead/internal/sql/session"
)

func (s Statement) size() int { return len(s.Text) + s.boundBytes }

// mayPostpone reports whether a statement is a write that the session could keep, to wait for its rows later.
func mayPostpone(ctx *sql.Context, stmt Statement) bool {
	return session.Of(ctx).HasRoomToPostpone(stmt.size()) && stmt.is(session.Writes) && !isA[*admin.LoadData](stmt.Parsed)
}

// takeTurnBefore comes before Run, and before ctx has any value that is meant for this statement alone.
func takeTurnBefore(ctx *sql.Context, stmt Statement) error {
	if !session.Of(ctx).HasPostponed() || isA[*sqlparser.Rollback](stmt.Parsed) || mayPostpone(ctx, stmt) {
		return nil
	}
	return session.TakeTurn(ctx, isA[*sqlparser.Commit](stmt.Parsed) && stmt.is(session.Ends))
}

// tryInTransaction runs a read or a write that is not a transaction of its own.
func (g *Gateway) tryInTransaction(ctx *sql.Context, stmt Statement, kind session.Kind,
) (sql.Schema, sql.RowIter, error) {
	if !mayPostpone(ctx, stmt) {
		return g.tryInTurn(ctx, stmt, kind)
	}
	session.Of(ctx).AllowPostponing()
	schema, rows, err := g.tryInTurn(ctx, stmt, kind)
	if errors.Is(err, session.ErrNeedsTurn) {
		if err := session.TakeTurn(ctx, false); err != nil {
			return nil, nil, err
		}
		schema, rows, err = g.tryInTurn(ctx, stmt, kind)
	}
	if err == nil && session.Of(ctx).HasPostponed() {
		answer, sent := rows.(*result).held, ctx.QueryTime()
		session.KeepPostponed(ctx, stmt.size(), func(ctx *sql.Context) error {
			ctx = ctx.WithContext(stmt.passage().With(ctx.Context)).WithQuery(stmt.Text)
			ctx.SetQueryTime(sent) // for NOW(), since its turn may come on another day
			_, again, err := g.tryInTurn(ctx, stmt, kind)
			if err == nil && !reflect.DeepEqual(answer, again.(*result).held) {
				return session.ErrOtherAnswer
			}
			return err
		})
	}
	return schema, rows, err
}
