package meta

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/network"
	"bulkhead/internal/base/pki"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/volatile"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/confirmed"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/placement"
)

// Ports is how many consecutive ports a meta uses: one for calls, and the next for etcd's Raft.
const Ports = 2

// Config describes one meta.
type Config struct {
	// Name is this meta's key in Peers. Dir holds its copy of the catalog. Version is shown in status.
	Name, Dir, Version string
	// Home is the meta's whole data folder, of which Dir may be a part.
	Home string
	// Certs has the member certificate, which both ports present and require.
	Certs pki.Dir
	// Listen is the host:port to bind. It defaults to this meta's entry in Peers.
	Listen string
	// Peers has every meta's host:port by name, this one's too. All metas get the same, until roster.go takes over.
	Peers map[string]string
	// The shard map is made once ExpectNodes have joined. Shards defaults to placement.DefaultShards.
	Shards, ExpectNodes int
	// MustExist says that the cluster was made before, so that empty disks are a loss and not a start.
	MustExist bool
	// Raised, if set, is told of the cluster's version, and of each later one.
	Raised func(compat.Version) error
	// Network defaults to TCP. etcd's peers use TCP in any case, so only a lone meta can be on another.
	Network network.Network
	Marks   volatile.Place
}

func (c *Config) complete() error {
	c.Listen, c.Network = cmp.Or(c.Listen, c.Peers[c.Name]), network.OrTCP(c.Network)
	switch addrs := slices.Compact(slices.Sorted(maps.Values(c.Peers))); {
	case c.Peers[c.Name] == "":
		return fault.New(fault.BadInput, "meta '%s' is not among its own peers", c.Name)
	case len(addrs) != len(c.Peers):
		return fault.New(fault.BadInput, "two metas have the same address")
	case c.ExpectNodes < 1:
		return fault.New(fault.BadInput, "a cluster needs at least one node")
	case c.Shards < 0 || c.Shards > placement.MostShards:
		return fault.New(fault.BadInput, "a cluster has 1 to %d shards, not %d", placement.MostShards, c.Shards)
	}
	return nil
}

// server is one meta process.
type server struct {
	Config
	client    *wire.Client
	relays    *semaphore.Weighted
	roster    atomic.Pointer[roster]
	adopting  sync.Mutex
	givenUp   *givenUp
	marker    *marker
	process   string
	confirmed *confirmed.Marks
	answers   answers
	// stoppedNodes has the names of the silent nodes that the operator has vouched for.
	stoppedNodes sync.Map
	// unsettled has the names that this process was told to give up while it had no leader, each with a *lostMeta.
	unsettled sync.Map
	session   atomic.Pointer[session]
	stopping  atomic.Bool
	// lastMembers has, by name, the last id that each meta was seen to have in etcd.
	lastMembers sync.Map
	// unheard is kept by a session without a leader, and then by the wait that follows it.
	unheard missed
	// accused is the leader's address while this meta finds it slow.
	accused atomic.Value

	mu sync.Mutex
	// self has the Phase, Wait and Log of this meta's status.
	self metarpc.Status
}

// Run runs a meta until ctx ends, and then returns nil. The caller must have Dir to itself.
//
// It answers Describe and GiveUp at once, and the nodes' calls once it has caught up. It waits
// out lost peers, a full disk and a damaged copy of the catalog, starting etcd as often as it
// takes. Whenever it joins running metas, it replaces the copy in Dir with theirs, which must continue it.
//
// It returns BadInput for a wrong Config, Unsupported for a catalog of a later format, and
// Corrupt if it would have to found the catalog and no meta has a whole and current copy.
// Other errors are the disk's or the network's. Running it again after any error is safe.
func Run(ctx context.Context, config Config) error {
	if err := config.complete(); err != nil {
		return err
	}
	listener, err := config.Network.Listen(config.Listen)
	if err != nil {
		return err
	}
	return Serve(ctx, listener, config)
}

