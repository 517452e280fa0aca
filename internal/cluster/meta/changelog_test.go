package meta

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/kv"
)

// Followers that poll often, seldom or for the first time all end with the same keys, and share the packing.
func TestChangeLogPacksEachChangeOnce(t *testing.T) {
	t.Parallel()
	type follower struct {
		at   int64
		keys map[string]kv.Entry
	}
	random := rand.New(rand.NewPCG(1, 2))
	log, followers := newChangeLog(kv.Result{Revision: 1}), make([]follower, 400)
	blocks := map[*byte]bool{}
	const revisions = 600
	for revision := int64(2); revision < revisions; revision++ {
		entries := make([]kv.Entry, random.IntN(20))
		for i := range entries {
			entries[i] = kv.Entry{Key: fmt.Sprint(random.IntN(300)), Revision: revision}
			if random.IntN(4) > 0 {
				entries[i].Value = fmt.Append(nil, revision, i)
			}
		}
		log.add(entries, revision)
		for range random.IntN(6) {
			f := &followers[random.IntN(1+random.IntN(len(followers)))]
			changes := log.since(f.at)
			for _, packedChanges := range changes.Blocks {
				blocks[&packedChanges[0]] = true
			}
			delta, err := changes.Unpack()
			require.NoError(t, err)
			if f.at = delta.Revision; delta.Full {
				f.keys = map[string]kv.Entry{}
			}
			for _, entry := range delta.Entries {
				f.keys[entry.Key] = entry
			}
			maps.DeleteFunc(f.keys, func(_ string, entry kv.Entry) bool { return entry.Value == nil })
			require.Equal(t, log.current, f.keys)
		}
		require.LessOrEqual(t, countEntries(log.packed), 300+logSlack)
	}
	require.Less(t, len(blocks), revisions)
}

func TestAKeyThatCameAndWentCostsALatePollOnlyItsDeletion(t *testing.T) {
	log := newChangeLog(kv.Result{Revision: 1})
	for i, value := range [][]byte{[]byte("submitted"), []byte("claimed"), nil} {
		revision := int64(2 + i)
		log.add([]kv.Entry{{Key: "job", Value: value, Revision: revision}}, revision)
		require.Len(t, log.since(revision-1).Blocks, 1)
	}
	delta, err := log.since(1).Unpack()
	require.NoError(t, err)
	require.Equal(t, kv.Delta{Revision: 4, Entries: []kv.Entry{{Key: "job", Revision: 4}}}, delta)
}
