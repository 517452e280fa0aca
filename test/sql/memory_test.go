package sql_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bulkhead/test/testcluster"
)

// onSmallNode starts a cluster of its own.
func onSmallNode(t *testing.T) client {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Memory: "200MiB"})
	return client{t: t, cluster: cluster, database: testcluster.Database}.on(1)
}

func TestStatementPastTheNodesMemoryIsRefused(t *testing.T) {
	t.Parallel()
	c := onSmallNode(t)
	c.do(accounts)
	c.fill("a", 3000, "n, n, n")
	// RAND keeps these on the client's node, where neither can spill.
	c.fails(1038, "SELECT RANK() OVER (ORDER BY x.v + y.v), RAND() FROM a x, a y")
	c.fails(1038, "SELECT COUNT(DISTINCT x.id * 10000 + y.id), RAND() FROM a x, a y")
	c.gives("3000000", "SELECT COUNT(DISTINCT x.id * 10000 + y.id) FROM a x, a y WHERE y.id <= 1000")
	c.gives("3000", "SELECT COUNT(*) FROM a")
}

func TestStatementPastMaxAllowedPacketIsRefused(t *testing.T) {
	t.Parallel()
	c := onSmallNode(t)
	c.gives("4194304", "SELECT @@max_allowed_packet")
	db := c.cluster.DB(1)
	length := func(query string, args ...any) (n int, err error) {
		return n, db.QueryRowContext(t.Context(), query, args...).Scan(&n)
	}
	for _, size := range []int{5 << 20, 40 << 20} {
		long := strings.Repeat("x", size)
		_, inText := length("SELECT LENGTH('" + long + "')")
		_, asParameter := length("SELECT LENGTH(?)", long)
		require.ErrorIs(t, inText, &mysql.MySQLError{Number: 1153})
		require.ErrorIs(t, asParameter, &mysql.MySQLError{Number: 1153})
	}
	for range 3 {
		n, err := length("SELECT LENGTH(?)", strings.Repeat("x", 3<<20))
		require.NoError(t, err)
		require.Equal(t, 3<<20, n)
	}
}

func TestPreparedStatementsAreBounded(t *testing.T) {
	t.Parallel()
	c := onSmallNode(t)
	prepare := func(column string) error {
		_, err := c.PrepareContext(t.Context(), "SELECT "+column+" /* "+strings.Repeat("x", 3<<19)+" */") //nolint:sqlclosecheck // left open on purpose
		return err
	}
	for range 3 {
		requireCode(t, 1054, prepare("nothing"), "a refused statement is not kept")
	}
	require.NoError(t, prepare("1"))
	require.NoError(t, prepare("2"))
	requireCode(t, 1461, prepare("3"), "past 4 MiB")
	c.gives("1", "SELECT 1")
}

func TestOpenTransactionsShareTheNodesMemory(t *testing.T) {
	t.Parallel()
	c := onSmallNode(t)
	c.do("CREATE TABLE b (id INT AUTO_INCREMENT PRIMARY KEY, b LONGBLOB)")
	const sixMegabytes = "INSERT INTO b (b) WITH RECURSIVE d(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM d WHERE i < 60) SELECT REPEAT('x', 100000) FROM d"
	c.do("BEGIN", sixMegabytes, sixMegabytes, sixMegabytes)
	other := c.on(1)
	other.do("BEGIN", "INSERT INTO b (b) VALUES ('small')")
	other.fails(1038, sixMegabytes)
	c.do("ROLLBACK")
	other.do(sixMegabytes, "COMMIT")
	c.gives("61", "SELECT COUNT(*) FROM b")
}

func TestSortsAndGroupingsTakeTurns(t *testing.T) {
	t.Parallel()
	c := onSmallNode(t)
	c.do("CREATE TABLE b (id INT PRIMARY KEY, s VARCHAR(1000))")
	c.fill("b", 8000, "n, REPEAT('x', 1000)")
	var all errgroup.Group
	for range 8 {
		for _, inner := range []string{"SELECT s FROM b ORDER BY -id LIMIT 9000", "SELECT MAX(s) s FROM b GROUP BY id"} {
			all.Go(func() error {
				var length int
				err := c.cluster.DB(1).QueryRowContext(t.Context(), "SELECT SUM(LENGTH(s)) FROM ("+inner+") d").Scan(&length)
				assert.Equal(t, 8_000_000, length)
				return err
			})
		}
	}
	require.NoError(t, all.Wait())
}

