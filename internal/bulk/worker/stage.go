package worker

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/timeline"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/worklist"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/replica"
	"bulkhead/internal/storage/store"
)

const (
	// shardPatience outlasts an election. After it another node should try.
	shardPatience = 15 * time.Second
	// catchUpPatience is how long a replica may take to apply a prepare. After it another one checks the keys.
	catchUpPatience = 2 * time.Second
	// A builder waits for another node's check for half as long as it has built, and at least leastCheckPatience.
	leastCheckPatience = 500 * time.Millisecond
)

// unstaged is a shard's files between their building and their staging. They last as long as its context.
type unstaged struct {
	ctx  context.Context
	drop context.CancelFunc
	// detach ends the tie to the call that builds.
	detach func() bool
	began  time.Time
	files  []stagedFile
	report loggedReport
	// keeps and inline are store.Load's KeepsDraft and Inline.
	keeps, inline bool
}

func (s *session) newUnstaged(building context.Context) *unstaged {
	d := &unstaged{began: time.Now()}
	d.ctx, d.drop = context.WithCancel(s.ended)
	d.detach = context.AfterFunc(building, d.drop)
	return d
}

type stagedFile struct {
	as store.LoadFile
	fileWriter
}

// fileWriter is a replica.FileWriter or an inlineFile.
type fileWriter interface {
	io.WriteCloser
	File() replica.File
	Path() string
	Held() *io.SectionReader
	Durable(context.Context) error
	FirstCopy() (placement.Node, bool)
}

// written says where the closed file can be read.
func (f stagedFile) written() packed.File {
	if inline, is := f.fileWriter.(*inlineFile); is {
		return packed.File{Content: inline.Bytes()}
	}
	return packed.File{Path: f.Path(), Held: f.Held()}
}

// inlineFile stays in memory, until the prepare takes it to the replicas.
type inlineFile struct{ bytes.Buffer }

func (*inlineFile) Close() error                  { return nil }
func (*inlineFile) Path() string                  { return "" }
func (*inlineFile) Held() *io.SectionReader       { return nil }
func (*inlineFile) Durable(context.Context) error { return nil }

func (*inlineFile) FirstCopy() (_ placement.Node, found bool) { return }

func (f *inlineFile) File() replica.File {
	return replica.File{Hash: xxh3.Hash128(f.Bytes()).Bytes(), Size: int64(f.Len())}
}

// InlineLimit is the size of its tasks' outputs up to which a shared import, a retiring removal or a rewrite's pass is inline.
func InlineLimit(shards int) int64 {
	const inAll, leastPerShard, mostPerShard = 12 << 20, 16 << 10, 1 << 20
	return min(max(inAll, leastPerShard*int64(shards)), mostPerShard*int64(shards))
}

// IsInline reports whether the load's files go through the shards' logs.
func (r BuildRequest) IsInline() bool {
	limit := InlineLimit(r.Recipe.Table.Shards)
	if testhook.On("few-inline-loads") {
		limit = 96 << 10
	}
	onlyAdds := r.Shared && r.Recipe.Removes == nil && r.Recipe.Options.OnDuplicate == ""
	return (onlyAdds || r.MostlyRetires() || r.Recipe.IsRewritePass()) && r.Bytes <= limit
}

// pacedFile holds a file's bytes to the rate limit.
type pacedFile struct {
	io.WriteCloser
	pace func(int) error
}

func (f pacedFile) Write(p []byte) (int, error) {
	if err := f.pace(len(p)); err != nil {
		return 0, err
	}
	return f.WriteCloser.Write(p)
}

