package meta

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
)

// Metas that are given up while they run behind a cut cannot know it, and serve on if they are a majority. So a give-up
// is refused if any member still reaches the meta, or if a node may be with such a majority (see also rollcall.go).
// Given-up metas stop as soon as they meet those that went on.

// sightingTime is how long a give-up waits for the other members' word.
const sightingTime = 2 * metarpc.LinkTimeout

// checkUnseen refuses if a node or another meta reaches the named one.
func (s *server) checkUnseen(ctx context.Context, name string) error {
	members := map[string]string{}
	for other, addr := range s.peers() {
		if other != name && other != s.Name {
			members[other] = addr
		}
	}
	for node, addr := range s.knownNodes() {
		members["node "+node] = addr
	}
	ctx, cancel := context.WithTimeout(ctx, sightingTime)
	defer cancel()
	for member, seen := range wire.Survey(ctx, s.client, metarpc.Sight, members, s.peers()[name]) {
		if seen == name {
			return fault.New(fault.BadInput, "meta '%s' is running, and %s reaches it: mend the network, or stop it for good "+
				"before you give it up", name, member)
		}
	}
	return nil
}

// checkNodesPresent refuses to give up what may be a majority of the metas, unless every node is on this side of any cut.
func (s *server) checkNodesPresent(ctx context.Context, name string) error {
	givenUp := s.givenUp.list()
	if slices.Contains(givenUp, name) || !s.mayHaveRival(topology.RollCall{}, append(givenUp, name)) || s.hasMajority(ctx) {
		return nil
	}
	if silent := s.silentNodes(ctx); len(silent) > 0 {
		return fault.New(fault.BadInput, "most metas would be given up, and they could still be serving behind a cut, since "+
			"nothing is heard of %s: start those nodes or mend the network. If you have made sure that their machines are off, "+
			"add --%s", listNodes(silent), metarpc.SilentNodesFlag)
	}
	return nil
}

// forsakes reports whether changed flags leave out most members of a founder's copy, whose disks have not come along.
func (s *server) forsakes(own metarpc.Copy, metas []metarpc.Status) bool {
	listed := slices.Collect(maps.Values(s.raftURLs()))
	dropped := slices.DeleteFunc(slices.Collect(maps.Keys(own.Members)), func(url string) bool { return slices.Contains(listed, url) })
	disks := slices.DeleteFunc(slices.Clone(metas), func(m metarpc.Status) bool { return m.Origin != own.Origin })
	return len(dropped) >= majority(len(own.Members)) && len(own.Members)-len(disks) >= majority(len(own.Members))
}

func (s *server) hasMajority(ctx context.Context) bool {
	session, err := s.running()
	if err == nil {
		err = session.reconfigure(ctx, func(context.Context) error { return nil })
	}
	return err == nil
}

func (s *server) silentNodes(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, presenceTime)
	defer cancel()
	return s.callNodes(ctx, s.neededNodes())
}

func (s *server) excuseSilentNodes(ctx context.Context, none struct{}) (struct{}, error) {
	silent := s.silentNodes(ctx)
	if ctx.Err() != nil {
		return none, ctx.Err()
	}
	slog.Warn("the operator vouches that the silent nodes are off", "nodes", silent)
	for _, name := range silent {
		s.stoppedNodes.Store(name, true)
	}
	return none, nil
}

// neededNodes is knownNodes without those that are vouched to be off.
func (s *server) neededNodes() map[string]string {
	nodes := maps.Clone(s.knownNodes())
	maps.DeleteFunc(nodes, func(name, _ string) bool {
		_, off := s.stoppedNodes.Load(name)
		return off
	})
	return nodes
}

// knownNodes has the addresses of the nodes that are not given up, as far as this meta has heard.
func (s *server) knownNodes() map[string]string {
	session := s.session.Load()
	if session == nil {
		return s.status().Nodes
	}
	addrs := map[string]string{}
	if state, err := session.feed.state(); err == nil {
		for _, node := range state.Map.Nodes {
			if !node.GivenUp {
				addrs[node.Name] = node.Addr
			}
		}
	}
	return addrs
}

// watchRivals returns when other metas serve the catalog without this one.
func (s *session) watchRivals(ctx context.Context) {
	for wait.Sleep(ctx, time.Second) {
		unjoined := len(s.voters()) == 1 && !s.suffice(1)
		metas := s.survey(ctx)
		s.updateRosters(ctx, metas)
		if slices.ContainsFunc(metas, func(m metarpc.Status) bool { return m.Elected && m.Refusal == "" }) {
			s.stoppedNodes.Clear() // the operator's word was for one roll call
		}
		if slices.ContainsFunc(metas, func(m metarpc.Status) bool {
			return s.isRival(m) && (unjoined || s.isLeftOutBy(m))
		}) {
			slog.Warn("the other metas have founded the catalog without this one: stopping etcd to join them")
			return
		}
	}
}

// isLeftOutBy reports whether a rival has gone on without this meta on purpose. One that has an earlier roster, or that
// the nodes refuse, has only started from an old disk.
func (s *server) isLeftOutBy(m metarpc.Status) bool {
	if m.RosterVersion < s.roster.Load().Version || m.Refusal != "" && !m.AwaitsNodes {
		return false
	}
	return slices.Contains(m.GivenUp, s.Name) || m.Peers[s.Name] != s.Peers[s.Name]
}

// isRival reports whether a meta serves another era of this catalog.
func (s *session) isRival(m metarpc.Status) bool {
	// A meta that was once alone, and has lost its disk, founds a new cluster before it is told of the others.
	sameCluster := m.Cluster.ID == s.cluster.ID || m.RosterVersion > 0 && s.unused()
	return m.Elected && sameCluster && !slices.Equal(m.Cluster.Eras, s.cluster.Eras)
}

func (s *session) unused() bool {
	state, err := s.feed.state()
	return err == nil && len(state.Map.Nodes) == 0
}

// updateRosters tells the metas that are behind. One that does not hear is told again.
func (s *session) updateRosters(ctx context.Context, metas []metarpc.Status) {
	ctx, cancel := context.WithTimeout(ctx, metarpc.LinkTimeout)
	defer cancel()
	for _, m := range metas {
		if own := s.roster.Load().Roster; m.Live && m.RosterVersion < own.Version {
			_, _ = tellRoster.Call(ctx, s.client, m.Addr, own)
		}
	}
}
