package loaded

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// maxMarks bounds the marks that count under one digest, however often the same bytes are loaded.
const maxMarks = 8

// Save marks the input with a job. It may be repeated. The History that it returns is for the Find that follows at
// once, which need not read the digests that were vacant until now: whoever marks one later will find this job.
func (h History) Save(ctx context.Context, job uint64, in Input) (History, error) {
	if slices.ContainsFunc(in.Files, lacksSum) {
		if err := h.Adopt(ctx, job, func(func(Entry) error) (Summary, error) { return Summary{Converted: true}, nil }); err != nil {
			return h, err
		}
	}
	h.vacant = new(vacancies)
	return h, h.write(ctx, job, func(add func(Digest, mark) error) error {
		ofRows := in.ofRows()
		// In their order, each transaction commits to few shards.
		for _, d := range in.digests() {
			if err := add(d, mark{Job: job, Reading: in.Reading, Filter: in.Filter, OfRows: ofRows[d]}); err != nil {
				return err
			}
		}
		return nil
	})
}

// Within returns a History whose Save is fault.Fenced once the job's epoch is over, so that it cannot follow a Withdraw.
func (h History) Within(job catalog.Job) History {
	h.writer = &job
	return h
}

// Withdraw takes back what an earlier epoch's Save has marked of an input.
func (h History) Withdraw(ctx context.Context, job catalog.Job, in Input) error {
	for batch := range slices.Chunk(in.digests(), digestsAtOnce) {
		err := h.update(ctx, func(r *reader) error {
			stored, err := r.marks(ctx, batch)
			if err == nil {
				err = h.checkEpoch(ctx, job)
			}
			// Every key is written, so that a Save which is still under way conflicts.
			for i := 0; i < len(batch) && err == nil; i++ {
				err = r.put(r.digestKey(batch[i]), slices.DeleteFunc(stored[i], func(m mark) bool { return m.Job == job.ID }))
			}
			return err
		})
		if err != nil {
			return err
		}
		h.progressed()
	}
	return nil
}

// vacancies are the digests that had no mark before a Save. It may be nil.
type vacancies struct {
	mu sync.Mutex
	// batches are sorted, and do not overlap.
	batches [][]Digest
}

