package source

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"bulkhead/internal/base/fault"
)

const (
	// MaxObjects is the most files that one import may match, however much memory there is.
	MaxObjects = 1_000_000
	// A coordinator keeps a file in its listing, its tasks and their encoded plan. That takes
	// about objectBytes, and nameCopies of its URL and version.
	objectBytes, nameCopies = 512, 4
	// seenBytes is what a name that was passed over takes beside its text.
	seenBytes = 64
)

// Batch is one step of a listing.
type Batch struct {
	// Objects are in no order and in no other batch. There may be none.
	Objects []Object
	// The rest are totals so far. Ignored counts the files that wildcards passed over.
	Files, Ignored int
	Bytes          int64
	// Doubt, in a last batch, names a check of the files that the store has not allowed.
	Doubt string
	// BelowHiddenLog, in one batch for each pattern, has its files if the store would not say whether they are a table's.
	BelowHiddenLog []Object
}

// List returns the objects that match pattern, sorted by URL. No match is an error, and so are more than Config.Memory has room for.
// Found, if not nil, gets each batch as it arrives, one call at a time. It holds up the listing while it runs.
func (s *Sources) List(ctx context.Context, pattern string, found func(Batch)) ([]Object, error) {
	if err := Check(pattern); err != nil {
		return nil, err
	}
	l := s.newListing(found)
	switch err := s.list(ctx, pattern, l); {
	case err != nil:
		return nil, err
	case len(l.objects) == 0 && s.atHand:
		return nil, nil
	case len(l.objects) == 0 && len(l.seen) > 0:
		return nil, fault.New(fault.FilesMissing, "no file matches %s, except %d that wildcards pass over because a name in their path begins with _ or a dot", pattern, len(l.seen))
	case len(l.objects) == 0:
		return nil, fault.New(fault.FilesMissing, "no file matches %s", pattern)
	}
	slices.SortFunc(l.objects, func(a, b Object) int { return strings.Compare(a.URL, b.URL) })
	if strings.ContainsAny(pattern, "*?") {
		if err := s.refuseStrayFiles(ctx, pattern, l); err != nil && !s.excuses(err) {
			return nil, err
		}
	}
	return l.objects, nil
}

// AtHand returns sources whose patterns and manifests give the files that are there, however many others are missing.
func (s *Sources) AtHand() *Sources {
	lenient := *s
	lenient.atHand = true
	return &lenient
}

func (s *Sources) excuses(err error) bool { return s.atHand && fault.Is(err, fault.FilesMissing) }

// refuseStrayFiles fails if a wildcard has matched a file that its writer does not count as data.
func (s *Sources) refuseStrayFiles(ctx context.Context, pattern string, l *listing) error {
	if err := cmp.Or(l.refuseTables(), l.judgeUnlisted()); err != nil {
		return err
	}
	if err := l.refuseHalfCopied(pattern); err != nil {
		return err
	}
	if err := s.refuseUnfinishedExports(ctx, pattern, l); err != nil {
		return err
	}
	return s.refuseUncommitted(ctx, l)
}

func (s *Sources) list(ctx context.Context, pattern string, found *listing) error {
	if path, ok := strings.CutPrefix(pattern, fileScheme); ok {
		folder, err := s.folder()
		if err != nil {
			return err
		}
		return folder.list(ctx, path, found)
	}
	store, err := s.store()
	if err != nil {
		return err
	}
	return store.list(ctx, pattern, found)
}

// listing collects what parallel listers find, and drops what they find again.
type listing struct {
	isData func(name string) bool
	found  func(Batch)
	// atHand is as in its Sources.
	atHand bool
	// tables has the tableFormat of each folder that is known to be a table's, and markers the Object of each commit marker, by URL.
	tables, markers sync.Map
	// unlisted has the tableFormat of each log, by its URL, of which the store would not say whether it is there.
	unlisted sync.Map
	// hidesMarkers is set if it would not list the commit markers.
	hidesMarkers atomic.Bool

	mu      sync.Mutex
	seen    map[string]bool
	objects []Object
	bytes   int64
	doubt   string
	// belowHidden is for the next batch.
	belowHidden []Object
	// room is the memory that is left for more.
	room int64
	// The objects from announced on have been in no batch yet. They stay out of them while holding is set.
	announced int
	holding   bool
}

var errTooManyObjects = fault.New(fault.BadInput, "more than %d files match: import them in several jobs", MaxObjects)

func (s *Sources) newListing(found func(Batch)) *listing {
	return &listing{isData: s.isData, found: found, atHand: s.atHand, seen: map[string]bool{}, room: s.memory}
}

func (l *listing) has(url string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.seen[url]
}

// hold keeps objects out of the batches, or ends that. Reading ahead pays only if a batch's files are neighbours by name.
func (l *listing) hold(holding bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holding = holding
}

func (l *listing) noteDoubt(doubt string, belowHidden []Object) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.doubt, l.belowHidden = cmp.Or(l.doubt, doubt), append(l.belowHidden, belowHidden...)
}

func (l *listing) add(objects []Object, ignored []string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	batch := Batch{Bytes: l.bytes, Doubt: l.doubt, BelowHiddenLog: l.belowHidden}
	l.belowHidden = nil
	for _, o := range objects {
		if !l.seen[o.URL] {
			l.seen[o.URL] = true
			l.objects = append(l.objects, o)
			batch.Bytes += o.Size
			l.room -= int64(objectBytes + nameCopies*(len(o.URL)+len(o.Version)))
		}
	}
	for _, name := range ignored {
		if !l.seen[name] {
			l.seen[name] = true
			l.room -= int64(seenBytes + len(name))
		}
	}
	if len(l.objects) > MaxObjects {
		return errTooManyObjects
	} else if l.room < 0 {
		return fault.New(fault.BadInput, "too many files for this node's --memory, which has room for about %d of them: "+
			"import them in several jobs, or give the nodes more memory", len(l.objects))
	}
	batch.Files, batch.Ignored = len(l.objects), len(l.seen)-len(l.objects)
	l.bytes = batch.Bytes
	if !l.holding {
		batch.Objects, l.announced = slices.Clone(l.objects[l.announced:]), len(l.objects)
	}
	if l.found != nil {
		l.found(batch)
	}
	return nil
}
