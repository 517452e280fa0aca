package job

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/placement"
)

// The phases that SHOW IMPORT JOBS names. Staging overlaps building, shard by shard.
const (
	PhasePlan    = "plan"
	PhaseRead    = "read"
	PhaseClaim   = "claim"
	PhaseEncode  = "encode"
	PhaseBuild   = "build"
	PhaseVerify  = "verify"
	PhasePublish = "publish"
	PhaseDone    = "done"
)

// ReportEvery is how often progress goes to the catalog, unless the job is idle.
const ReportEvery, idleReportEvery = 250 * time.Millisecond, 5 * time.Second

// maxRedoers lets one long task outlast two rolling restarts.
const maxRedoers = 4

// Progress is a job's state as people see it, and the mark that keeps meta from aborting it.
//
// After a takeover, work that gets no further than an earlier coordinator did leaves the mark
// alone, or a row of takeovers would keep a stuck job alive. Once this coordinator has lasted
// its probation it counts again, since lost work may take long to redo. That holds for
// maxRedoers coordinators in a row that get no further.
type Progress struct {
	mu      sync.Mutex
	current catalog.Progress
	// units are the tasks and shards that are done.
	units      int
	redoCounts time.Time
	// redoer is set once this coordinator's redone work counts.
	redoer  bool
	entered chan struct{}
	// phases are the latest that this coordinator has entered.
	phases []catalog.PhaseStart
	// quiet, unless 0, is the time before each report of a job that may be a batch.
	quiet    time.Duration
	from, to float64
	// unitsBefore and rowsBefore are those of an index build's earlier slices.
	unitsBefore int
	rowsBefore  int64
}

func newProgress(job catalog.Job, probation time.Duration) *Progress {
	return &Progress{current: job.Progress, redoCounts: time.Now().Add(probation), entered: make(chan struct{}, 1), to: 1}
}

// probation is shorter for a node that gets the job back after its restart, so that
// the two takeovers of a rolling restart together stay within the stall limit.
func (s *Service) probation(job catalog.Job) time.Duration {
	switch {
	case job.Epoch == 1:
		return 0
	case returns(job, job.Lease()):
		return s.StallLimit() / 4
	}
	return s.StallLimit() / 2
}

// StallLimit is how long a job may make no progress before it is aborted.
func (s *Service) StallLimit() time.Duration {
	return cmp.Or(s.Catalog.Settings().StallLimit, access.DefaultStallLimit)
}

// Update records work.
func (p *Progress) Update(change func(*catalog.Progress)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change(&p.current)
	reached := p.current.Files + int64(p.unitsBefore+p.units)
	switch {
	case reached > p.current.Furthest:
		p.current.Furthest, p.current.Redoers = reached, 0
	case p.redoer:
	case time.Now().Before(p.redoCounts) || p.current.Redoers >= maxRedoers:
		return
	default:
		p.redoer, p.current.Redoers = true, p.current.Redoers+1
	}
	p.current.Mark, p.current.HandOvers = p.current.Mark+1, 0
}

func (p *Progress) noteOutage(kind fault.Kind, cause string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if cause != p.current.OutageCause {
		wait.Nudge(p.entered)
	}
	p.current.OutageKind, p.current.OutageCause = kind, cause
}

// Finish records that so many of the tasks and shards are done.
func (p *Progress) Finish(units int) { p.Update(func(*catalog.Progress) { p.units = units }) }

// Beat notes progress that no figure shows.
func (p *Progress) Beat() { p.Update(func(*catalog.Progress) {}) }

// Reach raises the fraction, which is an estimate and so leaves the mark alone.
func (p *Progress) Reach(fraction float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current.Fraction = max(p.current.Fraction, p.from+fraction*(p.to-p.from))
}

// Within makes reach cover a part of the job, which has more than one load.
func (p *Progress) Within(from, to float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.from, p.to = from, to
}

// ContinueFrom begins a slice. Its units and rows count from 0, and are added to those given.
func (p *Progress) ContinueFrom(units int, rows int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unitsBefore, p.rowsBefore, p.units, p.current.Rows = units, rows, 0, 0
}

