package imports

import (
	"cmp"
	"context"
	"iter"
	"path/filepath"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/timeline"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/lake"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
)

// Package loaded says which rows of an input may be in a table already. This file only asks it at the right moments.

// reloadGuard is one job's use of its table's ledger. That runs beside the load: the ledger is opened while the tasks
// read, and the input is entered while the shards build.
type reloadGuard struct {
	*importing
	plan   *plan.Plan
	ledger loaded.Ledger
	// opening fills attempt. Entering comes after it, and fills verdict.
	opening, entering goroutines.Group
	attempt           loaded.Attempt
	verdict           loaded.Verdict
	// enter is set once the input has been read.
	enter   func(context.Context) (loaded.Verdict, error)
	helpers loaded.Helpers
	// records is set if the job leaves anything in the ledger, and refused once that has refused the input.
	records, refused bool
}

// guardReload keeps an input from being loaded twice. Call it with the table held, and finish before the publish.
func (c *importing) guardReload(ctx context.Context, p *plan.Plan) (*reloadGuard, error) {
	g := c.newGuard(p)
	c.guard, c.Input = g, g
	if p.Options.SkipLoaded {
		if err := g.skipLoaded(ctx); err != nil {
			return nil, err
		}
	}
	g.records = !p.Options.DryRun && (p.Source() != nil || p.Files > 0)
	g.startOpening(ctx)
	switch {
	case p.Drafted != nil: // an earlier coordinator has entered the input, which is not read again
		return g, wire.Unmarshal(p.Verdict, &g.verdict)
	case p.Options.MarkLoaded:
		return g, g.markLoaded(ctx)
	}
	return g, nil
}

// checkLabel comes before a job stages its own rows. A loader does it for those of a tick.
func (g *reloadGuard) checkLabel(ctx context.Context) error {
	if g.plan.Options.Label == "" || g.plan.Options.DryRun {
		return nil
	} else if err := g.opening.Wait(); err != nil {
		return err
	}
	return g.ledger.CheckLabel(ctx, g.plan.Options.Label)
}

func (c *importing) newGuard(p *plan.Plan) *reloadGuard {
	return &reloadGuard{importing: c, plan: p, ledger: c.LedgerOf(p.Table.ID)}
}

func (g *reloadGuard) startOpening(ctx context.Context) {
	job := g.Job
	g.opening.Go(func() error { return g.open(ctx, job) })
}

func (g *reloadGuard) open(ctx context.Context, job catalog.Job) (err error) {
	options, from := g.plan.Options, g.plan.Source()
	a := loaded.Attempt{
		Job: job, Into: g.plan.Table, DryRun: options.DryRun, AllowsTwins: options.Reload || options.MarkLoaded, Declares: options.MarkLoaded,
		Reloads: options.Reload || options.MarkLoaded || g.plan.Removes != nil, SkipsLoaded: options.SkipLoaded || options.Once,
		ResolvesDuplicates: g.plan.NeedsDraft(), ReusesNames: options.ReusedNames || options.Reload, Once: options.Once,
		Replaces: g.plan.Removes != nil && !options.Reload && (from == nil || from.Table.ID != g.plan.Table.ID),
	}
	if a.Filters, err = g.plan.Filters(); err != nil {
		return err
	}
	if a.Filters[0] != 0 {
		g.Progress.Update(func(p *catalog.Progress) { p.Filter = a.Filters[0] })
	}
	if a.State, err = g.ledger.OpenFor(ctx, job.ID); err != nil {
		return err
	}
	if a.State.Gap != (loaded.Gap{}) || a.State.Converted || from != nil {
		if a.Occupied, err = g.ledger.HasRows(ctx); err != nil {
			return err
		}
	}
	g.attempt = a
	return nil
}

// Enter is as in stage.Input.
func (g *reloadGuard) Enter(ctx context.Context, l *stage.Load) {
	p, totals := g.plan, l.Totals
	switch {
	case g.enter != nil || p.Drafted != nil || p.Source() == nil && p.Files == 0:
		return
	case p.Source() != nil:
		g.enter = func(ctx context.Context) (loaded.Verdict, error) { return g.enterCopy(ctx, totals) }
	default:
		contents := l.Results.Contents()
		if loaded.WantsHelpers(p.Files) {
			g.helpers = g.HelpersAmong(l.Results.Sources())
		}
		g.enter = func(ctx context.Context) (loaded.Verdict, error) { return g.enterFiles(ctx, contents, totals) }
	}
	g.startEntering(ctx, false)
}

// EnterAgain is as in stage.Input.
func (g *reloadGuard) EnterAgain(ctx context.Context) { g.startEntering(ctx, true) }

func (g *reloadGuard) startEntering(ctx context.Context, again bool) {
	g.entering.Go(func() (err error) {
		defer timeline.Begin(ctx, "enter files")()
		err = g.opening.Wait()
		if err == nil && again && !g.attempt.State.Former { // a rival may have brought an earlier release's digests
			var state loaded.State
			state, err = g.ledger.Open(ctx)
			g.attempt.State.Former = state.Former
		}
		if err == nil && g.enter != nil {
			g.verdict, err = g.enter(ctx)
		}
		return err
	})
}

// Rivals is as in stage.Input. It leaves the verdict in the plan, which a draft saves for a coordinator that takes over.
func (g *reloadGuard) Rivals() (_ []uint64, err error) {
	if err := cmp.Or(g.entering.Wait(), g.opening.Wait()); err != nil {
		return nil, err
	}
	rivals := g.verdict.Rivals
	if g.plan.NeedsDraft() { // it is not drafted before it has outwaited them
		g.verdict.Rivals = nil
		g.plan.Verdict, err = wire.Marshal(g.verdict)
	}
	return rivals, err
}

