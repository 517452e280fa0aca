package metarpc

import (
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Slot stands for a table's part on one shard, and for the others that share its number.
type Slot = uint8

// Slots is how many there are.
const Slots = 1 << 8

// SlotOf gives neighbouring shards different slots, and begins each table far from the last.
func SlotOf(table schema.TableID, shard int) Slot { return Slot(int(table)*157 + shard) }

// LastCommits has, for each slot, a timestamp that is no lower than that of any commit to it.
type LastCommits [Slots]mvcc.Timestamp

// Exchange records a request whose timestamps end at last, and returns the slots that have commits after its Known.
func (c *LastCommits) Exchange(request StampRequest, last mvcc.Timestamp) (changed []Slot) {
	for _, slot := range request.Writes {
		c[slot] = last
	}
	for slot, at := range c {
		if at > request.Known {
			changed = append(changed, Slot(slot))
		}
	}
	return changed
}
