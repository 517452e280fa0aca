package simulation

import (
	"math"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/schema"
)

// holdAnotherTable plays a long reader of some other table. Meanwhile the floor stands still, and only the simulated
// table's own safe point turns old readers and writers away.
func (a *actor) holdAnotherTable() {
	at, _ := a.timestamp("begin to read another table")
	pin := past.Pin{ID: a.token(), At: at, Tables: []schema.TableID{math.MaxUint32}}
	_, err := a.update("pin", func(tx *kv.Tx) error { return past.AddPin(tx, pin) })
	a.expect(err, fault.TooOld)
	a.sleep(a.rand.IntN(stormLasts / 4))
	a.apply("unpin", func(tx *kv.Tx) { past.RemovePin(tx, pin.ID) })
}
