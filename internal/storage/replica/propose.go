package replica

import (
	"context"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
	"bulkhead/internal/storage/replica/staging"
)

// Proposal is a command that has been offered to the log.
type Proposal struct {
	term  uint64
	since int // tick
	done  chan outcome
}

type outcome struct {
	value any
	err   error
}

// Propose logs a command on the shard's leader, and returns the Machine's result
// once it is applied here. By then the command and its files are on a majority's disks.
// The files may have been created on any replica.
//
// After fault.NotLeader the command will never be applied. After fault.Unavailable,
// or the end of ctx, it may be.
func (h *Host) Propose(ctx context.Context, shard int, command []byte, files []File) (any, error) {
	g := h.group(shard)
	if g == nil {
		return nil, h.noReplica(shard)
	}
	content := payload{Command: command, Files: files}
	if len(files) > 0 {
		proposing, done := context.WithCancel(context.Background())
		defer done()
		h.files.Keep(proposing, shard, files...)
		var err error
		if content, err = g.gatherWhileLeading(ctx, content); err != nil {
			return nil, err
		}
	}
	data, err := content.encode()
	if err != nil {
		return nil, err
	}
	for {
		var p *Proposal
		var unannounced lead
		err := g.asLeader(ctx, func() bool {
			if !g.hasAnnouncedLead() {
				unannounced = g.lead()
				return true
			}
			p = g.propose(data)
			return p != nil
		})
		if err != nil {
			return nil, err
		} else if p != nil {
			return p.Await(ctx)
		}
		if err := g.announceLead(ctx, unannounced); err != nil {
			return nil, err
		}
	}
}

// Command is one for a shard's Machine, without files.
type Command struct {
	Shard int
	Data  []byte
}

// ProposeAll begins Propose for several shards, with one write of the log and one packet to each peer.
// It waits for no election: a command that this node cannot log at once gets nil, and will never be applied.
func (h *Host) ProposeAll(commands []Command) []*Proposal {
	h.logs.Cork.Hold()
	defer h.logs.Cork.Release()
	proposals := make([]*Proposal, len(commands))
	for i, command := range commands {
		data, err := payload{Command: command.Data}.encode()
		if g := h.group(command.Shard); g != nil && err == nil {
			g.mu.Lock()
			if g.leads() && g.serves() && g.hasAnnouncedLead() {
				g.wakeForRequest()
				proposals[i] = g.propose(data)
			}
			g.mu.Unlock()
		}
	}
	return proposals
}

// propose is for a leader. It gives nil if the entry would get no result, or the leadership is being handed over.
func (g *group) propose(data []byte) *Proposal {
	if g.applyErr != nil || g.raft.Propose(data) != nil {
		return nil
	}
	g.advance()
	if overwritten := g.proposals[g.log.Last.Index]; overwritten != nil {
		overwritten.done <- outcome{err: g.outcomeUnknown()}
	}
	p := &Proposal{term: g.log.Last.Term, since: g.now, done: make(chan outcome, 1)}
	g.proposals[g.log.Last.Index] = p
	return p
}

