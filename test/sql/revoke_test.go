package sql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// The user's node is paused during the REVOKE, so that the statement may reach it before the news.
func TestRevokeHoldsForStatementsWithoutASnapshot(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	root := client{t: t, cluster: cluster, database: cluster.NewDatabase()}.on(2)
	root.runs("CREATE TABLE t (id INT)", "CREATE USER $u IDENTIFIED BY 'p'", "GRANT INSERT ON $.* TO $u")
	user, idle := root.as("$u"), root.on(1).query("SELECT CONNECTION_ID()")
	for statement, privilege := range map[string]string{
		"KILL QUERY " + idle: "SUPER ON *.*", "SET GLOBAL bulk_workers = DEFAULT": "SUPER ON *.*", "SET @x = (SELECT id FROM $.t)": "SELECT ON $.t",
	} {
		for range 10 {
			root.runs(fmt.Sprintf("GRANT %s TO $u", privilege))
			user.runs(statement)
			cluster.Pause("node-1")
			root.runs(fmt.Sprintf("REVOKE %s FROM $u", privilege))
			done := make(chan error, 1)
			go func() {
				_, err := user.ExecContext(t.Context(), root.own(statement))
				done <- err
			}()
			root.runs("SELECT 1")
			cluster.Resume("node-1")
			require.ErrorContains(t, <-done, "denied", statement)
		}
	}
}
