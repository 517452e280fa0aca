package loaded

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/wire"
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
	// OfRows is as in a mark.
	OfRows bool `cbor:",omitempty"`

	// moved is set if rows of the table may have got other primary keys since the load.
	moved bool
	// version is that of the load in this table.
	version mvcc.Timestamp
	// stageReading is as in its record.
	stageReading uint64
}

// readingFor returns the Reading that decides which keys a copy gives to the entry's rows, if it copies them.
func (e Entry) readingFor(copied Input) uint64 {
	if e.moved || copied.Reading == 0 {
		return e.Reading
	}
	return cmp.Or(e.Reading, e.stageReading)
}

// Summary is what a history knows beside its entries.
type Summary struct {
	Gap
	// Converted is set if some entries are from a release before 0.6.
	Converted bool `cbor:",omitempty"`
	// Renumbered is set if two copies of the table may have given one row different keys.
	Renumbered bool `cbor:",omitempty"`
}

// copiedInPart is the Filter of what a copy with a WHERE inherits. No import is known to keep the same rows.
const copiedInPart = 1

// Inherit gives the table, as a copy's own, the history and the labels of that copy's source. It reads them at the
// timestamp of the rows, whatever has become of the source since. It may be repeated.
func (h History) Inherit(ctx context.Context, job uint64, in Input, at mvcc.Timestamp) error {
	doubted, err := h.undoneBeforeChange(ctx, in.From.ID)
	if err != nil {
		return err
	}
	return h.PersistMoving(ctx, func(quiet History, step func()) error {
		return quiet.Adopt(ctx, job, func(add func(Entry) error) (Summary, error) {
			return quiet.of(in.From.ID).Export(ctx, at, func(e Entry) error {
				step()
				if in.Filter != 0 {
					e.Filter = copiedInPart
				}
				e.Reading, e.Lost = e.readingFor(in), e.Lost || e.version < doubted
				return add(e)
			})
		})
	})
}

// undoneBeforeChange returns the version of the table's last undone load since which a source has changed, or 0.
// That load may have been a copy of files whose rows the source has deleted since, as a staging table does.
func (h History) undoneBeforeChange(ctx context.Context, source schema.TableID) (version mvcc.Timestamp, _ error) {
	err := h.view(ctx, func(r *reader) error {
		err := r.readUndos(ctx)
		for _, m := range slices.Backward(r.undos) {
			if at := r.records[m.Job].Version; err == nil && at > version && r.isUndone(m.Job) {
				var changed bool
				if changed, err = h.Txns.ChangedSince(ctx, source, mvcc.Snapshot{At: at, LastLoad: at}); changed && err == nil {
					version = at
				}
			}
		}
		return err
	})
	return version, err
}

// WasWritten reports whether a transaction has ever changed the table's rows.
func (h History) WasWritten(ctx context.Context) (written bool, _ error) {
	defer h.watch(ctx)()
	err := persist(ctx, func() (err error) {
		written, err = h.Txns.ChangedSince(ctx, h.Table, mvcc.Snapshot{LastLoad: math.MaxUint64})
		return err
	})
	return written, err
}

// Overlap has a table's loads of the files that a copy's source has loaded too. It is never empty, so that a plan can tell
// it from none.
type Overlap []byte

// overlap is an Overlap decoded.
type overlap struct {
	Marks       []mark
	BringsFiles bool
	Renumbered  bool `cbor:",omitempty"`
}

