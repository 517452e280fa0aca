package sql_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/console"
	"bulkhead/test/testcluster"
)

const billed = 60_000

// billing imports shipments, of which every 10,000th repeats a tracking number, and their customers.
func (c client) billing() {
	c.do("CREATE TABLE s (id INT PRIMARY KEY, tracking VARCHAR(32), customer INT, charge DECIMAL(12,2), at DATETIME)",
		"CREATE TABLE c (id BIGINT PRIMARY KEY, segment VARCHAR(8) COLLATE utf8mb4_0900_ai_ci, discount DECIMAL(4,2))")
	csv := []byte("id,tracking,customer,charge,at\n")
	for id := range billed {
		tracking, customer := id, fmt.Sprint(id*7919%(id%7*3000+3)) // so that a few customers have a seventh of the rows
		if id%10_000 == 1 {
			tracking, customer = id-1, ""
		}
		csv = fmt.Appendf(csv, "%d,1Z%020d,%s,%d.%02d,2027-01-%02d %02d:00:00\n", id, tracking, customer, id%977, id%100, 1+id%3, id%23)
	}
	c.do("IMPORT INTO s FROM '" + c.cluster.WriteFile(c.database+"/s.csv", csv) + "'")
	c.fill("c", 9000, "2 * n, ELT(1 + n % 3, 'retail', 'trade', NULL), n % 20 / 100")
}

const duplicates = "SELECT COUNT(*), SUM(n), SUM(charge) FROM (SELECT COUNT(*) n, MAX(s.charge) charge FROM s LEFT JOIN c ON c.id = s.customer " +
	"GROUP BY tracking HAVING COUNT(*) > 1) d"

// In each, # marks a place for a condition. One with RAND keeps the query on the client's node, whose answer is the reference.
var largeQueries = []string{
	"SELECT tracking, COUNT(*) FROM s WHERE # GROUP BY tracking HAVING COUNT(*) > 1 ORDER BY 1",
	"SELECT customer, SUM(charge) t, AVG(charge) FROM s WHERE # GROUP BY customer ORDER BY t DESC, 1 LIMIT 5, 9",
	"SELECT DATE(at), COUNT(DISTINCT customer), COUNT(DISTINCT tracking), SUM(DISTINCT charge), COUNT(*) FROM s WHERE # GROUP BY 1 ORDER BY 1",
	"SELECT segment, COUNT(*), SUM(charge * (1 - discount)) FROM s LEFT JOIN c ON c.id = customer AND discount < charge WHERE # GROUP BY 1 ORDER BY 1",
	"SELECT COUNT(*), SUM(b.charge / 7) FROM s a JOIN s b ON a.tracking = b.tracking JOIN c ON c.id = b.customer WHERE # AND a.id <= b.id",
	"SELECT COUNT(*) FROM s, c WHERE # AND c.id < 200 AND (customer = c.id AND segment = 'TRADE' OR customer = c.id AND charge < 9 AND discount = 0)",
	"SELECT COUNT(*), SUM(id) FROM s WHERE # AND NOT EXISTS (SELECT * FROM c WHERE c.id = customer AND discount * 1000 > charge)",
	"SELECT SUM(id) FROM s WHERE # AND customer IN (SELECT customer FROM s GROUP BY customer HAVING SUM(charge) > 3000)",
	"SELECT COUNT(*) FROM s a WHERE # AND charge > (SELECT AVG(charge) FROM s b WHERE b.tracking = a.tracking AND b.id % 10000 < 2)",
	"SELECT SUM((SELECT discount FROM c WHERE c.id = customer)), SUM((SELECT COUNT(*) FROM c WHERE c.id = s.id) = 0) FROM s WHERE #",
	"SELECT COUNT(*), SUM(id), SUM(r) FROM (SELECT id, ROW_NUMBER() OVER (PARTITION BY customer ORDER BY at DESC, id) n, " +
		"DENSE_RANK() OVER (ORDER BY charge) r FROM s WHERE #) t WHERE n <= 2",
	"SELECT SUM(total), SUM(gap), MAX(mean) FROM (SELECT SUM(charge) OVER w total, id - LAG(id, 2) OVER w gap, AVG(charge) OVER (PARTITION BY at) mean " +
		"FROM s WHERE # WINDOW w AS (PARTITION BY customer ORDER BY at, id)) t",
	"SELECT COUNT(*), SUM(customer NOT IN (SELECT id FROM c)), SUM(customer NOT IN (SELECT NULLIF(id, 8) FROM c)) FROM s WHERE #",
	"SELECT COUNT(*), MAX(k) FROM (SELECT k FROM (SELECT customer k FROM s UNION SELECT discount FROM c UNION ALL SELECT id FROM c) u WHERE # " +
		"GROUP BY k HAVING COUNT(*) > 1) d",
	"SELECT COUNT(*), COUNT(s.id), SUM(charge) FROM c LEFT JOIN s ON customer = c.id AND charge > 900 + discount WHERE #",
	"SELECT id, tracking FROM s WHERE # ORDER BY charge * -1, at DESC LIMIT 30000, 20",
}

