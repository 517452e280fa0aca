//go:build testhooks

package expiry

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/virtual"
)

// Every shard keeps rows of the file's first import, so only the search for rows that have left their keys can stop it.
func TestAFileThatComesAgainMeetsItsOneRenumberedRow(t *testing.T) {
	for _, hook := range []string{"none", "write-as-job"} {
		t.Run(hook, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, virtual.Config{Shards: 3}, func(t *testing.T, cluster *virtual.Cluster) {
				m := newModel(t, cluster, 1)
				require.ErrorContains(t, m.resendAfterRenumbering(hook), "5000")
				require.Equal(t, "3000", m.query("SELECT COUNT(*) AS n FROM s")[0]["n"])
			})
		})
	}
}

// resendAfterRenumbering sets the hook for the UPDATE.
func (m *model) resendAfterRenumbering(hook string) error {
	m.exec("CREATE TABLE s (id INT PRIMARY KEY)")
	texts := [2]string{"id\n", "id\n"}
	for id := range 3000 {
		texts[id%2] += fmt.Sprintln(id)
	}
	m.cluster.WriteFile("half-0.csv", texts[0])
	m.cluster.WriteFile("half-1.csv", texts[1])
	const again = "IMPORT INTO s FROM 'file://half-0.csv' WITH on_duplicate = 'replace'"
	m.query("IMPORT INTO s FROM 'file://half-*.csv'")
	require.Equal(m.t, "1500", m.query(again)[0]["replaced_rows"])

	release := testhook.Set(hook)
	m.exec("UPDATE s SET id = 5000 WHERE id = 1234")
	release()
	_, err := m.db.Exec(again)
	return err
}
