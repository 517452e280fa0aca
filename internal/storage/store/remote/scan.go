package remote

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/framing"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
)

// A scan's first round is small, so that LIMIT reads little, but has about as many entries as cost the same as
// its seeks. The next ones grow. These are for all nodes together.
const (
	firstRound    = 512
	RoundGrowth   = 8
	maxRound      = 32 << 10
	MaxRoundBytes = 4 << 20
)

// FewestEntries is the least that a page is asked for.
const FewestEntries = 16

// Span is part of an index, in the key bytes that follow the prefix. Hi is
// exclusive, and nil means the index's end.
type Span struct{ Lo, Hi []byte }

// Range is what a scan visits.
type Range struct {
	Table schema.TableID
	Index schema.IndexID
	// Shards is nil for all of them.
	Shards []int
	// Spans ascend and are disjoint. None means the whole index.
	Spans   []Span
	Reverse bool
	// Filter goes to the function that was given to store.SetFilter.
	Filter []byte
	// Fields are as in shard.Read.
	Fields pages.Fields
}

// On returns the range's keys on one shard, which may be none.
func (r *Range) On(id int) []shard.Span {
	whole := shard.IndexSpan(id, r.Table, r.Index)
	if len(r.Spans) == 0 {
		return []shard.Span{whole}
	}
	spans := make([]shard.Span, 0, len(r.Spans))
	for _, s := range r.Spans {
		span := shard.Span{Lo: slices.Concat(whole.Lo, s.Lo), Hi: whole.Hi}
		if s.Hi != nil {
			span.Hi = slices.Concat(whole.Lo, s.Hi)
		}
		if bytes.Compare(span.Lo, span.Hi) < 0 {
			spans = append(spans, span)
		}
	}
	return spans
}

// beyond returns the spans that are left once a scan has passed key.
func (r *Range) beyond(key []byte) []Span {
	passed, spans := key[codec.PrefixLen:], r.Spans
	if len(spans) == 0 {
		spans = []Span{{}}
	}
	var left []Span
	for _, s := range spans {
		switch {
		case r.Reverse && (s.Hi == nil || bytes.Compare(passed, s.Hi) < 0):
			s.Hi = passed
		case !r.Reverse && bytes.Compare(passed, s.Lo) >= 0:
			s.Lo = append(slices.Clip(passed), 0)
		}
		if s.Hi == nil || bytes.Compare(s.Lo, s.Hi) < 0 {
			left = append(left, s)
		}
	}
	return left
}

// PageRequest asks a node for the first entries of a range, merged over some of its shards.
type PageRequest struct {
	Range    Range
	Snapshot mvcc.Snapshot
	// LastChanges has a Key.LastChange for each of the shards.
	LastChanges []mvcc.Timestamp
	LastLead    mvcc.Timestamp `cbor:",omitempty"`
	// The page ends once it has this many entries, or bytes.
	Entries, Bytes int
	// Long is set once a scan has outlasted its first round, and is worth several cores.
	Long bool
}

// Page holds whole user keys and their payloads, as framing.Append writes them.
type Page struct {
	Entries []byte
	// Reached is the last key looked at, or nil if the range is exhausted.
	Reached []byte
	// Withheld are the keys whose payloads are too long for a page, and were left out. Else a round would hold one from every node.
	Withheld [][]byte `cbor:",omitempty"`
}

type pageReader struct{ key, payload, rest []byte }

func (p *pageReader) Key() []byte     { return p.key }
func (p *pageReader) Payload() []byte { return p.payload }

func (p *pageReader) Next() bool {
	if len(p.rest) == 0 {
		return false
	}
	p.key, p.payload, p.rest = framing.Next(p.rest)
	return true
}

// Join merges pages of different shards, up to the key that all of them have reached. That is nil if all are exhausted.
func (o Order) Join(parts []Page) (entries Source, horizon []byte) {
	readers := make([]Source, len(parts))
	for i, page := range parts {
		readers[i] = &pageReader{rest: page.Entries}
		if page.Reached != nil && (horizon == nil || o.Compare(page.Reached, horizon) < 0) {
			horizon = page.Reached
		}
	}
	return &upTo{o.Merge(readers), o, horizon}, horizon
}

type upTo struct {
	Source
	order   Order
	horizon []byte
}

func (u *upTo) Next() bool {
	return u.Source.Next() && (u.horizon == nil || u.order.Compare(u.Key(), u.horizon) <= 0)
}

