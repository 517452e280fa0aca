package meta

import (
	"crypto/rand"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/test/testcluster"
)

// smallCatalog starts a cluster whose catalog has a quota of 32 MiB, and a table t.
func smallCatalog(t *testing.T) *cluster {
	c := startWith(t, testcluster.Options{Metas: 3, Nodes: 1, Shards: 2, Hooks: true})
	c.Hook("small-catalog")
	c.exec("CREATE TABLE t (id INT PRIMARY KEY)")
	return c
}

func (c *cluster) exec(statement string) {
	c.t.Helper()
	_, err := c.DB(1).Exec(statement)
	require.NoError(c.t, err)
}

// runJob records a job that saves a megabyte which does not compress, and then ends.
// The node must be paused, or it takes the job over.
func (c *cluster) runJob(save func(hold catalog.Hold, noise []byte) error) (uint64, error) {
	ctx := c.t.Context()
	_, view, err := c.catalog.Now(ctx)
	require.NoError(c.t, err)
	table, _ := view.Table(testcluster.Database, "t")
	job, _, err := c.catalog.Submit(ctx, catalog.Job{Kind: catalog.DryRun, Table: table.ID, Database: table.Database, TableName: table.Name})
	require.NoError(c.t, err)
	var noise []byte
	for len(noise) < 1<<20 {
		noise = append(noise, rand.Text()...)
	}
	err = save(job.Hold(), noise)
	require.NoError(c.t, c.catalog.Cancel(ctx, job.ID))
	return job.ID, err
}

func (c *cluster) saveUntilRefused(save func(catalog.Hold, []byte) error) (saved []uint64) {
	c.Pause("node-1")
	defer c.Resume("node-1")
	refusals := 0
	for range 100 {
		job, err := c.runJob(save)
		if fault.Is(err, fault.NoSpace) {
			if refusals++; refusals == 3 {
				return saved
			}
			time.Sleep(200 * time.Millisecond) // etcd's size in use drops a little with its next commits
			continue
		}
		require.NoError(c.t, err)
		saved, refusals = append(saved, job), 0
	}
	c.t.Fatal("the catalog has no quota")
	return nil
}

func TestFullCatalogRecoversAfterARestart(t *testing.T) {
	t.Parallel()
	c := smallCatalog(t)
	c.saveUntilRefused(func(hold catalog.Hold, noise []byte) error { return c.catalog.SavePlan(t.Context(), hold, noise) })
	load := "IMPORT INTO t FROM '" + c.WriteFile("a.csv", []byte("id\n1\n")) + "'"
	_, err := c.DB(1).Exec(load)
	require.ErrorContains(t, err, "has no room for the plan")

	c.Kill(c.names...)
	c.Launch(c.names...)
	c.requireWhole()
	c.exec("SET GLOBAL version_retention_seconds = 1")
	require.Eventually(t, func() bool {
		_, err := c.DB(1).Exec(load)
		return err == nil
	}, patience, 200*time.Millisecond)
}

func TestBadRowsCannotFillTheCatalog(t *testing.T) {
	t.Parallel()
	c := smallCatalog(t)
	save := func(hold catalog.Hold, noise []byte) error {
		return c.catalog.SaveBadRows(t.Context(), hold, []catalog.BadRow{{Cause: string(noise)}})
	}
	jobs := c.saveUntilRefused(save)
	c.exec("IMPORT INTO t FROM '" + c.WriteFile("a.csv", []byte("id\n1\n")) + "'")

	c.exec("SET GLOBAL version_retention_seconds = 1")
	// Until the node has settled the import, that holds the safe point and so every old version.
	require.Eventually(t, func() bool {
		_, err := c.catalog.BadRows(t.Context(), jobs[0])
		unsettled, _ := c.catalog.Unsettled()
		return err != nil && len(unsettled) == 0
	}, patience, 50*time.Millisecond)
	c.Kill("node-1")
	var last uint64
	require.Eventually(t, func() bool {
		var err error
		last, err = c.runJob(save)
		return err == nil
	}, patience, 200*time.Millisecond)
	_, err := c.catalog.BadRows(t.Context(), jobs[0])
	require.ErrorContains(t, err, "dropped to make room")
	rows, err := c.catalog.BadRows(t.Context(), last)
	require.NoError(t, err)
	require.Len(t, rows, 1)
}

// A load that no node has settled holds the safe point, and so the catalog's old versions. That lasts only until a node is back.
func TestCatalogThatFillsBehindAnUnsettledLoadRecovers(t *testing.T) {
	t.Parallel()
	c := smallCatalog(t)
	c.exec("SET GLOBAL version_retention_seconds = 1")
	held, upkeep := c.Hook("before-link"), c.Hook("before-upkeep-link")
	c.exec("IMPORT INTO t FROM '" + c.WriteFile("a.csv", []byte("id\n1\n")) + "' WITH detached")
	held.Reached()
	save := func(hold catalog.Hold, noise []byte) error {
		return c.catalog.SaveBadRows(t.Context(), hold, []catalog.BadRow{{Cause: string(noise)}})
	}
	c.saveUntilRefused(save)
	c.Kill("node-1")
	unsettled, _ := c.catalog.Unsettled()
	require.True(t, slices.ContainsFunc(unsettled, func(job *catalog.Job) bool { return job.Kind == catalog.Import }))
	c.mustWrite()
	c.check()

	held.Release()
	upkeep.Release()
	c.Restart("node-1")
	require.Eventually(t, func() bool {
		unsettled, _ := c.catalog.Unsettled()
		return len(unsettled) == 0
	}, patience, 50*time.Millisecond)
	var id int
	require.NoError(t, c.DB(1).QueryRow("SELECT id FROM t").Scan(&id))
	require.Equal(t, 1, id)
	c.Kill("node-1")
	require.Eventually(t, func() bool {
		_, err := c.runJob(save)
		return err == nil
	}, patience, 200*time.Millisecond)
}

func TestAFullCatalogIsNamedAndRefusesLongStatements(t *testing.T) {
	t.Parallel()
	c := smallCatalog(t)
	c.saveUntilRefused(func(hold catalog.Hold, noise []byte) error { return c.catalog.SavePlan(t.Context(), hold, noise) })
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		report, err := sqlclient.Status(t.Context(), c.DB(1))
		require.NoError(collect, err)
		require.False(collect, report.SafeToRestart)
		require.Regexp(collect, "the catalog is full, so jobs are refused: it holds .* of 32 MiB, and .* is old versions", report.Unsafe)
		require.Greater(collect, report.CatalogBytes, report.CatalogQuota)
	}, patience, 100*time.Millisecond)

	before, err := c.catalog.LastJobID(t.Context())
	require.NoError(t, err)
	url := "'" + c.WriteFile("a.csv", []byte("id\n1\n")) + "'"
	_, err = c.DB(1).Exec("IMPORT INTO t FROM " + strings.Repeat(url+", ", 32<<10/len(url)) + url + " WITH detached")
	require.ErrorContains(t, err, "no room for a job with so long a statement")
	after, err := c.catalog.LastJobID(t.Context())
	require.NoError(t, err)
	require.Equal(t, before, after)
}
