package check

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
)

// CheckProgress is told how many of a check's pieces are done. The total grows until every shard has been cut.
type CheckProgress func(done, total int)

// checkShards has a replica of each shard answer a request. A large shard is checked in pieces of a few seconds,
// so a node that fails costs only the pieces that it was reading.
func (s *Service) checkShards(
	ctx context.Context, req worker.CheckRequest, progress CheckProgress, except ...int,
) (all worker.Checked, err error) {
	var shards []worker.CheckRequest
	req.MayCut = req.Probe == nil
	for req.Shard = range req.Table.Shards {
		if !slices.Contains(except, req.Shard) {
			shards = append(shards, req)
		}
	}
	all.Violations = map[string]int64{}
	fleet, done, total := s.NewFleet(), 0, len(shards)
	err = schedule.Work[worker.CheckRequest, worker.Checked]{
		Fleet: fleet, Map: s.Catalog.Map, Slots: s.Workers, Items: shards,
		Place: func(requests []worker.CheckRequest) (units []schedule.Unit) {
			for _, req := range requests {
				units = append(units, fleet.Hosted(req.Shard))
			}
			return units
		},
		Run: func(ctx context.Context, node placement.Node, req worker.CheckRequest, _ func()) (worker.Checked, error) {
			if req.Piece != nil {
				yieldToImports(ctx, s.Catalog.Unsettled, s.Catalog.Job)
			}
			return worker.Check.Call(ctx, s.Client, node.Addr, req)
		},
		Done: func(req worker.CheckRequest, checked worker.Checked) (pieces []worker.CheckRequest, _ error) {
			all.Merge(checked)
			req.MayCut = false
			for _, piece := range checked.Pieces {
				req.Piece = &piece
				pieces = append(pieces, req)
			}
			done, total = done+1, total+len(pieces)
			if progress != nil {
				progress(done, total)
			}
			return pieces, nil
		},
	}.Do(ctx)
	return all, err
}

const (
	// largeImport is the input from which an import would notice that a check shares its cores.
	largeImport = 64 << 20
	// longestYield lets a check end though imports never do. It is several times what a piece takes.
	longestYield = 10 * time.Second
)

// yieldToImports waits, for a while, until no large import runs.
// The unsettled jobs come without their progress, so each that has its table is read.
func yieldToImports(
	ctx context.Context, unsettled func() ([]*catalog.Job, <-chan struct{}), read func(context.Context, uint64) (catalog.Job, error),
) {
	ctx, cancel := context.WithTimeout(ctx, longestYield)
	defer cancel()
	isLarge := func(j *catalog.Job) bool {
		if j.Ended() || j.Paused || !j.Claimed {
			return false
		}
		job, err := read(ctx, j.ID)
		return err == nil && job.Progress.Bytes >= largeImport
	}
	for jobs, changed := unsettled(); slices.ContainsFunc(jobs, isLarge); jobs, changed = unsettled() {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
