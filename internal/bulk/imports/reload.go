package imports

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/lake"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

// Package loaded decides whether an input is already in a table. This file only asks it at the right moments.

// historyFor also returns the recipe's Filter.
func (c *importing) historyFor(recipe *plan.Recipe) (history loaded.History, filter uint64, _ error) {
	history = c.HistoryOf(recipe.Table.ID)
	former, err := recipe.FormerFilter()
	if err == nil {
		filter, err = recipe.Filter()
	}
	history.Equals = map[uint64]uint64{former: filter}
	return history, filter, err
}

// withoutLoaded applies skip_loaded to a listing, so that the plan is sized for what is left.
func (c *importing) withoutLoaded(ctx context.Context, recipe *plan.Recipe, objects []source.Object) ([]source.Object, error) {
	if !c.Spec.Options.SkipLoaded {
		return objects, nil
	}
	history, filter, err := c.historyFor(recipe)
	if err != nil {
		return nil, err
	}
	skipped, err := history.Loaded(ctx, loaded.Input{Files: objects, Filter: filter})
	// Under a SET, a like file in another folder may well be another night.
	plain := recipe.Transform == nil || recipe.Transform.Set == nil
	if err == nil && c.Spec.Options.Dialect.IsLoadData() && plain && len(objects) == 1 && len(skipped) == 0 {
		skipped[objects[0].URL], err = history.LoadedWithoutFolders(ctx, objects[0])
	}
	if err == nil && len(skipped) > 0 && !c.Spec.Options.DryRun {
		known := slices.DeleteFunc(slices.Clone(objects), func(o source.Object) bool { return !skipped[o.URL] || !o.NeedsSum() })
		err = history.Renew(ctx, known, func(files []source.Object) (loaded.Input, error) {
			summed, err := c.withSums(ctx, files)
			if err != nil {
				return loaded.Input{}, err
			}
			return c.inputOf(ctx, recipe, summed)
		})
	}
	return slices.DeleteFunc(slices.Clone(objects), func(o source.Object) bool { return skipped[o.URL] }), err
}

// reloadGuard is one job's use of its table's history.
type reloadGuard struct {
	*importing
	plan    *plan.Plan
	history loaded.History
	input   loaded.Input
	// background reads and writes the history beside the load.
	background goroutines.Group
	found      loaded.Found
	overlap    loaded.Overlap
	// stageReading is as in loaded.Outcome.
	stageReading uint64
	// refused is set once the history has refused the input.
	refused bool
}

// guardReload keeps an input from being loaded twice. Call it with the table held, and finish before the publish.
func (c *importing) guardReload(ctx context.Context, p *plan.Plan) (g *reloadGuard, err error) {
	history, filter, err := c.historyFor(&p.Recipe)
	if err != nil {
		return nil, err
	}
	g = &reloadGuard{importing: c, plan: p, history: history}
	c.guard = g
	if err := g.settleInput(ctx, filter); err != nil {
		return nil, err
	}
	if label := p.Options.Label; label != "" && !p.Options.DryRun {
		g.background.Go(func() error { return g.history.CheckLabel(ctx, label) })
	}
	if err := g.findOverlap(ctx); err != nil {
		return nil, err
	}
	// Where no key can notice a row, the verdict need not wait for the rows.
	if p.Repeats(true) == plan.RepeatsLoad {
		if err := g.find(ctx, g.history, nil); err != nil {
			return nil, err
		}
		if err := g.judge(ctx, true, false, 0); err != nil {
			return nil, err
		}
	} else if !c.Job.Shared {
		g.background.Go(func() error { return g.find(ctx, g.history, nil) })
	}
	if p.Options.DryRun {
		return g, nil
	}
	// A copy must inherit before any draft is done, since the job then lets go of the source's snapshot.
	if from := g.input.From; from != nil && from.ID != p.Table.ID && p.Drafted == nil {
		if err := g.history.Inherit(ctx, c.Job.ID, g.input, p.Source().At); err != nil {
			return nil, err
		}
	}
	job, saving := c.Job, g.history
	if p.Options.SkipLoaded { // a later epoch may leave out some of these files
		saving = saving.Within(job)
	}
	g.background.Go(func() error {
		saved, err := saving.Save(ctx, job.ID, g.input)
		if err != nil || !job.Shared {
			return err
		}
		return g.findBesideSharers(ctx, saved)
	})
	if len(g.input.Files) > 0 { // a copy must first see which keys it generates
		outcome := loaded.Outcome{Declares: p.Options.MarkLoaded, StageReading: g.stageReading}
		g.background.Go(func() error { return g.history.Seal(ctx, job, outcome) })
	}
	return g, nil
}

