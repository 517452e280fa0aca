//go:build testhooks

package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/mutation"
)

// patience is how many schedules may pass before a missing guard is noticed.
const patience = 3000

// simulated are the packages whose mutations the simulation must notice.
var simulated = []string{"cluster/catalog/fence", "cluster/catalog/order", "cluster/catalog/past", "cluster/catalog/tables", "cluster/catalog/receipts", "data/mvcc", "storage/shard", "storage/store/resolver", "storage/txn"}

// ofRewrites need the schedules that have those.
var ofRewrites = []string{
	"no-freeze-for-a-rewrite", "no-thaw-check-at-the-swap", "no-pin-for-a-rewrite",
	"no-catch-up-under-the-freeze",
	"no-discard-of-a-hidden-table", "cancelled-pass-counts",
}

// ofDrops needs the schedules in which one outwaits a build.
const ofDrops = "no-wait-for-a-truncate"

func TestEachGuardIsNeeded(t *testing.T) {
	if mutation.Rerun(t) {
		return
	}
	for _, guard := range slices.Concat(mutation.Names(simulated...), ofRewrites, []string{ofDrops}) {
		t.Run(guard, func(t *testing.T) {
			first := *firstSeed
			if slices.Contains(ofRewrites, guard) {
				first += firstRewriteSeed
			} else if guard == ofDrops {
				first += firstDropSeed
			} else if strings.HasPrefix(guard, "group-") {
				first += firstGroupSeed
			}
			restore := testhook.Set(guard)
			seed, failed := explore(t, first, patience, func(*world) {})
			restore()
			require.NotNil(t, failed, "%d schedules passed without the guard", patience)
			t.Logf("seed %d: %.150v", seed, failed.failure)
			require.NotContains(t, failed.failure.Error(), "panic")
			require.NoError(t, simulate(t.Context(), seed, t.TempDir()).failure, "seed %d fails with the guard too", seed)
		})
	}
}
