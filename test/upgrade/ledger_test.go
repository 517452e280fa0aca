package upgrade

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
	"bulkhead/test/testcluster"
)

func TestTheLastReleasesRecordsOfFilesKeepCounting(t *testing.T) {
	t.Parallel()
	c := &rolling{Cluster: testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Binary: testcluster.Release(t, beforeOrigins)}), t: t}
	urls := map[int]string{}
	for night := 1; night <= 3; night++ {
		urls[night] = c.WriteFile(fmt.Sprint(night, ".csv"), fmt.Appendf(nil, "id,night\n%[1]d0,%[1]d\n%[1]d1,%[1]d\n", night))
	}
	load := func(table string, night int) string {
		return fmt.Sprintf("IMPORT INTO %s FROM '%s'", table, urls[night])
	}
	db := c.DB(1)
	run := func(statements ...string) (last map[string]string) {
		t.Helper()
		for _, statement := range statements {
			if records := query(t, db, statement).Records(""); len(records) > 0 {
				last = records[0]
			}
		}
		return last
	}
	isRefused := func(statement, mention string) {
		t.Helper()
		_, err := db.Exec(statement)
		assert.ErrorContains(t, err, mention, statement)
	}

	run("CREATE TABLE numbered (k INT AUTO_INCREMENT PRIMARY KEY, id INT, night INT)", load("numbered", 1), load("numbered", 2))
	for _, table := range []string{"kept", "moved", "moved_meanwhile", "moved_later", "staging"} {
		run("CREATE TABLE "+table+" (id INT PRIMARY KEY, night INT)", load(table, 1))
	}
	const labelled = "IMPORT INTO copied FROM TABLE staging WITH label = 'n'"
	run("CREATE TABLE copied LIKE numbered", labelled, "UPDATE moved SET id = id + 100", "DELETE FROM numbered WHERE night = 1")
	run("UNDO IMPORT JOB "+run(load("kept", 2))["job_id"], "CREATE TABLE undone LIKE numbered")
	undo, place := "UNDO IMPORT JOB "+run(load("undone", 1))["job_id"], "'"+c.URL("backups")+"'"
	run("BACKUP TABLE numbered TO " + place)
	for _, table := range []string{"source", "removed", "grown"} {
		run("CREATE TABLE "+table+" LIKE numbered", load(table, 1))
	}
	run("CREATE TABLE keyless (id INT)", "CREATE TABLE rekeyed (id INT PRIMARY KEY)")
	for _, table := range []string{"keyless", "rekeyed"} {
		place := "'" + c.URL("backups_of_"+table) + "'"
		run("INSERT INTO "+table+" VALUES (0), (1)", "DELETE FROM "+table+" WHERE id = 0", "BACKUP TABLE "+table+" TO "+place,
			"RESTORE TABLE test."+table+" AS test.restored_"+table+" FROM "+place)
	}
	run("UPDATE rekeyed SET id = 2", "CREATE TABLE typed LIKE kept", "CREATE TABLE billed LIKE numbered")
	const relabelled = "IMPORT INTO billed FROM TABLE typed WITH label = 'n'"
	run("INSERT INTO typed VALUES (1, 1)", relabelled, "DELETE FROM typed", "INSERT INTO typed VALUES (2, 2)")
	run("CREATE TABLE keyed LIKE kept", "IMPORT INTO keyed (id, night) FROM TABLE source", "DELETE FROM source", load("source", 2))
	const reranged = "IMPORT INTO billed FROM TABLE ranged WITH label = 'ranged'"
	const untouched = "IMPORT INTO billed FROM TABLE steady WITH label = 'steady'"
	run("CREATE TABLE ranged LIKE kept", "INSERT INTO ranged VALUES (3, 3)", reranged, "INSERT INTO ranged VALUES (4, 4)", "DELETE FROM ranged WHERE night = 3")
	run("CREATE TABLE steady LIKE kept", "INSERT INTO steady VALUES (5, 5)", untouched, "INSERT INTO steady VALUES (6, 6)")
	// The second night has the keys of the first, so 0.7.0 saw no sign that the first had gone.
	run("CREATE TABLE reused LIKE kept", load("reused", 1), "INSERT INTO reused VALUES (1, 0)", "DELETE FROM reused WHERE night = 1",
		"INSERT INTO reused VALUES (10, 2)", "CREATE TABLE omitting LIKE numbered", "IMPORT INTO omitting FROM TABLE reused")
	write := func(name, rows string) { c.WriteFile(name, []byte("id\n"+rows)) }
	from := func(table, name string) string { return "IMPORT INTO " + table + " FROM '" + c.URL(name) + "'" }
	for table, name := range map[string]string{"standing": "in/a.csv", "daily": "latest.csv", "parted": "night=5/a.csv"} {
		write(name, "1\n2\n")
		run("CREATE TABLE "+table+" LIKE numbered", from(table, strings.Replace(name, "a.csv", "*", 1)))
	}

	c.Stop(names(c.Cluster)...)
	for _, name := range names(c.Cluster) {
		c.Member(name).Binary = testcluster.Binary(t)
	}
	c.Restart(names(c.Cluster)...)
	out, err := c.cli("status", "--wait", "1m")
	require.NoError(t, err, out)
	db = c.DB(1)
	run("UPDATE moved_meanwhile SET id = id + 100")
	c.says("no upgrade is under way", "upgrade", "finish")

	run("UPDATE moved_later SET id = id + 100", "RESTORE TABLE test.numbered AS test.from_old FROM "+place,
		"BACKUP TABLE numbered TO "+place, "RESTORE TABLE test.numbered AS test.from_new FROM "+place)
	for _, url := range urls {
		require.NoError(t, os.Chtimes(strings.TrimPrefix(url, "file://"), time.Time{}, time.Unix(1e9, 0)))
	}
	for _, table := range []string{"moved", "moved_meanwhile", "moved_later", "copied"} {
		isRefused(load(table, 1), "already loaded")
	}
	for _, table := range []string{"numbered", "from_old", "from_new"} {
		isRefused(load(table, 2), "already loaded")
		assert.Equal(t, "1", run(load(table, 1) + " WITH skip_loaded")["skipped_files"], table)
		assert.Equal(t, "2", run(load(table, 1))["rows"], "its range of keys is empty in %s", table)
	}
	run("DELETE FROM kept WHERE id = 10", load("kept", 1)+" WITH on_duplicate = 'skip'", load("kept", 2)+" WITH skip_loaded")
	expect(t, db, "SELECT COUNT(*) FROM kept", 4)
	assert.Equal(t, "2", run(undo, load("undone", 1)+" WITH skip_loaded")["rows"])

	assert.Equal(t, "1", run(labelled)["attached"])
	isRefused("IMPORT INTO copied FROM TABLE staging", "already copied")
	run("TRUNCATE staging", load("staging", 1))
	isRefused("IMPORT INTO copied FROM TABLE staging", "already copied")
	run("TRUNCATE staging", load("staging", 3))
	isRefused(labelled, "other rows since")
	run("IMPORT INTO copied FROM TABLE staging")

	// Old rows come to a table that has loaded their file since, under another time.
	run("CREATE TABLE later (id INT, night INT)", "CREATE TABLE other LIKE later", load("later", 2), load("other", 3))
	isRefused("IMPORT INTO later (id, night) FROM TABLE source", "already copied")
	run("IMPORT INTO other (id, night) FROM TABLE source")
	removal := run("IMPORT INTO removed FROM '" + c.WriteFile("none.csv", []byte("id,night\n")) + "' WITH replace_where = 'night = 1'")
	run(load("removed", 1))
	isRefused("UNDO IMPORT JOB "+removal["job_id"], "cannot be undone")

	for _, table := range []string{"keyless", "rekeyed"} {
		run("CREATE TABLE all_"+table+" LIKE keyless", "IMPORT INTO all_"+table+" FROM TABLE "+table)
		isRefused("IMPORT INTO all_"+table+" FROM TABLE restored_"+table, "already copied")
	}

	isRefused(relabelled, "other rows since")
	isRefused(reranged, "other rows since")
	assert.Equal(t, "1", run(untouched)["attached"])
	isRefused(load("omitting", 1)+" WITH skip_loaded", "never copied")
	run(load("omitting", 1) + " WITH reload")

	write("archive/a.csv", "1\n2\n")
	isRefused(from("parted SET night = 5", "archive/a.csv"), "already loaded")

	standing := from("standing", "in/*") + " WITH skip_loaded"
	write("in/b.csv", "3\n")
	assert.Equal(t, "1", run(standing)["rows"])
	write("in/a.csv", "1\n2\n4\n")
	isRefused(standing, "grown or changed")

	daily := from("daily", "latest.csv") + " WITH "
	write("latest.csv", "3\n")
	isRefused(daily+"skip_loaded", "reused_names")
	run(daily + "reused_names")
	write("latest.csv", "4\n")
	run(daily + "skip_loaded, reused_names")
	expect(t, db, "SELECT COUNT(*) FROM daily", 4)

	c.WriteFile("1.csv", []byte("id,night\n10,1\n11,1\n12,1\n"))
	isRefused(load("grown", 1), "before 0.8.0")

	t.Run("staged", func(t *testing.T) {
		knownbug.Open(t, "night-staged-before-an-upgrade-needs-reload", func() error {
			_, err := db.Exec("IMPORT INTO keyed (id, night) FROM TABLE source")
			return err
		})
	})
}
