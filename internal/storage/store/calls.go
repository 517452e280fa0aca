package store

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

// proposalCopies counts a command as it is encoded, made an entry, logged, and sent to each follower.
const proposalCopies = 8

// serve answers the calls of package remote.
func (s *Store) serve(server *wire.Server) {
	handle(s, server, remote.GetCall, s.get)
	handle(s, server, remote.GetLedCall, s.getSinceLead)
	handle(s, server, remote.GetOneCall, s.getOne)
	handle(s, server, remote.DumpCall, s.getForDump)
	handle(s, server, remote.ScanCall, s.page)
	handle(s, server, remote.ValidateCall, s.validate)
	handle(s, server, remote.StatCall, s.stat)
	handle(s, server, remote.SizeCall, s.size)
	handle(s, server, endCall, s.endAll)
	handle(s, server, checkStagedCall, s.checkStaged)
	handle(s, server, remote.SweepCall, s.sweep)
	handle(s, server, remote.ProposeCall, func(ctx context.Context, p remote.Proposal) (remote.Led[shard.Result], error) {
		defer memory.TakeTurnToPropose(proposalCopies * p.Command.ValueBytes())()
		led, err := lead(s, p.Shard, func() (shard.Result, error) { return s.propose(ctx, p) })
		led.Committed = s.Committed(p.Shard)
		return led, err
	})
	handle(s, server, remote.StatusCall, func(ctx context.Context, q remote.Inquiry) (remote.Led[shard.Outcome], error) {
		return lead(s, q.Txn.Primary, func() (shard.Outcome, error) { return s.status(ctx, q) })
	})
	handle(s, server, remote.LeaderCall, func(ctx context.Context, id int) (placement.NodeID, error) {
		err := s.host.ReadBarrier(ctx, id)
		return s.host.Leader(id), err
	})
	handle(s, server, remote.ProbeCall, func(ctx context.Context, ids []int) (struct{}, error) {
		return struct{}{}, s.catchUp(ctx, ids)
	})
	s.remote.Forward(server)
}

func handle[Req, Resp any](s *Store, server *wire.Server, method wire.Method[Req, Resp], serve func(context.Context, Req) (Resp, error)) {
	method.Handle(server, func(ctx context.Context, req Req) (resp Resp, err error) {
		err = s.use(ctx, func(ctx context.Context) error {
			resp, err = serve(ctx, req)
			return err
		})
		return resp, err
	})
}

// lead turns fault.NotLeader into an answer that names the leader.
func lead[T any](s *Store, id int, serve func() (T, error)) (remote.Led[T], error) {
	value, err := serve()
	if pebble.IsCorruptionError(err) {
		s.host.NoteDamage(id) // no other replica may answer while this one leads
	}
	led := remote.Led[T]{Value: value, Leader: s.host.Leader(id), Refused: fault.Is(err, fault.NotLeader)}
	if led.Refused {
		return led, nil
	}
	return led, err
}
