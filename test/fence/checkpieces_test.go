package fence

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/test/testcluster"
)

func TestCheckTableShowsItsProgressAndOutlastsANode(t *testing.T) {
	f := start(t, testcluster.Options{}, 0)
	for night := range 3 {
		var rows []row
		for i := range 200 {
			rows = append(rows, row{night*1000 + i, fmt.Sprint(i, "-code-", night), fmt.Sprint(night, "-ref-", i), i % 7})
		}
		f.exec(f.batch(rows...))
	}
	f.exec("UPDATE t SET code = CONCAT('new-', code) WHERE zone = 3")
	f.exec("DELETE FROM t WHERE zone = 5")

	f.Hook("small-check-pieces")
	held := f.Hook("before-check-piece", "node-3")
	checked := make(chan error, 1)
	go func() {
		_, err := sqlclient.Check(t.Context(), f.db, "t")
		checked <- err
	}()
	held.Reached()
	state := regexp.MustCompile(`test\.t \([1-9]\d*/[1-9]\d+ partitions\)`)
	require.Eventually(t, func() bool {
		process, _ := f.job("SELECT state FROM information_schema.processlist WHERE info LIKE 'CHECK%'")
		return state.MatchString(process["state"] + process["STATE"])
	}, time.Minute, 10*time.Millisecond)
	f.Kill("node-3")
	require.NoError(t, <-checked)
}

func TestCheckTableFindsADuplicateInPieces(t *testing.T) {
	b, job := importHiddenDuplicate(t, "no-index-check")
	require.Equal(t, "succeeded", job["state"])
	b.Hook("small-check-pieces")
	require.Contains(t, b.checkTable(), "by_ref")
	b.exec("DROP INDEX by_ref ON t")
	require.Equal(t, "OK", b.checkTable())
}
