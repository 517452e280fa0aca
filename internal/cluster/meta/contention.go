package meta

import (
	"context"
	"maps"
	"sync"

	"bulkhead/internal/cluster/catalog/kv"
)

// contention turns down the commits that have surely lost to another. etcd would first write each to every meta's
// disk, and of the jobs that share a table all but one lose each round.
type contention struct {
	mu sync.Mutex
	// setters has the last commit of each key that was set lately.
	setters map[string]*attempt
}

// attempt is one commit. Once it is done, revision is the one that it made, or 0.
type attempt struct {
	done     chan struct{}
	revision int64
}

func (a *attempt) isDone() bool {
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

// commit first waits for those under way that set a key on which c depends.
func (n *contention) commit(ctx context.Context, store kv.Store, c kv.Commit) (kv.Committed, error) {
	own := &attempt{done: make(chan struct{})}
	defer close(own.done)
	for rival := n.enter(c, own); rival != nil; rival = n.enter(c, own) {
		select {
		case <-rival.done:
		case <-ctx.Done():
			return kv.Committed{}, classify(ctx.Err())
		}
		if rival.revision > c.Snapshot {
			return kv.Committed{Revision: rival.revision}, nil
		}
	}
	done, err := store.Commit(ctx, c)
	if done.OK {
		own.revision = done.Revision
	}
	return done, err
}

// enter returns a commit to which c has lost or may lose. If there is none, it notes the keys that c sets.
func (n *contention) enter(c kv.Commit, own *attempt) *attempt {
	const remembered = 4096
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, guard := range c.Guards {
		rival := n.setters[guard.Key]
		if c.Snapshot != 0 && rival != nil && (!rival.isDone() || rival.revision > c.Snapshot) {
			return rival
		}
	}
	if n.setters == nil {
		n.setters = map[string]*attempt{}
	}
	if len(n.setters) > remembered {
		maps.DeleteFunc(n.setters, func(_ string, a *attempt) bool { return a.isDone() })
	}
	for _, write := range c.Writes {
		if write.Value != nil {
			n.setters[write.Key] = own
		}
	}
	return nil
}
