package sql_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// tied imports three rows of one day for each tracking number, under shuffled ids. A row's a and b add up to 0.
func (c client) tied(numbers int) client {
	c.do("CREATE TABLE s (id INT PRIMARY KEY, customer INT, tracking INT, day DATE, a INT, b INT, kg DOUBLE)",
		"CREATE TABLE c (id INT PRIMARY KEY, name VARCHAR(9))")
	csv, random := []byte("id,customer,tracking,day,a,b,kg\n"), rand.New(rand.NewPCG(1, 1))
	for n, id := range random.Perm(3 * numbers) {
		a := random.IntN(3) * 128
		csv = fmt.Appendf(csv, "%d,%d,%d,2027-01-05,%d,%d,%v\n", id, n/3%100, n/3, a, -a, float64(random.IntN(50_000))/1000)
	}
	c.do("IMPORT INTO s FROM '" + c.cluster.WriteFile(c.database+"/s.csv", csv) + "'")
	c.fill("c", 100, "n - 1, n")
	return c
}

func TestFunctionsOfOneWindowSettleTiesAlike(t *testing.T) {
	c := connect(t).tied(12_000)
	for _, zero := range []string{
		"FIRST_VALUE(id + a) OVER w + FIRST_VALUE(b) OVER w - FIRST_VALUE(id) OVER w",
		"LAST_VALUE(id + a) OVER w + LAST_VALUE(b) OVER w - LAST_VALUE(id) OVER w",
		"LAG(id + a) OVER w + LAG(b) OVER w - LAG(id) OVER w",
		"SUM(a) OVER (w ROWS UNBOUNDED PRECEDING) + SUM(b) OVER (w ROWS 2 PRECEDING)",
		"SUM(100) OVER (w ROWS UNBOUNDED PRECEDING) - 100 * ROW_NUMBER() OVER w",
		"LAG(a) OVER w + 0 * COUNT(*) OVER (PARTITION BY tracking ORDER BY kg) + LAG(b) OVER (PARTITION BY tracking ORDER BY day)",
	} {
		query := "SELECT SUM(z <> 0) FROM (SELECT " + zero + " z FROM s WHERE # WINDOW w AS (PARTITION BY tracking ORDER BY day)) d"
		for _, condition := range []string{"TRUE", "RAND() < 2"} {
			c.gives("0", strings.Replace(query, "#", condition, 1))
		}
		require.Contains(t, c.query("EXPLAIN ANALYZE "+strings.Replace(query, "#", "TRUE", 1)), "over sorted rows")
	}
	c.gives("0", "SELECT SUM(z <> 0) FROM (SELECT LAG(a) OVER w + LAG(b) OVER w z FROM s WINDOW w AS (PARTITION BY tracking ORDER BY RAND())) d")
}

func TestASubqueryThatSettlesTiesRunsOnce(t *testing.T) {
	c := connect(t).tied(9000)
	const ranked = "(SELECT id, ROW_NUMBER() OVER (PARTITION BY tracking ORDER BY day) n FROM s) r"
	for _, isFirst := range []string{"id IN (SELECT id FROM " + ranked + " WHERE n = 1)", "EXISTS (SELECT * FROM " + ranked + " WHERE n = 1 AND r.id = s.id)"} {
		groups := c.query("SELECT IF(" + isFirst + ", 'billed', 'repeat') state, COUNT(*) FROM s GROUP BY customer, state")
		require.Equal(t, []int{100, 100}, []int{strings.Count(groups, "billed,90"), strings.Count(groups, "repeat,180")}, isFirst)
		require.Equal(t, 100, strings.Count(c.query("SELECT DISTINCT customer, IF("+isFirst+", 'billed', 'repeat') FROM s"), "billed"), isFirst)
	}
}

func TestASumOfDoublesOverAJoinRepeats(t *testing.T) {
	c := connect(t).tied(15_000)
	const totals = "SELECT name, SUM(kg) kg FROM s JOIN c ON c.id = customer WHERE TRUE GROUP BY name"
	want := c.query(strings.Replace(totals, "TRUE", "RAND() < 2", 1) + " ORDER BY name")
	for range 5 {
		c.gives("100", "WITH t AS ("+totals+") SELECT COUNT(*) FROM t JOIN t u USING (name, kg)")
		c.gives(want, totals+" ORDER BY name")
	}
}

