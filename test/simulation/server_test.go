package simulation

import (
	"bytes"
	"context"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
	"bulkhead/internal/storage/store/resolver"
)

// abandoned is how long a primary lets others wait before it rolls a transaction back.
const abandoned = 80

// server is an actor at work on a node. It plays package store, and is the Peers of the real package resolver.
type server struct {
	*actor
	node *node
	// machine is the node's as the work began. After a crash the node has another.
	machine *shard.Machine
	// shard is the one that it works on, once that is known.
	shard int
}

func (a *actor) onAnyNode() server {
	n := pick(a.rand, a.nodes...)
	return server{actor: a, node: n, machine: n.machine}
}

// onNode is a call that some node serves.
func onNode[T any](a *actor, what string, serve func(server) (T, error)) (T, error) {
	return call(a, what, func(a *actor) (T, error) { return serve(a.onAnyNode()) })
}

func (s server) replica(id int) resolver.Replica {
	s.shard = id
	return resolver.Replica{Shard: id, Machine: s.machine, Peers: s}
}

// unlessCrashed ends the work of a process that is gone.
func (s server) unlessCrashed(err error) error {
	if s.node.machine != s.machine {
		return fault.New(fault.Unavailable, "the node crashed")
	}
	return err
}

func (s server) ReadBarrier(_ context.Context, id int) error {
	s.catchUp(s.node, id)
	s.step("read barrier")
	return s.unlessCrashed(nil)
}

func (s server) Await(_ context.Context, done <-chan struct{}, _ time.Duration) bool {
	if s.step("wait for a lock"); s.strikes("a rebuild under a waiter") && s.chance(0.3) {
		s.rebuild(s.node, s.shard)
	}
	select {
	case <-done:
		return s.unlessCrashed(nil) == nil
	default:
		return false
	}
}

func (s server) Propose(_ context.Context, p remote.Proposal) (shard.Result, error) {
	result, err := s.propose(p)
	return result, s.unlessCrashed(err)
}

func nameOf(c shard.Command) string {
	switch {
	case c.Prewrite != nil:
		return "prewrite"
	case c.Decide != nil:
		return "decide"
	case c.Resolve != nil:
		return "resolve"
	case c.Prepare != nil:
		return "prepare"
	case c.End != nil:
		return "end"
	}
	return "collect"
}

func (a *actor) propose(p remote.Proposal) (shard.Result, error) {
	return onNode(a, nameOf(p.Command), func(s server) (shard.Result, error) { return s.lead(p) })
}

func (s server) lead(p remote.Proposal) (result shard.Result, err error) {
	var writer mvcc.Timestamp
	if prewrite := p.Command.Prewrite; prewrite != nil {
		writer = prewrite.Txn.Start
	}
	if end := p.Command.End; end != nil {
		if load, err := s.prepared(p.Shard, end.Load); load == nil {
			return result, err
		}
		if end.Published {
			if err := s.machine.Place(p.Shard, end.Load); err != nil {
				return result, err
			}
		}
	}
	err = s.replica(p.Shard).Retry(s.ctx, writer, func() error {
		result = s.appendToLog(s.node, p.Shard, p.Command)
		return result.Err
	})
	if p.Command.End != nil && s.strikes("a crash after a link") {
		s.crash(s.node)
	}
	return result, s.unlessCrashed(err)
}

func (s server) prepared(id int, load shard.LoadID) (*shard.Load, error) {
	if err := s.ReadBarrier(s.ctx, id); err != nil {
		return nil, err
	}
	loads := s.machine.Prepared(id)
	if i := slices.IndexFunc(loads, func(l shard.Load) bool { return l.ID() == load }); i >= 0 {
		return &loads[i], nil
	}
	return nil, nil
}