func (v *vacancies) note(batch []Digest) {
	if v == nil {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.batches = slices.Insert(v.batches, v.batchOf(batch[0]), batch)
}

// batchOf returns the position of the first batch that does not end below a digest.
func (v *vacancies) batchOf(d Digest) int {
	return sort.Search(len(v.batches), func(i int) bool { return compareDigests(v.batches[i][digestsAtOnce-1], d) >= 0 })
}

// has is for after the Save.
func (v *vacancies) has(d Digest) (found bool) {
	if v == nil {
		return false
	}
	if i := v.batchOf(d); i < len(v.batches) {
		_, found = slices.BinarySearchFunc(v.batches[i], d, compareDigests)
	}
	return found
}

// write stores, in batches, the marks that produce passes to add. The job is the one that writes, or 0.
func (h History) write(ctx context.Context, job uint64, produce func(add func(Digest, mark) error) error) error {
	hasEnded := h.endedBefore(job)
	group, ctx := goroutines.NewGroup(ctx)
	group.SetLimit(batchesAtOnce)
	var digests []Digest
	var marks []mark
	flush := func() {
		batch, added := digests, marks
		digests, marks = nil, nil
		group.Go(func() error {
			defer h.progressed()
			add := func(r *reader) error {
				if h.writer != nil {
					if err := h.checkEpoch(ctx, *h.writer); err != nil {
						return err
					}
				}
				return r.addMarks(ctx, batch, added, hasEnded)
			}
			if len(batch) == digestsAtOnce && h.updateUnread(ctx, add) == nil {
				h.vacant.note(batch)
				return nil
			}
			return h.update(ctx, add)
		})
	}
	err := produce(func(d Digest, m mark) error {
		digests, marks = append(digests, d), append(marks, m)
		if len(digests) == digestsAtOnce {
			flush()
		}
		return ctx.Err()
	})
	if err == nil && len(digests) > 0 {
		flush()
	}
	return cmp.Or(group.Wait(), err)
}

// endedBefore tells the jobs that had ended before the call. One that a later snapshot does not count has failed.
func (h History) endedBefore(job uint64) func(other uint64) bool {
	unsettled, _ := h.Catalog.Unsettled()
	runs := func(id uint64) bool {
		i, found := slices.BinarySearchFunc(unsettled, id, func(j *catalog.Job, id uint64) int { return cmp.Compare(j.ID, id) })
		return found && !unsettled[i].Ended()
	}
	// This node's list may lag. If it has the job, it has seen all that were submitted earlier.
	return func(other uint64) bool { return runs(job) && other < job && !runs(other) }
}

// addMarks gives each digest its mark, and takes away the marks that failed jobs have left there.
func (r *reader) addMarks(ctx context.Context, digests []Digest, added []mark, hasEnded func(job uint64) bool) error {
	stored, err := r.marks(ctx, digests)
	if err != nil {
		return err
	}
	changed := make(map[Digest][]mark, len(digests))
	for i, d := range digests {
		marks, again := changed[d]
		if !again {
			marks = slices.DeleteFunc(stored[i], func(m mark) bool { return hasEnded(m.Job) && !r.counts(m) })
		}
		if same := r.findSame(marks, added[i]); same < 0 {
			changed[d] = append(r.compact(marks), added[i])
		} else if err := r.noteRepeater(marks[same].Job, added[i].Job); err != nil {
			return err
		}
	}
	return r.putMarks(digests, changed)
}

// putMarks empties changed, in the order of the digests. Nearly all of a night's get one of two values.
func (r *reader) putMarks(digests []Digest, changed map[Digest][]mark) (err error) {
	alone := map[mark][]byte{}
	for _, d := range digests {
		marks := changed[d]
		if marks == nil {
			continue
		}
		delete(changed, d)
		encoded := alone[marks[0]]
		if len(marks) > 1 || encoded == nil {
			if encoded, err = wire.Marshal(marks); err != nil {
				return err
			}
		}
		if len(marks) == 1 {
			alone[marks[0]] = encoded
		}
		if err := r.tx.Put(r.digestKey(d), encoded); err != nil {
			return err
		}
	}
	return nil
}

// findSame returns the position of a mark that says all that another would, as when a table is copied to and fro, or -1.
func (r *reader) findSame(marks []mark, added mark) int {
	return slices.IndexFunc(marks, func(m mark) bool {
		if added.Origin != 0 && r.counts(m) && !r.isUndone(m.Job) {
			if r.readingOf(m) == 0 { // it already proves the least
				m.Reading = added.Reading
			}
			m.Job, m.Folded, m.Absent = added.Job, false, m.Absent || added.Absent
			m.Moved = m.Moved && added.Moved
		}
		return m == added
	})
}

// noteRepeater keeps an undo of a job from taking away a mark on which a later one relies.
func (r *reader) noteRepeater(job, repeater uint64) error {
	earlier := r.records[job]
	if job == repeater || len(earlier.Repeaters) == maxMarks || slices.Contains(earlier.Repeaters, repeater) {
		return nil
	}
	earlier.Repeaters = append(earlier.Repeaters, repeater)
	r.records[job] = earlier
	return r.put(r.jobKey(job), earlier)
}

// compact makes room for a mark. It folds the two oldest that count into one, which proves only what both did.
func (r *reader) compact(marks []mark) []mark {
	counting := r.counting(marks)
	if len(counting) < maxMarks {
		return marks
	}
	slices.SortStableFunc(counting, func(a, b mark) int { return cmp.Compare(r.records[a.Job].Version, r.records[b.Job].Version) })
	folded := counting[0]
	folded.Origin, folded.Folded, folded.Span = cmp.Or(folded.Origin, folded.Job), true, 0
	if r.readingOf(counting[1]) != folded.Reading {
		folded.Reading = 0
	}
	folded.Moved = folded.Moved || counting[1].Moved
	folded.Lost = folded.Lost || counting[1].Filter < folded.Filter && r.isLost(counting[1])
	folded.Filter = min(folded.Filter, counting[1].Filter) // either is true of the input, and 0 says most
	return slices.Concat([]mark{folded}, counting[2:], slices.DeleteFunc(marks, r.counts))
}

// Outcome is what sets a job apart from a plain import of files, which has the zero Outcome.
type Outcome struct {
	// ChangedKeys is set for a copy that may give rows other keys than its source has.
	ChangedKeys bool
	// Unrelated is set for a copy that generates no key, and whose source is no copy of this table.
	Unrelated bool
	// Undoes is the job whose marks no longer count once this one is published, or 0.
	Undoes uint64
	// UndoneVersion is that job's. One that read no input has no record of it.
	UndoneVersion mvcc.Timestamp
	// StageReading is as in the job's record.
	StageReading uint64
	// Declares is set by mark_loaded.
	Declares bool

	// from and source are as in the record.
	from   schema.TableID
	source *sourceState
}

// Seal writes the record of a job that has claimed the table, and marks those that it Confirms as published.
// It may be repeated, and is fault.Fenced once the job's epoch is over.
func (h History) Seal(ctx context.Context, job catalog.Job, outcome Outcome) error {
	return h.update(ctx, func(r *reader) error {
		// The first import of this release ends the search for earlier releases' records.
		if r.table.LastImport == 0 {
			if _, err := h.convertFormer(ctx); err != nil {
				return err
			}
		}
		if err := h.checkEpoch(ctx, job); err != nil {
			return err
		}
		return r.seal(ctx, job, outcome)
	})
}

// checkEpoch is part of a change. Its snapshot is older than this check, so what a later coordinator writes conflicts
// with the change or replaces it.
func (h History) checkEpoch(ctx context.Context, job catalog.Job) error {
	current, err := h.Catalog.Job(ctx, job.ID)
	if err == nil && (current.Ended() || current.Epoch != job.Epoch) {
		return fault.New(fault.Fenced, "epoch %d of job %d is over", job.Epoch, job.ID)
	}
	return err
}

func (r *reader) seal(ctx context.Context, job catalog.Job, outcome Outcome) error {
	var recent []mark
	for _, earlier := range r.table.RecentImports() {
		if slices.Contains(job.Confirms, earlier.Job) {
			recent = append(recent, mark{Job: earlier.Job})
		}
	}
	if err := r.readRecords(ctx, append(recent, mark{Job: job.ID})); err != nil {
		return err
	}
	gap, err := r.gap(ctx)
	if err != nil {
		return err
	}
	for _, m := range recent {
		earlier := r.records[m.Job]
		if earlier.Published {
			continue
		}
		earlier.Published = true
		r.records[m.Job] = earlier
		if err := r.put(r.jobKey(m.Job), earlier); err != nil {
			return err
		}
	}
	if outcome.Declares {
		if err := r.listJob(kindDeclared, job.ID); err != nil {
			return err
		}
	}
	if outcome.Undoes != 0 {
		if err := r.markUndone(ctx, outcome.Undoes, outcome.UndoneVersion, job.ID); err != nil {
			return err
		}
	}
	own := r.records[job.ID] // Adopt may have begun it
	own.Version, own.ChangedKeys, own.StageReading = job.Version, outcome.ChangedKeys, outcome.StageReading
	own.From, own.Source = outcome.from, outcome.source
	if outcome.Declares && compat.Active() >= 6 {
		occupied, err := r.hasRowsQuickly(ctx)
		if err != nil && !fault.Is(err, fault.Corrupt) {
			return err
		}
		own.DeclaredEmpty = !occupied && err == nil
	}
	if outcome.Undoes == 0 && r.table.LastLoad != 0 && compat.Active() >= 6 {
		if err := r.noteIfEmpty(ctx); err != nil && !fault.Is(err, fault.Corrupt) { // a damaged row is a row
			return err
		}
	}
	// The source's rows may have come from this very table.
	if outcome.ChangedKeys && r.table.LastLoad != 0 {
		note := noteForCopies(r.table)
		if outcome.Unrelated && compat.Active() >= 6 {
			note = recopied
		}
		if err := r.addNote(ctx, note, r.table.LastLoad); err != nil {
			return err
		}
	}
	own.LossSeen = r.lossAt()
	if gap != (Gap{}) {
		occupied, err := r.hasRows(ctx)
		if err != nil {
			return err
		}
		if occupied { // an empty table holds no unknown file
			gap.Declared = gap.Declared || outcome.Declares
			own.Gap = own.join(gap)
		}
	}
	return r.put(r.jobKey(job.ID), own)
}

func (r *reader) markUndone(ctx context.Context, job uint64, version mvcc.Timestamp, by uint64) error {
	if err := r.readRecords(ctx, []mark{{Job: job}}); err != nil {
		return err
	}
	undone := r.records[job]
	undone.Version, undone.UndoneBy = cmp.Or(undone.Version, version), by
	return cmp.Or(r.put(r.jobKey(job), undone), r.listJob(kindUndo, job))
}
