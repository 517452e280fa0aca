package sources_test

import (
	"archive/zip"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/test/testcluster"
)

// The test plays a coordinator that was paused before it saved its job's record.
func TestAFormerCoordinatorLeavesTheRecordOfFilesAlone(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Hooks: true})
	c, again, first, _ := reloadBesideAFormerCoordinator(t, cluster)
	c.lines("DELETE FROM t WHERE k > 2")
	c.refused(again, "job "+first)

	c, again, _, second := reloadBesideAFormerCoordinator(t, cluster)
	c.lines("DELETE FROM t WHERE k <= 2")
	c.refused(again, "job "+second)
}

// reloadBesideAFormerCoordinator loads a file twice, and returns the statement and both jobs.
func reloadBesideAFormerCoordinator(t *testing.T, cluster *testcluster.Cluster) (_ *client, again, first, second string) {
	c, ctx := connect(t, cluster, generatedKey), t.Context()
	url := c.write("a.csv", "k,id\n1,1\n2,2\n")
	first = c.load(url, "")["job_id"]
	again = "IMPORT INTO t (id) FROM '" + url + "'"

	recorded := cluster.Hook("before-publish")
	second = c.job("%s WITH reload, detached", again)["job_id"]
	id, err := strconv.ParseUint(second, 10, 64)
	require.NoError(t, err)
	recorded.Reached()
	metas, txns := c.asMember()
	job, err := metas.Job(ctx, id)
	require.NoError(t, err)
	enter := func() error {
		_, err := loaded.Ledger{Catalog: metas, Txns: txns, Table: job.Table}.EnterFiles(ctx, loaded.Attempt{Job: job, Filters: []uint64{0}}, loaded.Files{Reads: slices.Values([]loaded.Read{})})
		return err
	}
	require.NoError(t, enter())
	_, err = metas.Adopt(ctx, id, job.Epoch, job.Coordinator%3+1)
	require.NoError(t, err)
	if err := enter(); err != nil { // it is fenced only once its successor has entered the files too
		require.True(t, fault.Is(err, fault.Fenced), err)
	}
	recorded.Release()
	_, err = metas.Await(ctx, id)
	require.NoError(t, err)
	require.True(t, fault.Is(enter(), fault.Fenced))

	c.requireCount(4)
	return c, again, first, second
}

// 0.6.0 ran these statements, and made the backup.
func TestTheLastReleasesLoadsOfAClientsFilesStillCount(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.db.SetMaxOpenConns(1)
	archive, err := zip.OpenReader("testdata/sent-0.6.0.zip")
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, os.CopyFS(c.path("backup"), archive))
	file := func(folder, content string) string {
		c.write(folder+"/f.txt", content)
		mysql.RegisterLocalFile(c.path(folder + "/f.txt"))
		return " LOCAL INFILE '" + c.path(folder+"/f.txt") + "' "
	}
	for _, table := range []string{"t", "u", "v", "w"} {
		c.run("RESTORE TABLE d." + table + " AS " + c.name + "." + table + " FROM '" + c.url("backup") + "'")
	}
	const labelled, skipping = "INTO TABLE t (id) SET note = @night WITH label = 'n'", "INTO TABLE t (id) WITH skip_loaded"
	same := file("5", "1\n")
	c.run("SET NAMES utf8mb4", "SET @night = 'five'", "LOAD DATA"+same+labelled, "LOAD DATA"+same+skipping)
	c.run("SEND"+same+"AS 'f.csv' FOR TABLE u", "IMPORT INTO u FROM 'local://f.csv' WHERE id > 0 WITH header = false, label = 'n'")
	c.run("SEND"+same+"AS 'f.csv' FOR TABLE v",
		"IMPORT INTO v FROM 'local://f.csv' WITH header = false, label = 'n' ALSO INTO w FROM 'local://f.csv' WITH header = false")
	c.refused("LOAD DATA"+file("6", "2\n")+labelled, "another source")
	c.requireCount(1)

	c.refused("LOAD DATA"+file("6", "2\n")+skipping, "reused_names") // the backup has no file's name
	c.run("LOAD DATA" + file("6", "2\n") + skipping + ", reused_names")
	c.refused("LOAD DATA"+file("7", "2\n")+skipping, "under another name")
}
