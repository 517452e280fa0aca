package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/timeline"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/exchange"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
)

type sessionKey struct {
	job, encoding uint64
}

// session is what a node keeps for one job, across its coordinators, until the job ends.
type session struct {
	*Worker
	sessionKey
	// recipe is the first that came. Later ones differ in nothing that the outputs depend on.
	recipe *plan.Recipe
	// version is that of the first order, and 0 if that came before the claim.
	version    mvcc.Timestamp
	generation uint64 // likewise
	planned    *codec.Table
	shuffled   []int // the index position of each stream
	producer   plan.Producer
	dir        string
	outputs    *exchange.Outputs
	share      *share
	*pulse

	lulls       lulls
	lastMissing atomic.Pointer[failedPull]

	ended context.Context
	end   context.CancelFunc
	calls sync.WaitGroup

	mu        wait.Mutex
	epoch     uint64 // 0 until the job is known to run
	claimed   *codec.Table
	idle      []*encode.Partitioner
	collector *collector
	wave      *wave
	finished  map[plan.OutputID]plan.Result
	advances  map[*meter]Advance
	manifests map[manifestKey][]plan.Source
	// dryDrafts has, by shard, the paths of the files that a dry run's DraftPass has built.
	dryDrafts sync.Map
}

// inSession makes a handler that runs only while the request's job and epoch are current.
func inSession[Req interface{ order() Order }, Resp any](w *Worker, handle func(*session, context.Context, Req) (Resp, error)) func(context.Context, Req) (Resp, error) {
	return func(ctx context.Context, req Req) (resp Resp, err error) {
		if err := w.Catalog.CheckUpgraded(ctx); err != nil { // the job is an earlier release's, and its coordinator then ends it
			return resp, err
		}
		s := w.enter(req.order())
		defer s.calls.Done()
		if err := s.admit(ctx, req.order().Hold); err != nil {
			return resp, err
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(s.ended, cancel)()
		ctx, ended := w.workingFor(ctx, s.pulse, req.order().rank())
		defer ended()
		if req.order().Batch {
			ctx = yield.Exempt(ctx)
		} else {
			timeline.Watch(ctx)
		}
		if resp, err = handle(s, ctx, req); err != nil && s.ended.Err() != nil {
			err = fault.New(fault.Fenced, "job %d has ended", s.job) // which its coordinator may not know yet
		}
		return resp, err
	}
}

func (w *Worker) enter(order Order) *session {
	w.mu.Lock()
	defer w.mu.Unlock()
	key := sessionKey{order.Hold.Job, order.Encoding}
	if w.sessions[key] == nil {
		s := &session{
			Worker: w, sessionKey: key, recipe: order.Recipe, version: order.Version, pulse: w.pulses.of(key.job),
			generation: order.Generation,
			producer:   plan.Producer{Node: w.Node, Session: rand.Uint64()},
			planned:    codec.New(order.Recipe.Written(order.Recipe.Table)),
			shuffled:   order.Recipe.Shuffled(),
			share:      w.shareFor(order.Recipe),
			finished:   map[plan.OutputID]plan.Result{},
			advances:   map[*meter]Advance{},
			manifests:  map[manifestKey][]plan.Source{},
		}
		s.dir = filepath.Join(w.Dir, fmt.Sprintf("job-%d-%x", key.job, s.producer.Session))
		s.outputs = exchange.NewOutputs(w.kept, s.dir+".outputs")
		s.ended, s.end = context.WithCancel(context.Background())
		w.sessions[key] = s
	}
	w.sessions[key].calls.Add(1)
	return w.sessions[key]
}

func (s *session) admit(ctx context.Context, hold catalog.Hold) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.generation != 0 && s.Catalog.HasEnded(s.job, s.version) {
		s.drop()
		return fault.New(fault.Fenced, "job %d has ended", s.job)
	}
	if s.epoch == 0 && s.generation == 0 {
		if _, err := s.runningJob(ctx); err != nil {
			return err
		}
	}
	if hold.Epoch < s.epoch {
		return fault.New(fault.Fenced, "job %d has a newer coordinator", s.job)
	}
	s.epoch = hold.Epoch
	return nil
}

// runningJob needs mu.
func (s *session) runningJob(ctx context.Context) (catalog.Job, error) {
	job, err := s.Catalog.Job(ctx, s.job)
	if err == nil && job.Ended() {
		s.drop()
		err = fault.New(fault.Fenced, "job %d has ended", s.job)
	}
	if err == nil {
		s.epoch = max(s.epoch, job.Epoch)
	}
	return job, err
}

