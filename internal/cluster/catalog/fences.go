package catalog

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/schema"
)

// Fence says who holds a table and who waits for it.
type Fence struct {
	Table               schema.TableID
	Database, TableName string
	// Holder is the job that holds the table or the oldest that shares it, or else the build that has reserved it.
	// It is 0 between two turns.
	Holder uint64
	// Upload is set if a client's file, which is no job yet, keeps a waiter back.
	Upload  bool
	Waiters []Waiter
}

// Waiter is a job, or a schema change with Job 0.
type Waiter struct {
	Job   uint64
	What  string
	Since time.Time
	// For is the job that it waits for, perhaps by way of other statements, or 0.
	For uint64
}

// Fences lists the tables that are held or waited for, with the waiters in order.
func (c *Catalog) Fences(ctx context.Context) ([]Fence, error) {
	if err := c.refresh(ctx); err != nil {
		return nil, err
	}
	_, view, err := c.Now(ctx)
	if err != nil {
		return nil, err
	}
	fences := map[schema.TableID]Fence{}
	edit := func(id schema.TableID, change func(*Fence)) {
		if table, found := view.TableByID(id); found {
			fence := fences[id]
			fence.Table, fence.Database, fence.TableName = id, table.Database, table.Name
			change(&fence)
			fences[id] = fence
		}
	}
	state, shared := c.mirror.state.Load(), map[schema.TableID]bool{}
	for _, job := range state.Jobs {
		if job.HoldsTable() {
			edit(job.Table, func(f *Fence) { f.Holder = job.ID })
		} else if job.SharesTable() && !shared[job.Table] {
			shared[job.Table] = true
			edit(job.Table, func(f *Fence) { f.Holder = job.ID })
		} else if job.ReservesTable() {
			edit(job.Table, func(f *Fence) { f.Holder = cmp.Or(f.Holder, job.ID) })
		}
	}
	for _, ticket := range state.Queue {
		isUpload := ticket.Stage == order.Listing && ticket.Job == 0 && state.Queue.HoldsUp(ticket.ID)
		if ticket.HasBegun() || ticket.Stage == order.Listing && !isUpload {
			continue
		}
		waiter := Waiter{ticket.Job, ticket.What, ticket.Since, state.Queue.AwaitedJob(ticket)}
		var ids []schema.TableID
		for _, name := range ticket.Names {
			for _, table := range view.Resolve(name) {
				ids = append(ids, table.ID)
			}
		}
		for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
			edit(id, func(f *Fence) {
				if f.Upload = f.Upload || isUpload; !isUpload {
					f.Waiters = append(f.Waiters, waiter)
				}
			})
		}
	}
	return slices.SortedFunc(maps.Values(fences), func(a, b Fence) int { return cmp.Compare(a.Table, b.Table) }), nil
}
