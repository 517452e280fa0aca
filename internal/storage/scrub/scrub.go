// Package scrub looks for damage that no read has met. It checks every block of a node's files against its
// checksum, and compares what a shard's replicas hold by digest, which finds what checksums cannot.
// It only reports: the store repairs itself, as after any other damage.
package scrub

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/damage"
	"bulkhead/internal/storage/store"
)

const (
	// defaultInterval lies between the end of one pass and the start of the next.
	defaultInterval = 7 * 24 * time.Hour
	// settleTime is the least wait after a start, and after a pass that could not read everything.
	settleTime = 15 * time.Minute
	// mostWaiting is how long one pass gives way to jobs, which may never stop coming.
	mostWaiting = 6 * time.Hour
	// bytesPerSecond is the pace of a pass, unless reading the node's files would then take over longestReading.
	// A pass that a restart cuts short begins again, so it must stay short however much a node holds.
	bytesPerSecond, longestReading = 16 << 20, 6 * time.Hour
	// sliceBytes are compared at one snapshot, so none is held for long. A smaller slice is paced as leastSliceBytes, for its calls.
	sliceBytes, leastSliceBytes = 4 << 20, 128 << 10
)

// Config is the parts of a node that a Scrubber uses.
type Config struct {
	Node    placement.NodeID
	Catalog *catalog.Catalog
	Store   *store.Store
	Server  *wire.Server
	Client  *wire.Client
}

// Progress is how far a node's scrub has come.
type Progress struct {
	// Running says that a pass is under way, of which Done is the share from 0 to 1. It is Paused while it gives way to a job.
	Running bool    `json:"running"`
	Paused  bool    `json:"paused,omitempty"`
	Done    float64 `json:"done,omitempty"`
	// FinishedAt is the end of the last pass that read everything and found nothing wrong.
	FinishedAt time.Time `json:"finished_at,omitzero"`
	// Bytes counts what all passes have read since the process started.
	Bytes int64 `json:"bytes"`
	// Disputed is as in Findings, for the disputes that this node is watching.
	Disputed []string `json:"disputed,omitempty"`
}

// Scrubber scrubs one node's files, and the shards that the node is meant to lead.
type Scrubber struct {
	Config
	limiter      *rate.Limiter
	disputeFound chan struct{}
	// waited is how long this pass has given way to jobs.
	waited time.Duration

	mu       sync.Mutex
	progress Progress
	// sourceComparedAt is when each shard was last compared because this node was about to copy it.
	sourceComparedAt map[int]time.Time
}

// New answers other nodes' requests for digests from then on, and checks replicas before they are copied. Passes begin with Run.
func New(config Config) *Scrubber {
	s := &Scrubber{
		Config: config, limiter: rate.NewLimiter(bytesPerSecond, leastSliceBytes),
		disputeFound: make(chan struct{}, 1), sourceComparedAt: map[int]time.Time{},
	}
	digestCall.Handle(config.Server, s.answer)
	alikeCall.Handle(config.Server, s.answerAlike)
	lineageCall.Handle(config.Server, s.answerLineage)
	config.Store.Host().BeforeCopy(s.checkSource)
	return s
}

// Progress returns the present state.
func (s *Scrubber) Progress() Progress {
	s.mu.Lock()
	defer s.mu.Unlock()
	progress := s.progress
	progress.FinishedAt = s.Store.Damage().ScrubbedAt
	return progress
}

func (s *Scrubber) update(change func(*Progress)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.progress)
}

// Run makes passes until ctx ends. A pass that a restart cuts short begins again.
// Between whole passes it compares only the replicas that this node has copied.
func (s *Scrubber) Run(ctx context.Context, checkIndexes IndexCheck) error {
	for lastWhole := time.Now(); ; {
		whole, err := s.awaitDue(ctx, lastWhole)
		if err != nil {
			return err
		}
		s.update(func(p *Progress) { p.Running, p.Done = true, 0 })
		damaged := s.Store.Damage().Files()
		found, err := s.pass(ctx, whole, checkIndexes)
		if problems := found.all(); err == nil && len(problems) > 0 {
			err = errors.New(problems[0])
		}
		if whole {
			if lastWhole = time.Now(); err == nil {
				err = s.Store.NoteScrubbed(damaged)
			}
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("the scrub did not find everything whole, and will be repeated", "cause", err)
		}
		s.update(func(p *Progress) { p.Running, p.Done = false, 0 })
	}
}

// awaitDue returns once a whole pass is due, or one over copies.
func (s *Scrubber) awaitDue(ctx context.Context, lastWhole time.Time) (whole bool, _ error) {
	for began := time.Now(); ; {
		changed := s.Catalog.SettingsChanged()
		interval := cmp.Or(s.Catalog.Settings().ScrubInterval, defaultInterval)
		select {
		case <-time.After(min(interval, settleTime) - time.Since(began)):
		case <-changed:
			continue
		case <-ctx.Done():
			return false, ctx.Err()
		}
		whole = wholeDue(s.Store.Damage(), lastWhole, interval)
		if copies, _ := s.copies(ctx); whole || len(copies) > 0 { // a whole pass reports the error
			return whole, nil
		}
		began = time.Now()
	}
}

// wholeDue does not let a damaged file wait for the interval, since only a whole pass shows that a fault has passed.
func wholeDue(record damage.Record, lastWhole time.Time, interval time.Duration) bool {
	// The clock may have been set back since the last pass.
	return record.File != "" || max(time.Since(record.ScrubbedAt), time.Since(lastWhole)) >= interval
}

