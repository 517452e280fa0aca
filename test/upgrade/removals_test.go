package upgrade

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// The last release's rows have no tickets, and must count as earlier than every removal.
func TestTheLastReleasesRowsAreRemovedBesideALaterBatch(t *testing.T) {
	t.Parallel()
	const rows = 30_000
	c := &rolling{Cluster: testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Binary: testcluster.Release(t, beforeOrigins)}), t: t}
	load := func(table string, firstID, count int) string {
		text := []byte("id,night\n")
		for id := firstID; id < firstID+count; id++ {
			text = fmt.Appendf(text, "%d,1\n", id)
		}
		return fmt.Sprintf("IMPORT INTO %s FROM '%s'", table, c.WriteFile(fmt.Sprint(table, firstID, ".csv"), text))
	}
	db := c.DB(1)
	query(t, db, "CREATE TABLE nights (id INT PRIMARY KEY, night INT, KEY (night))")
	query(t, db, load("nights", 0, rows))

	c.Stop(names(c.Cluster)...)
	for _, name := range names(c.Cluster) {
		c.Member(name).Binary = testcluster.Binary(t)
	}
	c.Restart(names(c.Cluster)...)
	out, err := c.cli("status", "--wait", "1m")
	require.NoError(t, err, out)
	c.says("no upgrade is under way", "upgrade", "finish")
	db = c.DB(1)

	// The replacement waits for the slowed import, and the batch passes both.
	query(t, db, "SET GLOBAL bulk_rate_limit = 2000")
	query(t, db, load("nights", rows, rows)+" WITH detached")
	replacement := query(t, db, load("nights", -1, 1)+" WITH detached, replace_where = 'night = 1'").Records("")[0]["job_id"]
	query(t, db, load("nights", 2*rows, 3))
	job := func() map[string]string { return query(t, db, "SHOW IMPORT JOB "+replacement).Records("")[0] }
	require.Equal(t, "running", job()["state"])
	query(t, db, "SET GLOBAL bulk_rate_limit = DEFAULT")
	for job()["state"] == "running" {
		time.Sleep(100 * time.Millisecond)
	}
	require.Equal(t, fmt.Sprint(2*rows), job()["deleted_rows"])
	expect(t, db, "SELECT COUNT(*) FROM nights", 4)
	require.Equal(t, "OK", query(t, db, "CHECK TABLE nights").Records("")[0]["Msg_text"])
}

func TestATableIsCheckedBesideARetirementThatKeptNoReason(t *testing.T) {
	t.Parallel()
	c := &rolling{Cluster: testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Binary: testcluster.Release(t, "6e1913a7")}), t: t}
	text := []byte("id,night\n")
	for id := range 200_000 {
		text = fmt.Appendf(text, "%d,%d\n", id, id/150_000)
	}
	query(t, c.DB(1), "CREATE TABLE nights (id INT PRIMARY KEY, night INT NOT NULL)")
	query(t, c.DB(1), "IMPORT INTO nights FROM '"+c.WriteFile("nights.csv", text)+"'")
	query(t, c.DB(1), "DELETE FROM nights WHERE night = 0")
	c.Stop(names(c.Cluster)...)
	for _, name := range names(c.Cluster) {
		c.Member(name).Binary = testcluster.Binary(t)
	}
	c.Restart(names(c.Cluster)...)
	out, err := c.cli("status", "--wait", "1m")
	require.NoError(t, err, out)
	expect(t, c.DB(1), "SELECT COUNT(*) FROM nights", 50_000)
	require.Equal(t, "OK", query(t, c.DB(1), "CHECK TABLE nights").Records("")[0]["Msg_text"])
}
