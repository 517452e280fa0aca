package meta

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/placement"
)

// Heartbeats get through a link that is far too slow for the nodes' calls, so Raft keeps such a leader.
// The followers therefore time an echo from it and from each other, and one takes the lead if it alone is slow.
// Where so many metas are away that the others cannot be a majority without the leader, some nodes stand in for one.

func (s *server) answerEcho(_ context.Context, bytes []byte) (metarpc.Echoed, error) {
	accused, _ := s.accused.Load().(string)
	return metarpc.Echoed{Bytes: bytes, Accused: accused}, nil
}

const (
	// A full link delays a small call no more than a crowded processor does. It takes bytes to tell them apart.
	echoBytes = 32 << 10
	// They burden a slow link, so they are spent only once an empty echo from the leader stands out, and takes promptEcho.
	promptEcho = 10 * time.Millisecond
	// A wrong MTU loses only large packets. So every few rounds the first echo is longer than a jumbo frame.
	frameBytes, frameEvery = 10 << 10, 6
	// A leader is accused after so many slow echoes in a row.
	slowEchoes = 5
	// So many nodes together stand in for a meta.
	standInNodes = 3
	// The work may be what slows a leader, and the next one too. So the rests between takeovers grow.
	firstTakeoverRest, lastTakeoverRest = 10 * time.Second, 10 * time.Minute
)

// timing is one meta's echo. A meta that failed has none.
type timing struct {
	addr    string
	took    time.Duration
	accused string
}

// outpace returns the echoes that were far quicker than the leader's. It is slow if those metas and this one are a majority.
func outpace(leader string, round []timing, voters int, least time.Duration) (quick []timing, slow bool) {
	i := slices.IndexFunc(round, func(t timing) bool { return t.addr == leader })
	if i < 0 || round[i].took < least {
		return nil, false
	}
	quick = slices.DeleteFunc(slices.Clone(round), func(t timing) bool { return lagContrast*t.took > round[i].took })
	return quick, 2*(1+len(quick)) > voters
}

// suspicion is what one follower holds against the leader.
type suspicion struct {
	self   string
	least  time.Duration // a quicker echo is never slow
	leader string
	slow   int // echoes in a row
}

// accused is the leader's address once it has been slow for long enough.
func (s *suspicion) accused() string {
	if s.slow < slowEchoes {
		return ""
	}
	return s.leader
}

// judge takes a round of echoes, and reports whether this meta should take the lead. That needs a majority
// that is quick among itself and accuses the leader, so one slow link or a crowded machine moves nothing.
func (s *suspicion) judge(leader string, round []timing, voters int) bool {
	if leader != s.leader {
		s.leader, s.slow = leader, 0
	}
	quick, slow := outpace(leader, round, voters, s.least)
	if s.slow++; !slow {
		s.slow = 0
	}
	accusers, first := 1, true
	for _, other := range quick {
		if other.accused == leader {
			accusers++
			first = first && (other.addr == "" || s.self < other.addr)
		}
	}
	return s.accused() != "" && 2*accusers > voters && first
}

// replaceSlowLeader asks for the lead when the leader is far slower than the other metas.
func (s *session) replaceSlowLeader(ctx context.Context) {
	client := s.client.Separate() // or watchLeader's calls would wait behind the echoes
	defer client.Close()
	defer s.accused.Store("")
	held := suspicion{self: s.peers()[s.Name], least: s.silence() / 2}
	var rest time.Duration
	var tookOver time.Time
	for rounds := 1; wait.Sleep(ctx, s.silence()); rounds++ {
		lead, leader := s.etcd.Lead(), s.otherLeader()
		if lead == 0 {
			continue // watchLeader may have stood in vain, and the next heartbeat brings the same leader back
		}
		var round []timing
		if leader != "" && s.session.Load() == s && !s.stalled.Load() && (held.slow > 0 || s.hesitates(ctx, client, leader, rounds)) {
			round = s.timeRound(ctx, client, leader, echoBytes, held.least)
		}
		due := held.judge(leader, round, len(s.voters()))
		s.accused.Store(held.accused())
		if !due || time.Since(tookOver) < rest || s.etcd.Lead() != lead || s.raftIsBehind() {
			continue
		}
		if time.Since(tookOver) > 4*rest {
			rest = 0
		}
		tookOver, rest = time.Now(), min(max(firstTakeoverRest, 2*rest), lastTakeoverRest)
		slog.Warn("the elected meta is far slower than the others, so this one asks for its place", "address", leader)
		brief, cancel := context.WithTimeout(ctx, raftTimeout)
		if err := s.etcd.MoveLeader(brief, lead, uint64(s.etcd.MemberID())); err != nil {
			slog.Warn("the slow meta has kept its place", "error", err)
		}
		cancel()
	}
}

