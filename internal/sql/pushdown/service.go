package pushdown

import (
	"context"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/table"
	"bulkhead/internal/storage/store"
	"bulkhead/internal/storage/txn"
)

type request struct {
	Query  Query
	Shards []int
}

var aggregateShards = wire.Download[request]("pushdown.aggregate")

// Serve makes a node run filters and aggregates over the shards of its store.
func Serve(server *wire.Server, s *store.Store, budget *memory.Budget) {
	s.SetFilter(compileFilter)
	// All queries share these. One alone takes half, so that a long one leaves room for short ones.
	scans := semaphore.NewWeighted(2 * int64(s.ScansAtOnce()))
	aggregateShards.Handle(server, func(ctx context.Context, req request, to io.Writer) error {
		account := budget.NewGuest()
		all := newCollector(req.Query, &Room{Account: account})
		defer all.room.Release()
		workers, ctx := errgroup.WithContext(ctx)
		workers.SetLimit(s.ScansAtOnce())
		for _, shard := range req.Shards {
			workers.Go(func() error {
				if err := scans.Acquire(ctx, 1); err != nil {
					return err
				}
				defer scans.Release(1)
				memory.AwaitCollector()
				room := &Room{Account: account}
				defer room.Release()
				return all.add(aggregateShard(ctx, s, shard, req.Query, room))
			})
		}
		if err := workers.Wait(); err != nil {
			return err
		}
		return sendAnswer(to, all.list())
	})
}

func aggregateShard(ctx context.Context, s *store.Store, shard int, q Query, room *Room) (_ []*Group, err error) {
	defer func() {
		if cause := recover(); cause != nil { // the engine's operators must not take the node down
			err = fault.New(fault.Unsupported, "expression panicked: %v", cause)
		}
	}()
	var a interface {
		add(key, value []byte) error
		result() []*Group
		warned() bool
		constraints() []columns.Constraint
	}
	if q.Ranking != nil {
		a, err = newRanker(ctx, q)
	} else {
		a, err = newAggregator(ctx, q, room)
	}
	if err != nil {
		return nil, err
	}
	stored := codec.New(q.Filter.Table)
	scan := store.LocalScan{Snapshot: q.Snapshot, Fields: stored.Fields(q.Filter.Index, q.Want()), Where: a.constraints()}
	for _, span := range q.Spans {
		scan.Lo, scan.Hi = table.Bounds(stored, shard, q.Filter.Index, span)
		if err := s.ScanLocal(ctx, scan, a.add); err != nil {
			return nil, err
		}
	}
	if q.Strict && a.warned() { // the gateway reads the rows itself, and meets the warning
		return nil, fault.New(fault.Unsupported, "a row divides by zero, or has text that is no number")
	}
	return a.result(), nil
}

// Client sends queries to the nodes.
type Client struct {
	Txns *txn.Client
	Wire *wire.Client
	// Inbox is shared by all of a node's queries.
	Inbox *Inbox
	// Room holds the groups that come back.
	Room *Room
}

// Aggregate runs q on every shard, and returns its groups in order.
// After fault.Unsupported, the caller has to read the rows and aggregate them itself.
func (c Client) Aggregate(ctx context.Context, q Query) ([]*Group, error) {
	var found []*Group
	for at, a := range q.Aggregates {
		if a.Distinct != nil {
			counts, err := c.countDistinct(ctx, q, at)
			if err != nil {
				return nil, err
			}
			found = append(found, counts...)
		}
	}
	if len(q.Aggregates) == 0 || slices.ContainsFunc(q.Aggregates, func(a Aggregate) bool { return a.Distinct == nil }) {
		totals, err := c.groups(ctx, q)
		if err != nil {
			return nil, err
		}
		found = append(found, totals...)
	}
	return q.collate(found), nil
}

// split is into how many parts groups are cut that are too many, and mostParts where that ends.
const split, mostParts = 8, 1 << 15

// partShare is the most of a budget that a part takes before it is cut.
const partShare = 0.25

