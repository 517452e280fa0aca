package job

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/placement"
)

// CheckCopySpace is checkSpace for FROM TABLE. Rows are placed by hash, so it goes by the lighter of two
// shards. It reads them only if the source would not fit as it is stored, with all its columns and versions.
func (c *Coordinator) CheckCopySpace(ctx context.Context, p *plan.Plan) (err error) {
	layout, _ := c.Catalog.Map()
	for _, packed := range []bool{false, true} {
		least := uint64(math.MaxUint64)
		for shard, place := range layout.Shards[:min(p.Source().Table.Shards, 2)] {
			req := worker.WeighRequest{Source: p.Source(), Shard: shard, Packed: packed}
			size, err := worker.Weigh.Call(ctx, c.Client, layout.Nodes[cmp.Or(c.Fleet.Hosted(shard).Owner, place.Target[0])].Addr, req)
			if err != nil { // which is no reason to refuse
				return nil
			}
			least = min(least, size)
		}
		if err = c.CheckRoom(ctx, string(c.Job.Kind), p.Table.Shards, least*uint64(p.Source().Table.Shards)); err == nil {
			break
		}
	}
	return err
}

// CheckRoom is for one copy of a load that takes so many bytes on the first so many shards.
func (s *Service) CheckRoom(ctx context.Context, what string, shards int, size uint64) error {
	const worthAsking, worthAskingEach = 256 << 10, 64 << 10
	layout, _ := s.Catalog.Map()
	if size < max(worthAsking, worthAskingEach*uint64(len(layout.Nodes))) {
		return nil
	}
	used := &placement.Map{Nodes: layout.Nodes, Shards: layout.Shards[:shards]}
	return refuseWithoutRoom(what, used, AskAll(ctx, s, worker.Space, struct{}{}), size)
}

// refuseWithoutRoom adds up what the load puts on each disk, which several nodes of one computer may share.
func refuseWithoutRoom(what string, layout *placement.Map, disks map[placement.NodeID]worker.Disk, size uint64) error {
	type device struct {
		host placement.Host
		id   uint64
	}
	deviceOf := func(id placement.NodeID) device { return device{layout.Nodes[id].Host(), disks[id].Device} }
	need := map[device]uint64{}
	for _, shard := range layout.Shards {
		for _, id := range shard.Target {
			need[deviceOf(id)] += size / uint64(len(layout.Shards))
		}
	}
	id, short := shortOfRoom(layout, disks, func(id placement.NodeID) uint64 { return need[deviceOf(id)] })
	if !short {
		return nil
	}
	return fault.New(fault.NoSpace, "the %s needs about %s on the disk of node %s, which has %s free and can spare %s", what,
		humanize.IBytes(need[deviceOf(id)]), layout.Nodes[id].Name, humanize.IBytes(disks[id].Free), humanize.IBytes(disks[id].Usable))
}

// roomWait has a job wait for room only as long as it has worked. One that has just begun has nothing to lose, and
// holds up the DROP or DELETE that would make some. The scheduler's patience ends the wait of the others.
type roomWait struct {
	mu sync.Mutex
	// claimed stays zero, and so long ago, if the job was taken over.
	claimed time.Time
	// first and last are the refusals that the present shortage has begun with, and got to.
	first, last time.Time
}

// leastRoomWait lets every node have its try, and lies above the longest pause between two.
const leastRoomWait = 5 * time.Second

func (w *roomWait) noteClaim(now time.Time) {
	if w != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.claimed = now
	}
}

// isOver notes a refusal, and reports whether it is time to look at the disks.
func (w *roomWait) isOver(now time.Time) bool {
	if w == nil {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if now.Sub(w.last) > leastRoomWait {
		w.first = now
	}
	w.last = now
	if now.Sub(w.first) < max(w.first.Sub(w.claimed), leastRoomWait) {
		return false
	}
	w.first = now
	return true
}

// blameDisks names a full disk as the cause of a job's failure, if it is. Replicas that
// cannot write their logs elect no leader, so the last error is often only a symptom.
func (c *Coordinator) blameDisks(ctx context.Context, cause error) error {
	if !c.Job.Claimed || !fault.Is(cause, fault.Unavailable, fault.NotLeader, fault.NoSpace) {
		return cause
	}
	return c.blameFullDisks(ctx, cause)
}

func (s *Service) blameFullDisks(ctx context.Context, cause error) error {
	layout, _ := s.Catalog.Map()
	disks := AskAll(ctx, s, worker.Space, struct{}{})
	id, full := shortOfRoom(layout, disks, func(placement.NodeID) uint64 { return 1 })
	if !full {
		return cause
	}
	return fault.New(fault.NoSpace, "the disk of node %s is full, with %s free, and a shard has no majority with room",
		layout.Nodes[id].Name, humanize.IBytes(disks[id].Free))
}

// shortOfRoom returns one of the nodes that leave some shard without a majority that has what it needs.
func shortOfRoom(layout *placement.Map, disks map[placement.NodeID]worker.Disk, need func(placement.NodeID) uint64) (placement.NodeID, bool) {
	for _, shard := range layout.Shards {
		short := slices.DeleteFunc(slices.Clone(shard.Target), func(id placement.NodeID) bool {
			disk, answered := disks[id]
			return !answered || disk.Usable >= need(id)
		})
		if len(short) > 0 && 2*len(short) >= len(shard.Target) {
			return short[0], true
		}
	}
	return 0, false
}

// AdviseOnRoom tells a job that has failed for lack of room how to free that of the past. Only a node whose disk is
// really short gives the past up by itself.
func (s *Service) AdviseOnRoom(failure error) error {
	if settings := s.Catalog.Settings(); !fault.Is(failure, fault.NoSpace) || settings.Reach() == settings.FloorLag() {
		return failure
	}
	return fault.New(fault.NoSpace, "%w; a lower version_retention_seconds frees the room of old versions and dropped tables", failure)
}

// HasRoom guesses whether the disks take the files of even a small job. A statement waits for that, so in a large
// cluster the shards of this node stand for all.
func (s *Service) HasRoom(ctx context.Context) bool {
	const leastOnNode, mostAsked = 256 << 10, 16
	layout, _ := s.Catalog.Map()
	if len(layout.Nodes) <= mostAsked {
		return s.CheckRoom(ctx, "job", len(layout.Shards), leastOnNode*uint64(len(layout.Nodes))) == nil
	}
	near, addrs := &placement.Map{Nodes: layout.Nodes}, map[placement.NodeID]string{}
	for _, shard := range layout.Shards {
		if !slices.Contains(shard.Target, s.Node) {
			continue
		}
		near.Shards = append(near.Shards, shard)
		for _, id := range shard.Target {
			if node := layout.Nodes[id]; node.Prompt() {
				addrs[id] = node.Addr
			}
		}
	}
	return refuseWithoutRoom("job", near, wire.Survey(ctx, s.Client, worker.Space, addrs, struct{}{}), leastOnNode) == nil
}
