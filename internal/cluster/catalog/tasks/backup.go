package tasks

import (
	"strings"

	"github.com/fxamacker/cbor/v2"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
)

// Saved is a task in a backup, with the values of its Kept keys.
type Saved struct {
	Task Task
	Kept map[string]cbor.RawMessage `cbor:",omitempty"`
}

// Save returns all tasks for a cluster's backup.
func Save(tx *kv.Tx) (all []Saved) {
	for _, t := range List(tx) {
		if t.Dropped {
			continue
		}
		t.Owner, t.Left, t.Epoch, t.Stopping = topology.Lease{}, 0, 0, false
		saved := Saved{t, map[string]cbor.RawMessage{}}
		for _, entry := range tx.Peek(t.Key(Kept)) {
			saved.Kept[strings.TrimPrefix(entry.Key, t.Key(Kept))] = entry.Value
		}
		all = append(all, saved)
	}
	return all
}

// Restore creates them, paused, since their first cluster may be running them still. A task whose name is taken is left out.
func Restore(tx *kv.Tx, all []Saved) error {
	for _, saved := range all {
		t := saved.Task
		if _, taken := Named(tx, t.Kind, t.Database, t.Name); taken {
			continue
		}
		t.Paused, t.Restored = true, true
		t, err := Create(tx, t, t.Created)
		if err != nil {
			return err
		}
		for name, value := range saved.Kept {
			tx.Put(t.Key(Kept+name), value)
		}
	}
	return nil
}
