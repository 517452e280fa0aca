package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/ledger"
)

func TestTakingOnItsWayLosesToTheRelease(t *testing.T) {
	store, me := new(kv.Memory), ledger.LockHolder{Connection: 7, Token: "abandoned"}
	apply := func(transition func(*kv.Tx)) {
		_, err := kv.Update(t.Context(), store, func(tx *kv.Tx) error {
			transition(tx)
			return nil
		})
		require.NoError(t, err)
	}
	apply(func(tx *kv.Tx) {
		ledger.TakeLock(tx, "migrations", me)
		// Its caller gives up before this commits.
		apply(func(tx *kv.Tx) { ledger.ReleaseLock(tx, "migrations", me.Token) })
	})
	apply(func(tx *kv.Tx) { require.Zero(t, ledger.HolderOf(tx, "migrations")) })
}
