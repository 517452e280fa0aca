package bulk

import (
	"context"
	"math"
	"slices"

	"bulkhead/internal/bulk/dispatch"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/placement"
	"bulkhead/internal/testhook"
)

const (
	// relayFrom is the number of workers from which calling them all begins to cost.
	relayFrom = 32
	// relayBelow is the size of a pull that costs as much to set up as to send a second time.
	relayBelow = 256 << 10
)

// route says where each batch of shards gets its entries.
type route struct {
	manifests [][]plan.Source
	of        []int // the manifest of each batch
}

// route has builders pull straight from every worker, unless that would be a great
// many small pulls. It returns nil if tasks must run again first.
func (l *load) route(ctx context.Context, batches [][]int) (*route, error) {
	sources := l.ledger.Sources()
	if testhook.On("damage-task") {
		sources[0].Outputs = sources[0].Outputs[1:]
	}
	layout, _ := l.Catalog.Map()
	builders := min(len(batches), len(layout.Nodes))
	small := min(len(sources), builders) >= relayFrom && l.totals.Bytes/int64(len(sources)*len(layout.Nodes)) < relayBelow
	if len(sources) > 0 && (small && !testhook.On("never-relay") || testhook.On("always-relay")) {
		return l.relay(ctx, sources, batches)
	}
	return &route{manifests: [][]plan.Source{sources}, of: make([]int, len(batches))}, nil
}

// relay lays workers in rows and batches in columns. The relay at each crossing
// gathers its row's entries for its column into one output, so every node calls
// about 2√N others instead of N.
func (l *load) relay(ctx context.Context, sources []plan.Source, batches [][]int) (*route, error) {
	layout, _ := l.Catalog.Map()
	nodes := slices.DeleteFunc(layout.SortedNodes(), func(n placement.Node) bool { return !n.Live })
	rows := slices.Collect(slices.Chunk(sources, int(math.Ceil(math.Sqrt(float64(len(sources)))))))
	columns := make([][]int, min(max(len(nodes)/len(rows), 1), len(batches)))
	r := &route{manifests: make([][]plan.Source, len(columns)), of: make([]int, len(batches))}
	for batch, shards := range batches {
		r.of[batch] = batch * len(columns) / len(batches)
		columns[r.of[batch]] = append(columns[r.of[batch]], shards...)
	}

	const deputies = 4
	hosts := make([][]placement.NodeID, len(rows)*len(columns))
	for unit := range hosts {
		for i := range min(deputies, len(nodes)) {
			hosts[unit] = append(hosts[unit], nodes[(unit+i*len(nodes)/min(deputies, len(nodes)))%len(nodes)].ID)
		}
	}
	left := len(hosts)
	err := dispatch.Work[worker.Relayed]{
		Hosts: hosts, Map: l.Catalog.Map, Slots: l.slots(1), Failed: l.pullFailed(layout),
		Run: func(ctx context.Context, node placement.Node, unit int) (worker.Relayed, error) {
			req := worker.RelayRequest{Order: l.order, Sources: rows[unit/len(columns)], Shards: columns[unit%len(columns)]}
			relayed, err := worker.Relay.Call(ctx, l.Client, node.Addr, req)
			if err == nil {
				err = relayed.Missing.Err()
			}
			return relayed, err
		},
		Done: func(unit int, node placement.NodeID, relayed worker.Relayed) error {
			delete(l.failingSince, node)
			l.progress.beat()
			r.manifests[unit%len(columns)] = append(r.manifests[unit%len(columns)], relayed.Source)
			left--
			return nil
		},
	}.Do(ctx)
	if err != nil || left > 0 {
		return nil, err
	}
	return r, nil
}
