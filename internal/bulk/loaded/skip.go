package loaded

import (
	"context"
	"errors"
	"slices"
	"sync"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/schema"
)

// skip_loaded leaves out the files that were loaded with the same name and content, and whole or under the same WHERE.
// It does not ask where their rows are, so that deleted rows never come back by themselves.

// lookUp returns, for each of so many things, the marks that count under any of its digests.
func (l Ledger) lookUp(ctx context.Context, count int, digestsOf func(i int) []Digest) ([][]mark, error) {
	type sought struct {
		digest Digest
		owner  int
	}
	var all []sought
	for i := range count {
		for _, d := range digestsOf(i) {
			if d != (Digest{}) {
				all = append(all, sought{d, i})
			}
		}
	}
	// In their order, each batch asks few shards, and those read each stored block only once.
	slices.SortFunc(all, func(a, b sought) int { return compareDigests(a.digest, b.digest) })

	found := make([][]mark, count)
	var mu sync.Mutex
	group, ctx := goroutines.NewGroup(ctx)
	group.SetLimit(batchesAtOnce)
	for batch := range slices.Chunk(all, digestsAtOnce) {
		probes := make([]probe, len(batch))
		for i, s := range batch {
			probes[i].digest = s.digest
		}
		read := func(r *reader) error {
			marks, err := r.marksOf(ctx, probes)
			if err == nil {
				err = r.readFor(ctx, marks...)
			}
			if err != nil {
				return err
			}
			l.progressed()
			mu.Lock()
			defer mu.Unlock()
			for i, s := range batch {
				found[s.owner] = append(found[s.owner], r.counting(marks[i])...)
				l.Basis.add(r, marks[i])
			}
			return nil
		}
		group.Go(func() error { return l.view(ctx, read) })
	}
	return found, group.Wait()
}

// Listed is the files of an import under skip_loaded, before any has been read.
type Listed struct {
	Files []source.Object
	// State and Filters are as in an Attempt.
	State   State
	Filters []uint64
	// Listing names the exact set of Files, which is all that a release before 0.4 recorded. It may be empty.
	Listing string
	// WithoutFolders also looks for each file as a LOAD DATA of 0.6 named it.
	WithoutFolders bool
}

// Loaded returns the URLs of those that their names and versions show to be loaded.
func (l Ledger) Loaded(ctx context.Context, in Listed) (map[string]bool, error) {
	urls := map[string]bool{}
	return urls, l.EachLoaded(ctx, in, func(url string, _ Known) { urls[url] = true })
}

// Known is what a ledger says of a loaded file.
type Known struct {
	// Content is the Identity of its Read. It is zero if the file is Empty of rows, or was loaded before 0.8.0.
	Content Digest
	Empty   bool
	// Reshaped is set unless it was loaded under one of the Ledger's Shapes. Before 0.9.0 none was recorded.
	Reshaped bool
	// Runs are those of its Read. EachLoaded leaves them out: see Samples.
	Runs Runs
}

func (l Ledger) takesShapeOf(m mark) bool {
	return l.Shapes == nil || m.Shape == AnyShape || m.Holding.Origins == schema.OriginRange{} || slices.Contains(l.Shapes, m.Shape)
}

// EachLoaded visits the files that Loaded would return.
func (l Ledger) EachLoaded(ctx context.Context, in Listed, visit func(url string, _ Known)) error {
	marks, err := l.lookUp(ctx, len(in.Files), func(i int) []Digest {
		digests := in.State.byName(in.Files[i], in.Listing)
		if in.WithoutFolders && in.State.Former {
			digests = append(digests, byVersion(WithoutFolders(in.Files[i])))
		}
		return digests
	})
	if errors.Is(err, ErrTableIsGone) { // it was truncated during the listing
		return nil
	}
	for i := range marks {
		if covering := slices.DeleteFunc(marks[i], func(m mark) bool { return !m.Holding.covers(in.Filters) }); len(covering) > 0 {
			m, reshaped := covering[0], !slices.ContainsFunc(covering, l.takesShapeOf)
			visit(in.Files[i].URL, Known{Content: m.Content, Empty: m.Content == Digest{} && m.Holding == Holding{Filter: m.Holding.Filter}, Reshaped: reshaped})
		}
	}
	return err
}

