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

// Each meta marks what the nodes tell it of their commits, so a commit costs etcd nothing, and no disk a sync.

// shardMarks, after the name of a meta's folder, names those marks.
const shardMarks = " shards"

const askConfirmed = wire.Method[struct{}, confirmed.News]("meta.ask-confirmed")

func (s *server) hearConfirmed(_ context.Context, news confirmed.News) (missing int, _ error) {
	session, err := s.running()
	if err != nil {
		return 0, err
	}
	if err := session.cluster.Admit(news.Seen); err != nil {
		return 0, err
	}
	s.confirmed.See(news.Seen)
	for shard, entry := range news.Positions {
		s.confirmed.Raise(shard, entry)
	}
	return session.quorum() - 1, nil
}

func (s *server) spreadConfirmed(ctx context.Context, news confirmed.News) (int, error) {
	missing, err := s.hearConfirmed(ctx, news)
	if err != nil {
		return 0, err
	}
	return 0, s.tellOthers(ctx, missing, func(ctx context.Context, addr string) error {
		_, err := metarpc.TellConfirmed.Call(ctx, s.client, addr, news)
		return err
	})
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
	answers := wire.Survey(ctx, t.client, askConfirmed, others, struct{}{})
	if len(answers) < t.quorum()-1 {
		ctx, cancel := context.WithTimeout(t.ctx, raftTimeout)
		defer cancel()
		maps.Copy(answers, wire.Survey(ctx, t.client, askConfirmed, others, struct{}{}))
	}
	if len(answers) < t.quorum()-1 {
		return nil, t.errOutnumbered()
	}
	for _, news := range answers {
		all.RaiseAll(news.In(t.cluster))
	}
	return slices.Repeat([]placement.Positions{all}, len(callers)), classify(t.ctx.Err())
}