func TestACommonTableOfListsIsTheSameInEachUse(t *testing.T) {
	c := connect(t).tied(15_000)
	for range 5 {
		c.gives("15000", "WITH t AS (SELECT tracking, GROUP_CONCAT(s.id) ids FROM s JOIN c ON c.id = customer GROUP BY tracking) "+
			"SELECT COUNT(*) FROM t JOIN t u USING (tracking, ids)")
	}
}

func TestAQueryKeepsTheOrderOfItsOnlyTable(t *testing.T) {
	c := connect(t).tied(15_000)
	const ordered, rare = "SELECT id FROM s ORDER BY kg DESC, id", " WHERE id NOT IN (SELECT id FROM s WHERE customer > 0)"
	want := c.query("SELECT id FROM s WHERE customer = 0 ORDER BY kg DESC, id LIMIT 5")
	c.gives(want, "WITH l AS ("+ordered+") SELECT id FROM l"+rare+" LIMIT 5")
	c.gives(want, "SELECT id FROM (SELECT * FROM ("+ordered+") l) m"+rare+" LIMIT 5")
	c.gives(want, "SELECT id FROM (SELECT id, ROW_NUMBER() OVER () n FROM ("+ordered+") l"+rare+") m WHERE n <= 5 ORDER BY n")
}

func TestAJoinThatTheNodesRefuseStillGetsItsHashTable(t *testing.T) {
	c := connect(t).tied(15_000)
	c.do("ALTER TABLE s ADD at TIMESTAMP NULL", "SET time_zone = '+01:00'")
	const join = "SELECT COUNT(*), MAX(at) FROM c LEFT JOIN s ON s.customer = c.id"
	require.Regexp(t, `Scan s.*\(rows=\d+, runs=2,`, c.query("EXPLAIN ANALYZE "+join)) // the build that proved large, and a whole one
	c.gives("45000,NULL", join)
}

func TestEachGuardOfAnAnswerIsNeeded(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 4, Mutable: true})
	c := client{t: t, cluster: cluster, database: testcluster.Database}.on(1).tied(9000)
	c.do("SET time_zone = '+02:00'", "CREATE TABLE w (raw VARCHAR(40), KEY ((DAY(raw))))", "INSERT INTO w VALUES ('2027-01-05T00:30:00+02:00')")
	for guard, query := range map[string]string{
		"no-numbering-of-ties": "SELECT SUM(z <> 0) FROM (SELECT LAG(id + a) OVER w + LAG(b) OVER w - LAG(id) OVER w z " +
			"FROM s, (SELECT id n FROM c) c WHERE n < 2 WINDOW w AS (PARTITION BY tracking)) d",
		"no-settled-subquery": "SELECT customer, id IN (SELECT id FROM (SELECT id, ROW_NUMBER() OVER (PARTITION BY tracking) n FROM s) r WHERE n = 1) k, " +
			"COUNT(*) FROM s GROUP BY customer, k ORDER BY 1, 3",
		"index-in-any-zone": "SELECT raw FROM w WHERE DAY(raw) = 5",
	} {
		right, hook := c.query(query), cluster.Hook(guard)
		require.NotEqual(t, right, c.query(query), guard)
		hook.Release()
	}
}

func TestWhatIsComputedOnceStillGoesToTheNodes(t *testing.T) {
	c := connect(t).tied(35_000)
	for _, query := range []string{
		"SELECT id, (SELECT ROUND(AVG(kg), 6) FROM s WHERE customer = c.id) k FROM c WHERE # ORDER BY k DESC LIMIT 2",
		"SELECT SUM(k > 5) FROM (SELECT (SELECT SUM(kg) FROM s t WHERE t.tracking = s.tracking) k FROM s WHERE #) d",
		"WITH t AS (SELECT tracking, SUM(kg) kg FROM s GROUP BY 1) SELECT SUM(t.kg > u.kg + 0.0001) FROM t JOIN t u ON t.tracking = u.tracking + 1 WHERE #",
	} {
		large := strings.Replace(query, "#", "TRUE", 1)
		c.gives(c.query(strings.Replace(query, "#", "RAND() < 2", 1)), large)
		assert.Regexp(t, `join \d+ `, c.query("EXPLAIN ANALYZE "+large), query)
	}
}
