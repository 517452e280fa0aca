package loader

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// One small machine can neither pass on all rows of a rush hour, nor call hundreds of others several times a second.
// Nor can each gateway call them all. So the nodes form about as many groups as each has members, and one of each is its
// relay. Gateways send rows to the relays, and the loader calls only those. Any node can do a relay's work, and the loader
// does that of one which it cannot reach.

const (
	relayCall = wire.Method[relayRequest, stageResult]("loader.relay")
	linkCall  = wire.Method[linkRequest, struct{}]("loader.link")
	enterCall = wire.Method[enterRequest, []loaded.Verdict]("loader.enter")

	// With fewer than leastRelayed nodes, the loader is the only relay.
	leastRelayed = 16
	// A batch with up to enclosedBytes of entries brings them to its loader, which costs less than further calls.
	enclosedBytes = 64 << 10
	// A loader that is the only relay gets all entries anyway. This limit only bounds the memory of its backlog.
	enclosedBytesWithoutRelays = 256 << 10
)

// relay has the shards that its group should lead.
type relay struct {
	node   placement.Node
	shards []int
}

// rankOf orders the nodes in a way of its own for each seed, which their number does not change.
func rankOf(id placement.NodeID, seed uint64) uint64 {
	return xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, uint64(id)), seed)
}

// relaysOf gives the same answer on all nodes that have the same map and hear the same peers.
func (s *Service) relaysOf(table schema.TableID, shards int, loader placement.NodeID) []relay {
	layout, _ := s.Catalog.Map()
	groups := 1
	if len(layout.Nodes) >= leastRelayed || testhook.On("always-relay") {
		groups = int(math.Ceil(math.Sqrt(float64(len(layout.Nodes)))))
	}
	relays, highest := make([]relay, groups), make([]uint64, groups)
	for group := range relays {
		relays[group].node = layout.Nodes[loader]
	}
	for id, node := range layout.Nodes {
		group, rank := int(id)%groups, rankOf(id, uint64(table))
		if groups > 1 && id != loader && rank > highest[group] && s.hasTime(node) {
			relays[group].node, highest[group] = node, rank
		}
	}
	for shard := range shards {
		group := 0
		if shard < len(layout.Shards) && len(layout.Shards[shard].Target) > 0 {
			group = int(layout.Shards[shard].Target[0]) % groups
		}
		relays[group].shards = append(relays[group].shards, shard)
	}
	return relays
}

func (s *Service) isPrompt(node placement.Node) bool {
	return node.Prompt() && !s.Client.Liveness(node.Addr).Silent()
}

// hasTime reports whether a node may be given work that any could do. A drained one may be switched off.
func (s *Service) hasTime(node placement.Node) bool {
	return !node.Crowded && !node.Draining && s.isPrompt(node)
}

// delegate makes a call that may be repeated, or does its work here.
func delegate[Req, Resp any](
	ctx context.Context, s *Service, to placement.Node, call wire.Method[Req, Resp], req Req, here func(context.Context, Req) (Resp, error),
) (Resp, error) {
	if to.ID != s.Node {
		if resp, err := call.Call(ctx, s.Client, to.Addr, req); !errors.Is(err, wire.ErrUnreachable) {
			return resp, err
		}
	}
	return here(ctx, req)
}

// relayRequest has a relay stage some shards.
type relayRequest struct {
	Order   stageOrder
	Shards  []int
	Sources []source
}

// source says where a member's entries are, and what its tick adds to them.
type source struct {
	Routing  string `cbor:",omitempty"`
	Gateway  string `cbor:",omitempty"`
	Enclosed parcel `cbor:",omitempty"`
	// Member is as in blame.
	Member int `cbor:",omitempty"`
	// Shift is what its origins lack, and Read the position of its snapshot.
	Shift int64 `cbor:",omitempty"`
	Read  int   `cbor:",omitempty"`
}

