package loaded

import (
	"context"
	"slices"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/mvcc"
)

// An input may come again once its rows have been removed. If it gets other keys then, no key would stop an undo of
// the removal from storing the first rows beside them.

// repeat is a job that has loaded an input again, maybe under other keys.
type repeat struct {
	Job uint64
	// First is the version of the earliest load that it repeats.
	First mvcc.Timestamp
}

// NoteRepeat records a job that adds rows, if it is such a one. Call it before the publish.
func (h History) NoteRepeat(ctx context.Context, job uint64, found Found, attempt Attempt) error {
	if found.IsNew() || compat.Active() < 6 {
		return nil
	}
	marks := slices.Clone(found.ofLake)
	for _, byFile := range [][][]mark{found.marks, found.alike} {
		for i := range byFile {
			if found.From != nil || found.Files[i].Size >= found.RowsFrom {
				marks = append(marks, byFile[i]...)
			}
		}
	}
	return h.update(ctx, func(r *reader) error {
		j := newJudge(r, found, attempt)
		var versions []mvcc.Timestamp
		for _, m := range marks {
			if collides, err := j.collides(ctx, m); err != nil {
				return err
			} else if load := r.records[m.Job]; !collides && (!load.NoRows || !load.spans(m)) {
				versions = append(versions, load.Version)
			}
		}
		if len(versions) == 0 {
			return nil
		}
		return r.put(r.listKey(kindRepeat, job), repeat{job, slices.Min(versions)})
	})
}

// CheckBringingBack refuses to undo a job that has removed rows, if a later one may have loaded those again.
func (h History) CheckBringingBack(ctx context.Context, job uint64, version mvcc.Timestamp) error {
	return h.view(ctx, func(r *reader) error {
		var repeaters []mark
		err := scan(ctx, r, r.rangeOf(0, kindRepeat, nil), func(_ []byte, again repeat) error {
			if again.First < version {
				repeaters = append(repeaters, mark{Job: again.Job})
			}
			return nil
		})
		if err != nil {
			return err
		}
		err = r.readRecords(ctx, repeaters)
		for _, m := range slices.Backward(repeaters) {
			if err == nil && r.counts(m) && r.records[m.Job].Version > version {
				return fault.New(fault.BadInput, "job %d cannot be undone, since job %d may have loaded the rows that it removed again: "+
					"undo that one first", job, m.Job)
			}
		}
		return err
	})
}
