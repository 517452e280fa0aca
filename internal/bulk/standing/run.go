package standing

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tasks"
)

const (
	// saveEvery spaces the saving of a report, which matters only once its owner is gone.
	saveEvery = time.Minute
	// longestError bounds what a report keeps of one.
	longestError = 4 << 10
)

// Run is one owner's time with a task. Its methods are safe for concurrent use.
type Run struct {
	// Task is the record as of the adoption. Any change of it ends the run.
	Task tasks.Task

	service *Service
	mu      sync.Mutex
	latest  tasks.Report
	// failed says that the report's error is one that Kind.Run has returned, or an earlier owner's, which the next progress clears.
	failed bool
	// unreachable says that it is about a member or a store that is out of reach, perhaps only from this node.
	unreachable bool
}

type forGood struct{ error }

func (e forGood) Unwrap() error { return e.error }

// ForGood marks an error of Kind.Run after which the task can never go on.
func ForGood(err error) error { return forGood{err} }

type anew struct{ error }

func (e anew) Unwrap() error { return e.error }

// Anew marks an error of Kind.Run after which some of its work may still be on its way. The task goes on in a new
// epoch, which ends that, and on another node.
func Anew(err error) error { return anew{err} }

func (s *Service) newRun(ctx context.Context, t tasks.Task) (*Run, error) {
	r := &Run{Task: t, service: s}
	err := s.Catalog.ReadTasks(ctx, func(tx *kv.Tx) error {
		r.latest = tasks.ReadReport(tx, t)
		return nil
	})
	r.latest.Epoch, r.latest.Advanced, r.failed = t.Epoch, time.Now(), true
	if r.latest.CaughtUp.After(r.latest.Advanced) { // what is due may have changed
		r.latest.CaughtUp = r.latest.Advanced
	}
	return r, err
}

// Access is for the task's jobs, which end when the run does.
func (r *Run) Access() catalog.Access { return r.Task.Access() }

// Update makes a transition of the catalog, or is fault.Fenced if the run is over. It runs it again after a lost reply.
func (r *Run) Update(ctx context.Context, transition func(*kv.Tx) error) error {
	return r.service.Catalog.UpdateAsOwner(ctx, r.Task, transition)
}

// Check returns nil only if the run is not over, and the creator has the privileges that the task needs.
func (r *Run) Check(ctx context.Context) error {
	return r.Update(ctx, func(tx *kv.Tx) error {
		if err := r.service.Recheck(r.Task.Creator, access.ReadUsers(tx)); err != nil {
			return fault.New(fault.Denied, "its creator may no longer run it: %w", err)
		}
		return nil
	})
}

// CaughtUp says that all the work which was due before a time is done. That may be a time to come.
func (r *Run) CaughtUp(to time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if to.After(r.latest.CaughtUp) {
		r.latest.CaughtUp, r.latest.Advanced = to, time.Now()
	}
	if r.failed {
		r.latest.Error, r.failed = "", false
	}
}

// Moved says that the task is at work, or is waiting for its time, although it has not CaughtUp any further.
func (r *Run) Moved() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.latest.Advanced = time.Now()
}

// Report shows what is wrong with a task that goes on, or with nil that nothing is.
func (r *Run) Report(err error) { r.setError(err, false) }

func (r *Run) setError(err error, failed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	text := ErrorText(err)
	if text != r.latest.Error && text != "" { // which may quote a row, and so is not logged
		slog.Warn("a standing task is in trouble", "task", r.Task.String(), "kind", fault.From(err).Kind)
	}
	r.latest.Error, r.failed, r.unreachable = text, failed, fault.Is(err, fault.Unavailable, fault.SourceDown)
}

// ErrorText is what a task keeps of an error. That is for all who may see the task, so it quotes no table's rows.
func ErrorText(err error) string {
	switch {
	case err == nil:
		return ""
	case fault.From(err).Stored:
		return fmt.Sprintf("an error of the kind %s, which quotes a table's rows: see the job, if it has one", fault.From(err).Kind)
	}
	text := err.Error()
	return strings.ToValidUTF8(text[:min(len(text), longestError)], "\uFFFD")
}

