package remote

import (
	"context"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/batch"
	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/codec"
)

// All nodes' reads of one key meet at one leader, and a call costs that far more than a lookup does. So a leader that
// is short of processor time asks for a hot key's reads to come by way of a few relays, each of which gathers them into
// calls of its own. A relay keeps no value. Every read has its own snapshot, and is answered as if it had come alone.
// Whatever goes wrong on that way, the reader asks the shard itself.

const (
	// GetOneCall is GetLedCall for reads of one key.
	GetOneCall = wire.Method[OneKey, Answers]("shard.get-one")
	// relayCall passes one read on, together with others of its key.
	relayCall = wire.Method[OneKey, Answers]("shard.relay")

	// leastForRelays is the smallest cluster that has them. In a smaller one, many readers have a replica of their own.
	leastForRelays = 16
	// mostHot bounds the keys that a client remembers, and those that it relays.
	mostHot = 1024
	// A relay rests for at most longestRest times its last call. A leader that is full and still quick needs little relief.
	longestRest = 16
	// relayPatience is how long a relay waits for a shard that it is not cut off from.
	relayPatience = patience / 2
)

// Relief is what a leader asks of a key's readers. The zero value has them call it directly.
type Relief struct {
	_      struct{} `cbor:",toarray"`
	Relays int
	// Apart is the time that a relay should leave between its calls.
	Apart time.Duration
}

// OneKey has reads that differ only in their snapshots and fields.
type OneKey struct {
	_     struct{} `cbor:",toarray"`
	Reads LedKeys
	// Relief is what their readers had been asked for, so that it outlasts a change of leader.
	Relief Relief
}

// Answers has an item for each read. It has none if a relay has failed to get them.
type Answers struct {
	_      struct{} `cbor:",toarray"`
	Items  []Item
	Relief Relief
}

// hotKeys is what a client knows of them.
type hotKeys struct {
	mu      sync.Mutex
	reliefs map[string]Relief
	// failedAt has the relays that have failed a read.
	failedAt  map[placement.NodeID]time.Time
	gathering map[string]*batch.Batcher[OneKey, Answers]
}

func (h *hotKeys) reliefOf(key []byte) Relief {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.reliefs[string(key)]
}

func (h *hotKeys) note(key []byte, relief Relief) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if relief.Relays == 0 {
		delete(h.reliefs, string(key))
		return
	} else if h.reliefs == nil || len(h.reliefs) >= mostHot {
		h.reliefs = map[string]Relief{}
	}
	h.reliefs[string(key)] = relief
}

func (h *hotKeys) shun(relay placement.NodeID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.failedAt == nil {
		h.failedAt = map[placement.NodeID]time.Time{}
	}
	h.failedAt[relay] = time.Now()
}

// relayFor draws one of a key's relays, or gives 0. Clients that have the same map draw from the same few.
func (h *hotKeys) relayFor(m *placement.Map, key []byte, relays int) (relay placement.NodeID) {
	hash := fnv.New64a()
	hash.Write(key)
	seed, holders := hash.Sum64()+rand.Uint64N(uint64(relays)), m.Shards[codec.ShardOf(key)].Holders()
	h.mu.Lock()
	defer h.mu.Unlock()
	suits := func(id placement.NodeID) bool {
		return m.Nodes[id].Prompt() && !m.Nodes[id].Crowded && !slices.Contains(holders, id) && time.Since(h.failedAt[id]) > shunned
	}
	var highest uint64
	for id := range m.Nodes {
		var draw rand.PCG
		draw.Seed(seed, uint64(id))
		if rank := draw.Uint64(); rank > highest && suits(id) {
			relay, highest = id, rank
		}
	}
	return relay
}

func (c *Client) hasRelays(key []byte) bool {
	m, _ := c.directory.Map()
	return len(m.Nodes) >= leastForRelays && codec.ShardOf(key) < len(m.Shards) && compat.Active() >= 8
}

