package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// The finish ends with its node once it has raised the version, and before it has converted the tables.
func TestAnUpgradeIsUnderWayForAsLongAsItRefusesJobs(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Hooks: true, Binary: testcluster.Release(t, beforeOrigins)})
	f := feeder{&rolling{Cluster: c, t: t}}
	f.run("CREATE TABLE t" + givesKeys)
	c.Stop(names(c)...)
	for _, name := range names(c) {
		c.Member(name).Binary = testcluster.HookedBinary(t)
	}
	c.Restart(names(c)...)
	out, err := f.cli("status", "--wait", "1m")
	require.NoError(t, err, out)

	converting, ended := c.Hook("before-converting-tables"), make(chan error)
	db := c.DB(1)
	go func() {
		_, err := db.Exec("FINISH UPGRADE")
		ended <- err
	}()
	converting.Reached()
	c.Kill("node-1")
	require.Error(t, <-ended)
	converting.Release()
	c.Restart("node-1")

	load := "IMPORT INTO t" + f.from("1.csv", 0, 9)
	f.isRefused(load, "during this upgrade")
	f.says("has yet to convert some tables", "upgrade", "status")
	f.says("jobs are refused until the upgrade", "status")
	f.says("no upgrade is under way", "upgrade", "finish")
	f.run(load)
}
