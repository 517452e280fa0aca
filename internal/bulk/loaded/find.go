package loaded

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Found is an input, with the published jobs that have read it before.
type Found struct {
	Input
	// marks has those of each file, or of the table that is copied.
	marks [][]mark
	// alike has, for each file, those of the files that cannot be told from it. It is nil without Heads.
	alike [][]mark
	// touched is as findTouched returns it.
	touched map[string]uint64
	// ofFiles has those of a copy's marks that are of its source's files.
	ofFiles []mark
	// bringsFiles is set for a copy whose source has loaded some.
	bringsFiles bool
	// renumbered is set if that source's rows may get other keys than an earlier copy gave them.
	renumbered bool
	// ofLake has those of the input's Lake.
	ofLake []mark
	// Rivals are the sharers that have marked a part of the input too.
	Rivals []uint64
}

// IsNew reports whether no published job has read any part of the input.
func (f Found) IsNew() bool {
	some := func(marks []mark) bool { return len(marks) > 0 }
	return !some(f.ofLake) && !slices.ContainsFunc(f.marks, some) && !slices.ContainsFunc(f.alike, some)
}

// Repeated returns the files that a published job has read, or may have.
func (f Found) Repeated() (files []source.Object) {
	for i, file := range f.Files {
		if len(f.marks[i]) > 0 || f.alike != nil && len(f.alike[i]) > 0 {
			files = append(files, file)
		}
	}
	return files
}

// Find looks up an input's bytes, under any name. Sharers are the other jobs that may publish before this one does.
func (h History) Find(ctx context.Context, in Input, sharers ...uint64) (Found, error) {
	h.rivals = &rivals{among: sharers}
	converted, err := h.convertFormer(ctx)
	if err != nil {
		return Found{}, err
	}
	if in.From != nil {
		marks, err := h.lookUp(ctx, 1, func(int) []Digest { return []Digest{byTable(in.From)} })
		return Found{Input: in, marks: marks}, err
	}
	marks, err := h.lookUp(ctx, len(in.Files), func(i int) []Digest {
		file := in.Files[i]
		digests := in.identities(file)
		if converted {
			digests = append(digests, formerDigests(file, in.Listing)...)
		}
		return digests
	})
	found := Found{Input: in, marks: marks}
	if err == nil && in.Heads != nil {
		found.alike, err = h.findAlike(ctx, in)
	}
	if err == nil && converted {
		found.touched, err = h.findTouched(ctx, found)
	}
	if err == nil && in.Lake != "" {
		marks, err = h.lookUp(ctx, 1, func(int) []Digest { return []Digest{byLake(in.Lake)} })
		found.ofLake = marks[0]
	}
	found.Rivals = h.rivals.met
	return found, err
}

// findAlike returns the marks of each file's lookalikes, but for the Originals that its sum tells from it.
func (h History) findAlike(ctx context.Context, in Input) ([][]mark, error) {
	alike, err := h.lookUp(ctx, len(in.Files), func(i int) []Digest { return in.lookalikes(in.Files[i]) })
	if err != nil {
		return nil, err
	}
	originals, err := h.lookUp(ctx, len(in.Files), func(i int) []Digest {
		if file := in.Files[i]; len(alike[i]) > 0 && file.NeedsSum() && file.IsSummed() {
			return []Digest{byOriginalHead(file, in.Heads[file.URL])}
		}
		return nil
	})
	for i := range alike {
		alike[i] = slices.DeleteFunc(alike[i], func(m mark) bool {
			return !m.Folded && slices.ContainsFunc(originals[i], func(o mark) bool { return o.Job == m.Job && o.Origin == m.Origin })
		})
	}
	return alike, err
}

// rivals collects which of some jobs have left the marks that a search meets.
type rivals struct{ among, met []uint64 }

func (r *rivals) note(marks []mark) {
	for _, m := range marks {
		if r != nil && slices.Contains(r.among, m.Job) && !slices.Contains(r.met, m.Job) {
			r.met = append(r.met, m.Job)
		}
	}
}

