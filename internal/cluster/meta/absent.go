package meta

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/metarpc"
)

// While a bare majority of the metas runs, a restart would have to wait for the absent ones, since the restarted meta
// may have confirmed a write with those. So the majority takes them out of etcd beforehand. Every write is then on all
// that remain, and any of them that keeps running can found the catalog again without the absent: it can spare them.
// An absent meta that returns is admitted like one that has restarted.

// silentFor is how long a meta that may only be paused or cut off keeps its vote, with which it could stand in for
// another at once. One whose port is closed has no vote to lose, since it will join as a new member.
const silentFor = 10 * time.Second

// removeAbsent has the leader take the absent metas out of etcd, once all that still work are needed.
func (s *session) removeAbsent(ctx context.Context) {
	for heard := time.Now(); wait.Sleep(ctx, pollEvery); {
		testhook.Wait(ctx, "before-removing-absent-metas")
		members := s.members()
		absent, urgent := s.absentMembers(ctx)
		if len(absent) == 0 {
			heard = time.Now()
		}
		for _, m := range absent {
			if !m.Refused && !urgent && time.Since(heard) < silentFor {
				continue
			}
			err := s.reconfigure(ctx, func(ctx context.Context) error {
				if was, is := members[m.Name], s.members()[m.Name]; was == nil || is == nil || was.ID != is.ID {
					return nil // it has been admitted anew since the survey
				}
				if err := s.coverFor(ctx, m.Name); err != nil {
					return err
				}
				return s.removeMember(ctx, m.Name)
			})
			slog.Info("taking an absent meta's vote away until it returns", "name", m.Name, "error", err)
		}
	}
}

// absentMembers returns none unless this meta leads a bare majority, and no other member is joining.
// It is urgent if one of that majority is about to stop.
func (s *session) absentMembers(ctx context.Context) (absent []metarpc.Status, urgent bool) {
	members, voters := s.members(), s.voters()
	if len(s.peers()) < 3 || !s.leads() || s.allNeeded() && len(members) == len(voters) {
		return nil, false
	}
	metas := slices.DeleteFunc(s.survey(ctx), func(m metarpc.Status) bool { return members[m.Name] == nil })
	absent = slices.DeleteFunc(slices.Clone(metas), func(m metarpc.Status) bool { return m.Live })
	if working(metas, voters) != s.quorum() || len(metas)-len(absent) != s.quorum() {
		return nil, false
	}
	return absent, slices.ContainsFunc(metas, func(m metarpc.Status) bool { return m.Stopping })
}

// stopDelay is the most that prepareStop adds to a stop.
const stopDelay = 4 * time.Second

// prepareStop waits, if this meta is one of a bare majority, until another can spare the absent ones.
func (s *server) prepareStop() {
	s.stopping.Store(true)
	ctx, cancel := context.WithTimeout(context.Background(), stopDelay)
	defer cancel()
	for session := s.session.Load(); session != nil && len(s.peers()) >= 3; session = s.session.Load() {
		staying := slices.DeleteFunc(s.survey(ctx), func(m metarpc.Status) bool { return m.Phase != metarpc.Voting || m.Stopping })
		if len(staying) == 0 || len(staying) != session.quorum()-1 || slices.ContainsFunc(staying, sparesAny) || !wait.Sleep(ctx, retrySoon) {
			return
		}
	}
}

func sparesAny(m metarpc.Status) bool { return len(m.Spares) > 0 }

func (s *server) setSpares(names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.self.Spares = names
}

// allNeeded reports whether no write is confirmed without every meta that votes.
func (s *session) allNeeded() bool {
	voters := s.voters()
	needed := majority(len(voters))
	return len(slices.DeleteFunc(voters, func(name string) bool { return name == emptySeat })) == needed
}

// outsiders names the metas that are no members of etcd.
func (s *session) outsiders() (names []string) {
	members := s.members()
	for name := range s.peers() {
		if members[name] == nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// noteSpared keeps the Spares of this meta's status current. The outsiders count only once every voter has applied their removal,
// and this meta has then caught up with the leader.
func (s *session) noteSpared(ctx context.Context) {
	for wait.Sleep(ctx, pollEvery) {
		outsiders := s.outsiders()
		if !s.allNeeded() || !s.suffice(len(s.voters())) {
			outsiders = nil
		}
		if slices.Equal(outsiders, s.status().Spares) {
			continue
		}
		s.setSpares(nil)
		if len(outsiders) > 0 && s.votersAgreeOn(ctx, outsiders) {
			s.setSpares(outsiders)
			slog.Info("this meta has every write, so another can restart without the absent ones", "absent", outsiders)
		}
	}
}

func (s *session) votersAgreeOn(ctx context.Context, outsiders []string) bool {
	var addrs []string
	for _, name := range s.voters() {
		if name != emptySeat {
			addrs = append(addrs, s.peers()[name])
		}
	}
	for _, voter := range metarpc.Ask(ctx, s.client, addrs) {
		if !slices.Equal(voter.Outsiders, outsiders) {
			return false
		}
	}
	return catchUp(ctx, s.etcd) == nil && s.spreadMark(ctx) == nil // after which no log that still has them passes for current
}

// sparingFounder names the first meta that can spare all that are missing, if those are all silent.
func sparingFounder(metas []metarpc.Status, missing []string) string {
	for _, m := range metas {
		needed := func(other metarpc.Status) bool {
			if slices.Contains(missing, other.Name) {
				return other.Live || !slices.Contains(m.Spares, other.Name)
			}
			return other.Damage == "" && !continues(m.Copy, other.Copy)
		}
		if len(m.Spares) > 0 && !slices.ContainsFunc(metas, needed) {
			return m.Name
		}
	}
	return ""
}

// How long metas wait for one that they can do without: if all have restarted, and if they have marks.
const missedFor, markedWait = deadline.MissingMeta, 2 * time.Second

// missed remembers since when each meta has not answered this one's surveys.
type missed map[string]time.Time

// note returns those that have been silent for so long.
func (since missed) note(metas []metarpc.Status, limit time.Duration) (names []string) {
	for _, m := range metas {
		switch began, silent := since[m.Name]; {
		case m.Live:
			delete(since, m.Name)
		case !silent:
			since[m.Name] = time.Now()
		case time.Since(began) > limit:
			names = append(names, m.Name)
		}
	}
	return names
}

// dispensable names the metas that all the others have long missed, if those others still hold two copies of every
// confirmed write, as four of five do. The best of their logs then bears one old disk, as the best of all does.
func dispensable(metas []metarpc.Status) (silent []string) {
	for _, m := range metas {
		if !m.Live {
			silent = append(silent, m.Name)
		}
	}
	doubts := func(m metarpc.Status) bool {
		return m.Live && (!slices.Equal(m.Misses, silent) || m.Log.LastIndex == 0 || len(m.GivenUp) > 0)
	}
	if majority(len(metas))-len(silent) < 2 || slices.ContainsFunc(metas, doubts) {
		return nil
	}
	return silent
}