// Await returns what Propose does. Call it once.
func (p *Proposal) Await(ctx context.Context) (any, error) {
	select {
	case result := <-p.done:
		return result.value, result.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// AwaitLead returns once this replica leads, or fails as Propose would.
func (h *Host) AwaitLead(ctx context.Context, shard int) error {
	g := h.group(shard)
	if g == nil {
		return h.noReplica(shard)
	}
	return g.asLeader(ctx, func() bool { return true })
}

// gatherWhileLeading leaves the gathering once another replica has taken
// the lead, as it does from one that is slow. That may be held up in the kernel.
func (g *group) gatherWhileLeading(ctx context.Context, content payload) (payload, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := g.asLeader(ctx, func() bool { return true }); err != nil {
		return content, err
	}
	g.gathering.Add(1)
	defer g.gathering.Add(-1)
	gathered, done := content, make(chan error, 1)
	g.host.spawn(func() { done <- g.gather(ctx, &gathered) })
	for {
		select {
		case err := <-done:
			return gathered, err
		case <-ctx.Done():
			return content, ctx.Err()
		case <-time.After(g.host.config.Tick):
		}
		if err := g.asLeader(ctx, func() bool { return true }); err != nil {
			return content, err
		}
	}
}

// gather puts small files into the entry, and large ones on a majority.
func (g *group) gather(ctx context.Context, content *payload) error {
	h := g.host
	var others []placement.Node
	err := g.asLeader(ctx, func() bool {
		for _, id := range g.log.Config.Voters {
			if id != g.verdict.ID {
				others = append(others, h.layout.Load().Nodes[id.Node()])
			}
		}
		return true
	})
	if err != nil {
		return err
	}
	for _, f := range content.Files {
		if f.Small() {
			data, err := h.files.Read(ctx, g.shard, f)
			if err != nil {
				return g.handOverFor(ctx, err)
			}
			content.Inline = append(content.Inline, data)
		}
	}
	return g.handOverFor(ctx, h.files.Spread(ctx, g.shard, content.Files, others))
}

// handOverFor has a leader whose own disk refused a file hand over, if another replica is fit. The caller then tries there.
func (g *group) handOverFor(ctx context.Context, err error) error {
	switch full := fault.Is(err, fault.NoSpace); {
	case !full && staging.IsLocal(err):
		g.mu.Lock()
		g.refusesFilesUntil = time.Now().Add(g.host.ticks(refusalTicks))
		g.mu.Unlock()
	case !full || !g.host.files.Full():
		return err
	}
	if !g.awaitHandOver(ctx) {
		return err
	}
	return fault.New(fault.NotLeader, "shard %d has left a leader that cannot store a file: %v", g.shard, err)
}

// awaitHandOver reports whether the lead has left this replica. The pause after an earlier transfer can take all of one wait.
func (g *group) awaitHandOver(ctx context.Context) bool {
	const mostWaits = 3
	for waits, trying := 0, true; trying && waits < mostWaits; waits++ {
		if g.await(ctx, func() (bool, error) {
			trying = g.now < g.handOverAt
			return !g.leads(), nil
		}) == nil {
			return true
		}
	}
	return false
}

// asLeader runs act once this replica leads, waiting out an election but not another leader.
func (g *group) asLeader(ctx context.Context, act func() bool) error {
	return g.await(ctx, func() (bool, error) {
		if g.leader != 0 && !g.leads() {
			return false, fault.New(fault.NotLeader, "shard %d is led by node %d", g.shard, g.leader.Node())
		}
		if g.quarantined || g.leader == 0 && !g.mayElect(g.log.Last) { // it won't be this one, and the others may have a leader
			return false, g.cannotServe()
		}
		return g.leads() && act(), nil
	})
}

// await tries a request under the group's lock until it is done or fails, for about as long as an election takes.
func (g *group) await(ctx context.Context, try func() (done bool, err error)) error {
	var deadline time.Time
	g.mu.Lock()
	defer g.mu.Unlock()
	for {
		switch {
		case g.closed:
			return g.host.noReplica(g.shard)
		case g.verdict.Outcome == membership.Outside:
			return g.cannotServe()
		case g.verdict.Outcome == membership.Lost:
			return fault.New(fault.Corrupt, "shard %d is lost: %s", g.shard, g.problem())
		}
		g.wakeForRequest()
		if done, err := try(); done || err != nil {
			return err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(g.host.ticks(requestTicks))
		} else if time.Now().After(deadline) {
			return g.cannotServe()
		}
		if g.changed == nil {
			g.changed = make(chan struct{})
		}
		changed := g.changed
		g.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		g.mu.Lock()
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

func (g *group) cannotServe() error {
	if full := g.checkRoom(); full != nil && (g.leader == 0 || g.leads()) && g.host.logs.Full() {
		return full
	}
	return fault.New(fault.NotLeader, "shard %d cannot serve on node %d: %s", g.shard, g.host.config.Node, g.problem())
}

func (g *group) failProposals() {
	for index, p := range g.proposals {
		p.done <- outcome{err: g.outcomeUnknown()}
		delete(g.proposals, index)
	}
}

// tickProposals ends those that wait behind an entry which cannot be applied, when no other replica takes over.
func (g *group) tickProposals() {
	if g.applyErr == nil {
		return
	}
	for index, p := range g.proposals {
		if g.now-p.since > requestTicks {
			p.done <- outcome{err: fault.New(fault.Unavailable, "shard %d did not confirm a write on node %d: %s", g.shard, g.host.config.Node, g.problem())}
			delete(g.proposals, index)
		}
	}
}

func (g *group) outcomeUnknown() error {
	return fault.New(fault.Unavailable, "shard %d lost its leader before a write was confirmed", g.shard)
}

func (h *Host) noReplica(shard int) error {
	return fault.New(fault.NotLeader, "node %d has no replica of shard %d", h.config.Node, shard)
}
