package loaded

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
)

// Attempt is what Judge must know of the job that wants to load an input.
type Attempt struct {
	// GivesKeys is set if the rows' primary keys follow from the input and its Reading alone.
	GivesKeys bool
	// KeysNotice is set if some unique key takes all of its values from the input. Any writer may change such values,
	// so that counts only for a file of which the history knows nothing.
	KeysNotice bool
	// SkipsLoaded is the option skip_loaded, and ResolvesDuplicates the option on_duplicate.
	SkipsLoaded, ResolvesDuplicates bool
	// HasRows reads a file until it finds a row that the job could add. Files without rows are often alike, and do no harm.
	// Unless rows have moved, it may pass over those whose keys the table has.
	HasRows func(_ context.Context, _ source.Object, moved bool) (bool, error)
	// OnlyReplaces is set if every row takes the place of one with its primary key.
	OnlyReplaces bool
	// Replaced counts the stored rows whose place one takes.
	Replaced int64
}

// keysRefuse reports whether the keys alone can be trusted with a file of which the history knows nothing.
// Under skip_loaded with on_duplicate they refuse nothing, and an old file would undo the writes since.
func (a Attempt) keysRefuse() bool {
	return a.OnlyReplaces || a.KeysNotice && (!a.SkipsLoaded || !a.ResolvesDuplicates)
}

// Judge refuses an input that could add rows which the table has from an earlier load. An input that was
// loaded before passes only on proof, for each of those loads, that no row can be stored twice:
//
//   - the table is empty; or
//   - no row has got another primary key since, and the load's range of primary keys is now empty; or
//   - no row has got another primary key since, and the input gives the same ones again, so any that remain will collide.
//
// A file that a Gap in the history may hide has no such proof, unless the keys would notice it.
func (h History) Judge(ctx context.Context, found Found, attempt Attempt) error {
	// The usual case needs no call: the input is new, and the keys would have refused any row that the table has.
	if found.IsEmpty() || found.IsNew() && attempt.keysRefuse() {
		return nil
	}
	return h.view(ctx, func(r *reader) error {
		j := newJudge(r, found, attempt)
		if found.From != nil {
			return h.unlessAllReplaced(ctx, j, j.judgeCopy(ctx))
		}
		if err := j.judgeFiles(ctx); err != nil {
			return err
		}
		return j.judgeLake(ctx)
	})
}

// unlessAllReplaced lifts the refusal of a copy that leaves none of the table's rows.
func (h History) unlessAllReplaced(ctx context.Context, j *judge, refusal error) error {
	if !fault.Is(refusal, fault.BadInput) || j.Replaced == 0 {
		return refusal
	}
	stored, err := h.Txns.CountRows(ctx, j.id, j.tx.Snapshot(j.table))
	if err != nil || stored == j.Replaced {
		return err
	}
	return refusal
}

type judge struct {
	*reader
	Found
	Attempt
	// verdicts has what isHarmless has said, and rowless the bytes in which HasRows found no row.
	verdicts map[mark]bool
	rowless  map[Digest]bool
	// moved and recopied have what hasMoved and wasRecopied have said, by job.
	moved, recopied map[uint64]bool
	// movedEarlier is set once collides has met rows that had moved before they came into the table.
	movedEarlier bool
	// occupied is nil until the table has been asked for a row.
	occupied *bool
}

func newJudge(r *reader, found Found, attempt Attempt) *judge {
	return &judge{
		reader: r, Found: found, Attempt: attempt,
		verdicts: map[mark]bool{}, rowless: map[Digest]bool{}, moved: map[uint64]bool{}, recopied: map[uint64]bool{},
	}
}

func (j *judge) judgeCopy(ctx context.Context) error {
	job, err := j.firstAtRisk(ctx, j.Found.marks[0])
	if err != nil {
		return err
	} else if job == 0 {
		return j.judgeCopiedFiles(ctx)
	}
	return fault.New(fault.BadInput, "job %d already copied table %s, or loaded one of its files, into %s, and %s: "+
		"add the option reload if its rows were deleted or are wanted twice", job, j.From.Name, j.table.Name, j.risk())
}

// judgeCopiedFiles is for a table that does not know its own.
func (j *judge) judgeCopiedFiles(ctx context.Context) error {
	gap, err := j.gap(ctx)
	if err != nil || !j.bringsFiles {
		return err
	}
	files := source.Object{URL: "a file of table " + j.From.Name, Modified: math.MaxInt64}
	if unknown, err := j.isUnknown(ctx, files, gap); err != nil || !unknown {
		return err
	}
	return j.predatesHistory(files, gap)
}

// judgeLake is for the rows that a lake has moved to new files.
func (j *judge) judgeLake(ctx context.Context) error {
	job, err := j.firstAtRisk(ctx, j.ofLake)
	if err != nil || job == 0 {
		return err
	}
	return fault.New(fault.BadInput, "job %d already loaded the table at %s into %s, and %s: "+
		"load it with replace_where, or add the option reload if its rows are new or are wanted twice", job, j.Lake, j.table.Name, j.risk())
}

