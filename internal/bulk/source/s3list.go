package source

import (
	"context"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/fault"
)

const (
	pageSize = 1000
	// maxListers bounds the key ranges that are listed at once.
	maxListers = 24
)

// keyRange holds the keys above after, up to and including last. An empty last has no end.
type keyRange struct{ after, last string }

func (r keyRange) endsBefore(key string) bool { return r.last != "" && key > r.last }

// lister lists one pattern. S3 gives a page at a time, each naming the next, so
// the lister guesses where later pages start and asks for them together. The
// ranges always tile the key space: a bad guess costs a request, never a key.
type lister struct {
	store   *objectStore
	pattern string
	bucket  string
	keys    glob
	found   *listing
	group   *errgroup.Group
	running atomic.Int32
}

func (s *objectStore) list(ctx context.Context, pattern string, found *listing) error {
	bucket, keyPattern := splitURL(pattern)
	if strings.ContainsAny(bucket, "*?") || keyPattern == "" || strings.HasSuffix(keyPattern, "/") {
		return fault.New(fault.BadInput, "%s must name one bucket and files in it, as in s3://bucket/night/*.csv", pattern)
	}
	keys, err := compileGlob(keyPattern)
	if err != nil {
		return err
	}
	l := &lister{store: s, pattern: pattern, bucket: bucket, keys: keys, found: found}
	l.group, ctx = errgroup.WithContext(ctx)
	if keys.prefix == keyPattern {
		l.start(ctx, keyRange{last: keyPattern})
	} else {
		l.start(ctx, keyRange{})
	}
	return l.group.Wait()
}

func (l *lister) start(ctx context.Context, r keyRange) {
	l.running.Add(1)
	l.group.Go(func() error {
		defer l.running.Add(-1)
		return l.listRange(ctx, r)
	})
}

func (l *lister) listRange(ctx context.Context, r keyRange) error {
	for {
		var p page
		err := retry(ctx, l.pattern, func() (err error) {
			p, err = l.readPage(ctx, r)
			return err
		})
		if err != nil {
			return err
		}
		if err := l.found.add(p.matches); err != nil || !p.more {
			return err
		}
		r.after = p.last
		guesses := guessPageEnds(p.first, r, len(l.keys.prefix))
		for _, end := range guesses[:min(len(guesses), max(maxListers-int(l.running.Load()), 0))] {
			l.start(ctx, keyRange{after: r.after, last: end})
			r.after = end
		}
	}
}

type page struct {
	matches     []Object
	first, last string // keys, whether or not they match
	more        bool
}

func (l *lister) readPage(ctx context.Context, r keyRange) (page, error) {
	p, count := page{last: r.after}, 0
	options := minio.ListObjectsOptions{Prefix: l.keys.prefix, Recursive: l.keys.deep, StartAfter: r.after, MaxKeys: pageSize, FetchOwner: new(false)}
	for info := range l.store.core.ListObjectsIter(ctx, l.bucket, options) {
		switch {
		case info.Err != nil:
			return p, info.Err
		case r.endsBefore(info.Key):
			return p, nil
		case strings.HasSuffix(info.Key, "/"):
			continue // a folder
		case info.Key <= p.last:
			return p, fault.New(fault.BadInput, "cannot list %s: the object store gave %q after %q, out of order", l.pattern, info.Key, p.last)
		}
		if l.keys.MatchString(info.Key) {
			p.matches = append(p.matches, Object{URL: s3Scheme + l.bucket + "/" + info.Key, Size: info.Size, Version: objectVersion(info)})
		}
		if p.last = info.Key; count == 0 {
			p.first = info.Key
		}
		if count++; count == pageSize || p.last == r.last {
			p.more = p.last != r.last
			return p, nil
		}
	}
	return p, ctx.Err() // the iterator ends quietly when cancelled
}

// guessPageEnds returns rising keys inside rest, given that a full page ran from
// first to rest.after. It counts up the character before the first one that
// changed within that page, which for numbered files lands on exact pages.
func guessPageEnds(first string, rest keyRange, fixed int) []string {
	last, same := rest.after, 0
	for same < len(first) && same < len(last) && first[same] == last[same] {
		same++
	}
	for at := same - 1; at >= fixed; at-- {
		if guesses := countUp(rest, at); len(guesses) > 0 {
			return guesses
		}
	}
	if rest.last == "" && same < len(last) {
		return countUp(rest, same)
	}
	return nil
}

// countUp returns the keys inside rest that differ from its start only at one position.
func countUp(rest keyRange, at int) []string {
	const most = 9
	var keys []string
	for c := rest.after[at]; c < highestLike(rest.after[at]) && len(keys) < most; c++ {
		key := rest.after[:at] + string(c+1) + rest.after[at+1:]
		if rest.last != "" && key >= rest.last {
			break
		}
		keys = append(keys, key)
	}
	return keys
}

// highestLike returns the last character of c's kind, or 0 if c is not used for counting.
func highestLike(c byte) byte {
	for _, kind := range []string{"09", "az", "AZ"} {
		if kind[0] <= c && c <= kind[1] {
			return kind[1]
		}
	}
	return 0
}