// Loaded returns the URLs of the files that skip_loaded leaves out: those that were loaded with the same name and
// bytes, and whole or under the same WHERE.
// It does not ask where their rows are, so that deleted rows never come back by themselves.
func (h History) Loaded(ctx context.Context, in Input) (map[string]bool, error) {
	converted, err := h.convertFormer(ctx)
	var marks [][]mark
	if err == nil {
		marks, err = h.lookUp(ctx, len(in.Files), func(i int) []Digest {
			if converted {
				return append(formerDigests(in.Files[i], in.Listing), byName(in.Files[i])...)
			}
			return byName(in.Files[i])
		})
	}
	if errors.Is(err, errTableIsGone) { // it was truncated during the listing
		return map[string]bool{}, nil
	}
	urls := map[string]bool{}
	for i := range marks {
		if slices.ContainsFunc(marks[i], func(m mark) bool { return !m.Lost && in.isCoveredBy(m) }) {
			urls[in.Files[i].URL] = true
		}
	}
	return urls, err
}

// NeverLoaded returns the files of which no load under their names and with their bytes counts.
// It returns none for a job from before 0.4, which recorded no single file. Where the history has a Gap, a file that has not
// been written since the job was sent is the one that it read.
func (h History) NeverLoaded(ctx context.Context, job uint64, sent time.Time, files []source.Object) (never []source.Object, _ error) {
	converted, err := h.convertFormer(ctx)
	var load record
	var gap Gap
	if err == nil {
		err = h.view(ctx, func(r *reader) (err error) {
			if err = r.readRecords(ctx, []mark{{Job: job}}); err == nil {
				load = r.records[job]
				gap, err = r.gap(ctx)
			}
			return err
		})
	}
	if err != nil || converted && load.Published && load.Version == 0 {
		return nil, err
	}
	marks, err := h.lookUp(ctx, len(files), func(i int) []Digest {
		digests := formerDigests(files[i], "")
		for _, d := range byName(files[i]) {
			digests = append(digests, d, byFruitlessRead(d))
		}
		return digests
	})
	for i, file := range files {
		if len(marks[i]) == 0 && (file.Modified == 0 || file.Modified > min(gap.UnknownUntil, sent.UnixNano())) {
			never = append(never, file)
		}
	}
	return never, err
}

// HasRead reports whether a job has read a file's bytes under any name, or may have skipped them.
func (h History) HasRead(ctx context.Context, job catalog.Job, file source.Object) (bool, error) {
	marks, err := h.lookUp(ctx, 1, func(int) []Digest { return []Digest{UnderAnyName(file)} })
	return slices.ContainsFunc(marks[0], func(m mark) bool {
		return cmp.Or(m.Origin, m.Job) == job.ID || job.Progress.SkippedFiles > 0 && !m.Lost && m.Filter == 0
	}), err
}

