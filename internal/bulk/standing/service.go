package standing

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/cluster/placement"
)

// Kind is what one sort of task does.
type Kind interface {
	// Run works until ctx ends, and returns only once its work has stopped. After an error it is called again, unless that is ForGood.
	Run(ctx context.Context, run *Run) error
	// Clean frees what a dropped task has beside its own keys. It is called until it succeeds, on any node.
	Clean(ctx context.Context, task tasks.Task) error
}

// Config is what the runner needs of its node.
type Config struct {
	Node    placement.NodeID
	Catalog *catalog.Catalog
	Server  *wire.Server
	Client  *wire.Client
}

// Service is one node's runner.
type Service struct {
	Config
	// Recheck refuses a creator who has lost a privilege. The node sets it before Run.
	Recheck func(catalog.Access, catalog.Users) error

	kinds map[tasks.Kind]Kind
	// freed is nudged when this node has let go of a task.
	freed chan struct{}

	mu sync.Mutex
	// runs has the tasks that this node is at, and nil for one that it has yet to adopt.
	runs map[uint64]*Run
}

// New has the node's server answer for its tasks.
func New(config Config) *Service {
	s := &Service{Config: config, kinds: map[tasks.Kind]Kind{}, runs: map[uint64]*Run{}, freed: make(chan struct{}, 1)}
	askReports.Handle(config.Server, s.reports)
	return s
}

// Register must come before Run.
func (s *Service) Register(name tasks.Kind, kind Kind) { s.kinds[name] = kind }

// Run adopts the tasks that fall to this node, until ctx ends. It then lets go of them, so that others take over at once.
func (s *Service) Run(ctx context.Context) error {
	var owning goroutines.Group
	orphanedAt := map[uint64]time.Time{}
	for ctx.Err() == nil {
		all, tasksChanged := s.Catalog.WatchTasks()
		layout, nodesChanged := s.Catalog.Map()
		before, now := orphanedAt, time.Now()
		orphanedAt = map[uint64]time.Time{}
		for t, heirs := range heirsOf(all, layout) {
			orphanedAt[t.ID] = cmp.Or(before[t.ID], now)
			if rank := slices.Index(heirs, s.Node); rank >= 0 && now.Sub(orphanedAt[t.ID]) >= time.Duration(rank)*deadline.Takeover {
				s.start(ctx, &owning, *t)
			}
		}
		own, _ := s.Catalog.Incarnations()
		for _, t := range all { // an adoption whose outcome was unknown, or a release that failed
			if t.Owner.Node == s.Node && t.Owner.Incarnation == own {
				s.start(ctx, &owning, *t)
			}
		}
		var again <-chan time.Time
		if len(orphanedAt) > 0 {
			again = time.After(time.Second)
		}
		select {
		case <-ctx.Done():
		case <-tasksChanged:
		case <-nodesChanged:
		case <-s.freed:
		case <-again:
		}
	}
	return owning.Wait()
}

// start takes a task as far as this node can, unless it is already at it.
func (s *Service) start(ctx context.Context, owning *goroutines.Group, seen tasks.Task) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, busy := s.runs[seen.ID]; busy {
		return
	}
	s.runs[seen.ID] = nil
	owning.Go(func() error {
		if err := s.own(ctx, seen); err != nil && ctx.Err() == nil {
			slog.Debug("not the owner of a standing task", "task", seen.String(), "error", err)
			wait.Sleep(ctx, 100*time.Millisecond) // for news of what has changed
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.runs, seen.ID)
		wait.Nudge(s.freed)
		return nil
	})
}

// own lasts for one epoch. The lease only starts a takeover; the new epoch makes it safe.
func (s *Service) own(ctx context.Context, seen tasks.Task) error {
	if !seen.NeedsOwner() {
		return s.Catalog.ReleaseTask(ctx, seen, nil)
	}
	t, err := s.Catalog.AdoptTask(ctx, seen)
	if err != nil {
		return err
	}
	run, err := s.newRun(ctx, t)
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.runs[t.ID] = run
	s.mu.Unlock()
	run.serve(ctx)

	lasting, cancel := context.WithTimeout(context.WithoutCancel(ctx), deadline.Poll)
	defer cancel()
	last := run.report()
	return s.Catalog.ReleaseTask(lasting, t, &last)
}
