package change

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog/fence"
)

// undoGuard is the stage.Input that fails an undo whose staged rows the table holds again, under whatever keys.
type undoGuard struct {
	*changing
	load   *stage.Load
	undone fence.PastLoad

	rivals  []uint64
	refusal error
}

// Enter does nothing, since the rows are judged only once they are staged.
func (*undoGuard) Enter(context.Context, *stage.Load) {}

func (g *undoGuard) EnterAgain(ctx context.Context) { g.refusal = g.judge(ctx) }

func (g *undoGuard) Rivals() ([]uint64, error) { return g.rivals, g.refusal }

func (g *undoGuard) judge(ctx context.Context) error {
	verdict, err := g.LedgerOf(g.Job.Table).JudgeReturn(ctx, g.Job, g.undone, g.load.Totals.Origins.Set())
	if err != nil {
		return err
	}
	g.rivals = verdict.Rivals
	clash, err := g.load.CompareRows(ctx, verdict.Relations())
	if clash == nil {
		return err
	}
	example := ""
	if clash.Key != "" {
		example = ", such as the one with primary key " + clash.Key
	}
	return fault.New(fault.BadInput, "job %d cannot be undone: the table holds rows that the job removed again%s: "+
		"undo the job that brought them, delete them, or undo this one WITH reload", g.undone.Job, example)
}
