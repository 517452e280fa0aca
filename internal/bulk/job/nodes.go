package job

import (
	"context"
	"time"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/cluster/placement"
)

// callsAtOnce bounds a coordinator's calls when it has one for every node or shard.
const callsAtOnce = 128

// workers says how many tasks a node with so many cores runs at once. One more than those covers the round trip to the coordinator.
func (s *Service) workers(cores int) int {
	if set := s.Catalog.Settings().Workers; set > 0 {
		return set
	}
	return cores + 1
}

func (s *Service) newFleet() *schedule.Fleet {
	fleet := &schedule.Fleet{Coordinator: s.Node}
	layout, _ := s.Catalog.Map()
	fleet.Update(layout, time.Now())
	return fleet
}

// participants are a job's nodes as they were at its start, which is when the exchange must know them.
type participants struct {
	active []placement.NodeID
	// workers is how many tasks they run at once.
	workers int
	// owners has the node that collects each shard's entries, and builds it unless another would be done sooner.
	owners []placement.NodeID
	owned  map[placement.NodeID][]int
}

func (s *Service) participantsOf(fleet *schedule.Fleet) participants {
	c := participants{active: fleet.Active(), owners: fleet.Owners(), owned: map[placement.NodeID][]int{}}
	for _, w := range fleet.Workers(s.workers) {
		if w.Active {
			c.workers += w.Slots
		}
	}
	for shard, owner := range c.owners {
		c.owned[owner] = append(c.owned[owner], shard)
	}
	return c
}

// coverShards deals out the shards anew if the job's table has moved to some that the cluster lacked at its start.
// No task may be running.
func (c *coordinator) coverShards(ctx context.Context, shards int) error {
	if shards <= len(c.participants.owners) {
		return nil
	}
	if _, err := c.table(ctx); err != nil { // which brings the map up to the table's shards
		return err
	}
	layout, _ := c.Catalog.Map()
	c.fleet.Update(layout, time.Now())
	c.participants = c.participantsOf(c.fleet)
	return nil
}

// askAll calls every prompt node, and returns the answers that came soon. It is for what a job can do without.
func askAll[Req, Resp any](ctx context.Context, s *Service, method wire.Method[Req, Resp], req Req) map[placement.NodeID]Resp {
	layout, _ := s.Catalog.Map()
	return wire.Survey(ctx, s.Client, method, layout.Addrs(placement.Node.Prompt), req)
}

// askBusy is askAll for the live nodes that the job has given work.
func askBusy[Req, Resp any](ctx context.Context, c *coordinator, method wire.Method[Req, Resp], req Req) map[placement.NodeID]Resp {
	layout, _ := c.Catalog.Map()
	return wire.Survey(ctx, c.Client, method, layout.Addrs(func(n placement.Node) bool {
		return n.Live && c.fleet.HasUsed(n.ID)
	}), req)
}

// on returns a copy of the coordinator that uses another fleet, for work beside a goroutine that has the job's own.
func (c *coordinator) on(fleet *schedule.Fleet) *coordinator {
	beside := *c
	beside.fleet = fleet
	return &beside
}
