package meta

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
)

const (
	// admit asks a running meta to take the named one in as a new member of etcd.
	admit = wire.Method[applicant, admission]("meta.admit")
	// promote asks for a vote for the learner with that id.
	promote = wire.Method[uint64, struct{}]("meta.promote")
)

type applicant struct {
	Name, Addr, Process string
	Copy                metarpc.Copy
}

type admission struct {
	Members, GivenUp []string
	Roster           topology.Roster
}

const (
	// reconfigureTimeout is for two changes, each of which syncs every disk several times.
	reconfigureTimeout = 10 * time.Second
	// leaderlessFor is how long a meta lets Raft try before it asks the others why there is no leader.
	leaderlessFor = 2 * baseSilence
	// uncalledFor is how long a joining meta waits for a leader's first message before it asks to be admitted anew.
	uncalledFor = 10 * time.Second
)

// members returns the members of etcd, by the meta's name, and notes their ids. One that was removed goes by its URL.
func (s *session) members() map[string]*membership.Member {
	byName, urls := map[string]*membership.Member{}, s.raftURLs()
	for _, member := range s.etcd.Cluster().Members() {
		name := strings.Join(member.PeerURLs, ",")
		for peer, url := range urls {
			if slices.Contains(member.PeerURLs, url) {
				name = peer
			}
		}
		byName[name] = member
		s.lastMembers.Store(name, uint64(member.ID))
	}
	return byName
}

// voters names the members that are not still catching up, the empty seat among them.
func (s *session) voters() (names []string) {
	for name, member := range s.members() {
		if !member.IsLearner {
			names = append(names, name)
		}
	}
	return names
}

// admit removes a restarted meta and adds it as a learner under a new id, which has promised nothing.
func (s *session) admit(ctx context.Context, who applicant) (admission, error) {
	name := who.Name
	if !continues(s.status().Copy, who.Copy) { // this meta may have restarted since the other looked
		return admission{}, fault.New(fault.Conflict, "'%s' %s", name, metarpc.ForeignCopy)
	}
	if err := s.checkCountedOn(ctx, who); err != nil {
		return admission{}, err
	}
	votes := slices.Contains(s.voters(), name) && name != s.Name && s.peers()[name] == who.Addr
	if s.allNeeded() && votes { // Raft would take seconds to find that out
		slog.Warn("a meta that every write needs has restarted: stopping etcd to compare disks with it", "name", name)
		s.end()
		return admission{}, fault.New(fault.Unavailable, "'%s' has lost its majority", s.Name)
	}
	if err := s.reconfigure(ctx, func(ctx context.Context) error { return s.seatApplicant(ctx, who) }); err != nil {
		return admission{}, err
	}
	if err := s.store.verifier.scrub(false); err != nil { // the joining meta is sent this database in place of its own
		return admission{}, err
	}
	if err := s.reconfigure(ctx, func(ctx context.Context) error { return s.coverFor(ctx, name) }); err != nil {
		return admission{}, err
	}
	err := s.reconfigure(ctx, func(ctx context.Context) error {
		if err := s.removeMember(ctx, name); err != nil {
			return err
		}
		// After a founding one meta copies at a time, so that the catalog is soon on two disks.
		if len(s.voters()) == 1 && len(s.members()) > 1 {
			return fault.New(fault.Conflict, "another meta is still copying the catalog")
		}
		if slices.Contains(s.roster.Load().Added, name) && !s.suffice(len(s.voters())) {
			return fault.New(fault.Conflict, "the metas that a majority needs join first")
		}
		_, err := s.store.MemberAddAsLearner(ctx, []string{s.raftURLs()[name]})
		return classify(err)
	})
	givenUp := slices.DeleteFunc(s.givenUp.list(), func(other string) bool { return other == name })
	return admission{slices.Collect(maps.Keys(s.members())), givenUp, s.roster.Load().Roster}, err
}

// promote makes a voter of a learner that has caught up. Nobody counts on one before that, since it may never do so.
func (s *session) promote(ctx context.Context, id uint64) (none struct{}, _ error) {
	// The learner's tries are brief, and the next change must not be weighed while this one is under way.
	return none, s.reconfigure(context.WithoutCancel(ctx), func(ctx context.Context) error {
		if member := s.etcd.Cluster().Member(types.ID(id)); member == nil || !member.IsLearner {
			return nil
		}
		for name, member := range s.members() {
			if uint64(member.ID) != id {
				continue
			}
			if err := s.countOn(ctx, name); err != nil {
				return err
			}
		}
		if err := s.vacateSeat(ctx); err != nil {
			return err
		}
		_, err := s.etcd.PromoteMember(ctx, id)
		return cmp.Or(classify(err), s.reinstate())
	})
}

// removeMember takes a meta out of etcd if it is a member.
func (s *session) removeMember(ctx context.Context, name string) (err error) {
	if member := s.members()[name]; member != nil {
		_, err = s.store.MemberRemove(ctx, uint64(member.ID))
	}
	return classify(err)
}

// catchUp brings the members up to date by a linearizable read, and fails early without a majority.
func catchUp(ctx context.Context, etcd *etcdserver.EtcdServer) error {
	ctx, cancel := context.WithTimeout(ctx, leaderlessFor)
	defer cancel()
	_, err := etcd.MemberList(ctx, &etcdserverpb.MemberListRequest{Linearizable: true})
	return classify(err)
}

