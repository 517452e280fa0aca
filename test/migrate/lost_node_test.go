package migrate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// ownWorld has a cluster to itself, for a test that pauses a node.
func ownWorld(t *testing.T) *world {
	c := testcluster.Start(t, testcluster.Options{Nodes: 3, Hooks: true})
	return &world{Cluster: c, t: t, database: c.NewDatabase()}
}

func TestChangeDoesNotOutliveItsNamedLock(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hook      string
		statement func(*world) string
	}{
		"migration":     {"before-migration", func(*world) string { return "TRUNCATE parcels" }},
		"new table":     {"before-catalog-write", func(*world) string { return "CREATE TABLE late (id INT PRIMARY KEY)" }},
		"new account":   {"before-catalog-write", func(*world) string { return "CREATE USER late" }},
		"submitted job": {"before-catalog-write", func(w *world) string { return w.night(5000) }},
		"running job":   {"before-publish", func(w *world) string { return w.night(5000) }},
	} {
		t.Run(name, func(t *testing.T) {
			w := ownWorld(t)
			first, second := w.connect(2), w.connect(3)
			second.createParcels()
			first.want("SELECT GET_LOCK('deploy', 0)", "1")
			held := w.Hook(c.hook)
			done := first.start(c.statement(w))
			held.Reached()
			w.Pause("node-2")
			second.want("SELECT GET_LOCK('deploy', 600)", "1")
			w.Resume("node-2")
			held.Release()
			require.ErrorContains(t, <-done, "lost the lock 'deploy'")
			second.want("SELECT COUNT(*) FROM parcels", "2")
		})
	}
}

func TestJobOutlivesALockThatItsClientDidNotWaitUnder(t *testing.T) {
	t.Parallel()
	w := ownWorld(t)
	first, second := w.connect(2), w.connect(3)
	second.createParcels()
	first.want("SELECT GET_LOCK('deploy', 0)", "1")
	held := w.Hook("before-publish")
	id := w.records(first, w.night(5000)+" WITH detached")[0]["job_id"]
	held.Reached()
	w.Pause("node-2")
	second.want("SELECT GET_LOCK('deploy', 600)", "1")
	w.Resume("node-2")
	held.Release()
	require.Equal(t, "succeeded", w.await(second, id)["state"])
}
