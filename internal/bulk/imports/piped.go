package imports

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
)

// Piped is what a pipeline adds to the import of one of its files.
type Piped struct {
	Receipt fence.Receipt
	// Once is as in plan.Options.
	Once bool
	// Ticket, unless 0, is its place among the imports. See order.NumberAt.
	Ticket mvcc.Timestamp
	// InCompany says that more are being sent, so that a tick pays.
	InCompany bool
}

// Contents are those of some files of a pipeline's job.
type Contents struct {
	Digests []loaded.Digest
	// Listed says that a manifest names the files, so that the job's receipt will not have them. Once is as in Piped.
	Listed, Once bool
}

// tellPipeline comes once the files have been read.
func (g *reloadGuard) tellPipeline(ctx context.Context, in loaded.Files) error {
	const atOnce = 1000
	job := g.attempt.Job
	if job.Receipt.Key == "" {
		return nil
	}
	var digests []loaded.Digest
	for read := range in.Reads {
		if read.Rows > 0 {
			digests = append(digests, read.Identity())
		}
	}
	isListed := g.Spec.Options.Manifest
	if !isListed && len(digests) > 0 {
		g.Progress.Update(func(p *catalog.Progress) { p.Content = digests[0] })
	}
	for some := range slices.Chunk(digests, atOnce) {
		if err := g.service.Vouch(ctx, job, Contents{Digests: some, Listed: isListed, Once: g.attempt.Once}); err != nil {
			return err
		}
		g.Progress.Beat()
	}
	return nil
}

// KeysOf reads a small file, and returns hashes of all primary keys that its import could store. It reports false if
// it cannot tell, or if they are too many.
func (s *Service) KeysOf(ctx context.Context, statement Import, file source.Object, most int) (keys []uint64, known bool) {
	_, recipe, err := statement.recipe()
	if err != nil || recipe.FitExport([]source.Object{file}) != nil {
		return nil, false
	}
	table, weight := codec.New(recipe.Table), format.Weight(file, recipe.Options.Dialect)
	if !recipe.NeedsDraft() || table.HasOldKey() || recipe.Options.Manifest || weight > job.BatchBytes {
		return nil, false
	}
	pieces, err := format.Cut(file, recipe.Options.Dialect, weight)
	if err != nil {
		return nil, false
	}
	reader, err := s.unrecorded.Reserve(ctx, 0)
	if err != nil {
		return nil, false
	}
	defer reader.Release()
	whole := plan.Assignment{Task: plan.Task{Pieces: pieces, Files: make([]uint32, len(pieces))}}
	// What stops the reading at a bad row would stop the import too.
	result, err := job.AskSourceForStatement(ctx, file.URL, func(ctx context.Context, step func(func())) (plan.Result, error) {
		var key []byte
		var hashes []uint64
		return encode.Read(ctx, s.Sources, &recipe, table, whole, func(rows encode.Rows) error {
			for i := range rows.Len {
				key = columns.AppendEntry(key[:0], rows.Key(), i)
				hashes = append(hashes, xxh3.Hash(key))
			}
			if step(func() { keys = hashes }); len(hashes) > most {
				return errUnsuited
			}
			return yield.Pause(ctx)
		})
	})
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
	return known, ledger.EachLoaded(ctx, listed, func(url string, k loaded.Known) { known[url] = &k })
}

// LoadedAsItIs is nil unless the table has had a file under its name and with its content. It reads the file only if that may be so.
func (s *Service) LoadedAsItIs(ctx context.Context, statement Import, file source.Object) (known *loaded.Known, _ error) {
	ledger, listed, err := s.openListed(ctx, statement)
	if err != nil {
		return nil, err
	}
	listed.Files = []source.Object{file}
	if err := ledger.EachLoaded(ctx, listed, func(_ string, k loaded.Known) { known = &k }); known != nil || err != nil {
		return known, err
	}
	if suspects, err := ledger.MayBeLoaded(ctx, listed.Files); len(suspects) == 0 || err != nil {
		return nil, err
	}
	read, err := s.readAtHand(ctx, statement, file, listed.State.Former)
	if err != nil {
		return nil, err
	}
	urls, err := ledger.Recognize(ctx, []loaded.Read{read}, listed.Filters, false)
	if urls[file.URL] {
		known = &loaded.Known{Content: read.Identity()}
	}
	return known, err
}

func (s *Service) openListed(ctx context.Context, statement Import) (ledger loaded.Ledger, listed loaded.Listed, _ error) {
	ledger = s.LedgerOf(statement.Table.ID)
	_, recipe, err := statement.recipe()
	if err == nil {
		listed.Filters, err = recipe.Filters()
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