func TestLargeSortSpills(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Memory: "200MiB"})
	c := client{t: t, cluster: cluster, database: testcluster.Database}.on(1)
	c.do(`CREATE TABLE b (id INT PRIMARY KEY, i TINYINT, u BIGINT UNSIGNED, f FLOAT, d DECIMAL(8,2), w DECIMAL(40,5), at DATETIME(6), t TIME,
		e ENUM('b', 'a'), j JSON, s VARCHAR(20), b LONGBLOB)`)
	const rows = 3000
	c.fill("b", rows, `n, NULLIF(n % 100, 7), 18446744073709551615 - n, n / 7, n / 4 - 300, n * 1e30 - 1e33, '2026-01-01' + INTERVAL n * 1001 MICROSECOND, CONCAT('00:', n DIV 60, ':', n % 60),
		1 + n % 2, JSON_OBJECT('n', n, 'x', JSON_ARRAY(1.5e0, 'y')), CONCAT('same start', LPAD(n, 5, '0')), IF(n % 500 = 0, REPEAT('x', 50000), '')`)
	const all = "SELECT id, i, u, f, d, w, at, t, e, j, s, JSON_TYPE(dated->'$[0]'), id > 5, MD5(b), CRC32(wide) FROM "
	const wide = "(SELECT *, JSON_ARRAY(at) dated, REPEAT(s, 1000) wide FROM b ORDER BY %s LIMIT %d) sorted" // 45 MB, which is more than all the memory
	want := c.query(all + fmt.Sprintf(wide, "id", rows))
	for _, order := range []string{"d", "w", "at", "CONCAT(s)", "-id DESC", "id DIV 700", "e IS NULL, t"} {
		c.gives(want, all+fmt.Sprintf(wide, order, 2*rows))
	}
	left, err := os.ReadDir(filepath.Join(cluster.Node(1).DataDir, "bulk", "sorts"))
	require.NoError(t, err)
	require.Empty(t, left)
}

// fillTransaction begins one, and inserts into b until it has all the memory that it may.
func (c client) fillTransaction() {
	c.do("BEGIN")
	for _, size := range []int{60000, 1000, 1} {
		for err := error(nil); err == nil; {
			if _, err = c.ExecContext(c.t.Context(), fmt.Sprintf("INSERT INTO b (b) VALUES (REPEAT('x', %d))", size)); err != nil {
				requireCode(c.t, 1038, err, "only memory is short")
			}
		}
	}
}

func TestFullTransactionCanEnd(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Memory: "200MiB"})
	c := client{t: t, cluster: cluster, database: testcluster.Database}.on(1)
	c.do("CREATE TABLE b (id INT AUTO_INCREMENT PRIMARY KEY, b VARBINARY(60000))")
	c.fillTransaction()
	c.do("/* a client may say why it gives up, and at some length, as frameworks that trace their statements do */ ROLLBACK")
}

// A transaction that stayed open would be committed by the next BEGIN.
func TestLongRollbackEndsAFullTransaction(t *testing.T) {
	t.Parallel()
	root := onSmallNode(t)
	root.do("CREATE TABLE b (id INT AUTO_INCREMENT PRIMARY KEY, b VARBINARY(60000))")
	for _, length := range []int{60_000, 1 << 20} {
		c := root.on(1)
		c.fillTransaction()
		_, err := c.ExecContext(t.Context(), "/* "+strings.Repeat("x", length)+" */ ROLLBACK")
		require.True(t, err == nil || length > 64<<10, "only a command that is not read may be refused: %v", err)
		_, _ = c.ExecContext(t.Context(), "BEGIN") // its refusal has ended the connection
		root.gives("0", "SELECT COUNT(*) FROM b")
	}
}

func TestUpdateOfLongRowsByKeyMeetsEachOnce(t *testing.T) {
	c := connect(t, "CREATE TABLE b (id INT PRIMARY KEY, s LONGTEXT)")
	c.do("INSERT INTO b VALUES (1, REPEAT('x', 4500000)), (3, REPEAT('y', 4500000))")
	c.do("UPDATE b SET id = id + 1 WHERE id IN (1, 2, 3, 4) AND s <> ''")
	c.gives("6", "SELECT SUM(id) FROM b")
}

func TestLongScanStopsAndFailsInPlace(t *testing.T) {
	c := connect(t, "CREATE TABLE b (id INT PRIMARY KEY, n INT)")
	var csv strings.Builder
	for id := range 120_000 {
		fmt.Fprintf(&csv, "%d,%d\n", id, id%1000)
	}
	c.do("IMPORT INTO b FROM '" + c.cluster.WriteFile("long-scan.csv", []byte("id,n\n"+csv.String())) + "'")
	c.gives("120000", "SELECT SUM(x.id % 1000 = y.id) FROM b x JOIN b y ON y.id = x.n")
	c.gives("50000", "SELECT id FROM b ORDER BY id LIMIT 50000, 1")
	c.gives("19999", "SELECT id FROM b WHERE RAND() < 2 ORDER BY id DESC LIMIT 100000, 1")
	c.fails(1242, "SELECT COUNT(IF(id = 70000, (SELECT n FROM b), 0)) FROM b")
}

func TestLongRowsComeInOrder(t *testing.T) {
	c := connect(t, "CREATE TABLE b (id INT PRIMARY KEY, s LONGTEXT)")
	c.fill("b", 200, "n, REPEAT('x', IF(n % 20 = 0, 1500000, n))")
	for _, read := range []string{"ORDER BY id", "ORDER BY id DESC", "WHERE LENGTH(s) > 100 ORDER BY id"} {
		c.gives(c.query("SELECT id, IF(id % 20 = 0, 1500000, id) FROM b "+strings.Replace(read, "LENGTH(s) > 100", "id > 100 OR id % 20 = 0", 1)),
			"SELECT id, LENGTH(s) FROM b "+read)
	}
}
