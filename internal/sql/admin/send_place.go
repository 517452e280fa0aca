package admin

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/imports"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// An upload takes its place in the queue before its first byte is read, as an import does that is listing its files.
// A later replace_where waits for it. But a client may take for ever, so it loses that place if it is in the way.

const (
	// longestSilence is how long a client may send nothing, if a job waits for it.
	longestSilence = 30 * time.Second
	// longestHoldUp is how long it may keep a migration waiting, behind which batches may wait in turn.
	longestHoldUp = 10 * time.Second
	watchInterval = time.Second
)

// placeFor is what an import does to its table. A mistake in its options is refused later.
func placeFor(part imports.Import) (_ fence.Place, overwrites bool) {
	place := fence.Place{Kind: fence.Import, Name: order.NameOf(part.Table)}
	options, err := plan.ParseOptions(part.Options)
	if err == nil && !options.DryRun {
		place.Corrects, place.Replaces, place.Removes = options.OnDuplicate != "", part.Removes != nil, part.Removes
	}
	return place, place.Replaces || place.Corrects && options.OnDuplicate.Overwrites()
}

// onArrival readies the place of an upload, which may have been held up since it was sent.
func (p *Place) onArrival(call *statement.Call, place fence.Place, overwrites bool) (_ fence.Place, err error) {
	if !p.IsTaken() {
		place.Arrival, err = session.ArrivalOfImport(call.Context, place, overwrites)
	}
	return place, err
}

// takeForUpload is Take, after which no job may take a new place: not even if an upgrade ends during the upload.
func (p *Place) takeForUpload(ctx context.Context, place fence.Place) error {
	err := p.Take(ctx, place)
	p.request.Queued = err == nil
	return err
}

// heard notes each time that a client's file gives bytes.
type heard struct {
	client *Client
	in     io.Reader
}

func (h heard) Read(p []byte) (int, error) {
	defer h.client.noteHeard()
	return h.in.Read(p)
}

func (c *Client) noteHeard() { c.heardAt.Store(new(time.Now())) }

// watch gives up a place that is in the way, until stop is called. lost returns the reason, if it has.
func (c *Client) watch(p *Place) (stop func(), lost func() error) {
	if p == nil || p.number == 0 {
		return func() {}, func() error { return nil }
	}
	c.noteHeard()
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	var reason atomic.Value
	turn := p.request.Turn
	watching.Go(func() {
		_, err := goroutines.Try("watching an upload", func() (any, error) { return nil, c.awaitNuisance(ctx, turn) })
		if err != nil {
			reason.Store(err)
			c.admin.Catalog.LeaveQueue(nil, turn)
		}
	})
	stop = func() {
		cancel()
		watching.Wait()
	}
	return stop, func() error {
		err, _ := reason.Load().(error)
		return err
	}
}

// awaitNuisance returns why an upload must lose its place, or nil once ctx has ended.
func (c *Client) awaitNuisance(ctx context.Context, turn fence.Turn) error {
	const lost = "the upload lost its place in the queue and has changed nothing, since %s for %v: send it again if it is still wanted"
	for freeAt := time.Now(); wait.Sleep(ctx, watchInterval); {
		switch up := c.admin.Catalog.HeldUpBy(turn); {
		case up.Job && time.Since(*c.heardAt.Load()) > longestSilence:
			return fault.New(fault.Conflict, lost, "a later job was waiting and the client had sent nothing", longestSilence)
		case !up.Migration:
			freeAt = time.Now()
		case time.Since(freeAt) > longestHoldUp:
			return fault.New(fault.Conflict, lost, "it held up a later job, and a migration behind that,", longestHoldUp)
		}
	}
	return nil
}

// sentPlace is that of a file that waits for its import. The client never sees its number, and so cannot choose one.
type sentPlace struct {
	*Place
	announced fence.Place
	stop      func()
	lost      func() error
}

// enqueue takes the place of a file that is about to be sent.
func (c *Client) enqueue(call *statement.Call, url string, announced fence.Place) error {
	p := &Place{catalog: c.admin.Catalog}
	announced, err := p.onArrival(call, announced, announced.Replaces || announced.Corrects)
	if err == nil {
		err = p.takeForUpload(call, announced)
	}
	if err != nil {
		p.Leave(err)
		return err
	}
	stop, lost := c.watch(p)
	c.places[url] = sentPlace{p, announced, stop, lost}
	return nil
}

// leavePlaces comes before a write on the connection, which must neither wait for the files that it has sent, nor
// count as later than their import. That import then takes its place as any other does.
func (c *Client) leavePlaces() { c.leave(nil, slices.Collect(maps.Keys(c.places))...) }

func (c *Client) leave(outcome error, urls ...string) {
	var turns []fence.Turn
	for _, url := range urls {
		if p, found := c.places[url]; found {
			p.stop()
			turns = append(turns, p.request.Turn)
			delete(c.places, url)
		}
	}
	c.admin.Catalog.LeaveQueue(outcome, turns...)
}

// leaveFor follows the submission of an import. It leaves the places of its files, and any others that it might wait for.
func (c *Client) leaveFor(parts []imports.Import, outcome error) {
	var urls []string
	for url, p := range c.places {
		meets := func(part imports.Import) bool {
			return slices.Contains(part.URLs, url) || order.NameOf(part.Table).Overlaps(p.announced.Names()...)
		}
		if slices.ContainsFunc(parts, meets) {
			urls = append(urls, url)
		}
	}
	c.leave(outcome, urls...)
}

// lend gives an import the place of the first of its files to be sent. No job may enter the past of a queue in which
// it was not announced, since those behind have already looked. It then takes a new place, if that overwrites nothing.
func (c *Client) lend(parts []imports.Import) error {
	var urls []string
	for url := range c.places {
		if slices.ContainsFunc(parts, func(part imports.Import) bool { return slices.Contains(part.URLs, url) }) {
			urls = append(urls, url)
		}
	}
	if len(urls) == 0 {
		return nil
	}
	url := slices.MinFunc(urls, func(a, b string) int { return cmp.Compare(c.places[a].number, c.places[b].number) })
	first := c.places[url]
	isAnnounced, overwrites := true, false
	for _, part := range parts {
		place, doesOverwrite := placeFor(part)
		isAnnounced, overwrites = isAnnounced && first.announced.Covers(place), overwrites || doesOverwrite
	}
	switch {
	case isAnnounced:
		parts[0].Lender = first.offer()
		return first.lost()
	case overwrites:
		return fault.New(fault.BadInput, "%s was not sent for this import, which could overwrite rows that have come since: "+
			"send it again with all the import's tables after FOR TABLE, and none of its options after WITHOUT", url)
	}
	return nil
}
