package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/replica/staging"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

const endCall = wire.Method[endRequest, struct{}]("store.end")

// endRequest has some shards log a load's outcome.
type endRequest struct {
	Shards []int
	End    shard.End
}

// LinkAll is Link for several shards, with one call to each node. It returns those that may not have logged the outcome.
func (s *Store) LinkAll(ctx context.Context, ids []int, table schema.TableID, version mvcc.Timestamp) ([]int, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	end, err := s.outcome(ctx, shard.LoadID{Table: table, Version: version})
	if err != nil {
		return ids, err
	}
	var linked sync.Map
	err = s.remote.OnShards(ctx, ids, func(ctx context.Context, addr string, ids []int) error {
		if _, err := endCall.Call(ctx, s.client, addr, endRequest{ids, end}); err != nil {
			return err
		}
		for _, id := range ids {
			linked.Store(id, true)
		}
		return nil
	})
	return slices.DeleteFunc(slices.Clone(ids), func(id int) bool {
		_, done := linked.Load(id)
		return done
	}), err
}

// placeLimit is the longest that a leader puts off an outcome for the sake of place. The others may have better disks.
const placeLimit = 2 * time.Second

// place starts the slow part of a link, so that the shard's writes will not wait for it.
func (s *Store) place(id int, end shard.End) <-chan error {
	placed := make(chan error, 1)
	if load := s.machine.PreparedAs(id, end.Load); load == nil || load.Inline || !end.Published || !s.enter() {
		placed <- nil
		return placed
	}
	go func() {
		defer s.users.Done()
		placed <- s.machine.Place(id, end.Load)
	}()
	return placed
}

// rehearseLink refuses an outcome that no replica could apply. The load then stays prepared, which holds up only its
// own table, whereas the entry would stop the whole shard.
func (s *Store) rehearseLink(id int, end shard.End) error {
	alone := s.host.IsOnlyReplica(id)
	var limit <-chan time.Time
	if !alone {
		limit = time.After(placeLimit)
	}
	select {
	case err := <-s.place(id, end):
		if _, lost := errors.AsType[*staging.LostError](err); alone || lost && s.host.Leads(id) {
			return err
		}
	case <-limit:
	}
	return nil
}

// endAll passes on the outcome for the shards that this node does not lead.
func (s *Store) endAll(ctx context.Context, req endRequest) (struct{}, error) {
	s.outcomes.remember(req.End)
	var others goroutines.Group
	var prepared []remote.Proposal
	for _, id := range s.host.Shards() { // so that its followers share the leaders' ingest
		s.place(id, req.End)
	}
	for _, id := range req.Shards {
		if load := s.machine.PreparedAs(id, req.End.Load); s.host.Leads(id) && (load == nil || !load.Inline) {
			others.Go(func() error { return s.end(ctx, id, req.End) })
		} else {
			prepared = append(prepared, remote.Proposal{Shard: id, Command: shard.Command{End: &req.End}})
		}
	}
	_, err := s.logAll(ctx, prepared)
	return struct{}{}, cmp.Or(err, others.Wait())
}
