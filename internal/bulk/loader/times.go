package loader

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"time"
)

// A slow tick or batch logs what it has waited for.

const slowStaging, slowBatch = 500 * time.Millisecond, time.Second

// stageTimes says what one node's call has taken.
type stageTimes struct {
	_    struct{} `cbor:",toarray"`
	Addr string
	// Call is as its relay has timed it, and Gather is how long that had waited for the rows.
	Gather, Call, Pack, Prepare, Check time.Duration
	// Led is set if the node has led all the shards, and so has waited for no other leader.
	Led bool
	// Outrun is set if another replica has answered first. Pack is then all the time until that.
	Outrun bool
}

func (t stageTimes) wait() time.Duration { return t.Gather + t.Call }

func compareWaits(a, b stageTimes) int { return cmp.Compare(a.wait(), b.wait()) }

// own is the part that does not depend on its relay.
func (t stageTimes) own() time.Duration { return t.Pack + t.Prepare + t.Check }

func longestWait(nodes []stageTimes) (longest time.Duration) {
	for _, t := range nodes {
		longest = max(longest, t.wait())
	}
	return longest
}

// relayTimes has what the call to each relay has taken beyond that to its slowest node.
type relayTimes struct {
	mu     sync.Mutex
	beyond []time.Duration
}

func (r *relayTimes) note(took time.Duration, nodes []stageTimes) {
	if len(nodes) > 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.beyond = append(r.beyond, took-longestWait(nodes))
	}
}

// spread returns the median, the 90th and 99th percentiles and the highest, in milliseconds.
func spread[T any](all []T, of func(T) time.Duration) (ms [4]int64) {
	sorted := slices.SortedFunc(slices.Values(all), func(a, b T) int { return cmp.Compare(of(a), of(b)) })
	for i, percent := range []int{50, 90, 99, 100} {
		ms[i] = of(sorted[(len(sorted)-1)*percent/100]).Milliseconds()
	}
	return ms
}

func logWaits(tick uint64, nodes []stageTimes, relays *relayTimes) {
	if len(nodes) == 0 {
		return
	}
	t := slices.MaxFunc(nodes, compareWaits)
	if t.wait()+slices.Max(relays.beyond) < slowStaging {
		return
	}
	slog.Info("a tick has waited for a node", "log", "timeline", "job", tick, "node", t.Addr, "gather_ms", t.Gather.Milliseconds(),
		"call_ms", t.Call.Milliseconds(), "pack_ms", t.Pack.Milliseconds(), "prepare_ms", t.Prepare.Milliseconds(), "check_ms", t.Check.Milliseconds(),
		slog.Group("all", "outrun", len(slices.DeleteFunc(slices.Clone(nodes), func(t stageTimes) bool { return !t.Outrun })),
			"relay_ms", spread(relays.beyond, func(d time.Duration) time.Duration { return d }),
			"gather_ms", spread(nodes, func(t stageTimes) time.Duration { return t.Gather }),
			"call_ms", spread(nodes, func(t stageTimes) time.Duration { return t.Call }),
			"pack_ms", spread(nodes, func(t stageTimes) time.Duration { return t.Pack }),
			"prepare_ms", spread(nodes, func(t stageTimes) time.Duration { return t.Prepare }),
			"check_ms", spread(nodes, func(t stageTimes) time.Duration { return t.Check })))
}

// logWait takes the times at which a batch was sent to its relays, and to its loader.
func (in *Input) logWait(toRelays, toLoader time.Time) {
	if took := time.Since(in.SentAt); took >= slowBatch {
		slog.Info("a batch has waited", "log", "timeline", "rows", in.Digest.Count, "corrects", in.Corrects, "took_ms", took.Milliseconds(),
			"route_ms", in.routingTook.Milliseconds(), "deposit_ms", toLoader.Sub(toRelays).Milliseconds(), "loader_ms", time.Since(toLoader).Milliseconds())
	}
}
