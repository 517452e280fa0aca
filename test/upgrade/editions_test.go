package upgrade

import (
	"bytes"
	"compress/gzip"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestWhatTheLastReleaseDidNotRecordIsInDoubt(t *testing.T) {
	t.Parallel()
	c := &rolling{Cluster: testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Binary: testcluster.Release(t, beforeOrigins)}), t: t}
	db := c.DB(1)
	run := func(statements ...string) (job string) {
		t.Helper()
		for _, statement := range statements {
			if records := query(t, db, statement).Records(""); len(records) > 0 {
				job = records[0]["job_id"]
			}
		}
		return job
	}
	isRefused := func(statement, mention string) {
		t.Helper()
		_, err := db.Exec(statement)
		assert.ErrorContains(t, err, mention, statement)
	}
	write := func(name, rows string) string { return c.WriteFile(name, []byte("id\n"+rows)) }
	from := func(table, name string) string { return "IMPORT INTO " + table + " FROM '" + c.URL(name) + "'" }

	for _, table := range []string{"grown", "packed", "listed", "dated", "steady", "staged", "saved", "reloaded", "removed"} {
		run("CREATE TABLE " + table + " (k INT AUTO_INCREMENT PRIMARY KEY, id INT)")
		write(table+"/1-a.csv", "1\n2\n")
	}
	c.WriteFile("list", []byte(c.URL("listed/1-a.csv")+"\n"))
	place := "'" + c.URL("backups") + "'"
	run(from("grown", "grown/?-a.csv"), from("packed", "packed/*"), from("listed", "list")+" WITH manifest", from("dated", "dated/1-*"),
		from("steady", "steady/*"), from("saved", "saved/1-a.csv"), "BACKUP TABLE saved TO "+place, "CREATE TABLE staging (id INT)",
		from("staging", "staged/*"), "IMPORT INTO staged FROM TABLE staging", "TRUNCATE staging")
	write("none.csv", "")
	undo := map[string]string{}
	for _, table := range []string{"reloaded", "removed"} {
		undo[table] = "UNDO IMPORT JOB " + run(from(table, table+"/*"), from(table, "none.csv")+" WITH replace_where = 'id > 0'")
	}
	run(from("reloaded", "reloaded/*"))

	c.Stop(names(c.Cluster)...)
	for _, name := range names(c.Cluster) {
		c.Member(name).Binary = testcluster.Binary(t)
	}
	c.Restart(names(c.Cluster)...)
	out, err := c.cli("status", "--wait", "1m")
	require.NoError(t, err, out)
	c.says("no upgrade is under way", "upgrade", "finish")
	db = c.DB(1)

	for _, table := range []string{"grown", "listed", "staged", "saved"} {
		write(table+"/1-a.csv", "1\n2\n3\n")
	}
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, err = packer.Write([]byte("id\n1\n2\n"))
	require.NoError(t, err)
	require.NoError(t, packer.Close())
	c.WriteFile("packed/1-a.csv.gz", packed.Bytes())
	require.NoError(t, os.Remove(strings.TrimPrefix(c.URL("packed/1-a.csv"), "file://")))
	run(from("staging", "staged/*"), "RESTORE TABLE test.saved AS test.restored FROM "+place, "CREATE TABLE later LIKE staging", from("later", "grown/*"))
	for _, statement := range []string{
		from("grown", "grown/*"), from("packed", "packed/*") + " WITH skip_loaded", from("listed", "list") + " WITH manifest",
		"IMPORT INTO staged FROM TABLE staging", from("restored", "saved/*"), "IMPORT INTO later (id) FROM TABLE grown",
	} {
		isRefused(statement, "reused_names")
	}

	write("dated/2-a.csv", "3\n")
	write("packed/2-a.csv", "3\n")
	write("steady/2-a.csv", "3\n")
	run(from("dated", "dated/2-*"), from("packed", "packed/2-*")+" WITH reused_names", from("steady", "steady/*")+" WITH skip_loaded")
	write("steady/3-a.csv", "4\n")
	run(from("steady", "steady/3-a.csv"))

	isRefused(undo["reloaded"], "WITH reload")
	run(undo["removed"])
}