// isJudged is false if the statement itself says that its input may have been loaded before.
func (g *reloadGuard) isJudged() bool {
	return !g.plan.Options.Reload && !g.plan.Options.MarkLoaded && g.plan.Removes == nil
}

// findOverlap is for a copy, since a night may come again by way of another table.
func (g *reloadGuard) findOverlap(ctx context.Context) (err error) {
	p, from := g.plan, g.plan.Source()
	if from == nil || from.Table.ID == p.Table.ID {
		return nil
	}
	if p.Drafted != nil {
		if g.overlap = p.Overlap; g.overlap == nil {
			return g.BeginAgain(ctx, "it must compare the files of its source with those of its table")
		}
		return nil
	}
	g.overlap, err = g.history.FindOverlap(ctx, g.input, from.At, loaded.CopiedKeys{Columns: p.KeySources(from), Whole: p.CopiesKeys(from)})
	p.Overlap = g.overlap
	return err
}

func (g *reloadGuard) find(ctx context.Context, history loaded.History, sharers []uint64) (err error) {
	if !g.isJudged() {
		return nil
	}
	g.found, err = g.lookUp(ctx, history, sharers)
	return err
}

func (g *reloadGuard) lookUp(ctx context.Context, history loaded.History, sharers []uint64) (loaded.Found, error) {
	found, err := history.Find(ctx, g.input, sharers...)
	if err == nil && g.overlap != nil {
		err = found.Add(g.overlap)
	}
	return found, err
}

// noteRepeat is also for a job that is not judged, since reload is how a deleted night often comes back.
func (g *reloadGuard) noteRepeat(ctx context.Context, attempt loaded.Attempt) (err error) {
	found := g.found
	if !g.isJudged() {
		if found, err = g.lookUp(ctx, g.history, nil); err != nil {
			return err
		} else if err := g.doubtMisread(ctx, &found); err != nil {
			return err
		}
	}
	return g.history.NoteRepeat(ctx, g.Job.ID, found, attempt)
}

// findBesideSharers comes after the job's own marks are saved. Any job that claims the table later will find those.
func (g *reloadGuard) findBesideSharers(ctx context.Context, history loaded.History) error {
	sharers, err := g.Catalog.Sharers(ctx, g.plan.Table.ID)
	if err != nil {
		return err
	}
	return g.find(ctx, history, slices.DeleteFunc(sharers, func(job uint64) bool { return job == g.Hold.Job }))
}

// judgeAgain is for a sharer whose rivals have left.
func (g *reloadGuard) judgeAgain(ctx context.Context, l *stage.Load) error {
	if err := g.findBesideSharers(ctx, g.history); err != nil {
		return err
	}
	return g.finish(ctx, l)
}

// skipLoaded takes out of the plan the files that other jobs have loaded since the listing. Beside other imports the
// answer may change, so it is kept: the shards may already have the rows that an earlier coordinator chose.
func (g *reloadGuard) skipLoaded(ctx context.Context, filter uint64) error {
	p := g.plan
	claimed := cmp.Or(g.Job.Draft, g.Job.Version)
	if g.Job.Shared && p.SkippedAt == claimed {
		return nil
	}
	if err := g.checkSkipped(ctx); err != nil {
		return err
	}
	skipped, err := g.history.Loaded(ctx, loaded.Input{Files: p.Objects(), Listing: p.Listing, Filter: filter})
	if err != nil {
		return err
	}
	if err := g.withdraw(ctx, slices.DeleteFunc(p.Objects(), func(o source.Object) bool { return !skipped[o.URL] })); err != nil {
		return err
	}
	p.Skip(func(o source.Object) bool { return skipped[o.URL] })
	g.Progress.Measure(p)
	if !g.Job.Shared {
		return nil
	}
	p.SkippedAt = claimed
	return g.SavePlan(ctx, p)
}

