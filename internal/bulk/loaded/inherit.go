package loaded

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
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
	// OfRows and Moved are as in a mark.
	OfRows, Moved bool `cbor:",omitempty"`
	// Absent is set if the table may have deleted all of the rows.
	Absent bool `cbor:",omitempty"`
	// Span, unless 0, is the id of one that has the keys of all the rows. Some entry with that id has it as Keys.
	Span uint64    `cbor:",omitempty"`
	Keys *txn.Span `cbor:",omitempty"`

	// strayed is set if rows of this table may have got other primary keys since the load, or been stored again.
	strayed bool
	// emptied is set if the table has been emptied since.
	emptied bool
	// keys, unless nil, spans all of its rows. NoRows is set if the load had none.
	keys   *txn.Span
	noRows bool
	// version is that of the load in this table.
	version mvcc.Timestamp
	// stageReading and declaredEmpty are as in its record.
	stageReading  uint64
	declaredEmpty bool
}

// readingFor returns the Reading that decides which keys a copy gives to the entry's rows, if it copies them.
func (e Entry) readingFor(copied Input) uint64 {
	if e.strayed || copied.Reading == 0 {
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
	// Edited is as editedColumns returns it.
	Edited uint64 `cbor:",omitempty"`
}

// copiedInPart returns what a copy with a WHERE makes of an entry's Filter. No import is known to keep the same rows.
// A second such copy changes nothing, so that copies to and fro add no marks.
func copiedInPart(filter uint64) uint64 { return filter&^math.MaxUint32 | 1 }

// Inherit gives the table, as a copy's own, the history and the labels of that copy's source. It reads them at the
// timestamp of the rows, whatever has become of the source since. It may be repeated.
func (h History) Inherit(ctx context.Context, job uint64, in Input, at mvcc.Timestamp) error {
	doubted, err := h.undoneBeforeChange(ctx, in.From.ID)
	if err != nil {
		return err
	}
	return h.PersistMoving(ctx, func(quiet History, step func()) error {
		source := quiet.of(in.From.ID)
		return source.viewAt(ctx, at, func(r *reader) error {
			isAbsent, err := r.absence(ctx)
			if err != nil {
				return err
			}
			return quiet.Adopt(ctx, job, func(add func(Entry) error) (Summary, error) {
				summary, err := source.Export(ctx, at, func(e Entry) (err error) {
					step()
					if in.Filter != 0 {
						e.Filter = copiedInPart(e.Filter)
					}
					if e.Absent, err = isAbsent(e); err != nil {
						return err
					}
					e.Reading, e.Lost = e.readingFor(in), e.Lost || e.version < doubted
					e.Span, e.Keys = 0, nil
					e.Moved = e.Moved && !e.emptied // this copy brings none of those rows
					return add(e)
				})
				summary.Edited = 0 // those are not this table's columns
				return summary, err
			})
		})
	})
}

// absence returns a function that reports whether the table seems to have deleted all of an entry's rows.
func (r *reader) absence(ctx context.Context) (func(Entry) (bool, error), error) {
	rows, err := r.spanOfRows(ctx)
	table := codec.New(r.table)
	remain := map[*txn.Span]bool{} // the entries of a job share theirs
	return func(e Entry) (_ bool, err error) {
		if gone := e.Absent || rows.Hi == nil && !e.declaredEmpty; e.noRows || gone || e.keys == nil {
			return gone && !e.noRows, nil
		}
		if _, known := remain[e.keys]; !known && bytes.Compare(e.keys.Hi, rows.Lo) > 0 {
			remain[e.keys], err = r.hasEndOf(ctx, table, *e.keys)
		}
		return !remain[e.keys], err
	}, err
}

// hasEndOf reports whether a row has the first or the last key of a load. Those between them may be any writer's.
func (r *reader) hasEndOf(ctx context.Context, table *codec.Table, load txn.Span) (bool, error) {
	first := append(codec.AppendPrefix(nil, int(table.ShardFor(load.Lo)), r.id, schema.PrimaryID), load.Lo...)
	if _, found, err := r.tx.Get(ctx, first); found || err != nil { // that spares the other shards
		return found, err
	}
	left, err := r.spanOfRows(ctx, load)
	if len(left.Hi) > verify.KeptOfKey {
		left.Hi = codec.After(left.Hi[:verify.KeptOfKey])
	}
	return left.Lo != nil && (bytes.HasPrefix(left.Lo, load.Lo) || bytes.Equal(left.Hi, load.Hi)), err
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

// Overlap has a table's loads of the files that a copy's source has loaded too. It is never empty, so that a plan can tell
// it from none.
type Overlap []byte

// overlap is an Overlap decoded.
type overlap struct {
	Marks       []mark
	BringsFiles bool
	Renumbered  bool `cbor:",omitempty"`
	// CopiesKeys is set if the copy's keys follow from the files of its source.
	CopiesKeys bool `cbor:",omitempty"`
	Source     sourceState
}

// CopiedKeys says how a copy makes its primary keys.
type CopiedKeys struct {
	// Columns are the positions in the source of those that they depend on.
	Columns []int
	// Whole is set if they are the very values that the source's Readings cover.
	Whole bool
}

// FindOverlap reads the source's history at a timestamp.
func (h History) FindOverlap(ctx context.Context, in Input, at mvcc.Timestamp, keys CopiedKeys) (Overlap, error) {
	found, err := h.Find(ctx, in)
	if err != nil {
		return nil, err
	}
	copies := found.marks[0]
	earlier, err := h.earlierCopies(ctx, in.From.ID, copies)
	if err != nil {
		return nil, err
	}
	var met overlap
	err = h.PersistMoving(ctx, func(quiet History, step func()) error {
		source := quiet.of(in.From.ID)
		return source.viewAt(ctx, at, func(r *reader) error {
			s, err := source.readSource(ctx, r, keys.Columns)
			met = overlap{CopiesKeys: keys.Whole, Source: s.sourceState}
			if _, keyless := in.From.RowIDColumn(); err == nil && keyless && keys.Whole {
				met.CopiesKeys, err = s.isAsLoaded(ctx)
			}
			if err == nil {
				err = quiet.meetFiles(ctx, in, at, copies, &met, step)
			}
			keeps := !s.renumbered || len(met.Marks) == 0
			if err == nil && keeps && len(copies) > 0 {
				keeps, err = s.keepsKeys(ctx, earlier)
			}
			met.Renumbered = !keeps && compat.Active() >= 6 // until then nothing could settle the doubt
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	return wire.Marshal(met)
}

// meetFiles looks up the entries of a copy's source. Copies are the marks of that source.
func (h History) meetFiles(ctx context.Context, in Input, at mvcc.Timestamp, copies []mark, met *overlap, step func()) error {
	seen := map[mark]bool{}
	cameByCopy := func(m mark) bool {
		return slices.ContainsFunc(copies, func(own mark) bool { return own.standsFor(m.Job) })
	}
	wanted := func(e Entry) bool {
		step()
		isFile := !bytes.HasSuffix(e.Digest[:], namelessEnding)
		met.BringsFiles = met.BringsFiles || isFile
		// Files without rows are often alike, and a staging table no longer has its earlier nights.
		return (e.OfRows || isFile) && (!e.emptied || len(copies) == 0)
	}
	return h.lookUpEntries(ctx, h.of(in.From.ID), at, wanted, func(e Entry, marks []mark) error {
		// An earlier copy of this very source speaks for the rows that it brought.
		wasCopied := slices.ContainsFunc(marks, func(m mark) bool { return m.Origin == e.Job && cameByCopy(m) })
		for _, m := range marks {
			if wasCopied && cameByCopy(m) && (!e.strayed || compat.Active() >= 6) {
				continue
			}
			sameKeys := met.CopiesKeys && m.Reading != 0 && e.readingFor(in) == m.Reading
			if m.Reading = 0; sameKeys {
				m.Reading = in.Reading
			}
			if !seen[m] {
				seen[m], met.Marks = true, append(met.Marks, m)
			}
		}
		return nil
	})
}

// lookUpEntries visits some entries of a source, each with its marks in this table.
func (h History) lookUpEntries(ctx context.Context, source History, at mvcc.Timestamp, wanted func(Entry) bool, visit func(Entry, []mark) error) error {
	var batch []Entry
	flush := func() error {
		marks, err := h.lookUp(ctx, len(batch), func(i int) []Digest { return []Digest{batch[i].Digest} })
		for i := 0; i < len(batch) && err == nil; i++ {
			err = visit(batch[i], marks[i])
		}
		batch = nil
		return err
	}
	_, err := source.Export(ctx, at, func(e Entry) error {
		if wanted(e) {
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
}

// Add completes what Find gave for a copy.
func (f *Found) Add(o Overlap) error {
	var met overlap
	err := wire.Unmarshal(o, &met)
	f.ofFiles, f.bringsFiles, f.renumbered = met.Marks, met.BringsFiles, met.Renumbered
	f.marks[0] = append(f.marks[0], met.Marks...)
	return err
}

// Outcome is that of the copy. Settles says that it leaves no doubt about the rows of earlier copies, whatever their keys.
func (o Overlap) Outcome(settles bool) (Outcome, error) {
	var met overlap
	err := wire.Unmarshal(o, &met)
	outcome := Outcome{ChangedKeys: !met.CopiesKeys, from: met.Source.Table}
	if (settles || !met.Renumbered) && compat.Active() >= 6 {
		outcome.source = &met.Source
	}
	return outcome, err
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
		if err != nil {
			return err
		}
		emptied, err := h.lastEmptying(ctx, r)
		visitMarks := r.entriesOf(ctx, emptied, visit)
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
	renumbered, err := r.wasRenumbered(ctx)
	if err != nil {
		return Summary{}, nil, err
	}
	edited, err := r.editedColumns(ctx)
	if err != nil {
		return Summary{}, nil, err
	}
	gap, err := r.gap(ctx)
	return Summary{Gap: gap, Converted: converted || len(former) > 0, Renumbered: renumbered && compat.Active() >= 6, Edited: edited}, former, err
}

// wasRenumbered reports whether a row may ever have got another primary key or, with no key, any other value.
func (r *reader) wasRenumbered(ctx context.Context) (bool, error) {
	columns := r.table.Indexes[0].Columns
	if _, keyless := r.table.RowIDColumn(); keyless {
		columns = r.table.Visible
	}
	if edits, err := r.editsOf(ctx, append(slices.Clip(columns), AllColumns)); len(edits) > 0 || err != nil {
		return true, err
	}
	return r.hasNote(ctx, Moved, 0)
}

// entriesOf returns a function that visits the entries of one digest's marks.
func (r *reader) entriesOf(ctx context.Context, emptied emptying, visit func(Entry) error) func(digest []byte, marks []mark) error {
	moved, strayed := map[uint64]bool{}, map[uint64]bool{} // by job
	told := map[uint64]bool{}                              // by span
	_, keyless := r.table.RowIDColumn()                    // no other table gets its keys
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
				if err := visit(Entry{Digest: byFruitlessRead(Digest(digest)), Job: m.Job, noRows: true}); err != nil {
					return err
				}
				continue
			}
			if _, known := strayed[m.Job]; !known {
				changed, err := r.hasAnyNote(ctx, r.records[m.Job].Version, Moved, Copied, recopied)
				if changed && err == nil && !keyless && compat.Active() >= 6 {
					moved[m.Job], err = r.hasNote(ctx, Moved, r.records[m.Job].Version)
				}
				if err != nil {
					return err
				}
				strayed[m.Job] = changed
			}
			if strayed[m.Job] {
				m.Reading = 0
			}
			load := r.records[m.Job]
			e := Entry{
				Digest: Digest(digest), Job: cmp.Or(m.Origin, m.Job), Reading: r.readingOf(m), Filter: m.Filter, Moved: m.Moved || moved[m.Job],
				Lost: r.isLost(m), OfRows: m.OfRows && !noRows, strayed: strayed[m.Job], version: load.Version, noRows: noRows,
				emptied: !m.Folded && len(load.Repeaters) == 0 && emptied.took(m.Job, load.Version),
			}
			e.Absent, e.declaredEmpty = (m.Absent || e.emptied) && !noRows, load.DeclaredEmpty
			keys, err := r.loadedKeys(ctx, m)
			if err != nil {
				return err
			} else if keys != nil && !e.strayed && compat.Active() >= 6 {
				e.keys = keys
			}
			// A later copy may come to rely on any other mark.
			if e.keys != nil && (m.Origin == 0 || m.Span != 0) && restoreKeepsKeys(r.table) {
				if e.Span = idOfSpan(*keys); !told[e.Span] {
					e.Keys, told[e.Span] = keys, true
				}
			}
			if m.Origin == 0 {
				e.stageReading = load.StageReading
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
		var spans []txn.Span
		summary, err = export(func(e Entry) error {
			if compat.Active() < 6 {
				e.Span, e.Keys, e.Absent, e.Moved = 0, nil, false, false
			}
			if e.Keys != nil {
				spans = append(spans, *e.Keys)
			}
			if len(spans) == spansAtOnce {
				if err := h.saveSpans(ctx, spans); err != nil {
					return err
				}
				spans = nil
			}
			return add(e.Digest, mark{
				Job: job, Reading: e.Reading, Filter: e.Filter, Origin: e.Job, Span: e.Span,
				Lost: e.Lost, OfRows: e.OfRows, Absent: e.Absent, Moved: e.Moved,
			})
		})
		if err != nil {
			return err
		}
		return h.saveSpans(ctx, spans)
	})
	if err != nil || summary == (Summary{}) {
		return err
	}
	// The table's own former records must be converted before it says that they have been.
	if _, err := h.convertFormer(ctx); err != nil {
		return err
	}
	return h.update(ctx, func(r *reader) error {
		edited := slices.DeleteFunc(slices.Clone(r.table.Visible), func(position int) bool { return summary.Edited&(1<<(position%64)) == 0 })
		if summary.Renumbered {
			edited = append(edited, AllColumns)
		}
		if err := r.addEdits(ctx, edited, 0, 0); err != nil {
			return err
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
