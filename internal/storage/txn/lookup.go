package txn

import (
	"context"

	"bulkhead/internal/data/pages"
)

// Hidden is told of a stored key that a read leaves out for an own write from an earlier snapshot. Its error ends the read.
type Hidden func(key, value []byte) error

// Lookup reads some keys, a batch at a time. Like a scan, it does not see the writes that follow its start.
type Lookup struct {
	txn *Txn
	// Keys are those that are left.
	Keys [][]byte
	own  []*write
	// Hidden may be nil, which saves fetching such keys.
	Hidden Hidden
	// Fields, unless nil, are those of the payloads that will be read.
	Fields pages.Fields
}

// Lookup does no I/O.
func (t *Txn) Lookup(keys [][]byte) *Lookup {
	l := &Lookup{txn: t, Keys: keys, own: make([]*write, len(keys))}
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, key := range keys {
		l.own[i] = t.writes.get(key)
	}
	return l
}

// Next returns an item for each of the next count keys.
func (l *Lookup) Next(ctx context.Context, count int) ([]Item, error) {
	keys, own := l.Keys[:count], l.own[:count]
	l.Keys, l.own = l.Keys[count:], l.own[count:]
	if l.Hidden != nil {
		if err := l.showHidden(ctx, own); err != nil {
			return nil, err
		}
	}
	return l.txn.getBeside(ctx, keys, own, l.Fields)
}

func (l *Lookup) showHidden(ctx context.Context, own []*write) error {
	var keys [][]byte
	for _, w := range own {
		if w != nil && w.readAt != l.txn.readAt {
			keys = append(keys, w.Key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	stored, err := l.txn.getBeside(ctx, keys, make([]*write, len(keys)), nil)
	for i, item := range stored {
		if item.Found && err == nil {
			err = l.Hidden(keys[i], item.Value)
		}
	}
	return err
}