func (g *reloadGuard) attemptOf(totals plan.Totals) loaded.Attempt {
	a := g.attempt
	a.KeysNotice = g.plan.Repeats(totals.NeedIDs > 0) == plan.RepeatsCollide
	return a
}

func (g *reloadGuard) enterCopy(ctx context.Context, totals plan.Totals) (loaded.Verdict, error) {
	p, from := g.plan, g.plan.Source()
	return g.ledger.EnterCopy(ctx, g.attemptOf(totals), loaded.Copy{
		From: from.Table, At: from.At, Rows: totals.Origins.Brought(),
		Renumbers:  p.Table.MayRenumber(p.Transform.Assigns) && from.Table.MayRenumber(p.Transform.Assigns),
		MayReplace: !g.attempt.Occupied || p.Removes != nil || p.Options.OnDuplicate.Overwrites(),
	})
}

func (g *reloadGuard) enterFiles(ctx context.Context, contents iter.Seq[plan.FileContent], totals plan.Totals) (loaded.Verdict, error) {
	in, err := g.describe(ctx, contents, totals)
	if err != nil {
		return loaded.Verdict{}, err
	}
	ledger := g.ledger
	ledger.Helpers = g.helpers
	return ledger.EnterFiles(ctx, g.attemptOf(totals), in)
}

// describe returns all that the ledger needs of the files.
func (g *reloadGuard) describe(ctx context.Context, contents iter.Seq[plan.FileContent], totals plan.Totals) (none loaded.Files, err error) {
	p := g.plan
	if err := g.checkUntouched(ctx, &p.Recipe, contents); err != nil {
		return none, err
	}
	if g.attempt.State.Former && !g.attempt.Reloads {
		if contents, err = g.withFormerSums(ctx, contents); err != nil {
			return none, err
		}
	}
	count, anyTyped := 0, false
	for file := range contents {
		count, anyTyped = count+1, anyTyped || p.Options.Dialect.IsTyped(file.Object)
	}
	since := loaded.Moment{Space: g.Catalog.Origins(), Job: g.attempt.Job.ID, At: p.Origin}
	in := loaded.Files{Count: count, Since: since, Origin: p.RowOrigin, Rows: totals.Origins.Rows, Listing: p.Listing, LakeID: p.LakeID, Exported: p.Exported}
	if in.Reads, err = p.Reads(contents, g.Spec.Original); err != nil {
		return none, err
	}
	if p.Options.Dialect.Kind.IsLake() {
		if in.LakeFolder, err = g.lakeFolder(ctx); err != nil {
			return none, err
		}
	}
	if in.Shape = loaded.AnyShape; !p.Options.MarkLoaded { // nothing is known of how those files were read
		if in.Reading, in.FormerReading, err = p.Readings(anyTyped, totals.Reread); err != nil {
			return none, err
		}
		shapes, err := p.Shapes()
		if err != nil {
			return none, err
		}
		in.Shape = shapes[0]
	}
	if p.GivesKeys(totals.NeedIDs > 0) {
		in.FileReading = in.Reading
	}
	return in, g.tellPipeline(ctx, in)
}

// markLoaded reads the files only to know them, and takes them out of the plan.
func (g *reloadGuard) markLoaded(ctx context.Context) error {
	p := g.plan
	contents, err := g.inspect(ctx, &p.Recipe, p.Objects())
	if err != nil {
		return err
	}
	p.Skip(func(source.Object) bool { return true })
	g.Progress.Measure(p)
	if len(contents) > 0 {
		g.enter = func(ctx context.Context) (loaded.Verdict, error) {
			return g.enterFiles(ctx, slices.Values(contents), plan.Totals{})
		}
		g.startEntering(ctx, false)
	}
	return nil
}

// lakeFolder is the same by whichever link a table is reached.
func (c *importing) lakeFolder(ctx context.Context) (string, error) {
	return job.AskSource(ctx, c.Coordinator, func(context.Context, func(func())) (string, error) {
		url, err := lake.Folder(c.Files(), c.Spec.Patterns()[0])
		if path, isLocal := strings.CutPrefix(url, "file://"); isLocal {
			path, err = filepath.EvalSymlinks(path)
			url = "file://" + path
		}
		return url, err
	})
}

// judgeAgain is for a job whose rivals have left.
func (g *reloadGuard) judgeAgain(ctx context.Context, l *stage.Load) error {
	g.EnterAgain(ctx)
	return g.finish(ctx, l)
}

// finish judges a load whose rows are staged, and completes the job's record.
func (g *reloadGuard) finish(ctx context.Context, l *stage.Load) error {
	if err := cmp.Or(g.entering.Wait(), g.opening.Wait()); err != nil {
		return err
	}
	err := g.judge(ctx, l)
	if g.refused = fault.Is(err, fault.BadInput); err != nil {
		return err
	}
	met, relied := l.Totals.Corrected, g.plan.Options.MarkLoaded || l.Totals.Corrected.Skipped.Count > 0
	if g.records && (relied || met.Replaced > 0) {
		return g.ledger.NoteMingled(ctx, g.Job, relied)
	}
	return nil
}

func (g *reloadGuard) judge(ctx context.Context, l *stage.Load) error {
	v, rows := g.verdict, int64(l.Totals.Rows.Count)
	if v.Refusal != "" {
		return fault.New(fault.BadInput, "%s", v.Refusal)
	}
	clash, err := l.CompareRows(ctx, v.Relations())
	switch {
	case err != nil:
		return err
	case clash != nil:
		return v.Refuse(*clash, g.plan.Table, g.Catalog.Origins())
	case v.Unknown != "" && (rows > l.Totals.Corrected.Replaced || g.attempt.SkipsLoaded):
		return fault.New(fault.BadInput, "%s", v.Unknown)
	}
	return nil
}