// claimedTable returns the table as the catalog holds it under the claim. The verifier uses it, so that it notices
// an index which the plan doesn't know. It reads the table and then the job: if that still runs, so does its claim.
func (s *session) claimedTable(ctx context.Context) (*codec.Table, error) {
	defer yield.Waiting(ctx)()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.claimed != nil {
		return s.claimed, nil
	}
	// A generation's definition never changes, so any view that has the claim's will do.
	if table, found := s.Catalog.LastView().TableByID(s.recipe.Table.ID); found && table.Generation == s.generation {
		s.claimed = codec.New(table)
		s.dropOthers()
		return s.claimed, nil
	}
	_, view, err := s.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	job, err := s.runningJob(ctx)
	if err != nil {
		return nil, err
	}
	if job.Claimed && job.Table != s.recipe.Table.ID {
		return nil, fault.New(fault.Internal, "job %d has claimed another table than it was planned for", s.job)
	}
	table, ok := view.TableByID(s.recipe.Table.ID)
	if !ok {
		return nil, fault.New(fault.NotFound, "table %s was dropped", job.TableName)
	}
	s.claimed = codec.New(table)
	s.dropOthers()
	return s.claimed, nil
}

// dropOthers frees what the job read ahead for a table that has changed since, or for its earlier pass.
func (s *session) dropOthers() {
	s.Worker.mu.Lock()
	others := slices.Collect(maps.Values(s.sessions))
	s.Worker.mu.Unlock()
	for _, other := range others {
		needed := other.recipe.Pass > s.recipe.Pass || other.recipe.Pass == plan.DraftPass && other.recipe.Options.DryRun
		isSlice := other.recipe.IsSlice()                    // it goes once its build has left it
		later := s.version != 0 && other.version > s.version // this request has come late
		if other != s && other.job == s.job && !needed && !later && !isSlice {
			other.drop()
		}
	}
}

// drop stops the session's calls, and frees what it kept once they have returned.
func (s *session) drop() {
	s.Worker.mu.Lock()
	defer s.Worker.mu.Unlock()
	if s.sessions[s.sessionKey] != s {
		return
	}
	delete(s.sessions, s.sessionKey)
	s.end()
	go func() {
		if s.calls.Wait(); s.collector != nil {
			s.collector.inbox.Close()
			s.wave.leave()
		}
		if err := errors.Join(s.outputs.Close(), os.RemoveAll(s.dir)); err != nil {
			slog.Warn("cannot remove a job's scratch files", "job", s.job, "error", err)
		}
	}()
}

// Run drops the sessions of jobs that have ended or moved on, until ctx does.
func (w *Worker) Run(ctx context.Context) {
	go w.link.Run(ctx, w.jobMayRun, w.Catalog.TellLink)
	for {
		_, changed := w.Catalog.Unsettled()
		var again <-chan time.Time
		ids := w.pulses.jobs()
		for _, id := range ids {
			var job catalog.Job
			var err error
			if listed, found := w.Catalog.UnsettledJob(id); found {
				job = listed
			} else if claimed := w.claimOf(id); claimed != 0 {
				if w.Catalog.HasEnded(id, claimed) {
					w.forget(id)
				}
				continue
			} else {
				job, err = w.Catalog.Job(ctx, id) // the list may lag behind a job that has only just begun
			}
			if fault.Is(err, fault.NotFound) || err == nil && job.Ended() {
				w.forget(id)
			} else if err != nil {
				again = time.After(time.Second)
			} else if job.Claimed || job.Abandoned != nil {
				w.dropSessions(func(s *session) bool { return s.job == id && job.HasLeft(s.version) })
			}
		}
		wait.Sleep(ctx, time.Duration(len(ids))*catalog.RestPerJob)
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-again:
		}
	}
}

// claimOf returns a version at which a job has had its table, or 0.
func (w *Worker) claimOf(job uint64) (version mvcc.Timestamp) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.sessions {
		if s.job == job && s.generation != 0 {
			version = max(version, s.version)
		}
	}
	return version
}

// forget frees all that the node kept for a job.
func (w *Worker) forget(job uint64) {
	w.pulses.forget(job)
	w.dropSessions(func(s *session) bool { return s.job == job })
}

func (w *Worker) dropSessions(unwanted func(*session) bool) {
	w.mu.Lock()
	sessions := slices.Collect(maps.Values(w.sessions))
	w.mu.Unlock()
	for _, s := range sessions {
		if unwanted(s) {
			s.drop()
		}
	}
}

func (s *session) inventory(context.Context, Order) (results []plan.Result, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, output := range slices.Sorted(maps.Keys(s.finished)) {
		results = append(results, s.finished[output])
	}
	return results, nil
}
