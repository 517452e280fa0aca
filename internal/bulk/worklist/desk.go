package worklist

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
)

// Desk runs the lists that a node is sent.
type Desk struct {
	server *wire.Server

	mu     sync.Mutex
	queues map[uint64]*queue
	lists  map[uint64]*list
}

// queue lasts while it has a list. The desk's mu guards it, and its lists and items.
type queue struct {
	// An item that nears its end passes its slot on, but keeps its core until its release. There are as many of both.
	slots, running, computing int
	// waiting lack a slot, and admitted lack only a core.
	waiting, admitted []*item
	lists             []*list
	// asked is set once the coordinator has been told of a free slot, and has sent nothing for it.
	asked bool
}

type list struct {
	Header
	// ctx ends when its caller leaves.
	ctx   context.Context
	queue *queue
	items []*item
	// left counts the items that have neither ended nor been withdrawn.
	left int
	news []news
	// urgent is set if the news must not wait.
	urgent   bool
	changed  chan struct{}
	proceeds chan struct{}
}

type item struct {
	list  *list
	place int
	// run and ctx are its own. It has had its slot since began.
	run                    func(ctx context.Context, release func() error) (any, error)
	ctx                    context.Context
	stop                   context.CancelFunc
	began                  time.Time
	hasSlot, hasCore, over bool
}

type news struct {
	item     *item
	at       time.Time
	released bool
	result   any
	err      error
}

// NewDesk serves Amend.
func NewDesk(server *wire.Server) *Desk {
	d := &Desk{server: server, queues: map[uint64]*queue{}, lists: map[uint64]*list{}}
	Amend.Handle(server, d.amend)
	return d
}

// Handle serves the method. Run may call release once, when all that is left is to wait. That fails only if ctx has ended.
func (m Method[Common, Item, Result]) Handle(d *Desk, run func(ctx context.Context, common Common, item Item, release func() error) (Result, error)) {
	wire.Download[request[Common, Item]](m).Handle(d.server, func(ctx context.Context, req request[Common, Item], out io.Writer) error {
		l := &list{Header: req.Header, ctx: ctx, left: len(req.Items), changed: make(chan struct{}, 1), proceeds: make(chan struct{})}
		for place, value := range req.Items {
			it := &item{list: l, place: place, run: func(ctx context.Context, release func() error) (any, error) {
				return goroutines.Try(string(m), func() (Result, error) { return run(ctx, req.Common, value, release) })
			}}
			it.ctx, it.stop = context.WithCancel(context.WithValue(ctx, itemKey{}, atDesk{d, it}))
			l.items = append(l.items, it)
		}
		d.open(l)
		defer d.close(l)
		for {
			news, last := d.awaitNews(l)
			if ctx.Err() != nil {
				return ctx.Err()
			} else if err := writeReport(out, eventsOf[Result](news), last); err != nil || last {
				return err
			}
		}
	})
}

type itemKey struct{}

type atDesk struct {
	*Desk
	item *item
}

// NearsEnd says that the item of ctx, if it has one, will soon be released. The coordinator may hear that it has been,
// so that the node's next item is there in time.
func NearsEnd(ctx context.Context) {
	if at, isItem := ctx.Value(itemKey{}).(atDesk); isItem {
		at.passSlotOn(at.item)
	}
}

// HasRunOut reports whether the item of ctx has been released, and its node has got nothing more to do.
func HasRunOut(ctx context.Context) bool {
	at, isItem := ctx.Value(itemKey{}).(atDesk)
	if !isItem {
		return false
	}
	at.mu.Lock()
	defer at.mu.Unlock()
	return at.item.list.queue.running == 0
}

func eventsOf[Result any](news []news) []sentEvent[Result] {
	events := make([]sentEvent[Result], len(news))
	for i, n := range news {
		result, _ := n.result.(Result) // a release has none
		events[i].Event = Event[Result]{Item: n.item.place, Released: n.released, Result: result, Ago: time.Since(n.at), Ran: n.at.Sub(n.item.began)}
		events[i].Failure = wire.Flatten(n.err)
	}
	return events
}

// awaitNews returns once a report is due, or the caller has left.
func (d *Desk) awaitNews(l *list) (_ []news, last bool) {
	due, isDue := time.After(l.ReportEvery), false
	for {
		d.mu.Lock()
		if news := l.news; len(news) > 0 && (isDue || l.urgent) || len(news) == 0 && l.left == 0 {
			defer d.mu.Unlock()
			l.news, l.urgent = nil, false
			return news, l.left == 0
		}
		d.mu.Unlock()
		select {
		case <-l.changed:
		case <-due:
			isDue = true
		case <-l.ctx.Done():
			return nil, true
		}
	}
}

