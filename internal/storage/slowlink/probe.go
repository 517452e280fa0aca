package slowlink

import (
	"context"
	"slices"

	"bulkhead/internal/cluster/placement"
)

// prober is the node that watches the link of self's machine. Were each of many to send
// its own echoes, they would fill the link and the processor that the job needs.
func prober(layout *placement.Map, self placement.NodeID) placement.NodeID {
	own := layout.Nodes[self].Host()
	var earlier []placement.NodeID
	for id, n := range layout.Nodes {
		if id < self && n.Live && n.Host() == own {
			earlier = append(earlier, id)
		}
	}
	slices.Sort(earlier)
	if i := slices.IndexFunc(earlier, func(id placement.NodeID) bool { return len(standIns(layout, id)) > 0 }); i >= 0 {
		return earlier[i]
	}
	return self
}

// vouchedFor reports whether another node of this machine watches their link, and finds nothing wrong.
func (m *Monitor) vouchedFor(ctx context.Context, layout *placement.Map) bool {
	other := prober(layout, m.config.Node)
	if other == m.config.Node {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, lostEcho)
	defer cancel()
	slow, err := verdictCall.Call(ctx, m.config.Client, m.addr(other), struct{}{})
	return err == nil && !slow
}
