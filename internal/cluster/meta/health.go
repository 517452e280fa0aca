package meta

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"bulkhead/internal/cluster/placement"
)

// All that the cluster believes of a node's health is decided here, with no clock and no I/O.

const (
	// A node is slow if its usual lag is leastLag, and lagContrast times the others'. It stays so down to half of that.
	leastLag    = 150 * time.Millisecond
	lagContrast = 4
	// The others leave out the slowest node and one in outlierShare, so that slow nodes cannot hide each other.
	outlierShare = 100
	// More nodes than that are slow only if they lag manyLeasts times the least, and manyContrast times as much as half of all do.
	// On a crowded machine, those that have work lag a few times as much as those that have none.
	manyLeasts, manyContrast = 2, lagContrast * lagContrast
	// zoneSilence is two polls of a zone's sentries. A lag that stands out is added to it.
	zoneSilence = 500 * time.Millisecond
)

// examination is what the elected meta knows at one moment.
type examination struct {
	nodes map[placement.NodeID]placement.Node
	// size is how many nodes the cluster has or expects.
	size   int
	vitals map[placement.NodeID]vitals
	// now and listened are the times by the term's clock and by the chart's.
	now, listened time.Duration
	rebuildAfter  time.Duration
	// jobRuns is a reason to call a node slow for its lags, as are entries that wait for it. It is the only one to cut a zone's leases short.
	jobRuns bool
	// ignoresLags is for tests on crowded machines.
	ignoresLags bool
}

type health struct {
	live, away, slow, overtaxed bool
	// arrears are for the next diagnosis.
	arrears arrears
}

// diagnose gives the verdict on each node. Where all are slow or silent, or the meta is, nobody stands out.
func diagnose(e examination) (verdicts map[placement.NodeID]health, bar time.Duration) {
	var usual, latest []time.Duration
	for id, v := range e.vitals {
		if e.nodes[id].Live && v.lags[0] > 0 {
			// When all slow down together, those that poll seldom show it only in their latest lag.
			usual, latest = append(usual, v.usualLag()), append(latest, max(v.usualLag(), v.lags[0]))
		}
	}
	bar, stays := barAbove(latest, leastLag), barAbove(usual, leastLag)/2
	lostZones := e.lostZones(zoneSilence + bar)
	verdicts = map[placement.NodeID]health{}
	for id, node := range e.nodes {
		v := e.vitals[id]
		lags := bar > 0 && (v.usualLag() >= bar || node.Slow && v.usualLag() >= stays)
		live := e.now < v.expires && !node.GivenUp && !slices.Contains(lostZones, node.Zone)
		verdicts[id] = health{
			live: live,
			away: !live && (node.Away || e.now >= v.expires+e.rebuildAfter),
			slow: (lags && !e.ignoresLags || v.poll.SlowLink) && (e.jobRuns || node.Slow || v.poll.Behind > 0) || v.poll.CatchingUp,
		}
	}
	e.addArrears(verdicts)
	return verdicts, bar
}

// barAbove returns the lag that stands out, or 0 if there is nobody to compare with.
func barAbove(lags []time.Duration, least time.Duration) time.Duration {
	outliers := 1 + len(lags)/outlierShare
	if len(lags) > 4 {
		outliers = max(outliers, 2)
	}
	if len(lags) <= outliers {
		return 0
	}
	slices.SortFunc(lags, func(a, b time.Duration) int { return cmp.Compare(b, a) })
	return min(max(least, lagContrast*lags[outliers]), max(manyLeasts*least, manyContrast*lags[len(lags)/2]))
}

// lostZones names the zones of several nodes that have all gone silent, if those are a minority. One node may well
// pause for so long, but hardly all of a zone while the other zones go on.
func (e examination) lostZones(limit time.Duration) []string {
	type zone struct {
		nodes, sentries int
		heardAt         time.Duration
	}
	zones := map[string]zone{}
	for id, node := range e.nodes {
		if z, v := zones[node.Zone], e.vitals[id]; node.Live && node.Zone != "" {
			if v.poll.Brief {
				z.sentries++
			}
			zones[node.Zone] = zone{z.nodes + 1, z.sentries, max(z.heardAt, v.heardAt)}
		}
	}
	all := len(zones)
	maps.DeleteFunc(zones, func(_ string, z zone) bool {
		silence := e.listened - z.heardAt
		// After an election, some zones find the new meta sooner than others.
		lost := z.sentries > 1 && silence > limit || z.heardAt == 0 && silence > 2*limit
		return !lost || z.nodes < 2
	})
	if !e.jobRuns || 2*len(zones) >= all {
		return nil
	}
	return slices.Collect(maps.Keys(zones))
}
