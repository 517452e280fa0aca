package txn

import (
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
)

// InPast returns a transaction that only reads, at a timestamp that may lie below the Floor. It needs no Rollback.
// It holds no safe point, so its reads are fault.TooOld once one of those has passed it.
func (c *Client) InPast(at mvcc.Timestamp, view *catalog.View) *Txn {
	t := Driven(at, view, c.shards)
	t.client, t.ended = c, true
	return t
}
