package workload

import (
	"context"
	"database/sql"
	"errors"
	"time"
)

// killWithin is about as long as a commit takes.
const killWithin = 4 * time.Millisecond

func killed(s step) step {
	return func(c client, ctx context.Context) {
		c.killed = true
		s(c, ctx)
	}
}

// commit sends the statement that commits. For a killed client, any node is told to interrupt it meanwhile.
func (c client) commit(ctx context.Context, conn *sql.Conn, statement string, args ...any) error {
	if c.killed {
		defer hangUp(conn) // a late KILL must meet no other statement
		id, err := c.query(ctx, conn, "SELECT CONNECTION_ID()")
		if err != nil {
			return errors.Join(errNotSent, err)
		}
		killer := c.Nodes[c.random.IntN(len(c.Nodes))]
		defer time.AfterFunc(time.Duration(c.random.Int64N(int64(killWithin))), func() {
			_, _ = killer.ExecContext(ctx, "KILL QUERY "+id.rows[0][0]) // the statement's answer must be true either way
		}).Stop()
	}
	_, err := c.query(ctx, conn, statement, args...)
	return err
}
