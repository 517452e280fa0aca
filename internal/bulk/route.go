package bulk

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/dispatch"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/placement"
)

const (
	// relayFrom is the number of workers from which calling them all begins to cost.
	relayFrom = 32
	// goodPull is the size of a pull that costs as much to set up as to send a second time.
	goodPull = 256 << 10
)

// route is the build's units of work, and where each gets its entries.
type route struct {
	batches   []batch
	manifests [][]plan.Source
}

// batch is shards that the same nodes hold, and that one of them pulls in one pass over a manifest.
type batch struct {
	shards   []int
	hosts    []placement.NodeID
	manifest int
}

// route has builders pull straight from every worker, unless that would be a great
// many small pulls. It returns nil if tasks must run again first.
func (l *load) route(ctx context.Context, layout *placement.Map) (*route, error) {
	sources := l.ledger.Sources()
	if testhook.On("damage-task") {
		sources[0].Outputs = sources[0].Outputs[1:]
	}
	direct := &route{batches: l.batches(layout, len(sources)), manifests: [][]plan.Source{sources}}
	small := min(len(sources), len(direct.batches)) >= relayFrom && smallPulls(l.totals.Bytes, len(sources), len(layout.Nodes))
	if len(sources) > 0 && (small && !testhook.On("never-relay") || testhook.On("always-relay")) {
		return l.relay(ctx, layout, sources)
	}
	return direct, nil
}

// smallPulls reports whether each builder would get too little from each source.
func smallPulls(bytes int64, sources, builders int) bool {
	return bytes/int64(sources*builders) < goodPull
}

// batches groups the shards that are not yet staged, so that a pull from each of
// so many sources is worth its cost, the sort fits in memory, and no core idles.
func (l *load) batches(layout *placement.Map, sources int) (batches []batch) {
	self := layout.Nodes[l.Node]
	bytes := min(int64(sources)*goodPull, self.Memory/32)
	size := min(int(bytes/(1+l.totals.Bytes/int64(l.plan.Shards))), l.plan.Shards/len(layout.Nodes)/l.workers(layout)(self))
	open := map[string]int{}
	for shard, staged := range l.staged {
		if staged {
			continue
		}
		hosts := holders(layout.Shards[shard])
		group := fmt.Sprint(hosts)
		if i, ok := open[group]; ok && len(batches[i].shards) < size {
			batches[i].shards = append(batches[i].shards, shard)
			continue
		}
		open[group] = len(batches)
		batches = append(batches, batch{shards: []int{shard}, hosts: hosts})
	}
	// A group's batches stand together, so that its nodes pull from one column of relays.
	slices.SortStableFunc(batches, func(a, b batch) int { return cmp.Compare(slices.Min(a.hosts), slices.Min(b.hosts)) })
	return batches
}

// relay lays workers in rows and batches in columns. The relay at each crossing
// gathers its row's entries for its column into one output, so every node calls
// about 2√N others instead of N.
func (l *load) relay(ctx context.Context, layout *placement.Map, sources []plan.Source) (*route, error) {
	nodes := slices.DeleteFunc(layout.SortedNodes(), func(n placement.Node) bool { return !n.Live })
	rows := slices.Collect(slices.Chunk(sources, int(math.Ceil(math.Sqrt(float64(len(sources)))))))
	batches := l.batches(layout, len(rows))
	columns := make([][]int, min(max(len(nodes)/len(rows), 1), len(batches)))
	r := &route{batches: batches, manifests: make([][]plan.Source, len(columns))}
	for i := range batches {
		column := i * len(columns) / len(batches)
		batches[i].manifest, columns[column] = column, append(columns[column], batches[i].shards...)
	}

	choices := min(4, len(nodes)) // of a node for each relay
	hosts := make([][]placement.NodeID, len(rows)*len(columns))
	for unit := range hosts {
		for i := range choices {
			hosts[unit] = append(hosts[unit], nodes[(unit+i*len(nodes)/choices)%len(nodes)].ID)
		}
	}
	left := len(hosts)
	err := dispatch.Work[worker.Relayed]{
		Hosts: hosts, Map: l.Catalog.Map, Slots: l.slots(oneEach), Failed: l.pullFailed(layout),
		Run: func(ctx context.Context, node placement.Node, unit int) (worker.Relayed, error) {
			req := worker.RelayRequest{Order: l.order, Sources: rows[unit/len(columns)], Shards: columns[unit%len(columns)]}
			relayed, err := worker.Relay.Call(ctx, l.Client, node.Addr, req)
			if err == nil {
				err = relayed.Missing.Err()
			}
			return relayed, err
		},
		Done: func(unit int, _ placement.NodeID, relayed worker.Relayed) error {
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
