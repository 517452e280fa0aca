package bench

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/wire"
)

// usage is the members' together.
type usage struct {
	cpu, metaCPU float64
	peakMemory   int64 // of the largest node
	sent         wire.Traffic
	// These are Config.Store's.
	requests, storeBytes int64
}

func (r *run) usage(ctx context.Context) (total usage, err error) {
	if r.Store != nil {
		total.requests, total.storeBytes = r.Store.Served()
	}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for _, addr := range r.Members {
		group.Go(func() error {
			member, err := r.Console.Usage(ctx, addr)
			mu.Lock()
			defer mu.Unlock()
			total.cpu, total.sent = total.cpu+member.CPUSeconds, total.sent.Plus(1, member.Sent)
			if member.Role == "meta" {
				total.metaCPU += member.CPUSeconds
			} else {
				total.peakMemory = max(total.peakMemory, member.PeakMemory)
			}
			return err
		})
	}
	err = group.Wait()
	return total, err
}

// settle waits, up to Config.Settle, for a second in which the members are all but idle.
func (r *run) settle(ctx context.Context, last usage) (usage, error) {
	idle := 0.2 + 0.005*float64(len(r.Members))
	for start := time.Now(); time.Since(start) < r.Settle; {
		time.Sleep(time.Second)
		now, err := r.usage(ctx)
		if err != nil || now.cpu-last.cpu < idle {
			return now, err
		}
		last = now
	}
	return last, nil
}