// Serve is Run on a listener that is already open, whose address replaces Listen.
// It closes the listener. With several metas, the next port must be free for etcd's Raft.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	defer listener.Close()
	config.Listen = listener.Addr().String()
	s, calls, err := newServer(config)
	if err != nil {
		return err
	}
	defer s.client.Close()
	defer s.marker.file.Close()
	defer s.confirmed.Close()
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	defer context.AfterFunc(ctx, func() {
		s.prepareStop()
		stop()
	})()
	group, running := errgroup.WithContext(life)
	group.Go(func() error { return calls.Serve(listener) })
	group.Go(func() error {
		s.passOnGiveUps(running)
		return nil
	})
	group.Go(func() error {
		defer calls.Close()
		for running.Err() == nil {
			if err := s.runSession(running); err != nil && running.Err() == nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func newServer(config Config) (*server, *wire.Server, error) {
	if err := config.complete(); err != nil {
		return nil, nil, err
	}
	tls, err := config.Certs.Member()
	if err != nil {
		return nil, nil, err
	}
	s := &server{Config: config, client: wire.NewClientOn(config.Network, tls), relays: semaphore.NewWeighted(maxRelays)}
	s.self.Phase, s.self.Checking, s.unheard = metarpc.Starting, true, missed{}
	if err := s.loadRoster(); err != nil {
		return nil, nil, err
	}
	if s.givenUp, err = loadGivenUp(config.Dir); err != nil {
		return nil, nil, err
	}
	s.marker, s.process = newMarker(config.Marks, cmp.Or(config.Home, config.Dir)), rand.Text()
	s.confirmed = confirmed.Open(config.Marks, cmp.Or(config.Home, config.Dir)+shardMarks)
	calls := wire.NewServer(tls)
	s.handle(calls)
	metarpc.Echo.Handle(calls, s.answerEcho)
	metarpc.RelayHealth.Handle(calls, s.relayHealth)
	return s, calls, nil
}

// runSession runs etcd once. It returns nil if the meta should wait and start again.
func (s *server) runSession(ctx context.Context) error {
	start, err := s.awaitStart(ctx)
	if err != nil {
		return err
	}
	testhook.Wait(ctx, "before-etcd")
	etcd, err := s.startEtcd(start)
	// The metas that etcd asks may not have applied the admission yet, and being admitted again would put them behind again.
	for try := 1; err != nil && !start.found && try < joinTries && wait.Sleep(ctx, retryEvery); try++ {
		etcd, err = s.startEtcd(start)
	}
	if err != nil {
		if start.found {
			return err
		}
		slog.Warn("could not join the other metas", "error", err)
		return nil
	}
	defer stopEtcd(etcd)
	return s.serveSession(ctx, etcd, start)
}

func (s *server) setPhase(self metarpc.Status) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.self = self
}

func (s *server) status() metarpc.Status {
	s.mu.Lock()
	status := s.self
	s.mu.Unlock()
	roster := s.roster.Load()
	status.Name, status.Version, status.GivenUp = s.Name, s.Version, s.excused()
	status.Peers, status.RosterVersion, status.Added = roster.Peers, roster.Version, roster.Added
	status.Newest = compat.Newest
	status.Process, status.Mark, status.Stopping = s.process, s.marker.get(), s.stopping.Load()
	status.Full = status.Phase == metarpc.Waiting && s.lacksRoom()
	if session := s.session.Load(); session != nil {
		status.Quorate, status.Elected = session.etcd.Lead() != 0 && !session.stalled.Load(), session.term.Load() != nil
		if t := session.term.Load(); t != nil {
			status.Crowding = session.crowding.Load()
			roll := t.roll.state.Load()
			if err := roll.refusal(); err != nil {
				status.Refusal, status.AwaitsNodes = err.Error(), roll.Check() == nil && len(roll.awaited) > 0 && !roll.doubted
			}
		}
		status.CatalogBytes, status.CatalogQuota = session.inUse(), session.quota()
		status.Outsiders = session.outsiders()
		status.Origin, status.Cluster = uint64(session.etcd.Cluster().ID()), session.cluster
		status.Cluster.Version = max(status.Cluster.Version, compat.Version(session.version.Load()))
	}
	return status
}

// survey asks every meta for its status, this one too, and returns them in order of name.
func (s *server) survey(ctx context.Context) []metarpc.Status { return s.surveyBy(ctx, metarpc.Ask) }

// surveyInOutage is for the steps that every statement may be waiting for. A meta that was given up gets its full
// time, since its silence alone lets the others go on without its copy.
func (s *server) surveyInOutage(ctx context.Context) []metarpc.Status {
	if len(s.excused()) > 0 {
		return s.survey(ctx)
	}
	return s.surveyBy(ctx, metarpc.AskThoseAround)
}

func (s *server) surveyBy(ctx context.Context, ask func(context.Context, *wire.Client, []string) []metarpc.Status) []metarpc.Status {
	peers := s.peers()
	names := slices.Sorted(maps.Keys(peers))
	addrs := make([]string, len(names))
	for i, name := range names {
		addrs[i] = peers[name]
	}
	all := ask(ctx, s.client, addrs)
	for i, name := range names {
		if all[i].Live && all[i].Name != name {
			slog.Error("another meta answers at this address", "address", addrs[i], "want", name, "got", all[i].Name)
			all[i] = metarpc.Status{Addr: addrs[i], Silence: "another meta is there"}
		}
		all[i].Name = name
	}
	return all
}
