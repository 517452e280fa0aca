package source

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
)

// patternsAtOnce bounds the patterns that are being listed. Each may have many requests under way.
const patternsAtOnce = 8

// maxPatternsLength bounds an import's patterns together, since its job's record has them all.
const maxPatternsLength = 64 << 10

// CheckAll is Check for the patterns of one import.
func CheckAll(patterns []string) error {
	length := 0
	for _, pattern := range patterns {
		if err := Check(pattern); err != nil {
			return err
		}
		length += len(pattern)
	}
	if length > maxPatternsLength {
		return fault.New(fault.BadInput, "the sources are longer than %d bytes together: name the files in a manifest", maxPatternsLength)
	}
	return nil
}

// ListAll is List for several patterns, each of which must match a file. The objects are in the patterns' order,
// and one that several match comes only once.
func (s *Sources) ListAll(ctx context.Context, patterns []string, found func(Batch)) ([]Object, error) {
	if len(patterns) == 1 {
		return s.List(ctx, patterns[0], found)
	}
	var ignored atomic.Int64
	all := s.newListing(func(batch Batch) {
		batch.Ignored = int(ignored.Load())
		found(batch)
	})
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var group goroutines.Group
	group.SetLimit(patternsAtOnce)
	matches := make([][]Object, len(patterns))
	for i, pattern := range patterns {
		group.Go(func() (err error) {
			counted := 0
			matches[i], err = s.List(ctx, pattern, func(batch Batch) {
				ignored.Add(int64(batch.Ignored - counted))
				counted = batch.Ignored
				all.noteDoubt(batch.Doubt, batch.BelowHiddenLog)
				if err := all.add(batch.Objects, nil); err != nil { // the limits hold for all patterns together
					stop(err)
				}
			})
			if err != nil {
				stop(err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		stop(err)
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return slices.DeleteFunc(slices.Concat(matches...), func(o Object) bool {
		repeated := !all.seen[o.URL]
		delete(all.seen, o.URL)
		return repeated
	}), nil
}

// AreLocal reports whether there are URLs, and all are of files that a client sends.
func AreLocal(urls []string) bool {
	return len(urls) > 0 && !slices.ContainsFunc(urls, func(url string) bool { return !strings.HasPrefix(url, LocalScheme) })
}