// create opens an SST that reaches the shard's other replicas as it is written.
func (b *builder) create(ctx context.Context, as store.LoadFile) (io.WriteCloser, error) {
	if as.Deletes {
		testhook.Wait(ctx, "before-deletions")
	}
	as.Unique = b.isUnique(as.Index)
	pace := func(n int) error { return b.pace(ctx, n) }
	if b.req.Recipe.Options.DryRun {
		file, err := b.createScratch(b.dir)
		if err != nil {
			return nil, err
		}
		if as.Unique && as.Deletes {
			b.scratchDeletions = append(b.scratchDeletions, file.Name())
		} else if as.Unique {
			b.scratch = append(b.scratch, file.Name())
		}
		return pacedFile{file, pace}, nil
	}
	var file fileWriter = new(inlineFile)
	if !b.unstaged.inline {
		staged := b.Store.Host().CreateFile(b.unstaged.ctx, b.req.Shard)
		if file = staged; b.buildsInTurns() && !b.mayReadAgain(as) {
			staged.PassCache()
		}
	}
	b.unstaged.files = append(b.unstaged.files, stagedFile{as, file})
	return pacedFile{file, pace}, nil
}

// buildsInTurns reports whether a file's buffers would serve later builds. If all run at once, passing
// the page cache spares no fresh page, and the hash before the publication only has to wait for the disk.
func (b *builder) buildsInTurns() bool {
	const shardsPerCore = 4
	layout, _ := b.Catalog.Map()
	return len(b.req.Owned) >= shardsPerCore*max(layout.OwnCores(b.Node), 1)
}

// mayReadAgain reports whether the job is likely to read a file after verifying it. The check of keys reads
// those of unique indexes, but not the rows if their ids lie past the table's, as integers mostly do.
func (b *builder) mayReadAgain(as store.LoadFile) bool {
	recipe := b.req.Recipe
	if recipe.Pass == plan.DraftPass || recipe.MayDelete() || !recipe.WritesRows() {
		return true
	}
	hasIDs := len(recipe.Table.Indexes[0].Columns) == 1 && columns.Numeric(b.planned.Layout(0).Key[0])
	return as.Unique && (as.Index != schema.PrimaryID || !hasIDs)
}

func (b *builder) isUnique(index schema.IndexID) bool {
	position, _ := b.req.Recipe.Table.Index(index)
	return b.req.Recipe.Table.Indexes[position].Unique
}

// load returns what a prepare logs, once the files are durable.
func (d *unstaged) load(ctx context.Context, order Order) (load store.Load, err error) {
	load = store.Load{
		Job: order.Hold.Job, Epoch: order.Hold.Epoch, Table: order.Recipe.Table.ID, Version: order.Version,
		IndexBuild: !order.Recipe.WritesRows(), Shared: order.Shared,
		Draft: order.Recipe.Pass == plan.DraftPass, KeepsDraft: d.keeps,
	}
	if order.Retiring != nil {
		load.Retires = order.Retiring.For(codec.New(order.Recipe.Table), order.Version)
		if load.Retires.Reason, err = wire.Marshal(plan.Reason{Doom: *order.Recipe.Doom(), Table: order.Recipe.Table}); err != nil {
			return load, err
		}
	}
	defer timeline.Begin(ctx, "replicate")()
	for _, file := range d.files {
		if err := file.Durable(ctx); err != nil {
			return load, err
		}
		file.as.File = file.File()
		load.Files = append(load.Files, file.as)
		if d.inline {
			load.Inline, load.Contents = true, append(load.Contents, file.written().Content)
		}
	}
	load.Report, err = wire.Marshal(d.report)
	return load, err
}

// stage is step 5 of an import for one shard. It logs the files with what their reading back found, and checks their keys.
func (s *session) stage(ctx context.Context, req StageRequest) (built Built, err error) {
	load, err := req.files.load(ctx, req.Order)
	if err != nil {
		return built, err
	}
	defer timeline.Begin(ctx, "prepare and check")()
	testhook.Wait(ctx, "before-prepare")
	if _, err := withShard(ctx, shardPatience, func(ctx context.Context) (store.Load, error) { return s.Store.Prepare(ctx, req.Shard, load) }); err != nil {
		return built, err
	}
	testhook.Wait(ctx, "after-prepare")
	if built, err = s.checkKeys(ctx, req); isBehind(err) {
		return s.haveKeysChecked(ctx, req), nil
	}
	return built, err
}

