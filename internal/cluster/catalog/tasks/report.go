package tasks

import (
	"time"

	"bulkhead/internal/cluster/catalog/kv"
)

// Report is what an owner says of its task. The catalog has a recent one, for when the owner is gone.
type Report struct {
	Epoch uint64
	// CaughtUp is the time before which all the task's work is done.
	CaughtUp time.Time
	// Advanced is when CaughtUp last rose or the owner began, by the owner's clock.
	Advanced time.Time
	Error    string `cbor:",omitempty"`
	// Detail is the kind's.
	Detail []byte `cbor:",omitempty"`
}

// ReadReport returns the last one that was saved.
func ReadReport(tx *kv.Tx, t Task) Report {
	r := Report{CaughtUp: t.Created}
	tx.Get(t.Key("report"), &r)
	return r
}

// SaveReport replaces it.
func SaveReport(tx *kv.Tx, t Task, r Report) { tx.Put(t.Key("report"), r) }
