package replication

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// lose runs statements on a lone node, and then starts it on a copy of its disk from before them.
func (c *cluster) lose(statements ...string) {
	c.Stop("node-1")
	old := filepath.Join(c.t.TempDir(), "old")
	require.NoError(c.t, os.CopyFS(old, os.DirFS(c.Node(1).DataDir)))
	c.Restart("node-1")
	for _, statement := range statements {
		c.exec(1, statement)
	}
	c.sourceRows = 1000
	c.exec(1, c.source()) // which every shard is known to have
	c.Wipe("node-1")
	require.NoError(c.t, os.Rename(old, c.Node(1).DataDir))
	c.Launch("node-1")
	c.requireLost()
}

func TestAnAcceptedLossProvesIndexesAndConstraintsAgain(t *testing.T) {
	c := start(t, testcluster.Options{Nodes: 1, Shards: 2})
	c.exec(1, "CREATE TABLE u (id INT PRIMARY KEY, hub INT, weight INT NOT NULL, CONSTRAINT light CHECK (weight < 100))")
	c.exec(1, "INSERT INTO u VALUES (1, NULL, 7), (2, 5, -1), (3, 5, 7)")
	c.lose("UPDATE u SET hub = 5, weight = ABS(weight)", "ALTER TABLE u MODIFY hub INT NOT NULL",
		"ALTER TABLE u ADD CONSTRAINT positive CHECK (weight > 0)", "CREATE INDEX by_weight ON u (weight)")

	accepted := c.lines(1, "ACCEPT LOSS")
	require.Equal(t, []string{"1", "3"}, c.lines(1, "SELECT id FROM u WHERE weight = 7 ORDER BY id"))
	require.Equal(t, []string{"1"}, c.lines(1, "SELECT id FROM u WHERE hub IS NULL"))
	require.Equal(t, []string{"test.u check status OK"}, c.lines(1, "CHECK TABLE u"))
	require.Regexp(t, " NOT NULL on column hub; CHECK positive$", accepted[1])
	c.fails(1, "ALTER TABLE u MODIFY hub INT NOT NULL", "Invalid use of NULL")
	c.fails(1, "INSERT INTO u VALUES (4, 5, 100)", "light")
	c.fails(1, "INSERT INTO u VALUES (4, 5, NULL)", "weight")
}

// The slices' own verification is off, so only the last check can see that an entry names the wrong row.
func TestABuildsLastCheckReadsWhatTheEntriesSay(t *testing.T) {
	c := start(t, testcluster.Options{Nodes: 1, Shards: 2, Mutable: true})
	c.exec(1, "CREATE TABLE u (id INT PRIMARY KEY, code INT)")
	c.exec(1, "INSERT INTO u VALUES (10, 100), (20, 200), (30, 300), (40, 400)")
	c.Hook("no-verdict")
	c.Hook("damage-wrong-row")
	c.fails(1, "CREATE INDEX by_code ON u (code)", "differ from those that the rows call for")
}

func TestATableLosesNothingOnShardsThatItDoesNotLieOn(t *testing.T) {
	c := start(t, testcluster.Options{Nodes: 1, Shards: 1})
	c.exec(1, "RENAME TABLE t TO older")
	night := "IMPORT INTO older FROM '" + c.WriteFile("night.csv", []byte("id,code\n1,a\n")) + "' WITH label = 'night'"
	c.exec(1, night)
	c.exec(1, "SET GLOBAL shards = 3")
	c.exec(1, "CREATE TABLE t LIKE older")
	c.lose()
	require.Contains(t, c.lines(1, "SHOW LOSSES"), "test.older 0 - -")
	c.acceptLoss(1)
	c.exec(1, night)
}

func TestAnAcceptedLossNamesAGeneratedColumnThatOlderRowsHaveNoValueFor(t *testing.T) {
	c := start(t, testcluster.Options{Nodes: 1, Shards: 2})
	c.exec(1, "CREATE TABLE u (id INT PRIMARY KEY, kg INT)")
	c.exec(1, "INSERT INTO u VALUES (1, -1)")
	c.lose("UPDATE u SET kg = 1", "ALTER TABLE u ADD grams INT UNSIGNED AS (kg * 1000) STORED")
	c.fails(1, "ACCEPT LOSS", "grams")
	c.exec(1, "ALTER TABLE u DROP COLUMN grams")
	c.acceptLoss(1)
	require.Equal(t, []string{"1 -1"}, c.lines(1, "SELECT * FROM u"))
}

func TestALossThatTakesTwoTriesToAcceptHidesNothing(t *testing.T) {
	c := start(t, testcluster.Options{Nodes: 1, Shards: 2})
	c.exec(1, "CREATE TABLE u (id INT PRIMARY KEY, sent TIMESTAMP, delivered TIMESTAMP)")
	c.exec(1, "INSERT INTO u VALUES (1, '2025-01-01', '2001-01-01')")
	c.exec(1, "CREATE TABLE v (id INT PRIMARY KEY, code INT)")
	c.exec(1, "INSERT INTO v VALUES (1, 2), (2, 2)")
	c.lose("UPDATE u SET delivered = sent", "ALTER TABLE u ADD CONSTRAINT in_order CHECK (delivered >= sent)",
		"UPDATE v SET code = id", "CREATE UNIQUE INDEX by_code ON v (code)")
	c.fails(1, "ACCEPT LOSS", "test.u has lost CHECK in_order")
	moment := c.lines(1, "SELECT NOW(6) FROM DUAL WHERE SLEEP(0.1) = 0")[0]
	c.exec(1, "TRUNCATE v")
	require.Equal(t, []string{"test.u - - - CHECK in_order"}, c.lines(1, "ACCEPT LOSS"))
	require.Empty(t, c.lines(1, "SHOW LOSSES"))
	c.fails(1, "SELECT id FROM v AS OF TIMESTAMP '"+moment+"' WHERE code = 2", "may not match its rows")
}

func TestThePastIsNotReadUnderAConstraintThatALossBroke(t *testing.T) {
	c := start(t, testcluster.Options{Nodes: 1, Shards: 2, Hooks: true})
	c.exec(1, "CREATE TABLE u (id INT PRIMARY KEY, hub INT)")
	c.exec(1, "INSERT INTO u VALUES (1, NULL)")
	c.lose("UPDATE u SET hub = 5", "ALTER TABLE u MODIFY hub INT NOT NULL")
	held, accepted, db := c.Hook("before-mending-tables"), make(chan error, 1), c.Open(1, testcluster.Database)
	go func() {
		_, err := db.ExecContext(t.Context(), "ACCEPT LOSS")
		accepted <- err
	}()
	held.Reached()
	nulls := func() string {
		moment := c.lines(1, "SELECT NOW(6) + INTERVAL 0.1 SECOND FROM DUAL WHERE SLEEP(0.2) = 0")[0]
		return "SELECT id FROM u AS OF TIMESTAMP '" + moment + "' WHERE hub IS NULL"
	}
	early := nulls()
	held.Release()
	require.NoError(t, <-accepted)
	c.fails(1, early, "broke its constraints")
	require.Equal(t, []string{"1"}, c.lines(1, nulls()))
}
