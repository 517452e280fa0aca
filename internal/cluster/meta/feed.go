package meta

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/pkg/v3/notify"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/topology"
)

// feed answers every node's polls from one watch on etcd.
type feed struct {
	store etcdStore
	// changed is notified when a watched key is written, advanced when any is.
	changed, advanced *notify.Notifier
	// urgent is changed for those that are not fence.IsNews, and urgentAt is the last revision that wrote one.
	urgent   *notify.Notifier
	urgentAt atomic.Int64
	// schemaAt is the last revision that wrote tables.SchemaStamp, or a later one. It is set before the log has that.
	schemaAt atomic.Int64

	mu  sync.Mutex
	log changeLog

	decoding sync.Mutex
	decoded  *fence.State
}

func newFeed(store etcdStore) *feed {
	return &feed{
		store: store, decoded: fence.NewState(),
		changed: notify.NewNotifier(), advanced: notify.NewNotifier(), urgent: notify.NewNotifier(),
	}
}

func (f *feed) load(ctx context.Context) error {
	all, err := f.store.Read(ctx, kv.Query{Span: kv.Span{Key: fence.Watched, Prefix: true}})
	if err != nil {
		return err
	}
	f.schemaAt.Store(all.Revision)
	f.mu.Lock()
	f.log = newChangeLog(all)
	f.mu.Unlock()
	f.urgentAt.Store(all.Revision)
	f.urgent.Notify()
	f.changed.Notify()
	f.advanced.Notify()
	return nil
}

// follow watches every key, so that the feed knows how far it has got when no watched one changes.
func (f *feed) follow(ctx context.Context) {
	for ctx.Err() == nil {
		for response := range f.store.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(f.at()+1)) {
			if n := len(response.Events); n > 0 && f.awaitReadable(ctx, response.Events[n-1].Kv.ModRevision) {
				f.record(response.Events)
			}
		}
		wait.Sleep(ctx, pollEvery)
		if err := f.load(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("could not read the catalog after a watch ended", "error", err)
		}
	}
}

// awaitReadable returns once etcd's reads show a revision, or reports that ctx has ended. etcd tells its watchers of a
// write before that, and whoever heard of it then could go on to read the catalog without it.
func (f *feed) awaitReadable(ctx context.Context, revision int64) bool {
	for pauses := (wait.Backoff{First: 50 * time.Microsecond, Longest: pollEvery}); ; {
		got, err := f.store.Get(ctx, electedKey, clientv3.WithSerializable(), clientv3.WithCountOnly())
		if err == nil && got.Header.Revision >= revision {
			return true
		}
		if !pauses.Sleep(ctx) {
			return false
		}
	}
}

func (f *feed) record(events []*clientv3.Event) {
	var watched []kv.Entry
	for _, event := range events {
		if key := string(event.Kv.Key); strings.HasPrefix(key, fence.Watched) {
			watched = append(watched, kv.Entry{Key: key, Value: event.Kv.Value, Revision: event.Kv.ModRevision})
		} else if key == tables.SchemaStamp {
			f.schemaAt.Store(event.Kv.ModRevision)
		}
	}
	f.mu.Lock()
	f.log.add(watched, events[len(events)-1].Kv.ModRevision)
	f.mu.Unlock()
	for _, entry := range slices.Backward(watched) {
		if !fence.IsNews(entry.Key) {
			f.urgentAt.Store(entry.Revision)
			f.urgent.Notify()
			break
		}
	}
	if len(watched) > 0 {
		f.changed.Notify()
	}
	f.advanced.Notify()
}

func (f *feed) at() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.log.revision
}

// since returns the changes after a revision.
func (f *feed) since(revision int64) metarpc.Changes {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.log.since(revision)
}

// await returns the changes that a poll asks for as soon as some are due, or whatever there is when ctx ends.
func (f *feed) await(ctx context.Context, poll metarpc.Poll) metarpc.Changes {
	if urgent := f.urgent.Receive(); poll.NewsAfter > 0 && f.urgentAt.Load() <= poll.After {
		select {
		case <-urgent:
		case <-time.After(poll.NewsAfter):
		case <-ctx.Done():
		}
	}
	for {
		changed := f.changed.Receive()
		if changes := f.since(poll.After); len(changes.Blocks) > 0 || ctx.Err() != nil {
			return changes
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// catchUp returns once the feed has every write that finished before the call.
func (f *feed) catchUp(ctx context.Context) error {
	latest, err := f.store.Read(ctx, kv.Query{Span: kv.Span{Key: electedKey}})
	if err != nil {
		return err
	}
	return f.reach(ctx, latest.Revision)
}

// reach returns once the feed has a revision.
func (f *feed) reach(ctx context.Context, revision int64) error {
	for {
		advanced := f.advanced.Receive()
		if f.at() >= revision {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return classify(ctx.Err())
		}
	}
}

// state is the watched keys, decoded.
func (f *feed) state() (*fence.State, error) {
	f.decoding.Lock()
	defer f.decoding.Unlock()
	if changes := f.since(f.decoded.Revision); changes.Revision > f.decoded.Revision {
		delta, err := changes.Unpack()
		if err != nil {
			return nil, err
		}
		if err := topology.CheckVersionIn(delta); err != nil {
			return nil, err
		}
		next, err := f.decoded.Apply(delta)
		if err != nil {
			return nil, err
		}
		f.decoded = next
	}
	return f.decoded, nil
}
