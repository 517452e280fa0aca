package worker

import (
	"context"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/storage/store"
)

// loggedReport is what a prepare keeps of its files' reading back.
type loggedReport struct {
	verify.Report
	// ByColumn is false if a release before 0.4 prepared them, whose digests are of another kind.
	ByColumn bool
	// Repeated are the keys that came twice. The files have them once, and are never published.
	Repeated [][]byte `cbor:",omitempty"`
}

// reportOf returns the digests of a prepared load. It takes those of an earlier release's again, from this replica's files.
func (s *session) reportOf(ctx context.Context, shard int, load *store.Load) (loggedReport, error) {
	var logged loggedReport
	if err := wire.Unmarshal(load.Report, &logged); err != nil || logged.ByColumn && !load.KeepsDraft {
		return logged, err
	} else if load.KeepsDraft {
		var kept loggedReport
		err := wire.Unmarshal(load.DraftReport, &kept)
		logged.Merge(kept.Report)
		return logged, err
	}
	table, err := s.claimedTable(ctx)
	if err != nil {
		return logged, err
	}
	tally := verify.NewLoadTally(table, shard, nil)
	for _, file := range load.Files {
		index, _ := table.Schema.Index(file.Index)
		var cutter columns.Cutter
		err := s.Store.ScanStaged(shard, load, file, func(key, payload []byte) error {
			cutter.Add(key[codec.PrefixLen:], payload)
			return tally.Have(index, cutter.Cut(table.Layout(index)))
		})
		if err != nil {
			return logged, err
		}
	}
	return loggedReport{Report: tally.Report()}, nil
}