// Status hears no keep-alives, so it also rolls back transactions that are only slow.
func (s server) Status(_ context.Context, q remote.Inquiry) (shard.Outcome, error) {
	outcome, err := onNode(s.actor, "status", func(s server) (shard.Outcome, error) {
		if err := s.ReadBarrier(s.ctx, q.Txn.Primary); err != nil {
			return shard.Outcome{}, err
		}
		t := s.transactions[q.Txn.Start]
		if t.firstAsked == 0 {
			t.firstAsked = s.now
		}
		outcome, err := s.machine.Outcome(q.Txn.Primary, q.Txn.Start)
		if err != nil || outcome.Decided || s.now < t.firstAsked+abandoned {
			return outcome, err
		}
		s.count("transaction taken for abandoned")
		result, err := s.propose(remote.Proposal{Shard: q.Txn.Primary, Command: shard.Command{Decide: &shard.Decide{Start: q.Txn.Start}}})
		return result.Outcome, err
	})
	return outcome, s.unlessCrashed(err)
}

func (s server) Sweep(_ context.Context, sweep remote.Sweep) error {
	return s.unlessCrashed(s.parallel(len(sweep.Shards), func(a *actor, i int) error {
		_, err := onNode(a, "sweep", func(s server) (none struct{}, err error) {
			if err := s.ReadBarrier(s.ctx, sweep.Shards[i]); err != nil {
				return none, err
			}
			return none, s.replica(sweep.Shards[i]).Sweep(s.ctx, sweep.Before)
		})
		return err
	}))
}

func (s server) LoadOutcome(_ context.Context, load shard.LoadID) (shard.End, error) {
	end, err := s.outcome(load)
	return end, s.unlessCrashed(err)
}

func (a *actor) outcome(load shard.LoadID) (shard.End, error) {
	var ending fence.Ending
	_, err := a.update("outcome", func(tx *kv.Tx) (err error) {
		ending, err = fence.EndingOf(tx, load.Table, load.Version)
		return err
	})
	if a.must(err); ending.Outcome == fence.Pending {
		a.count("write met a staged key")
		return shard.End{}, fault.New(fault.Conflict, "the load is running")
	}
	return shard.EndOf(load, ending), nil
}

func (a *actor) link(id int, load shard.LoadID) error {
	end, err := a.outcome(load)
	if err == nil {
		_, err = a.propose(remote.Proposal{Shard: id, Command: shard.Command{End: &end}})
	}
	return err
}

// Get implements txn.Getter.
func (a *actor) Get(_ context.Context, keys []remote.Key) ([]remote.Item, error) {
	items := make([]remote.Item, len(keys))
	for i, k := range keys {
		var err error
		items[i], err = onNode(a, "get", func(s server) (item remote.Item, err error) {
			if err := s.ReadBarrier(s.ctx, codec.ShardOf(k.Key)); err != nil {
				return item, err
			}
			err = s.replica(codec.ShardOf(k.Key)).Retry(s.ctx, 0, func() (err error) {
				item.Value, item.Found, err = s.machine.Get(context.Background(), k.Snapshot, k.Key)
				return err
			})
			return item, err
		})
		if err != nil {
			return nil, err
		}
	}
	return items, nil
}

// entry is a row or an index entry, with the position of its index.
type entry struct {
	index      int
	key, value []byte
}

// scan reads some of a table's indexes on one shard.
func (s server) scan(id int, t *schema.Table, at mvcc.Timestamp, indexes ...int) (entries []entry, err error) {
	if err := s.ReadBarrier(s.ctx, id); err != nil {
		return nil, err
	}
	for _, index := range indexes {
		read := shard.Read{Snapshot: t.Snapshot(at), Spans: []shard.Span{shard.IndexSpan(id, t.ID, t.Indexes[index].ID)}, Reverse: s.chance(0.3)}
		err := s.replica(id).Retry(s.ctx, 0, func() error {
			cursor, err := s.machine.Open(read)
			if err != nil {
				return err
			}
			for cursor.Next() {
				entries = append(entries, entry{index, bytes.Clone(cursor.Key()), bytes.Clone(cursor.Payload())})
			}
			return cursor.Close()
		})
		if err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// upkeep is a node's round over one shard. The node may lag, as a deposed leader does.
func (s server) upkeep(id int) error {
	for _, load := range s.machine.Prepared(id) {
		if err := s.unlessCrashed(s.link(id, load.ID())); err != nil {
			return err
		}
	}
	safe, err := past.ReadOldest(s.ctx, s.catalog, past.Oldest{})
	s.must(err)
	if _, err := s.replica(id).Collect(s.ctx, safe); err != nil {
		return err
	}
	return s.machine.Reclaim(s.ctx)
}
