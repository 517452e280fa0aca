//go:build testhooks

package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/knownbug"
)

// The copy's rows are those of a later import, but they are also the very rows that the write was sent for.
func TestAWriteThatACopyAndItsSwapPassIsNotLost(t *testing.T) {
	for write, want := range map[string]string{"UPDATE t SET n = 6 WHERE id = 1": "1,a,6", "DELETE FROM t WHERE n = 5": ""} {
		t.Run(write, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				execute(k.T, k.db, "INSERT INTO t VALUES (1, 'a', 5)")
				release := testhook.Set("before-prewrite")
				writing := k.run(write)
				time.Sleep(moment)
				testhook.LetOthersPass("before-prewrite")
				execute(k.T, k.db, "CREATE TABLE fresh LIKE t", "IMPORT INTO fresh FROM TABLE t", "RENAME TABLE t TO old, fresh TO t")
				release()
				if err := <-writing; err != nil {
					require.ErrorContains(k, err, "1213")
					want = "1,a,5"
				}
				require.Equal(k, want, k.rows())
				execute(k.T, k.db, write) // a write that is sent after the swap is not refused
			})
		})
	}
}

func TestAWriteThatATruncatePassesIgnoresTheImportsOfOtherTables(t *testing.T) {
	withHooks(t, func(k *ticking) {
		const insert = "INSERT INTO t VALUES (1, 'a', 5)"
		execute(k.T, k.db, insert)
		k.WriteFile("one.csv", "id,code,n\n1,a,5\n")
		release := testhook.Set("before-prewrite")
		writing := k.run("UPDATE t SET n = 6 WHERE id = 1")
		time.Sleep(moment)
		testhook.LetOthersPass("before-prewrite")
		for i := range 34 {
			other := fmt.Sprint("other", i)
			execute(k.T, k.db, "CREATE TABLE "+other+" LIKE t", "IMPORT INTO "+other+" FROM 'file://one.csv'", "DROP TABLE "+other)
		}
		execute(k.T, k.db, "TRUNCATE t", insert)
		release()
		err := <-writing
		if err != nil {
			require.ErrorContains(k, err, "1213")
			require.Equal(k, "1,a,5", k.rows())
		}
		knownbug.Open(k.T, "write-is-refused-for-the-imports-of-dropped-tables", func() error { return err })
	})
}
