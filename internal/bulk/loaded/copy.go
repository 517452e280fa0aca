package loaded

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"bulkhead/internal/bulk/lineup"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Brought describes the rows of a copy or an undo.
type Brought struct {
	Origins schema.OriginSet
	// Counts has the rows of each that is no INSERT's, and Inserted spans the others.
	Counts   map[schema.Origin]int64
	Inserted schema.OriginRange
}

// overtaking is how many later ids may have been published before a correction reads its table: see Holding.LastMet.
const overtaking = 1 << 12

// leastConcerned returns the least last origin of a Load that may concern the rows of some.
func leastConcerned(set schema.OriginSet, own schema.OriginSpace) schema.Origin {
	if len(set) == 0 {
		return math.MaxInt64
	}
	// A Load that is Mingled concerns the rows of earlier jobs. It also concerns those of INSERTs and of other clusters, which sort elsewhere.
	first, firstIsOwn := own.JobOf(set[0].First)
	if _, lastIsOwn := own.JobOf(set[len(set)-1].Last); firstIsOwn && lastIsOwn {
		return own.Import(first - min(first, overtaking))
	}
	return 0
}

// hasWhole reports whether the rows are known to be all that a Load's files gave to its table.
// Of one file it is enough that any came, since the others were deleted on purpose.
func (r Brought) hasWhole(load Load) bool {
	count := r.Counts[load.Holding.Origins.First]
	return count > 0 && (load.OneFile || count == load.Rows)
}

// concerns is false for the records of labels.
func (load Load) concerns(origins schema.OriginSet) bool {
	h := load.Holding
	if h.Queried {
		return h.HeirOf == 0 && queried.Overlaps(origins)
	}
	return h.HeirOf == 0 && !h.Origins.First.IsInserted() && h.rows().Overlaps(origins)
}

// Copy is the input of a FROM TABLE.
type Copy struct {
	From *schema.Table
	// At is the timestamp of its rows.
	At   mvcc.Timestamp
	Rows Brought
	// MayReplace is set if the table may be left with no other rows, and so may come to take its source's name.
	MayReplace bool
	// Renumbers is set if its SET may give them other keys than they have.
	Renumbers bool
}

// copiedInPart returns what a copy with a WHERE makes of a Filter. No import is known to keep the same rows.
// The same copy changes it no further, so that copies to and fro add no marks.
func copiedInPart(filter, own uint64) uint64 {
	if own == 0 {
		return filter
	}
	if filter>>32 == 0 {
		filter = own << 32
	}
	return filter&^math.MaxUint32 | own&math.MaxUint32 | 1
}

// EnterCopy records the files of the origins that a copy brings, and says what stands in their way. It may be repeated.
func (l Ledger) EnterCopy(ctx context.Context, a Attempt, in Copy) (verdict Verdict, _ error) {
	space := l.Catalog.Origins()
	origins, from := in.Rows.Origins, leastConcerned(in.Rows.Origins, space)
	// A table that has its source's name already inherits with its first copy, whatever else it has by then.
	isSource := func(s schema.Source) bool { return s.TableIdentity() == in.From.Identity() }
	if lineage := a.Into.Lineage; slices.Contains(lineage.Predecessors, in.From.Identity()) && !slices.ContainsFunc(lineage.Sources, isSource) {
		in.MayReplace = true
	}
	if in.MayReplace = in.MayReplace && !a.DryRun && in.From.ID != l.Table; in.MayReplace {
		from = 0
	}
	err := l.PersistMoving(ctx, func(quiet Ledger, step func()) error {
		j := quiet.newJudge(a)
		j.from = "table " + in.From.Name
		var brought Summary
		var bringsFiles bool
		err := j.enter(ctx, func(add func(stamp, Load) error) error {
			label := copyLabel{Label: a.Job.Label, add: func(load Load) error { return add(a.stamp(), load) }}
			visit := func(load Load) error {
				step()
				isBrought, whole := load.concerns(origins), in.Rows.hasWhole(load)
				if a.ReusesNames {
					load = load.withReusedNames()
				}
				var taken []Load
				if isBrought {
					taken, bringsFiles = append(taken, load.copied(a.Filters[0], whole)), true
					if err := label.cover(load, in.Rows); err != nil {
						return err
					}
				}
				if in.MayReplace && (!isBrought || !whole) && !load.Holding.Undone {
					taken = append(taken, load.inherited(a.Filters[0], in.From))
				}
				for _, load := range taken {
					brought.Former = brought.Former || load.Former
					if err := add(a.stamp(), load); err != nil {
						return err
					}
				}
				return nil
			}
			known, err := quiet.of(in.From.ID).export(ctx, in.At, from, in.MayReplace, visit)
			if len(origins) > 0 || in.MayReplace {
				brought.Gap, brought.Converted = known.copied(origins), known.Converted && brought.Former
			}
			note := schema.Note{Renumbers: in.Renumbers || in.From.Lineage.Renumbered}
			if queried.Overlaps(origins) {
				isKnown := func(d schema.Donor) bool { return known.hasInherited(d) || d.FirstID == a.Into.FirstID() }
				note.Donors = slices.DeleteFunc(slices.Clone(in.From.Lineage.Donors), isKnown)
			}
			if err == nil && !a.DryRun {
				err = l.Catalog.NoteWrite(ctx, a.Into, note)
			}
			if err != nil {
				return err
			}
			return label.finish(in, Moment{Space: space, Job: a.Job.ID, At: in.At})
		})
		if err == nil {
			err = quiet.noteEvent(ctx, a, brought, false)
		}
		if err != nil || a.Reloads && !a.Replaces {
			return err
		}
		if brought.Former { // an import that began before the event seeks no such digests until it has met a rival
			sharers, err := j.sharers(ctx)
			if err != nil {
				return err
			}
			j.verdict.Rivals = append(j.verdict.Rivals, sharers...)
		}
		if bringsFiles && !a.Replaces && a.State.Gap != (Gap{}) {
			j.State.Converted = false // its files' names are not known
			if err := j.doubtUnknown(ctx, []source.Object{aFileOf(in.From)}); err != nil {
				return err
			}
		}
		if len(origins) > 0 {
			j.verdict.Doubts = append(j.verdict.Doubts, sameRows(j.from, origins))
		}
		if !a.KeysNotice && !a.Replaces {
			j.doubtUnrecordedCopies(in)
		}
		verdict, err = j.conclude(ctx)
		return err
	})
	return verdict, err
}

