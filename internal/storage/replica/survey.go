package replica

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
)

const askPeer = wire.Method[surveyRequest, map[int]membership.Report]("replica.survey")

type surveyRequest struct {
	From, To placement.NodeID
	Shards   []int
	// Loads are those that each shard must have.
	Loads map[int][]placement.Load
}

// survey asks the peers of every replica that is not taking part, or is adrift, until membership lets it.
func (h *Host) survey() {
	testhook.Wait(h.ctx, "before-survey")
	pauses := wait.Backoff{First: h.config.Tick / 4, Longest: h.ticks(idleTicks)}
	var evidence knownEvidence
	for {
		var again <-chan time.Time
		if h.surveyOnce(&evidence) {
			again = time.After(pauses.Next())
		} else {
			pauses.Reset()
		}
		if !h.pause(h.config.Tick / 10) {
			return
		}
		select {
		case <-again:
		case <-h.unsurveyed:
		case <-h.ctx.Done():
			return
		}
	}
}

// surveyOnce makes one call to each peer, and reports whether any replica still waits.
func (h *Host) surveyOnce(evidence *knownEvidence) (waiting bool) {
	layout := h.layout.Load()
	if layout.Nodes[h.config.Node].GivenUp {
		return false
	}
	var groups []*group
	questions := map[placement.NodeID][]int{}
	for _, g := range h.allGroups() {
		g.mu.Lock()
		if g.surveying() && g.shard < len(layout.Shards) && layout.Shards[g.shard].Born {
			groups = append(groups, g)
			for _, node := range slices.Concat(g.involved(layout.Shards[g.shard]), g.consulted) {
				if node != h.config.Node && !layout.Nodes[node].GivenUp && !slices.Contains(questions[node], g.shard) {
					questions[node] = append(questions[node], g.shard)
				}
			}
		}
		g.mu.Unlock()
	}
	if len(groups) == 0 || !evidence.refresh(h, layout) {
		return len(groups) > 0
	}
	loads := map[int][]placement.Load{}
	for _, g := range groups {
		loads[g.shard] = evidence.LoadsOn(g.shard)
	}

	// A peer that doesn't answer is missing from the survey, and the verdict says so.
	answers := askEach(questions, func(node placement.NodeID, shards []int) (map[int]membership.Report, error) {
		ctx, cancel := context.WithTimeout(h.ctx, h.ticks(2*electionTicks))
		defer cancel()
		// While this replica waits, its shards may have no majority.
		if peer := layout.Nodes[node]; !peer.Live && !h.config.Client.Liveness(peer.Addr).Around(ctx) {
			h.cutOffIfAbsent(node)
			return nil, fault.New(fault.Unavailable, "node %d is away", node)
		}
		reports, err := askPeer.Call(ctx, h.config.Client, layout.Nodes[node].Addr, surveyRequest{h.config.Node, node, shards, loads})
		if err == nil {
			h.listenTo(ctx, node)
		} else {
			h.cutOffIfAbsent(node)
		}
		return reports, err
	})
	for _, g := range groups {
		survey := membership.Survey{
			Self: h.config.Node, Place: layout.Shards[g.shard], Nodes: layout.Nodes,
			Reports: map[placement.NodeID]membership.Report{}, GivenUp: map[placement.NodeID]membership.Report{},
			Loads: loads[g.shard], Told: evidence.Told[g.shard], Accepted: evidence.Accepted[g.shard],
		}
		for _, node := range survey.Place.Replicas {
			if layout.Nodes[node].GivenUp {
				record := evidence.GivenUp[node]
				survey.GivenUp[node] = membership.Report{Reached: record.Reached[g.shard], Cutoffs: record.Cutoffs.On(g.shard)}
			}
		}
		maps.Copy(survey.Reports, answers[g.shard])
		waiting = g.decide(survey) || waiting
	}
	return waiting
}

func (g *group) surveying() bool {
	return (g.raft == nil || g.adrift() || g.bypassed()) && !g.joining && !g.closed
}

// bypassed reports whether this replica has run on, and has neither a leader nor a part in electing one.
// If the voters have lost their disks, they wait for it to start the shard again.
func (g *group) bypassed() bool {
	if !g.trusted || g.now-g.ledAt <= stallTicks {
		return false
	}
	return g.host.layout.Load().Shards[g.shard].ConfIndex > g.log.Config.Version || !slices.Contains(g.log.Config.Voters, g.verdict.ID)
}

// adrift reports whether this replica takes part and finds no leader to catch up with. The members that vouched for it may have restarted since.
func (g *group) adrift() bool {
	return g.raft != nil && !g.trusted && g.now-g.ledAt > stallTicks && !g.log.Writing()
}

