package goroutines

import (
	"cmp"
	"context"
	"log/slog"
	"runtime/debug"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/fault"
)

// Recover is deferred in work for a user. It turns a panic into that work's error, which nobody retries.
func Recover(what string, err *error) {
	if cause := recover(); cause != nil {
		slog.Error("a call panicked", "call", what, "cause", cause, "stack", string(debug.Stack()))
		*err = fault.New(fault.Internal, "%s failed: %v", what, cause)
	}
}

// Try runs work under Recover.
func Try[T any](what string, work func() (T, error)) (_ T, err error) {
	defer Recover(what, &err)
	return work()
}

// Group is an errgroup in which a panic fails the group, and not the process. Its zero value is ready for use.
type Group struct {
	withContext *errgroup.Group // or nil
	plain       errgroup.Group
}

// NewGroup is errgroup.WithContext.
func NewGroup(ctx context.Context) (*Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	return &Group{withContext: group}, ctx
}

func (g *Group) inner() *errgroup.Group { return cmp.Or(g.withContext, &g.plain) }

// Go runs work on a goroutine of its own.
func (g *Group) Go(work func() error) {
	g.inner().Go(func() (err error) {
		defer Recover("a part of the work", &err)
		return work()
	})
}

// SetLimit makes Go wait while so many run.
func (g *Group) SetLimit(n int) { g.inner().SetLimit(n) }

// Wait returns the first error. It must be heeded even if no work returns one, since it may be a panic.
func (g *Group) Wait() error { return g.inner().Wait() }
