package meta

import (
	"cmp"
	"context"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/liveness"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/confirmed"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
)

// holdCall is how long a call waits here for an election, so that it is served the moment that one ends.
const holdCall = time.Second

// maxRelays bounds the calls that a meta has under way at the elected one, held polls aside. Each takes a connection.
const maxRelays = 64

func (s *server) handle(calls *wire.Server) {
	metarpc.Describe.Handle(calls, func(context.Context, struct{}) (metarpc.Status, error) { return s.status(), nil })
	metarpc.GiveUp.Handle(calls, audited(spellGiveUp, func(ctx context.Context, name string) (struct{}, error) {
		if err := s.checkUnseen(ctx, name); err != nil {
			return struct{}{}, err
		}
		if err := s.checkNodesPresent(ctx, name); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, s.giveUp(ctx, name, func() bool { return false })
	}))
	metarpc.ExcuseSilentNodes.Handle(calls, audited(spellExcuse, s.excuseSilentNodes))
	metarpc.TellConfirmed.Handle(calls, s.hearConfirmed)
	metarpc.SpreadConfirmed.Handle(calls, s.spreadConfirmed)
	askConfirmed.Handle(calls, func(context.Context, struct{}) (confirmed.News, error) { return s.confirmed.All(), nil })
	passOnGiveUp.Handle(calls, func(ctx context.Context, lost lostMeta) (heard heardGiveUp, _ error) {
		err := s.giveUp(ctx, lost.Name, func() bool { heard.Replaced = s.replaced(lost); return heard.Replaced })
		return heard, err
	})
	tellRoster.Handle(calls, func(_ context.Context, r topology.Roster) (struct{}, error) { return struct{}{}, s.adopt(r) })
	takeMark.Handle(calls, s.marker.raise)
	askAllegiance.Handle(calls, s.allegiance)
	metarpc.AnswerSightings(calls, s.client)
	metarpc.TryLinks.Handle(calls, s.tryLinks)
	metarpc.RunsSteadily.Handle(calls, runsSteadily)
	admit.Handle(calls, atLeader(s, admit, (*session).admit))
	metarpc.ChangeMetas.Handle(calls, audited(spellChange, atLeader(s, metarpc.ChangeMetas, (*session).changeMetas)))
	promote.Handle(calls, atLeader(s, promote, (*session).promote))

	elected(s, calls, metarpc.Read, func(t *term, ctx context.Context, q kv.Query) (kv.Result, error) { return t.store.Read(ctx, q) })
	elected(s, calls, metarpc.Commit, (*term).commit)
	elected(s, calls, metarpc.Open, (*term).open)
	elected(s, calls, metarpc.Close, (*term).close)
	elected(s, calls, metarpc.Timestamps, (*term).timestamps)
	elected(s, calls, metarpc.Backdate, (*term).backdate)
	elected(s, calls, metarpc.Sync, (*term).sync)
	elected(s, calls, metarpc.MomentAt, (*term).momentAt)
	elected(s, calls, metarpc.FirstSeeing, (*term).firstSeeing)
	elected(s, calls, metarpc.LatestMoment, (*term).latestMoment)
	elected(s, calls, metarpc.TimeEnds, (*term).timeEnds)
	elected(s, calls, metarpc.GatherConfirmed, (*term).gatherConfirmed)
	elected(s, calls, metarpc.HaveNoted, (*term).haveNoted)
	elected(s, calls, metarpc.Join, (*term).join)
	elected(s, calls, metarpc.MarkBorn, (*term).markBorn)
	elected(s, calls, metarpc.TakeIDs, (*term).takeIDs)
	elected(s, calls, metarpc.TakeRows, (*term).takeRows)
	elected(s, calls, metarpc.LeaveRows, (*term).leaveRows)
	elected(s, calls, metarpc.LastFollowed, (*term).lastFollowed)
	elected(s, calls, metarpc.FindLocks, (*term).findLocks)
	elected(s, calls, metarpc.ReserveRows, (*term).reserveRows)
}

