package replica

import "slices"

// A replica that was away has the log long before it has applied it. Until then, whatever it led or read would wait.

// It is catching up once it finds itself farBehind its leader, in entries, and until it is nearlyThere.
const farBehind, nearlyThere = 256, 64

// noteCommit takes the leader's commit index from an append.
func (g *group) noteCommit(commit uint64) {
	g.heardCommit = commit
	has := g.log.Last.Index
	if !g.trusted { // a restart may have lost what it had applied
		has = max(g.applied, g.machineAt)
	}
	if g.reopened {
		g.reopened, g.missedUpTo = false, commit
	}
	if g.catchingUp() || commit > has+farBehind {
		g.catchUpTo = commit
	}
}

func (g *group) catchingUp() bool { return g.catchUpTo > max(g.applied, g.machineAt)+nearlyThere }

// CatchingUp reports whether a replica that votes is far behind, or has yet to apply what it missed before its restart.
// A few entries can take long, if they bring loads. A new replica does not count, since nothing is asked of it.
func (h *Host) CatchingUp() bool {
	return slices.ContainsFunc(h.allGroups(), func(g *group) bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		behind := g.catchingUp() || g.missedUpTo > max(g.applied, g.machineAt)
		return behind && slices.Contains(g.log.Config.Voters, g.verdict.ID)
	})
}
