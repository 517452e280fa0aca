package loaded

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"bulkhead/internal/bulk/lineup"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
)

// Attempt is what the ledger must know of a job that wants to add rows.
type Attempt struct {
	Job  catalog.Job
	Into *schema.Table
	// State is as Open gave it. Occupied says whether the table then had rows, and is needed only beside a Gap.
	State    State
	Occupied bool
	// Filters has the job's, and then any other that an earlier release gave to the same WHERE.
	Filters []uint64
	// KeysNotice is set if some unique key takes all of its values from the input. Any writer may change such values,
	// so that counts only for a file of which the ledger knows nothing.
	KeysNotice bool
	// These are its options. Reloads is also set by those that imply it.
	DryRun, Reloads, AllowsTwins, Declares, SkipsLoaded, ResolvesDuplicates, ReusesNames bool
	// Replaces is set for an input that Reloads only by replace_where. That spares later imports' rows, so it must not repeat those.
	Replaces bool
	// Once, beside SkipsLoaded, also refuses a file whose load was undone.
	Once bool
}

func (a Attempt) stamp() stamp { return stamp{Job: a.Job.ID, Epoch: a.Job.Epoch} }

// Files is the input of an import.
type Files struct {
	// Reads may be gone through several times. All of them at once would take too much memory.
	Reads iter.Seq[Read] `cbor:"-"`
	Count int
	// Since is when the job was planned. Origin is the job's own.
	Since  Moment
	Origin schema.Origin
	// Rows counts those that the tasks made, by origin.
	Rows map[schema.Origin]int64
	// Reading is that of the rows with the job's origin, and FileReading that of those with their file's.
	Reading, FileReading uint64
	// FormerReading and Shape are as in a Load.
	FormerReading, Shape uint64
	// Exported is set if they are the parts of an EXPORT.
	Exported bool
	// Listing is as in Listed.
	Listing string
	// LakeFolder is set if they are the files of a table in a lake. LakeID may be too.
	LakeFolder, LakeID string
}

// eachLoad sorts the files by the origins of their rows. One that gives only some of its keys has rows under two.
func (in Files) eachLoad(a Attempt, visit func(Load) error) (err error) {
	holding := func(origins schema.OriginRange, reading uint64) Holding {
		return Holding{Origins: origins, Since: in.Since, Reading: reading, Filter: a.Filters[0]}
	}
	rowless := Load{Holding: Holding{Filter: a.Filters[0]}}
	shared := Load{Holding: holding(only(in.Origin), in.Reading), Rows: in.Rows[in.Origin]}
	add := func(load *Load, file File) {
		if len(load.Files) == filesInALoad {
			err, load.Files = cmp.Or(err, visit(*load)), nil
		}
		load.Files = append(load.Files, file)
	}
	sharing, anyApart := 0, false
	for read := range in.Reads {
		file, own := read.file(), in.Origin.File(read.Number)
		// A lake has a mark of its own, and standard input has no name.
		file.Reused = a.ReusesNames || in.LakeFolder != "" || file.URL == source.LocalScheme+source.StandardInput
		if a.State.Former && read.Rows > 0 {
			file.Former = append(file.Former, a.State.byName(read.Object, in.Listing)[1:]...)
		}
		apart := in.Rows[own]
		if apart > 0 {
			anyApart, err = true, visit(Load{Holding: holding(only(own), in.FileReading), Files: []File{file}, OneFile: true})
		}
		if apart < read.Rows && (shared.Rows > 0 || a.Declares) {
			sharing++
			add(&shared, file)
		} else if apart == 0 {
			add(&rowless, file)
		}
		if err != nil {
			return err
		}
	}
	shared.OneFile = sharing == 1
	if in.LakeFolder != "" && (anyApart || sharing > 0) {
		reading := in.Reading
		if anyApart {
			reading = in.FileReading
		}
		err = visit(Load{Holding: holding(in.Origin.WithFiles(), reading), Files: []File{lakeFile(in.LakeID, in.LakeFolder)}})
	}
	return cmp.Or(err, visit(shared), visit(rowless))
}

// EnterFiles records an import's files, and says what stands in their way. It may be repeated.
func (l Ledger) EnterFiles(ctx context.Context, a Attempt, in Files) (Verdict, error) {
	j := l.newJudge(a)
	// Files with given keys collide if they are alike, and a lake's log knows best what its files are.
	var twins twinSearch
	if !a.AllowsTwins && in.FileReading == 0 && in.LakeFolder == "" {
		twins = twinSearch{seen: map[Digest]twin{}, exported: in.Exported}
	}
	err := j.enter(ctx, func(add func(stamp, Load) error) error {
		return in.eachLoad(a, func(load Load) (err error) {
			if twins.add(load); load.Holding.Reading != 0 && in.FormerReading != in.Reading {
				load.FormerReading = in.FormerReading
			}
			if load.Holding.Origins != (schema.OriginRange{}) {
				load.Shape = in.Shape
			}
			loads := []Load{load}
			if a.Declares {
				loads, err = l.sparingKnown(ctx, loads)
			}
			for i := 0; i < len(loads) && err == nil; i++ {
				err = add(a.stamp(), loads[i])
			}
			return err
		})
	})
	if j.verdict.Files, j.verdict.Refusal = in.Count, twins.refusal; err == nil {
		err = j.doubtUnknown(ctx, in.withRows(a))
	}
	if err == nil {
		// Rows that it adds beside any of a query would refuse it. So once it is published, the table has none.
		a.Occupied = a.Occupied && (!j.seeksQueries || len(in.Rows) == 0)
		err = l.noteEvent(ctx, a, Summary{}, in.predates(a))
	}
	if err != nil || a.Reloads {
		return j.verdict, err
	}
	return j.conclude(ctx)
}