// reconfigure changes etcd's members, apart from this meta's other changes.
func (s *session) reconfigure(ctx context.Context, change func(context.Context) error) error {
	if err := catchUp(ctx, s.etcd); err != nil {
		return err
	}
	s.reconfiguring.Lock()
	defer s.reconfiguring.Unlock()
	ctx, cancel := context.WithTimeout(ctx, reconfigureTimeout)
	defer cancel()
	ctx, cancel = wait.Until(ctx, s.etcd.LeaderChangedNotify()) // which may lose the change
	defer cancel()
	return change(ctx)
}

// reinstate counts again on the metas that were given up and now vote.
func (s *session) reinstate() error {
	voters := s.voters()
	return s.givenUp.replace(slices.DeleteFunc(s.givenUp.list(), func(name string) bool {
		return slices.Contains(voters, name) || s.peers()[name] == ""
	}))
}

// giveUp stops this meta from waiting for a lost one. With a majority it is also removed from etcd.
// It does nothing if outdated says so, which it asks at the last moment.
func (s *server) giveUp(ctx context.Context, name string, outdated func() bool) error {
	if _, known := s.peers()[name]; !known || name == s.Name {
		return fault.New(fault.BadInput, "'%s' is not one of the peers of '%s'", name, s.Name)
	}
	note := func() error {
		slog.Warn("giving up a meta", "name", name)
		return s.givenUp.replace(append(s.givenUp.list(), name))
	}
	// A leader that has just lost its majority takes two of Raft's timeouts to find out.
	for began := time.Now(); ; wait.Sleep(ctx, pollEvery) {
		session := s.session.Load()
		if session == nil && s.status().Phase == metarpc.Starting && time.Since(began) < raftTimeout {
			continue // it will know the member's id in a moment
		}
		if session == nil || session.etcd.Lead() == 0 {
			if outdated() {
				return nil
			}
			s.unsettled.Store(name, &lostMeta{name, s.memberID(name)})
			return note()
		}
		err := session.reconfigure(ctx, func(ctx context.Context) error {
			if outdated() {
				return nil
			}
			if err := session.removeMember(ctx, name); err != nil {
				return err
			}
			return note()
		})
		if !fault.Is(err, fault.Unavailable) || ctx.Err() != nil || time.Since(began) > 3*raftTimeout {
			return err
		}
	}
}

// watchPeers returns when etcd has stopped, or can never have a leader again because
// too many of its members are waiting. They wait for this meta to join them.
// It also returns if the others have a leader that never calls this etcd, which may have an id that nobody knows.
func (s *session) watchPeers(ctx context.Context) {
	silence := s.unheard
	for led := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-s.etcd.StopNotify():
			slog.Warn("etcd has stopped")
			return
		case <-time.After(pollEvery):
		}
		// A learner never forgets its leader, since it cannot stand for election.
		voting := s.session.Load() == s
		if s.etcd.Lead() != 0 && voting {
			led = time.Now()
			s.reinstateIfIdle()
			if s.suffice(len(s.voters())) {
				s.served.Store(true)
			}
			clear(silence)
		} else if time.Since(led) <= leaderlessFor {
			continue
		} else if metas := s.surveyInOutage(ctx); (voting || !slices.ContainsFunc(metas, isQuorate)) && quorumLost(metas, s.voters(), s.excused()) {
			slog.Warn("a majority of the metas has restarted: stopping etcd to compare disks with them")
			return
		} else if voting && s.marksMayDo(metas, silence.note(metas, markedWait)) {
			slog.Warn("the metas that answer can elect no leader: stopping etcd to compare disks and marks with them")
			return
		} else if s.uncalled() && time.Since(led) > uncalledFor && slices.ContainsFunc(metas, isQuorate) {
			slog.Warn("the leader of the other metas has not called this one: stopping etcd to join them anew")
			return
		}
	}
}

func (s *session) uncalled() bool { return s.etcd.Lead() == 0 && s.etcd.CommittedIndex() == 0 }

func isQuorate(m metarpc.Status) bool { return m.Quorate }

func (s *session) reinstateIfIdle() {
	if len(s.givenUp.list()) > 0 && s.reconfiguring.TryLock() {
		defer s.reconfiguring.Unlock()
		if err := s.reinstate(); err != nil {
			slog.Error("could not note that a meta is back", "error", err)
		}
	}
}

// quorumLost reports whether the voters that may still be running are no majority.
// One that is still checking its copy counts already, so that the others check theirs meanwhile.
// A meta that has only just joined knows no voters yet, and goes by all of the metas.
func quorumLost(metas []metarpc.Status, voters, givenUp []string) bool {
	all, running := cmp.Or(len(voters), len(metas)), 0
	for _, m := range metas {
		if slices.Contains(voters, m.Name) || len(voters) == 0 {
			if m.Live && m.Phase != metarpc.Waiting && !m.Checking || !m.Live && !slices.Contains(givenUp, m.Name) {
				running++
			}
		}
	}
	return 2*running <= all
}
