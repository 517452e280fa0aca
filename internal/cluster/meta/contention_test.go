package meta

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bulkhead/internal/cluster/catalog/kv"
)

type countingStore struct {
	kv.Memory
	commits atomic.Int64
}

func (s *countingStore) Commit(ctx context.Context, c kv.Commit) (kv.Committed, error) {
	s.commits.Add(1)
	return s.Memory.Commit(ctx, c)
}

type contendedStore struct {
	*countingStore
	contention contention
}

func (s *contendedStore) Commit(ctx context.Context, c kv.Commit) (kv.Committed, error) {
	return s.contention.commit(ctx, s.countingStore, c)
}

func TestCommitsThatHaveLostNeverReachTheLog(t *testing.T) {
	const writers = 200
	store := &contendedStore{countingStore: new(countingStore)}
	var group errgroup.Group
	var highest atomic.Int64
	for range writers {
		group.Go(func() error {
			var count int64
			_, err := kv.Update(t.Context(), store, func(tx *kv.Tx) error {
				tx.Get("count", &count)
				runtime.Gosched()
				tx.Put("count", count+1)
				return nil
			})
			if count+1 == writers {
				highest.Add(1)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.EqualValues(t, 1, highest.Load())
	require.EqualValues(t, writers, store.commits.Load())
}
