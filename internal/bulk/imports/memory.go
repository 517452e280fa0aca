package imports

import (
	"context"
	"sync"
	"time"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/loader"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/schema"
)

// reserveForJob waits for memory while this node has jobs in line for the table's ticks, which will free some. Otherwise
// slow downloads or other tables have it, perhaps for long. It is then nil, and the job stages its own rows.
func (s *Service) reserveForJob(ctx context.Context, p *plan.Plan) *loader.Reservation {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	new(goroutines.Group).Go(func() error {
		defer giveUp()
		for wait.Sleep(ctx, sourcePatience) && s.delivering.has(p.Table.ID) {
		}
		return nil
	})
	if memory, err := s.recorded.Reserve(ctx, weightOf(p)); err == nil {
		return memory
	}
	return nil
}

// deliveries counts a node's jobs that have been read for a tick, by table. Each counts for sourcePatience after its
// answer too, since the next may still be reading.
type deliveries struct {
	mu     sync.Mutex
	counts map[schema.TableID]int
}

func (d *deliveries) enter(table schema.TableID) (leave func()) {
	d.add(table, 1)
	return func() { time.AfterFunc(sourcePatience, func() { d.add(table, -1) }) }
}

func (d *deliveries) add(table schema.TableID, change int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.counts[table] += change; d.counts[table] == 0 {
		delete(d.counts, table)
	}
}

func (d *deliveries) has(table schema.TableID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.counts[table] > 0
}
