package goroutines

import (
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

// Group is an errgroup in which a panic fails the group, and not the process.
type Group struct{ *errgroup.Group }

// NewGroup is errgroup.WithContext.
func NewGroup(ctx context.Context) (Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	return Group{group}, ctx
}

// Go runs work on a goroutine of its own.
func (g Group) Go(work func() error) {
	g.Group.Go(func() (err error) {
		defer Recover("a part of the work", &err)
		return work()
	})
}