// CheckCopyAttach refuses the label of a copy whose source has since loaded another input, or been emptied and filled
// by statements. Any other write is one that the copy may have missed anyway.
func (h History) CheckCopyAttach(ctx context.Context, job catalog.Job, from *schema.Table) error {
	if from.ID == h.Table {
		return nil
	}
	refusal := fault.New(fault.BadInput, "job %d loaded label '%s', but table %s has been given other rows since: copy those under another label",
		job.ID, job.Label, from.Name)
	source := h.of(from.ID)
	return source.view(ctx, func(r *reader) error {
		if occupied, err := r.hasRowsQuickly(ctx); !occupied || err != nil {
			return err
		}
		covers, err := h.coverage(ctx, job.ID, r)
		if err != nil {
			return err
		}
		// Which part of a table the source has copied shows only under that table's own digest.
		names := map[Digest]string{}
		for _, s := range r.table.Lineage.Sources {
			names[bySource(s)] = s.Name
		}
		isLaterPart := func(e Entry) bool { return e.Job > job.ID && e.Filter != 0 && names[e.Digest] != "" }
		wanted := func(e Entry) bool { return !e.emptied && (e.OfRows || isLaterPart(e)) }
		var hasLoads, needsLoads bool
		err = h.lookUpEntries(ctx, source, r.tx.ReadAt(), wanted, func(e Entry, marks []mark) (err error) {
			hasLoads = hasLoads || e.OfRows
			if !e.OfRows && len(marks) == 0 { // TRUNCATE makes another table, so only its loads can show the same rows
				needsLoads = true
				if marks, err = h.marksOfNamesake(ctx, names[e.Digest], job.ID); err != nil {
					return err
				}
			}
			for _, m := range marks {
				if covered, err := covers(m, e); covered || err != nil {
					return err
				}
			}
			return refusal
		})
		if err != nil || hasLoads {
			return err
		} else if needsLoads {
			return refusal
		}
		emptied, err := source.lastEmptying(ctx, r)
		if err != nil {
			return err
		}
		copies, err := h.Find(ctx, Input{From: from})
		if err != nil {
			return err
		} else if copies.IsNew() && hasAllEdits(from) || emptied.Of.At > cmp.Or(job.Draft, job.Version) {
			return refusal
		}
		own, err := h.earlierCopies(ctx, from.ID, []mark{{Job: job.ID}})
		if err != nil || own.last == nil || own.last.FirstID != from.FirstID() || own.last.Keys.Hi == nil {
			return err
		}
		if moves, err := source.countEdits(ctx, r, r.table.Indexes[0].Columns); !moves.equals(own.last.Moves) || err != nil {
			return err // the rows may only have other keys
		}
		if remain, err := r.hasRows(ctx, own.last.Keys); remain || err != nil {
			return err
		}
		return refusal
	})
}

// marksOfNamesake returns a copy's marks of the last table with a name from which rows have come into this one.
func (h History) marksOfNamesake(ctx context.Context, name string, job uint64) (own []mark, _ error) {
	err := h.view(ctx, func(r *reader) error {
		var digests []Digest
		for _, s := range r.table.Lineage.Sources {
			if s.Name == name {
				digests = append(digests, bySource(s))
			}
		}
		marks, err := r.marks(ctx, digests)
		own = slices.DeleteFunc(r.counting(slices.Concat(marks...)), func(m mark) bool { return !r.isMarkOfCopy(m, job) })
		return err
	})
	return own, err
}

// coverage returns a function that reports whether a mark stands for all that a copy would take of its source's entry.
func (h History) coverage(ctx context.Context, job uint64, source *reader) (func(mark, Entry) (bool, error), error) {
	isAbsent, err := source.absence(ctx)
	own := map[mark]bool{}
	return func(m mark, e Entry) (_ bool, err error) {
		if m.Filter != 0 && m.Filter != e.Filter {
			if m.Filter != copiedInPart(e.Filter) && m.Filter != copiedInPart(0) {
				return false, nil
			}
			if _, known := own[m]; !known {
				err = h.view(ctx, func(r *reader) error {
					err := r.readRecords(ctx, []mark{m})
					own[m] = r.isMarkOfCopy(m, job)
					return err
				})
			}
			if !own[m] || err != nil { // another copy may have had another WHERE
				return false, err
			}
		}
		if m.Absent && m.Origin != e.Job { // the source has loaded it again
			return isAbsent(e)
		}
		return true, nil
	}, err
}

// isMarkOfCopy reports whether a copy has left a mark, or has relied on it. Where the history no longer lists
// all that have, it goes by the order of the jobs. A restore keeps not even that, and its labels must still attach.
// The mark's record must have been read.
func (r *reader) isMarkOfCopy(m mark, job uint64) bool {
	first := r.records[m.Job]
	restored, unlisted := first.From == 0, m.Folded || len(first.Repeaters) == maxMarks
	earlier := min(m.Origin, m.Job) < job // the Origin may be another cluster's
	return m.Job == job || slices.Contains(first.Repeaters, job) || unlisted && earlier || restored
}

// CheckLabel refuses a label whose rows have come into the table by a copy. The catalog knows the table's own labels.
func (h History) CheckLabel(ctx context.Context, label string) error {
	marks, err := h.lookUp(ctx, 1, func(int) []Digest { return []Digest{byLabel(label)} })
	if err != nil || len(marks[0]) == 0 {
		return err
	}
	return fault.New(fault.BadInput, "job %d has already loaded label '%s', into a table that job %d copied into this one",
		marks[0][0].Origin, label, marks[0][0].Job)
}

