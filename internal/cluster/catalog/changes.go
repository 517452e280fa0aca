package catalog

import (
	"context"
	"sync/atomic"

	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// changes is what the elected meta has told this node of all nodes' commits.
type changes struct {
	// known is the node's last timestamp, of era. Only the batch that fetches timestamps uses them.
	known mvcc.Timestamp
	era   string
	// last is this node's metarpc.LastCommits.
	last [metarpc.Slots]atomic.Uint64
	// lastLead is that of the last metarpc.Stamps.
	lastLead atomic.Uint64
}

func (c *changes) note(slots []metarpc.Slot, known mvcc.Timestamp, era string) {
	for slot := 0; era != c.era && slot < metarpc.Slots; slot++ {
		c.last[slot].Store(uint64(known))
	}
	for _, slot := range slots {
		c.last[slot].Store(uint64(known))
	}
	c.known, c.era = known, era
}

// LastChange takes a timestamp that this Catalog has given out, and returns one that is no later. A replica of
// the shard has all that at sees of the table, if it has caught up since any timestamp from there on was given out.
//
// That holds because a commit is logged as locks before it takes its timestamp, and a load before the revision that
// publishes it. A newly elected meta knows of no commits, but it begins a new revision.
func (c *Catalog) LastChange(at mvcc.Timestamp, table schema.TableID, shard int) mvcc.Timestamp {
	committed := mvcc.Timestamp(c.changes.last[metarpc.SlotOf(table, shard)].Load())
	return max(mvcc.At(at.Revision(), 0), min(committed, at))
}

// MayHaveCommits reports whether a table may have had one between a timestamp and the last that this Catalog has given
// out. A newly elected meta knows of none, but has another LastLead.
func (c *Catalog) MayHaveCommits(table *schema.Table, since mvcc.Timestamp) bool {
	for shard := range min(table.Shards, metarpc.Slots) {
		if mvcc.Timestamp(c.changes.last[metarpc.SlotOf(table.ID, shard)].Load()) > since {
			return true
		}
	}
	return c.LastLead() > since
}

// LastLead is for any timestamp that this Catalog has given out. A shard's leader that a majority has confirmed since
// either of the two was given out has had no successor whose commands that timestamp sees. It is 0 if that is not known.
func (c *Catalog) LastLead() mvcc.Timestamp { return mvcc.Timestamp(c.changes.lastLead.Load()) }

// AnnounceLead raises the LastLead of all later timestamps.
func (c *Catalog) AnnounceLead(ctx context.Context) error {
	_, err := c.stamps.Do(ctx, stampRequest{leads: true})
	return err
}

// Era names the founding of the catalog. Timestamps of different eras need not be in order.
func (c *Catalog) Era() string { return c.metas.witness.get().Era }
