package loaded

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// The catalog knows a table's recent labels. The ledger has the older ones and those that it inherits, and says what a label still vouches for.

func byLabel(label string) Digest { return namelessDigest("label "+label, 0) }

func standing(marks []mark) []mark {
	return slices.DeleteFunc(marks, func(m mark) bool { return m.Holding.Undone })
}

// CheckLabel refuses a label that the catalog has let go of, or that is of a table whose place this one has taken.
func (l Ledger) CheckLabel(ctx context.Context, label string) error {
	refusals, err := l.checkLabels(ctx, []string{label})
	return cmp.Or(err, refusals[0])
}

// checkLabels is CheckLabel for several, of which some may be empty.
func (l Ledger) checkLabels(ctx context.Context, labels []string) (refusals []error, _ error) {
	marks, err := l.lookUp(ctx, len(labels), func(i int) []Digest {
		if labels[i] == "" {
			return nil
		}
		return []Digest{byLabel(labels[i])}
	})
	refusals = make([]error, len(labels))
	for i := range marks {
		if found := standing(marks[i]); len(found) > 0 && found[0].By.Job == 0 {
			refusals[i] = fence.TooOldToAttach(found[0].Holding.Since.Job, labels[i])
		} else if len(found) > 0 {
			refusals[i] = fault.New(fault.BadInput, "job %d has already loaded label '%s', into a table that job %d copied into this one",
				found[0].Holding.Since.Job, labels[i], found[0].By.Job)
		}
	}
	return refusals, err
}

// CheckAttach refuses the label of a job that has left out files or rows for the sake of a load that may be undone.
func (s State) CheckAttach(job catalog.Job) error {
	if job.Progress.SkippedFiles+job.Progress.DuplicateRows == 0 {
		return nil
	}
	for _, u := range s.undos {
		if (u.Job < job.ID || u.Version < job.Version) && job.ID < u.By {
			return fault.New(fault.BadInput, "job %d loaded label '%s', but what it left out may have been undone with job %d: "+
				"load its files under another label", job.ID, job.Label, u.Job)
		}
	}
	return nil
}

// UndosAt returns what CheckAttach needs of the State at a timestamp.
func (l Ledger) UndosAt(ctx context.Context, at mvcc.Timestamp) (state State, _ error) {
	err := l.persist(ctx, func() error {
		return l.viewAt(ctx, at, func(r *reader) error {
			if err := r.readState(ctx); err != nil {
				return err
			}
			if state = r.state; !state.unconverted {
				return nil
			}
			former, err := l.readFormer(ctx, r)
			state.undos = former.undos()
			return err
		})
	})
	return state, err
}

// Labelled is a statement whose label has led to an earlier job.
type Labelled struct {
	Job catalog.Job
	// State and Filters are as in an Attempt.
	State   State
	Filters []uint64
	// Sent is a time by which any file that the statement lists seems to be one that the job has listed. That counts only beside a Gap.
	Sent time.Time
}

// vouches reports whether the table has had the rows that the statement would take of a mark's file. Beside the job's own
// files, those are the ones that skip_loaded would leave out, now or when the job ran.
func (in Labelled) vouches(m mark) bool {
	return in.isOwn(m) || m.Holding.covers(in.Filters) || m.Holding.covers([]uint64{in.Job.Progress.Filter})
}

func (in Labelled) isOwn(m mark) bool {
	return !m.Holding.Undone && (m.By.Job == in.Job.ID || m.Holding.Since.Job == in.Job.ID)
}

// NeverLoaded returns the files for which no load under their names and versions vouches.
func (l Ledger) NeverLoaded(ctx context.Context, in Labelled, files []source.Object) (never []source.Object, _ error) {
	marks, err := l.lookUp(ctx, len(files)+1, func(i int) []Digest {
		if i == len(files) {
			return []Digest{byListingOf(in.Job.ID)}
		}
		digests := in.State.byName(files[i], "")
		for _, d := range slices.Clone(digests) {
			if in.State.Former {
				digests = append(digests, byFruitlessRead(d))
			}
		}
		return digests
	})
	if err != nil || len(marks[len(files)]) > 0 {
		return nil, err
	}
	anyCrowded := false
	for i, file := range files {
		wasTaken := file.Modified != 0 && file.Modified <= min(in.Sent.UnixNano(), in.State.UnknownUntil)
		if !wasTaken && !slices.ContainsFunc(marks[i], in.vouches) {
			never, anyCrowded = append(never, file), anyCrowded || len(marks[i]) >= maxMarks
		}
	}
	if !anyCrowded {
		return never, nil
	}
	own, err := l.versionsLoadedBy(ctx, in.Job.ID)
	return slices.DeleteFunc(never, func(o source.Object) bool { return own[byVersion(o)] }), err
}

