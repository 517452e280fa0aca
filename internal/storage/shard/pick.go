package shard

import (
	"cmp"
	"slices"
	"sort"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

const (
	// fanIn is how many times larger a merge makes the largest of its loads. A year of
	// nights is so rewritten twice, and leaves a read about 20 runs to look in at most.
	fanIn = 8
	// smallLoad is the entries below which a load is merged just to save its file.
	smallLoad = packed.SmallRun
	// maxSettledLanes and maxRecentLanes bound the pages that a read opens.
	maxSettledLanes, maxRecentLanes = 24, 16
	// maxSmallCorrections bounds those of the small loads that have deletions.
	maxSmallCorrections = 4
	// maxTinyRuns bounds an index's small loads that have not settled, and its lists of deletions.
	maxTinyRuns = 64
)

// PickRewrites picks the runs that cost more to keep than to rewrite.
func PickRewrites(stack Stack) Rewrites {
	// A run that single writes have worn down will go on being written, which costs less as plain entries.
	worn := func(run *packed.Run) bool { return (run.Erased-run.Masks.Entries)*2 > run.Entries }
	sound := func(runs []*packed.Run) []*packed.Run { return slices.DeleteFunc(slices.Clone(runs), worn) }
	unpack := slices.DeleteFunc(slices.Concat(stack.Settled, stack.Recent), func(run *packed.Run) bool { return !worn(run) })
	picked := Rewrites{
		Merge:       toMerge(stack.loose(sound(stack.Settled))),
		MergeRecent: tooMany(stack.loose(sound(stack.mergeable()))),
		MergeLists:  tooManyLists(stack.Lists),
		Unpack:      slices.Concat(unpack, tooManyCorrections(stack.Corrections)),
	}
	if picked.Merge == nil && stack.Unfiltered {
		picked.Merge = likeWindows(sound(stack.Settled))
	}
	merged := slices.Concat(picked.Merge, picked.MergeRecent)
	picked.Shrink = slices.DeleteFunc(sound(toShrink(stack)), func(run *packed.Run) bool { return slices.Contains(merged, run) })
	return picked
}

const (
	// maskedShare is the inverse of the share of an index's bytes that may be masked. An index of up to cheapIndex
	// bytes is so soon rewritten that each run may have only a smaller share of its entries masked.
	maskedShare, cheapMaskedShare = 6, 32
	cheapIndex                    = 8 << 20
	// mostShrunk bounds the runs of one round, so that purges and merges go on in between.
	mostShrunk = 32
)

// toShrink returns the runs that are overdue. If too much of the index is masked, it adds those that have lost the
// largest share, since they free the most for what is copied.
func toShrink(stack Stack) []*packed.Run {
	share := func(run *packed.Run) float64 { return float64(run.Masks.Entries) / float64(run.Entries) }
	due := slices.Clone(stack.Overdue[:min(len(stack.Overdue), mostShrunk)])
	runs := slices.DeleteFunc(withMasks(stack), func(run *packed.Run) bool { return slices.Contains(due, run) })
	slices.SortStableFunc(runs, func(a, b *packed.Run) int { return cmp.Compare(share(b), share(a)) })
	var masked uint64
	for _, run := range runs {
		masked += run.Masks.Bytes
	}
	for _, run := range runs {
		cheap := stack.Bytes <= cheapIndex && share(run)*cheapMaskedShare > 1
		nearlyEmpty := run.Erased*fanIn > run.Entries*(fanIn-1)
		if len(due) < mostShrunk && (cheap || nearlyEmpty || masked > stack.Bytes/maskedShare) {
			due, masked = append(due, run), masked-run.Masks.Bytes
		}
	}
	return due
}

// countSmall returns how many of some loads, the smallest first, have under smallLoad entries.
func countSmall(loads []packed.Lane) int {
	return sort.Search(len(loads), func(i int) bool { return entries(loads[i]) >= smallLoad })
}

const (
	// windowShare is the inverse of the share of an index from which a merge's result is a window.
	windowShare = 32
	// Once more than maxWindows overlap, some neighbours in time become one.
	maxWindows = 14
	// widestMerge bounds such a merge, and any other that is only there to leave fewer loads.
	widestMerge = 2 * fanIn
)

// toMerge keeps the loads of one period together, in a window that is not merged with later loads. Rows that expire
// by age then empty one window after another, and a scan for some days reads only their windows.
func toMerge(settled []*packed.Run) []*packed.Run {
	if due := interrupted(settled); due != nil {
		return due
	}
	loads := bySize(settled)
	if len(loads) < fanIn {
		return nil
	}
	windows, later := splitWindows(settled)
	if due := nextWindow(later); due != nil {
		return due
	}
	if due := alike(loads[:countSmall(loads)]); due != nil {
		return due
	}
	// A wide merge saves later ones. But if rows expire, a long window is copied more often while it empties.
	width := widestMerge
	if slices.ContainsFunc(settled, func(run *packed.Run) bool { return run.Masks.Entries > 0 }) {
		width = fanIn
	}
	if len(windows) > fanIn && depth(slices.Concat(windows...)) > maxWindows {
		return mostAlike(width, windows[1:]) // the oldest may be expiring
	}
	if depth(settled) > maxSettledLanes {
		return mostAlike(width, byAge(settled)[1:], bySize(later))
	}
	return nil
}

// unfilteredFanIn is how many windows of like size an index without filters keeps apart. A read by such an index opens
// a page in every window, on every shard.
const unfilteredFanIn = 4

// likeWindows returns so many neighbours in time, if they overlap and are of about one size. It leaves out the oldest
// once that has begun to expire.
func likeWindows(settled []*packed.Run) []*packed.Run {
	windows, _ := splitWindows(settled)
	if len(windows) > 0 && slices.ContainsFunc(windows[0], func(run *packed.Run) bool {
		return run.Masks.Entries > 0
	}) {
		windows = windows[1:]
	}
	for ; len(windows) >= unfilteredFanIn; windows = windows[1:] {
		due := slices.Concat(windows[:unfilteredFanIn]...)
		largest := entries(bySize(due)[unfilteredFanIn-1])
		if entries(due) > (unfilteredFanIn-1)*largest && depth(due) >= unfilteredFanIn {
			return due
		}
	}
	return nil
}

// nextWindow takes no more of the oldest loads than make a merge worthwhile, though more may be waiting. A scan or a
// DELETE of one night reads all of its window.
func nextWindow(later []*packed.Run) []*packed.Run {
	if depth(alike(bySize(later))) < fanIn {
		return nil
	}
	var oldest []*packed.Run
	for _, load := range byAge(later) {
		oldest = append(oldest, load...)
		if due := alike(bySize(oldest)); depth(due) >= fanIn && entries(due) >= fanIn*smallLoad {
			return due
		}
	}
	return alike(bySize(later))
}

// interrupted returns what a merge had copied when it was cut short, together with its sources. Such a copy begins
// with the same load as one of them, and overlaps it.
func interrupted(settled []*packed.Run) []*packed.Run {
	for _, load := range byAge(settled) {
		if len(load) == 1 {
			continue
		}
		deepest := 0
		for _, runs := range groupBy(load, (*packed.Run).Made) {
			deepest = max(deepest, depth(runs))
		}
		if depth(load) > deepest {
			period := packed.PeriodOf(load)
			return slices.DeleteFunc(slices.Clone(settled), func(run *packed.Run) bool {
				return run.Loaded().Oldest < period.Oldest || run.Loaded().Newest > period.Newest
			})
		}
	}
	return nil
}

// splitWindows returns the loads up to the newest window, oldest first, and the runs that came after it.
func splitWindows(settled []*packed.Run) (windows []packed.Lane, later []*packed.Run) {
	loads, least := byAge(settled), max(entries(settled)/windowShare, smallLoad)
	for i, load := range slices.Backward(loads) {
		if period := packed.PeriodOf(load); period.Oldest < period.Newest && entries(load) >= least {
			return loads[:i+1], slices.Concat(loads[i+1:]...)
		}
	}
	return nil, settled
}

// mostAlike returns from two to width neighbours in one of some lists of loads: those that together are the most times
// their largest. The more a merge makes a load grow, the fewer times its entries are rewritten.
func mostAlike(width int, lists ...[]packed.Lane) []*packed.Run {
	var best []packed.Lane
	var bestGrowth float64
	for _, loads := range lists {
		for first := range loads {
			var total, largest int64
			for i, load := range loads[first:min(first+width, len(loads))] {
				total, largest = total+entries(load), max(largest, entries(load))
				if growth := float64(total) / float64(largest); i > 0 && growth >= bestGrowth {
					best, bestGrowth = loads[first:first+i+1], growth
				}
			}
		}
	}
	return slices.Concat(best...)
}

// alike returns the most of the smallest loads that together are fanIn times their largest.
func alike(loads []packed.Lane) []*packed.Run {
	// A merge holds a few hundred kilobytes for each load.
	const mostLoads = maxTinyRuns + fanIn
	var total int64
	var n int
	for i, load := range loads[:min(len(loads), mostLoads)] {
		if total += entries(load); total >= fanIn*entries(load) {
			n = i + 1
		}
	}
	if n == 0 {
		return nil
	}
	return slices.Concat(loads[:n]...)
}

// tooMany is for loads that come faster than they settle. It waits as long as it may, since they are merged again
// once they have settled.
func tooMany(recent []*packed.Run) []*packed.Run {
	if due := interrupted(recent); due != nil {
		return due
	}
	if depth(recent) > maxRecentLanes {
		return fewer(oldestTooDeep(recent))
	}
	loads := bySize(recent)
	if small := loads[:countSmall(loads)]; len(small) > maxTinyRuns {
		return fewer(slices.Concat(small...))
	}
	return nil
}

// oldestTooDeep returns the oldest loads, up to the one with which too many large ones overlap. A merge that has had to
// wait so takes no more nights than a prompt one would have, and expiring one of them reads no more.
func oldestTooDeep(runs []*packed.Run) []*packed.Run {
	loads := byAge(runs)
	isSmall := func(load packed.Lane) bool { return entries(load) < smallLoad }
	n := sort.Search(len(loads), func(n int) bool {
		return depth(slices.Concat(slices.DeleteFunc(slices.Clone(loads[:n]), isSmall)...)) > maxRecentLanes
	})
	return slices.Concat(loads[:n]...)
}

// tooManyLists is for small loads with deletions that come faster than they are purged.
func tooManyLists(lists []*packed.Run) []*packed.Run {
	if len(byAge(lists)) > maxTinyRuns {
		return fewer(lists)
	}
	return nil
}

// fewer picks the cheapest merge that leaves fewer loads.
func fewer(runs []*packed.Run) []*packed.Run {
	if due := alike(bySize(runs)); due != nil {
		return due
	}
	return mostAlike(widestMerge, byAge(runs), bySize(runs))
}

// mostUnpacked is the entries from which a load with deletions stays packed, however many there are. Unpacked, its
// rows would take three times the room for good, whereas reads are slower only until it has been purged.
const mostUnpacked = 1 << 20

// tooManyCorrections is for loads with deletions that come faster than they are purged.
func tooManyCorrections(loads [][]*packed.Run) []*packed.Run {
	small := slices.DeleteFunc(slices.Clone(loads), func(load []*packed.Run) bool { return entries(load) >= smallLoad })
	if runs := slices.Concat(small...); depth(runs) > maxSmallCorrections {
		return runs
	}
	if depth(slices.Concat(loads...)) <= maxRecentLanes {
		return nil
	}
	smallest := slices.MinFunc(loads, func(a, b []*packed.Run) int { return cmp.Compare(entries(a), entries(b)) })
	if entries(smallest) >= mostUnpacked {
		return nil
	}
	return smallest
}

// bySize returns the runs of each load or earlier merge, the smallest first.
func bySize(runs []*packed.Run) []packed.Lane {
	loads := byAge(runs)
	slices.SortStableFunc(loads, func(a, b packed.Lane) int { return cmp.Compare(entries(a), entries(b)) })
	return loads
}

// byAge is bySize with the oldest first. A run that has been shrunk stays with the others of its load.
func byAge(runs []*packed.Run) []packed.Lane {
	return groupBy(runs, func(run *packed.Run) mvcc.Timestamp { return run.Loaded().Oldest })
}

// groupBy returns the runs that have each timestamp, in the order of those.
func groupBy(runs []*packed.Run, timestamp func(*packed.Run) mvcc.Timestamp) (groups []packed.Lane) {
	type stamped struct {
		at       mvcc.Timestamp
		position int
	}
	order := make([]stamped, len(runs))
	for i, run := range runs {
		order[i] = stamped{timestamp(run), i}
	}
	slices.SortFunc(order, func(a, b stamped) int { return cmp.Or(cmp.Compare(a.at, b.at), a.position-b.position) })
	sorted, first := make(packed.Lane, len(runs)), 0
	groups = slices.Grow(groups, len(runs))
	for i, run := range order {
		if sorted[i] = runs[run.position]; i+1 == len(order) || order[i+1].at != run.at {
			groups, first = append(groups, sorted[first:i+1:i+1]), i+1
		}
	}
	return groups
}

func entries(runs []*packed.Run) (n int64) {
	for _, run := range runs {
		n += run.Entries - run.Erased
	}
	return n
}

// depth is the most runs that overlap at one key.
func depth(runs []*packed.Run) int { return len(packed.Arrange(runs)) }

const (
	// LeastUnitedEntries is the size of an index on a shard from which a union filter is worth its file.
	LeastUnitedEntries = 1 << 16
	// leastUnited is the overlapping runs that get a union filter.
	leastUnited = 4
	// unionGrowth is how many times larger than each that it absorbs a new union must be.
	unionGrowth = 4
	// maxUnions bounds those of an index, whatever their sizes.
	maxUnions = 6
)

// cover is a union filter, the keys that it was made of, and the runs that are asked through it.
type cover struct {
	union *packed.Union
	keys  int64
	runs  []*packed.Run
}

// pickUnion returns the runs that a new union filter should read and the filters that it should absorb, if one is due.
func pickUnion(uncovered []*packed.Run, covers []cover) (due []*packed.Run, absorbed []cover) {
	var covered []*packed.Run
	for _, c := range covers {
		covered = append(covered, c.runs...)
	}
	// A night does not wait for company, since it cannot be covered once it has lost an entry. One of rising keys needs no filter.
	isNight := len(covered) > 0 && mostApart*entries(uncovered) >= entries(covered) && depth(slices.Concat(covered, uncovered)) > depth(covered)
	if isNight || depth(slices.Clone(uncovered)) >= leastUnited {
		due = uncovered
	}
	isStale := func(c cover) bool { return 2*entries(c.runs) < c.keys }
	if len(due) == 0 && !slices.ContainsFunc(covers, isStale) {
		return nil, nil
	}
	covers = slices.SortedFunc(slices.Values(covers), func(a, b cover) int { return cmp.Compare(entries(a.runs), entries(b.runs)) })
	// If there would be too many, it absorbs as many of the smallest as grow most by that.
	total, smallest, mostGrowth := entries(due), 0, 0.0
	for i, c := range covers {
		total += entries(c.runs)
		growth := min(float64(total)/float64(max(entries(c.runs), 1)), unionGrowth)
		if growth >= mostGrowth && (growth == unionGrowth || len(covers) >= maxUnions) {
			smallest, mostGrowth = i+1, growth
		}
	}
	for i, c := range covers {
		if i < smallest || isStale(c) {
			absorbed = append(absorbed, c)
		}
	}
	return due, absorbed
}