func (s *Service) relayStage(ctx context.Context, req relayRequest) (stageResult, error) {
	ctx, began := s.Store.Gate().Ahead(ctx), time.Now()
	parts := make([][]part, len(req.Sources))
	limited, cancel := context.WithTimeout(ctx, fetchPatience)
	defer cancel()
	gathering, gatherCtx := goroutines.NewGroup(limited)
	for i, from := range req.Sources {
		gathering.Go(func() (err error) {
			parts[i], err = s.partsOf(gatherCtx, from, req.Shards)
			return err
		})
	}
	if err := gathering.Wait(); errors.Is(err, errUnfetched) {
		result := stageResult{Unfetched: true}
		for i, from := range req.Sources {
			if parts[i] == nil && from.Gateway != "" && time.Since(began) >= fetchPatience {
				result.Tardy = append(result.Tardy, from.Gateway)
			}
		}
		return result, nil
	} else if err != nil {
		return stageResult{}, err
	}
	gathered := time.Now()
	var all stageResults
	round := newRound(len(req.Shards))
	defer round.end()
	err := s.Store.OnLeaders(ctx, req.Shards, func(ctx context.Context, addr string, shards []int) error {
		own := stageRequest{Order: req.Order, Shards: shards}
		var plain bundle
		for _, shard := range shards {
			position, _ := slices.BinarySearch(req.Shards, shard)
			for i := range req.Sources {
				plain = plain.with(parts[i][position], &req.Sources[i])
			}
			own.Ends = append(own.Ends, len(plain))
		}
		own.Bundles = compress(plain)
		if err := yield.Pause(ctx); err != nil {
			return err
		}
		result, err := s.stageOn(ctx, addr, own, round)
		for i := range result.Times {
			result.Times[i].Gather, result.Times[i].Call = gathered.Sub(began), time.Since(gathered)
		}
		return all.add(result, err)
	})
	return all.sum, err
}

// stageThrough also stands in for a relay that cannot reach a gateway. All of those have reached the loader.
func (s *Service) stageThrough(ctx context.Context, to placement.Node, req relayRequest) (stageResult, error) {
	result, err := delegate(ctx, s, to, relayCall, req, s.relayStage)
	if result.Unfetched && to.ID != s.Node {
		result, err = s.relayStage(ctx, req)
	}
	if len(result.Tardy) > 0 {
		s.noteTardy(result.Tardy...)
		return result, errSpoiled
	} else if result.Unfetched {
		return result, errUnfetched
	}
	return result, err
}

// stageResults is safe for concurrent use.
type stageResults struct {
	mu  sync.Mutex
	sum stageResult
}

func (r *stageResults) add(one stageResult, err error) error {
	if err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.sum.merge(one)
	}
	return err
}

type linkRequest struct {
	Table   schema.TableID
	Version mvcc.Timestamp
	Shards  []int
}

func (s *Service) relayLink(ctx context.Context, req linkRequest) (struct{}, error) {
	_, err := s.Store.LinkAll(ctx, req.Shards, req.Table, req.Version)
	return struct{}{}, err
}

// enterRequest has a node enter some members' files in the ledger. Each of those takes several calls.
type enterRequest struct {
	Tick     catalog.Job
	IsFirst  bool
	Entrants []loaded.Entrant
}

func (s *Service) enter(ctx context.Context, req enterRequest) ([]loaded.Verdict, error) {
	table, err := s.tables.of(ctx, s.Catalog, req.Tick.Table, req.Tick.Generation)
	if err != nil {
		return nil, err
	}
	return s.LedgerOf(req.Tick.Table).EnterTogether(ctx, req.Tick, req.IsFirst, table.Schema, req.Entrants)
}

// clerksOf picks so many nodes to enter a tick's files, and others for the next.
func (s *Service) clerksOf(tick uint64, count int) (clerks []placement.Node) {
	layout, _ := s.Catalog.Map()
	nodes := slices.DeleteFunc(slices.Sorted(maps.Keys(layout.Nodes)), func(id placement.NodeID) bool { return !s.hasTime(layout.Nodes[id]) })
	if len(nodes) == 0 {
		nodes = []placement.NodeID{s.Node}
	}
	first := int(rankOf(0, tick) % uint64(len(nodes)))
	for i := range count {
		clerks = append(clerks, layout.Nodes[nodes[(first+i)%len(nodes)]])
	}
	return clerks
}
