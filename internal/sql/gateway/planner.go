package gateway

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/memo"
)

const (
	// assumedRows is the size that the planner is told for every table. There are
	// no statistics, and a large figure makes it prefer lookups to scans.
	assumedRows = 1_000_000
	// wholeTablePenalty outweighs any other difference between two plans.
	wholeTablePenalty = 1e6
)

type largeTables struct{ sql.StatsProvider }

func (largeTables) RowCount(*sql.Context, string, string, sql.Table) (uint64, error) {
	return assumedRows, nil
}

// coster keeps a join that starts from a lookup by key from reading the whole of its other table.
// The engine's own takes any filter to keep most rows.
type coster struct{ memo.Coster }

func (c coster) EstimateCost(ctx *sql.Context, rel memo.RelExpr, stats sql.StatsProvider) (float64, error) {
	cost, err := c.Coster.EstimateCost(ctx, rel, stats)
	if join, ok := rel.(memo.JoinRel); ok {
		j := join.JoinPrivate()
		left, right := isPinned(ctx, j.Left), isPinned(ctx, j.Right)
		if left != right && (right || !j.Op.IsLookup()) {
			cost *= wholeTablePenalty
		}
	}
	return cost, err
}

// isPinned reports whether a side of a join is one row, or comes from a range of an index.
func isPinned(ctx *sql.Context, side *memo.ExprGroup) bool {
	switch best := side.Best.(type) {
	case *memo.IndexScan:
		return true
	case *memo.Filter:
		return side.RelProps.FuncDeps(ctx).HasMax1Row() || isPinned(ctx, best.Child)
	case memo.JoinRel:
		return best.JoinPrivate().Op.IsLookup() && isPinned(ctx, best.JoinPrivate().Left)
	default:
		return false
	}
}
