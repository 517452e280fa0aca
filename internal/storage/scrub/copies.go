package scrub

import (
	"context"
	"errors"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/shard"
)

// A snapshot copies a replica's damage, so the two would outvote a right one. Two rules prevent that.
// A shard that still has all its replicas is compared before one is copied. And a copy votes
// as one with its source until a pass has found it equal to all the others.

const lineageCall = wire.Method[int, []placement.NodeID]("scrub.origin")

func (s *Scrubber) answerLineage(ctx context.Context, id int) ([]placement.NodeID, error) {
	lineage, err := s.Store.Lineage(ctx, id)
	return append(lineage.Nodes, s.Node), err
}

// independent counts how many of a shard's replicas on these nodes are independent of each other.
// Those whose lineage is unknown count as one only if they are in doubt.
func (c *comparison) independent(ctx context.Context, id int, nodes []placement.NodeID, inDoubt bool) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, leastPatience)
	defer cancel()
	lineages := make([][]placement.NodeID, len(nodes))
	for i, node := range nodes {
		var err error
		if lineages[i], err = lineageCall.Call(ctx, c.Client, c.layout.Nodes[node].Addr, id); err != nil {
			return 0, err
		}
		lineages[i] = slices.DeleteFunc(lineages[i], func(node placement.NodeID) bool { return node == shard.UnknownNode && !inDoubt })
	}
	return independent(lineages), nil
}

// independent counts the lineages that share no node with one that was counted. The shortest go first, since they exclude fewest.
func independent(lineages [][]placement.NodeID) (count int) {
	slices.SortStableFunc(lineages, func(a, b []placement.NodeID) int { return len(a) - len(b) })
	var counted []placement.NodeID
	for _, lineage := range lineages {
		if !slices.ContainsFunc(lineage, func(node placement.NodeID) bool { return slices.Contains(counted, node) }) {
			counted, count = append(counted, lineage...), count+1
		}
	}
	return count
}

// copies returns the lineages of the node's replicas that are unconfirmed copies.
func (s *Scrubber) copies(ctx context.Context) (map[int]shard.Lineage, error) {
	layout, _ := s.Catalog.Map()
	copies := map[int]shard.Lineage{}
	for id, place := range layout.Shards {
		if !slices.Contains(place.Replicas, s.Node) {
			continue
		}
		if lineage, err := s.Store.Lineage(ctx, id); err != nil {
			return nil, err
		} else if len(lineage.Nodes) > 0 {
			copies[id] = lineage
		}
	}
	return copies, nil
}

// checkSource runs before this node's replica is copied to another node. If it is outvoted, its quarantine stops the copy.
func (s *Scrubber) checkSource(ctx context.Context, id int, holders []placement.NodeID) error {
	c := s.newComparison(nil)
	layout := *c.layout
	moves := layout.Shards[id].Moving() && !slices.ContainsFunc(layout.Shards[id].Replicas, func(node placement.NodeID) bool {
		return layout.Nodes[node].GivenUp
	})
	holders = slices.DeleteFunc(holders, func(node placement.NodeID) bool { return !layout.Nodes[node].Live })
	s.mu.Lock()
	due := time.Since(s.sourceComparedAt[id]) > settleTime
	s.mu.Unlock()
	// A shard that is short of replicas has no majority to ask, and needs the copy at once.
	if due && len(holders) >= placement.DefaultCopies {
		layout.Shards = slices.Clone(layout.Shards)
		layout.Shards[id].Replicas, c.layout = holders, &layout // the map lists the receivers too
		if err := c.compareShard(ctx, id); err != nil {
			return err
		}
		s.mu.Lock()
		s.sourceComparedAt[id] = time.Now()
		s.mu.Unlock()
	}
	if !moves {
		return nil
	}
	return s.checkUndisputed(ctx, id)
}

// checkUndisputed keeps a shard in place, since a move would delete a replica that may be the right one.
func (s *Scrubber) checkUndisputed(ctx context.Context, shard int) error {
	_, view, err := s.Catalog.Now(ctx)
	if err != nil {
		return err
	}
	for id := range view.Losses.Tables {
		if table, found := view.TableByID(id); found && slices.Contains(view.Losses.Disputed(id), shard) {
			return errors.New(DisputeText(table, shard))
		}
	}
	return nil
}

// compareShard compares a shard's part of every table, at full speed.
func (c *comparison) compareShard(ctx context.Context, id int) error {
	tables, err := c.tables(ctx)
	if err != nil {
		return err
	}
	for _, table := range tables {
		found, err := c.compareAtOnce(ctx, table.ID, []int{id})
		if err == nil && len(found.Disputed) > 0 {
			_, err = c.settle(ctx, table.ID, []int{id}, found)
		}
		if err != nil && !fault.Is(err, fault.NotFound) {
			return err
		}
	}
	return nil
}
