package imports

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/mvcc"
)

// skipping is one look at which files skip_loaded leaves out.
type skipping struct {
	*importing
	recipe *plan.Recipe
	ledger loaded.Ledger
	state  loaded.State
	// listing is as in loaded.Listed.
	listing string
}

func (c *importing) startSkipping(ctx context.Context, recipe *plan.Recipe) (s skipping, err error) {
	s = skipping{importing: c, recipe: recipe, ledger: c.LedgerOf(recipe.Table.ID)}
	s.ledger.Basis = c.basis
	if s.state, err = s.ledger.Open(ctx); errors.Is(err, loaded.ErrTableIsGone) { // it was truncated during the listing
		return s, nil
	}
	return s, err
}

func without(objects []source.Object, urls map[string]bool) []source.Object {
	return slices.DeleteFunc(slices.Clone(objects), func(o source.Object) bool { return urls[o.URL] })
}

// byVersion returns the URLs of the files that are known without being read.
func (s skipping) byVersion(ctx context.Context, objects []source.Object) (map[string]bool, error) {
	filters, err := s.recipe.Filters()
	if err != nil {
		return nil, err
	}
	// Under a SET, a like file in another folder may well be another night.
	plain := s.recipe.Transform == nil || s.recipe.Transform.Set == nil
	return s.ledger.Loaded(ctx, loaded.Listed{
		Files: objects, State: s.state, Filters: filters, Listing: s.listing, WithoutFolders: plain && s.Spec.Options.Dialect.IsLoadData(),
	})
}

// byContent adds the files that have only been touched, sent or compressed again. It reads those that have a loaded file's name.
func (s skipping) byContent(ctx context.Context, objects []source.Object) (map[string]bool, error) {
	skipped, err := s.byVersion(ctx, objects)
	if err != nil {
		return nil, err
	}
	if rest := without(objects, skipped); s.state.Former && slices.ContainsFunc(rest, source.Object.NeedsSum) {
		if rest, err = s.withSums(ctx, rest); err != nil {
			return nil, err
		}
		summed, err := s.byVersion(ctx, rest)
		if err != nil {
			return nil, err
		}
		maps.Copy(skipped, summed)
		objects = append(slices.DeleteFunc(slices.Clone(objects), func(o source.Object) bool { return summed[o.URL] }),
			slices.DeleteFunc(rest, func(o source.Object) bool { return !summed[o.URL] })...)
	}
	if err := s.renewFormer(ctx, objects, skipped); err != nil {
		return nil, err
	}
	suspects, err := s.ledger.MayBeLoaded(ctx, without(objects, skipped))
	if err != nil || len(suspects) == 0 {
		return skipped, err
	}
	var namesakes loaded.Namesakes
	if s.recipe.GivesKeys(true) && !s.recipe.NeedsDraft() {
		if namesakes, err = s.ledger.NamesakesOf(ctx, suspects); err != nil {
			return nil, err
		}
	}
	contents, err := s.inspectFor(ctx, s.recipe, suspects, namesakes.Ends())
	if err != nil {
		return nil, err
	}
	reads, err := s.recipe.Reads(slices.Values(contents), s.Spec.Original)
	if err != nil {
		return nil, err
	}
	filters, err := s.recipe.Filters()
	if err != nil {
		return nil, err
	}
	known, err := s.ledger.Recognize(ctx, slices.Collect(reads), filters, !s.Spec.Options.DryRun)
	maps.Copy(skipped, known)
	for _, file := range contents {
		if err == nil && !known[file.Object.URL] {
			err = namesakes.RefuseEdition(s.recipe.Table, file.Object.URL, file.File)
		}
	}
	return skipped, err
}

