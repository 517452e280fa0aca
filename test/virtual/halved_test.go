//go:build testhooks

package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/knownbug"
)

// The transaction writes none of the DELETE's rows, which are too many to name.
func TestALargeDeleteThatRunsAgainIgnoresATransactionOnOtherRows(t *testing.T) {
	withHooks(t, func(k *ticking) {
		k.load("1,a,5 "+manyRows(100, 200), "")
		release := testhook.Set("before-prewrite")
		deletion := k.run("DELETE FROM t WHERE n + 0 IN (1, 5)")
		time.Sleep(moment)
		testhook.LetOthersPass("before-prewrite")
		execute(k.T, k.db, "UPDATE t SET code = 'changed' WHERE id = 1") // so the first try loses
		k.splitLaterRow("(3, 'rest', 6)")
		release()
		err := <-deletion
		if err != nil {
			require.ErrorContains(k, err, "together with a row of an import")
			require.Equal(k, 203, k.countRows())
		}
		knownbug.Open(k.T, "large-write-is-refused-for-a-transaction-on-other-rows", func() error { return err })
	})
}
