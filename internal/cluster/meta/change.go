package meta

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
)

// changeMetas adds a meta, moves one that nobody waits for, or removes one. It is safe to repeat.
func (s *session) changeMetas(ctx context.Context, change metarpc.Change) (topology.Roster, error) {
	if change.Addr == "" && change.Name == s.Name {
		if err := s.checkRemoval(ctx, s.Name); err != nil {
			return topology.Roster{}, err
		}
		return topology.Roster{}, s.handOver(ctx)
	}
	err := s.reconfigure(ctx, func(ctx context.Context) error {
		if err := s.settleRoster(ctx); err != nil {
			return err
		}
		switch now := s.roster.Load(); {
		case now.Peers[change.Name] == change.Addr:
			return nil
		case change.Addr != "":
			return s.expect(ctx, change.Name, change.Addr)
		default:
			if err := s.checkRemoval(ctx, change.Name); err != nil {
				return err
			}
			if err := s.storeRoster(ctx, now.Without(change.Name)); err != nil {
				return err
			}
			return s.spreadMark(ctx) // since the removed one's mark no longer counts
		}
	})
	return s.roster.Load().Roster, err
}

// expect lists a meta that has yet to join.
func (s *session) expect(ctx context.Context, name, addr string) error {
	now := s.roster.Load()
	if _, err := raftURL(addr); err != nil {
		return err
	}
	for other, taken := range now.Peers {
		if taken == addr {
			return fault.New(fault.BadInput, "%s is the address of meta '%s'", addr, other)
		}
	}
	switch old := now.Peers[name]; {
	case name == "" || name == emptySeat:
		return fault.New(fault.BadInput, "a meta needs a name")
	case old != "" && !slices.Contains(s.excused(), name):
		return fault.New(fault.BadInput, "meta '%s' is at %s: to move it, first remove it or give it up", name, old)
	case old == "" && len(now.Peers) >= topology.MostMetas:
		return fault.New(fault.BadInput, "a cluster has at most five metas, and a sixth that replaces one: remove one first")
	}
	return s.storeRoster(ctx, now.With(name, addr))
}

// checkRemoval refuses to leave the metas without a majority that works. It waits out the end of an election.
func (s *session) checkRemoval(ctx context.Context, name string) error {
	for began := time.Now(); ; {
		err := s.checkRest(ctx, name)
		if !fault.Is(err, fault.Conflict) || time.Since(began) > raftTimeout || !wait.Sleep(ctx, pollEvery) {
			return err
		}
	}
}

func (s *session) checkRest(ctx context.Context, name string) error {
	excused := s.excused()
	rest := slices.DeleteFunc(s.survey(ctx), func(m metarpc.Status) bool {
		return m.Name == name || slices.Contains(excused, m.Name)
	})
	if len(rest) == 0 {
		return fault.New(fault.BadInput, "meta '%s' is the last one: add another first", name)
	}
	if works := working(rest, s.voters()); works < majority(len(rest)) {
		return fault.New(fault.Conflict, "without '%s', only %d of %d metas would work: "+
			"first bring back or remove those that are down", name, works, len(rest))
	}
	return nil
}

// handOver has another meta lead, where the caller then tries again.
func (s *session) handOver(ctx context.Context) error {
	members := s.members()
	for _, m := range s.survey(ctx) {
		if member := members[m.Name]; m.Quorate && m.Name != s.Name && member != nil {
			brief, cancel := context.WithTimeout(ctx, raftTimeout)
			defer cancel()
			if err := s.etcd.MoveLeader(brief, s.etcd.Lead(), uint64(member.ID)); err != nil {
				return classify(err)
			}
			break
		}
	}
	return fault.New(fault.Unavailable, "meta '%s' has handed its lead over", s.Name)
}

func (s *session) storeRoster(ctx context.Context, next topology.Roster) error {
	if _, err := kv.Update(ctx, s.store, func(tx *kv.Tx) error { return topology.PutRoster(tx, next) }); err != nil {
		return err
	}
	return s.settleRoster(ctx)
}

// settleRoster brings this meta's roster up to date, and takes those that it lacks out of etcd.
func (s *session) settleRoster(ctx context.Context) error {
	var stored topology.Roster
	_, err := kv.Update(ctx, s.store, func(tx *kv.Tx) error {
		stored = topology.ReadRoster(tx)
		return nil
	})
	if err == nil {
		err = s.adopt(stored)
	}
	for _, name := range s.strangers() {
		if err == nil {
			slog.Info("taking a meta that was removed out of etcd", "address", name)
			err = s.removeMember(ctx, name)
		}
	}
	return err
}

// strangers are the members of etcd that the roster no longer has.
func (s *session) strangers() (names []string) {
	urls := s.raftURLs()
	for name := range s.members() {
		if urls[name] == "" {
			names = append(names, name)
		}
	}
	return names
}

// seatApplicant lists a meta that nobody waits for at the address from which it applies.
func (s *session) seatApplicant(ctx context.Context, who applicant) error {
	if err := s.settleRoster(ctx); err != nil {
		return err
	}
	switch addr := s.peers()[who.Name]; {
	case addr == "" || who.Name == s.Name:
		return fault.New(fault.BadInput, "'%s' is not one of the peers of '%s'", who.Name, s.Name)
	case addr != who.Addr:
		return s.expect(ctx, who.Name, who.Addr)
	}
	return nil
}

// countOn raises the quorum for a meta that is about to vote. Where it can, an empty seat keeps the catalog served
// meanwhile.
func (s *session) countOn(ctx context.Context, name string) error {
	if err := s.settleRoster(ctx); err != nil {
		return err
	}
	now, voters := s.roster.Load(), s.voters()
	if !slices.Contains(now.Added, name) {
		return nil
	}
	quorum := majority(len(now.Peers) - len(s.excused()) + 1)
	if majority(len(voters)) < quorum && working(s.survey(ctx), voters) >= quorum {
		if err := s.addSeat(ctx); err != nil {
			return err
		}
	}
	return s.storeRoster(ctx, now.Joined(name))
}
