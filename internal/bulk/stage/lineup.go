package stage

import (
	"context"
	"slices"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/lineup"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/codec"
)

// Each part of a join reads all the rows again, which soon costs more than sorting its own share.
const rowsPerPart, mostParts = 1 << 20, 16

// ExpectComparison comes before the last pass of a draft. The shards guard its keys already, so that pass's tasks can
// answer the first round of CompareRows. Those of an earlier coordinator may have been asked something else.
func (l *Load) ExpectComparison(relations []lineup.Relation) {
	if condensed := lineup.Condense(relations); len(condensed) > 0 && !l.Resumed {
		l.Order.GlanceAt = new(lineup.SoughtBy(condensed))
	}
}

// leftByTasks returns the relations that their glimpses leave open, if they have taken the right ones.
func (l *Load) leftByTasks(relations []lineup.Relation) (open []lineup.Relation, glanced bool) {
	if l.Order.GlanceAt == nil || !l.Order.GlanceAt.Equal(lineup.SoughtBy(relations)) {
		return relations, false
	}
	return l.Totals.Corrected.Glimpse.Open(relations, l.Plan.Table.Shards), true
}

// addsNoRow reports whether on_duplicate has met a stored row for each of the input's.
func (l *Load) addsNoRow() bool {
	met := l.Totals.Corrected
	return !l.Plan.Options.DryRun && met.Replaced+int64(met.Skipped.Count) > 0 && int64(l.Totals.Rows.Count) <= met.Replaced
}

// CompareRows returns a row that the table keeps and that the load would store again, or nil. The load must be staged and
// verified, or be a dry run that has ended. The shards then guard its keys, so no row can leave one of them unnoticed.
//
// It asks in up to three rounds: whether any related row is kept or has moved, how many each side has, and which have equal first keys.
func (l *Load) CompareRows(ctx context.Context, relations []lineup.Relation) (*lineup.Clash, error) {
	condensed, glanced := l.leftByTasks(lineup.Condense(relations))
	if l.addsNoRow() { // such relations are only about the rows that take no stored one's place
		condensed = slices.DeleteFunc(condensed, func(r lineup.Relation) bool { return r.By == lineup.Always })
	}
	if len(condensed) == 0 {
		return nil, nil
	}
	rows, err := l.lineUp(ctx)
	if err != nil {
		return nil, err
	}
	if !glanced {
		if condensed, err = l.glance(ctx, rows, condensed); len(condensed) == 0 {
			return nil, err
		}
	}
	if rows.DryRun && rows.OnDuplicate == "" {
		if rows.Keepers, err = l.keepDryRows(ctx); err != nil {
			return nil, err
		}
	}
	census, err := l.takeCensus(ctx, rows, condensed)
	if err != nil {
		return nil, err
	}
	pair, open := census.Judge(condensed)
	if len(open.Relations) > 0 {
		pair, err = l.join(ctx, rows, open)
	}
	if pair == nil || err != nil {
		return nil, err
	}
	key := codec.New(l.Plan.Table).DescribePrimary(pair.Kept.Key)
	return &lineup.Clash{Relation: pair.Under(relations), Added: pair.Added.Origin, Stored: pair.Kept.Origin, Key: key}, nil
}

func (l *Load) lineUp(ctx context.Context) (worker.Lineup, error) {
	p := l.Plan
	rows := worker.LineupOf(&p.Recipe)
	if rows.Version, rows.Staged = l.Order.Version, l.WithFiles; p.NeedsDraft() {
		rows.Keepers = l.keepers
	}
	if rows.DryRun {
		rows.Snapshot = l.snapshot
		return rows, nil
	}
	now, view, err := l.Catalog.Now(ctx)
	if err != nil {
		return rows, err
	}
	table, err := job.TableIn(view, p.Table.ID)
	if err == nil {
		rows.Snapshot = table.Snapshot(now)
	}
	return rows, err
}

// keepDryRows reads the input of a dry run again, as a draft, since its builders have kept no files.
func (l *Load) keepDryRows(ctx context.Context) (map[int]placement.NodeID, error) {
	p := *l.Plan
	p.Snapshot, p.Correction.Kind = l.snapshot, nil
	p.Tasks = slices.DeleteFunc(slices.Clone(p.Tasks), plan.Task.IsCorrection)
	l.keepers = map[int]placement.NodeID{}
	draft := l.StartLoad(p.Draft(), l.Order.Version)
	draft.snapshot = l.snapshot
	return l.keepers, draft.EncodeBuildAndStage(ctx)
}

// glance returns the relations that are still open after the first round.
func (l *Load) glance(ctx context.Context, rows worker.Lineup, relations []lineup.Relation) ([]lineup.Relation, error) {
	order, err := l.OrderToRead(l.Plan.Table)
	if err != nil {
		return nil, err
	}
	var all lineup.Glimpse
	err = job.ShardWork[worker.GlanceRequest, lineup.Glimpse]{
		Table: l.Plan.Table, Unit: l.Fleet.Hosted, Method: worker.Glance, Brief: true,
		Request: worker.GlanceRequest{Order: order, Lineup: rows, Sought: lineup.SoughtBy(relations)}, Done: all.Merge,
	}.Do(ctx, l.Coordinator)
	if err != nil {
		return nil, err
	}
	return all.Open(relations, l.Plan.Table.Shards), nil
}

func (l *Load) takeCensus(ctx context.Context, rows worker.Lineup, relations []lineup.Relation) (all lineup.Census, _ error) {
	order, err := l.OrderToRead(l.Plan.Table)
	if err != nil {
		return all, err
	}
	err = job.ShardWork[worker.CountRowsRequest, lineup.Census]{
		Table: l.Plan.Table, Unit: l.Fleet.Hosted, Method: worker.CountRows,
		Request: worker.CountRowsRequest{Order: order, Lineup: rows, Relations: relations}, Done: all.Merge,
	}.Do(ctx, l.Coordinator)
	return all, err
}

func (l *Load) join(ctx context.Context, rows worker.Lineup, join lineup.Join) (found *lineup.Pair, err error) {
	wanted := 1 + int(join.Rows/rowsPerPart)
	if testhook.On("many-join-parts") {
		wanted = mostParts
	}
	parts := make([]int, min(wanted, mostParts, max(len(l.Participants.Active), 1)))
	for i := range parts {
		parts[i] = i
	}
	err = job.TableWork[int, *lineup.Pair]{
		Table: l.Plan.Table, Items: parts, Unit: func(int) schedule.Unit { return schedule.Unit{} },
		Call: func(ctx context.Context, addr string, order worker.Order, part int) (*lineup.Pair, error) {
			return worker.JoinRows.Call(ctx, l.Client, addr, worker.JoinRowsRequest{Order: order, Lineup: rows, Join: join, Part: part, Parts: len(parts)})
		},
		Done: func(_ int, pair *lineup.Pair) error {
			if pair != nil {
				found = pair
			}
			return nil
		},
	}.Do(ctx, l.Coordinator)
	return found, err
}
