//go:build testhooks

package expiry

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/virtual"
)

// Stored rows may share a value of a unique index that is being built, and so may their deletions.
func TestAnUndoBesideADoomedIndexWaitsAndReportsNoDamage(t *testing.T) {
	virtual.Test(t, virtual.Config{Shards: 3}, func(t *testing.T, cluster *virtual.Cluster) {
		m := newModel(t, cluster, 1)
		var night []row
		for range 3000 {
			night = append(night, m.newRow(1))
		}
		job := m.load(night, "")["job_id"]
		log, err := os.Create(filepath.Join(cluster.Files, "members.log"))
		require.NoError(t, err)
		slog.SetDefault(slog.New(slog.NewTextHandler(log, nil)))

		letBuild, built := testhook.Set("before-first-slice"), make(chan error)
		go func() {
			_, err := m.db.Exec("CREATE UNIQUE INDEX doomed ON t (customer)")
			built <- err
		}()
		time.Sleep(3 * time.Second)
		time.AfterFunc(10*time.Second, letBuild)
		require.Equal(t, "3000", m.query("UNDO IMPORT JOB %s", job)[0]["deleted_rows"])
		require.ErrorContains(t, <-built, "Duplicate entry")
		clear(m.rows)
		m.audit()

		text, err := os.ReadFile(log.Name())
		require.NoError(t, err)
		require.Contains(t, string(text), "re-planning")
		require.NotContains(t, string(text), "verification failed")
	})
}
