package job

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

// Package loaded decides whether an input is already in a table. This file only asks it at the right moments.

func (c *coordinator) historyOf(table schema.TableID) loaded.History {
	return loaded.History{Catalog: c.Catalog, Txns: c.txns, Table: table, Progress: c.progress.beat, Stuck: c.doubtReach}
}

// withoutLoaded applies skip_loaded to a listing, so that the plan is sized for what is left.
func (c *coordinator) withoutLoaded(ctx context.Context, recipe *plan.Recipe, objects []source.Object) ([]source.Object, error) {
	if !c.spec.Options.SkipLoaded {
		return objects, nil
	}
	filter, err := recipe.Filter()
	if err != nil {
		return nil, err
	}
	skipped, err := c.historyOf(recipe.Table.ID).Loaded(ctx, loaded.Input{Files: objects, Filter: filter})
	return slices.DeleteFunc(slices.Clone(objects), func(o source.Object) bool { return skipped[o.URL] }), err
}

// reloadGuard is one job's use of its table's history.
type reloadGuard struct {
	*coordinator
	plan    *plan.Plan
	history loaded.History
	input   loaded.Input
	// background reads and writes the history beside the load.
	background errgroup.Group
	found      loaded.Found
	// refused is set once the history has refused the input.
	refused bool
}

// guardReload keeps an input from being loaded twice. Call it with the table held, and finish before the publish.
func (c *coordinator) guardReload(ctx context.Context, p *plan.Plan) (g *reloadGuard, err error) {
	g = &reloadGuard{coordinator: c, plan: p, history: c.historyOf(p.Table.ID)}
	c.guard = g
	if label := p.Options.Label; label != "" && !p.Options.DryRun {
		g.background.Go(func() error { return g.history.CheckLabel(ctx, label) })
	}
	if err := g.settleInput(ctx); err != nil {
		return nil, err
	}
	// Where no key can notice a row, the verdict need not wait for the rows.
	if p.Repeats(true) == plan.RepeatsLoad {
		if err := g.find(ctx, g.history, nil); err != nil {
			return nil, err
		}
		if err := g.judge(ctx, false); err != nil {
			return nil, err
		}
	} else if !c.job.Shared {
		g.background.Go(func() error { return g.find(ctx, g.history, nil) })
	}
	if p.Options.DryRun {
		return g, nil
	}
	// A copy must inherit before any draft is done, since the job then lets go of the source's snapshot.
	if from := g.input.From; from != nil && from.ID != p.Table.ID && p.Drafted == nil {
		if err := g.history.Inherit(ctx, c.job, from.ID); err != nil {
			return nil, err
		}
	}
	job := c.job
	g.background.Go(func() error {
		saved, err := g.history.Save(ctx, job.ID, g.input)
		if err != nil || !job.Shared {
			return err
		}
		return g.findBesideSharers(ctx, saved)
	})
	if len(g.input.Files) > 0 { // a copy must first see which keys it generates
		g.background.Go(func() error { return g.history.Seal(ctx, job, loaded.Outcome{Declares: p.Options.MarkLoaded}) })
	}
	return g, nil
}

func (g *reloadGuard) find(ctx context.Context, history loaded.History, sharers []uint64) (err error) {
	p := g.plan
	if !p.Options.Reload && !p.Options.MarkLoaded && p.Removes == nil {
		g.found, err = history.Find(ctx, g.input, sharers...)
	}
	// A night may come again by way of another table.
	from := g.found.From
	if err == nil && from != nil && from.ID != p.Table.ID && p.Drafted == nil && p.Repeats(false) != plan.RepeatsCollide {
		g.found, err = g.history.FindCopied(ctx, g.found, p.Source().At)
	}
	return err
}

// findBesideSharers comes after the job's own marks are saved. Any job that claims the table later will find those.
func (g *reloadGuard) findBesideSharers(ctx context.Context, history loaded.History) error {
	sharers, err := g.Catalog.Sharers(ctx, g.plan.Table.ID)
	if err != nil {
		return err
	}
	return g.find(ctx, history, slices.DeleteFunc(sharers, func(job uint64) bool { return job == g.hold.Job }))
}

// judgeAgain is for a sharer whose rivals have left.
func (g *reloadGuard) judgeAgain(ctx context.Context, l *load) error {
	if err := g.findBesideSharers(ctx, g.history); err != nil {
		return err
	}
	return g.finish(ctx, l)
}

