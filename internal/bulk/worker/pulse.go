package worker

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/delay"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/timeline"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
)

// Delays returns what a job has waited for on a node.
const Delays = wire.Method[uint64, delay.Totals]("bulk.delays")

// pulse counts the work that a node does for one job. While it rises, the job is not taken for stalled.
type pulse struct {
	work     atomic.Uint64
	delays   delay.Ledger
	timeline timeline.Timeline
	// largeSorts has a place for each of the job's that is under way. See awaitRoomToSort.
	largeSorts     chan struct{}
	makeLargeSorts sync.Once
	// loadSteppedAt is nil unless the job has had work of rankLoad.
	loadSteppedAt atomic.Pointer[time.Time]
	// allWork is that of all the node's jobs, and allWorkSeen its value at this job's last heartbeat.
	allWork     *atomic.Uint64
	allWorkSeen atomic.Uint64
}

func (p *pulse) advance(work uint64) {
	p.work.Add(work)
	p.allWork.Add(work)
}

// workingFor returns the context for a call of a job, which lasts until ended is called. Each yield.Pause under it
// counts as progress, in whatever package, so a step that gives way to statements need do nothing more to be seen alive.
func (w *Worker) workingFor(ctx context.Context, p *pulse, r rank) (_ context.Context, ended func()) {
	slowdown := testhook.Duration("slow-work")
	ctx = yield.WithProgress(w.yielding(ctx), func() {
		time.Sleep(slowdown)
		p.advance(1)
		if r == rankLoad {
			p.loadSteppedAt.Store(new(time.Now()))
		}
	})
	layout, _ := w.Catalog.Map()
	return p.delays.Run(p.timeline.Attach(ctx), layout.OwnCores(w.Node))
}

// pulses has the pulse of each job that the node has worked for, until the job ends.
type pulses struct {
	mu      sync.Mutex
	byJob   map[uint64]*pulse
	allWork atomic.Uint64
}

func (ps *pulses) of(job uint64) *pulse {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.byJob == nil {
		ps.byJob = map[uint64]*pulse{}
	}
	if ps.byJob[job] == nil {
		p := &pulse{allWork: &ps.allWork}
		p.timeline.Delays, ps.byJob[job] = &p.delays, p
	}
	return ps.byJob[job]
}

func (ps *pulses) jobs() []uint64 {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return slices.Collect(maps.Keys(ps.byJob))
}

func (ps *pulses) forget(job uint64) {
	ps.mu.Lock()
	p := ps.byJob[job]
	delete(ps.byJob, job)
	ps.mu.Unlock()
	if p != nil {
		p.timeline.Close(slog.With("job", job), "worker")
	}
}

// heartbeat also moves while the job waits for memory or for loads, on a node whose other jobs move.
func (ps *pulses) heartbeat(_ context.Context, job uint64) (uint64, error) {
	p, all := ps.of(job), ps.allWork.Load()
	if p.allWorkSeen.Swap(all) != all && p.delays.Waiting(delay.Memory)+p.delays.Waiting(delay.Loads) > 0 {
		p.work.Add(1)
	}
	return p.work.Load(), nil
}

func (ps *pulses) delays(_ context.Context, job uint64) (delay.Totals, error) {
	return ps.of(job).delays.Totals(), nil
}
