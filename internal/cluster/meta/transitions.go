package meta

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
)

// open serves all the reads of a transition.
func (t *term) open(ctx context.Context, request metarpc.OpenRequest) (opened metarpc.Opened, err error) {
	if err := t.feed.catchUp(ctx); err != nil {
		return opened, err
	}
	opened.Changes = t.feed.since(request.After)
	opened.Entries, err = t.store.readAll(ctx, request.Spans, opened.Changes.Revision)
	return opened, err
}

// close serves its commit.
func (t *term) close(ctx context.Context, request metarpc.CloseRequest) (closed metarpc.Closed, err error) {
	t.awaitDeletions(ctx, request.Commit)
	if !request.Insists {
		t.rightOfWay.yield(request.Commit)
	}
	closed.Committed, err = t.commit(ctx, request.Commit)
	if request.Insists {
		t.rightOfWay.note(request.Commit, err == nil && !closed.Committed.OK)
	}
	if err != nil || !closed.Committed.OK {
		return closed, err
	}
	err = t.feed.reach(ctx, closed.Committed.Revision)
	closed.Changes = t.feed.since(request.After)
	return closed, err
}

// awaitDeletions holds a commit until the tickets ahead of it are gone, unless it has lost anyway.
func (t *term) awaitDeletions(ctx context.Context, c kv.Commit) {
	if len(c.Awaited) == 0 {
		return
	}
	const longest = 300 * time.Millisecond // or the caller would try another meta too
	ctx, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	for ctx.Err() == nil && !t.contention.hasLost(c) {
		changed := t.feed.changed.Receive()
		state, err := t.feed.state()
		if err != nil || !slices.ContainsFunc(c.Awaited, state.Has) {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
