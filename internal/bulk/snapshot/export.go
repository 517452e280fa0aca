package snapshot

import (
	"cmp"
	"context"
	"math/rand/v2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/export"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// Export starts a job as Import does. A folder that has files, or a mistake in the condition, is refused here and makes no job.
func (s *Service) Export(ctx context.Context, table *schema.Table, url string, spec export.Spec, access catalog.Access) (catalog.Job, error) {
	spec.Token = rand.Uint32()
	place, err := s.Sources.Under(spec.Profile).Place(url)
	if err == nil && spec.Where != nil {
		_, err = sqltype.NewMatcher(table, *spec.Where)
	}
	if err == nil {
		if err = spec.CheckEmpty(ctx, place); fault.Is(err, fault.BadInput) {
			err = cmp.Or(s.clearFailedExport(ctx, place, url), spec.CheckEmpty(ctx, place))
		}
	}
	if err != nil {
		return catalog.Job{}, err
	}
	return s.SubmitUnclaimed(ctx, fence.Export, order.NameOf(table), access, plan.Spec{URL: url, Export: &spec})
}

// exportState is how far an export has come.
type exportState struct {
	Table *schema.Table
	At    mvcc.Timestamp
	// Done is by shard.
	Done    []bool
	Written export.Written
}

// exporting is an export under one coordinator.
type exporting struct {
	*unclaimed
	checkpoint[exportState]
}

// runExport takes the folder, pins a snapshot, has each shard written from it, and marks the folder as whole.
func (c *unclaimed) runExport(ctx context.Context) error {
	place, err := c.Sources.Under(c.Spec.Export.Profile).Place(c.Spec.URL)
	if err != nil {
		return err
	}
	e := &exporting{unclaimed: c, checkpoint: checkpoint[exportState]{c: c}}
	resumed, err := e.load(ctx)
	if err != nil {
		return err
	}
	if !resumed {
		err = e.begin(ctx, place)
	}
	if err == nil && len(unfinished(e.state.Done)) > 0 {
		err = e.writeShards(ctx)
	}
	discard := func(ctx context.Context) error { return c.Spec.Export.Discard(ctx, place) }
	if err != nil {
		return c.cleanUp(ctx, err, discard)
	}
	e.showProgress()
	c.Progress.Enter(job.PhasePublish)
	testhook.Wait(ctx, "before-publish")
	// Once it is saved that all shards are done, no later coordinator writes or removes a file of rows.
	if err := e.save(ctx); err != nil && !resumed {
		return c.cleanUp(ctx, err, discard)
	} else if err != nil {
		return err
	}
	return c.commitTo(ctx, storeCommit{
		write: func() error {
			err := c.Spec.Export.Commit(ctx, place, e.state.Written.Files)
			testhook.Wait(ctx, "after-manifest")
			return err
		},
		withdraw: func(ctx context.Context) error { return c.Spec.Export.Withdraw(ctx, place) },
	})
}

func (e *exporting) begin(ctx context.Context, place source.Place) error {
	e.Progress.Enter(job.PhasePlan)
	testhook.Wait(ctx, "before-snapshot")
	at, view, err := e.Catalog.Now(ctx)
	if err != nil {
		return err
	}
	if err := e.permitAt(ctx, at); err != nil {
		return err
	}
	var tables []*schema.Table
	if then := e.Spec.Export.Past; then == nil {
		_, tables, err = resolve(view, e.Name)
	} else {
		at, tables = then.At, make([]*schema.Table, 1)
		if tables[0], err = e.Catalog.TableAt(ctx, then.Table, at); err == nil && tables[0] == nil {
			err = past.ErrTooOld
		}
	}
	if err != nil {
		return err
	}
	if err := e.pinSnapshot(ctx, at, tables); err != nil {
		return err
	}
	if err := e.Spec.Export.Begin(ctx, place); err != nil {
		return err
	}
	e.state = exportState{Table: tables[0], At: at, Done: make([]bool, tables[0].Shards)}
	return e.save(ctx)
}

func (e *exporting) writeShards(ctx context.Context) error {
	e.Progress.Enter(phaseWrite)
	return job.TableWork[int, export.Written]{
		Table: e.state.Table, Items: unfinished(e.state.Done), Unit: e.Fleet.Hosted,
		Call: func(ctx context.Context, addr string, order worker.Order, shard int) (export.Written, error) {
			req := worker.ExportRequest{Order: order, URL: e.Spec.URL, Spec: *e.Spec.Export, At: e.state.At, Shard: shard}
			return worker.Export.Call(ctx, e.Client, addr, req)
		},
		Done: func(shard int, written export.Written) error {
			e.state.Done[shard] = true
			e.state.Written.Add(written)
			e.showProgress()
			return e.saveIfDue(ctx)
		},
	}.Do(ctx, e.Coordinator)
}

func (e *exporting) showProgress() {
	w := e.state.Written
	e.Progress.Update(func(p *catalog.Progress) { p.Files, p.Rows, p.Bytes, p.BytesDone = w.Files, w.Rows, w.Bytes, w.Bytes })
	e.Progress.Reach(1 - float64(len(unfinished(e.state.Done)))/float64(len(e.state.Done)))
}
