package meta

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/pkg/v3/notify"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
)

// pollEvery is how often a session checks for what etcd doesn't announce, such as having no leader.
const pollEvery = 100 * time.Millisecond

// session is one run of etcd in this process.
type session struct {
	*server
	// crowding is the last that a quotaWatch has found.
	crowding atomic.Pointer[metarpc.Crowding]

	etcd  *etcdserver.EtcdServer
	store etcdStore
	// cluster's eras cannot change during a session: an era begins only when no meta runs etcd.
	cluster topology.Cluster
	feed    *feed
	// end stops etcd, after which this meta waits as one that has restarted.
	end func()

	// version is the cluster's, which may have risen since.
	version atomic.Int64
	// countedOn is as in start. served is set once enough metas have voted together.
	countedOn map[string]string
	served    atomic.Bool

	// stalled is set while etcd answers no read, whatever it believes of its leader.
	stalled atomic.Bool
	term    atomic.Pointer[term]
	// changed is notified when etcd's leader changes, when a term begins here, and when the session ends.
	changed *notify.Notifier
	// reconfiguring keeps this meta's changes to etcd's members apart.
	reconfiguring wait.Mutex
}

// serveSession returns when etcd should be stopped, with an error only if the process should too.
func (s *server) serveSession(ctx context.Context, etcd *embedded, how start) error {
	client := v3client.New(etcd.Server)
	defer client.Close()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, end := context.WithCancel(ctx)
	defer end()
	verifier := &verifier{etcd: etcd.Server, advanced: notify.NewNotifier()}
	verifier.damaged = func() {
		end()
		go etcd.Server.HardStop() // at once, or it could still send its database to a meta that joins
	}
	session := &session{server: s, end: end, etcd: etcd.Server, store: etcdStore{client, verifier}, changed: notify.NewNotifier()}
	session.feed, session.countedOn = newFeed(session.store), how.countedOn

	tasks.Go(func() {
		session.watchPeers(ctx)
		end()
	})
	tasks.Go(func() {
		session.watchRoom(ctx)
		end()
	})
	tasks.Go(func() { session.keepBallast(ctx) })
	tasks.Go(func() { session.watchLeader(ctx) })
	testhook.Wait(ctx, "before-catching-up")
	for ctx.Err() == nil && (!session.becomeVoter(ctx) || !session.clearAlarms(ctx)) {
		wait.Sleep(ctx, retrySoon)
	}
	if ctx.Err() != nil {
		return nil
	}
	if err := os.RemoveAll(s.asideDir()); err != nil {
		return err
	}
	tasks.Go(func() { verifier.follow(ctx, client) })
	tasks.Go(func() { verifier.saveCheckpoints(ctx) })
	tasks.Go(func() { verifier.scrubPeriodically(ctx) })
	if err := session.open(ctx, how); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	if err := session.dropForeignMarks(); err != nil {
		return err
	}
	if err := s.marker.begin(session.currentMark()); err != nil {
		return err
	}
	defer s.marker.end()
	tasks.Go(func() {
		session.watchRivals(ctx)
		end()
	})
	outdated := make(chan error, 1)
	tasks.Go(func() {
		outdated <- session.followCatalog(ctx, etcd.raftPort == nil)
		end()
	})
	tasks.Go(func() { session.feed.follow(ctx) })
	tasks.Go(func() { session.defragment(ctx) })
	tasks.Go(func() { session.shortenLog(ctx) })
	tasks.Go(func() { session.watchStall(ctx) })
	tasks.Go(func() { session.tendSeat(ctx) })
	tasks.Go(func() { session.removeAbsent(ctx) })
	tasks.Go(func() { session.noteSpared(ctx) })

	s.session.Store(session)
	defer session.changed.Notify()
	defer s.session.Store(nil)
	s.setPhase(metarpc.Status{Phase: metarpc.Voting})
	slog.Info("this meta has caught up", "cluster", session.cluster.ID)
	session.lead(ctx)
	return <-outdated
}