// A query in parts waits for a busy node, up to mostPauses times for each. Its own refused try may be what still holds the memory.
const pause, mostPauses = 200 * time.Millisecond, 150

// InParts is Aggregate for any number of groups. It asks for a part of them at a time if need be, and gives each to take.
// It returns fault.Unsupported only before the first.
func (c Client) InParts(ctx context.Context, q Query, take func([]*Group) error) error {
	q.Parts = 1
	leaveWay := func() {}
	defer func() { leaveWay() }()
	for taken, crowded, pauses := false, false, 0; ; {
		groups, err := c.Aggregate(ctx, q)
		switch busy := fault.Is(err, fault.Unsupported) && fault.From(err).Code == codeBusy; {
		case err == nil:
			if taken, pauses, err = true, 0, take(groups); err != nil {
				return err
			}
			if q.Part++; q.Part == q.Parts {
				return nil
			}
		case fault.Is(err, fault.Unsupported) && fault.From(err).Code == codeManyGroups && q.splits() && q.Parts < mostParts:
			q.Part, q.Parts = q.Part*split, q.Parts*split
		// No wait frees what the statement holds itself. Parts are cut once more for that, and then it does not fit.
		case busy && taken && !crowded && q.Parts < mostParts && c.Room.crowdsOut(partShare):
			crowded, q.Part, q.Parts = true, q.Part*split, q.Parts*split
		case busy && taken && c.Room.crowdsOut(partShare/split):
			return c.Room.Account.TooLarge()
		case busy && q.Parts > 1 && pauses < mostPauses:
			pauses++
			done, err := c.Room.awaitOthers(ctx)
			if err != nil {
				return err
			}
			leaveWay()
			leaveWay = done
		case busy && taken:
			return memory.Refusal(memory.ErrBusy)
		case taken && fault.Is(err, fault.Unsupported):
			return fault.New(fault.BadInput, "%v", err).WithCode(fault.From(err).Code)
		default:
			return err
		}
		c.Room.Release()
	}
}

// splits reports whether equal groups are sure to fall in the same part.
func (q Query) splits() bool {
	return len(q.GroupBy) > 0 && !slices.ContainsFunc(q.Aggregates, func(a Aggregate) bool { return a.Distinct != nil }) &&
		(len(q.Computed) > 0 || !slices.ContainsFunc(q.GroupBy, func(position int) bool {
			t := q.Filter.Table.Columns[position].Type
			return t.Collation != "" || t.Kind == schema.Float
		}))
}

// countDistinct groups by an aggregate's Distinct columns too, and counts each such group as one in q's.
func (c Client) countDistinct(ctx context.Context, q Query, at int) ([]*Group, error) {
	finer := q
	finer.GroupBy, finer.Aggregates = slices.Concat(q.GroupBy, q.Aggregates[at].Distinct), nil
	counts, parts := newCollector(q, c.Room), c
	if c.Room != nil {
		parts.Room = &Room{Account: c.Room.Account}
		defer parts.Room.Release()
	}
	err := parts.InParts(ctx, finer, func(values []*Group) error {
		for _, g := range values {
			g.States, g.Identity = make([]State, len(q.Aggregates)), g.Identity[:0]
			if !slices.ContainsFunc(g.Key[len(q.GroupBy):], func(v codec.Value) bool { return v.Null }) {
				g.States[at].Total.Count = 1
			}
			for _, value := range g.Key[:len(q.GroupBy)] {
				g.Identity = appendIdentity(g.Identity, value)
			}
		}
		return counts.add(values, nil)
	})
	return counts.list(), err
}

func (c Client) groups(ctx context.Context, q Query) ([]*Group, error) {
	all := newCollector(q, c.Room)
	err := c.Txns.OnShards(ctx, q.Filter.Table.ShardIDs(), func(ctx context.Context, addr string, shards []int) error {
		answer, err := aggregateShards.Open(ctx, c.Wire, addr, request{Query: q, Shards: shards})
		if err != nil {
			return err
		}
		defer answer.Close()
		return c.Inbox.receive(ctx, answer, all.add)
	})
	return all.list(), err
}