// skipLoaded takes out of the plan the files that other jobs have loaded since the listing. Beside other imports the
// answer may change, so it is kept: the shards may already have the rows that an earlier coordinator chose.
func (g *reloadGuard) skipLoaded(ctx context.Context, filter uint64) error {
	p := g.plan
	claimed := cmp.Or(g.job.Draft, g.job.Version)
	if g.job.Shared && p.SkippedAt == claimed {
		return nil
	}
	skipped, err := g.history.Loaded(ctx, loaded.Input{Files: p.Objects(), Listing: p.Listing, Filter: filter})
	if err != nil {
		return err
	}
	p.Skip(func(o source.Object) bool { return skipped[o.URL] })
	g.progress.measure(p)
	if !g.job.Shared {
		return nil
	}
	p.SkippedAt = claimed
	return g.savePlan(ctx, p)
}

// settleInput applies skip_loaded and mark_loaded to the plan, and notes what the job will record.
func (g *reloadGuard) settleInput(ctx context.Context) (err error) {
	p := g.plan
	filter, err := p.Filter()
	if err != nil {
		return err
	}
	if p.Options.SkipLoaded {
		if err := g.skipLoaded(ctx, filter); err != nil {
			return err
		}
	}
	g.input = loaded.Input{Files: p.Objects(), Listing: p.Listing, Filter: filter, FolderValues: p.Target().FolderValues}
	if p.Source() != nil {
		g.input.From = p.Source().Table
	}
	// A key that notices a row makes this read needless.
	if p.Repeats(true) != plan.RepeatsCollide && len(g.input.Files) > 0 {
		if g.input.Heads, err = g.headsOf(ctx, g.input.Files); err != nil {
			return err
		}
	}
	if p.Options.MarkLoaded { // nothing is known of how the files were read
		p.Skip(func(source.Object) bool { return true })
		g.progress.measure(p)
		return nil
	}
	g.input.Reading, err = p.Reading(p.Source() != nil || slices.ContainsFunc(g.input.Files, p.Options.Dialect.IsTyped))
	return err
}

func (g *reloadGuard) judge(ctx context.Context, keysNotice bool) error {
	err := g.history.Judge(ctx, g.found, loaded.Attempt{
		KeysNotice: keysNotice, SkipsLoaded: g.plan.Options.SkipLoaded, ResolvesDuplicates: g.plan.NeedsDraft(), HasRows: g.hasRows,
	})
	g.refused = fault.Is(err, fault.BadInput)
	return err
}

// finish judges a load that adds rows, and completes the job's record.
func (g *reloadGuard) finish(ctx context.Context, l *load) error {
	if err := g.background.Wait(); err != nil {
		return err
	}
	p, generatedIDs := g.plan, l.totals.NeedIDs > 0
	addsRows := int64(l.totals.Rows.Count) > l.totals.Corrected.Replaced
	if addsRows || p.Options.SkipLoaded {
		if err := g.judge(ctx, p.Repeats(generatedIDs) == plan.RepeatsCollide); err != nil {
			return err
		}
	}
	if !g.records() || p.Source() == nil {
		return nil
	}
	return g.history.Seal(ctx, g.job, loaded.Outcome{ChangedKeys: generatedIDs || !p.CopiesKeys(p.Source())})
}

// records reports whether the job leaves a record in its table's history.
func (g *reloadGuard) records() bool { return !g.plan.Options.DryRun && !g.input.IsEmpty() }

// keysOf says where the rows of the job's input lie.
func (g *reloadGuard) keysOf(l *load, keys verify.KeyRange) schema.KeySpan {
	rows := l.totals.Rows.Count
	switch {
	case g.plan.Options.MarkLoaded || l.totals.Corrected.Skipped.Count > 0: // the table has rows of the input that the job did not stage
		return schema.KeySpan{}
	case rows == 0:
		return schema.KeySpan{NoRows: true}
	case keys.Rows != rows: // an earlier release has staged some
		return schema.KeySpan{}
	}
	return schema.KeySpan{Lo: keys.First, Hi: codec.After(keys.Last)}
}

// hasRows reads a file as far as its first batch. One with a bad row has rows too.
func (g *reloadGuard) hasRows(ctx context.Context, file source.Object) (bool, error) {
	recipe := g.plan.Recipe
	pieces, err := format.Cut(file, recipe.Options.Dialect, format.Weight(file, recipe.Options.Dialect))
	if err != nil {
		return false, err
	}
	errFound := errors.New("the file has a row")
	return askSource(ctx, g.coordinator, func(ctx context.Context, step func(func())) (bool, error) {
		defer step(g.progress.beat)
		whole, table := plan.Assignment{Task: plan.Task{Pieces: pieces}}, codec.New(recipe.Table)
		result, err := encode.Read(ctx, g.Sources, &recipe, table, whole, func(encode.Rows) error { return errFound })
		if errors.Is(err, errFound) {
			return true, nil
		}
		return result.Failure != nil || len(result.BadRows) > 0, err
	})
}