func (d *Desk) open(l *list) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.queues[l.Queue] == nil {
		d.queues[l.Queue] = new(queue)
	}
	q := d.queues[l.Queue]
	l.queue, d.lists[l.ID] = q, l
	q.slots, q.lists, q.waiting = l.Slots, append(q.lists, l), append(q.waiting, l.items...)
	q.asked = false
	d.advance(q)
}

func (d *Desk) close(l *list) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, it := range l.items {
		it.end()
	}
	q := l.queue
	delete(d.lists, l.ID)
	if q.lists = slices.DeleteFunc(q.lists, func(other *list) bool { return other == l }); len(q.lists) == 0 {
		delete(d.queues, l.Queue)
	}
	d.advance(q)
}

func (d *Desk) amend(_ context.Context, a Amendment) (struct{}, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := d.lists[a.ID]
	if l == nil {
		return struct{}{}, nil
	}
	for _, place := range a.Withdrawn {
		l.items[place].end()
	}
	if a.Proceed && l.Held {
		l.Held = false
		close(l.proceeds)
	}
	if len(a.Withdrawn) > 0 {
		d.advance(l.queue)
		l.queue.reportIfShort()
	}
	wait.Nudge(l.changed)
	return struct{}{}, nil
}

// advance fills the free slots.
func (d *Desk) advance(q *queue) {
	isUnwanted := func(it *item) bool { return it.over || it.list.ctx.Err() != nil }
	for q.waiting = slices.DeleteFunc(q.waiting, isUnwanted); len(q.waiting) > 0 && q.running < q.slots; q.waiting = q.waiting[1:] {
		it := q.waiting[0]
		it.began, it.hasSlot, q.running, q.admitted = time.Now(), true, q.running+1, append(q.admitted, it)
	}
	for q.admitted = slices.DeleteFunc(q.admitted, isUnwanted); len(q.admitted) > 0 && q.computing < q.slots; q.admitted = q.admitted[1:] {
		it := q.admitted[0]
		it.hasCore, q.computing = true, q.computing+1
		goroutines.Go(func() {
			result, err := it.run(it.ctx, func() error { return d.release(it) })
			d.note(news{item: it, result: result, err: err})
		})
	}
}

func (d *Desk) passSlotOn(it *item) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if it.list.AsksEarly {
		d.tell(news{item: it, released: true})
	}
}

func (d *Desk) release(it *item) error {
	if held := d.note(news{item: it, released: true}); !held {
		return nil
	}
	select {
	case <-it.list.proceeds:
		return nil
	case <-it.ctx.Done():
		return it.ctx.Err()
	}
}

// note is for an item that needs its core no longer. It reports whether its list is held.
func (d *Desk) note(n news) (held bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	n.item.leaveCore()
	d.tell(n)
	d.advance(n.item.list.queue)
	return n.item.list.Held
}

func (d *Desk) tell(n news) {
	it, l := n.item, n.item.list
	if it.over || n.released && !it.hasSlot {
		return
	}
	n.at = time.Now()
	freed := it.hasSlot
	if it.vacate(); !n.released {
		it.end()
	}
	l.news, l.urgent = append(l.news, n), l.urgent || n.err != nil || l.Held
	if d.advance(l.queue); freed && !l.queue.asked || l.queue.running == 0 {
		l.queue.reportIfShort()
	}
	wait.Nudge(l.changed)
}

// reportIfShort hurries all news once nothing waits, since the coordinator must then send more, or may be done.
func (q *queue) reportIfShort() {
	q.asked = q.running < q.slots
	for _, l := range q.lists {
		if len(q.waiting) == 0 && len(l.news) > 0 {
			l.urgent = true
			wait.Nudge(l.changed)
		}
	}
}

func (it *item) vacate() {
	if it.hasSlot {
		it.hasSlot = false
		it.list.queue.running--
	}
}

func (it *item) leaveCore() {
	if it.hasCore {
		it.hasCore = false
		it.list.queue.computing--
	}
}

// end frees the slot at once, since an item that was stopped may be slow to notice.
func (it *item) end() {
	if !it.over {
		it.over, it.list.left = true, it.list.left-1
		it.stop()
		it.vacate()
		it.leaveCore()
	}
}
