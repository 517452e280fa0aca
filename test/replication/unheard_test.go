package replication

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestACommitThatMostMetasHaveNotHeardOfIsNotConfirmed(t *testing.T) {
	t.Parallel()
	for metas, silent := range map[int][]string{1: {"meta-1"}, 3: {"meta-1", "meta-2"}} {
		t.Run(fmt.Sprint(metas, " metas"), func(t *testing.T) {
			c := start(t, testcluster.Options{Metas: metas, Shards: 1, Hooks: true})
			c.exec(1, "CREATE TABLE last (id INT PRIMARY KEY)")
			decision := c.Hook("before-decision", "node-1")
			outcome, db := make(chan error), c.DB(1)
			go func() {
				_, err := db.Exec("INSERT INTO last VALUES (1)")
				outcome <- err
			}()
			decision.Reached()
			c.Freeze(silent...)
			decision.Release()
			require.Equal(t, 1180, testcluster.ErrorCode(<-outcome))

			c.Resume(silent...)
			c.insertRows(1)
			c.verify(1)
		})
	}
}
