//go:build linux

package faults

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
)

// The night learns of its rival from its first check of keys. Its reader is lost before the second, with all its outputs.
func TestOneOfTwoRivalsWinsWithSlowStagingAndALostReader(t *testing.T) {
	needNamespaces(t)
	t.Parallel()
	const nightRows = 20_000
	for _, shards := range []int{1, 48} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			t.Parallel()
			c := startSharded(t, 4, shards)
			db := c.dbOf("node-4")
			execAll(t, db, "CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(40) NOT NULL UNIQUE)",
				"SET GLOBAL bulk_rate_limit = 1000000000") // so that neither is a batch, which its own node would read
			submit := func(node, name string, rows []byte) uint64 {
				path := filepath.Join(c.store.bucketDir, name)
				require.NoError(t, os.WriteFile(path, append([]byte("id,code\n"), rows...), 0o600))
				jobs, err := sqlclient.Jobs(t.Context(), c.dbOf(node), "IMPORT INTO t FROM 'file://"+path+"' WITH detached")
				require.NoError(t, err)
				return jobs[0].ID
			}
			await := func(id uint64, until func(sqlclient.Job) bool) (job sqlclient.Job) {
				require.Eventually(t, func() bool {
					var err error
					job, err = sqlclient.Show(t.Context(), db, id)
					return err == nil && until(job)
				}, promised, 50*time.Millisecond)
				return job
			}
			hasEnded := func(job sqlclient.Job) bool { return !job.Running() }

			publishing := c.Hook("before-publish")
			rival := submit("node-4", "rival.csv", []byte("-1,shared\n"))
			publishing.Reached()

			rows, random := []byte("0,shared\n"), rand.New(rand.NewPCG(1, 1))
			for id := 1; id < nightRows; id++ {
				rows = fmt.Appendf(rows, "%d,%x\n", id, random.Uint64())
			}
			heal, err := c.hosts["node-2"].Throttle("8mbit")
			require.NoError(t, err)
			reading, staging := c.Hook("before-input"), c.Hook("before-conflict-check")
			night := submit("node-3", "night.csv", rows)
			reader := reading.Reached()
			reading.Release()
			staging.Reached()
			c.Kill(reader)
			staging.Release()
			c.Restart(reader)
			require.NoError(t, heal())
			await(night, func(job sqlclient.Job) bool {
				other, _ := sqlclient.Show(t.Context(), db, rival)
				return job.WaitingFor == rival || other.WaitingFor == night || hasEnded(job)
			})
			publishing.Release()

			states := []string{await(rival, hasEnded).State, await(night, hasEnded).State}
			require.ElementsMatch(t, []string{"succeeded", "failed"}, states)
			c.awaitHealth(t)
			want, stored := nightRows, 0
			if states[0] == "succeeded" {
				want = 1
			}
			require.NoError(t, db.QueryRow("SELECT COUNT(*) FROM t").Scan(&stored))
			require.Equal(t, want, stored)
			_, err = sqlclient.Check(t.Context(), db, "t")
			require.NoError(t, err)
		})
	}
}
