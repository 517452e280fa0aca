package ddl

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// allowStaleCopy lets a session put a copy in the place of a source that has changed since. It is off because that
// loses confirmed writes. Turn it on to go back to a saved copy on purpose. See journal/copy-and-rename.md.
const allowStaleCopy = "allow_stale_copy"

func init() {
	sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{&sql.MysqlSystemVariable{
		Name: allowStaleCopy, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Session), Dynamic: true,
		Type: types.NewSystemBoolType(allowStaleCopy), Default: int8(0),
	}})
}

func (r *Runner) rename(call *statement.Call, stmt *ast.DDL) error {
	moves, err := readMoves(call, stmt)
	if err != nil {
		return err
	}
	allowsStale, err := call.GetSessionVariable(call.Context, allowStaleCopy)
	if err != nil {
		return err
	}
	arrived, err := session.WithArrival(call.Context, true)
	if err != nil {
		return err
	}
	wait := session.LockWait(call.Context)
	testhook.Wait(call, "before-migration")
	return r.Catalog.AtTurn(arrived, order.Drop, "RENAME TABLE", tables.NamesOf(moves), call.Permit(), wait, func(turn fence.Turn) error {
		swaps, err := r.swapsIn(call, moves)
		if err != nil {
			return err
		}
		checks := len(swaps) > 0 && allowsStale == int8(0)
		if checks {
			if err := r.freezeUnchanged(call, turn, swaps); err != nil {
				return err
			}
		}
		return r.Catalog.Migrate(call, fence.Rename(moves).Swapping(turn, swaps, checks), call.Permit(), wait)
	})
}

func readMoves(call *statement.Call, stmt *ast.DDL) ([]tables.Move, error) {
	moves := make([]tables.Move, len(stmt.FromTables))
	for i := range moves {
		from, err := call.Authorize(stmt.FromTables[i], sql.PrivilegeType_Alter, sql.PrivilegeType_Drop)
		if err != nil {
			return nil, err
		}
		to, err := call.Authorize(stmt.ToTables[i], sql.PrivilegeType_Create, sql.PrivilegeType_Insert)
		if err != nil {
			return nil, err
		}
		if err := schema.CheckName(to.Table); err != nil {
			return nil, err
		}
		moves[i] = tables.Move{From: from, To: to}
	}
	return moves, nil
}

// swapsIn returns those that the moves would make now.
func (r *Runner) swapsIn(ctx context.Context, moves []tables.Move) (swaps []tables.Swap, err error) {
	_, view, err := r.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	dropped, err := r.Catalog.Dropped(ctx, view.MissingSources(moves))
	if err != nil {
		return nil, err
	}
	var jobs []fence.Job
	if view.MayMoveFormerCopy(moves) {
		if jobs, err = r.Catalog.Jobs(ctx); err != nil {
			return nil, err
		}
	}
	for _, swap := range view.Swaps(moves, dropped, fence.CopiedBy(jobs...)) {
		if swap.UndoneAt != 0 {
			reused, err := r.Bulk.ChangedSince(ctx, swap.Copy.ID, mvcc.Snapshot{At: swap.UndoneAt, LastLoad: swap.UndoneAt})
			if err != nil {
				return nil, err
			}
			if reused {
				continue
			}
		}
		swaps = append(swaps, swap)
	}
	return swaps, nil
}

// freezeUnchanged stops the commits to the sources of the swaps, and fails unless their copies have seen the last one.
func (r *Runner) freezeUnchanged(ctx context.Context, turn fence.Turn, swaps []tables.Swap) error {
	// Asking first keeps a swap that is bound to fail from disturbing any writer.
	if err := r.refuseStale(ctx, swaps); err != nil {
		return err
	}
	testhook.Wait(ctx, "before-freeze")
	if err := r.Catalog.Freeze(ctx, turn, swaps); err != nil {
		return err
	}
	if err := r.refuseStale(ctx, swaps); err != nil {
		return err
	}
	testhook.Wait(ctx, "before-swap")
	return nil
}

func (r *Runner) refuseStale(ctx context.Context, swaps []tables.Swap) error {
	for _, swap := range swaps {
		changed, err := r.Bulk.ChangedSince(ctx, swap.Source.ID, swap.Source.Snapshot)
		if err != nil {
			return err
		}
		if changed || swap.Displaced || swap.Unknown {
			return swap.Stale()
		}
	}
	return nil
}
