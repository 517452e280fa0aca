package pipeline

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/source"
)

// A poller finds files in two ways. The sweep goes through all names, a few pages a second, and leaves none out.
// The looks list a few names from each cursor at every poll, and are what makes it quick. Neither costs more for old files.

const (
	pageSize = 1000
	// The sweep reads so many pages a second, or the larger number for hurryFor after a late name has turned up.
	sweptPages, hurriedPages = 2, 32
	hurryFor                 = time.Minute
	// A page costs the store about as much as so many looks.
	looksInAPage = 4
	looksAtOnce  = 32
	// pagesInALook leaves a burst of files to the next poll, which goes on from there.
	pagesInALook = 8
	// silence is how long a listing may take before the pipeline says so. The source tries for longer.
	silence   = 5 * time.Second
	saveEvery = 30 * time.Second
)

// places is what the next owner needs, to go on where this one is.
type places struct {
	Cursors cursors
	Sweep   source.Position
	// Pages is how many the last whole sweep had, or 0 during the first. Swept counts those of the present one.
	Pages, Swept int
}

// finder is a source.Watch.
type finder interface {
	Page(ctx context.Context, from source.Position, size int) (source.Page, error)
}

// recorder is what a poller needs of the pipeline.
type recorder interface {
	// see enters some files, and returns the URLs of those that it had not seen.
	see(ctx context.Context, files []source.Object, backlog bool) (map[string]bool, error)
	restore(ctx context.Context, pattern string) (encoded []byte, _ error)
	save(ctx context.Context, pattern string, encoded []byte) error
	trouble(part string, err error)
}

// poller watches one pattern.
type poller struct {
	recorder
	pattern string
	every   time.Duration
	store   finder
	watch   *source.Watch
	// polled, if set, is nudged after each poll. That then leaves no burst of files to the next, since their order matters.
	polled chan struct{}
	// sweepNow and lookNow ask for a round before it is due.
	sweepNow, lookNow chan chan<- error

	mu sync.Mutex
	places
	known known
	// asking counts the pages that are asking the history about each URL. Only one of them will hear that it is new.
	asking map[string]int
	// frontier is the series that the first sweep is in the midst of.
	frontier   string
	hurryUntil time.Time
	// owed is when the oldest poll began that has not succeeded, or zero.
	owed time.Time
	// isInBurst is set while the sweep may be in the midst of new files.
	isInBurst bool
	// unsettled gathers such files during pollNow.
	unsettled map[string]source.Object
}

func (o *owner) newPoller(pattern string, every time.Duration) (*poller, error) {
	watch, err := o.sources.Watch(pattern)
	if err != nil {
		return nil, err
	}
	p := newPoller(o, watch, pattern, watch.Top(), every)
	if p.watch = watch; o.ordered {
		p.polled = o.found
	}
	return p, nil
}

func newPoller(to recorder, store finder, pattern, top string, every time.Duration) *poller {
	return &poller{
		asking: map[string]int{}, recorder: to, pattern: pattern, every: every, store: store, places: places{Cursors: newCursors(top)}, owed: time.Unix(0, 0),
		sweepNow: make(chan chan<- error), lookNow: make(chan chan<- error),
	}
}

// polledTo is the time up to which it has done all the polls that were due.
func (p *poller) polledTo() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return cmp.Or(p.owed, time.Now())
}

// hasCaughtUp reports whether all polls that had begun by a time have read to their ends.
func (p *poller) hasCaughtUp(to time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.Pages > 0 && !p.isInBurst && (p.owed.IsZero() || p.owed.After(to))
}

func (p *poller) noteBurst(may bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.isInBurst = may && p.polled != nil
}

func (p *poller) isInFirstSweep() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.Pages == 0
}

// storeError is one after which the poller goes on.
type storeError struct{ error }