// CheckAttach refuses the label of a job that has left out files or rows for the sake of a load that may be undone.
func (h History) CheckAttach(ctx context.Context, job catalog.Job) error {
	if !leftOutAny(job) {
		return nil
	}
	return h.view(ctx, func(r *reader) error {
		if err := r.readUndos(ctx); err != nil || r.undoneBehind(job) == 0 {
			return err
		}
		return fault.New(fault.BadInput, "job %d loaded label '%s', but what it left out may have been undone with job %d: "+
			"load its files under another label", job.ID, job.Label, r.undoneBehind(job))
	})
}

// Attachable leaves out the jobs that CheckAttach would refuse at a timestamp. A restored table has no record of undos.
func (h History) Attachable(ctx context.Context, at mvcc.Timestamp, jobs []catalog.Job) ([]catalog.Job, error) {
	if !slices.ContainsFunc(jobs, leftOutAny) {
		return jobs, nil
	}
	defer h.watch(ctx)()
	err := persist(ctx, func() error {
		return h.viewAt(ctx, at, func(r *reader) error {
			err := r.readUndos(ctx)
			if err == nil {
				jobs = slices.DeleteFunc(slices.Clone(jobs), func(job catalog.Job) bool { return leftOutAny(job) && r.undoneBehind(job) != 0 })
			}
			return err
		})
	})
	return jobs, err
}

func leftOutAny(job catalog.Job) bool {
	return job.Progress.SkippedFiles+job.Progress.DuplicateRows > 0
}

// undoneBehind returns an undone load on which a job may have relied, or 0. The undos must have been read.
func (r *reader) undoneBehind(job catalog.Job) uint64 {
	for _, other := range r.undos {
		if load := r.records[other.Job]; r.isUndone(other.Job) && (other.Job < job.ID || load.Version < job.Version) && job.ID < load.UndoneBy {
			return other.Job
		}
	}
	return 0
}

// lookUp returns, for each of so many things, the marks that count under any of its digests.
func (h History) lookUp(ctx context.Context, count int, digestsOf func(i int) []Digest) ([][]mark, error) {
	type sought struct {
		digest Digest
		owner  int
	}
	var all []sought
	for i := range count {
		for _, d := range digestsOf(i) {
			if !h.vacant.has(d) {
				all = append(all, sought{d, i})
			}
		}
	}
	// In their order, each batch asks few shards, and those read each stored block only once.
	slices.SortFunc(all, func(a, b sought) int { return compareDigests(a.digest, b.digest) })

	found := make([][]mark, count)
	var mu sync.Mutex
	group, ctx := goroutines.NewGroup(ctx)
	group.SetLimit(batchesAtOnce)
	for batch := range slices.Chunk(all, digestsAtOnce) {
		digests := make([]Digest, len(batch))
		for i, s := range batch {
			digests[i] = s.digest
		}
		read := func(r *reader) error {
			marks, err := r.marks(ctx, digests)
			if err != nil {
				return err
			}
			h.progressed()
			mu.Lock()
			defer mu.Unlock()
			for i, s := range batch {
				h.rivals.note(marks[i])
				for _, m := range r.counting(marks[i]) {
					m.Lost = r.isLost(m)
					found[s.owner] = append(found[s.owner], m)
				}
			}
			return nil
		}
		group.Go(func() error { return h.view(ctx, read) })
	}
	return found, group.Wait()
}

// HasRows reports whether the table had a row under each of the keys, at a timestamp that the safe point has not passed.
func (h History) HasRows(ctx context.Context, at mvcc.Timestamp, keys [][]byte) (all bool, _ error) {
	defer h.watch(ctx)()
	err := persist(ctx, func() error {
		return h.viewAt(ctx, at, func(r *reader) error {
			items, err := r.tx.BatchGet(ctx, keys)
			all = err == nil
			for _, item := range items {
				all = all && item.Found
			}
			return err
		})
	})
	return all, err
}