// checkSkipped has the job begin again from a new listing, if a file that was left out before the claim may no longer be loaded.
func (g *reloadGuard) checkSkipped(ctx context.Context) error {
	p := g.plan
	listedUnderClaim := len(g.Job.Abandoned) > 0 && p.Origin > slices.Max(g.Job.Abandoned) && !g.Job.GaveWay
	if p.SkippedFiles == 0 || p.Options.DryRun || listedUnderClaim {
		return nil
	}
	if changed, err := g.Catalog.LoadsWithdrawn(ctx, p.Table.ID, p.Origin); err != nil || !changed {
		return err
	}
	if err := g.withdraw(ctx, p.Objects()); err != nil {
		return err
	}
	fresh, err := g.planFor(ctx, p.Table)
	if err != nil {
		return err
	}
	if err := g.SavePlan(ctx, fresh); err != nil {
		return err
	}
	return g.BeginAgain(ctx, "a file that it left out may have been undone")
}

// withdraw is for files that leave the plan, which an earlier epoch may have marked as this job's.
func (g *reloadGuard) withdraw(ctx context.Context, files []source.Object) error {
	if g.Job.Epoch == 1 {
		return nil
	}
	left, err := g.inputOf(ctx, &g.plan.Recipe, files)
	if err != nil {
		return err
	}
	return g.history.Withdraw(ctx, g.Job, left)
}

// inputOf adds what else the history knows files by.
func (c *importing) inputOf(ctx context.Context, recipe *plan.Recipe, files []source.Object) (in loaded.Input, err error) {
	in = loaded.Input{Files: files, FolderValues: recipe.Target().FolderValues}
	if len(files) > 0 {
		in.Heads, err = c.headsOf(ctx, files)
	}
	return in, err
}

// settleInput applies skip_loaded and mark_loaded to the plan, and notes what the job will record.
func (g *reloadGuard) settleInput(ctx context.Context, filter uint64) (err error) {
	p := g.plan
	if p.Options.SkipLoaded {
		if err := g.skipLoaded(ctx, filter); err != nil {
			return err
		}
	}
	if g.input, err = g.inputOf(ctx, &p.Recipe, p.Objects()); err != nil {
		return err
	}
	g.input.Listing, g.input.Filter = p.Listing, filter
	if len(g.input.Files) > 0 {
		g.input.Originals, g.input.OriginalHead = g.Spec.Originals, g.Spec.OriginalHead
	}
	if p.Source() != nil {
		g.input.From = p.Source().Table
	} else if p.Options.Dialect.Kind.IsLake() {
		if g.input.Lake, err = g.lakeFolder(ctx); err != nil {
			return err
		}
	}
	if !p.Options.DryRun {
		g.input.RowsFrom = g.leastSizeWithRows(ctx)
	}
	if p.Options.MarkLoaded { // nothing is known of how the files were read
		p.Skip(func(source.Object) bool { return true })
		g.Progress.Measure(p)
		return nil
	}
	return g.settleReading()
}

// lakeFolder is the same by whichever link a table is reached.
func (c *importing) lakeFolder(ctx context.Context) (string, error) {
	return job.AskSource(ctx, c.Coordinator, func(context.Context, func(func())) (string, error) {
		url, err := lake.Folder(c.Sources, c.Spec.Patterns()[0])
		if path, isLocal := strings.CutPrefix(url, "file://"); isLocal {
			path, err = filepath.EvalSymlinks(path)
			url = "file://" + path
		}
		return url, err
	})
}

