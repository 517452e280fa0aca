package remote

import (
	"context"
	"maps"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/storage/shard"
)

// The calls that every node serves.
const (
	ProposeCall = wire.Method[Proposal, Led[shard.Result]]("shard.propose")
	StatusCall  = wire.Method[Inquiry, Led[shard.Outcome]]("shard.status")
	GetCall     = wire.Method[[]Key, []Item]("shard.get")
	GetLedCall  = wire.Method[LedKeys, []Item]("shard.get-led")
	ScanCall    = wire.Method[PageRequest, Page]("shard.scan")
	SweepCall   = wire.Method[Sweep, struct{}]("shard.sweep")
)

// Proposal is a command for a shard's log.
type Proposal struct {
	Shard   int
	Command shard.Command
}

// Propose has the leader log a command, once whatever blocks it has ended, and
// returns its result. After fault.Unavailable it may or may not have been logged.
func (c *Client) Propose(ctx context.Context, p Proposal) (shard.Result, error) {
	return onLeader(ctx, c, p.Shard, ProposeCall, p)
}

// ProposeFor is Propose on behalf of another node. It gives up once this one is cut off from the shard's other replicas,
// which that node may well reach.
func (c *Client) ProposeFor(ctx context.Context, self placement.NodeID, p Proposal) error {
	trying, giveUp := context.WithCancel(ctx)
	defer giveUp()
	defer c.whenCutOff(trying, p.Shard, self, giveUp).Stop()
	_, err := c.Propose(trying, p)
	if err != nil && trying.Err() != nil && ctx.Err() == nil {
		return fault.New(fault.Unavailable, "this node hears from no other replica of shard %d", p.Shard)
	}
	return err
}

// KeepAlive is how often a committing transaction tells its primary that it lives. In a large cluster it is half as often.
const KeepAlive = 500 * time.Millisecond

// Inquiry asks a transaction's primary for its outcome.
type Inquiry struct {
	Txn shard.Txn
	// Own is set by the transaction itself, to say that it is still committing.
	Own bool
	// Patient is set if nobody waits for its locks. Its silence is then timed, but it is not rolled back.
	Patient bool
	// ForReader is set if the asker only waits, and can do with an answer that is a moment old.
	ForReader bool `cbor:"-"`
}

// Status returns a transaction's outcome. One that has been silent for too long is rolled back.
func (c *Client) Status(ctx context.Context, q Inquiry) (shard.Outcome, error) {
	return onLeader(ctx, c, q.Txn.Primary, StatusCall, q)
}

// Key is a user key in a snapshot of its table.
type Key struct {
	_        struct{} `cbor:",toarray"`
	Key      []byte
	Snapshot mvcc.Snapshot
	// LastChange is that of catalog.Catalog, or 0 if it is not known.
	LastChange mvcc.Timestamp
	// Fields are as in shard.Read.
	Fields pages.Fields
	// LastLead is that of catalog.Catalog, or 0. It travels in LedKeys, since 0.7.0 takes no longer Key.
	LastLead mvcc.Timestamp `cbor:"-"`
	// MayWait lets the read of a hot key go through a relay. A write's read must not, or it would lose to others more often.
	MayWait bool `cbor:"-"`
}

// LedKeys are keys with their LastLead, which is 0 until the cluster has version 7.
type LedKeys struct {
	_        struct{} `cbor:",toarray"`
	Keys     []Key
	LastLead mvcc.Timestamp
}

func (c *Client) getFrom(ctx context.Context, addr string, keys []Key) ([]Item, error) {
	if lastLead := keys[0].LastLead; lastLead != 0 {
		return GetLedCall.Call(ctx, c.wire, addr, LedKeys{Keys: keys, LastLead: lastLead})
	}
	return GetCall.Call(ctx, c.wire, addr, keys)
}

// Item is what a key holds.
type Item struct {
	_     struct{} `cbor:",toarray"`
	Value []byte
	Found bool
}

// Local is the store of a client's own node.
type Local interface {
	// GetHere reports false unless it can answer without waiting for any other member.
	GetHere(context.Context, Key) (_ Item, ok bool)
}

// mostHere is how many keys a client tries to read by itself. More are better shared among the nodes.
const mostHere = 16

// Get returns an item for each key, with one call to each node. All keys have one LastLead.
func (c *Client) Get(ctx context.Context, keys []Key) ([]Item, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	items, positions := make([]Item, len(keys)), map[int][]int{}
	for i, k := range keys {
		var found bool
		if c.Local != nil && len(keys) <= mostHere {
			items[i], found = c.Local.GetHere(ctx, k)
		}
		if !found {
			id := codec.ShardOf(k.Key)
			positions[id] = append(positions[id], i)
		}
	}
	if len(positions) == 0 {
		return items, ctx.Err()
	} else if len(keys) == 1 && keys[0].MayWait && c.hasRelays(keys[0].Key) {
		return c.getOne(ctx, keys[0])
	}
	return items, c.OnShards(ctx, slices.Collect(maps.Keys(positions)), func(ctx context.Context, addr string, shards []int) error {
		var asked []int
		var request []Key
		for _, id := range shards {
			for _, i := range positions[id] {
				asked, request = append(asked, i), append(request, keys[i])
			}
		}
		answers, err := c.getFrom(ctx, addr, request)
		for i, item := range answers {
			items[asked[i]] = item
		}
		return err
	})
}

// Sweep asks that no transaction which began before a time keep a lock on some shards.
type Sweep struct {
	Shards []int
	Before mvcc.Timestamp
}

// Sweep returns once those locks are resolved.
func (c *Client) Sweep(ctx context.Context, s Sweep) error {
	if len(s.Shards) == 0 {
		return nil
	}
	return c.OnShards(ctx, s.Shards, func(ctx context.Context, addr string, shards []int) error {
		_, err := SweepCall.Call(ctx, c.wire, addr, Sweep{shards, s.Before})
		return err
	})
}
