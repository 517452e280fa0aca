package meta

import (
	"context"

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
