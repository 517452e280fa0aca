package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestWritesThatWouldMissTheirOwnChangesAreRefused(t *testing.T) {
	c := connect(t, "CREATE TABLE x (id INT PRIMARY KEY, v INT)", "CREATE TABLE y LIKE x", "INSERT INTO x VALUES (1, 1)", "INSERT INTO y VALUES (1, 2)")
	c.fails(1235, "UPDATE x JOIN y USING (id) SET x.v = 5, y.v = x.v")
	c.fails(1235, "UPDATE x JOIN y USING (id) SET x.v = 5, y.v = (SELECT x.v + 1)")
	c.fails(1235, "INSERT INTO x VALUES (2, 2), (3, (SELECT MAX(v) FROM x own))")
	c.do("INSERT INTO x VALUES (2, (SELECT MAX(v) FROM x own)), (3, (SELECT MAX(v) FROM y))")
	c.gives("1,1 2,1 3,2", "SELECT * FROM x ORDER BY id")
}

func TestUsesOfACommonTableHoldTheSameRows(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Metas: 1, Shards: 2})
	c := client{t: t, cluster: cluster, database: cluster.NewDatabase()}.on(1)
	c.do("CREATE TABLE w (id BIGINT PRIMARY KEY AUTO_INCREMENT, v INT)")
	c.do("IMPORT INTO w (v) FROM '" + cluster.WriteFile("w.csv", []byte("v\n"+strings.Repeat("1\n", 300_000))) + "'")
	c.gives("100", "WITH top AS (SELECT id FROM w GROUP BY id ORDER BY COUNT(*) LIMIT 100) SELECT COUNT(*) FROM top a JOIN top b USING (id)")
	c.gives("200000", `WITH top AS (SELECT id, REPEAT('x', 200) pad FROM (SELECT id FROM w GROUP BY id LIMIT 200000) spilled)
		SELECT COUNT(*) FROM top a JOIN top b USING (id)`)
}

func TestShortIDsDifferBetweenNodes(t *testing.T) {
	c := connect(t, "CREATE TABLE w (id BIGINT PRIMARY KEY DEFAULT (UUID_SHORT()))")
	for node := 1; node <= 3; node++ {
		c.on(node).do("REPLACE INTO w VALUES ()" + strings.Repeat(", ()", 99))
	}
	require.Equal(t, "300,3", c.query("SELECT COUNT(*), COUNT(DISTINCT id >> 19 & 8191) FROM w"))
}