// versionsLoadedBy is for files that so many jobs have read, as in a lake, that the marks of the first have been joined.
func (l Ledger) versionsLoadedBy(ctx context.Context, job uint64) (map[Digest]bool, error) {
	versions, origins := map[Digest]bool{}, l.Catalog.Origins().Import(job).WithFiles()
	return versions, l.view(ctx, func(r *reader) error {
		in := r.spreadRangeOf(kindLoad, bigEndian(uint64(origins.First)))
		in.Spans[0].Hi = append([]byte{kindLoad}, bigEndian(uint64(origins.Last+1))...)
		return scan(ctx, r, in, func(_ []byte, stored storedLoad) error {
			for _, file := range stored.Load.Files {
				versions[file.Version] = file.Version != Digest{}
			}
			return nil
		})
	})
}

// HasHad reports whether a load of a file's content under its name vouches for it, and whether the job has read it under
// any, or may have skipped it.
func (l Ledger) HasHad(ctx context.Context, in Labelled, read Read) (byName, byJob bool, _ error) {
	file := read.file()
	digests := [][]Digest{slices.Concat(file.namedContent(), formerByBytes(read.Object, read.FormerValues)), in.State.byName(read.Object, "")}
	marks, err := l.lookUp(ctx, len(digests), func(i int) []Digest { return digests[i] })
	byName = slices.ContainsFunc(marks[1], in.vouches)
	for _, m := range marks[0] {
		byName = byName || m.Name == file.nameHash() && in.vouches(m)
		byJob = byJob || in.isOwn(m) || in.Job.Progress.SkippedFiles > 0 && in.vouches(m)
	}
	return byName, byJob, err
}

// Identity is the same for two files that would give the same rows.
func (r Read) Identity() Digest { return r.file().identity() }

// copyLabel records what a copy has brought under its label. With no label it does nothing.
type copyLabel struct {
	Label string
	add   func(Load) error
	files []File
}

func (c *copyLabel) digest(what ...any) Digest {
	return digestOf(fmt.Sprintln("copied under", c.Label, what), 0)
}

// The Filter tells apart the parts of one input that a staging table has had.
func (c *copyLabel) byFile(load Load, file File) Digest {
	return c.digest(file.identity(), load.Holding.Filter)
}
func (c *copyLabel) byOrigin(load Load) Digest {
	return c.digest(load.Holding.Origins, load.Holding.Filter)
}

// cover takes a Load of the source. If only some of its rows came, nothing says of which files, and only their number is kept.
func (c *copyLabel) cover(load Load, rows Brought) error {
	if c.Label == "" {
		return nil
	}
	c.files = append(c.files, File{Aliases: []Digest{c.byOrigin(load)}, Size: rows.Counts[load.Holding.Origins.First]})
	if rows.hasWhole(load) || load.Holding.Origins.First != load.Holding.Origins.Last {
		for _, file := range load.Files {
			c.files = append(c.files, File{Aliases: []Digest{c.byFile(load, file)}})
		}
	}
	if len(c.files) < filesInALoad {
		return nil
	}
	return c.flush()
}

func (c *copyLabel) flush() error {
	files := c.files
	c.files = nil
	return c.add(Load{Files: files})
}

func (c *copyLabel) finish(in Copy, at Moment) error {
	if c.Label == "" {
		return nil
	}
	if err := c.flush(); err != nil {
		return err
	}
	return c.add(Load{Holding: Holding{Origins: in.Rows.Inserted, Since: at}, Files: []File{{Aliases: []Digest{c.digest(), c.digest(in.From.ID)}}}})
}

// Picker scans a copy's source at a timestamp, and describes the rows that its WHERE picks.
// It also reports whether one of them has an origin in a set.
type Picker func(ctx context.Context, at mvcc.Timestamp, sought schema.OriginSet) (_ Brought, found bool, _ error)

