package meta

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/pkg/v3/notify"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/ledger"
)

// logSlack is how many more changes the feed keeps than there are keys. A node
// that is further behind gets a full copy, which is then the smaller answer.
const logSlack = 1024

// feed answers every node's polls from one watch on etcd.
type feed struct {
	store etcdStore
	// changed is notified when a watched key is written, advanced when any is.
	changed, advanced *notify.Notifier

	mu       sync.Mutex
	revision int64
	current  map[string]kv.Entry
	// log has every change to a watched key after revision logFrom, in order.
	log     []kv.Entry
	logFrom int64

	decoding sync.Mutex
	decoded  *ledger.State
}

func newFeed(store etcdStore) *feed {
	return &feed{store: store, changed: notify.NewNotifier(), advanced: notify.NewNotifier(), decoded: ledger.NewState()}
}

func (f *feed) load(ctx context.Context) error {
	all, err := f.store.Read(ctx, kv.Query{Span: kv.Span{Key: ledger.Watched, Prefix: true}})
	if err != nil {
		return err
	}
	f.mu.Lock()
	f.revision, f.logFrom, f.log, f.current = all.Revision, all.Revision, nil, map[string]kv.Entry{}
	for _, entry := range all.Entries {
		f.current[entry.Key] = entry
	}
	f.mu.Unlock()
	f.changed.Notify()
	f.advanced.Notify()
	return nil
}

// follow watches every key, so that the feed knows how far it has got when no watched one changes.
func (f *feed) follow(ctx context.Context) {
	for ctx.Err() == nil {
		for response := range f.store.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(f.at()+1)) {
			f.record(response.Events)
		}
		wait.Sleep(ctx, lookEvery)
		if err := f.load(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("could not read the catalog after a watch ended", "error", err)
		}
	}
}

func (f *feed) record(events []*clientv3.Event) {
	f.mu.Lock()
	defer f.mu.Unlock()
	before := len(f.log)
	for _, event := range events {
		entry := kv.Entry{Key: string(event.Kv.Key), Revision: event.Kv.ModRevision}
		f.revision = entry.Revision
		if !strings.HasPrefix(entry.Key, ledger.Watched) {
			continue
		}
		if event.Type == clientv3.EventTypeDelete {
			delete(f.current, entry.Key)
		} else {
			entry.Value = event.Kv.Value
			f.current[entry.Key] = entry
		}
		f.log = append(f.log, entry)
	}
	if len(f.log) > before {
		f.changed.Notify()
	}
	f.advanced.Notify()
	if extra := len(f.log) - len(f.current) - logSlack; extra > 0 {
		f.logFrom, f.log = f.log[extra-1].Revision, f.log[extra:]
	}
}

func (f *feed) at() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.revision
}

// since returns the changes after a revision.
func (f *feed) since(revision int64) kv.Delta {
	f.mu.Lock()
	defer f.mu.Unlock()
	if revision < f.logFrom {
		return kv.Delta{Revision: f.revision, Full: true, Entries: slices.Collect(maps.Values(f.current))}
	}
	i, _ := slices.BinarySearchFunc(f.log, revision+1, func(e kv.Entry, r int64) int { return cmp.Compare(e.Revision, r) })
	return kv.Delta{Revision: f.revision, Entries: f.log[i:]}
}

// await returns the changes after a revision as soon as there are some, or none when ctx ends.
func (f *feed) await(ctx context.Context, revision int64) kv.Delta {
	for {
		changed := f.changed.Receive()
		if delta := f.since(revision); delta.Full || len(delta.Entries) > 0 || ctx.Err() != nil {
			return delta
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
	for err == nil {
		advanced := f.advanced.Receive()
		if f.at() >= latest.Revision {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			err = classify(ctx.Err())
		}
	}
	return err
}

// state is the watched keys, decoded.
func (f *feed) state() (*ledger.State, error) {
	f.decoding.Lock()
	defer f.decoding.Unlock()
	if delta := f.since(f.decoded.Revision); delta.Revision > f.decoded.Revision {
		next, err := f.decoded.Apply(delta)
		if err != nil {
			return nil, err
		}
		f.decoded = next
	}
	return f.decoded, nil
}
