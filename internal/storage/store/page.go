package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/framing"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

const (
	// examinedPerEntry bounds the work of a page whose filter keeps little, and examinedAtFirst that of a
	// scan's first, where a LIMIT may want no more.
	examinedPerEntry, examinedAtFirst = 256, 32
	// leastShare keeps one early key from ending a page.
	leastShare = 2
	// A payload is withheld if it is longer than a shard's share of the page, and than shortPayload.
	// It then counts for a part of its length, which bounds how far a page reads ahead.
	shortPayload, withheldShare = 32 << 10, 256
	// quickRead is too short to have left much garbage.
	quickRead = 200 * time.Microsecond
)

// page reads the shards in turn, because an open cursor holds a block, which is as long as its longest row.
// Keys are spread by hash, so the key that one shard's share of the page reaches is about where the page ends.
func (s *Store) page(ctx context.Context, req remote.PageRequest) (remote.Page, error) {
	s.noteStatement(req.Range.Index)
	needAt := func(i int) need { return need{req.Snapshot.At, req.LastChanges[i], req.LastLead} }
	if err := s.catchUpFor(ctx, req.Range.Shards, needAt); err != nil {
		return remote.Page{}, err
	}
	p := &pager{store: s, req: req, order: remote.Order{Reverse: req.Range.Reverse}, left: req.Range.Shards}
	workers, ctx := goroutines.NewGroup(ctx)
	if req.Long && len(req.Range.Filter) > 0 {
		for range min(s.ScansAtOnce(), len(p.left)) - 1 {
			workers.Go(func() error { return p.work(ctx) })
		}
	}
	if err := p.work(ctx); err != nil {
		return remote.Page{}, cmp.Or(workers.Wait(), err)
	}
	err := workers.Wait()
	page := p.joined()
	page.Withheld = p.withheld
	return page, err
}

// pager gathers a page.
type pager struct {
	store *Store
	req   remote.PageRequest
	order remote.Order

	mu    sync.Mutex
	left  []int
	parts []remote.Page
	size  int
	// horizon is the first key at which a shard has stopped, or nil.
	horizon  []byte
	withheld [][]byte
}

// work reads shards until none is left.
func (p *pager) work(ctx context.Context) error {
	keep, where, err := p.store.compileFilter(p.req.Range.Filter)
	for err == nil {
		p.mu.Lock()
		left, horizon := p.left, p.horizon
		p.left = left[min(1, len(left)):]
		p.mu.Unlock()
		if len(left) == 0 {
			break
		}
		var part remote.Page
		if err = p.store.replica(left[0]).Retry(ctx, 0, func() (err error) {
			part, err = p.read(ctx, left[0], horizon, keep, where)
			return err
		}); err == nil {
			p.add(part)
		}
	}
	return err
}

// read gives a shard's entries up to the horizon, or its share of the page if there is none yet.
func (p *pager) read(ctx context.Context, id int, horizon []byte, keep shard.Keep, where []columns.Constraint) (part remote.Page, err error) {
	r, entries, size := &p.req.Range, p.req.Entries, p.req.Bytes
	if horizon == nil {
		entries, size = max(entries/len(r.Shards), leastShare), size/len(r.Shards)
	}
	spans := r.On(id)
	if len(spans) == 0 {
		return part, nil
	} else if err := p.store.cursors.Acquire(ctx, 1); err != nil {
		return part, err
	}
	defer p.store.cursors.Release(1)
	defer func(began time.Time) {
		if time.Since(began) > quickRead {
			memory.AwaitCollector()
		}
	}(time.Now())
	cursor, err := p.store.machine.Open(shard.Read{
		Snapshot: p.req.Snapshot, Spans: spans, Reverse: r.Reverse, Fields: r.Fields, Where: where, Lazy: true,
	})
	if err != nil {
		return part, err
	}
	done, err := cursor.TakeTurn(ctx)
	if err != nil {
		return part, errors.Join(err, cursor.Close())
	}
	defer done()
	defer func() { err = errors.Join(err, cursor.Close()) }()
	longest := max(p.req.Bytes/len(r.Shards), shortPayload)
	mostExamined := entries * examinedAtFirst
	if p.req.Long {
		mostExamined = entries * examinedPerEntry
	}
	for kept, examined := 0, 1; cursor.Next(); examined++ {
		if horizon != nil && p.order.Compare(cursor.Key(), horizon) > 0 {
			part.Reached = horizon
			break
		}
		payload := cursor.Payload()
		ok, err := keep(cursor.Key(), payload)
		if err != nil {
			return part, err
		}
		if len(payload) > longest {
			size, payload = size-len(payload)/withheldShare, nil
			if memory.MakeRoom(answerCopies * len(cursor.Payload())); ok {
				part.Withheld = append(part.Withheld, bytes.Clone(cursor.Key()))
			}
		}
		if ok {
			part.Entries, kept = framing.Append(part.Entries, cursor.Key(), payload), kept+1
		}
		if kept >= entries || len(part.Entries) > size || examined >= mostExamined {
			part.Reached = bytes.Clone(cursor.Key())
			break
		}
	}
	return part, nil
}

func (p *pager) add(part remote.Page) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.withheld = append(p.withheld, part.Withheld...)
	if part.Reached != nil && (p.horizon == nil || p.order.Compare(part.Reached, p.horizon) < 0) {
		p.horizon = part.Reached
	}
	p.parts = append(p.parts, part)
	if p.size += len(part.Entries); p.size > 2*p.req.Bytes && len(part.Entries) > 0 {
		cut := p.joined()
		p.parts, p.size, p.horizon = []remote.Page{cut}, len(cut.Entries), cut.Reached
	}
}

// joined merges the parts, as far as all of them reach and the page has room.
func (p *pager) joined() (page remote.Page) {
	entries, reached := p.order.Join(p.parts)
	page = remote.Page{Entries: make([]byte, 0, min(p.size, p.req.Bytes)), Reached: reached}
	for entries.Next() {
		if page.Entries = framing.Append(page.Entries, entries.Key(), entries.Payload()); len(page.Entries) >= p.req.Bytes {
			page.Reached = bytes.Clone(entries.Key())
			break
		}
	}
	return page
}
