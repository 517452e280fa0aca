package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

const heldTable, quietTable = testTable + 1, testTable + 2

func putIn(table schema.TableID, value string) Mutation {
	return Mutation{Op: Put, Key: append(codec.AppendPrefix(nil, testShard, table, unique), 'k'), Value: []byte(value)}
}

// collectTables collects as the resolver does, but forgets no transaction.
func (r *rig) collectTables(points past.SafePoints) {
	for {
		garbage, err := r.Garbage(testShard, points)
		require.NoError(r.t, err)
		if len(garbage.Due) == 0 {
			return
		}
		r.do(Command{Collect: &Collect{Safe: garbage.Floor, Kept: points.Lowest(), Tables: garbage.Due}})
	}
}

func TestEachTableIsCollectedUpToItsOwnSafePoint(t *testing.T) {
	for _, durable := range []bool{false, true} {
		r := newRig(t)
		for _, value := range []string{"older", "old"} {
			r.write(putIn(testTable, value), putIn(heldTable, value), putIn(quietTable, value))
		}
		old := r.snapshot()
		r.write(del("k", ""), putIn(heldTable, "new"))
		points := past.SafePoints{Floor: old.At, Default: r.now(), Held: map[schema.TableID]mvcc.Timestamp{heldTable: old.At}}
		if durable {
			points.Floor = points.Default
		}
		r.collectTables(points)

		for _, disturb := range []func(){func() {}, r.crash, r.reinstall} {
			disturb()
			require.Zero(t, r.count(wholeIndex()[0]))
			_, _, err := r.Get(t.Context(), old, key("k"))
			require.True(t, fault.Is(err, fault.TooOld), err)
			require.True(t, fault.Is(r.prewrite(old, put("k", "blind to the deletion")), fault.TooOld))
			for _, table := range []schema.TableID{heldTable, quietTable} {
				value, _, err := r.Get(t.Context(), old, putIn(table, "").Key)
				require.NoError(t, err)
				require.Equal(t, "old", string(value))
			}
		}
		r.collectTables(past.SafePoints{Floor: r.now()})
		require.Equal(t, 2, r.count(dataSpan(testShard)))
		require.Zero(t, r.count(kindSpan(testShard, kindSafePoint))+r.count(kindSpan(testShard, kindGarbage)))
	}
}

func TestAnOldReaderNeverFindsADroppedTableEmpty(t *testing.T) {
	r := newRig(t)
	r.write(put("k", "old"))
	old := r.snapshot()
	tables := map[schema.TableID]mvcc.Timestamp{testTable: r.now()}
	r.do(Command{Collect: &Collect{Safe: old.At, Tables: tables, Drop: []Index{{testTable, unique}}}})
	r.do(Command{Collect: &Collect{Safe: old.At}})
	r.reinstall()

	require.Zero(t, r.count(dataSpan(testShard)))
	_, _, err := r.Get(t.Context(), old, key("k"))
	require.True(t, fault.Is(err, fault.TooOld), err)
}

func TestTheSharedQueueOfEarlierReleasesIsCollected(t *testing.T) {
	r := newRig(t)
	for i := range 3 {
		r.write(putIn(testTable, fmt.Sprint(i)), putIn(heldTable, fmt.Sprint(i)))
	}
	require.NoError(t, walk(r.db, kindSpan(testShard, kindGarbage), func(stored, _ []byte) (bool, error) {
		entry := queueEntryOf(stored)
		require.NoError(t, r.db.Delete(stored, nil))
		shared := slices.Concat(stateKey(testShard, kindSharedGarbage, uint64(entry.commit())), entry.key())
		return true, r.db.Set(mvcc.Bare(shared), nil, pebble.Sync)
	}))
	r.crash()
	r.collectTables(past.SafePoints{Floor: r.now()})

	require.Equal(t, 2, r.count(dataSpan(testShard)))
	require.Zero(t, r.count(kindSpan(testShard, kindSharedGarbage)))
}
