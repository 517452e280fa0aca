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

func (s *objectStore) newLister(pattern string) (*lister, error) {
	bucket, keyPattern := splitURL(pattern)
	if strings.ContainsAny(bucket, "*?") || keyPattern == "" || strings.HasSuffix(keyPattern, "/") {
		return nil, fault.New(fault.BadInput, "%s must name one bucket and files in it, as in s3://bucket/night/*.csv", pattern)
	}
	keys, err := compileGlob(keyPattern)
	return &lister{store: s, pattern: pattern, bucket: bucket, keys: keys}, err
}

func (s *objectStore) list(ctx context.Context, pattern string, found *listing) error {
	l, err := s.newLister(pattern)
	if err != nil {
		return err
	}
	l.found = found
	l.group, ctx = errgroup.WithContext(ctx)
	if _, key := splitURL(pattern); l.keys.prefix == key {
		l.start(ctx, keyRange{last: key})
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
		p, err := l.page(ctx, r)
		if err != nil {
			return err
		}
		if err := l.found.add(p.Matches); err != nil || !p.More {
			return err
		}
		r.after = p.Last
		guesses := guessPageEnds(p.First, r, len(l.keys.prefix))
		for _, end := range guesses[:min(len(guesses), max(maxListers-int(l.running.Load()), 0))] {
			l.start(ctx, keyRange{after: r.after, last: end})
			r.after = end
		}
	}
}

// Page is the start of a range of keys.
type Page struct {
	Matches     []Object
	First, Last string // keys, whether or not they match
	More        bool
}

// PageRequest names the keys above After, up to and including Last.
type PageRequest struct {
	Endpoint, Pattern string
	After, Last       string
}

// ListPage reads a page for another node's listing, with one attempt.
func (s *Sources) ListPage(ctx context.Context, req PageRequest) (Page, error) {
	store, err := s.store()
	if err != nil {
		return Page{}, err
	}
	// Another store's page would leave files out, and no later step would notice.
	if store.core.EndpointURL().String() != req.Endpoint {
		return Page{}, fault.New(fault.BadInput, "this node has another AWS_ENDPOINT_URL")
	}
	l, err := store.newLister(req.Pattern)
	if err != nil {
		return Page{}, err
	}
	p, err := l.readPage(ctx, keyRange{req.After, req.Last})
	if err != nil {
		return Page{}, describe(req.Pattern, err)
	}
	return p, nil
}

// page reads the first page here, so that a small listing needs no other node.
func (l *lister) page(ctx context.Context, r keyRange) (p Page, err error) {
	if help := l.found.Helper; help != nil && r.after != "" {
		if p, err = help(ctx, PageRequest{l.store.core.EndpointURL().String(), l.pattern, r.after, r.last}); err == nil {
			return p, nil
		}
	}
	err = retry(ctx, l.pattern, func() (err error) {
		p, err = l.readPage(ctx, r)
		return err
	})
	return p, err
}

func (l *lister) readPage(ctx context.Context, r keyRange) (Page, error) {
	p, count := Page{Last: r.after}, 0
	options := minio.ListObjectsOptions{Prefix: l.keys.prefix, Recursive: l.keys.deep, StartAfter: r.after, MaxKeys: pageSize, FetchOwner: new(false)}
	for info := range l.store.core.ListObjectsIter(ctx, l.bucket, options) {
		switch {
		case info.Err != nil:
			return p, info.Err
		case r.endsBefore(info.Key):
			return p, nil
		case strings.HasSuffix(info.Key, "/"):
			continue // a folder
		case info.Key <= p.Last:
			return p, fault.New(fault.BadInput, "cannot list %s: the object store gave %q after %q, out of order", l.pattern, info.Key, p.Last)
		}
		if l.keys.MatchString(info.Key) {
			p.Matches = append(p.Matches, Object{URL: s3Scheme + l.bucket + "/" + info.Key, Size: info.Size, Version: objectVersion(info)})
		}
		if p.Last = info.Key; count == 0 {
			p.First = info.Key
		}
		if count++; count == pageSize || p.Last == r.last {
			p.More = p.Last != r.last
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