// Samples returns that of the latest file which was loaded under each one's name.
func (l Ledger) Samples(ctx context.Context, files []source.Object) ([]content.Sample, error) {
	marks, err := l.lookUp(ctx, len(files), func(i int) []Digest { return []Digest{byName(files[i])} })
	samples := make([]content.Sample, len(files))
	for i := range marks {
		if kept := standing(marks[i]); len(kept) > 0 {
			samples[i] = kept[len(kept)-1].Sample
		}
	}
	return samples, unlessGone(err)
}

// MayBeLoaded returns the files that have the name of a loaded one, and that may only have been touched, sent or compressed again.
func (l Ledger) MayBeLoaded(ctx context.Context, files []source.Object) (suspects []source.Object, _ error) {
	marks, err := l.lookUp(ctx, len(files), func(i int) []Digest { return []Digest{byName(files[i])} })
	if errors.Is(err, ErrTableIsGone) {
		return nil, nil
	}
	for i, file := range files {
		mayBeIt := func(m mark) bool { return m.mayBeOf(file) }
		if len(marks[i]) >= maxMarks || slices.ContainsFunc(marks[i], mayBeIt) {
			suspects = append(suspects, file)
		}
	}
	return suspects, err
}

// mayBeOf is for a mark under the file's name.
func (m mark) mayBeOf(file source.Object) bool {
	return m.Size == file.Size || m.Size < 0 || format.MayBePacked(file.URL)
}

// MayHaveRowsOf returns the files that may have given the table rows: also under another WHERE, by way of a query, or before they were sent again.
func (l Ledger) MayHaveRowsOf(ctx context.Context, files []source.Object) (map[string]bool, error) {
	state, err := l.Open(ctx)
	if err != nil {
		return nil, unlessGone(err)
	}
	// Each file has two places: for its version, and for its name.
	marks, err := l.lookUp(ctx, 2*len(files), func(i int) []Digest {
		if i%2 == 0 {
			return state.byName(files[i/2], "")
		}
		return []Digest{byName(files[i/2])}
	})
	urls := map[string]bool{}
	for i := range marks {
		file := files[i/2]
		if slices.ContainsFunc(standing(marks[i]), func(m mark) bool { return m.Holding.Origins != schema.OriginRange{} && (i%2 == 0 || m.mayBeOf(file)) }) {
			urls[file.URL] = true
		}
	}
	return urls, unlessGone(err)
}

// Recognize returns the URLs of the files that were loaded with the same name and content. With renew it marks
// their new versions, so that they need not be read again.
func (l Ledger) Recognize(ctx context.Context, reads []Read, filters []uint64, renew bool) (map[string]bool, error) {
	files := make([]File, len(reads))
	for i, read := range reads {
		files[i] = read.file()
	}
	marks, err := l.lookUp(ctx, len(files), func(i int) []Digest { return files[i].namedContent() })
	if errors.Is(err, ErrTableIsGone) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	urls := map[string]bool{}
	var renewed []*storedLoad
	for i, file := range files {
		for _, m := range slices.Backward(marks[i]) {
			if m.Name == file.nameHash() && m.Holding.covers(filters) && l.takesShapeOf(m) {
				urls[file.URL] = true
				version := File{Version: file.Version, renews: file.identity()}
				renewed = append(renewed, &storedLoad{By: m.By, Load: Load{Holding: m.Holding, Shape: m.Shape, Files: []File{version}}})
				break
			}
		}
	}
	if !renew {
		return urls, nil
	}
	w := writer{Ledger: l, onlyMarks: true}
	return urls, unlessGone(w.write(ctx, func(add func(stamp, Load) error) (err error) {
		for i := 0; i < len(renewed) && err == nil; i++ {
			err = add(renewed[i].By, renewed[i].Load)
		}
		return err
	}))
}
