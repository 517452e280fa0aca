package worker

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/cluster/placement"
)

// connectFor bounds the whole round. A pull opens what is still missing.
const connectFor = 15 * time.Second

// connect makes a cheap call to every live node, which leaves a connection open. It answers first.
func (w *Worker) connect(ctx context.Context, _ struct{}) (struct{}, error) {
	layout, _ := w.Catalog.Map()
	peers := slices.DeleteFunc(layout.SortedNodes(), func(n placement.Node) bool { return !n.Live || n.ID == w.Node })
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), connectFor)
		defer cancel()
		var calls errgroup.Group
		calls.SetLimit(pullsAtOnce)
		for _, i := range rand.Perm(len(peers)) {
			calls.Go(func() error {
				_, err := Space.Call(ctx, w.Client, peers[i].Addr, struct{}{})
				return err
			})
		}
		_ = calls.Wait() // nothing depends on it
	}()
	return struct{}{}, nil
}
