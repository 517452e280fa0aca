package sources_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestALabelAttachesWhileItsTableIsRewritten(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Hooks: true})
	c := connect(t, cluster, "CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(200) NOT NULL)")
	nightly := importOf(c.write("a.csv", numbered(0, 2)), "label = 'n'") + " ALSO INTO u FROM TABLE staging"
	c.run(keyedStaging, "CREATE TABLE u LIKE t", "INSERT INTO staging VALUES (1, '1')", nightly)

	held, repeated := cluster.Hook("before-checking-label"), make(chan error, 1)
	go func() {
		_, err := c.db.ExecContext(t.Context(), nightly)
		repeated <- err
	}()
	held.Reached()
	c.run("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (note, id)", "ALTER TABLE staging MODIFY note INT")
	held.Release()
	require.NoError(t, <-repeated)
	c.requireCount(2)
}
