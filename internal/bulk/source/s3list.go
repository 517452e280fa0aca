package source

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wait"
)

const (
	pageSize = 1000
	// maxSegments bounds the parts of a listing that are read at once.
	maxSegments = 64
)

// errUnordered says that a listing cannot be read in segments.
var errUnordered = errors.New("the object store does not list in byte order")

// lister lists one pattern. All that a store must get right is that each page
// names the next, which takes a round trip for each. So the lister also guesses keys
// further on, and reads a segment from each. A segment stops only once it has
// met the next one's first key: a bad guess costs a request, never a key.
// At the first sign of another order, it reads page after page instead.
type lister struct {
	caller
	pattern string
	keys    glob
	found   *listing
	running atomic.Int32
	folders sync.Map // of the guesses, each with its func() (bool, error) for hasLookalike
	// lookAround starts, once, the requests for what says which of the files count.
	lookAround func()
}

// segment is the keys that follow a guess.
type segment struct {
	after string
	next  *segment
	// opened is closed once first is set. That stays empty if the guess was of no use.
	opened chan struct{}
	first  string
}

func (s *objectStore) newLister(pattern string, found *listing) (*lister, error) {
	bucket, keyPattern := splitURL(pattern)
	if bucket == "" || strings.ContainsAny(bucket, "*?") || keyPattern == "" || strings.HasSuffix(keyPattern, "/") {
		return nil, fault.New(fault.BadInput, "%s must name one bucket and files in it, as in s3://bucket/night/*.csv", pattern)
	}
	keys, err := compileGlob(keyPattern, found.isData)
	if listsByFolder(bucket) {
		keys.prefix, _ = path.Split(keys.prefix)
	}
	return &lister{caller: caller{store: s, bucket: bucket}, pattern: pattern, keys: keys, found: found, lookAround: func() {}}, err
}

func (s *objectStore) list(ctx context.Context, pattern string, found *listing) error {
	l, err := s.newLister(pattern, found)
	if err != nil {
		return err
	}
	if _, key := splitURL(pattern); !strings.ContainsAny(key, "*?") {
		return l.readInTurn(ctx, key)
	}
	all, ctx := goroutines.NewGroup(ctx)
	l.lookAround = wait.OnceFunc(func() {
		l.findTablesAbove(ctx, all)
		all.Go(func() error { return l.findCommitMarkers(ctx) })
	})
	all.Go(func() error {
		if !listsByFolder(l.bucket) {
			segments, ctx := goroutines.NewGroup(ctx)
			l.start(ctx, segments, &segment{})
			if err := segments.Wait(); !errors.Is(err, errUnordered) {
				return err
			}
		}
		return l.readInTurn(ctx, "")
	})
	return all.Wait()
}

// listsByFolder knows a directory bucket (S3 Express), which lists only whole folders, and in no order.
func listsByFolder(bucket string) bool {
	return strings.HasSuffix(bucket, "--x-s3") || strings.HasSuffix(bucket, "--xa-s3")
}

// readInTurn reads page after page, to the end or until it meets the named key.
func (l *lister) readInTurn(ctx context.Context, named string) error {
	for token := ""; ; {
		p, err := l.readPage(ctx, "", token)
		if err != nil {
			return err
		}
		if !slices.IsSorted(p.keys) {
			l.found.hold(true)
		}
		token = p.token
		last := token == "" || slices.Contains(p.keys, named)
		if last {
			l.found.hold(false)
		}
		if err := l.add(ctx, p); err != nil || last {
			return err
		}
	}
}

func (l *lister) start(ctx context.Context, group *goroutines.Group, s *segment) {
	l.running.Add(1)
	group.Go(func() error {
		defer l.running.Add(-1)
		return l.readSegment(ctx, group, s)
	})
}

func (l *lister) readSegment(ctx context.Context, group *goroutines.Group, s *segment) error {
	p, err := l.open(ctx, s)
	for last := s.after; err == nil; p, err = l.readPage(ctx, "", p.token) {
		if !slices.IsSorted(p.keys) || len(p.keys) > 0 && p.keys[0] < last {
			return errUnordered
		}
		if err := l.add(ctx, p); err != nil || p.token == "" {
			return err
		}
		if len(p.keys) == 0 {
			continue
		}
		if met, err := s.meetsNext(ctx, p.keys); met || err != nil {
			return err
		}
		last = p.keys[len(p.keys)-1]
		rest := keyRange{after: last}
		if s.next != nil {
			rest.before = s.next.after
		}
		guesses := guessPageEnds(p.keys[0], rest, len(l.keys.prefix))
		for _, guess := range slices.Backward(guesses[:min(len(guesses), max(maxSegments-int(l.running.Load()), 0))]) {
			s.next = &segment{after: guess, next: s.next, opened: make(chan struct{})}
			l.start(ctx, group, s.next)
		}
	}
	return err
}

