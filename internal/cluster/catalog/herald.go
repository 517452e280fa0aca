package catalog

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/batch"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/confirmed"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/placement"
)

// No commit is confirmed until most metas know where it lies in its shards' logs. A shard whose replicas have all
// restarted asks most metas too, so it meets one that knows. The others hear of it a moment later.

const (
	// A commit leaves its news to a bare majority for heraldHedge, and longer in a fleet, and then tells the others too.
	heraldHedge, hedgePerNode = 20 * time.Millisecond, 100 * time.Microsecond
	// After heraldDetour it asks a meta that has answered to tell those that this node may not reach.
	// If that ends the round, the rounds of the next detourFor begin with it.
	heraldDetour, detourFor = 100 * time.Millisecond, 5 * time.Second
	// A node tells each meta this often, and all nodes together at most 200 times a second.
	heraldEvery, heraldPerNode = 200 * time.Millisecond, 5 * time.Millisecond
)

var errUnheard = fault.New(fault.Unavailable, "most metas have not heard of the commit")

// herald has what this node has yet to tell the metas.
type herald struct {
	rounds batch.Batcher[struct{}, struct{}]
	// quickest are the metas that ended the last round.
	quickest    []string
	detourUntil time.Time
	// sparedAt is when another meta was last tried in the place of the elected one.
	sparedAt time.Time
	news     chan struct{}

	mu sync.Mutex
	// Most metas may lack what is fresh, and some may lack what is recent.
	fresh, recent placement.Positions
}

func (c *Catalog) startHerald() {
	h := &c.herald
	h.fresh, h.recent, h.news = placement.Positions{}, placement.Positions{}, make(chan struct{}, 1)
	h.rounds.OnCaller = true
	h.rounds.Serve = func(callers []struct{}) ([]struct{}, error) {
		news := c.takeNews(&h.fresh)
		if len(news.Positions) == 0 {
			return callers, nil
		}
		err := c.tellMostMetas(news)
		if err != nil {
			h.mu.Lock()
			defer h.mu.Unlock()
			h.fresh.RaiseAll(news.Positions)
		}
		return callers, err
	}
}

func (c *Catalog) takeNews(from *placement.Positions) confirmed.News {
	c.herald.mu.Lock()
	defer c.herald.mu.Unlock()
	news := confirmed.News{Seen: c.metas.witness.get(), Positions: *from}
	*from = placement.Positions{}
	return news
}

// HearCommitted takes a replica's word that a shard's log is committed up to an entry.
func (c *Catalog) HearCommitted(shard int, entry placement.Position) {
	h := &c.herald
	h.mu.Lock()
	defer h.mu.Unlock()
	h.fresh.Raise(shard, entry)
	h.recent.Raise(shard, entry)
	wait.Nudge(h.news)
}

// Announce returns once most metas have what HearCommitted was told. After an error, nothing may be confirmed.
func (c *Catalog) Announce() error {
	_, err := c.herald.rounds.Do(c.life, struct{}{})
	return err
}

// AnnounceLoad is Announce for the entries that have prepared a load, and comes before its publication. The catalog's
// own record of the load lasts only until the table's next, which may be on other shards.
func (c *Catalog) AnnounceLoad(entries placement.Positions) error {
	for shard, entry := range entries {
		c.HearCommitted(shard, entry)
	}
	return c.Announce()
}

func (c *Catalog) tellMostMetas(news confirmed.News) error {
	// A commit may first wait for the round before its own.
	ctx, cancel := context.WithTimeoutCause(wire.Urgent(c.life), patience/2, errUnheard)
	defer cancel()
	type answer struct {
		addr    string
		method  metarpc.Telling
		missing int
		err     error
	}
	h := &c.herald
	addrs, elected := c.metas.preferred()
	answers := make(chan answer, len(addrs))
	var asking, told []string
	ask := func(addr string, method metarpc.Telling) {
		if slices.Contains(addrs, addr) && !slices.Contains(asking, addr) {
			asking = append(asking, addr)
			method.Start(ctx, c.metas.client, addr, news, func(missing int, err error) { answers <- answer{addr, method, missing, err} })
		}
	}
	firstHedge := heraldHedge + time.Duration(c.mirror.nodes())*hedgePerNode
	began, pauses := time.Now(), wait.Backoff{First: 2 * firstHedge, Longest: maxBackoff}
	detours := began.Before(h.detourUntil)
	if detours {
		ask(h.quickest[0], metarpc.SpreadConfirmed)
	} else {
		h.spare(addrs[elected], addrs, began, func(addr string) bool { return c.metas.client.Liveness(addr).HeardWithin(detourFor) })
	}
	for _, addr := range h.quickest {
		ask(addr, metarpc.TellConfirmed)
	}
	hedge := time.NewTimer(firstHedge)
	defer hedge.Stop()
	if len(asking) == 0 {
		hedge.Reset(0)
	}
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-hedge.C:
			for _, i := range rand.Perm(len(addrs)) {
				if !slices.Contains(told, addrs[i]) {
					ask(addrs[i], metarpc.TellConfirmed)
				}
			}
			if len(told) > 0 && time.Since(began) >= heraldDetour {
				ask(told[rand.N(len(told))], metarpc.SpreadConfirmed)
			}
			hedge.Reset(pauses.Next())
		case a := <-answers:
			asking = slices.DeleteFunc(asking, func(addr string) bool { return addr == a.addr })
			if a.err != nil {
				continue
			}
			if !slices.Contains(told, a.addr) {
				told = append(told, a.addr)
			}
			if len(told) > a.missing {
				h.quickest = told
				if a.method == metarpc.SpreadConfirmed && !detours {
					h.detourUntil = time.Now().Add(detourFor)
				}
				return nil
			}
		}
	}
}

// spare has the next round begin with another meta in the place of the elected one, whose calls every statement waits for.
// One that then proves slow is outrun, and costs a hedge in each shunFor.
func (h *herald) spare(elected string, addrs []string, now time.Time, isHeard func(addr string) bool) {
	place := slices.Index(h.quickest, elected)
	if place < 0 || now.Sub(h.sparedAt) < shunFor {
		return
	}
	if i := slices.IndexFunc(addrs, func(addr string) bool { return !slices.Contains(h.quickest, addr) && isHeard(addr) }); i >= 0 {
		h.quickest[place], h.sparedAt = addrs[i], now
	}
}

// keepMetasTold is slack, for when one of the majority loses its memory.
func (c *Catalog) keepMetasTold() {
	for c.life.Err() == nil {
		select {
		case <-c.life.Done():
		case <-c.herald.news:
		}
		wait.Sleep(c.life, max(heraldEvery, time.Duration(c.mirror.nodes())*heraldPerNode))
		testhook.Wait(c.life, "before-telling-all-metas")
		news := c.takeNews(&c.herald.recent)
		ctx, cancel := context.WithTimeout(c.life, metarpc.LinkTimeout)
		var calls sync.WaitGroup
		for _, addr := range c.metas.all() {
			calls.Go(func() { _, _ = metarpc.TellConfirmed.Call(ctx, c.metas.client, addr, news) })
		}
		calls.Wait()
		cancel()
	}
}

// askMetas returns what the metas have been told.
func (c *Catalog) askMetas(ctx context.Context) (placement.Positions, error) {
	return call(ctx, c.metas, metarpc.GatherConfirmed, struct{}{}, metarpc.PollTime)
}
