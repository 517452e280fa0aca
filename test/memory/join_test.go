//go:build linux

package memory

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// isTooLarge requires a refusal that blames nobody else, of a statement that is alone on its node.
func (w *workload) isTooLarge(ctx context.Context, statement string) {
	_, err := w.dbs[0].ExecContext(ctx, statement)
	require.ErrorContains(w, err, "Error 1038")
	require.NotContains(w, err.Error(), "try again")
	w.Logf("%v", err)
}

func TestAJoinOnTooManyGroupsDoesNotWaitForItsOwnTable(t *testing.T) {
	w := startWith(t, 256, 1, 4)
	w.fillShort(200_000)
	w.do("CREATE TABLE keyed (id INT PRIMARY KEY, s VARCHAR(200))")
	w.do("IMPORT INTO keyed FROM TABLE t WITH ignore_unknown_columns")
	ctx, cancel := context.WithTimeout(w.ctx, 15*time.Second) // the grouping alone takes about one
	defer cancel()
	const join = " FROM keyed a LEFT JOIN (SELECT s FROM keyed GROUP BY s) g ON a.s = g.s"
	w.isTooLarge(ctx, "SELECT COUNT(RAND())"+join) // which keeps the join on the client's node
	require.Equal(t, 200_000, w.number("SELECT COUNT(g.s)"+join))
	w.requirePeakBelow(256)
}
