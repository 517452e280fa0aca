package job

import (
	"context"
	"time"

	"bulkhead/internal/base/delay"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/worker"
)

// watchDelays keeps the job's explanation of its pace up to date: every two seconds, and less often in a fleet of over 40.
func (c *Coordinator) watchDelays(ctx context.Context) {
	pause := func() time.Duration {
		layout, _ := c.Catalog.Map()
		return max(2*time.Second, time.Duration(len(layout.Nodes))*50*time.Millisecond)
	}
	// A node that has stopped answering keeps its last figures.
	nodes := map[string]delay.Totals{}
	wait.Every(ctx, pause, func() {
		if c.Progress.isIdle() {
			return
		}
		layout, _ := c.Catalog.Map()
		for id, totals := range AskBusy(ctx, c, worker.Delays, c.Hold.Job) {
			nodes[layout.Nodes[id].Name] = totals
		}
		c.Progress.explain(delay.Explain(nodes))
	})
}

// explain leaves the mark alone, since a stuck job has delays too.
func (p *Progress) explain(slowedBy string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current.SlowedBy = slowedBy
}
