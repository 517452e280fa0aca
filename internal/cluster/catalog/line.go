package catalog

import (
	"context"
	"sort"
	"sync"
	"time"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// A node remembers when it heard of the catalog's revisions, to within newsApart, for at least newsKept times that.
const newsApart, newsKept = 100 * time.Millisecond, 1024

// news is oldest first.
type news struct {
	mu    sync.Mutex
	heard []heard
}

type heard struct {
	revision int64
	at       time.Time
}

func (n *news) note(revision int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	last := len(n.heard) - 1
	if last >= 0 && revision <= n.heard[last].revision {
		return
	}
	now := time.Now()
	if last > 0 && now.Sub(n.heard[last-1].at) < newsApart {
		n.heard = n.heard[:last]
	}
	n.heard = append(n.heard[max(0, len(n.heard)-2*newsKept):], heard{revision, now})
}

// LineKnownAt is that of a revision which this node had heard of by some time. It asks nobody.
func (c *Catalog) LineKnownAt(at time.Time) mvcc.Timestamp {
	n := &c.mirror.news
	n.mu.Lock()
	defer n.mu.Unlock()
	var revision int64
	if later := sort.Search(len(n.heard), func(i int) bool { return n.heard[i].at.After(at) }); later > 0 {
		revision = n.heard[later-1].revision
	}
	return order.LineAt(mvcc.At(revision, 0))
}

// MayHaveImportSince is fence.MayHaveImportSince.
func (c *Catalog) MayHaveImportSince(ctx context.Context, table Name, line mvcc.Timestamp) (bool, error) {
	return result(ctx, c, func(tx *kv.Tx) (bool, error) { return fence.MayHaveImportSince(tx, table, line) })
}

// FreshSince is fence.FreshSince.
func (c *Catalog) FreshSince(ctx context.Context, table *schema.Table, line mvcc.Timestamp) (order.Fresh, error) {
	if compat.Active() < 8 { // no job runs, and other nodes could not be told
		return order.Fresh{}, nil
	}
	return result(ctx, c, func(tx *kv.Tx) (order.Fresh, error) { return fence.FreshSince(tx, table, line, c.Origins()), nil })
}

// CheckNotPassed is fence.CheckNotPassed.
func (c *Catalog) CheckNotPassed(ctx context.Context, place fence.Place, line mvcc.Timestamp) error {
	_, err := result(ctx, c, func(tx *kv.Tx) (struct{}, error) { return struct{}{}, fence.CheckNotPassed(tx, place, line) })
	return err
}
