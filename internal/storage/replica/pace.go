package replica

import (
	"context"
	"io"
	"slices"

	"golang.org/x/time/rate"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
)

// copyBurst is how much of its snapshots a node sends or takes before Config.CopyLimit slows it.
const copyBurst = 16 << 20

// urgent reports whether a shard needs a member for its majority. Statements then wait for its snapshot.
func (g *group) urgent(member membership.ID) bool {
	return slices.Contains(g.log.Config.Voters, member) && !g.log.Config.Majority(func(id membership.ID) bool {
		return id == g.verdict.ID || id != member && g.followers[id].serves
	})
}

// awaitUrgency returns once a member has been needed for longer than a late heartbeat would explain, or ctx ends.
func (g *group) awaitUrgency(ctx context.Context, member membership.ID) {
	for ticks := 0; ticks < electionTicks && wait.Sleep(ctx, g.host.config.Tick); {
		g.mu.Lock()
		if ticks++; !g.leads() || !g.urgent(member) {
			ticks = 0
		}
		g.mu.Unlock()
	}
}

// sending is paced for the sender, who also gives way to whatever else needs the link.
func (h *Host) sending(ctx context.Context, header snapshotHeader, stream io.Reader) io.Reader {
	if header.Urgent {
		return stream
	}
	h.spawn(func() { h.watchQueue(ctx, header.To.Node()) })
	return h.paced(ctx, header, h.scavenger.Reader(ctx, stream))
}

// watchQueue times pings to a snapshot's receiver until ctx ends.
func (h *Host) watchQueue(ctx context.Context, node placement.NodeID) {
	h.scavenger.Watch(ctx, node, func(ctx context.Context) error {
		_, err := pingPeer.Call(wire.Urgent(ctx), h.config.Client, h.layout.Load().Nodes[node].Addr, node)
		return err
	})
}

// paced holds a snapshot's stream to the limit that all the node's snapshots share, in both directions.
func (h *Host) paced(ctx context.Context, header snapshotHeader, stream io.Reader) io.Reader {
	if h.config.CopyLimit == nil || header.Urgent {
		return stream
	}
	return pacedReader{ctx, h, stream}
}

type pacedReader struct {
	ctx    context.Context
	host   *Host
	stream io.Reader
}

func (r pacedReader) Read(p []byte) (int, error) {
	limit := r.host.config.CopyLimit()
	if limit == 0 {
		return r.stream.Read(p)
	}
	// Short reads keep each wait brief, so that a new limit takes effect soon.
	n, err := r.stream.Read(p[:min(int64(len(p)), limit/10+1, copyBurst)])
	r.host.copies.SetLimit(rate.Limit(limit))
	if err == nil {
		err = r.host.copies.WaitN(r.ctx, n)
	}
	return n, err
}
