package scrub

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// Replicas that differ, where nothing shows which is right, are in dispute. Any of them may give a wrong answer,
// so the dispute is recorded in the catalog, and the table's statements fail until it has ended.

// recheckDispute is the least time between two comparisons of a disputed shard.
const recheckDispute = 5 * time.Second

// DisputeText describes a dispute to the operator.
func DisputeText(table *schema.Table, shard int) string {
	return fmt.Sprintf("the replicas of shard %d differ in %s.%s, and none has a majority", shard, table.Database, table.Name)
}

// settle follows a comparison of some shards. It records the disputes that were found, tries to decide
// them and those that were known, and returns the findings that remain.
func (c *comparison) settle(ctx context.Context, id schema.TableID, shards []int, found Findings) (Findings, error) {
	for _, shard := range found.disputedShards {
		// The entries are counted below, once the table takes no more writes.
		if err := c.Catalog.NoteDispute(ctx, id, shard, 0); err != nil {
			return found, err
		}
	}
	_, view, err := c.Catalog.Now(ctx)
	if err != nil {
		return found, err
	}
	open := slices.DeleteFunc(view.Losses.Disputed(id), func(shard int) bool { return !slices.Contains(shards, shard) })
	if len(open) == 0 {
		return found, nil
	}
	defer wait.Nudge(c.disputeFound)
	if err := c.retry(ctx, id, open, nil, &found); err != nil || len(found.disputedShards) == 0 || c.checkIndexes == nil {
		return found, err
	}
	sound, err := c.checkIndexes(ctx, id, found.disputedShards)
	if err == nil {
		err = c.retry(ctx, id, found.disputedShards, sound, &found)
	}
	return found, err
}

// retry compares all of a table on its disputed shards, and brings the catalog and the findings up to date.
func (c *comparison) retry(ctx context.Context, id schema.TableID, shards []int, sound soundness, found *Findings) error {
	again, err := c.judgeAtOnce(ctx, id, shards, func(ctx context.Context, table *schema.Table, e extent) (Findings, error) {
		digests := map[placement.NodeID]digest{}
		f := c.compare(ctx, table, e, digests, sound)
		most := fullest(digests).Entries
		if len(f.disputedShards) > 0 {
			return f, c.Catalog.NoteDispute(ctx, id, e.shard(), most)
		}
		if len(f.Unread) == 0 { // a replica that is away may be the right one, or a wrong one that would serve again
			if ended, err := c.Catalog.EndDispute(ctx, id, e.shard(), most); ended || err != nil {
				return f, err
			}
		}
		f.dispute(table, e.shard())
		return f, nil
	})
	if err == nil {
		found.Outvoted = append(found.Outvoted, again.Outvoted...)
		found.Disputed, found.disputedShards = again.Disputed, again.disputedShards
	}
	return err
}

// fullest returns the digest with the most entries, and among equals the one that most replicas gave.
func fullest(digests map[placement.NodeID]digest) (best digest) {
	votes := map[digest]int{}
	for _, node := range slices.Sorted(maps.Keys(digests)) {
		d := digests[node]
		votes[d]++
		if d.Entries > best.Entries || d.Entries == best.Entries && votes[d] > votes[best] {
			best = d
		}
	}
	return best
}

// WatchDisputes compares disputed shards again until ctx ends, so that a table comes back by itself once its
// replicas agree. It rests while there is no dispute, and looks at a start and when this node finds one.
func (s *Scrubber) WatchDisputes(ctx context.Context, checkIndexes IndexCheck) error {
	for {
		began := time.Now()
		open, err := s.recheckDisputes(ctx, checkIndexes)
		s.update(func(p *Progress) { p.noteDisputes(open, err) })
		if err != nil && ctx.Err() == nil {
			slog.Warn("the disputed shards could not be compared, which will be tried again", "error", err)
		}
		if err != nil || len(open) > 0 {
			if !wait.Sleep(ctx, max(recheckDispute, 10*time.Since(began))) {
				return ctx.Err()
			}
			continue
		}
		select {
		case <-s.disputeFound:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// noteDisputes takes the result of a recheck. One that failed has settled nothing.
func (p *Progress) noteDisputes(open []string, err error) {
	if err != nil {
		open = slices.Compact(slices.Sorted(slices.Values(slices.Concat(open, p.Disputed))))
	}
	p.Disputed = open
}

func (s *Scrubber) recheckDisputes(ctx context.Context, checkIndexes IndexCheck) (open []string, _ error) {
	_, view, err := s.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	for _, id := range slices.Sorted(maps.Keys(view.Losses.Tables)) {
		shards := view.Losses.Disputed(id)
		if len(shards) == 0 {
			continue
		}
		found, err := s.newComparison(checkIndexes).settle(ctx, id, shards, Findings{})
		if err != nil && !fault.Is(err, fault.NotFound) {
			return open, err
		}
		open = append(open, found.Disputed...)
	}
	return open, nil
}

// KeepFullest decides a dispute for an operator who accepts the risk. On each shard it keeps the replica with the
// most entries, since damage mostly takes entries away. The others stop serving, and are set aside and rebuilt.
func (s *Scrubber) KeepFullest(ctx context.Context, id schema.TableID, shards []int) error {
	c := s.newComparison(nil)
	found, err := c.judgeAtOnce(ctx, id, shards, func(ctx context.Context, table *schema.Table, e extent) (Findings, error) {
		digests := map[placement.NodeID]digest{}
		failures := c.gather(ctx, e, c.layout.Shards[e.shard()].Replicas, digests)
		var others []placement.NodeID
		if len(failures) == 0 {
			others = differingFrom(fullest(digests), digests)
		}
		return c.outvote(ctx, table, e, fullest(digests), others, failures), nil
	})
	if err == nil && len(found.Unread) > 0 {
		return fault.New(fault.Unavailable, "every replica must answer before a dispute is decided, but %s", found.Unread[0])
	}
	return err
}
