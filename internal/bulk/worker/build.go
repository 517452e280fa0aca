package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/timeline"
	"bulkhead/internal/bulk/build"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/exchange"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/bulk/worklist"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sorting"
	"bulkhead/internal/storage/shard"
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
	req BuildRequest
	dir string

	shard *build.Shard
	// deletions is nil unless the load may have some.
	deletions *build.Shard
	unstaged  *unstaged
	inherited verify.Inherited
	// A dry run's files of unique keys.
	scratch, scratchDeletions []string
}

func (w *Worker) buildAndStage(ctx context.Context, req BuildRequest, shard ShardToBuild, release func() error) ([]Built, error) {
	req.ShardToBuild = shard
	built, err := inSession(w, unlessSlow(afterLoads((*session).build)))(ctx, req)
	if files := built.unstaged; files != nil {
		defer files.drop()
		if err = cmp.Or(err, release()); err == nil {
			built, err = inSession(w, unlessSlow((*session).stage))(ctx, StageRequest{Order: req.Order, Shard: req.Shard, files: files})
		}
	}
	return []Built{built}, err
}

// build is step 4 of an import for one shard, and the reading back of step 6.
func (s *session) build(ctx context.Context, req BuildRequest) (built Built, err error) {
	sources, err := s.manifest(req)
	if err != nil {
		return built, err
	}
	layout, _ := s.Catalog.Map()
	if req.Shard >= len(layout.Shards) {
		return built, fault.New(fault.Unavailable, "this node has not yet heard of shard %d", req.Shard)
	}
	if !req.Recipe.Options.DryRun && slices.Contains(layout.Shards[req.Shard].Holders(), s.Node) && s.Store.HasPrepared(req.Shard, req.Recipe.Table.ID, req.Version) { // by an earlier attempt
		return Built{Unchecked: true}, nil
	}
	testhook.Wait(ctx, "before-build")
	sorted, err := s.awaitRoomToSort(ctx, req)
	if err != nil {
		return built, err
	}
	defer sorted()
	perShard := rowCopies * int64(req.Longest)
	release, err := s.reserve(ctx, max(req.buildMemory(), perShard))
	if err != nil {
		return built, err
	}
	defer release()
	if req.Owner == s.Node {
		defer timeline.Begin(ctx, "build")()
	} else {
		defer timeline.Begin(ctx, "guest build")()
	}
	if !req.IsInline() { // or a batch would make the night beside it spill
		s.building.Add(1)
		defer s.building.Add(-1)
	}
	wave, leave := s.waveFor(ctx, req, len(sources))
	defer leave()
	b := s.newBuilder(ctx, req)
	defer func() { b.close(built.unstaged != nil) }()

	streams := req.Recipe.Shuffled()
	width := int(max(s.Memory/2/(perShard+1), 1)) // how many pulls have room for the longest row
	err = s.gather(ctx, req, wave, width, func(e exchange.Entries) error {
		return []*build.Shard{b.shard, b.deletions}[e.Stream/len(streams)].Add(ctx, streams[e.Stream%len(streams)], e.Part, e.Borrowed)
	})
	if missing, ok := errors.AsType[*Missing](err); ok {
		return Built{Missing: missing}, nil
	} else if err != nil {
		return built, err
	}
	// Before the gather, all of a fleet's nodes would ask the metas at the same moment.
	claimed, err := s.claimedTable(ctx)
	if err != nil {
		return built, err
	}
	if written := req.Recipe.Written(claimed.Schema); written != claimed.Schema {
		claimed = codec.New(written)
	}
	testhook.Wait(ctx, "after-gather")
	return b.finish(ctx, claimed)
}

// waveFor returns a collector that shares the shard's pulls with other shards', or nil.
func (s *session) waveFor(ctx context.Context, req BuildRequest, sources int) (wave *collector, leave func()) {
	if req.collector != nil {
		return req.collector, func() {}
	}
	wave, leave = s.joinWave(req)
	if req.Owner != s.Node && wave == nil {
		return s.collectFromOwner(ctx, req, sources)
	}
	return wave, leave
}

