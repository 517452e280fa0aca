package bulk

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
)

// helperPatience leaves time to read the page here before the listing counts as standing still.
const helperPatience = listingSilence / 3

// list gives errCutOff if the listing stands still, since the fault may be this node's alone.
// The heir then waits as long as the source allows.
func (c *coordinator) list(ctx context.Context) ([]source.Object, error) {
	listing, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	job := c.job
	watchdog := time.AfterFunc(listingSilence, func() {
		if layout, _ := c.Catalog.Map(); job.Epoch <= lastListingHandOver && len(heirsOf(job, layout)) > 0 {
			c.progress.beat() // or the heir's wait could pass for a stall, which would hide the cause
			_ = c.Catalog.Report(ctx, job.Hold(), c.progress.now())
			cancel(errCutOff)
		}
	})
	defer watchdog.Stop()
	layout, _ := c.Catalog.Map()
	// Nodes are idle now, and among hundreds the connections of a build take each one seconds to open.
	connect := sync.OnceFunc(func() { go askAll(ctx, c.Service, worker.Connect, struct{}{}) })
	objects, err := c.Sources.List(listing, c.spec.URL, source.ListOptions{
		Helper: c.listingHelper(layout),
		Progress: func(files int, bytes int64) {
			watchdog.Reset(listingSilence)
			c.progress.update(func(p *catalog.Progress) { p.Files = int64(files) })
			if nodes := len(layout.Nodes); nodes >= relayFrom && !smallPulls(bytes, nodes, nodes) {
				connect()
			}
		},
	})
	if err != nil && errors.Is(context.Cause(listing), errCutOff) {
		return nil, errCutOff
	}
	return objects, err
}

// listingHelper sends each page to any other machine, if the coordinator has only a sliver of the fleet's cores.
func (c *coordinator) listingHelper(layout *placement.Map) func(context.Context, source.PageRequest) (source.Page, error) {
	self := layout.Nodes[c.Node]
	others := slices.DeleteFunc(layout.SortedNodes(), func(n placement.Node) bool { return !n.Live || n.Machine == self.Machine })
	if len(others) == 0 || !spared(layout, c.Node)(self) && !testhook.On("always-help-listing") {
		return nil
	}
	return func(ctx context.Context, req source.PageRequest) (source.Page, error) {
		ctx, cancel := context.WithTimeout(ctx, helperPatience)
		defer cancel()
		return worker.ListPage.Call(ctx, c.Client, others[rand.IntN(len(others))].Addr, req)
	}
}