// doubtUnrecordedCopies is for two tables that may have the same rows under other origins. A dump does not say that one
// was copied into the other, nor did releases before 0.7 always.
func (j *judge) doubtUnrecordedCopies(in Copy) {
	doubt := func(added schema.OriginSet, stored schema.Origin, whence string) {
		if in.Rows.Origins.Overlaps(added) {
			what := fmt.Sprintf("%s both have rows from %s", j.from, whence)
			j.verdict.Doubts = append(j.verdict.Doubts, Doubt{Relation: lineup.Relation{Added: added, Stored: schema.Origins(only(stored))}, Cause: unrecordedCopy, What: what})
		}
	}
	if own := j.Into.OldOrigin(); own != 0 && !schema.IsDrawn(int64(own)) {
		doubt(schema.Origins(schema.OriginRange{First: 0, Last: own - 1}, schema.OriginRange{First: own + 1, Last: schema.LeastDrawnIdentity - 1}), own, "before 0.7.0")
	}
	// A staging table that each night's dump creates anew has other rows.
	if own, other := j.Into.RestoredAt, in.From.RestoredAt; own != 0 && other != 0 && time.Duration(own-other).Abs() < schema.DumpSpan {
		doubt(schema.Origins(only(j.Catalog.Origins().Dumped(in.From))), j.Catalog.Origins().Dumped(j.Into), "a dump")
	}
}

func only(o schema.Origin) schema.OriginRange { return schema.OriginRange{First: o, Last: o} }

// copied returns a Load as a copy with some Filter brings it.
func (load Load) copied(filter uint64, whole bool) Load {
	h := &load.Holding
	h.Partial = h.Partial || h.Undone || !whole && filter == 0
	h.Filter, h.Undone = copiedInPart(h.Filter, filter), false
	return load
}

func (load Load) withReusedNames() Load {
	load.Files = slices.Clone(load.Files)
	for i := range load.Files {
		load.Files[i].Reused = load.Files[i].URL != ""
	}
	return load
}

// inherited returns a Load as it counts once a copy has taken the name of its source.
func (load Load) inherited(filter uint64, from *schema.Table) Load {
	h := &load.Holding
	if h.Filter = copiedInPart(h.Filter, filter); h.HeirOf == 0 {
		h.HeirOf = schema.Source{ID: from.ID, Identity: from.Lineage.Identity}.TableIdentity()
	}
	return load
}

// JudgeReturn says what stands in the way of the rows that the undo of a job brings back.
func (l Ledger) JudgeReturn(ctx context.Context, job catalog.Job, undone fence.PastLoad, origins schema.OriginSet) (verdict Verdict, _ error) {
	state, err := l.Open(ctx)
	if err != nil {
		return verdict, err
	}
	from := leastConcerned(origins, l.Catalog.Origins())
	err = l.PersistMoving(ctx, func(quiet Ledger, step func()) error {
		j := quiet.newJudge(Attempt{Job: job, State: state, DryRun: true})
		j.undone, j.undoneAt = undone.Job, undone.Version
		err := j.enter(ctx, func(add func(stamp, Load) error) error {
			return quiet.within(ctx, l.Txns.Begin, func(r *reader) error {
				return r.eachLoad(ctx, from, func(load Load) error {
					if step(); !load.concerns(origins) {
						return nil
					}
					return add(stamp{}, load)
				})
			})
		})
		if err == nil {
			err = j.doubtFormerRepeats(ctx, undone.Version, origins)
		}
		if err != nil {
			return err
		}
		j.verdict.Doubts = append(j.verdict.Doubts, sameRows("", origins))
		if _, suspect := state.reopenedBy(undone.Job, undone.Version); suspect != 0 {
			since := schema.OriginRange{First: l.Catalog.Origins().Import(suspect), Last: schema.Inserted().First - 1}
			relation := lineup.Relation{Added: origins.Within(schema.Inserted()), Stored: schema.Origins(since)}
			j.verdict.Doubts = append(j.verdict.Doubts, Doubt{Relation: relation, Cause: copied})
		}
		verdict, err = j.conclude(ctx)
		return err
	})
	return verdict, err
}
