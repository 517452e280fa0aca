package job

import (
	"context"
	"time"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/placement"
)

// Workers says how many tasks a node with so many cores runs at once. One more than those covers the round trip to the coordinator.
func (s *Service) Workers(cores int) int {
	if set := s.Catalog.Settings().Workers; set > 0 {
		return set
	}
	return cores + 1
}

// NewFleet returns the nodes as they are now.
func (s *Service) NewFleet() *schedule.Fleet {
	fleet := &schedule.Fleet{Coordinator: s.Node}
	layout, _ := s.Catalog.Map()
	fleet.Update(layout, time.Now())
	return fleet
}

// Participants are a job's nodes as they were at its start, which is when the exchange must know them.
type Participants struct {
	// Active is empty if no node had a lease then, as after a pause of the metas. So it may size work, but never decide whether there is any.
	Active []placement.NodeID
	// Workers is how many tasks they run at once.
	Workers int
	// Owners has the node that collects each shard's entries, and builds it unless another would be done sooner.
	Owners []placement.NodeID
	Owned  map[placement.NodeID][]int
}

func (s *Service) participantsOf(fleet *schedule.Fleet) Participants {
	c := Participants{Active: fleet.Active(), Owners: fleet.Owners(), Owned: map[placement.NodeID][]int{}}
	for _, w := range fleet.Workers(s.Workers) {
		if w.Active {
			c.Workers += w.Slots
		}
	}
	for shard, owner := range c.Owners {
		c.Owned[owner] = append(c.Owned[owner], shard)
	}
	return c
}

// CoverShards deals out the shards anew if the job's table has moved to some that the cluster lacked at its start.
// No task may be running.
func (c *Coordinator) CoverShards(ctx context.Context, shards int) error {
	if shards <= len(c.Participants.Owners) {
		return nil
	}
	if _, err := c.Table(ctx); err != nil { // which brings the map up to the table's shards
		return err
	}
	layout, _ := c.Catalog.Map()
	c.Fleet.Update(layout, time.Now())
	c.Participants = c.participantsOf(c.Fleet)
	return nil
}

// AskAll calls every prompt node, and returns the answers that came soon. It is for what a job can do without.
func AskAll[Req, Resp any](ctx context.Context, s *Service, method wire.Method[Req, Resp], req Req) map[placement.NodeID]Resp {
	layout, _ := s.Catalog.Map()
	return wire.SurveyMany(ctx, s.Client, method, layout.Addrs(placement.Node.Prompt), req)
}

// AskBusy is AskAll for the live nodes that the job has given work.
func AskBusy[Req, Resp any](ctx context.Context, c *Coordinator, method wire.Method[Req, Resp], req Req) map[placement.NodeID]Resp {
	layout, _ := c.Catalog.Map()
	return wire.SurveyMany(ctx, c.Client, method, layout.Addrs(func(n placement.Node) bool {
		return n.Live && c.Fleet.HasUsed(n.ID)
	}), req)
}

// On returns a copy of the coordinator that uses another fleet, for work beside a goroutine that has the job's own.
func (c *Coordinator) On(fleet *schedule.Fleet) *Coordinator {
	beside := *c
	beside.Fleet = fleet
	return &beside
}

// Enlist lets the coordinator's own node work.
func (c *Coordinator) Enlist() {
	layout, _ := c.Catalog.Map()
	if c.Fleet.Enlist(layout, time.Now()) {
		c.Participants = c.participantsOf(c.Fleet)
	}
}

// BuildsAtOnce is a node's cores. A build that only waits for disks and for its log takes no slot.
func (s *Service) BuildsAtOnce(cores int) int { return max(s.Workers(cores)-1, 1) }

// TasksAtOnce is more for an object store than for files, since each task begins with a wait.
func (c *Coordinator) TasksAtOnce(cores int) int {
	if c.Catalog.Settings().Workers == 0 && source.IsRemote(c.Spec.URL) {
		return 3 * cores
	}
	return c.Workers(cores)
}
