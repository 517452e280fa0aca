package meta

import (
	"context"
	"maps"
	"slices"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/confirmed"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/placement"
)

// Each meta marks what the nodes tell it of their commits, so a commit costs the elected one nothing, and no disk a sync.

// shardMarks, after the name of a meta's folder, names those marks.
const shardMarks = " shards"

const askConfirmed = wire.Method[struct{}, confirmed.News]("meta.ask-confirmed")

func (s *server) hearConfirmed(_ context.Context, news confirmed.News) (none struct{}, _ error) {
	session, err := s.running()
	if err != nil {
		return none, err
	}
	if err := session.cluster.Admit(news.Seen); err != nil {
		return none, err
	}
	s.confirmed.See(news.Seen)
	for shard, entry := range news.Positions {
		s.confirmed.Raise(shard, entry)
	}
	return none, nil
}

func (s *session) dropForeignMarks() error {
	if s.confirmed.All().In(s.cluster) != nil {
		return nil
	}
	return s.confirmed.Clear()
}

func (t *term) gatherConfirmed(ctx context.Context, none struct{}) (placement.Positions, error) {
	return t.gatherings.Do(ctx, none)
}

func (t *term) serveGatherings(callers []struct{}) ([]placement.Positions, error) {
	others := maps.Clone(t.peers())
	maps.DeleteFunc(others, func(name, _ string) bool { return name == t.Name || slices.Contains(t.excused(), name) })
	ctx, cancel := context.WithTimeout(t.ctx, metarpc.LinkTimeout/2)
	defer cancel()
	all := t.confirmed.All().Positions
	for _, news := range wire.Survey(ctx, t.client, askConfirmed, others, struct{}{}) {
		all.RaiseAll(news.In(t.cluster))
	}
	return slices.Repeat([]placement.Positions{all}, len(callers)), classify(t.ctx.Err())
}
