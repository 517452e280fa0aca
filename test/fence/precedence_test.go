package fence

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestOnlyALargeBuildRestsForAnImport(t *testing.T) {
	const resting = "imports, which go first"
	f := start(t, testcluster.Options{Nodes: 1, Shards: 1}, 600_000)
	f.exec("CREATE TABLE small (id INT PRIMARY KEY, a INT, b INT)")
	f.exec("INSERT INTO small VALUES (1, 1, 1), (2, 2, 2)")
	testcluster.PresetHook(t, f.Local.Dir(), "node-1", "slow-work", "80ms") // so the import takes minutes
	f.Hook("large-loads")
	night, err := f.job("IMPORT INTO t FROM '" + f.write(1, f.WriteFile) + "' WITH detached")
	require.NoError(t, err)
	f.awaitJob(night["job_id"], func(job map[string]string) bool { return job["rows"] != "0" })

	f.exec("CREATE UNIQUE INDEX by_a ON small (a)")
	require.NotContains(t, f.awaitJob("2", hasEnded)["slowed_by"], resting)

	f.Hook("large-migrations")
	f.background("CREATE UNIQUE INDEX by_b ON small (b)")
	f.awaitJob("3", func(job map[string]string) bool { return strings.Contains(job["slowed_by"], resting) })
	f.exec("CANCEL IMPORT JOB " + night["job_id"])
	require.Equal(t, "succeeded", f.awaitJob("3", hasEnded)["state"])
}
