package catalog

import (
	"context"
	"slices"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

type stamp struct {
	at   mvcc.Timestamp
	view *View
	// lastLocked is as in metarpc.Stamps.
	lastLocked mvcc.Timestamp
}

// stampRequest is one caller's part of a metarpc.StampRequest.
type stampRequest struct {
	commits, leads bool
	locks          RowLocks
	writes         []metarpc.Slot
}

// RowLocks is what CommitStamp tells the meta.
type RowLocks = metarpc.RowLocks

// Now returns a timestamp that is higher than any given out before the call, on
// any node, and the tables as of exactly that timestamp.
func (c *Catalog) Now(ctx context.Context) (mvcc.Timestamp, *View, error) {
	s, err := c.stamps.Do(ctx, stampRequest{})
	return s.at, s.view, err
}

// AtLeast is Now for a reader that only has to see a timestamp which some node has had. Others may get the same one.
func (c *Catalog) AtLeast(ctx context.Context, at mvcc.Timestamp) (mvcc.Timestamp, *View, error) {
	if s := c.latest.Load(); s != nil && s.at >= at {
		return s.at, s.view, nil
	}
	return c.Now(ctx)
}

// CommitStamp is Now for a commit, and records its locks. No commit between lastLocked and at has locked what it has written.
// All its prewrites must be logged, and writes must have the slot of each: readers go by LastChange.
func (c *Catalog) CommitStamp(ctx context.Context, locks RowLocks, writes []metarpc.Slot,
) (at, lastLocked mvcc.Timestamp, view *View, err error) {
	s, err := c.stamps.Do(ctx, stampRequest{commits: true, locks: locks, writes: writes})
	if err == nil {
		err = c.keepForAll(ctx, s.at.Revision())
	}
	return s.at, s.lastLocked, s.view, err
}

func (c *Catalog) fetchStamps(requests []stampRequest) ([]stamp, error) {
	view := c.view.Load()
	request := metarpc.StampRequest{Count: len(requests), Known: c.changes.known, Schema: view.Stamp, Noted: c.keeper.kept.Load()}
	hasLocks := slices.ContainsFunc(requests, func(r stampRequest) bool { return len(r.locks.Locked)+len(r.locks.Written) > 0 })
	for _, r := range requests {
		request.Commits, request.Leads = request.Commits || r.commits, request.Leads || r.leads
		request.Writes = append(request.Writes, r.writes...)
		if hasLocks {
			request.Locks = append(request.Locks, r.locks)
		}
	}
	got, err := call(c.UntilIsolated(), c.metas, metarpc.Timestamps, request, hedgeAfter/2) // so that it waits at another meta when an election ends
	if err != nil {
		return nil, err
	}
	c.changes.note(got.Changed, got.First+mvcc.Timestamp(len(requests)-1), c.Era())
	c.changes.lastLead.Store(uint64(got.LastLead))
	c.keeper.raise(got.Noted)
	if view.Stamp != got.Schema {
		if view, err = tables.NextView(c.life, c.metas, got.Schemas, view); err != nil {
			return nil, err
		}
		if err := c.coverShards(view); err != nil {
			return nil, err
		}
		c.view.Store(view)
	}
	stamps := make([]stamp, len(requests))
	for i := range stamps {
		stamps[i] = stamp{at: got.First + mvcc.Timestamp(i), view: view}
	}
	for i, at := range got.LastLocked {
		stamps[i].lastLocked = at
	}
	c.latest.Store(&stamps[len(stamps)-1])
	c.mirror.news.note(got.First.Revision())
	return stamps, nil
}

// LastView returns the newest tables that Now has read on this node. They may be of any age.
func (c *Catalog) LastView() *View { return c.view.Load() }

// ListingsAt is Loaded for all of a table's listings, as of a timestamp that the safe point has not passed.
func (c *Catalog) ListingsAt(ctx context.Context, at mvcc.Timestamp, table schema.TableID) (jobs map[string]uint64, err error) {
	err = kv.ReadAt(ctx, c.metas, at.Revision(), func(tx *kv.Tx) { jobs = fence.Listings(tx, table) })
	return jobs, err
}
