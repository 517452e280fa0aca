package standing

import (
	"cmp"
	"iter"
	"slices"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/cluster/placement"
)

// heirsOf gives each task that lacks an owner, or has a lost one, with the nodes that are to adopt it, in their order.
// All nodes work out the same: the fit ones first, and of those the ones with the fewest tasks.
func heirsOf(all []*tasks.Task, layout *placement.Map) iter.Seq2[*tasks.Task, []placement.NodeID] {
	return func(yield func(*tasks.Task, []placement.NodeID) bool) {
		owned := map[placement.NodeID]int{}
		var orphans []*tasks.Task
		for _, t := range all {
			if t.IsOwned() && !t.Owner.Lapsed(layout) {
				owned[t.Owner.Node]++
			} else if t.IsOwned() || t.NeedsOwner() {
				orphans = append(orphans, t)
			}
		}
		if len(orphans) == 0 {
			return
		}
		live := slices.DeleteFunc(slices.Clone(layout.SortedNodes()), func(n placement.Node) bool { return !n.Live })
		for _, t := range orphans {
			burden := func(n placement.Node) int {
				if n.Slow || n.Draining || n.ID == t.Left {
					return len(all) + owned[n.ID]
				}
				return owned[n.ID]
			}
			slices.SortFunc(live, func(a, b placement.Node) int { return cmp.Or(burden(a)-burden(b), cmp.Compare(a.ID, b.ID)) })
			var heirs []placement.NodeID
			for _, node := range live[:min(len(live), deadline.Successors)] {
				heirs = append(heirs, node.ID)
			}
			if len(heirs) > 0 {
				owned[heirs[0]]++
			}
			if !yield(t, heirs) {
				return
			}
		}
	}
}