// withRows lists none unless the table's records may hide a file.
func (in Files) withRows(a Attempt) (files []source.Object) {
	if !a.Occupied || a.Reloads {
		return nil
	}
	for read := range in.Reads {
		if read.Rows > 0 {
			files = append(files, read.Object)
		}
	}
	return files
}

// predates reports whether a file may be one of those whose rows an undo could bring back into an ended Gap.
func (in Files) predates(a Attempt) bool {
	until := a.State.Watched
	if !a.Occupied {
		until = max(until, a.State.UnknownUntil)
	}
	if until == 0 || a.KeysNotice || a.AllowsTwins {
		return false
	}
	for read := range in.Reads {
		if read.Rows > 0 && read.Object.Modified != 0 && read.Object.Modified <= until {
			return true
		}
	}
	return false
}

// sparingKnown is for mark_loaded. A file may be any older row's, unless the ledger knows whose it is, as after a rename.
func (l Ledger) sparingKnown(ctx context.Context, loads []Load) (spared []Load, _ error) {
	for _, load := range loads {
		marks, err := l.lookUp(ctx, len(load.Files), func(i int) []Digest { return load.Files[i].Same })
		if err != nil {
			return nil, err
		}
		known, files := Load{Holding: Holding{Since: load.Holding.Since, Filter: load.Holding.Filter}}, load.Files
		load.Files = nil
		for i, file := range files {
			if slices.ContainsFunc(standing(marks[i]), func(m mark) bool { return m.Holding.Origins != schema.OriginRange{} }) {
				known.Files = append(known.Files, file)
			} else {
				load.Files = append(load.Files, file)
			}
		}
		spared = append(spared, load, known)
	}
	return spared, nil
}

// noteEvent is for the few jobs that change a ledger's State. Brought is the Summary of a copy's source.
func (l Ledger) noteEvent(ctx context.Context, a Attempt, brought Summary, predates bool) error {
	hasGap := a.State.Gap != Gap{}
	e := event{Job: a.Job.ID, Summary: brought, Declares: a.Declares && (hasGap || a.State.Converted), FoundEmpty: hasGap && !a.Occupied}
	isKnown := brought.Gap == Gap{} || !e.FoundEmpty && a.State.join(brought.Gap) == a.State.Gap
	isKnown = isKnown && (a.State.Former || !brought.Former) && (a.State.Converted || !brought.Converted)
	if a.DryRun || isKnown && !e.Declares && !e.FoundEmpty && !predates {
		return nil
	}
	return l.update(ctx, func(r *reader) error {
		if e.Predates = predates; e.FoundEmpty {
			e.At = r.tx.ReadAt()
		}
		return r.putEvent(e)
	})
}

// doubtUnknown is for files that may be in the table although its ledger cannot say so.
func (j *judge) doubtUnknown(ctx context.Context, files []source.Object) error {
	// Under skip_loaded with on_duplicate the keys refuse nothing, and an old file would undo the writes since. Nor do they
	// notice a night that had expired before its table was rebuilt. A pipeline remembers those itself.
	gap := j.State.Gap
	if seeksOld := j.ResolvesDuplicates || gap.OnlyQueries && !j.Once; !j.Occupied || j.KeysNotice && (!j.SkipsLoaded || !seeksOld) {
		return nil
	}
	// Such an upsert may replace all the rows of queries, and so leave none to show the doubt.
	if i := slices.IndexFunc(files, func(o source.Object) bool { return gap.hides(o.Modified) }); i >= 0 && (!gap.OnlyQueries || j.SkipsLoaded && j.ResolvesDuplicates) {
		j.verdict.Unknown = predatesLedger(j.Into, files[i].URL, gap)
		return nil
	} else if i >= 0 {
		imported := schema.Origins(schema.OriginRange{First: 1, Last: schema.Inserted().First - 1})
		relation := lineup.Relation{Added: imported, Stored: queried}
		doubt := Doubt{Relation: relation, Cause: predecessors, What: predatesLedger(j.Into, files[i].URL, gap)}
		j.verdict.Doubts, j.seeksQueries = append(j.verdict.Doubts, doubt), true
	}
	if !j.State.Converted {
		return nil
	}
	return j.doubtTouched(ctx, slices.DeleteFunc(files, func(o source.Object) bool { return j.known[o.URL] }))
}

// aFileOf stands for those of a copy's source, whose times are not known.
func aFileOf(t *schema.Table) source.Object {
	return source.Object{URL: "a file of table " + t.Name, Modified: math.MaxInt64}
}