// meetsNext reports whether another segment goes on from a page with these keys.
func (s *segment) meetsNext(ctx context.Context, keys []string) (bool, error) {
	last := keys[len(keys)-1]
	for ; s.next != nil && s.next.after <= last; s.next = s.next.next {
		select {
		case <-s.next.opened:
		case <-ctx.Done():
			return false, ctx.Err()
		}
		switch first := s.next.first; {
		case first == "":
		case first >= last && s.next.after == last, slices.Contains(keys, first):
			return true, nil
		default:
			return false, errUnordered
		}
	}
	return false, nil
}

// open reads a segment's first page, which is empty if the guess is of no use.
//
// Stores that keep real folders give hub/ before hub-z/, against byte order. Where
// that puts a key on the other side of a guess, there is no telling on which side the store takes it to be.
func (l *lister) open(ctx context.Context, s *segment) (p page, err error) {
	if s.after == "" {
		return l.readPage(ctx, "", "")
	}
	defer close(s.opened)
	var requests goroutines.Group
	var doubtful atomic.Bool
	requests.Go(func() (err error) {
		p, err = l.readPage(ctx, s.after, "")
		return err
	})
	for at := len(l.keys.prefix); at < len(s.after); at++ {
		if s.after[at] != '/' {
			continue
		}
		probe, _ := l.folders.LoadOrStore(s.after[:at], wait.OnceValues(func() (bool, error) { return l.hasLookalike(ctx, s.after[:at]) }))
		requests.Go(func() error {
			has, err := probe.(func() (bool, error))()
			doubtful.CompareAndSwap(false, has)
			return err
		})
	}
	switch err := requests.Wait(); {
	case fault.Is(err, fault.BadInput): // some stores refuse start-after, and any other cause will come again
		return page{}, errUnordered
	case err != nil || doubtful.Load() || len(p.keys) == 0:
		return page{}, err
	case p.keys[0] < s.after:
		return page{}, errUnordered
	case slices.Compare(strings.Split(p.keys[0], "/"), strings.Split(s.after, "/")) < 0:
		return page{}, nil
	}
	s.first = p.keys[0]
	return p, nil
}

// hasLookalike reports whether a name may be the folder's, followed by a character below the slash.
func (l *lister) hasLookalike(ctx context.Context, folder string) (bool, error) {
	p, err := l.listPage(ctx, l.pattern, pageQuery{prefix: folder, delimiter: "/", size: pageSize})
	like := func(name string) bool { return name > folder && name < folder+"/" }
	return p.truncated || slices.ContainsFunc(p.folders, like) ||
		slices.ContainsFunc(p.files, func(f file) bool { return like(f.key) }), err
}

func (l *lister) readPage(ctx context.Context, after, token string) (page, error) {
	query := pageQuery{prefix: l.keys.prefix, after: after, token: token, size: pageSize}
	if !l.keys.deep {
		query.delimiter = "/"
	}
	p, err := l.listPage(ctx, l.pattern, query)
	if err != nil {
		return page{}, err
	}
	l.lookAround() // only now is it known that the bucket answers, and by which route
	l.note(p)
	p.files = slices.DeleteFunc(p.files, func(f file) bool { return strings.HasSuffix(f.key, "/") })
	for _, file := range p.files {
		p.keys = append(p.keys, file.key)
	}
	return p, nil
}

// note passes on the names that say which files count.
func (l *lister) note(p page) {
	for _, folder := range p.folders {
		l.found.note(s3Scheme + l.bucket + "/" + folder)
	}
	for _, file := range p.files {
		o := file.object(l.bucket)
		l.found.note(o.URL)
		if name := path.Base(file.key); isCommitMarker(name) || name == SuccessMarker {
			l.found.markers.Store(o.URL, o)
		}
	}
}

// add holds back a file whose version is the current second, or a rewrite after its reading could keep that.
func (l *lister) add(ctx context.Context, p page) error {
	var objects []Object
	var ignored []string
	for _, file := range p.files {
		switch l.keys.match(file.key) {
		case matched:
			if !file.settles.IsZero() && !wait.Sleep(ctx, time.Until(file.settles)) {
				return ctx.Err()
			}
			objects = append(objects, file.object(l.bucket))
		case passedOver:
			ignored = append(ignored, file.key)
		}
	}
	return l.found.add(objects, ignored)
}