func (s *session) hesitates(ctx context.Context, client *wire.Client, leader string, round int) bool {
	var size uint16
	if round%frameEvery == 0 {
		size = frameBytes
	}
	_, slow := outpace(leader, s.timeRound(ctx, client, leader, size, promptEcho), len(s.voters()), promptEcho)
	return slow
}

// timeRound troubles the nodes only if the leader's echo takes the least that can count as slow.
func (s *session) timeRound(ctx context.Context, client *wire.Client, leader string, size uint16, least time.Duration) []timing {
	probe := metarpc.EchoProbe{Addr: leader, Size: size, Limit: 2 * s.silence()}
	voters := s.voters()
	var others []string
	for _, name := range voters {
		if name != s.Name && name != emptySeat {
			others = append(others, s.peers()[name])
		}
	}
	round := timeAll(others, func(addr string) (timing, error) { return timeEcho(ctx, client, addr, probe) })
	if !needsStandIn(leader, round, len(voters), least, probe.Limit) {
		return round
	}
	nodes := s.somePromptNodes()
	heard := timeAll(nodes, func(addr string) (timing, error) { return askNode(ctx, client, addr, probe, least) })
	if len(heard) == 0 || len(heard) < len(nodes) {
		return round
	}
	return append(round, standIn(heard))
}

// needsStandIn reports whether the leader's echo is late, and too few followers answer to say whose fault that is.
func needsStandIn(leader string, round []timing, voters int, least, lost time.Duration) bool {
	late, followers := false, 1
	for _, t := range round {
		if t.addr == leader {
			late = t.took >= least
		} else if t.took < lost {
			followers++
		}
	}
	return late && 2*followers <= voters
}

// standIn has no address. It is as slow as the slowest of the nodes, and accuses the leader only if all of them do.
func standIn(nodes []timing) timing {
	all := timing{accused: nodes[0].accused}
	for _, node := range nodes {
		if all.took = max(all.took, node.took); node.accused != all.accused {
			all.accused = ""
		}
	}
	return all
}

// somePromptNodes draws anew for each round, so that a row of rounds hears from every zone.
func (s *session) somePromptNodes() []string {
	state, err := s.feed.state()
	if err != nil {
		return nil
	}
	addrs := slices.Collect(maps.Values(state.Map.Addrs(placement.Node.Prompt)))
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	return addrs[:min(len(addrs), standInNodes)]
}

// askNode times a node's echo. The node accuses the leader if its own echo from there is far slower.
func askNode(ctx context.Context, client *wire.Client, addr string, toLeader metarpc.EchoProbe, least time.Duration) (timing, error) {
	t, err := timeEcho(ctx, client, addr, toLeader)
	if err != nil {
		return t, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*toLeader.Limit)
	defer cancel()
	took, err := metarpc.TimeEcho.Call(ctx, client, addr, toLeader)
	if took >= max(least, lagContrast*t.took) {
		t.accused = toLeader.Addr
	}
	return t, err
}

func timeEcho(ctx context.Context, client *wire.Client, addr string, like metarpc.EchoProbe) (timing, error) {
	like.Addr = addr
	took, accused, err := like.Time(ctx, client)
	return timing{addr, took, accused}, err
}

// timeAll times the members at once, so that a pause of this meta counts against all alike.
func timeAll(addrs []string, timeOne func(addr string) (timing, error)) (round []timing) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, addr := range addrs {
		calls.Go(func() {
			if t, err := timeOne(addr); err == nil {
				mu.Lock()
				defer mu.Unlock()
				round = append(round, t)
			}
		})
	}
	calls.Wait()
	return round
}