// settleReading lets the loads of 0.6 prove as much as they can. After a reload the table has the present keys anyway.
func (g *reloadGuard) settleReading() error {
	p := g.plan
	typed := p.Source() != nil || slices.ContainsFunc(g.input.Files, p.Options.Dialect.IsTyped)
	former, err := p.FormerReading(typed)
	switch _, keyless := p.Table.RowIDColumn(); {
	case err != nil:
	case keyless:
		g.stageReading, err = p.Reading(typed)
	default:
		if g.input.Reading, err = p.Reading(typed); p.FormerReadingHolds() && p.MakesFormerKeys(typed) || p.Options.Reload {
			g.history.Equals[former] = g.input.Reading
		}
	}
	return err
}

// leastSizeWithRows reads a few of the smallest files. Of a lone file the job's own record will tell.
// One that cannot be read counts as having rows, and is left to the tasks, whose errors say more.
func (g *reloadGuard) leastSizeWithRows(ctx context.Context) int64 {
	const mostRead, longestWithoutRows = 8, 1 << 20
	small := map[int64]source.Object{} // by size
	for _, file := range g.input.Files {
		if 0 < file.Size && file.Size <= longestWithoutRows && len(g.input.Files) > 1 {
			small[file.Size] = file
		}
	}
	least := int64(1)
	for _, size := range slices.Sorted(maps.Keys(small))[:min(len(small), mostRead)] {
		if hasRows, err := g.findRow(ctx, small[size], false); hasRows || err != nil {
			break
		}
		least = size + 1
	}
	return least
}

func (g *reloadGuard) judge(ctx context.Context, generatedIDs, onlyReplaces bool, replaced int64) error {
	if err := g.doubtMisread(ctx, &g.found); err != nil {
		return err
	}
	err := g.history.Judge(ctx, g.found, loaded.Attempt{
		GivesKeys: g.plan.GivesKeys(generatedIDs), KeysNotice: g.plan.Repeats(generatedIDs) == plan.RepeatsCollide,
		SkipsLoaded: g.plan.Options.SkipLoaded, ResolvesDuplicates: g.plan.NeedsDraft(), HasRows: g.addsRows,
		OnlyReplaces: onlyReplaces, Replaced: replaced,
	})
	g.refused = fault.Is(err, fault.BadInput)
	return err
}

// finish judges a load that adds rows, and completes the job's record.
func (g *reloadGuard) finish(ctx context.Context, l *stage.Load) error {
	if err := g.background.Wait(); err != nil {
		return err
	}
	p, generatedIDs := g.plan, l.Totals.NeedIDs > 0
	if rows := int64(l.Totals.Rows.Count); rows > 0 || p.Options.SkipLoaded {
		replaced := l.Totals.Corrected.Replaced
		if err := g.judge(ctx, generatedIDs, rows <= replaced && !p.Options.SkipLoaded, replaced); err != nil {
			return err
		}
	}
	if g.records() && l.Totals.Rows.Count > 0 {
		if err := g.noteRepeat(ctx, loaded.Attempt{GivesKeys: p.GivesKeys(generatedIDs)}); err != nil {
			return err
		}
	}
	if g.records() && l.Totals.Corrected.Replaced > 0 {
		values := slices.DeleteFunc(slices.Clone(p.Table.Visible), func(c int) bool { return slices.Contains(p.Table.Indexes[0].Columns, c) })
		if err := g.history.AddEdits(ctx, g.Job.ID, values); err != nil {
			return err
		}
	}
	if err := g.NoteEmptied(ctx); err != nil || !g.records() || p.Source() == nil {
		return err
	}
	return g.sealCopy(ctx, l)
}

