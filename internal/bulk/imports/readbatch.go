package imports

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/loader"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/codec"
)

var errUnsuited = errors.New("no tick takes such a batch")

// fitsTick goes by what is known before the files are read.
func (s *Service) fitsTick(p *plan.Plan) bool {
	_, hasProvenance := p.Table.Provenance()
	isPlain := !p.Options.MarkLoaded && !p.Merges() && !p.Options.Dialect.Kind.IsLake() && (!p.NeedsDraft() || !codec.New(p.Table).HasOldKey())
	largest := s.loader.LargestBatch(p.Table.Shards)
	if perSecond := s.Catalog.Settings().RateLimit; perSecond > 0 { // a job has that of every node, and can be seen meanwhile
		largest = min(largest, perSecond)
	}
	return hasProvenance && isPlain && 0 < p.Files && p.Files <= loaded.MostEntrantFiles && weightOf(p) <= largest
}

func weightOf(p *plan.Plan) int64 {
	return (&plan.Cutter{Dialect: p.Options.Dialect}).Weigh(p.Objects())
}

// readBatch runs all of a plan's tasks on this node. It is errUnsuited for a bad row, and for whatever else takes more than a tick does.
// The batch comes with its Member, Ticket, Patience and Memory.
func (c *importing) readBatch(ctx context.Context, p *plan.Plan, guard *reloadGuard, batch *loader.Input) error {
	c.Progress.Enter(job.PhaseEncode)
	r := batchReader{importing: c, plan: p, table: codec.New(p.Table), results: plan.NewResults(p.Tasks), rows: make([]loader.Rows, len(p.Tasks))}
	totals, err := fromSource(ctx, c, func(ctx context.Context) (plan.Totals, error) {
		testhook.Wait(ctx, "before-input")
		return r.readAll(c.Store.Gate().Ahead(ctx))
	})
	if err != nil {
		return err
	}
	batch.Name, batch.Table, batch.Generation, batch.Shards, batch.Corrects = c.Name, p.Table.ID, p.Generation, p.Table.Shards, c.Job.Corrects
	if batch.Shape, batch.Rows, batch.Digest = loader.ShapeOf(p.Table), r.rows[0], totals.Rows; len(r.rows) > 1 {
		batch.Rows = slices.Concat(r.rows...)
	}
	const readAndWritten = 2
	if err := c.Worker.PaceBatch(ctx, readAndWritten*len(batch.Rows), c.Progress.Beat); err != nil {
		return err
	}
	if p.NeedsDraft() {
		batch.OnDuplicate = p.Options.OnDuplicate
	}
	var describing goroutines.Group
	describing.Go(func() error {
		if err := guard.opening.Wait(); err != nil {
			return err
		}
		files, err := guard.describe(ctx, r.results.Contents(), totals)
		if err == nil {
			batch.Files = loaded.NewEntrant(guard.attemptOf(totals), files)
			batch.Files.Label = p.Options.Label
		}
		return err
	})
	c.service.loader.Route(ctx, batch)
	if err := cmp.Or(describing.Wait(), ctx.Err()); err != nil {
		return err
	}
	c.Progress.Update(func(progress *catalog.Progress) {
		progress.BytesDone, progress.SkippedLines, progress.FilteredRows = p.Bytes, totals.SkippedLines, totals.Filtered
		progress.Warn(totals.Unchecked)
	})
	c.Progress.Enter(job.PhaseBuild)
	batch.Memory.ReleaseReader()
	batch.Member.Publication = c.Completed(catalog.Publication{MaxID: totals.MaxID})
	return nil
}

type batchReader struct {
	*importing
	plan    *plan.Plan
	table   *codec.Table
	results *plan.Results
	// rows has each task's, in file order.
	rows []loader.Rows
}

func (r *batchReader) readAll(ctx context.Context) (totals plan.Totals, _ error) {
	var lastID uint64
	for todo := r.results.Todo(); len(todo) > 0; todo = r.results.Todo() {
		if err := r.run(ctx, todo); err != nil {
			return totals, err
		}
		totals = r.results.Totals()
		if len(totals.BadRows)+len(totals.Failures) > 0 || totals.NeedIDs > 0 && r.plan.NeedsDraft() {
			return totals, errUnsuited
		}
		if totals.Tasks == len(r.plan.Tasks) && totals.NeedIDs > 0 && lastID == 0 {
			var err error
			if lastID, err = r.assignIDs(ctx, totals); err != nil {
				return totals, err
			}
		}
	}
	if totals.MaxID = max(totals.MaxID, lastID); totals.Rows.Count == 0 {
		return totals, errUnsuited
	}
	return totals, nil
}

func (r *batchReader) run(ctx context.Context, todo []plan.Assignment) error {
	const growth = 2
	var room atomic.Int64
	room.Store(growth * r.service.loader.LargestBatch(r.plan.Table.Shards))
	results := make([]plan.Result, len(todo))
	err := worker.InParallel(ctx, len(todo), len(todo), func(ctx context.Context, i int) (err error) {
		defer goroutines.Recover("reading a batch", &err)
		a := todo[i]
		made := make(loader.Rows, 0, a.Bytes()+a.Bytes()/4)
		results[i], err = encode.Read(ctx, r.Sources, &r.plan.Recipe, r.table, a, func(rows encode.Rows) error {
			before := len(made)
			if made = made.Append(rows.Batch); room.Add(int64(before-len(made))) < 0 {
				return errUnsuited
			}
			r.Progress.Beat()
			return yield.Pause(ctx)
		})
		results[i].Task, results[i].FirstID, r.rows[r.results.Position(a.ID)] = a.ID, a.FirstID, made
		return err
	})
	for _, result := range results {
		r.results.Accept(result)
	}
	return err
}

// assignIDs reserves a block as a load does, and returns its last.
func (r *batchReader) assignIDs(ctx context.Context, totals plan.Totals) (last uint64, err error) {
	table := r.plan.Table
	var first uint64
	if r.Job.ID == 0 {
		first, err = r.Catalog.ReserveAutoIncrement(ctx, table, totals.NeedIDs, totals.MaxID)
		r.Job.FirstID = first
	} else {
		first, err = r.Catalog.ReserveIDs(ctx, r.Hold, totals.NeedIDs, totals.MaxID)
	}
	position, _ := table.AutoIncrementColumn()
	if last = first + totals.NeedIDs - 1; err == nil && (last < first || last > table.Columns[position].Type.Largest()) {
		return 0, errUnsuited
	}
	r.results.AssignIDs(first)
	return last, err
}
