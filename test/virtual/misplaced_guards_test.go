//go:build testhooks

package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/mutation"
)

func TestALateStatementNeedsItsGuards(t *testing.T) {
	t.Parallel()
	if mutation.Rerun(t) {
		return
	}
	for guard, c := range map[string]struct{ text, wrong string }{
		"no-line-of-an-arrival":     {"DELETE FROM t WHERE n = 5", ""},
		"no-number-of-an-arrival":   {"", "9,fix,5"},
		"no-refusal-of-a-late-drop": {"TRUNCATE t", ""},
	} {
		t.Run(guard, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				if c.text == "" {
					c.text = k.batch("9,fix,5", "replace_where = 'n = 5'")
				}
				require.NoError(k, k.sendThrough(k.pauseFirst, 12*time.Second, c.text, k.batch("2,b,5", "")))
				require.Equal(k, c.wrong, k.rows())
			}, guard)
		})
	}
	t.Run("no-refusal-of-half-a-transaction", func(t *testing.T) {
		withHooks(t, func(k *ticking) {
			require.NoError(k, k.deleteBesideSplit())
			require.Equal(k, "2,part,5", k.rows())
		}, "no-refusal-of-half-a-transaction")
	})
}
