package bulk

import (
	"context"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/catalog"
	"bulkhead/internal/fault"
	"bulkhead/internal/format"
	"bulkhead/internal/placement"
)

// planImport is step 1.
func (c *coordinator) planImport(ctx context.Context) (*plan.Plan, error) {
	if p, err := c.savedPlan(ctx); p != nil || err != nil {
		return p, err
	}
	c.progress.enter(phasePlan)
	table, err := c.table(ctx)
	if err != nil {
		return nil, err
	}
	recipe, err := plan.NewRecipe(c.spec, table, time.Now())
	if err != nil {
		return nil, err
	}
	objects, err := c.Sources.List(ctx, c.spec.URL, func(found int) {
		c.progress.update(func(p *catalog.Progress) { p.Files = int64(found) })
	})
	if err != nil {
		return nil, err
	}
	if want := c.spec.Options.ExpectFiles; want > 0 && want != len(objects) {
		return nil, fault.New(fault.BadInput, "%s matches %d files, but expect_files is %d", c.spec.URL, len(objects), want)
	}

	layout, _ := c.Catalog.Map()
	recipe.Shards = len(layout.Shards)
	taskSize := plan.TaskSize(objects, c.spec.Options.Dialect, c.totalWorkers(layout))
	files := make([][]format.Piece, len(objects))
	for i, object := range objects {
		if files[i], err = format.Cut(object, c.spec.Options.Dialect, taskSize); err != nil {
			return nil, err
		}
	}
	p := plan.Import(recipe, files, taskSize)
	c.progress.update(func(progress *catalog.Progress) { progress.Files, progress.Bytes = int64(p.Files), p.Bytes })
	return p, c.checkSpace(ctx, layout, p)
}

// savedPlan returns the plan of an earlier coordinator, or nil.
func (c *coordinator) savedPlan(ctx context.Context) (*plan.Plan, error) {
	if c.job.Epoch == 1 {
		return nil, nil
	}
	stored, err := c.Catalog.Plan(ctx, c.job.ID)
	if err != nil || stored == nil {
		return nil, err
	}
	return plan.Decode(stored)
}

// checkSpace refuses an import for which some shard lacks room on a majority of its replicas.
func (s *Service) checkSpace(ctx context.Context, layout *placement.Map, p *plan.Plan) error {
	const worthAsking = 1 << 20
	if p.Bytes < worthAsking || p.Options.DryRun {
		return nil
	}
	type device struct {
		machine string
		id      uint64
	}
	disks := askAll(ctx, s, worker.Space, struct{}{})
	deviceOf := func(id placement.NodeID) device { return device{layout.Nodes[id].Machine, disks[id].Device} }
	need := map[device]uint64{}
	for _, shard := range layout.Shards {
		for _, id := range shard.Target {
			need[deviceOf(id)] += p.LeastStored() / uint64(len(layout.Shards))
		}
	}
	for _, shard := range layout.Shards {
		short := slices.DeleteFunc(slices.Clone(shard.Target), func(id placement.NodeID) bool {
			disk, answered := disks[id]
			return !answered || disk.Free >= need[deviceOf(id)]
		})
		if 2*len(short) >= len(shard.Target) {
			return fault.New(fault.NoSpace, "the import needs about %s on the disk of node %s, which has %s free",
				humanize.IBytes(need[deviceOf(short[0])]), layout.Nodes[short[0]].Name, humanize.IBytes(disks[short[0]].Free))
		}
	}
	return nil
}
