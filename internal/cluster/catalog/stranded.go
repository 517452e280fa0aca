package catalog

import (
	"log/slog"
	"sync"
	"time"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
)

// A job leaves a node that is slow or misses its peers. A statement cannot, and its node keeps its lease for as long
// as it reaches the metas. So such a node stops holding others up for its statements, which are then refused.

const strandedAfter, strandedLook = 10 * time.Second, time.Second

// stranding has the probes of this node's peers, which are made only while somebody asks.
type stranding struct {
	mu sync.Mutex
	// All probes have failed from since, unless that is zero, to probed.
	since, probed time.Time
	isProbing     bool
}

// IsStranded reports whether this node has missed most of its peers for a while. The caller must keep asking.
func (c *Catalog) IsStranded() bool {
	s := &c.stranding
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.probed) > strandedAfter {
		s.since = time.Time{}
	}
	if !s.isProbing && time.Since(s.probed) >= strandedLook {
		s.isProbing = true
		go c.probePeers()
	}
	return !s.since.IsZero() && s.probed.Sub(s.since) >= strandedAfter
}

func (c *Catalog) probePeers() {
	began, misses := time.Now(), c.missesMostPeers(firstProbe)
	s := &c.stranding
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isProbing, s.probed = false, time.Now(); !misses {
		s.since = time.Time{}
	} else if s.since.IsZero() {
		s.since = began
	}
}

// leaveStrandedPlaces gives up those of this node's writes. An upload may be what makes its node slow, so that alone costs it nothing.
func (c *Catalog) leaveStrandedPlaces() {
	for promptAt := time.Now(); wait.Sleep(c.life, strandedLook); {
		state, lease := c.mirror.state.Load(), c.lease()
		if state.Map == nil || !state.Map.Nodes[lease.Node].Slow {
			promptAt = time.Now()
		}
		for _, t := range state.Queue {
			if t.Job != 0 || t.Lease != lease || !t.Role.IsLoad() || !state.Queue.HoldsUp(t.ID) {
				continue
			}
			if c.IsStranded() || t.Role == order.Remove && time.Since(promptAt) > strandedAfter {
				slog.Warn("a write gives up its place, since others wait for it and this node is slow or misses its peers")
				c.LeaveQueue(nil, fence.Turn(t.ID))
			}
		}
	}
}