func TestLargeQueriesRunOnAllNodes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Hooks: true})
	c := client{t: t, cluster: cluster, database: testcluster.Database}.on(1)
	c.billing()
	var answers []string
	for _, text := range largeQueries {
		statement, want := strings.ReplaceAll(text, "#", "TRUE"), c.query(strings.ReplaceAll(text, "#", "RAND() < 2"))
		assert.Less(t, c.fetches(want, statement), 32_000, statement) // by when a query has proved large
		plan := c.query("EXPLAIN ANALYZE " + statement)
		assert.Contains(t, plan, "Stage: scan s", statement)
		assert.NotContains(t, plan, "Left to the client's node", statement)
		answers = append(answers, want)
	}
	cluster.Hook("spill-all")
	cluster.Restart("node-1", "node-2", "node-3")
	c = c.on(2)
	for i, text := range largeQueries {
		c.gives(answers[i], strings.ReplaceAll(text, "#", "TRUE"))
	}
	plan := c.query("EXPLAIN ANALYZE " + duplicates)
	require.Contains(t, plan, "by bucket")
	require.NotContains(t, plan, "spilled=0 B")
}

// A node is lost while it holds rows that the next stage needs, or while others wait for them.
func TestALostNodeCostsALargeQueryOnlyTime(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Hooks: true})
	c := client{t: t, cluster: cluster, database: testcluster.Database}.on(1)
	c.billing()
	want := c.query(duplicates)
	require.True(t, strings.HasPrefix(want, "6,12,"), want)
	during := func(hook string, fault func()) {
		held, answer := cluster.Hook(hook), make(chan string, 1)
		go func() {
			result, err := testcluster.Query(t.Context(), c.Conn, duplicates)
			assert.NoError(t, err, hook)
			answer <- strings.Join(result.Lines(",", "NULL"), " ")
		}()
		held.Reached()
		fault()
		held.Release()
		require.Equal(t, want, <-answer, hook)
	}
	c.do("BEGIN") // in which the gateway does not run a statement again
	during("before-query-merge", func() { cluster.Restart("node-2") })
	during("before-query-merge", func() { cluster.Kill("node-3") })
	cluster.Restart("node-3")
	during("before-query-merge", func() { cluster.Pause("node-2") })
	cluster.Resume("node-2")
	during("before-query-scan", func() { cluster.Kill("node-2") })
}

// Some rows have gone to the client, and the others were on the node.
func TestALostNodeNeverCutsAResultShort(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Hooks: true})
	c := client{t: t, cluster: cluster, database: testcluster.Database}.on(1)
	c.billing()
	held, ended := cluster.Hook("after-query-rows", "node-1"), make(chan error, 1)
	go func() {
		result, err := testcluster.Query(t.Context(), c.Conn, "SELECT a.tracking, b.at FROM s a JOIN s b ON a.id = b.id")
		if err == nil {
			assert.Len(t, result.Rows, billed)
		}
		ended <- err
	}()
	held.Reached()
	cluster.Kill("node-2")
	held.Release()
	if err := <-ended; err != nil { // unless node-2 had sent its rows, or had led no shard
		requireCode(t, 1297, err, "a result whose rest is lost")
	}
}

func TestKillStopsALargeQueryOnEveryNode(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Hooks: true})
	c := client{t: t, cluster: cluster, database: testcluster.Database}.on(1)
	c.billing()
	id, ended := c.query("SELECT CONNECTION_ID()"), make(chan error, 1)
	nodesIn := func(function string) (nodes int) {
		for node := 1; node <= 3; node++ {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, console.URL(cluster.Node(node).HTTPAddr)+"/debug/pprof/goroutine?debug=1", nil)
			require.NoError(t, err)
			request.SetBasicAuth(console.User, cluster.Local.MonitorPassword)
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			stacks, err := io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			if strings.Contains(string(stacks), function) {
				nodes++
			}
		}
		return nodes
	}
	go func() {
		_, err := c.ExecContext(t.Context(), "SELECT COUNT(*) FROM s a, s b, s c WHERE a.charge + b.charge < c.id % 2")
		ended <- err
	}()
	require.Eventually(t, func() bool { return nodesIn("parallel.(*prober).probe") > 0 }, time.Minute, 10*time.Millisecond)
	c.on(2).do("KILL QUERY " + id)
	requireCode(t, 1317, <-ended, "a killed query")
	require.Eventually(t, func() bool { return nodesIn("sql/parallel.") == 0 }, time.Minute, 10*time.Millisecond)
}

func TestExplainAnalyzeTellsWhatEachOperatorDid(t *testing.T) {
	c := connect(t, accounts, "INSERT INTO a VALUES (1, 30, 2), (2, 20, NULL), (3, 10, 1)")
	plan := c.query("EXPLAIN ANALYZE SELECT x.v FROM a x JOIN a y ON y.id = x.u ORDER BY x.v + y.v LIMIT 1")
	require.Regexp(t, `^Limit 0, 1 \(rows=1, runs=1, time=.* Join \(rows=2, runs=1,.* Scan a.* \(rows=3, runs=1,.* Lookup.* \(rows=2, runs=3,`, plan)
	require.NotContains(t, plan, "Stage")
	require.Regexp(t, `Stage: scan a, group \(tasks=\d, read=3,.*never run`, c.query("EXPLAIN ANALYZE SELECT SUM(v + u) FROM a"))
	c.fails(1064, "EXPLAIN ANALYZE DELETE FROM a")
	c.fails(1690, "EXPLAIN ANALYZE SELECT SUM(v * 9223372036854775807) FROM a")
	c.gives("3", "SELECT COUNT(*) FROM a")
}