// getOne is Get for a key that MayWait.
func (c *Client) getOne(ctx context.Context, key Key) (_ []Item, err error) {
	read := OneKey{Reads: LedKeys{Keys: []Key{key}, LastLead: key.LastLead}, Relief: c.hot.reliefOf(key.Key)}
	var answers Answers
	if read.Relief.Relays > 0 {
		answers = c.askRelay(ctx, read)
	}
	if len(answers.Items) == 0 {
		if answers, err = c.askShard(ctx, read); err != nil {
			return nil, err
		}
	}
	if answers.Relief != read.Relief {
		c.hot.note(key.Key, answers.Relief)
	}
	return answers.Items, nil
}

func (c *Client) askShard(ctx context.Context, reads OneKey) (answers Answers, err error) {
	err = c.OnShards(ctx, []int{codec.ShardOf(reads.Reads.Keys[0].Key)}, func(ctx context.Context, addr string, _ []int) (err error) {
		answers, err = GetOneCall.Call(ctx, c.wire, addr, reads)
		return err
	})
	return answers, err
}

// askRelay waits for a relay that answers pings. Readers who left it for a slow leader would keep that one slow.
func (c *Client) askRelay(ctx context.Context, read OneKey) Answers {
	m, _ := c.directory.Map()
	relay := c.hot.relayFor(m, read.Reads.Keys[0].Key, read.Relief.Relays)
	if relay == 0 {
		return Answers{}
	}
	asking, giveUp := context.WithTimeout(ctx, relayPatience)
	defer giveUp()
	ended := c.whenDoubted(asking, m, relay, read.Relief.Apart, giveUp)
	answers, err := relayCall.Call(asking, c.wire, m.Nodes[relay].Addr, read)
	if ended(err); len(answers.Items) == 0 && ctx.Err() == nil {
		c.hot.shun(relay)
	}
	return answers
}

func (c *Client) relay(ctx context.Context, read OneKey) (Answers, error) {
	return c.gathererOf(read.Reads.Keys[0].Key).Do(ctx, read)
}

func (c *Client) gathererOf(key []byte) *batch.Batcher[OneKey, Answers] {
	h := &c.hot
	h.mu.Lock()
	defer h.mu.Unlock()
	if known := h.gathering[string(key)]; known != nil {
		return known
	} else if h.gathering == nil || len(h.gathering) >= mostHot {
		h.gathering = map[string]*batch.Batcher[OneKey, Answers]{}
	}
	gatherer := new(batch.Batcher[OneKey, Answers])
	gatherer.Serve = func(reads []OneKey) ([]Answers, error) {
		began := time.Now()
		answers := c.passOn(reads)
		took := time.Since(began)
		gatherer.Rest = min(answers[0].Relief.Apart-took, longestRest*took)
		return answers, nil
	}
	h.gathering[string(key)] = gatherer
	return gatherer
}

// passOn reports no error, since that may be just one reader's, such as a snapshot that is too old.
func (c *Client) passOn(reads []OneKey) []Answers {
	ctx, cancel := context.WithTimeout(context.Background(), relayPatience)
	defer cancel()
	defer c.whenCutOff(ctx, codec.ShardOf(reads[0].Reads.Keys[0].Key), 0, cancel).Stop()
	all, err := c.askShard(ctx, together(reads))
	answers := make([]Answers, len(reads))
	for i := 0; err == nil && i < len(reads); i++ {
		answers[i] = Answers{Items: all.Items[i : i+1], Relief: all.Relief}
	}
	return answers
}

// together has the LastLead that asks the most of the leader: the latest, unless one is not known.
func together(reads []OneKey) OneKey {
	last := reads[len(reads)-1]
	all := OneKey{Reads: LedKeys{LastLead: last.Reads.LastLead}, Relief: last.Relief}
	for _, read := range reads {
		all.Reads.Keys = append(all.Reads.Keys, read.Reads.Keys[0])
		if lastLead := read.Reads.LastLead; all.Reads.LastLead != 0 && (lastLead == 0 || lastLead > all.Reads.LastLead) {
			all.Reads.LastLead = lastLead
		}
	}
	return all
}