// haveKeysChecked has a node that is out of work ask the replica that had the files first, since the whole fleet may be
// waiting. Otherwise, or if that takes long, it is left to the coordinator, which would take a long wait for a build to repeat.
func (s *session) haveKeysChecked(ctx context.Context, req StageRequest) Built {
	unchecked := leaveUnchecked(ctx)
	if len(req.files.files) == 0 || !worklist.HasRunOut(ctx) {
		return unchecked
	}
	replica, found := req.files.files[len(req.files.files)-1].FirstCopy()
	if !found || !s.Client.Liveness(replica.Addr).HeardWithin(leastCheckPatience) { // the prepare has waited, maybe for its loss
		return unchecked
	}
	defer yield.Waiting(ctx)()
	ctx, cancel := context.WithTimeout(ctx, max(time.Since(req.files.began)/2, leastCheckPatience))
	defer cancel()
	if built, err := CheckKeys.Call(ctx, s.Client, replica.Addr, req); err == nil {
		return built
	}
	return unchecked
}

// isBehind reports whether a check of keys failed because this node holds no replica that can serve it.
func isBehind(err error) bool { return fault.Is(err, fault.NotLeader, fault.Unavailable) }

func leaveUnchecked(ctx context.Context) Built {
	testhook.Wait(ctx, "after-foreign-prepare")
	return Built{Unchecked: true}
}

// checkKeys reports on the load that the shard logged, which an earlier attempt may have built.
// Only now is the check final, since from the prepare on the shard guards the staged keys.
func (s *session) checkKeys(ctx context.Context, req StageRequest) (Built, error) {
	load, err := withShard(ctx, catchUpPatience, func(ctx context.Context) (*store.Load, error) {
		return s.Store.Prepared(ctx, req.Shard, req.Recipe.Table.ID, req.Version)
	})
	if err != nil {
		return Built{}, err
	}
	return s.checkLoad(ctx, req, load)
}

// checkLoad is checkKeys on a replica that has caught up. The load is nil if that no longer has it.
func (s *session) checkLoad(ctx context.Context, req StageRequest, load *store.Load) (built Built, err error) {
	table := req.Recipe.Table.ID
	if load == nil {
		return built, fault.New(fault.Fenced, "job %d has ended on shard %d", s.job, req.Shard)
	}
	logged, err := reportOf(load)
	if err != nil {
		return built, err
	}
	built = Built{Report: logged.Report, Repeated: logged.Repeated, Files: len(load.Files), CheckedBy: s.Node, Committed: s.Store.Committed(req.Shard)}
	if built.Retiring, err = s.checkRetirement(ctx, req, load); err != nil {
		return built, err
	}
	defer timeline.Begin(ctx, "check keys")()
	testhook.Wait(ctx, "before-conflict-check")
	if err := s.checkUnwritten(ctx, req, load); err != nil {
		return built, err
	}
	if built.Rivals, err = s.rivalsOf(ctx, req, load); err != nil {
		return built, err
	}
	if taker, err := s.takerOf(ctx, req, load); err != nil {
		return built, err
	} else if taker != 0 {
		built.Takers = []mvcc.Timestamp{taker}
	}
	built.Taken, err = s.Store.Conflicts(ctx, req.Shard, table, req.Version, plan.MaxDuplicates)
	return built, err
}

// withShard bounds a short step that needs the shard's majority.
func withShard[T any](ctx context.Context, patience time.Duration, step func(context.Context) (T, error)) (T, error) {
	defer yield.Waiting(ctx)()
	bounded, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	result, err := step(bounded)
	if ctx.Err() == nil && errors.Is(err, context.DeadlineExceeded) {
		err = fault.New(fault.Unavailable, "a majority of the shard's replicas did not answer in %s", patience)
	}
	return result, err
}
