package past

import (
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// A changefeed holds the snapshot of its last step by a durable pin. The pin's Tables are that snapshot's and then those
// that rewrites have made of it, in order.

const feedPinPrefix = "feed-"

func feedPinID(feed uint64) string { return feedPinPrefix + kv.Number(feed) }

func feedPin(tx *kv.Tx, feed uint64) (pin Pin) {
	tx.Get(pinPrefix+feedPinID(feed), &pin)
	return pin
}

// PinFeed moves a feed's pin on to a snapshot, or makes it. It is TooOld if that is no longer kept.
func PinFeed(tx *kv.Tx, feed uint64, table schema.TableID, at mvcc.Timestamp) error {
	later := slices.DeleteFunc(feedPin(tx, feed).Tables, func(id schema.TableID) bool { return id <= table })
	PutPin(tx, Pin{ID: feedPinID(feed), At: at, Tables: slices.Insert(later, 0, table), Durable: true})
	return CheckKept(tx, table, at)
}

// UnpinFeed lets go of the past that a feed has held.
func UnpinFeed(tx *kv.Tx, feed uint64) { DeletePin(tx, feedPinID(feed)) }

// FollowRewrite has the feeds of a table also hold the one that takes its place.
func FollowRewrite(tx *kv.Tx, old, rewritten schema.TableID) {
	for _, pin := range kv.List[Pin](tx, pinPrefix+feedPinPrefix) {
		if slices.Contains(pin.Tables, old) {
			pin.Tables = append(pin.Tables, rewritten)
			PutPin(tx, pin)
		}
	}
}

// Turn is a change to the definition or the name of a feed's table.
type Turn struct {
	// At is the first timestamp that sees it.
	At mvcc.Timestamp
	// Table is what the feed's has become. It is nil if that has lost its name.
	Table *schema.Table
}

// TurnsOf lists what has become of a feed's table between two timestamps, until it lost its name.
func TurnsOf(tx *kv.Tx, feed uint64, t *schema.Table, since, until mvcc.Timestamp) (turns []Turn, _ error) {
	name, ids := order.NameOf(t), feedPin(tx, feed).Tables
	if !slices.Contains(ids, t.ID) {
		return nil, fault.New(fault.TooOld, "the past of table %s has not been kept", name)
	}
	for ids = ids[slices.Index(ids, t.ID):]; len(ids) > 0; ids = ids[1:] {
		for _, revision := range tables.GenerationsEnded(tx, ids[0], since.Revision()) {
			if since = mvcc.At(revision, 0); since > until {
				return turns, nil
			}
			next, err := TableAt(tx, ids[0], since)
			if next == nil && err == nil && len(ids) > 1 && tables.DroppedAt(tx)[ids[0]] == revision {
				next, err = TableAt(tx, ids[1], since)
			}
			if err != nil {
				return nil, err
			} else if next == nil || !order.NameOf(next).Overlaps(name) {
				return append(turns, Turn{At: since}), nil
			}
			turns = append(turns, Turn{since, next})
		}
	}
	return turns, nil
}
