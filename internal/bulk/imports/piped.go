package imports

import (
	"context"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Piped is what a pipeline adds to the import of one of its files.
type Piped struct {
	Receipt fence.Receipt
	// Once is as in plan.Options.
	Once bool
	// Ticket, unless 0, is its place among the imports. See order.NumberAt.
	Ticket mvcc.Timestamp
	// TakenAt is set if the Ticket is of this try. The file is then refused, as any batch is, once a removal has passed it.
	TakenAt time.Time
	// InCompany says that more are being sent, so that a tick pays.
	InCompany bool
}

// TakeTicket gives a pipeline's file its place before it is sent, unless it has one. Later imports wait for it as they must, until end.
func (s *Service) TakeTicket(ctx context.Context, i *Import) (end func(), _ error) {
	record, _, err := i.job()
	if err != nil || i.Piped.Ticket != 0 {
		return func() {}, err
	}
	pending := s.Announce(job.OnTable(record, i.Table))
	now, _, err := s.Catalog.Now(ctx)
	if err == nil {
		i.Piped.Ticket, i.Piped.TakenAt = order.NumberAt(now), time.Now()
		pending.Number(i.Piped.Ticket)
	}
	return pending.End, err
}

// Contents are those of some files of a pipeline's job.
type Contents struct {
	Files []Content
	// Listed says that a manifest names the files, so that the job's receipt will not have them. Once is as in Piped.
	Listed, Once bool
	// ResolvesDuplicates is as in a loaded.Attempt, and so is Into.
	ResolvesDuplicates bool
	Into               *schema.Table
}

// Content has what a loaded.Read says of those.
type Content struct {
	Identity, Bare loaded.Digest
	FolderValues   string
	Runs           loaded.Runs
}

// tellPipeline comes once the files have been read.
func (g *reloadGuard) tellPipeline(ctx context.Context, in loaded.Files) error {
	const atOnce = 1000
	job := g.attempt.Job
	if job.Receipt.Key == "" {
		return nil
	}
	var files []Content
	for read := range in.Reads {
		if read.Rows > 0 {
			files = append(files, Content{read.Identity(), read.Bare(), read.FolderValues, read.Runs()})
		}
	}
	isListed := g.Spec.Options.Manifest
	if !isListed && len(files) > 0 {
		g.Progress.Update(func(p *catalog.Progress) { p.Content, p.Runs = files[0].Identity, string(files[0].Runs) })
	}
	for some := range slices.Chunk(files, atOnce) {
		contents := Contents{Files: some, Listed: isListed, Once: g.attempt.Once, ResolvesDuplicates: g.attempt.ResolvesDuplicates, Into: g.attempt.Into}
		if err := g.service.Vouch(ctx, job, contents); err != nil {
			return err
		}
		g.Progress.Beat()
	}
	return nil
}

// DependsOnlyOnKeys reports whether the import of a file is small, and needs no earlier one with other primary keys.
// A correction may free a value of another unique key, and no file shows which.
func (i Import) DependsOnlyOnKeys(file source.Object) bool {
	options := i.ParsedOptions()
	mayFree := options.OnDuplicate.Overwrites() && slices.ContainsFunc(i.Table.Indexes[1:], func(index schema.Index) bool { return index.Unique })
	return !mayFree && format.Weight(file, options.Dialect) <= job.BatchBytes
}

// Keys are hashes of all primary keys that a file's import could store.
type Keys struct {
	Hashes []uint64
	// Stopped says that they end at a bad row, which would fail the import.
	Stopped bool
}

// KeysOf reads a file. It reports false if it cannot tell them, or if they are too many.
func (s *Service) KeysOf(ctx context.Context, statement Import, file source.Object, most int) (keys Keys, known bool) {
	_, recipe, err := statement.recipe()
	if err != nil || recipe.FitExport([]source.Object{file}) != nil {
		return keys, false
	}
	table, weight := codec.New(recipe.Table), format.Weight(file, recipe.Options.Dialect)
	if !recipe.NeedsDraft() { // no two rows have one key
		return keys, true
	} else if table.HasOldKey() || recipe.Options.Manifest {
		return keys, false
	}
	pieces, err := format.Cut(file, recipe.Options.Dialect, weight)
	if err != nil {
		return keys, false
	}
	reader, err := s.unrecorded.Reserve(ctx, 0)
	if err != nil {
		return keys, false
	}
	defer reader.Release()
	whole := plan.Assignment{Task: plan.Task{Pieces: pieces, Files: make([]uint32, len(pieces))}}
	result, err := job.AskSourceForStatement(ctx, file.URL, func(ctx context.Context, step func(func())) (plan.Result, error) {
		var key []byte
		var hashes []uint64
		return encode.Read(ctx, s.Sources, &recipe, table, whole, func(rows encode.Rows) error {
			for i := range rows.Len {
				key = columns.AppendEntry(key[:0], rows.Key(), i)
				hashes = append(hashes, xxh3.Hash(key))
			}
			if step(func() { keys.Hashes = hashes }); len(hashes) > most {
				return errUnsuited
			}
			return yield.Pause(ctx)
		})
	})
	keys.Stopped = result.Failure != nil
	return keys, err == nil && result.NeedIDs == 0
}

// ContentOf reads a file, and returns what its job's Progress would have.
func (s *Service) ContentOf(ctx context.Context, statement Import, file source.Object) (loaded.Digest, error) {
	read, err := s.readAtHand(ctx, statement, file, false)
	return read.Identity(), err
}

// Check returns the mistake for which Import would refuse a statement, whatever its files hold.
func (i Import) Check() error {
	_, spec, err := i.job()
	if err != nil {
		return err
	}
	return i.check(spec)
}

// Loaded returns, by URL, the files that skip_loaded would leave out for their names and versions.
func (s *Service) Loaded(ctx context.Context, statement Import, files []source.Object) (map[string]*loaded.Known, error) {
	ledger, listed, err := s.openListed(ctx, statement)
	if err != nil {
		return nil, err
	}
	listed.Files = files
	known := map[string]*loaded.Known{}
	if err := ledger.EachLoaded(ctx, listed, func(url string, k loaded.Known) { known[url] = &k }); err != nil || len(known) == 0 {
		return nil, err
	}
	files = slices.DeleteFunc(slices.Clone(files), func(file source.Object) bool { return known[file.URL] == nil })
	return known, addRuns(ctx, ledger, statement, files, known)
}

// addRuns makes those of loaded files from their samples, so that none need be read.
func addRuns(ctx context.Context, ledger loaded.Ledger, statement Import, files []source.Object, known map[string]*loaded.Known) error {
	_, recipe, err := statement.recipe()
	if err != nil {
		return err
	}
	samples, err := ledger.Samples(ctx, files)
	if err != nil {
		return err
	}
	contents := make([]plan.FileContent, len(files))
	for i, sample := range samples {
		contents[i].Object = files[i]
		contents[i].File = content.File{Sample: sample, Rows: int64(len(sample.First) + len(sample.Last)), FromFolders: content.AllFolders}
	}
	reads, err := recipe.Reads(slices.Values(contents), nil)
	if err != nil {
		return err
	}
	for read := range reads {
		known[read.Object.URL].Runs = read.Runs()
	}
	return nil
}

// LoadedAsItIs is nil unless the table has had a file under its name and with its content. It reads the file only if that may be so.
func (s *Service) LoadedAsItIs(ctx context.Context, statement Import, file source.Object) (*loaded.Known, error) {
	files := []source.Object{file}
	if had, err := s.Loaded(ctx, statement, files); err != nil {
		return nil, err
	} else if known := had[file.URL]; known != nil && !known.Reshaped {
		return known, nil
	}
	ledger, listed, err := s.openListed(ctx, statement)
	if err != nil {
		return nil, err
	}
	if suspects, err := ledger.MayBeLoaded(ctx, files); len(suspects) == 0 || err != nil {
		return nil, err
	}
	read, err := s.readAtHand(ctx, statement, file, listed.State.Former)
	if err != nil {
		return nil, err
	}
	urls, err := ledger.Recognize(ctx, []loaded.Read{read}, listed.Filters, false)
	if !urls[file.URL] {
		return nil, err
	}
	return &loaded.Known{Content: read.Identity(), Runs: read.Runs()}, err
}

func (s *Service) openListed(ctx context.Context, statement Import) (ledger loaded.Ledger, listed loaded.Listed, _ error) {
	ledger = s.LedgerOf(statement.Table.ID)
	_, recipe, err := statement.recipe()
	if err == nil {
		listed.Filters, err = recipe.Filters()
	}
	if err == nil {
		ledger.Shapes, err = recipe.Shapes()
	}
	if err == nil {
		listed.State, err = ledger.Open(ctx)
	}
	return ledger, listed, err
}

// ParsedOptions are zero if Check fails.
func (i Import) ParsedOptions() plan.Options {
	options, _ := plan.ParseOptions(i.Options)
	return options
}
