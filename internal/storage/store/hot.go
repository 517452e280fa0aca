package store

import (
	"cmp"
	"context"
	"hash/maphash"
	"log/slog"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"bulkhead/internal/base/idle"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/store/remote"
)

// A node decides which of its keys' reads should come through relays: see remote/hot.go. With n relays that each
// gather n reads for a call, it and each relay get an nth of the calls. A read must wait for its company, so a node
// that has any time to spare asks for none.

const (
	// Reads are counted for heatWindow at a time, and only those of the first mostCounted keys. A hot one is among those.
	heatWindow, mostCounted = 500 * time.Millisecond, 256
	// A hot key has at least leastPerCore reads a second, and one in hotAmong of the node's.
	leastPerCore, hotAmong = 30, 16
	// It gets a relay for each callsPerCore of its reads a second, and at most mostRelays.
	callsPerCore, mostRelays = 100, 10
	// However few they are, each gathers leastGathered reads, unless that takes longer than longestApart.
	leastGathered, longestApart = 5, 100 * time.Millisecond
	// With less than scant of its time to spare, a node asks for all the relays. With more than ample, it drops one in
	// each window.
	scant, ample = 0.1, 0.5
	// longestRelayed keeps a relay's calls small.
	longestRelayed = 16 << 10
)

// heat counts the reads of single keys.
type heat struct {
	// cores is coresToRelieve, and spare the share of their time that was idle since its last call.
	cores func() int
	spare func() float64

	mu    sync.Mutex
	began time.Time
	reads int
	keys  map[uint64]demand
	// reliefs has a verdict for each key that was counted for most of the last window.
	reliefs map[uint64]remote.Relief
	// metered says that spare was called at the end of that window.
	metered bool
	logging rate.Sometimes
}

// demand is for one key in one window.
type demand struct {
	since time.Time
	// relays is the most that its readers had been asked for.
	reads, relays int
}

var heatSeed = maphash.MakeSeed()

func (s *Store) newHeat() *heat {
	var meter idle.Meter
	return &heat{
		keys: map[uint64]demand{}, logging: rate.Sometimes{Interval: time.Minute},
		cores: func() int {
			if testhook.On("one-full-core") {
				return 1
			}
			layout, _ := s.catalog.Map()
			return coresToRelieve(layout, s.node)
		},
		spare: func() float64 {
			if testhook.On("one-full-core") {
				return 0
			}
			return meter.Share()
		},
	}
}

// coresToRelieve is 0 if most nodes run on the same processors, since relays would then only add to their work.
func coresToRelieve(layout *placement.Map, node placement.NodeID) int {
	own := layout.Nodes[node].CPUSet()
	if 2*len(layout.Addrs(func(other placement.Node) bool { return other.CPUSet() == own })) > len(layout.Nodes) {
		return 0
	}
	return max(layout.OwnCores(node), 1)
}

func (s *Store) getOne(ctx context.Context, req remote.OneKey) (answers remote.Answers, err error) {
	relief := s.heat.note(req.Reads.Keys[0].Key, len(req.Reads.Keys), req.Relief, time.Now())
	if answers.Items, err = s.getSinceLead(ctx, req.Reads); err == nil && len(answers.Items[0].Value) <= longestRelayed {
		answers.Relief = relief
	}
	return answers, err
}

// note takes the reads of one call, and returns what to ask of the key's readers. These were asked for something before.
func (h *heat) note(key []byte, reads int, asked remote.Relief, now time.Time) remote.Relief {
	hash := maphash.Bytes(heatSeed, key)
	h.mu.Lock()
	defer h.mu.Unlock()
	if now.Sub(h.began) >= heatWindow {
		h.judge(now)
		h.began, h.reads = now, 0
		clear(h.keys)
	}
	h.reads += reads
	if d, counted := h.keys[hash]; counted || len(h.keys) < mostCounted || reads > 1 {
		h.keys[hash] = demand{cmp.Or(d.since, now), d.reads + reads, max(d.relays, asked.Relays)}
	}
	relief, judged := h.reliefs[hash]
	if !judged && reads > 1 { // the key is still hot, and has just come from another leader
		return asked
	}
	return relief
}

// judge ends a window.
func (h *heat) judge(now time.Time) {
	before, wasMetered := h.reliefs, h.metered && now.Sub(h.began) < 2*heatWindow
	h.reliefs, h.metered = map[uint64]remote.Relief{}, false
	cores, spare := sync.OnceValue(h.cores), sync.OnceValue(func() float64 {
		h.metered = true
		if share := h.spare(); wasMetered {
			return share
		}
		return (scant + ample) / 2 // the meter has only begun, so nothing changes yet
	})
	for hash, d := range h.keys {
		counted := now.Sub(d.since)
		if counted < heatWindow/2 {
			continue
		}
		perSecond, most := float64(d.reads)/counted.Seconds(), 0
		if perSecond >= leastPerCore && d.reads*hotAmong >= h.reads && cores() > 0 && perSecond >= float64(cores()*leastPerCore) {
			most = min(max(int(math.Round(perSecond/float64(cores()*callsPerCore))), 1), mostRelays)
		}
		relays := d.relays
		if last, judged := before[hash]; judged { // which some readers have yet to hear
			relays = last.Relays
		}
		switch {
		case most == 0:
		case spare() < scant:
			relays = most
		case spare() > ample:
			relays--
		}
		if relays = min(relays, most); relays <= 0 {
			h.reliefs[hash] = remote.Relief{}
			continue
		}
		apart := time.Duration(float64(relays*max(relays, leastGathered)) / perSecond * float64(time.Second))
		h.reliefs[hash] = remote.Relief{Relays: relays, Apart: min(apart, longestApart)}
		h.logging.Do(func() {
			slog.Info("a hot key's reads come through relays", "reads_per_second", int(perSecond), "relays", relays)
		})
	}
}
