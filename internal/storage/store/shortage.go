package store

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/shard"
)

// The past ends for the whole cluster and for good, so a node that is short of room first measures what it would gain.

// measurePastEvery is shorter than the Floor lags behind, so a table that is dropped to make room goes as soon as it can.
const measurePastEvery = time.Minute

// giveUpHistory asks for the oldest of the past to be given up, if this node's disk is short and that would help.
func (s *collector) giveUpHistory(ctx context.Context) error {
	if time.Since(s.measuredPast) < measurePastEvery || compat.Active() < 8 {
		return nil
	}
	free, lacking, err := headroom.ForHistory().Shortfall(s.dir)
	if lacking == 0 || err != nil {
		s.lastSafePoint = 0
		return err
	}
	s.measuredPast = time.Now()
	last, err := s.catalog.LastShortage(ctx)
	if err != nil {
		return err
	}
	relics, err := s.relics(ctx)
	if err != nil {
		return err
	}
	// What has been given up counts as room until it has had a round in which to go. After that a reader must be keeping it.
	points := s.catalog.SafePoints()
	givenUp, overdue := max(last.Until, points.Lowest()), cmp.Or(s.lastSafePoint, points.Highest())
	s.lastSafePoint = points.Highest()
	relics = slices.DeleteFunc(relics, func(r shard.Relic) bool {
		if overdue <= r.Ended && r.Ended < givenUp {
			lacking -= min(lacking, r.Bytes)
		}
		return r.Ended < givenUp
	})
	if until := worthGivingUp(relics, free, lacking); until != 0 {
		layout, _ := s.catalog.Map()
		return s.catalog.NoteShortage(ctx, layout.Nodes[s.node].Name, until)
	}
	return nil
}

func (s *Store) relics(ctx context.Context) (relics []shard.Relic, _ error) {
	held := map[past.Index]bool{}
	for _, id := range s.host.Shards() {
		indexes, err := s.machine.Indexes(id)
		if err != nil {
			return nil, err
		}
		for _, index := range indexes {
			held[past.Index(index)] = true
		}
	}
	dropped, err := s.catalog.IndexesDroppedAt(ctx, slices.Collect(maps.Keys(held)))
	if err != nil {
		return nil, err
	}
	for _, id := range s.host.Shards() {
		own, err := s.machine.Relics(ctx, id, dropped)
		if err != nil {
			return nil, err
		}
		relics = append(relics, own...)
	}
	return relics, nil
}

// worthGivingUp returns the safe point that frees what a disk lacks, or nearly all of the past if that is less.
// It is 0 if all of the past would add little to the room that is left.
func worthGivingUp(relics []shard.Relic, free, lacking uint64) mvcc.Timestamp {
	const little, slack = 8, 2
	var total, freed uint64
	for _, r := range relics {
		total += r.Bytes
	}
	if total <= free/little || lacking == 0 {
		return 0
	}
	slices.SortFunc(relics, func(a, b shard.Relic) int { return cmp.Compare(a.Ended, b.Ended) })
	enough := min(slack*lacking, total-free/little/slack)
	last := slices.IndexFunc(relics, func(r shard.Relic) bool {
		freed += r.Bytes
		return freed >= enough
	})
	return mvcc.At(relics[last].Ended.Revision()+1, 0)
}