func (j *judge) judgeFiles(ctx context.Context) error {
	gap, err := j.gap(ctx)
	if err != nil {
		return err
	}
	// Two names of one file have the same stamp and bytes.
	names := map[source.Object]string{}
	for i, file := range j.Files {
		if file.Size == 0 {
			continue
		}
		var refusal func(context.Context) error
		job, err := j.firstAtRisk(ctx, j.Found.marks[i])
		if err != nil {
			return err
		}
		lookalike, err := j.lookalikeAtRisk(ctx, i)
		if err != nil {
			return err
		}
		unknown, err := j.isUnknown(ctx, file, gap)
		if err != nil {
			return err
		}
		inode := source.Object{Stamp: file.Stamp, Sum: file.Sum}
		switch {
		case job != 0:
			refusal = func(ctx context.Context) error { return j.loadedBefore(ctx, file, job) }
		case lookalike != 0:
			refusal = func(context.Context) error { return j.loadedLookalike(file, lookalike) }
		case unknown:
			refusal = func(context.Context) error { return j.predatesHistory(file, gap) }
		case names[inode] != "":
			refusal = func(context.Context) error { return j.listedTwice(names[inode], file.URL) }
		default:
			if file.Stamp != 0 && !j.KeysNotice {
				names[inode] = file.URL
			}
			continue
		}
		if hasRows, err := j.fileHasRows(ctx, file); err != nil {
			return err
		} else if hasRows {
			return refusal(ctx)
		}
	}
	return nil
}

// firstAtRisk returns a job among the marks whose rows could be stored twice, or 0.
func (j *judge) firstAtRisk(ctx context.Context, marks []mark) (job uint64, err error) {
	for _, m := range marks {
		harmless, known := j.verdicts[m]
		if !known {
			harmless, err = j.isHarmless(ctx, m)
			j.verdicts[m] = harmless
		}
		if err != nil || !harmless {
			return cmp.Or(m.Origin, m.Job), err
		}
	}
	return 0, nil
}

// lookalikeAtRisk is firstAtRisk for the files that may have had the bytes of file i.
func (j *judge) lookalikeAtRisk(ctx context.Context, i int) (job uint64, err error) {
	if j.alike == nil {
		return 0, nil
	}
	var marks []mark
	for _, m := range j.alike[i] {
		// Even under skip_loaded the primary key may decide, since this may be a corrected file.
		if collides, err := j.collides(ctx, m); err != nil {
			return 0, err
		} else if !collides {
			marks = append(marks, m)
		}
	}
	return j.firstAtRisk(ctx, marks)
}

// collides reports whether each row that is left of a load has the primary key that the input would give it again.
func (j *judge) collides(ctx context.Context, m mark) (bool, error) {
	moved, err := j.hasMoved(ctx, m)
	if err != nil || j.renumbered {
		return false, err
	}
	if m.Moved {
		j.movedEarlier = true
		return false, nil
	}
	if moved && j.OnlyReplaces { // that rows were Copied must not stop a repair
		moved, err = j.hasNote(ctx, Moved, j.records[m.Job].Version)
	}
	if !moved && err == nil && (!j.OnlyReplaces || !j.table.MayGenerateKey()) {
		moved, err = j.wasRecopied(ctx, m)
	}
	return !moved && (j.OnlyReplaces || j.GivesKeys && j.readingOf(m) != 0 && j.readingOf(m) == j.Reading), err
}

func (j *judge) hasMoved(ctx context.Context, m mark) (moved bool, err error) {
	moved, known := j.moved[m.Job]
	if known {
		return moved, nil
	}
	if err := j.readRecords(ctx, []mark{m}); err != nil {
		return true, err
	}
	j.moved[m.Job], err = j.hasAnyNote(ctx, j.records[m.Job].Version, Moved, Copied)
	return j.moved[m.Job], err
}

func (j *judge) wasRecopied(ctx context.Context, m mark) (_ bool, err error) {
	if j.From != nil && !slices.Contains(j.ofFiles, m) {
		return false, nil
	}
	if _, known := j.recopied[m.Job]; !known {
		j.recopied[m.Job], err = j.hasNote(ctx, recopied, j.records[m.Job].Version)
	}
	return j.recopied[m.Job], err
}

// isHarmless looks for one of the proofs that Judge lists, the cheapest first.
func (j *judge) isHarmless(ctx context.Context, m mark) (bool, error) {
	if err := j.readRecords(ctx, []mark{m}); err != nil {
		return false, err
	}
	load := j.records[m.Job]
	if load.spans(m) && load.NoRows {
		return true, nil
	}
	if j.SkipsLoaded { // it must neither bring deleted rows back nor undo later writes
		return false, nil
	}
	if collides, err := j.collides(ctx, m); collides || err != nil {
		return err == nil, err
	}
	keys, err := j.loadedKeys(ctx, m)
	if err != nil {
		return false, err
	}
	if recopied, err := j.wasRecopied(ctx, m); err != nil {
		return false, err
	} else if keys != nil && !recopied && !j.moved[m.Job] {
		remain, err := j.hasRows(ctx, *keys)
		return !remain, err
	}
	occupied, err := j.isOccupied(ctx)
	return !occupied, err
}

