package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/shuffle"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/data/runs"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store"
)

// leastBuildMemory keeps a small node from sorting so many shards at once that every run is tiny.
const leastBuildMemory = 16 << 20

// rowCopies is how often a row can be in memory at once while it is sorted, packed and written.
const rowCopies = 8

// defaultMaxOpenRuns is the fan-in of a merge unless bulk_max_open_runs sets it.
const defaultMaxOpenRuns = 64

// builder makes one shard's files.
type builder struct {
	*session
	req   BuildRequest
	shard int
	dir   string

	intake  intake
	sorter  *stage.Shard
	staged  []stagedFile
	scratch []string // a dry run's files of unique keys
}

// build is steps 4 to 6 of an import for some shards, on a node that holds them or on a guest.
func (s *session) build(ctx context.Context, req BuildRequest) (Built, error) {
	sources, err := s.manifest(req)
	if err != nil {
		return Built{}, err
	}
	builders := map[int]*builder{}
	var steps []func(context.Context) (Built, error)
	for _, shard := range req.Shards {
		load, err := s.prepared(ctx, req, shard)
		if err != nil {
			return Built{}, err
		}
		if load != nil {
			steps = append(steps, func(ctx context.Context) (Built, error) { return s.checkPrepared(ctx, shard, *load) })
			continue
		}
		b := s.newBuilder(ctx, req, shard)
		defer b.close()
		builders[shard], steps = b, append(steps, b.finish)
	}
	perShard := rowCopies * int64(req.Longest)
	width := int(max(s.Memory/2/(perShard+1), 1)) // how many pulls or shards have room for the longest row
	if len(builders) == 0 {
		return runSteps(ctx, steps, width)
	}

	release, err := s.reserve(ctx, max(leastBuildMemory, perShard*int64(len(builders))))
	if err != nil {
		return Built{}, err
	}
	defer release()
	s.building.Add(int64(len(builders)))
	defer s.building.Add(-int64(len(builders)))
	err = s.pullAll(ctx, sources, slices.Sorted(maps.Keys(builders)), width, func(frame shuffle.Frame) error {
		return builders[frame.Shard].intake.receive(ctx, frame)
	})
	if missing, ok := errors.AsType[*Missing](err); ok {
		return Built{Missing: missing}, nil
	} else if err != nil {
		return Built{}, err
	}
	return runSteps(ctx, steps, width)
}

func runSteps(ctx context.Context, steps []func(context.Context) (Built, error), width int) (all Built, err error) {
	var group errgroup.Group // with no cancelling: a shard that gets prepared needn't be built again
	group.SetLimit(width)
	results := make([]Built, len(steps))
	for i, step := range steps {
		group.Go(func() (err error) {
			results[i], err = step(yield.Fork(ctx))
			return err
		})
	}
	err = group.Wait()
	for _, result := range results {
		all.Merge(result)
	}
	return all, err
}

func (s *session) prepared(ctx context.Context, req BuildRequest, shard int) (*store.Load, error) {
	if s.recipe.Options.DryRun || req.Guest {
		return nil, nil
	}
	return withShard(ctx, func(ctx context.Context) (*store.Load, error) {
		return s.Store.Prepared(ctx, shard, s.recipe.Table.ID, s.version)
	})
}

func (s *session) newBuilder(ctx context.Context, req BuildRequest, shard int) *builder {
	b := &builder{session: s, req: req, shard: shard, dir: filepath.Join(s.dir, fmt.Sprintf("shard-%d-%x", shard, rand.Uint64()))}
	config := stage.Config{
		Codec: s.planned, Shard: shard, Version: s.version,
		Indexes:       plan.Built(s.recipe.Table, s.recipe.IndexBuild),
		Sort:          runs.Config{Dir: b.dir, Memory: s.sortMemory, MaxOpen: s.maxOpenRuns},
		FileSize:      plan.FileSize,
		MaxFiles:      s.recipe.MaxFiles,
		MaxDuplicates: s.recipe.Options.Duplicates(),
		Create:        func(index schema.IndexID) (io.WriteCloser, error) { return b.create(ctx, index) },
	}
	if testhook.On("files-per-worker") {
		config.FileSize, config.MaxFiles = 1, config.MaxFiles*max(s.Catalog.Settings().Workers, 1)
	}
	b.sorter = stage.NewShard(config)
	b.intake = intake{session: s, add: func(frame shuffle.Frame) error {
		return b.sorter.Add(s.shuffled[frame.Stream], frame.Entries)
	}}
	return b
}

func (b *builder) close() {
	// The session's folder goes when the job ends, whatever stays here.
	_, _ = b.sorter.Close(), os.RemoveAll(b.dir)
}

// sortMemory is one shard's share. Being asked also shows a long sort to be alive.
func (s *session) sortMemory() int64 {
	s.work.Add(1)
	node := s.Memory / 2
	if set := s.Catalog.Settings().SortMemory; set > 0 {
		node = min(node, set)
	}
	return node / max(s.building.Load(), 1)
}

func (s *session) maxOpenRuns() int {
	s.work.Add(1)
	if set := s.Catalog.Settings().MaxOpenRuns; set > 0 {
		return set
	}
	return defaultMaxOpenRuns
}

// finish sorts what was pulled into files, and stages them unless they are known to be useless.
func (b *builder) finish(ctx context.Context) (Built, error) {
	if b.intake.err != nil {
		return Built{}, b.intake.err
	}
	repeated, err := b.sorter.Build(ctx)
	if err = errors.Join(err, b.sorter.Close()); err != nil {
		return Built{}, err
	}
	switch {
	case b.recipe.Options.DryRun:
		taken, err := b.Store.Taken(ctx, b.shard, b.req.Snapshot, b.scratch, b.recipe.Options.Duplicates())
		return Built{Repeated: repeated, Taken: taken}, err
	case len(repeated) > 0:
		return Built{Repeated: repeated}, nil
	}
	return b.stage(ctx)
}