func runsSteadily(ctx context.Context, _ struct{}) (bool, error) {
	return liveness.RunsSteadily(ctx), nil
}

func (s *server) running() (*session, error) {
	if session := s.session.Load(); session != nil {
		return session, nil
	}
	return nil, fault.New(fault.Unavailable, "meta '%s' has not caught up", s.Name)
}

// atLeader has etcd's leader serve a change of members, so that one meta weighs them in turn.
// A relay goes to the leader of a later term, and so never in a circle.
func atLeader[Req, Resp any](
	s *server, method wire.Method[Req, Resp], serve func(*session, context.Context, Req) (Resp, error),
) func(context.Context, Req) (Resp, error) {
	return func(ctx context.Context, req Req) (none Resp, _ error) {
		session, err := s.running()
		if err != nil {
			return none, err
		}
		changed := session.etcd.LeaderChangedNotify()
		if leader := session.otherLeader(); leader != "" {
			return relay(ctx, changed, func(ctx context.Context) (Resp, error) { return method.Call(ctx, s.client, leader, req) })
		}
		return serve(session, ctx, req)
	}
}

// elected serves a method if this meta is the elected one, and otherwise relays it.
// Relaying keeps a node working that can reach only some of the metas.
func elected[Req, Resp any](s *server, calls *wire.Server, method metarpc.Method[Req, Resp], serve func(*term, context.Context, Req) (Resp, error)) {
	method.Handle(calls, func(ctx context.Context, req metarpc.Request[Req]) (reply metarpc.Reply[Resp], _ error) {
		if req.From != "" {
			s.answers.note(req.From, req.Seen)
		}
		poll, isPoll := any(req.Body).(metarpc.Poll)
		for {
			session, err := s.running()
			if err != nil {
				return reply, err
			}
			changed := session.changed.Receive()
			if t := session.term.Load(); t != nil {
				if err := t.admitCaller(ctx, req.From, req.Seen, isPoll); err != nil {
					return reply, t.standBehind(ctx, err)
				}
				reply.Body, err = serve(t, ctx, req.Body)
				reply.Seen, reply.Elected = session.cluster.Witness(t.revisionIn(reply.Body)), s.peers()[s.Name]
				reply.Nodes, reply.Alone = s.ExpectNodes, len(s.givenUp.list()) > 0
				return reply, cmp.Or(t.markRevision(ctx, reply.Seen.Revision), err)
			}
			if leader := session.otherLeader(); leader != "" && !req.Relayed {
				reply, err = relay(ctx, changed, func(ctx context.Context) (metarpc.Reply[Resp], error) {
					if !isPoll || !poll.Waits() {
						if err := s.relays.Acquire(ctx, 1); err != nil {
							return reply, err
						}
						defer s.relays.Release(1)
					}
					client := s.client.Patient(metarpc.ExtraSilence(s.ExpectNodes))
					relayed := req
					relayed.Relayed = true
					return method.Call(ctx, client, leader, relayed)
				})
				if !fault.Is(err, fault.Unavailable) {
					return reply, err
				}
			}
			select {
			case <-changed:
			case <-time.After(holdCall):
				return reply, fault.New(fault.Unavailable, "meta '%s' cannot reach an elected meta", s.Name)
			case <-ctx.Done():
				return reply, ctx.Err()
			}
		}
	})
}

// relay gives up the call when the leader changes, since the old one may never answer.
func relay[T any](ctx context.Context, changed <-chan struct{}, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := wait.Until(ctx, changed)
	defer cancel()
	reply, err := call(ctx)
	if err != nil && ctx.Err() != nil {
		err = classify(ctx.Err())
	}
	return reply, err
}

// otherLeader is the address of etcd's leader, unless that is unknown or this meta.
func (s *session) otherLeader() string {
	for name, member := range s.members() {
		if member.ID == s.etcd.Leader() && name != s.Name {
			return s.peers()[name]
		}
	}
	return ""
}