// isUnknown reports whether a file may be in the table although the history cannot say so.
func (j *judge) isUnknown(ctx context.Context, file source.Object, gap Gap) (bool, error) {
	if !gap.hides(file.Modified) && j.touched[file.URL] == 0 || j.keysRefuse() {
		return false, nil
	}
	return j.isOccupied(ctx)
}

func (j *judge) isOccupied(ctx context.Context) (bool, error) {
	if j.occupied == nil {
		occupied, err := j.hasRows(ctx)
		if err != nil {
			return false, err
		}
		j.occupied = &occupied
	}
	return *j.occupied, nil
}

func (j *judge) fileHasRows(ctx context.Context, file source.Object) (bool, error) {
	if j.rowless[j.byBytes(file)] {
		return false, nil
	}
	hasRows, err := j.HasRows(ctx, file, j.movedEarlier || slices.Contains(slices.Collect(maps.Values(j.moved)), true))
	j.rowless[j.byBytes(file)] = !hasRows
	return hasRows, err
}

func (j *judge) risk() string {
	if j.KeysNotice && !j.GivesKeys {
		return "the stored rows may have got other values in their unique keys"
	} else if j.KeysNotice {
		return "the rows may get other keys than those that are stored"
	}
	return "no key of the table would notice the rows a second time"
}

func (j *judge) loadedBefore(ctx context.Context, file source.Object, job uint64) error {
	named, err := j.reader.marks(ctx, append(formerDigests(file, j.Listing), byName(file)...))
	if err != nil {
		return err
	}
	again, others := 0, ""
	for _, marks := range j.Found.marks {
		again += min(len(marks), 1)
	}
	if again > 1 {
		others = fmt.Sprintf(" (%d of the %d files were loaded before)", again, len(j.Files))
	}
	switch sameName := j.counting(slices.Concat(named...)); {
	case slices.ContainsFunc(sameName, j.isLost):
		return fault.New(fault.BadInput, "job %d loaded %s into %s%s, but some of its rows may have been lost or undone since, or never copied: "+
			"load it again with replace_where, or delete the rows that are left and add the option reload, "+
			"or import it with mark_loaded if they were meant to go", job, file.URL, j.table.Name, others)
	case len(sameName) > 0 && !slices.ContainsFunc(sameName, j.isCoveredBy):
		return fault.New(fault.BadInput, "job %d already loaded %s into %s under another WHERE%s, so the table may have some of its rows: %s",
			job, file.URL, j.table.Name, others, remedies)
	case len(sameName) > 0:
		return fault.New(fault.BadInput, "job %d already loaded %s into %s%s, and %s: add the option skip_loaded "+
			"to leave such files out, or reload if their rows were deleted or are wanted twice",
			job, file.URL, j.table.Name, others, j.risk())
	}
	return fault.New(fault.BadInput, "job %d already loaded the bytes of %s into %s under another name%s, and %s: %s",
		job, file.URL, j.table.Name, others, j.risk(), remedies)
}

const (
	remedies     = "import such files with the option reload to add their rows, or with mark_loaded if the table has them"
	declareFirst = "first import all the files that it holds with the option mark_loaded, or add the option reload to load this one anyway"
)

func (j *judge) loadedLookalike(file source.Object, job uint64) error {
	return fault.New(fault.BadInput, "job %d already loaded a file with the size and the first bytes of %s into %s. "+
		"It may be the same file with another ETag, and %s: %s", job, file.URL, j.table.Name, j.risk(), remedies)
}

func (j *judge) predatesHistory(file source.Object, gap Gap) error {
	if job := j.touched[file.URL]; job != 0 {
		return fault.New(fault.BadInput, "table %s may already hold %s, since job %d is from before 0.6.0 and recorded no file's bytes: %s",
			j.table.Name, file.URL, job, declareFirst)
	}
	until, remedy := time.Unix(0, gap.UnknownUntil).UTC().Format(time.DateTime), remedies
	if !gap.Declared {
		remedy = declareFirst
	}
	return fault.New(fault.BadInput, "table %s does not know which files it loaded before %s UTC, as after a restore, "+
		"and may already hold %s: %s", j.table.Name, until, file.URL, remedy)
}

func (j *judge) listedTwice(first, second string) error {
	return fault.New(fault.BadInput, "%s and %s are the same file, and %s: "+
		"leave one out of the pattern, or add the option reload if its rows are wanted twice", first, second, j.risk())
}
