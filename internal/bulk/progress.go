package bulk

import (
	"context"
	"sync"
	"time"

	"bulkhead/internal/catalog"
	"bulkhead/internal/fault"
)

// The phases that SHOW IMPORT JOBS names. Staging overlaps building, shard by shard.
const (
	phasePlan    = "plan"
	phaseClaim   = "claim"
	phaseEncode  = "encode"
	phaseBuild   = "build"
	phaseVerify  = "verify"
	phasePublish = "publish"
	phaseDone    = "done"
)

// The usual shares of a load's time.
const encodeShare, buildShare = 0.35, 0.64

const reportEvery = 250 * time.Millisecond

// progress is a job's state as people see it. Every change raises the mark that keeps meta from aborting it.
type progress struct {
	mu      sync.Mutex
	current catalog.Progress
	entered chan struct{}
}

func newProgress(from catalog.Progress) *progress {
	return &progress{current: from, entered: make(chan struct{}, 1)}
}

func (p *progress) update(change func(*catalog.Progress)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change(&p.current)
	p.current.Mark++
}

// beat notes progress that no figure shows.
func (p *progress) beat() { p.update(func(*catalog.Progress) {}) }

// reach raises the fraction, which is an estimate and so leaves the mark alone.
func (p *progress) reach(fraction float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current.Fraction = max(p.current.Fraction, fraction)
}

// enter starts a phase. That alone is no progress, or takeovers would keep a stuck job alive.
func (p *progress) enter(phase string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current.Phase = phase
	select {
	case p.entered <- struct{}{}:
	default:
	}
}

func (p *progress) now() catalog.Progress {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.current
}

// report writes changes to the catalog, off the job's path, until ctx or the hold ends.
func (p *progress) report(ctx context.Context, c *catalog.Catalog, hold catalog.Hold) error {
	ticker := time.NewTicker(reportEvery)
	defer ticker.Stop()
	var reported catalog.Progress
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-p.entered:
		case <-ticker.C:
		}
		if current := p.now(); current != reported {
			if err := c.Report(ctx, hold, current); fault.Is(err, fault.Fenced) {
				return err
			} else if err == nil {
				reported = current
			}
		}
	}
}
