package replica

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/placement"
)

// A leader that has been replaced may not know it, which is why a read asks a majority. But no leader logs a command
// before it has announced its lead to the elected meta, and every timestamp comes with the time of the last such
// announcement. So a leader that a majority has confirmed since then has all that the timestamp sees.

// Tenure is one replica's lead of its shard, in one term and under one map. It can be compared.
type Tenure struct {
	lead
	layout *placement.Map
}

type lead struct {
	Incarnation
	term uint64
}

func (g *group) lead() lead { return lead{Incarnation{g.raft}, g.log.Term} }

// Tenure is the zero value unless this node's replica leads, and is sound and keeps up. settled reports whether it has
// also applied all that it has logged. A successor can commit the rest without an announcement.
func (h *Host) Tenure(shard int) (_ Tenure, settled bool) {
	g := h.group(shard)
	if g == nil {
		return Tenure{}, false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.leads() || !g.fit() {
		return Tenure{}, false
	}
	return Tenure{g.lead(), h.layout.Load()}, g.applied == g.log.Last.Index
}

func (g *group) hasAnnouncedLead() bool {
	return g.announced == g.lead() || g.host.config.AnnounceLead == nil
}

// announceLead takes a lead that this replica had before the call.
func (g *group) announceLead(ctx context.Context, l lead) error {
	limited, cancel := context.WithTimeout(ctx, g.host.ticks(requestTicks))
	defer cancel()
	err := g.host.config.AnnounceLead(limited)
	if ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		return fault.New(fault.NotLeader, "the new leader of shard %d cannot reach the metas: %v", g.shard, err)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if l == g.lead() {
		g.announced = l
	}
	return nil
}
