package replica

import "slices"

// A replica that was away has the log long before it has applied it. Until then, whatever it led or read would wait.

// It is catching up once it finds itself farBehind its leader, in entries, and until it is nearlyThere.
const farBehind, nearlyThere = 256, 64

// noteCommit takes the leader's commit index from an append.
func (g *group) noteCommit(commit uint64) {
	has := g.log.Last.Index
	if !g.trusted { // a restart may have lost what it had applied
		has = max(g.applied, g.machineAt)
	}
	if g.catchingUp() || commit > has+farBehind {
		g.catchUpTo = commit
	}
}

func (g *group) catchingUp() bool { return g.catchUpTo > max(g.applied, g.machineAt)+nearlyThere }

// CatchingUp reports whether a replica that votes is far behind. A new one does not count, since nothing is asked of it.
func (h *Host) CatchingUp() bool {
	return slices.ContainsFunc(h.allGroups(), func(g *group) bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.catchingUp() && slices.Contains(g.log.Config.Voters, g.verdict.ID)
	})
}
