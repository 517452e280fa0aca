package worker

import (
	"context"
	"fmt"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/timeline"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/columns"
)

// readerMemory allows for a file reader's buffers.
const readerMemory = 3 << 20

// segmentMemory gives each shard enough of a segment to be worth its own bookkeeping. Within that, smaller ones stay in the cache.
func (s *session) segmentMemory() int {
	const perShard, least, most = 12 << 10, 1 << 20, 20 << 20
	size := min(max(s.recipe.Table.Shards*perShard, least), most, int(s.Memory/16))
	if set := s.Catalog.Settings().SortMemory; set > 0 { // a sort takes a shard's part whole
		size = min(size, int(set)*s.recipe.Table.Shards/4)
	}
	return size
}

func (w *Worker) runTask(ctx context.Context, req EncodeRequest, a plan.Assignment, _ func() error) (plan.Result, error) {
	req.Assignment = a
	return inSession(w, unlessSlow(afterLoads((*session).runTask)))(ctx, req)
}

// runTask is step 3 of an import, for one task. Each kind of task has its case here.
func (s *session) runTask(ctx context.Context, req EncodeRequest) (plan.Result, error) {
	switch kind := req.Recipe.KindOf(req.Assignment.Task).(type) {
	case plan.ReadFiles, plan.CopyRows, plan.RestoreRows:
		return s.shuffle(ctx, req, (*task).addRows)
	case plan.ScanIndexed:
		return s.shuffle(ctx, req, func(t *task, ctx context.Context) (plan.Result, error) { return t.scanIndexed(ctx, kind) })
	case plan.ApplyChanges:
		return s.shuffle(ctx, req, (*task).applyChanges)
	case plan.RemoveRows:
		return s.shuffle(ctx, req, (*task).removeRows)
	case plan.RemoveCopied:
		return s.shuffle(ctx, req, (*task).removeCopied)
	case plan.UndoLoad:
		return s.shuffle(ctx, req, func(t *task, ctx context.Context) (plan.Result, error) { return t.undo(ctx, kind) })
	case plan.ApplyDraft:
		return s.shuffle(ctx, req, func(t *task, ctx context.Context) (plan.Result, error) { return t.applyDraft(ctx, kind) })
	default:
		return plan.Result{}, fault.New(fault.Internal, "no worker runs a task of the kind %T", kind)
	}
}

// task is one attempt at a task that makes entries for the shards' builders.
type task struct {
	*session
	req         EncodeRequest
	partitioner *encode.Partitioner
	out         encode.Output
	meter       *meter
}

// shuffle runs a task whose entries go to the builders, and keeps its output until the job ends.
func (s *session) shuffle(ctx context.Context, req EncodeRequest, run func(*task, context.Context) (plan.Result, error)) (result plan.Result, err error) {
	if req.Recipe.Removes != nil {
		testhook.Wait(ctx, "before-removal")
	}
	memory := int64(2*s.segmentMemory() + readerMemory)
	end, err := s.shareOf(req.Order).begin(ctx, memory)
	if err != nil {
		return result, err
	}
	defer end()
	release, err := s.reserve(ctx, memory)
	if err != nil {
		return result, err
	}
	defer release()
	defer timeline.Begin(ctx, "task")()
	if !req.Batch && !req.MostlyRetires() { // or each of its readers would call every node
		defer s.collectorOf(req.Owned).duringTask(req)()
	}
	partitioner, out, a := s.takePartitioner(), s.outputs.NewDraft(), req.Assignment
	meter := &meter{s, a.ID}
	defer meter.close()
	defer out.Close()
	defer s.putPartitioner(partitioner)

	partitioner.Begin(a.ID)
	result, err = run(&task{s, req, partitioner, out, meter}, ctx)
	result.Task, result.FirstID, result.Producer = a.ID, a.FirstID, s.producer
	if err != nil || result.Failure != nil || result.NeedIDs > 0 && a.FirstID == 0 {
		return result, err
	} else if err := partitioner.Flush(out); err != nil {
		return result, err
	}
	result.Bytes, result.Shards = out.Seal(result.Output()), out.Shards()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.finished[result.Output()] = result.Brief() // a coordinator that takes over has it run again, if it needs the list
	return result, nil
}

// takePartitioner prefers one that has learnt the job's data, since each one's codebook goes to every builder.
func (s *session) takePartitioner() (p *encode.Partitioner) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.idle); n > 0 {
		p, s.idle = s.idle[n-1], s.idle[:n-1]
	} else if s.recipe.Pass == plan.DraftPass {
		p = encode.NewDraftPartitioner(s.planned, s.recipe.Options.OnDuplicate.Overwrites())
	} else {
		p = encode.NewPartitioner(s.planned, s.shuffled)
	}
	p.Memory, p.CheckKeys = s.segmentMemory(), !s.recipe.WritesRows()
	return p
}

func (s *session) putPartitioner(p *encode.Partitioner) {
	p.Discard()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle = append(s.idle, p)
}

// addRows partitions the rows of the job's input.
func (t *task) addRows(ctx context.Context) (plan.Result, error) {
	testhook.Wait(ctx, "before-input")
	return t.readTask(ctx, t.req.Assignment, t.adding(ctx))
}

func (t *task) adding(ctx context.Context) func(encode.Rows) error {
	var count uint64
	return func(rows encode.Rows) error {
		count += uint64(len(rows.Places) + rows.Filtered)
		t.meter.note(count, rows.Consumed)
		if err := t.paceBy(ctx, t.shareOf(t.req.Order), rows.Size); err != nil {
			return err
		} else if err := yield.Pause(ctx); err != nil || rows.Len == 0 {
			return err
		}
		return t.partitioner.Add(rows.Batch, encode.AnyShard, t.out)
	}
}

// scanIndexed is an index build's task. It reads the indexed columns of the rows that were committed before the
// slice began, partitions their entries, and finds by other means what entries they call for.
func (t *task) scanIndexed(ctx context.Context, kind plan.ScanIndexed) (result plan.Result, err error) {
	table, err := t.claimedTable(ctx)
	if err != nil {
		return result, err
	}
	testhook.Wait(ctx, "before-index-scan")
	shard := t.req.Assignment.ID
	tally := verify.NewLoadTally(table, shard, t.recipe.Fills(table.Schema))
	scan := t.newRowScan(ctx, table, t.req.Version, shard, kind.Keys, tally.Columns())
	scan.proves = true
	if !kind.Recounts {
		scan.Recount = nil
	}
	err = scan.each(ctx, t.Store, func(rows *columns.Batch) error {
		result.Rows.Count += uint64(rows.Len)
		t.meter.note(result.Rows.Count, 0)
		if err := tally.Want(rows); err != nil {
			return fmt.Errorf("verification failed on shard %d: %w", shard, err)
		}
		return t.partitioner.Add(rows, shard, t.out)
	})
	result.Want = tally.Report().Want
	return result, err
}