func (p *poller) poll(ctx context.Context) error {
	stored := places{Cursors: newCursors("")}
	encoded, err := p.restore(ctx, p.pattern)
	if err == nil && encoded != nil {
		err = wire.Unmarshal(encoded, &stored)
	}
	if err != nil {
		return err
	}
	p.mu.Lock()
	p.Cursors.Ends, p.Cursors.Spots, p.Sweep, p.Pages, p.Swept = stored.Cursors.Ends, stored.Cursors.Spots, stored.Sweep, stored.Pages, stored.Swept
	for _, end := range p.Cursors.Ends {
		end.swept = true
	}
	p.mu.Unlock()
	all, ctx := goroutines.NewGroup(ctx)
	all.Go(func() error { return p.repeat(ctx, "sweep", p.sweepNow, p.sweep) })
	all.Go(func() error { return p.repeat(ctx, "looks", p.lookNow, p.lookAround) })
	all.Go(func() error { return p.keepSaving(ctx) })
	return all.Wait()
}

func (p *poller) repeat(ctx context.Context, part string, asks <-chan chan<- error, round func(context.Context, func()) error) error {
	part = aListing + p.pattern + part
	silent := fault.New(fault.SourceDown, "a poll of %s has had no answer for over %s", p.pattern, silence)
	for answer := make(chan<- error, 1); ; {
		began := time.Now()
		watchdog := time.AfterFunc(silence, func() { p.trouble(part+" is silent", silent) })
		err := round(ctx, func() { watchdog.Reset(silence) })
		watchdog.Stop()
		failure, isStores := err.(storeError) //nolint:errorlint // it is never wrapped
		if ctx.Err() != nil || err != nil && !isStores {
			return cmp.Or(ctx.Err(), err)
		}
		p.trouble(part, failure.error)
		p.trouble(part+" is silent", nil)
		wait.Nudge(p.polled)
		answer <- failure.error
		select {
		case <-ctx.Done():
			return ctx.Err()
		case answer = <-asks:
		case <-time.After(p.every - time.Since(began)):
			answer = make(chan<- error, 1)
		}
	}
}

// pollNow waits for a poll that begins after the call. It returns the files which that has left, since they may still be written to.
// No two calls may overlap.
func (p *poller) pollNow(ctx context.Context) (unsettled []source.Object, _ error) {
	p.mu.Lock()
	p.unsettled = map[string]source.Object{}
	p.mu.Unlock()
	defer func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		unsettled, p.unsettled = slices.Collect(maps.Values(p.unsettled)), nil
	}()
	for _, asks := range []chan chan<- error{p.sweepNow, p.lookNow} {
		answer := make(chan error, 1)
		for isAnswered := false; !isAnswered; {
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case asks <- answer:
				asks = nil
			case err := <-answer:
				if isAnswered = true; err != nil {
					return nil, err
				}
			}
		}
	}
	return nil, nil
}

// sweepsAll reports whether to read the whole folder at each poll costs no more than its looks would. It needs mu.
func (p *poller) sweepsAll() bool {
	looks := 1 + len(p.Cursors.Ends) + len(p.Cursors.Spots)
	return p.Pages > 0 && max(p.Pages, p.Swept+1) <= min(max(sweptPages, looks/looksInAPage), hurriedPages)
}

// owe notes that a poll has begun. The function that it returns notes its success.
func (p *poller) owe() (paid func()) {
	p.owed = cmp.Or(p.owed, time.Now())
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.owed = time.Time{}
	}
}

// sweep goes on for one poll's share of pages. The first has no limit, since it finds what was there before.
func (p *poller) sweep(ctx context.Context, alive func()) error {
	p.mu.Lock()
	isFirst, paid := p.Pages == 0, func() {}
	share := int(p.every.Seconds()*sweptPages + 0.5)
	if p.sweepsAll() || isFirst {
		share, paid = max(share, hurriedPages), p.owe()
	} else if time.Now().Before(p.hurryUntil) {
		share *= hurriedPages / sweptPages
	}
	p.mu.Unlock()
	for pages := 0; isFirst || p.isInBurst || pages < max(share, 1); pages++ {
		from := p.Sweep // which only this goroutine changes
		page, err := p.store.Page(ctx, from, pageSize)
		if alive(); err != nil {
			if fault.Is(err, fault.BadInput) { // its token may have expired
				p.mu.Lock()
				p.Sweep, p.Swept = source.Position{}, 0
				p.mu.Unlock()
			}
			return storeError{err}
		}
		p.noteBurst(true)
		endsNew, err := p.take(ctx, page, nil, isFirst)
		if err != nil {
			return err
		}
		p.noteBurst(endsNew && page.Next != source.Position{})
		if alive(); p.sweptTo(page) {
			break
		}
	}
	paid()
	return nil
}