// FindOverlap reads the source's history at a timestamp. CopiesKeys says that the copy gives rows the primary keys that
// they have in its source, and unnoted that it makes them of values whose changes leave no Note.
func (h History) FindOverlap(ctx context.Context, in Input, at mvcc.Timestamp, copiesKeys, unnoted bool) (Overlap, error) {
	earlier, err := h.Find(ctx, in)
	if err != nil {
		return nil, err
	}
	var met overlap
	var source Summary
	seen := map[mark]bool{}
	meet := func(e Entry, m mark) {
		// An earlier copy of this very source speaks for the rows that it brought, while the source has them as it did.
		if m.Origin == e.Job && !e.moved && slices.ContainsFunc(earlier.marks[0], func(own mark) bool { return own.standsFor(m.Job) }) {
			return
		}
		sameKeys := copiesKeys && m.Reading != 0 && e.readingFor(in) == m.Reading
		if m.Reading = 0; sameKeys {
			m.Reading = in.Reading
		}
		if !seen[m] {
			seen[m], met.Marks = true, append(met.Marks, m)
		}
	}
	err = h.PersistMoving(ctx, func(quiet History, step func()) (err error) {
		var batch []Entry
		flush := func() error {
			marks, err := quiet.lookUp(ctx, len(batch), func(i int) []Digest { return []Digest{batch[i].Digest} })
			for i, e := range batch {
				for _, m := range marks[i] {
					meet(e, m)
				}
			}
			batch = nil
			return err
		}
		source, err = quiet.of(in.From.ID).Export(ctx, at, func(e Entry) error {
			step()
			isFile := !bytes.HasSuffix(e.Digest[:], namelessEnding)
			met.BringsFiles = met.BringsFiles || isFile
			if e.OfRows || isFile { // files without rows are often alike
				batch = append(batch, e)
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
	if err != nil {
		return nil, err
	}
	met.Renumbered = source.Renumbered && len(met.Marks) > 0
	if !met.Renumbered && (source.Renumbered || unnoted) && len(earlier.marks[0]) > 0 {
		if met.Renumbered, err = h.changedSinceCopy(ctx, in.From.ID); err != nil {
			return nil, err
		}
	}
	return wire.Marshal(met)
}

// changedSinceCopy reports whether a source may have changed since the first copy of which the table may have rows.
func (h History) changedSinceCopy(ctx context.Context, source schema.TableID) (changed bool, _ error) {
	err := h.view(ctx, func(r *reader) (err error) {
		sources := r.table.Lineage.Sources
		i := slices.IndexFunc(sources, func(s schema.Source) bool { return s.ID == source })
		if changed = i < 0; !changed {
			changed, err = h.Txns.ChangedSince(ctx, source, sources[i].Snapshot)
		}
		return err
	})
	return changed, err
}

// Add completes what Find gave for a copy.
func (f *Found) Add(o Overlap) error {
	var met overlap
	err := wire.Unmarshal(o, &met)
	f.marks[0], f.bringsFiles, f.renumbered = append(f.marks[0], met.Marks...), met.BringsFiles, met.Renumbered
	return err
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
	renumbered, err := r.hasAnyNote(ctx, 0, Moved, Edited)
	if err != nil {
		return Summary{}, nil, err
	}
	gap, err := r.gap(ctx)
	return Summary{Gap: gap, Converted: converted || len(former) > 0, Renumbered: renumbered && compat.Active() >= 6}, former, err
}

// entriesOf returns a function that visits the entries of one digest's marks.
func (r *reader) entriesOf(ctx context.Context, visit func(Entry) error) func(digest []byte, marks []mark) error {
	moved := map[uint64]bool{} // by job
	return func(digest []byte, marks []mark) error {
		if err := r.readRecords(ctx, marks); err != nil {
			return err
		}
		if err := r.doubtAfterUndo(ctx, marks); err != nil {
			return err
		}
		for _, m := range r.counting(marks) {
			noRows := m.Origin == 0 && r.records[m.Job].NoRows
			if noRows && m.Filter != 0 { // its WHERE kept nothing
				continue
			}
			if _, known := moved[m.Job]; !known {
				changed, err := r.hasAnyNote(ctx, r.records[m.Job].Version, Moved, Copied)
				if err != nil {
					return err
				}
				moved[m.Job] = changed
			}
			if moved[m.Job] {
				m.Reading = 0
			}
			e := Entry{
				Digest: Digest(digest), Job: cmp.Or(m.Origin, m.Job), Reading: r.readingOf(m), Filter: m.Filter,
				Lost: r.isLost(m), OfRows: m.OfRows && !noRows, moved: moved[m.Job], version: r.records[m.Job].Version,
			}
			if m.Origin == 0 {
				e.stageReading = r.records[m.Job].StageReading
			}
			if err := visit(e); err != nil {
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
			return add(e.Digest, mark{Job: job, Reading: e.Reading, Filter: e.Filter, Origin: e.Job, Lost: e.Lost, OfRows: e.OfRows})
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
		if summary.Renumbered && compat.Active() >= 6 {
			if err := r.addNote(ctx, Edited, 0); err != nil {
				return err
			}
		}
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