// Scanner reads a range in order. It works in rounds of one call to each node,
// and keeps nothing on them, so any round can go to other replicas.
type Scanner struct {
	// LastChange, if set before Next, gives a shard's Key.LastChange.
	LastChange func(shard int) mvcc.Timestamp
	// LastLead is as in Key.
	LastLead mvcc.Timestamp

	client   *Client
	left     Range
	snapshot mvcc.Snapshot
	entries  int
	current  round
	// ahead, unless nil, will give the next round.
	ahead chan round
}

// round is the entries that all nodes gave for one request.
type round struct {
	Source
	// horizon is the key up to which the round is complete; nil in the last round.
	horizon  []byte
	withheld map[string]bool
	err      error
}

// Scan returns a scanner, which fetches nothing until Next.
func (c *Client) Scan(r Range, snapshot mvcc.Snapshot) *Scanner {
	return &Scanner{client: c, left: r, snapshot: snapshot, entries: firstRound}
}

// Next returns the next user key and payload, which stay valid, or io.EOF.
func (s *Scanner) Next(ctx context.Context) (key, payload []byte, err error) {
	for s.current.Source == nil || !s.current.Next() {
		if s.current.Source != nil && s.current.horizon == nil {
			return nil, nil, io.EOF
		} else if err := s.advance(ctx); err != nil {
			return nil, nil, err
		}
	}
	if key, payload = s.current.Key(), s.current.Payload(); len(payload) > 0 || !s.current.withheld[string(key)] {
		return key, payload, nil
	}
	items, err := s.client.getWithheld(ctx, Key{Key: key, Snapshot: s.snapshot})
	if err != nil {
		return nil, nil, err
	} else if !items[0].Found {
		return nil, nil, fault.New(fault.Corrupt, "a scan met key %.64x, and a lookup did not: run CHECK TABLE", key)
	}
	return key, items[0].Value, nil
}

// DumpCall is GetCall for a dump, which may have longer rows.
var DumpCall = wire.Method[[]Key, []Item]("shard.dump")

func (c *Client) getWithheld(ctx context.Context, key Key) (items []Item, err error) {
	if !memory.IsDump(ctx) {
		return c.Get(ctx, []Key{key})
	}
	err = c.OnShards(ctx, []int{codec.ShardOf(key.Key)}, func(ctx context.Context, addr string, _ []int) (err error) {
		items, err = DumpCall.Call(ctx, c.wire, addr, []Key{key})
		return err
	})
	return items, err
}

// advance starts the next round. A long scan asks for the one after it too, so that the nodes work while its caller does.
func (s *Scanner) advance(ctx context.Context) error {
	var next round
	if s.current = (round{}); s.ahead != nil {
		select {
		case next = <-s.ahead:
			s.ahead = nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if next.Source == nil { // a failure ahead may have been that of an earlier context
		if next = s.fetch(ctx, s.left, s.entries); next.err != nil {
			return next.err
		}
	}
	if s.current = next; next.horizon == nil {
		return nil
	}
	if s.left.Spans = s.left.beyond(next.horizon); len(s.left.Spans) == 0 {
		s.current.horizon = nil
	} else if s.entries == maxRound {
		s.ahead = make(chan round, 1)
		go func(left Range, ahead chan<- round) { ahead <- s.fetch(ctx, left, maxRound) }(s.left, s.ahead)
	}
	s.entries = min(s.entries*RoundGrowth, maxRound)
	return nil
}

func (s *Scanner) fetch(ctx context.Context, r Range, entries int) (fetched round) {
	defer goroutines.Recover("a scan", &fetched.err)
	c, total, size := s.client, len(r.Shards), MaxRoundBytes
	if entries == firstRound {
		size /= RoundGrowth
	}
	if r.Shards == nil {
		total = c.Shards()
	}
	var mu sync.Mutex
	var parts []Page
	fetched.withheld = map[string]bool{}
	fetched.err = c.OnShards(ctx, r.Shards, func(ctx context.Context, addr string, shards []int) error {
		// Keys are spread by hash, so pages in proportion to shards reach about equally far.
		request := PageRequest{
			Range: r, Snapshot: s.snapshot, LastChanges: make([]mvcc.Timestamp, len(shards)), Long: entries > firstRound,
			Entries: max(entries*len(shards)/total, FewestEntries), Bytes: max(size*len(shards)/total, 16<<10),
		}
		request.Range.Shards, request.LastLead = shards, s.LastLead
		for i := 0; s.LastChange != nil && i < len(shards); i++ {
			request.LastChanges[i] = s.LastChange(shards[i])
		}
		page, err := ScanCall.Call(ctx, c.wire, addr, request)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		parts = append(parts, page)
		for _, key := range page.Withheld {
			fetched.withheld[string(key)] = true
		}
		return nil
	})
	if fetched.err == nil {
		fetched.Source, fetched.horizon = Order{r.Reverse}.Join(parts)
	}
	return fetched
}
