package source

import (
	"context"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
)

// lookUp adds named objects of one bucket to a listing.
//
// A request for each would take a large night most of a minute, and their folder may hold a year of other nights.
// So it asks for the one page that begins at each run of names. The names that the page lacks are halved and asked for
// again, down to a single name, for which the store's order no longer matters.
func (s *objectStore) lookUp(ctx context.Context, entries []entry, found *listing) error {
	slices.SortFunc(entries, func(a, b entry) int { return strings.Compare(a.URL, b.URL) })
	size := pageSize / 2 // which leaves a page room for other files among the named ones
	if bucket, _ := splitURL(entries[0].URL); listsByFolder(bucket) {
		size = len(entries)
	}
	for runs := slices.Collect(slices.Chunk(entries, size)); len(runs) > 0; {
		group, ctx := goroutines.NewGroup(ctx)
		group.SetLimit(maxSegments)
		for i, run := range runs {
			group.Go(func() (err error) {
				runs[i], err = s.lookUpRun(ctx, run, found)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		var halves [][]entry
		for _, rest := range runs {
			halves = slices.AppendSeq(halves, slices.Chunk(rest, max((len(rest)+1)/2, 1)))
		}
		runs = halves
	}
	return nil
}

// lookUpRun returns the entries that it has neither found nor shown to be missing.
func (s *objectStore) lookUpRun(ctx context.Context, run []entry, found *listing) (rest []entry, err error) {
	bucket, first := splitURL(run[0].URL)
	if bucket == "" || first == "" {
		return nil, run[0].missing()
	}
	keys := glob{prefix: first, deep: true, names: map[string]bool{}}
	for _, e := range run {
		_, key := splitURL(e.URL)
		keys.names[key] = true
		for !strings.HasPrefix(key, keys.prefix) {
			keys.prefix = withoutLastRune(keys.prefix)
		}
	}
	if listsByFolder(bucket) {
		keys.prefix, _ = path.Split(keys.prefix)
	}
	l := &lister{caller: caller{store: s, bucket: bucket}, pattern: run[0].URL, keys: keys, found: found, lookAround: func() {}}
	exhaustive := len(run) == 1 || listsByFolder(bucket)
	switch {
	case len(run) == 1:
		err = l.readInTurn(ctx, first)
	case exhaustive:
		err = l.readInTurn(ctx, "")
	default:
		var p page
		if p, err = l.readPage(ctx, withoutLastRune(first), ""); err == nil {
			err = l.add(ctx, p)
		} else if fault.Is(err, fault.BadInput) { // some stores refuse start-after, and any other cause will come again
			err = nil
		}
	}
	rest = slices.DeleteFunc(run, func(e entry) bool { return found.has(e.URL) })
	if err == nil && exhaustive && len(rest) > 0 {
		if found.atHand {
			return nil, nil
		}
		err = rest[0].missing()
	}
	return rest, err
}

func withoutLastRune(text string) string {
	_, size := utf8.DecodeLastRuneInString(text)
	return text[:len(text)-size]
}