func (g *reloadGuard) sealCopy(ctx context.Context, l *stage.Load) (err error) {
	p, from, generatedIDs := g.plan, g.plan.Source(), l.Totals.NeedIDs > 0
	_, keyless := from.Table.RowIDColumn()
	outcome := loaded.Outcome{ChangedKeys: keyless || !p.CopiesKeys(from)}
	if g.overlap != nil {
		outcome, err = g.overlap.Outcome(p.Options.Reload || g.input.Filter == 0 || g.isJudged() && l.Totals.Rows.Count > 0)
	} else if from.Table.ID == p.Table.ID {
		err = g.history.AddEdits(ctx, g.Job.ID, []int{loaded.AllColumns})
	}
	if err != nil {
		return err
	}
	isOwn := func(s schema.Source) bool {
		return s.ID == p.Table.ID || s.Identity == p.Table.Identity() || slices.Contains(p.Table.Lineage.FormerIDs, s.ID)
	}
	outcome.ChangedKeys = outcome.ChangedKeys || generatedIDs
	outcome.Unrelated = p.GivesKeys(generatedIDs) && !slices.ContainsFunc(from.Table.AsSource(from.At), isOwn)
	return g.history.Seal(ctx, g.Job, outcome)
}

// records reports whether the job leaves a record in its table's history.
func (g *reloadGuard) records() bool { return !g.plan.Options.DryRun && !g.input.IsEmpty() }

// keysOf says where the rows of the job's input lie.
func (g *reloadGuard) keysOf(l *stage.Load, keys verify.KeyRange) (span schema.KeySpan) {
	span.Generated = g.plan.GivesKeys(false) && !g.plan.GivesKeys(l.Totals.NeedIDs > 0)
	switch rows := l.Totals.Rows.Count; {
	case g.plan.Options.MarkLoaded || l.Totals.Corrected.Skipped.Count > 0: // the table has rows of the input that the job did not stage
	case rows == 0:
		span.NoRows = true
	case keys.Rows == rows: // or else an earlier release has staged some
		span.Lo, span.Hi = keys.First, codec.After(keys.Last)
	}
	return span
}

// addsRows reports whether the job may add a row of the file.
func (g *reloadGuard) addsRows(ctx context.Context, file source.Object, moved bool) (bool, error) {
	p := g.plan
	// The draft's keys are guarded, so those that the table has at the job's version stay until the publish.
	return g.findRow(ctx, file, !moved && p.Drafted != nil && !p.Options.SkipLoaded && p.GivesKeys(p.Drafted.NeedIDs > 0))
}

// findRow reads a file as far as its first batch. One with a bad row has rows too.
// For onlyNew it reads on past the rows whose primary keys the table has.
func (g *reloadGuard) findRow(ctx context.Context, file source.Object, onlyNew bool) (bool, error) {
	recipe := g.plan.Recipe
	pieces, err := format.Cut(file, recipe.Options.Dialect, format.Weight(file, recipe.Options.Dialect))
	if err != nil {
		return false, err
	}
	errFound := errors.New("the file has a row")
	return job.AskSource(ctx, g.Coordinator, func(ctx context.Context, step func(func())) (bool, error) {
		defer step(g.Progress.Beat)
		whole, table := plan.Assignment{Task: plan.Task{Pieces: pieces}}, codec.New(recipe.Table)
		result, err := encode.Read(ctx, g.Sources, &recipe, table, whole, func(rows encode.Rows) error {
			if !onlyNew {
				return errFound
			}
			step(g.Progress.Beat)
			if stored, err := g.hasKeysOf(ctx, table, rows); stored || err != nil {
				return err
			}
			return errFound
		})
		if errors.Is(err, errFound) {
			return true, nil
		}
		return result.Failure != nil || len(result.BadRows) > 0 && !onlyNew, err
	})
}

// hasKeysOf reports whether the table had a row with each of the primary keys, at the job's version.
func (g *reloadGuard) hasKeysOf(ctx context.Context, table *codec.Table, rows encode.Rows) (bool, error) {
	reader, keys := table.NewRowReader(g.plan.Table.Indexes[0].Columns), make([][]byte, len(rows.Places))
	for i := range keys {
		keys[i] = table.AppendRowKey(nil, reader.Read(rows.Batch, i))
	}
	return g.history.HasRows(ctx, g.Job.Version, keys)
}
