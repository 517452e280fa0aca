package ops

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/test/testcluster"
)

func TestImportsAndWritesGoOnWithoutAZone(t *testing.T) {
	t.Parallel()
	const rows = 2000
	c := testcluster.Start(t, testcluster.Options{Nodes: 9, Metas: 3, Zones: 3, Memory: "256MiB"})
	db := c.DB(1)
	query := func(statement string) []string {
		result, err := testcluster.Query(t.Context(), db, statement)
		require.NoError(t, err, statement)
		return result.Lines("|", "NULL")
	}
	report, err := sqlclient.Status(t.Context(), db)
	require.NoError(t, err)
	for _, node := range report.Nodes {
		require.Equal(t, c.Member(node.Name).Zone, node.Zone)
	}

	var lost []string
	for _, m := range c.Local.Members {
		if m.Zone == "zone-2" {
			lost = append(lost, m.Name)
		}
	}
	require.Equal(t, []string{"meta-2", "node-2", "node-5", "node-8"}, lost)
	query("CREATE TABLE parcels (id INT PRIMARY KEY, tracking VARCHAR(16) UNIQUE)")
	c.Kill(lost...)

	night := []byte("id,tracking\n")
	for id := range rows {
		night = fmt.Appendf(night, "%d,TR-%[1]d\n", id)
	}
	query(fmt.Sprintf("IMPORT INTO parcels FROM '%s'", c.WriteFile("night.csv", night)))
	query("INSERT INTO parcels VALUES (-1, 'late')")
	require.Equal(t, []string{fmt.Sprint(rows + 1)}, query("SELECT COUNT(*) FROM parcels"))
}
