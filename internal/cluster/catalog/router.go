package catalog

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/pkg/v3/notify"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
)

const (
	// hedgeAfter is how long a call waits for one meta, beyond deadline.Leeway, before it also asks the next.
	hedgeAfter = 500 * time.Millisecond
	// patience is how long a call looks for a meta that can serve it.
	patience = deadline.Call
	// shunFor is how long a meta that failed is reached through the others, even if it is elected.
	shunFor    = 10 * time.Second
	maxBackoff = 500 * time.Millisecond
)

var errNoMetas = fault.New(fault.Unavailable, "the catalog is out of reach: no majority of the metas answers")

// router sends calls to the meta that answers. It is the node's kv.Store.
type router struct {
	client  *wire.Client
	witness *witness
	name    string
	// alone is as in the last metarpc.Reply.
	alone atomic.Bool
	// expected and joined count the cluster's nodes. They are 0 until a meta has answered.
	expected, joined atomic.Int64

	mu sync.Mutex
	// addrs is replaced, never modified.
	addrs         []string
	current       string
	failed        map[string]time.Time
	rosterVersion uint64
	// moved is closed when current changes.
	moved *notify.Notifier
}

func newRouter(config Config, w *witness) (*router, error) {
	if len(config.Metas) == 0 {
		return nil, fault.New(fault.BadInput, "no meta address was given")
	}
	return &router{
		client: config.Client, addrs: config.Metas, witness: w, name: config.Name,
		current: config.Metas[0], failed: map[string]time.Time{}, moved: notify.NewNotifier(),
	}, nil
}

func (r *router) Read(ctx context.Context, q kv.Query) (kv.Result, error) {
	return call(ctx, r, metarpc.Read, q, hedgeAfter)
}

// Commit may send a commit several times. Its guards let one copy through, and
// the transition finds its own effect when it runs again.
func (r *router) Commit(ctx context.Context, c kv.Commit) (kv.Committed, error) {
	return call(ctx, r, metarpc.Commit, c, hedgeAfter)
}

// call asks the current meta, and the others in turn as each fails or stays silent.
func call[Req, Resp any](ctx context.Context, r *router, method metarpc.Method[Req, Resp], req Req, hedge time.Duration) (none Resp, _ error) {
	type answer struct {
		meta  int
		reply metarpc.Reply[Resp]
		err   error
	}
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errNoMetas)
	defer cancel()
	addrs, next := r.preferred()
	asked := make([]bool, len(addrs))
	nodes, backoff := r.crowd()
	client, leeway := r.client.Patient(metarpc.ExtraSilence(nodes)), deadline.Leeway(nodes)
	hedge += leeway
	pauses := wait.Backoff{First: backoff, Longest: max(maxBackoff, leeway/2)}
	answers := make(chan answer, len(addrs))
	askNext := func() {
		for range asked {
			meta := next
			if next = (next + 1) % len(asked); !asked[meta] {
				asked[meta] = true
				request := metarpc.Request[Req]{From: r.name, Seen: r.witness.get(), Body: req}
				method.Start(ctx, client, addrs[meta], request, func(reply metarpc.Reply[Resp], err error) { answers <- answer{meta, reply, err} })
				if !r.client.Liveness(addrs[meta]).Silent() {
					return
				}
			}
		}
	}

	first := next
	askNext()
	timer := time.NewTimer(hedge)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return none, context.Cause(ctx)
		case <-timer.C:
			askNext()
			timer.Reset(hedge)
		case a := <-answers:
			asked[a.meta] = false
			switch {
			case a.err == nil:
				r.expected.Store(int64(a.reply.Nodes))
				r.alone.Store(a.reply.Alone)
				if newEra := r.witness.note(a.reply.Seen); newEra && a.reply.Alone {
					r.client.DropPeers()
				}
				r.answered(addrs[first], addrs[a.meta], a.reply.Elected)
				return a.reply.Body, nil
			case ctx.Err() == nil && !fault.Is(a.err, fault.Unavailable):
				return none, a.err
			}
			timer.Reset(pauses.Next())
		}
	}
}

// findServing begins with the first meta to say that it serves. A node that starts is slow to give up on a silent one.
func (r *router) findServing(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, hedgeAfter)
	defer cancel()
	addrs := r.all()
	serving := make(chan string, len(addrs))
	for _, addr := range addrs {
		metarpc.Describe.Start(ctx, r.client, addr, struct{}{}, func(status metarpc.Status, _ error) {
			if !status.Quorate {
				serving <- ""
			} else {
				serving <- addr
			}
		})
	}
	for range addrs {
		if addr := <-serving; addr != "" {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.current = addr
			return
		}
	}
}

// crowd returns how many nodes the metas serve, and the first pause after a refusal. A node that has
// yet to hear assumes many, since a large cluster is never busier than when all of its nodes start.
func (r *router) crowd() (nodes int, backoff time.Duration) {
	if nodes = int(max(r.expected.Load(), r.joined.Load())); nodes == 0 {
		return math.MaxInt16, time.Millisecond
	}
	return nodes, time.Millisecond + deadline.Leeway(nodes)/16
}

// preferred returns the metas' addresses, and which to ask first.
func (r *router) preferred() (addrs []string, first int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.addrs, max(slices.Index(r.addrs, r.current), 0)
}

func (r *router) all() []string {
	addrs, _ := r.preferred()
	return addrs
}

// follow goes by the catalog's roster instead of the node's flags, once the metas have changed.
func (r *router) follow(roster topology.Roster) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if roster.Version > r.rosterVersion {
		r.rosterVersion, r.addrs = roster.Version, slices.Sorted(maps.Values(roster.Peers))
	}
}

// answered moves to the meta that answered, or to the elected one behind it.
func (r *router) answered(first, meta, elected string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if first != meta {
		r.failed[first] = time.Now()
	}
	if slices.Contains(r.addrs, elected) && time.Since(r.failed[elected]) > shunFor {
		meta = elected
	} else if first == meta && r.current != first {
		return // another call has found a better one meanwhile
	}
	if r.current != meta {
		r.current = meta
		r.moved.Notify()
	}
}
