package access

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/kv"
)

func TestTakingOnItsWayLosesToTheRelease(t *testing.T) {
	store, me := new(kv.Memory), LockHolder{Connection: 7, Token: "abandoned"}
	apply := func(transition func(*kv.Tx)) {
		_, err := kv.Update(t.Context(), store, func(tx *kv.Tx) error {
			transition(tx)
			return nil
		})
		require.NoError(t, err)
	}
	apply(func(tx *kv.Tx) {
		TakeLock(tx, "migrations", me)
		// Its caller gives up before this commits.
		apply(func(tx *kv.Tx) { ReleaseLock(tx, "migrations", me.Token) })
	})
	apply(func(tx *kv.Tx) { require.Zero(t, HolderOf(tx, "migrations")) })
}

func TestACrowdOfWaitersHardlyWrites(t *testing.T) {
	store := new(kv.Memory)
	apply := func(transition func(*kv.Tx) error) int64 {
		revision, err := kv.Update(t.Context(), store, transition)
		require.NoError(t, err)
		return revision
	}
	revisions := map[int64]bool{}
	for n := range 600 {
		r := LockRequest{Name: "cron", Token: strconv.Itoa(n), Waits: true}
		revisions[apply(func(tx *kv.Tx) error {
			_, err := RequestLock(tx, r, LockHolder{Token: r.Token})
			return err
		})] = true
	}
	for n := range 600 {
		revisions[apply(func(tx *kv.Tx) error {
			EndWait(tx, LockRequest{Name: "cron", Token: strconv.Itoa(599 - n)})
			return nil
		})] = true
	}
	require.Less(t, len(revisions), 30, "each write of the queue makes all others try again")
}