// pass compares each table on the shards that the node has copied. A whole one first reads the files,
// which counts as half of its progress, and takes the node's own shards too.
func (s *Scrubber) pass(ctx context.Context, whole bool, checkIndexes IndexCheck) (all Findings, _ error) {
	s.waited = 0
	var shards []int
	stored := float64(s.Store.Metrics().Total().TablesSize + 1)
	s.limiter.SetLimit(paceFor(stored))
	if whole {
		err := s.Store.ReadFiles(ctx, func(ctx context.Context, bytes int) error {
			s.update(func(p *Progress) { p.Done = min(p.Done+float64(bytes)/stored/2, 0.5) })
			return s.pace(ctx, bytes)
		})
		if err != nil {
			return all, err
		}
		shards = s.ownShards()
	}
	copies, err := s.copies(ctx)
	if jobs, _ := s.Catalog.Unsettled(); len(copies) > 0 && len(jobs) > 0 {
		s.awaitJobs(ctx, jobs[len(jobs)-1].ID) // what a job wrote before the copy is compared once it has ended
	}
	if err = cmp.Or(err, s.pace(ctx, 0)); err != nil {
		return all, err
	}
	tables, err := s.tables(ctx)
	if err != nil {
		return all, err
	}
	shards = slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(shards, maps.Keys(copies)))))
	for i, id := range shards {
		c := s.newComparison(checkIndexes)
		alike := slices.Contains(c.layout.Shards[id].Replicas, s.Node)
		for j, table := range tables {
			found, failure := c.compareSlowly(ctx, table.ID, id)
			if all.merge(found); ctx.Err() != nil {
				return all, ctx.Err()
			}
			err, alike = cmp.Or(err, failure), alike && failure == nil && len(found.all()) == 0
			s.update(func(p *Progress) { p.Done = 0.5 + float64(i*len(tables)+j+1)/float64(len(shards)*len(tables))/2 })
		}
		if lineage, copied := copies[id]; copied && alike {
			err = cmp.Or(err, s.Store.Confirm(ctx, id, lineage))
		}
	}
	return all, err
}

func paceFor(storedBytes float64) rate.Limit {
	return rate.Limit(max(bytesPerSecond, storedBytes/longestReading.Seconds()))
}

func (s *Scrubber) tables(ctx context.Context) (tables []*schema.Table, _ error) {
	_, view, err := s.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	return view.AllTables(), nil
}

// ownShards go by the shard map and not by elections, so that a change of leader makes no shard miss a pass.
func (s *Scrubber) ownShards() (ids []int) {
	layout, _ := s.Catalog.Map()
	for id, place := range layout.Shards {
		if len(place.Replicas) > 1 && len(place.Target) > 0 && place.Target[0] == s.Node {
			ids = append(ids, id)
		}
	}
	return ids
}

// compareSlowly compares a shard's part of a table a slice at a time, up to the first finding.
func (c *comparison) compareSlowly(ctx context.Context, id schema.TableID, shard int) (Findings, error) {
	for from := []byte{}; from != nil; {
		now, view, err := c.Catalog.Now(ctx)
		if err != nil {
			return Findings{}, err
		}
		table, ok := view.TableByID(id)
		if !ok {
			break
		}
		_, slice := wholeShard(table, shard, now).split(from)
		if len(slice.Spans) == 0 { // its last index was dropped
			break
		}
		own, next, err := c.digest(ctx, slice, sliceBytes)
		if err != nil {
			return Findings{}, err
		}
		if from = next; next != nil {
			slice, _ = slice.split(next)
		}
		digests := map[placement.NodeID]digest{}
		if slices.Contains(c.layout.Shards[shard].Replicas, c.Node) {
			digests[c.Node] = own
		}
		found := c.compare(ctx, table, slice, digests, nil)
		if len(found.Disputed) > 0 {
			return c.settle(ctx, id, []int{shard}, found)
		}
		if err := c.pace(ctx, max(int(own.Bytes), leastSliceBytes)); err != nil || len(found.all()) > 0 {
			return found, err
		}
	}
	return Findings{}, nil
}

// pace waits until so many bytes are due, and while a job runs, unless the pass has waited long enough.
func (s *Scrubber) pace(ctx context.Context, bytes int) error {
	s.update(func(p *Progress) { p.Bytes += int64(bytes) })
	for ; bytes > 0; bytes -= leastSliceBytes {
		if err := s.limiter.WaitN(ctx, min(bytes, leastSliceBytes)); err != nil {
			return err
		}
	}
	if s.impatient() {
		return nil
	}
	patient, cancel := context.WithTimeout(ctx, mostWaiting-s.waited)
	defer cancel()
	began := time.Now()
	s.awaitJobs(patient, math.MaxUint64)
	s.waited += time.Since(began)
	return ctx.Err()
}

func (s *Scrubber) impatient() bool { return s.waited >= mostWaiting || testhook.On("impatient-scrub") }

// awaitJobs returns once no job up to the given one runs, or ctx ends.
func (s *Scrubber) awaitJobs(ctx context.Context, last uint64) {
	for {
		jobs, changed := s.Catalog.Unsettled()
		busy := ctx.Err() == nil && slices.ContainsFunc(jobs, func(j *catalog.Job) bool { return j.ID <= last && !j.Ended() && !j.Paused })
		if s.update(func(p *Progress) { p.Paused = busy }); !busy {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
