package meta

import (
	"cmp"
	"context"
	"log/slog"

	"github.com/dustin/go-humanize"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
)

// etcd's own quota refuses every write once it is passed, also those that end jobs, elect a meta
// and raise the safe point, without which nothing can be compacted. So it is off, and the elected
// meta refuses only what is large: plans, bad rows and long statements.

// These are the parts of the quota that may be kept by the bad rows of settled jobs, by the labels that attach, and for transactions.
const badRowsShare, labelsShare, oldVersionsShare = 16, 8, 4

// quota is how many bytes of the database may be in use, old revisions included. A small disk must also have room for
// the log, and for a second copy.
func (s *session) quota() int64 {
	if testhook.On("small-catalog") {
		return 32 << 20
	}
	const least, most = 256 << 20, 8 << 30
	return int64(min(max(cmp.Or(headroom.Capacity(s.etcd.Cfg.DataDir)/3, most), least), most))
}

func (s *session) inUse() int64 { return s.etcd.Backend().SizeInUse() }

// commit serves a node's write. It fails with NoSpace, and writes nothing, if that adds to a plan
// while the catalog is full, or to bad rows while it is half full. So bad rows leave room for plans.
func (t *term) commit(ctx context.Context, c kv.Commit) (kv.Committed, error) {
	if c.Unhurried && !awaitBeat(ctx, t.ExpectNodes) {
		return kv.Committed{}, classify(ctx.Err())
	}
	for _, write := range c.Writes {
		blob, ok := fence.BlobOf(write.Key)
		if !ok || write.Value == nil {
			continue
		}
		limit := t.quota()
		if blob.Name == fence.BadRowsBlob {
			limit /= 2
		}
		if t.inUse() > limit {
			return kv.Committed{}, fault.New(fault.NoSpace, "the catalog holds more than %s, and has no room for the %s record of job %d: "+
				"try again once its old versions have expired", humanize.IBytes(uint64(limit)), blob.Name, blob.Job)
		}
	}
	// A commit that was held up, on its way or in this process, must not outlive the receipt that would stop it.
	if c.Snapshot != 0 && c.Snapshot < t.horizon.Load() {
		return kv.Committed{}, nil
	}
	c.Guards = append(c.Guards, kv.Guard{Span: kv.Span{Key: electedKey}, Revision: t.oracle.elected.Load()})
	return t.contention.commit(ctx, t.store, c)
}

// clearAlarms lifts the NOSPACE alarm of a catalog that filled up before 0.4, and reports whether none is left.
func (s *session) clearAlarms(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, reconfigureTimeout)
	defer cancel()
	for _, alarm := range s.etcd.Alarms() {
		if _, err := s.store.AlarmDisarm(ctx, (*clientv3.AlarmMember)(alarm)); err != nil {
			slog.Warn("could not clear an alarm of etcd, and will try again", "error", err)
			return false
		}
	}
	return true
}
