package transactions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// Only the memory of the meta that dropped the table still has its AUTO_INCREMENT counter.
func TestSnapshotShowsADroppedTableAfterAnElection(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1})
	db := c.DB(1)
	dump, err := db.Conn(t.Context())
	require.NoError(t, err)
	defer dump.Close()
	_, err = db.Exec("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)")
	require.NoError(t, err)
	for _, statement := range []string{"INSERT INTO t VALUES (NULL)", "START TRANSACTION WITH CONSISTENT SNAPSHOT", "SELECT * FROM t"} {
		_, err = dump.ExecContext(t.Context(), statement)
		require.NoError(t, err)
	}
	_, err = db.Exec("DROP TABLE t")
	require.NoError(t, err)
	c.Restart("meta-1")

	var name, definition string
	require.NoError(t, dump.QueryRowContext(t.Context(), "SHOW CREATE TABLE t").Scan(&name, &definition))
	require.Contains(t, definition, "`id` int NOT NULL AUTO_INCREMENT")
}
