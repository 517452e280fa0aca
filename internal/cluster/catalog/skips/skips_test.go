package skips

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

func keyOf(n byte) []byte { return append(codec.AppendPrefix(nil, int(n%3), 1, schema.PrimaryID), n) }

func TestKeysThatOnePartCouldNotListAreBounded(t *testing.T) {
	var listed, bounded, all Keys
	listed.Add(keyOf(3), MostBytes)
	bounded.Add(keyOf(7), 0)
	all.Merge(bounded)
	all.Merge(listed)
	var set Set
	set.add(Record{Ticket: 5, Keys: all})
	for n := range byte(10) {
		require.Equal(t, n >= 3 && n <= 7, set.MayHave(keyOf(n), 4), n)
		require.False(t, set.MayHave(keyOf(n), 5))
	}
}

func TestWhatIsForgottenCountsAsSkipped(t *testing.T) {
	store, table := new(kv.Memory), &schema.Table{ID: 1}
	update := func(transition func(*kv.Tx) error) error {
		_, err := kv.Update(t.Context(), store, transition)
		return err
	}
	since := func(line mvcc.Timestamp) (set Set, err error) {
		err = update(func(tx *kv.Tx) (err error) {
			set, err = Since(tx, table, line, order.Last)
			return err
		})
		return set, err
	}
	require.NoError(t, update(func(tx *kv.Tx) error {
		for n := byte(1); n <= 4; n++ {
			var keys Keys
			keys.Add(keyOf(n), MostBytes)
			Put(tx, table, mvcc.Timestamp(n), keys)
		}
		return nil
	}))
	set, err := since(1)
	require.NoError(t, err)
	require.Equal(t, map[string]mvcc.Timestamp{string(keyOf(2)): 2, string(keyOf(3)): 3, string(keyOf(4)): 4}, set.Listed)

	require.NoError(t, update(func(tx *kv.Tx) error {
		for _, key := range Old(tx, 2) {
			Forget(tx, key)
		}
		return nil
	}))
	_, err = since(1)
	require.True(t, IsRefusal(err))
	set, err = since(2)
	require.NoError(t, err)
	require.Len(t, set.Listed, 2)
}

func TestWhatIsRecordedAfterTheBoundIsLeftOut(t *testing.T) {
	store, table := new(kv.Memory), &schema.Table{ID: 1}
	update := func(transition func(*kv.Tx)) {
		_, err := kv.Update(t.Context(), store, func(tx *kv.Tx) error { transition(tx); return nil })
		require.NoError(t, err)
	}
	var recordedAt []int64
	tickets := []byte{3, 1, 4, 2} // imports end in any order
	for _, n := range tickets {
		var keys Keys
		keys.Add(keyOf(n), MostBytes)
		update(func(tx *kv.Tx) { Put(tx, table, mvcc.Timestamp(n), keys) })
		update(func(tx *kv.Tx) {
			recordedAt = append(recordedAt, tx.WrittenAt(recordsOf(table)+kv.Number(mvcc.Timestamp(n))))
		})
	}
	want := map[string]mvcc.Timestamp{}
	for i, n := range tickets {
		if n > 1 {
			want[string(keyOf(n))] = mvcc.Timestamp(n)
		}
		update(func(tx *kv.Tx) {
			set, err := Since(tx, table, 1, mvcc.At(recordedAt[i], 0))
			require.NoError(t, err)
			require.Equal(t, want, set.Listed)
		})
	}
}