// Adopt takes over the progress of the slice that is under way.
func (p *Progress) Adopt(slice *Progress) {
	slice.mu.Lock()
	now, units := slice.current, slice.units
	slice.current.Mark = 0
	slice.mu.Unlock()
	if now.Mark > 0 {
		p.Update(func(own *catalog.Progress) {
			p.units, own.OutputFiles, own.FileBound = units, now.OutputFiles, now.FileBound
		})
	}
	p.Show(now.Rows, 0)
	p.Reach(now.Fraction)
	if now.Phase != "" && now.Phase != p.Now().Phase {
		p.Enter(now.Phase)
	}
}

// Show sets what has been read. A task that runs again would raise that for ever, so it leaves the mark alone.
func (p *Progress) Show(rows, bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current.Rows, p.current.BytesDone = rows, bytes
}

// Measure notes the input's size. Every takeover does that, so it leaves the mark alone.
func (p *Progress) Measure(input *plan.Plan) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current.Files, p.current.Bytes = int64(input.Files), input.Bytes
	p.current.SkippedFiles, p.current.IgnoredFiles = int64(input.SkippedFiles), int64(input.IgnoredFiles)
}

// Enter starts a phase. That alone is no progress, or takeovers would keep a stuck job alive.
func (p *Progress) Enter(phase string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	const kept = 16
	if p.current.Phase != phase {
		p.phases = append(p.phases[max(len(p.phases)-kept, 0):], catalog.PhaseStart{Phase: phase, At: time.Now()})
	}
	p.current.Phase = phase
	wait.Nudge(p.entered)
}

// LatestPhases returns those that this coordinator has entered last.
func (p *Progress) LatestPhases() []catalog.PhaseStart {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.phases)
}

// isDue reports whether a change is worth a report, if the last was at the given time.
func (p *Progress) isDue(last time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.current.Bytes > BatchBytes || time.Since(last) >= p.quiet
}

// isIdle reports whether the job waits for its table, and is too small for any node to be reading ahead meanwhile.
func (p *Progress) isIdle() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.current.Phase == PhaseClaim && p.current.Bytes <= BatchBytes
}

// Now returns what a report would say.
func (p *Progress) Now() catalog.Progress {
	p.mu.Lock()
	defer p.mu.Unlock()
	current := p.current
	current.Rows += p.rowsBefore
	return current
}

// report writes changes to the catalog, off the job's path, until ctx or the hold ends.
func (p *Progress) report(ctx context.Context, c *catalog.Catalog, hold catalog.Hold) error {
	ticker := time.NewTicker(ReportEvery)
	defer ticker.Stop()
	var reported catalog.Progress
	for last := time.Now(); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-p.entered:
		case <-ticker.C:
		}
		// In this order, no phase is later than the current one.
		phases, current := p.LatestPhases(), p.Now()
		if current == reported && p.isIdle() {
			ticker.Reset(idleReportEvery)
		} else {
			ticker.Reset(ReportEvery)
		}
		if current != reported && p.isDue(last) {
			if err := c.Report(ctx, hold, current, phases...); fault.Is(err, fault.Fenced) {
				return err
			} else if err == nil {
				reported, last = current, time.Now()
			}
		}
	}
}

// watchPulse keeps a job from being taken for stalled while any of its nodes is deep in a long step.
// It runs for as long as the coordinator does, so no step has to start it.
func (c *Coordinator) watchPulse(ctx context.Context) {
	quiet := func() time.Duration { return min(5*time.Second, c.StallLimit()/6) }
	last, mark := map[placement.NodeID]uint64{}, c.Progress.Now().Mark
	wait.Every(ctx, quiet, func() {
		if c.Progress.Now().Mark == mark && !c.Progress.isIdle() {
			for node, pulse := range AskBusy(ctx, c, worker.Heartbeat, c.Hold.Job) {
				if pulse != last[node] {
					last[node] = pulse
					c.Progress.Beat()
				}
			}
		}
		mark = c.Progress.Now().Mark
	})
}

// Entering is nudged for each new phase. It is for whoever follows a fork, whose progress nothing reports.
func (p *Progress) Entering() <-chan struct{} { return p.entered }

// ReportRarely leaves so much time before each report, unless the input proves larger than a batch's.
func (p *Progress) ReportRarely(every time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.quiet = every
}

// BatchBytes of input are about what goes through the shards' logs.
const BatchBytes = fence.BatchBytes
