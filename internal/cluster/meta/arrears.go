package meta

import (
	"maps"
	"slices"
	"time"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/placement"
)

// A starved node catches up once others lead its shards and do its work, and falls behind again when it gets those back.
// So it is judged by how long it has been behind, and not only by whether it is so now.

const (
	// A node that has caught up stays slow for probation times as long as its arrears, up to longestProbation.
	probation, longestProbation = 2, 2 * time.Minute
	// Arrears fall forgetting times as slowly as they grow.
	forgetting = 20
	// With arrears of overtaxing it gives up its replicas, until half of that is left. They grow to twice as much.
	overtaxing = 2 * time.Minute
	// A node that was away may be behind for excusing times as long, and a new process for longestExcuse.
	excusing, longestExcuse = 4, 5 * time.Minute
	// It has heard how far behind it is after orienting.
	orienting = 15 * time.Second
)

// arrears is the time for which a process has been far behind the others, less what is forgotten. Its clock is the term's.
type arrears struct {
	length time.Duration
	// lookedAt is the last diagnosis, and behindAt the last that added to the length.
	lookedAt, behindAt time.Duration
	// excusedUntil is 0 once it has caught up since returnedAt.
	returnedAt, excusedUntil time.Duration
}

// firstArrears takes up what an earlier term has found.
func firstArrears(node placement.Node, now time.Duration) arrears {
	a := arrears{lookedAt: now, returnedAt: now, excusedUntil: now + longestExcuse}
	if node.Overtaxed {
		a.length = overtaxing
	}
	return a
}

func (a arrears) after(now time.Duration, isLive, isBehind bool, poll metarpc.Poll) arrears {
	passed, back := now-a.lookedAt, now-a.returnedAt
	a.lookedAt = now
	switch {
	case !isLive:
		a.returnedAt, a.excusedUntil = now, now+min(max(a.excusedUntil-now+passed, 0)+excusing*passed, longestExcuse)
	case !isBehind:
		a.length = max(a.length-passed/forgetting, 0)
		if back >= orienting && !poll.CatchingUp && poll.Behind < metarpc.FarBehind {
			a.excusedUntil = 0
		}
	case a.length > 0 || now >= a.excusedUntil:
		a.length, a.behindAt = min(max(a.length+passed, metarpc.FarBehind), 2*overtaxing), now
	}
	return a
}

// addArrears completes the verdicts.
func (e examination) addArrears(verdicts map[placement.NodeID]health) {
	var lags []time.Duration
	overtaxed := 0
	for id, node := range e.nodes {
		if node.Live {
			lags = append(lags, e.vitals[id].poll.Behind)
		}
		if node.Overtaxed && node.Live {
			overtaxed++
		}
	}
	bar := barAbove(lags, metarpc.FarBehind)
	for _, id := range slices.Sorted(maps.Keys(e.nodes)) {
		v, verdict := e.vitals[id], verdicts[id]
		isBehind := bar > 0 && v.poll.Behind >= bar && !e.ignoresLags
		a := v.arrears.after(e.now, verdict.live, isBehind, v.poll)
		verdict.arrears, verdict.overtaxed = a, e.nodes[id].Overtaxed && a.length > overtaxing/2 && !verdict.away && !e.nodes[id].GivenUp
		// The copies burden the others, so an overloaded cluster must not lose one node after another.
		if !verdict.overtaxed && verdict.live && a.length >= overtaxing && overtaxed <= len(e.nodes)/outlierShare && compat.Active() >= 8 {
			verdict.overtaxed, overtaxed = true, overtaxed+1
		}
		verdict.slow = verdict.slow || verdict.live && (isBehind || e.now-a.behindAt < min(probation*a.length, longestProbation))
		verdicts[id] = verdict
	}
}