// withoutLoaded applies skip_loaded to a listing, so that the plan is sized for what is left.
func (c *importing) withoutLoaded(ctx context.Context, recipe *plan.Recipe, objects []source.Object) (_ []source.Object, withdrawals int64, _ error) {
	if !c.Spec.Options.SkipLoaded {
		return objects, 0, nil
	}
	c.basis = loaded.NewBasis()
	s, err := c.startSkipping(ctx, recipe)
	if err != nil {
		return nil, 0, err
	}
	skipped, err := s.byContent(ctx, objects)
	return without(objects, skipped), s.state.Withdrawals(), err
}

// skipLoaded takes out of the plan the files that other jobs have loaded since the listing. Beside other imports the
// answer may change, so it is kept: the shards may already have the rows that an earlier coordinator chose.
func (g *reloadGuard) skipLoaded(ctx context.Context) error {
	p, claimed := g.plan, cmp.Or(g.Job.Draft, g.Job.Version)
	if p.Options.DryRun || p.SkippedAt == claimed {
		return nil
	}
	undos := g.earlierUndos() // before the look at the files, so that none ends unnoticed in between
	s, err := g.startSkipping(ctx, &p.Recipe)
	if err != nil {
		return err
	}
	if p.SkippedFiles > 0 && p.Withdrawals != s.state.Withdrawals() {
		return g.listAgain(ctx)
	}
	s.listing = p.Listing
	find := s.byVersion
	if g.Job.Epoch > 1 { // a rival may have loaded a file that has no version
		find = s.byContent
	}
	skipped, err := find(ctx, p.Objects())
	if err != nil {
		return err
	}
	if awaited := g.mayFreeSkipped(undos); len(awaited) > 0 && p.SkippedFiles+len(skipped) > 0 {
		return g.skipLoadedAfter(ctx, awaited)
	}
	p.Skip(func(o source.Object) bool { return skipped[o.URL] })
	p.SkippedAt, p.Withdrawals = claimed, s.state.Withdrawals()
	g.Progress.Measure(p)
	return g.SavePlan(ctx, p)
}

// earlierUndos returns the jobs of those of the Removals that may free files.
func (g *reloadGuard) earlierUndos() (undos []*fence.Job) {
	removals := g.RemovalTickets()
	jobs, _ := g.Catalog.Unsettled()
	for _, job := range jobs {
		if job.Kind == fence.Undo && !job.Ended() && slices.Contains(removals, job.Ticket) {
			undos = append(undos, job)
		}
	}
	return undos
}

// mayFreeSkipped returns the tickets of the undos that may take back a file which the import leaves out.
func (g *reloadGuard) mayFreeSkipped(undos []*fence.Job) (tickets []mvcc.Timestamp) {
	for _, undo := range undos {
		var spec plan.Spec
		if err := wire.Unmarshal(undo.Spec, &spec); err != nil || spec.Undoes == nil || g.basis.MayRestOn(spec.Undoes.Job) {
			tickets = append(tickets, undo.Ticket)
		}
	}
	return tickets
}

// skipLoadedAfter is for an import that would leave out some file, which one of the undos may be taking back.
func (g *reloadGuard) skipLoadedAfter(ctx context.Context, undos []mvcc.Timestamp) error {
	if _, err := g.Contend(ctx, nil, undos...); err != nil {
		return err
	}
	if err := g.NoteTable(ctx); err != nil {
		return err
	}
	return g.skipLoaded(ctx)
}

func (g *reloadGuard) listAgain(ctx context.Context) error {
	fresh, err := g.planFor(ctx, g.plan.Table)
	if err != nil {
		return err
	}
	if err := g.SavePlan(ctx, fresh); err != nil {
		return err
	}
	return g.BeginAgain(ctx, "a file that it left out may have been undone")
}

// wouldSkip reports whether skip_loaded would by now leave out some of the plan's files.
func (g *reloadGuard) wouldSkip(ctx context.Context) (bool, error) {
	s, err := g.startSkipping(ctx, &g.plan.Recipe)
	if err != nil {
		return false, err
	}
	skipped, err := s.byContent(ctx, g.plan.Objects())
	return len(skipped) > 0, err
}