func (r BuildRequest) buildMemory() int64 {
	const buffers = 1 << 20
	if r.IsInline() {
		return min(buffers+rowCopies*r.Bytes/int64(r.Recipe.Table.Shards), leastBuildMemory)
	}
	return leastBuildMemory
}

func (s *session) newBuilder(ctx context.Context, req BuildRequest) *builder {
	b := &builder{session: s, req: req, unstaged: s.newUnstaged(ctx), dir: filepath.Join(s.dir, fmt.Sprintf("shard-%d-%x", req.Shard, rand.Uint64()))}
	b.unstaged.inline = req.IsInline()
	recipe := req.Recipe
	config := build.Config{
		Codec: codec.New(recipe.Written(recipe.Table)), Shard: req.Shard, Version: req.Version, Inline: b.unstaged.inline,
		Indexes:       recipe.Fills(recipe.Table),
		Sort:          sorting.Config{Dir: b.dir, Memory: s.sortMemory, MaxOpen: s.maxOpenRuns},
		FileSize:      plan.FileSize,
		MaxFiles:      recipe.MaxFiles,
		MaxDuplicates: plan.MaxDuplicates,
		Create:        func(index schema.IndexID) (io.WriteCloser, error) { return b.create(ctx, store.LoadFile{Index: index}) },
	}
	if recipe.Pass == plan.DraftPass {
		if config.Indexes, config.Draft = recipe.DraftIndexes(), true; req.onlySorts() {
			config.Indexes, b.unstaged.report.OnlySorted = []int{0}, true
		}
		config.CreateAside = func() (io.WriteCloser, error) {
			return b.create(ctx, store.LoadFile{Index: schema.PrimaryID, Aside: true})
		}
	} else if recipe.MayDelete() {
		beside := func(other *build.Shard) int64 { return max(s.sortMemory()-other.Used(), s.sortMemory()/4) }
		deleting := config
		deleting.Deletes, deleting.MaxFiles = true, recipe.DeletionFiles()
		deleting.Create = func(index schema.IndexID) (io.WriteCloser, error) {
			return b.create(ctx, store.LoadFile{Index: index, Deletes: true})
		}
		deleting.Sort.Memory = func() int64 { return beside(b.shard) }
		config.Sort.Memory = func() int64 { return beside(b.deletions) }
		b.deletions = build.NewShard(deleting)
	}
	config.Unordered = build.Unordered{Tasks: recipe.UnorderedTasks, Refusal: recipe.OrderError(), Partial: recipe.Merges()}
	b.shard = build.NewShard(config)
	return b
}

// buildDeletions must give each key once, since no row is removed twice and no two stored rows share a unique value.
// They may share one of an index that is being built, which will then fail.
func (b *builder) buildDeletions(ctx context.Context) error {
	if b.deletions == nil {
		return nil
	}
	repeated, err := b.deletions.Build(ctx)
	isOfFinished := func(key []byte) bool {
		position, _ := b.req.Recipe.Table.Index(codec.IndexOf(key))
		index := b.req.Recipe.Table.Indexes[position]
		return !index.WriteOnly || !index.Unique
	}
	if i := slices.IndexFunc(repeated, isOfFinished); i >= 0 {
		err = fault.New(fault.Corrupt, "verification failed on shard %d: two of the rows that are removed have key %.64x", b.req.Shard, repeated[i])
	} else if len(repeated) > 0 {
		err = encode.RefusalByUnfinished("two of the rows that are removed have the same value in a unique index that is being built")
	}
	return errors.Join(err, b.deletions.Close())
}

