package worker

import (
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/storage/store"
)

// loggedReport is what a prepare keeps of its files' reading back.
type loggedReport struct {
	verify.Report
	// Repeated are the keys that came twice. The files have them once, and are never published.
	Repeated [][]byte `cbor:",omitempty"`
	// OnlySorted marks a draft that has just its rows as they came, and so cannot be kept.
	OnlySorted bool `cbor:",omitempty" since:"8"`
}

// reportOf returns the digests of a prepared load.
func reportOf(load *store.Load) (loggedReport, error) {
	var logged, kept loggedReport
	if err := wire.Unmarshal(load.Report, &logged); err != nil || !load.KeepsDraft {
		return logged, err
	}
	err := wire.Unmarshal(load.DraftReport, &kept)
	logged.Merge(kept.Report)
	return logged, err
}
