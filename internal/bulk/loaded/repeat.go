package loaded

import (
	"bytes"
	"context"
	"slices"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// An input may come again once its rows have been removed. If it gets other keys, then or later, no key would stop an undo of
// the removal from storing the first rows beside them.

// repeat is a job that has loaded an input again.
type repeat struct {
	Job uint64
	// First is the version of the earliest load that it repeats.
	First mvcc.Timestamp
	// Keys bounds the rows of those loads. It is no bound if some may have moved.
	Keys schema.KeySpan `cbor:",omitzero"`
	// Collides is set if the job gave them the same keys again.
	Collides bool `cbor:",omitempty"`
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
		var ends [][]byte
		allCollide, bounded := true, true
		for _, m := range slices.Compact(marks) {
			collides, err := j.collides(ctx, m)
			if err != nil {
				return err
			}
			keys, err := r.loadedKeys(ctx, m)
			if err != nil {
				return err
			}
			if load := r.records[m.Job]; !load.NoRows || !load.spans(m) {
				versions, allCollide, bounded = append(versions, load.Version), allCollide && collides, bounded && keys != nil
			}
			if keys != nil {
				ends = append(ends, keys.Lo, keys.Hi)
			}
		}
		if len(versions) == 0 {
			return nil
		}
		again := repeat{Job: job, First: slices.Min(versions), Collides: allCollide}
		if bounded {
			var err error
			if again.Keys, err = r.reachOf(ctx, ends, again.First); err != nil {
				return err
			}
		}
		return r.put(r.listKey(kindRepeat, job), again)
	})
}

// reachOf bounds the rows that were loaded between some keys, from a version on, wherever they have gone since.
func (r *reader) reachOf(ctx context.Context, keys [][]byte, since mvcc.Timestamp) (anywhere schema.KeySpan, _ error) {
	if moved, err := r.hasAnyNote(ctx, since, Moved, Copied, recopied); moved || err != nil {
		return anywhere, err
	}
	return schema.KeySpan{Lo: slices.MinFunc(keys, bytes.Compare), Hi: slices.MaxFunc(keys, bytes.Compare)}, nil
}

// CheckBringingBack refuses to undo a job that has removed rows with some keys, if a later one may have loaded those again.
func (h History) CheckBringingBack(ctx context.Context, job uint64, version mvcc.Timestamp, keys schema.KeySpan) error {
	return h.view(ctx, func(r *reader) error {
		var repeats []repeat
		var jobs []mark
		err := scan(ctx, r, r.rangeOf(0, kindRepeat, nil), func(_ []byte, again repeat) error {
			if again.Keys.Overlaps(keys) && again.First < version {
				repeats, jobs = append(repeats, again), append(jobs, mark{Job: again.Job})
			}
			return nil
		})
		if err != nil {
			return err
		}
		if err := r.readRecords(ctx, jobs); err != nil {
			return err
		}
		for i, m := range slices.Backward(jobs) {
			since, hasOtherKeys := r.records[m.Job].Version, !repeats[i].Collides
			if !r.counts(m) || since <= version {
				continue
			}
			if !hasOtherKeys {
				if hasOtherKeys, err = r.hasNote(ctx, Moved, since); err != nil {
					return err
				}
			}
			if hasOtherKeys {
				return fault.New(fault.BadInput, "job %d cannot be undone, since job %d may have loaded the rows that it removed again: "+
					"undo that one first, or copy the missing rows back with AS OF TIMESTAMP", job, m.Job)
			}
		}
		return nil
	})
}