// Show sets what Status.Decode gives.
func (r *Run) Show(detail any) {
	encoded, err := wire.MarshalStrict(detail)
	if err != nil {
		panic(err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.latest.Detail = encoded
}

func (r *Run) report() tasks.Report {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latest
}

// isStranded reports whether another node should have a try.
func (r *Run) isStranded() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latest.Error != "" && r.unreachable && time.Since(r.latest.Advanced) >= saveEvery && time.Since(r.latest.CaughtUp) >= saveEvery
}

// serve returns once the work has stopped, because ctx has ended or this node is to own the task no longer.
func (r *Run) serve(ctx context.Context) {
	ctx, stop := context.WithCancel(ctx)
	var watching goroutines.Group
	defer watching.Wait() //nolint:errcheck // a panic has been logged
	defer stop()
	watching.Go(func() error {
		defer stop()
		r.watch(ctx)
		testhook.Wait(ctx, "before-task-stops")
		return nil
	})
	for pauses := (wait.Backoff{First: time.Second, Longest: 10 * time.Second}); ctx.Err() == nil; {
		began, accountsChanged := time.Now(), r.service.Catalog.UsersChanged()
		ended, err := goroutines.Try("running "+r.Task.String(), func() (bool, error) { return r.attempt(ctx) })
		if ended || ctx.Err() != nil {
			return
		}
		if r.setError(err, true); time.Since(began) > pauses.Longest {
			pauses.Reset()
		}
		if _, endsEpoch := errors.AsType[anew](err); endsEpoch {
			wait.Sleep(ctx, pauses.First)
			return
		}
		select {
		case <-time.After(pauses.Next()):
		case <-accountsChanged:
		case <-ctx.Done():
		}
	}
}

// watch returns when the run is to end, and saves its report meanwhile.
func (r *Run) watch(ctx context.Context) {
	c := r.service.Catalog
	saves := time.NewTicker(saveEvery)
	defer saves.Stop()
	var saving goroutines.Group
	defer saving.Wait() //nolint:errcheck // the next save is as good
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for isKnown := false; !r.Task.Stopping; {
		all, changed := c.WatchTasks()
		i := slices.IndexFunc(all, func(t *tasks.Task) bool { return t.ID == r.Task.ID })
		if i < 0 && isKnown || i >= 0 && (all[i].Epoch > r.Task.Epoch || all[i].Epoch == r.Task.Epoch && all[i].Stopping) {
			return
		}
		isKnown = i >= 0
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-saves.C:
			if r.isStranded() {
				return
			}
			saving.Go(func() error {
				return r.Update(ctx, func(tx *kv.Tx) error {
					tasks.SaveReport(tx, r.Task, r.report())
					return nil
				})
			})
		}
	}
}

// attempt reports whether the task has come to its end.
func (r *Run) attempt(ctx context.Context) (ended bool, err error) {
	kind, known := r.service.kinds[r.Task.Kind]
	if !known {
		return false, fault.NotSupported("a standing task of the kind %s", r.Task.Kind)
	}
	if err := r.service.Catalog.EndFormerJobsOf(ctx, r.Task.ID); err != nil {
		return false, err
	}
	if r.Task.Dropped {
		if err := kind.Clean(ctx, r.Task); err != nil {
			return false, err
		}
		return true, r.Update(ctx, func(tx *kv.Tx) error {
			tasks.Remove(tx, r.Task)
			return nil
		})
	}
	err = r.whilePermitted(ctx, kind)
	if cause, isFinal := errors.AsType[forGood](err); isFinal {
		err = r.Update(ctx, func(tx *kv.Tx) error {
			if t, _ := tasks.Get(tx, r.Task.ID); t.Version == r.Task.Version && t.Failure == "" {
				tasks.Fail(tx, t, ErrorText(cause))
			}
			return nil
		})
		return err == nil, err
	}
	return false, err
}

// whilePermitted runs the task for as long as its creator may.
func (r *Run) whilePermitted(ctx context.Context, kind Kind) error {
	changed := r.service.Catalog.UsersChanged()
	if err := r.Check(ctx); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	both, ctx := goroutines.NewGroup(ctx)
	both.Go(func() error {
		defer stop()
		return kind.Run(ctx, r)
	})
	both.Go(func() error {
		for {
			select {
			case <-ctx.Done():
				return nil
			case <-changed:
			}
			changed = r.service.Catalog.UsersChanged()
			if err := r.Check(ctx); err != nil && ctx.Err() == nil {
				return err
			}
		}
	})
	return both.Wait()
}
