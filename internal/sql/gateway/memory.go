package gateway

import (
	"cmp"
	"errors"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/sql/session"
)

// treeBytes is about what each byte of a statement takes to parse and plan, if its values are short.
const treeBytes = 50

// sortShare is the part of the statements' memory past which a sort spills.
const sortShare = 4

// shortStatement is never refused for its length: it may be the COMMIT or ROLLBACK that frees the memory.
const shortStatement = 256

// makeRoom reserves memory for a statement's tree, and marks the session as running until done is called.
// A long statement is more likely to have long values, and must leave room for what it writes.
func (g *Gateway) makeRoom(ctx *sql.Context, length int) (done func(), err error) {
	account, size := session.Of(ctx).Account(), min(int64(length)*treeBytes, g.config.Memory/3)
	if length <= shortStatement {
		size = 0
	}
	account.SetRunning(true)
	if err := account.Grow(ctx, size); err != nil {
		account.SetRunning(false)
		return nil, err
	}
	return func() {
		account.Shrink(size)
		account.SetRunning(false)
	}, nil
}

// mayWait reports whether a statement that found the memory taken should run again. A long one would keep its tree's share from the others.
func mayWait(stmt Statement, err error) bool {
	return errors.Is(err, memory.ErrBusy) && len(stmt.Text)*treeBytes < 1<<20
}

const (
	// connectionBytes is about what an idle connection takes, in buffers and system variables.
	connectionBytes = 64 << 10
	// connectionsCeiling is MySQL's.
	connectionsCeiling = 100_000
)

// mostConnections lets idle connections take as much again as the statements share.
func (g *Gateway) mostConnections() int64 {
	return min(cmp.Or(g.config.Memory/connectionBytes, connectionsCeiling), connectionsCeiling)
}

func showMaxConnections(most int64) {
	const name = "max_connections"
	sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{&sql.MysqlSystemVariable{
		Name: name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Global), Type: types.NewSystemIntType(name, 1, most, false), Default: most,
	}})
}
