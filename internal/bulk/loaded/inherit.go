package loaded

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Entry says that a table has loaded an input or a label. It refers to nothing in that table or its cluster, so it
// can go wherever the rows go.
type Entry struct {
	Digest Digest
	// Job is only for messages.
	Job uint64
	// Reading and Filter are as in Input.
	Reading, Filter uint64 `cbor:",omitempty"`
	// Lost is set if the table may have lost some of the rows.
	Lost bool `cbor:",omitempty"`
}

// Summary is what a history knows beside its entries.
type Summary struct {
	Gap
	// Converted is set if some entries are from a release before 0.6.
	Converted bool `cbor:",omitempty"`
}

// Inherit gives the table, as a copy's own, the history and the labels of that copy's source. It reads them at the
// job's version, like the rows, whatever has become of the source since. It may be repeated.
func (h History) Inherit(ctx context.Context, job catalog.Job, from schema.TableID) error {
	return h.PersistMoving(ctx, func(quiet History, step func()) error {
		return quiet.Adopt(ctx, job.ID, func(add func(Entry) error) (Summary, error) {
			return quiet.of(from).Export(ctx, job.Version, func(e Entry) error {
				step()
				return add(e)
			})
		})
	})
}

// FindCopied adds to what Find gave for a copy the table's loads of the files that its source had loaded at a
// timestamp. It goes by name and bytes, since the files cannot be read to see whether like ones have any rows.
func (h History) FindCopied(ctx context.Context, found Found, at mvcc.Timestamp) (Found, error) {
	met := slices.Clone(found.marks[0])
	err := h.PersistMoving(ctx, func(quiet History, step func()) error {
		var batch []Digest
		flush := func() error {
			marks, err := quiet.lookUp(ctx, len(batch), func(i int) []Digest { return batch[i : i+1] })
			batch = nil
			for _, m := range slices.Concat(marks...) {
				if !slices.Contains(met, m) {
					met = append(met, m)
				}
			}
			return err
		}
		_, err := quiet.of(found.From.ID).Export(ctx, at, func(e Entry) error {
			step()
			if !bytes.HasSuffix(e.Digest[:], namelessEnding) {
				batch = append(batch, e.Digest)
			}
			if len(batch) < digestsAtOnce {
				return nil
			}
			return flush()
		})
		if err != nil {
			return err
		}
		return flush()
	})
	found.marks = [][]mark{met}
	return found, err
}

func (h History) of(table schema.TableID) History {
	h.Table = table
	return h
}

// PersistMoving repeats an attempt that takes a step for each entry, through a History that reports no progress.
// Only the steps beyond those of all earlier attempts count, so that a job whose attempts keep failing ends as stalled.
func (h History) PersistMoving(ctx context.Context, attempt func(quiet History, step func()) error) error {
	defer h.watch(ctx)()
	quiet, furthest := h, 0
	quiet.Progress = nil
	return persist(ctx, func() error {
		steps := 0
		return attempt(quiet, func() {
			steps++
			if steps > furthest {
				furthest = steps
				h.progressed()
			}
		})
	})
}

// Export visits the table's history and labels as of a timestamp that the safe point has not passed.
func (h History) Export(ctx context.Context, at mvcc.Timestamp, visit func(Entry) error) (summary Summary, _ error) {
	err := h.viewAt(ctx, at, func(r *reader) error {
		labels, err := h.Catalog.LabelsAt(ctx, at, h.Table)
		if err != nil {
			return err
		}
		if err := visitLabels(labels, visit); err != nil {
			return err
		}
		var former []formerRecord
		if summary, former, err = h.summarize(ctx, r); err != nil {
			return err
		}
		err = r.eachFormerDigest(ctx, former, func(f formerRecord, d Digest) error {
			if !f.published {
				return nil
			}
			return visit(Entry{Digest: d, Job: f.Job})
		})
		visitMarks := r.entriesOf(ctx, visit)
		for offset := 0; offset < min(r.shards, 1<<shardBits) && err == nil; offset++ {
			err = scan(ctx, r, r.rangeOf(offset, kindDigest, nil), visitMarks)
		}
		return err
	})
	return summary, err
}

func visitLabels(labels map[string]uint64, visit func(Entry) error) error {
	for label, job := range labels {
		if err := visit(Entry{Digest: byLabel(label), Job: job}); err != nil {
			return err
		}
	}
	return nil
}

// summarize also returns the records of earlier releases that have not been converted.
func (h History) summarize(ctx context.Context, r *reader) (Summary, []formerRecord, error) {
	converted, former, err := h.formerRecords(ctx, r)
	if err != nil {
		return Summary{}, nil, err
	}
	gap, err := r.gap(ctx)
	return Summary{Gap: gap, Converted: converted || len(former) > 0}, former, err
}

// entriesOf returns a function that visits the entries of one digest's marks.
func (r *reader) entriesOf(ctx context.Context, visit func(Entry) error) func(digest []byte, marks []mark) error {
	rekeyed := map[uint64]bool{} // by job
	return func(digest []byte, marks []mark) error {
		if err := r.readRecords(ctx, marks); err != nil {
			return err
		}
		for _, m := range r.counting(marks) {
			if _, known := rekeyed[m.Job]; !known {
				_, changed, err := r.notesSince(ctx, r.records[m.Job].Version)
				if err != nil {
					return err
				}
				rekeyed[m.Job] = changed
			}
			if rekeyed[m.Job] {
				m.Reading = 0
			}
			if err := visit(Entry{Digest(digest), cmp.Or(m.Origin, m.Job), r.readingOf(m), m.Filter, r.isLost(m)}); err != nil {
				return err
			}
		}
		return nil
	}
}

// Adopt marks with a job the entries that export passes to add. They count once that job has been sealed and
// published. It may be repeated.
func (h History) Adopt(ctx context.Context, job uint64, export func(add func(Entry) error) (Summary, error)) error {
	var summary Summary
	err := h.write(ctx, job, func(add func(Digest, mark) error) (err error) {
		summary, err = export(func(e Entry) error {
			return add(e.Digest, mark{Job: job, Reading: e.Reading, Filter: e.Filter, Origin: e.Job, Lost: e.Lost})
		})
		return err
	})
	if err != nil || summary == (Summary{}) {
		return err
	}
	// The table's own former records must be converted before it says that they have been.
	if _, err := h.convertFormer(ctx); err != nil {
		return err
	}
	return h.update(ctx, func(r *reader) error {
		if summary.Converted {
			if err := r.put(r.key(0, kindConverted), true); err != nil {
				return err
			}
		}
		if err := r.readRecords(ctx, []mark{{Job: job}}); err != nil {
			return err
		}
		own := r.records[job]
		own.Gap = own.join(summary.Gap)
		return r.put(r.jobKey(job), own)
	})
}
