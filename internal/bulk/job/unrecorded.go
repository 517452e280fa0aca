package job

import (
	"context"
	"maps"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
)

// A removal follows some earlier loads, but the queue lacks a batch that has no record. Only its gateway knows of that.
// So a removal asks all nodes before it asks for its turn, and waits until such batches have ended or become jobs.
// If it goes on without a node's answer, the catalog refuses the batches that it has passed: see fence/overtaken.go.

// hasEarlierCall asks whether a node has a batch that a ticket must follow.
const hasEarlierCall = wire.Method[order.Ticket, bool]("job.hasEarlier")

const (
	// forPipeline is the What of a question that leaves out pipelines' files.
	forPipeline = "pipeline"

	askingPause = 50 * time.Millisecond
	// longestSilence is for a node that keeps its lease, and does not answer.
	longestSilence = 10 * time.Second
	// longestUnrecorded outlasts any batch whose node is well.
	longestUnrecorded = 3 * time.Minute
)

// Pending is an import on its way to the catalog.
type Pending struct {
	among *pendings
	name  catalog.Name
	role  order.Role
	// isPiped is set for a pipeline's file.
	isPiped bool
	// sent is 0 until it is known, and so comes before any ticket.
	sent mvcc.Timestamp
}

type pendings struct {
	mu  sync.Mutex
	all map[*Pending]bool
}

// Announce has later removals wait for an import until End. It must come before the timestamp that numbers the import.
func (s *Service) Announce(job catalog.Job) *Pending {
	p := &Pending{among: &s.pendings, name: job.Name(), role: job.TicketRole(), isPiped: job.Receipt.Key != "", sent: job.Sent}
	p.among.mu.Lock()
	defer p.among.mu.Unlock()
	p.among.all[p] = true
	return p
}

// Number takes the import's Sent.
func (p *Pending) Number(sent mvcc.Timestamp) {
	p.among.mu.Lock()
	defer p.among.mu.Unlock()
	p.sent = sent
}

// End comes once the catalog has the import, or never will. It may be repeated, and does nothing to nil.
func (p *Pending) End() {
	if p == nil {
		return
	}
	p.among.mu.Lock()
	defer p.among.mu.Unlock()
	delete(p.among.all, p)
}

// hasEarlier denies the batches of a node that cannot load them. The catalog then refuses those, as it does a silent node's.
func (s *Service) hasEarlier(_ context.Context, removal order.Ticket) (bool, error) {
	return s.pendings.hasEarlier(removal) && !s.Catalog.IsStranded(), nil
}

func (among *pendings) hasEarlier(removal order.Ticket) bool {
	among.mu.Lock()
	defer among.mu.Unlock()
	for p := range among.all {
		if p.sent < removal.Number && removal.Role.Follows(p.role) && p.name.Overlaps(removal.Names...) && (!p.isPiped || removal.What != forPipeline) {
			return true
		}
	}
	return false
}

// awaitUnrecorded comes before a claim.
func (c *Coordinator) awaitUnrecorded(ctx context.Context) error {
	own := order.Ticket{Number: c.Job.Ticket, Names: []catalog.Name{c.Job.Name()}, Role: c.Job.TicketRole()}
	if c.Job.Claimed || !own.Role.FollowsBatches() {
		return nil
	}
	isListing, began := c.Job.Kind == catalog.Import, time.Now()
	return c.awaitEarlier(ctx, own, func(isHeldUp bool) error {
		if isListing { // or later migrations would pass it while it waits
			if err := c.Catalog.EndListing(ctx, c.Hold); err != nil {
				return err
			}
			isListing = false
		}
		if limit := c.LockWait(); isHeldUp && limit != 0 && time.Since(began) > limit {
			return fault.New(fault.LockWait, "lock wait timeout exceeded: the table is held by an earlier import; try again")
		}
		c.Progress.Beat()
		return nil
	})
}

// AwaitUnpiped returns once the imports of a table that were sent before some number have ended or become jobs. It leaves out pipelines' files.
func (s *Service) AwaitUnpiped(ctx context.Context, table catalog.Name, number mvcc.Timestamp) error {
	all := order.Ticket{Number: number, Names: []catalog.Name{table}, Role: order.Replace, What: forPipeline}
	return s.awaitEarlier(ctx, all, func(bool) error { return nil })
}

// awaitEarlier asks all nodes until none has a batch that a ticket must follow. Before each pause it tells whether one has said so.
func (s *Service) awaitEarlier(ctx context.Context, own order.Ticket, waits func(isHeldUp bool) error) error {
	layout, _ := s.Catalog.Map()
	asked, heardAt := layout.Addrs(func(n placement.Node) bool { return n.Live }), map[placement.NodeID]time.Time{}
	for began := time.Now(); time.Since(began) < longestUnrecorded; {
		answers, isHeldUp := wire.SurveyMany(ctx, s.Client, hasEarlierCall, asked, own), false
		layout, _ = s.Catalog.Map()
		maps.DeleteFunc(asked, func(node placement.NodeID, _ string) bool {
			hasEarlier, answered := answers[node]
			if answered {
				heardAt[node], isHeldUp = time.Now(), isHeldUp || hasEarlier
				return !hasEarlier
			}
			return !layout.Nodes[node].Live || min(time.Since(began), time.Since(heardAt[node])) > longestSilence
		})
		if len(asked) == 0 {
			return nil
		} else if err := waits(isHeldUp); err != nil {
			return err
		} else if !wait.Sleep(ctx, askingPause) {
			return context.Cause(ctx)
		}
	}
	return nil
}