// sweptTo reports whether the page was the last.
func (p *poller) sweptTo(page source.Page) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.Sweep, p.Swept = page.Next, p.Swept+1
	if page.Next != (source.Position{}) {
		return false
	}
	p.Pages, p.Swept = p.Swept, 0
	p.Cursors.endSweep(time.Now())
	return true
}

func (p *poller) lookAround(ctx context.Context, alive func()) error {
	p.mu.Lock()
	if p.sweepsAll() || p.Pages+p.Swept == 0 {
		p.mu.Unlock()
		return nil
	}
	looks, paid := p.Cursors.due(time.Now()), p.owe()
	if p.Pages == 0 { // a look there would only race the sweep through the old files
		looks = slices.DeleteFunc(looks, func(l look) bool { return l.series != nil && *l.series == p.frontier })
	}
	p.mu.Unlock()
	group, ctx := goroutines.NewGroup(ctx)
	group.SetLimit(looksAtOnce)
	for _, l := range looks {
		group.Go(func() error { return p.look(ctx, l, alive) })
	}
	err := group.Wait()
	if err == nil {
		paid()
	}
	return err
}

// look reads on for as long as it finds new files, or has not left its series.
func (p *poller) look(ctx context.Context, l look, alive func()) error {
	from, size := source.Position{After: l.after}, l.size
	for pages := 0; pages < pagesInALook || p.polled != nil; pages++ {
		page, err := p.store.Page(ctx, from, size)
		if alive(); fault.Is(err, fault.BadInput) { // some stores list only from the start. Any other cause stops the sweep too.
			return nil
		} else if err != nil {
			return storeError{err}
		}
		endsNew, err := p.take(ctx, page, l.cursor, false)
		if err != nil || page.Next == (source.Position{}) {
			return err
		}
		if !endsNew && !p.endsIn(page, l.series) {
			return nil
		}
		from, size = page.Next, min(8*size, pageSize)
	}
	return nil
}

func (p *poller) endsIn(page source.Page, series *string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return series != nil && len(page.Entries) > 0 && p.Cursors.seriesOf(page.Entries[len(page.Entries)-1].URL) == *series
}

// take enters a page's files, and moves the cursors. By is nil for the sweep. It reports whether new files may follow.
func (p *poller) take(ctx context.Context, page source.Page, by *cursor, isBacklog bool) (endsNew bool, _ error) {
	var unknown []source.Object
	p.mu.Lock()
	for _, e := range page.Entries {
		if e.Wanted && !p.known.has(e.Object) {
			unknown = append(unknown, e.Object)
			p.asking[e.URL]++
		} else if e.Unsettled && p.unsettled != nil {
			p.unsettled[e.URL] = e.Object
		}
	}
	p.mu.Unlock()
	isNew, err := p.see(ctx, unknown, isBacklog)
	if err != nil {
		return false, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	for _, o := range unknown {
		p.known.add(o, now)
		if p.asking[o.URL]--; p.asking[o.URL] == 0 {
			delete(p.asking, o.URL)
		}
	}
	for i, e := range page.Entries {
		if !isNew[e.URL] && p.asking[e.URL] > 0 { // if it moved a cursor, the other page would take the file for a late one
			continue
		}
		m := met{url: e.URL, isNew: isNew[e.URL] && !isBacklog, isUnsettled: e.Unsettled}
		if p.Cursors.meet(m, now, by) {
			p.hurryUntil = now.Add(hurryFor)
		}
		endsNew = endsNew || isNew[e.URL] && i >= len(page.Entries)/2
	}
	if n := len(page.Entries); isBacklog && n > 0 {
		p.frontier = p.Cursors.seriesOf(page.Entries[n-1].URL)
	}
	return endsNew, nil
}
