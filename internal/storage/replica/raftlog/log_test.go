package raftlog

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"bulkhead/internal/base/fault"
)

// Appends, overwrites, truncations, snapshots and reloads leave the same log as in Raft's MemoryStorage.
func TestLogMatchesRaftsOwn(t *testing.T) {
	store, err := Open(vfs.Default, t.TempDir(), 0, nil)
	require.NoError(t, err)
	defer store.Close()
	lengths := append(slices.Repeat([]int{1}, 40), longEntry+1, longEntry+pieceBytes)
	data := make([]byte, 2*longEntry)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // which never fails
	rapid.Check(t, func(r *rapid.T) {
		var mu sync.Mutex
		log, model, term := store.New(7, &mu), raft.NewMemoryStorage(), uint64(1)
		defer func() { log.Delete() }()
		change := func(do func()) {
			mu.Lock()
			do()
			mu.Unlock()
			require.NoError(r, store.Sync(t.Context()))
		}
		change(func() { log.Save(func() {}) })
		for range 12 {
			switch base, last := log.Base.Index, log.Last.Index; rapid.IntRange(0, 5).Draw(r, "step") {
			case 0:
				if index := rapid.Uint64Range(base, last).Draw(r, "truncate"); index > base {
					require.NoError(r, model.Compact(index))
					change(func() { log.Truncate(index, index) })
				}
			case 1:
				index := rapid.Uint64Range(base+1, last+3).Draw(r, "snapshot")
				snapshot := &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &index, Term: new(term)}}
				require.NoError(r, model.ApplySnapshot(snapshot))
				change(func() { log.Append(&pb.Message{Snapshot: snapshot}, func() {}) })
			case 2:
				log = store.New(7, &mu)
				require.NoError(r, log.Load(func(*pb.Entry) error { return nil }))
			default:
				term += rapid.Uint64Range(0, 1).Draw(r, "election")
				first := rapid.Uint64Range(base+1, last+1).Draw(r, "first")
				var entries []*pb.Entry
				for i := range rapid.Uint64Range(1, 4).Draw(r, "count") {
					entries = append(entries, &pb.Entry{Index: new(first + i), Term: new(term), Data: data[i:][:rapid.SampledFrom(lengths).Draw(r, "length")]})
				}
				require.NoError(r, model.Append(entries))
				change(func() { log.Append(&pb.Message{Entries: entries}, func() {}) })
			}
			require.Equal(r, contents(r, model), contents(r, log.Storage()))
		}
	})
}

func contents(t require.TestingT, s raft.Storage) (all []any) {
	first, _ := s.FirstIndex()
	last, _ := s.LastIndex()
	for index := range last + 2 {
		term, err := s.Term(index)
		all = append(all, term, err)
	}
	if first <= last {
		entries, err := s.Entries(first, last+1, math.MaxUint64)
		require.NoError(t, err)
		for _, entry := range entries {
			all = append(all, entry.GetIndex(), entry.GetTerm(), entry.GetData())
		}
	}
	return all
}

func TestUnknownFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	store, err := Open(vfs.Default, dir, 0, nil)
	require.NoError(t, err)
	require.NoError(t, store.db.Set([]byte(formatKey), []byte("2"), pebble.Sync))
	require.NoError(t, store.Close())
	_, err = Open(vfs.Default, dir, 0, nil)
	require.True(t, fault.Is(err, fault.Unsupported), err)
}