// decide acts on a survey, and reports whether the replica still waits.
func (g *group) decide(survey membership.Survey) bool {
	missingLoads := g.host.MissingLoads(g.shard, survey.Loads)
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.surveying() {
		return false
	}
	now := g.host.layout.Load().Nodes
	if slices.ContainsFunc(g.involved(survey.Place), func(id placement.NodeID) bool { return survey.Nodes[id].GivenUp != now[id].GivenUp }) {
		return true // a node that was taken back may already count on this replica's answer
	}
	survey.Reports[survey.Self] = g.report(missingLoads)
	if g.trusted { // which others may rely on, so it gives that up for nothing less
		if survey.Decide().Outcome == membership.Salvage {
			g.withdraw()
		}
		return !g.trusted
	}
	if g.raft != nil {
		g.earlier = g.verdict
	}
	survey.Earlier = g.earlier
	if !g.foundLost && survey.Superseded() {
		g.dropSuperseded()
		return true
	}
	was, verdict := g.verdict.Outcome, survey.Decide()
	if g.raft != nil {
		if verdict.Continues(g.verdict) { // a pause would drop the messages of a slow candidate
			g.verdict = verdict
			g.seekLeader()
			return false
		}
		g.withdraw()
		g.earlier = survey.Earlier
	}
	g.verdict = verdict
	for _, node := range g.verdict.Missing {
		if !slices.Contains(g.consulted, node) {
			g.consulted = append(g.consulted, node)
		}
	}
	switch g.verdict.Outcome {
	case membership.Wait:
		return true
	case membership.Lost:
		g.foundLost = true
		if was != membership.Lost {
			slog.Error("a shard is lost", "shard", g.shard, "cause", g.problem())
		}
		return true
	case membership.Outside:
		if len(g.verdict.Missing) == 0 && !listed(survey.Place, survey.Self) {
			g.dropRemoved(survey.Place)
		}
		return true
	case membership.Salvage:
		slog.Warn("continuing a shard alone, since a majority was given up or a loss was accepted", "shard", g.shard)
	}
	g.join()
	return false
}

// join stores the new term, which also waits out the writes of an earlier run, and then starts Raft.
func (g *group) join() {
	g.joining, g.consulted = true, nil
	switch { // both happen only once a loss is accepted
	case g.gap:
		g.notable, g.gap = nil, false
		g.log.Skip(g.machineAt)
		g.applied = g.log.Base.Index
	case g.verdict.Outcome == membership.Salvage && g.log.Last.Index == 0:
		g.log.Seed()
		g.applied = g.log.Base.Index
	}
	if g.verdict.Term > g.log.Term {
		g.log.Term, g.log.Vote = g.verdict.Term, 0
	}
	g.log.Config = g.verdict.Config
	g.log.Save(func() {
		if g.joining = false; !g.closed {
			g.start()
		}
	})
}

func (g *group) report(missingLoads []placement.Load) membership.Report {
	if g.log.Last.Index == 0 {
		missingLoads = nil // it goes without saying
	}
	return membership.Report{
		ID: g.verdict.ID, Trusted: g.trusted,
		Term: g.log.Term, Last: g.log.Last, Config: g.log.Config, Pending: g.pendingConfigs(),
		Reached: g.reached, MissingLoads: missingLoads, Gap: g.gap, Fresh: g.fresh,
		Cutoffs: g.host.cutoffs.inForce.Load().On(g.shard),
	}
}

func (h *Host) answerSurvey(ctx context.Context, req surveyRequest) (map[int]membership.Report, error) {
	if err := h.checkAddressee(req.To); err != nil {
		return nil, err
	}
	// A node that was taken back waits until this one knows, since a replica here might otherwise go on alone.
	if h.layout.Load().Nodes[req.From].GivenUp {
		return nil, fault.New(fault.Unavailable, "node %d was given up", req.From)
	}
	h.listenTo(ctx, req.From)
	reports := make(map[int]membership.Report, len(req.Shards))
	for _, shard := range req.Shards {
		reports[shard] = membership.Report{}
		if g := h.group(shard); g != nil {
			reports[shard] = g.answerSurvey(req.From, h.MissingLoads(shard, req.Loads[shard]))
		}
	}
	return reports, h.checkOpen() // a closed group would pass for an empty disk
}

func (g *group) answerSurvey(from placement.NodeID, missingLoads []placement.Load) membership.Report {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed {
		return membership.Report{}
	}
	report := g.report(missingLoads)
	g.suspect(from) // only a replica that has stopped asks
	if g.trusted && g.leader == 0 && g.role != raft.StateCandidate {
		g.eagerUntil = g.now + electionTicks // the majority is about to be back, and the asker may not stand
	}
	return report
}

// checkAddressee refuses what was meant for a node that once had this address, and anything once the Host closes.
func (h *Host) checkAddressee(to placement.NodeID) error {
	if to != h.config.Node {
		return fault.New(fault.Unavailable, "this is node %d, not node %d", h.config.Node, to)
	}
	return h.checkOpen()
}

func (h *Host) checkOpen() error {
	h.mu.RLock()
	defer h.mu.RUnlock()
	if h.closed {
		return fault.New(fault.Unavailable, "node %d is stopping", h.config.Node)
	}
	return nil
}