// buildEntries sets aside the rows of a draft that will probably be skipped or replace one, so that the others can stay as they are.
func (b *builder) buildEntries(ctx context.Context, claimed *codec.Table) (repeated [][]byte, err error) {
	if !b.req.Recipe.SetsAside() || b.req.onlySorts() {
		return b.shard.Build(ctx)
	}
	scan := store.LocalScan{Snapshot: claimed.Schema.Snapshot(b.req.Version), Issued: true}
	scan.Lo, scan.Hi = codec.IndexBounds(b.req.Shard, claimed.Schema.ID, schema.PrimaryID)
	if b.req.Recipe.Options.OnDuplicate == plan.Replace {
		return b.buildReplacing(ctx, claimed, scan)
	}
	err = b.Store.WithLookup(ctx, scan, func(stored shard.Lookup) (err error) {
		b.shard.SetAside(func(rows *columns.Batch) ([]int, error) { return stored(rows, nil) })
		repeated, err = b.shard.Build(ctx)
		return err
	})
	return repeated, err
}

func (b *builder) close(awaitsStage bool) {
	if !awaitsStage {
		b.unstaged.drop()
	}
	// The session's folder goes when the job ends, whatever stays here.
	if _ = b.shard.Close(); b.deletions != nil {
		_ = b.deletions.Close()
	}
	if recipe := b.req.Recipe; !b.unstaged.inline && (recipe.Pass != plan.DraftPass || !recipe.Options.DryRun) {
		_ = os.RemoveAll(b.dir)
	}
}

// sortMemory is one shard's share. Being asked also shows a long sort to be alive.
func (s *session) sortMemory() int64 {
	s.advance(1)
	node := s.Memory/2 - s.waves.Used()
	if set := s.Catalog.Settings().SortMemory; set > 0 {
		node = min(node, set)
	}
	return node / max(s.building.Load(), 1)
}

func (s *session) maxOpenRuns() int {
	s.advance(1)
	if set := s.Catalog.Settings().MaxOpenRuns; set > 0 {
		return set
	}
	return defaultMaxOpenRuns
}

// finish sorts what was gathered into files, and reads them back. Files that lack a few repeated
// keys' copies are never published, but are staged all the same, so that the keys which the table has are found too.
func (b *builder) finish(ctx context.Context, claimed *codec.Table) (Built, error) {
	if err := b.buildDeletions(ctx); err != nil {
		return Built{}, err
	}
	written := timeline.Begin(ctx, "sort and write")
	repeated, err := b.buildEntries(ctx, claimed)
	written()
	if err = errors.Join(err, b.shard.Close()); err != nil {
		return Built{}, err
	}
	switch options := b.req.Recipe.Options; {
	case options.DryRun && b.req.Recipe.Pass == plan.DraftPass:
		b.dryDrafts.Store(b.req.Shard, b.scratch)
		return Built{Report: verify.Report{Dropped: b.shard.Dropped()}, KeptBy: b.Node}, nil
	case options.DryRun:
		taken, err := b.Store.Taken(ctx, b.req.Shard, b.req.Snapshot, b.scratch, plan.MaxDuplicates, b.scratchDeletions...)
		return Built{Repeated: repeated, Taken: taken}, err
	case len(repeated) == plan.MaxDuplicates || len(b.unstaged.files) == 0 && !b.req.KeepsDraft && b.req.Retiring == nil:
		return Built{Repeated: repeated}, nil
	}
	worklist.NearsEnd(ctx)
	defer timeline.Begin(ctx, "read back")()
	var files []verify.File
	_, restored := b.req.Recipe.Input.Kind.(plan.RestoreRows)
	for _, file := range b.unstaged.files {
		if !file.as.Aside { // the next pass reads those back
			written := file.written()
			files = append(files, verify.File{
				Path: written.Path, Content: written.Content, Held: written.Held, Hash: file.File().Hash, Deletes: file.as.Deletes, Restored: restored,
			})
		}
	}
	if b.unstaged.report.Report, err = verify.Files(ctx, claimed, b.req.Shard, b.req.Version, files); err != nil {
		return Built{}, err
	}
	if err := b.keepToUnproven(ctx, claimed.Schema); err != nil {
		return Built{}, err
	}
	b.unstaged.report.Dropped, b.unstaged.report.Inherited, b.unstaged.keeps = b.shard.Dropped(), b.inherited, b.req.KeepsDraft
	b.unstaged.report.Repeated = repeated
	b.unstaged.detach()
	return Built{unstaged: b.unstaged}, nil
}