// CheckCopyAttach refuses the label of a copy whose WHERE now picks a row of a file that it did not bring, or only rows
// that were inserted since. Any other write is one that the copy may have missed anyway.
func (l Ledger) CheckCopyAttach(ctx context.Context, job catalog.Job, from *schema.Table, pick Picker) error {
	if from.ID == l.Table {
		return nil
	}
	label := copyLabel{Label: job.Label}
	marks, err := l.lookUp(ctx, 2, func(i int) []Digest { return [][]Digest{{label.digest()}, {label.digest(from.ID)}}[i] })
	if err != nil {
		return err
	}
	own, sameSource := standing(marks[0]), standing(marks[1])
	if len(sameSource) > 0 && sameSource[0].Holding.Since.Space == l.Catalog.Origins() {
		then := sameSource[0].Holding.Since.At
		if changed, err := l.Txns.ChangedSince(ctx, from.ID, mvcc.Snapshot{At: then, LastLoad: then}); !changed || err != nil {
			return err
		}
	}
	var inserted schema.OriginSet
	if len(own) > 0 {
		h := own[0].Holding
		inserted = h.Since.Space.Until(h.Since.Job, h.Since.At).Within(h.Origins)
	}
	// A dump that came after the copy may have given its rows the same origin as one before, so that proves nothing.
	if from.RestoredAt != 0 && job.Created.Sub(time.Unix(0, from.RestoredAt)) < schema.DumpSpan {
		dumped, all := l.Catalog.Origins().Dumped(from), schema.Inserted()
		before, after := schema.OriginRange{First: all.First, Last: dumped - 1}, schema.OriginRange{First: dumped + 1, Last: all.Last}
		inserted = slices.Concat(inserted.Within(before), inserted.Within(after))
	}
	at, _, err := l.Catalog.Now(ctx)
	if err != nil {
		return err
	}
	release, err := l.Catalog.Pin(ctx, at, from.ID)
	if err != nil {
		return err
	}
	defer release()
	rows, keepsInserted, err := pick(ctx, at, inserted)
	if err != nil {
		return err
	}
	covered := len(rows.Counts) > 0 || keepsInserted || rows.Inserted == schema.OriginRange{}
	if covered && len(own) == 0 && rows.Counts[from.OldOrigin()] > 0 {
		if covered, err = l.sourceKeptItsRows(ctx, job, from.ID); err != nil {
			return err
		}
	}
	if covered {
		covered, err = l.labelCovers(ctx, label, len(own) == 0, l.of(from.ID), at, rows)
	}
	if covered || err != nil {
		return err
	}
	return fault.New(fault.BadInput, "job %d loaded label '%s', but table %s has been given other rows since: copy those under another label",
		job.ID, job.Label, from.Name)
}

// labelCovers reports whether a copy has brought the files of some rows. An earlier release did not record that, so
// for its labels it is enough that the table has had them.
func (l Ledger) labelCovers(ctx context.Context, label copyLabel, isFormer bool, source Ledger, at mvcc.Timestamp, rows Brought) (bool, error) {
	origins := rows.Origins.Within(schema.OriginRange{First: 1, Last: schema.Inserted().First - 1})
	from := leastConcerned(origins, l.Catalog.Origins())
	var loads []Load
	err := l.persist(ctx, func() error {
		loads = nil
		_, err := source.export(ctx, at, from, false, func(load Load) error {
			if load.Holding.HeirOf == 0 && schema.Origins(load.Holding.Origins).Overlaps(origins) {
				loads = append(loads, load)
			}
			return nil
		})
		return err
	})
	if err != nil {
		return false, err
	}
	byOrigin, err := l.lookUp(ctx, len(loads), func(i int) []Digest { return []Digest{label.byOrigin(loads[i])} })
	if err != nil {
		return false, err
	}
	var files [][]Digest
	for i, load := range loads {
		hasAll := func(m mark) bool { return rows.Counts[load.Holding.Origins.First] <= m.Size }
		if slices.ContainsFunc(standing(byOrigin[i]), hasAll) {
			continue
		}
		for _, file := range load.Files {
			if !isFormer {
				files = append(files, []Digest{label.byFile(load, file)})
			} else if len(file.Same) > 0 {
				files = append(files, slices.Concat([]Digest{file.Version}, file.Same, file.Former))
			}
		}
	}
	marks, err := l.lookUp(ctx, len(files), func(i int) []Digest { return files[i] })
	return !slices.ContainsFunc(marks, func(marks []mark) bool { return len(standing(marks)) == 0 }), err
}
