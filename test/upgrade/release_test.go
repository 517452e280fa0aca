package upgrade

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/test/testcluster"
)

// beforeOrigins is 0.7.0, the last release whose rows do not know their loads.
const beforeOrigins = "40f03082"

// Reads and writes go on throughout. A job either ends as it would have, or fails whole with an error that says to try again.
func TestTheLastReleasesAreUpgradedOneMemberAtATime(t *testing.T) {
	t.Parallel()
	for release, commit := range map[string]string{"0.7.0": beforeOrigins, "0.8.0": "6e1913a7"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			upgradeOneMemberAtATime(t, testcluster.Release(t, commit), testcluster.Binary(t))
		})
	}
}

func upgradeOneMemberAtATime(t *testing.T, old, this string) {
	c := &rolling{Cluster: testcluster.Start(t, testcluster.Options{Metas: 3, Shards: 3, Binary: old}), t: t}
	var err error
	c.db, err = c.Local.Target(c.Local.Nodes()...).Open()
	require.NoError(t, err)
	defer c.db.Close()
	c.run("CREATE TABLE test.parcels (id INT PRIMARY KEY, tracking VARCHAR(16) UNIQUE)")
	c.run("CREATE TABLE test.scans (id INT, tracking VARCHAR(16))")
	c.run("CREATE TABLE test.counters (id INT PRIMARY KEY, n INT)")

	var nights []string
	sendNight := func(node int, options string) error {
		text := []byte("id,tracking\n")
		for id := c.rows; id < c.rows+nightRows; id++ {
			text = fmt.Appendf(text, "%d,TR-%[1]d\n", id)
		}
		c.rows += nightRows
		nights = append(nights, fmt.Sprintf("IMPORT INTO test.parcels FROM '%s' WITH label = '%d'", c.WriteFile(fmt.Sprint(c.rows, ".csv"), text), c.rows))
		_, err := c.DB(node).Exec(nights[len(nights)-1] + options)
		return err
	}
	require.NoError(t, sendNight(1, ""))
	scans := fmt.Sprintf("IMPORT INTO test.scans FROM '%s'", c.URL(fmt.Sprint(nightRows, ".csv")))
	c.run(scans)

	writes := 0
	replace := func(name, binary string) {
		c.Stop(name)
		c.Member(name).Binary = binary
		c.Restart(name)
		out, err := c.cli("status", "--wait", "1m")
		require.NoError(t, err, out)
		for node := 1; node <= 3; node++ {
			writes++
			db := c.DB(node)
			query(t, db, fmt.Sprintf("INSERT INTO counters VALUES (%d, 1), (-%[1]d, 1)", writes))
			query(t, db, "DELETE FROM counters WHERE id < 0")
			query(t, db, "UPDATE counters SET n = 2 WHERE n = 1")
			expect(t, db, "SELECT SUM(n) FROM counters", 2*writes)
			if err := sendNight(node, ""); err != nil {
				require.Contains(t, []int{1205, 1297}, testcluster.ErrorCode(err), err)
				require.ErrorContains(t, err, "upgrade finish")
			}
			expect(t, db, fmt.Sprintf("SELECT COUNT(*) %% %d FROM parcels", nightRows), 0)
		}
	}
	for _, name := range []string{"meta-1", "meta-2", "meta-3", "node-1"} {
		replace(name, this)
	}
	replace("node-1", old)
	replace("meta-1", old)
	require.NoError(t, sendNight(1, ""), "the nodes are all old again")

	// This night is still running when its node is replaced.
	c.run("SET GLOBAL bulk_rate_limit = 1000")
	require.NoError(t, sendNight(3, ", detached"))
	for _, name := range []string{"node-3", "meta-1", "node-2", "node-1"} {
		if name == "node-1" {
			_, err := c.DB(2).Exec("CREATE EVENT early ON SCHEDULE EVERY 1 SECOND DO SELECT 1")
			require.ErrorContains(t, err, "upgrade finish")
			query(t, c.DB(2), "SHOW EVENTS")
			for _, statement := range []string{
				"CREATE TABLE early (a BIT)", "CREATE TABLE early (a FLOAT(8,2))", "CREATE TABLE early (a TEXT CHARSET ascii)",
				"ALTER TABLE counters ADD a BIT", "CREATE DATABASE early CHARSET utf8", "SET GLOBAL long_query_time = 1",
			} {
				_, err := c.DB(2).Exec(statement)
				require.ErrorContains(t, err, "upgrade finish", statement)
			}
		}
		replace(name, this)
	}
	c.run("SET GLOBAL bulk_rate_limit = DEFAULT")
	c.says("no upgrade is under way", "upgrade", "finish")

	for _, night := range nights {
		c.run(night)
	}
	expect(t, c.DB(2), "SELECT COUNT(*), SUM(id) FROM parcels", fmt.Sprint(c.rows, "|", c.rows*(c.rows-1)/2))
	_, err = sqlclient.Repeat(t.Context(), c.db, scans)
	require.ErrorContains(t, err, "reload")
	c.run("CREATE UNIQUE INDEX by_id ON test.scans (id)")
	checkTables(t, c.DB(3))
}