// open reads the catalog's identity and the watched keys. A founder first begins a new era.
func (s *session) open(ctx context.Context, how start) error {
	for how.hasLog && ctx.Err() == nil && !s.announceAddress(ctx) {
		wait.Sleep(ctx, retrySoon)
	}
	era := rand.Text()
	for {
		var roster topology.Roster
		_, err := kv.Update(ctx, s.store, func(tx *kv.Tx) (err error) {
			if how.found {
				if err := topology.BeginEra(tx, era); err != nil {
					return err
				}
			}
			if how.forsakes || how.doubt != topology.Current {
				roll := topology.ReadRollCall(tx)
				roll.Forsaken, roll.Doubt = roll.Forsaken || how.forsakes, max(roll.Doubt, how.doubt)
				roll.Store(tx)
			}
			roster = s.openRoster(tx, how.found)
			s.cluster, err = topology.ReadCluster(tx)
			return err
		})
		if err == nil {
			err = cmp.Or(s.adopt(roster), s.feed.load(ctx))
		}
		if ctx.Err() != nil || !fault.Is(err, fault.Unavailable) {
			return err
		}
		wait.Sleep(ctx, pollEvery)
	}
}

// becomeVoter reports whether this meta votes, and otherwise asks to. The leader refuses
// until it has caught up. Messages get lost while the connections to a new member are
// made, so each try is brief; etcd's own readiness would wait 6 s for each.
func (s *session) becomeVoter(ctx context.Context) bool {
	err := catchUp(ctx, s.etcd)
	if err == nil {
		err = s.store.verifier.scrub(true) // a copy that arrived damaged must not vote
	}
	if err == nil {
		if me := s.etcd.Cluster().Member(s.etcd.MemberID()); me != nil && !me.IsLearner {
			return true
		}
		if leader := s.otherLeader(); leader != "" {
			brief, cancel := context.WithTimeout(ctx, leaderlessFor)
			defer cancel()
			_, err = promote.Call(brief, s.client, leader, uint64(s.etcd.MemberID()))
		}
	}
	slog.Debug("this meta does not vote yet", "error", err)
	return false
}

// announceAddress replaces the address in a founder's log, since --peers may have changed
// during the stop. The others are admitted anew, and look for it at the one that etcd gives them.
func (s *session) announceAddress(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, reconfigureTimeout)
	defer cancel()
	_, err := s.store.MemberUpdate(ctx, uint64(s.etcd.MemberID()), []string{s.raftURLs()[s.Name]})
	if err != nil {
		slog.Warn("could not record this meta's address, and will try again", "error", err)
	}
	return err == nil
}

// lead serves a term whenever this meta is etcd's leader. Having no election
// of its own to win, it takes over one write after etcd has chosen it.
func (s *session) lead(ctx context.Context) {
	for ctx.Err() == nil {
		newLeader := s.etcd.LeaderChangedNotify()
		// A damaged record may have made this meta apply a write differently from the others.
		if s.mayServe() && s.store.verifier.scrub(false) == nil {
			s.serveTerm(ctx, newLeader)
		}
		select {
		case <-newLeader:
			s.changed.Notify()
		case <-time.After(pollEvery):
		case <-ctx.Done():
		}
	}
}

// mayServe is false for a leader whose Raft group is still so small that
// a write could be confirmed by less than a majority of the metas.
func (s *session) mayServe() bool {
	return s.leads() && s.suffice(len(s.voters()))
}

func (s *session) leads() bool { return s.etcd.Leader() == s.etcd.MemberID() && !s.stalled.Load() }

// suffice reports whether a majority of so many voters is one of the metas.
func (s *session) suffice(voters int) bool { return majority(voters) >= s.quorum() }

func (s *session) quorum() int { return majority(len(s.peers()) - len(s.excused())) }

func majority(n int) int { return n/2 + 1 }

const (
	defragmentEvery = 10 * time.Minute
	defragmentAbove = 64 << 20
)

// defragment gives back the space that compaction has freed. It blocks this
// meta for as long as it takes to copy what is in use, so it waits until most is not.
func (s *session) defragment(ctx context.Context) {
	for wait.Sleep(ctx, defragmentEvery) {
		if disk := s.etcd.Backend(); disk.Size() > max(defragmentAbove, 2*disk.SizeInUse()) {
			if err := s.etcd.Defragment(); err != nil {
				slog.Error("could not defragment the catalog", "error", err)
			}
		}
	}
}
