//go:build linux

// Package memory holds small nodes to their --memory, under the work that is most likely to take them past it.
package memory

import (
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bulkhead/internal/app/local"
	"bulkhead/test/margin"
	"bulkhead/test/testcluster"
)

var (
	binary = flag.String("binary", "", "the bulkhead to measure (default: a build of this checkout)")
	nodes  = flag.Int("nodes", 3, "how many nodes share the work")
)

const (
	mebibyte = 1 << 20
	// patience ends a statement that a node would never finish.
	patience = 6 * time.Minute
)

// workload is a cluster of small nodes, which share the clients.
type workload struct {
	testing.TB
	*testcluster.Cluster
	dbs     []*sql.DB
	ctx     context.Context
	refused atomic.Int64
}

func start(t testing.TB, mebibytes int) *workload { return startWith(t, mebibytes, *nodes, 48) }

func startWith(t testing.TB, mebibytes, nodes, shards int, env ...string) *workload {
	c := testcluster.Start(t, testcluster.Options{Nodes: nodes, Shards: shards, Memory: fmt.Sprint(mebibytes, "MiB"), Binary: *binary, Env: env})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	w := &workload{TB: t, Cluster: c, ctx: ctx}
	for node := range nodes {
		w.dbs = append(w.dbs, c.DB(node+1))
	}
	w.do("CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL, s LONGBLOB, u LONGBLOB)")
	return w
}

// peak is the most that any node has had resident, in MiB.
func (w *workload) peak() (peak float64) {
	for _, node := range w.Local.Nodes() {
		peak = max(peak, w.peakOf(node))
	}
	return peak
}

func (w *workload) requirePeakBelow(mebibytes int, message ...any) {
	w.Helper()
	margin.Below(w.TB, w.peak(), float64(mebibytes), "MiB", message...)
}

func (w *workload) peakOf(node *local.Member) float64 {
	return float64(w.PeakMemory(node.Name)) / mebibyte
}

func (w *workload) do(statement string, args ...any) {
	_, err := w.dbs[0].ExecContext(w.ctx, statement, args...)
	require.NoError(w, err)
}

func (w *workload) number(query string) (n int) {
	require.NoError(w, w.dbs[0].QueryRowContext(w.ctx, query).Scan(&n))
	return n
}

// noise does not compress, even when it is repeated.
func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.Read(b) // which never fails
	return b
}

// shortRows writes a file, and returns its URL.
func (w *workload) shortRows(rows int) string {
	csv := []byte("id,n,s,u\n")
	for id := range rows {
		csv = fmt.Appendf(csv, "%d,%d,%s%[3]s%[3]s%[3]s,\n", id, id*7919%rows, rand.Text())
	}
	return w.WriteFile(fmt.Sprint(rows, ".csv"), csv)
}

func (w *workload) fillShort(rows int) { w.do("IMPORT INTO t FROM '" + w.shortRows(rows) + "'") }

// resize restarts the nodes with another --memory.
func (w *workload) resize(bytes int64) {
	var names []string
	for _, node := range w.Local.Nodes() {
		names = append(names, node.Name)
	}
	w.Stop(names...)
	w.Local.Memory = bytes
	w.Restart(names...)
}

// fillLongest leaves rows that are longer than a statement may be. Only larger nodes import them.
func (w *workload) fillLongest(rows int) {
	defer w.resize(w.Local.Memory)
	w.resize(640 * mebibyte)
	for id := range rows {
		w.WriteFile(fmt.Sprint(id, ".csv"), fmt.Appendf(nil, "id,n,s,u\n%d,0,%x,\n", id, noise(15*mebibyte/2)))
	}
	w.do("IMPORT INTO t FROM '" + w.URL("*.csv") + "'")
}

// sortBesideImport has a job and statements want their shares at once.
func (w *workload) sortBesideImport() {
	w.fillShort(30_000)
	w.do("CREATE TABLE other (id INT PRIMARY KEY, n INT, s VARCHAR(200), u TEXT, UNIQUE KEY (s), KEY (n))")
	url, imported := w.shortRows(4_000_000), make(chan error, 1)
	go func() {
		_, err := w.dbs[0].ExecContext(w.ctx, "IMPORT INTO other FROM '"+url+"'")
		imported <- err
	}()
	for len(imported) == 0 {
		w.read(100, 30_000, "SELECT n, s, u FROM t ORDER BY n")
	}
	require.NoError(w, <-imported)
	require.Equal(w, 4_000_000, w.number("SELECT COUNT(*) FROM other"))
}

func (w *workload) fillLong(rows, mebibytes int) {
	piece := noise(mebibyte / 8)
	for id := range rows {
		// One value may be no longer than a statement.
		w.do("INSERT INTO t VALUES (?, ?, REPEAT(?, ?), REPEAT(?, ?))", id, id*7919%rows, piece, 4*mebibytes, piece, 4*mebibytes)
	}
}

// atOnce gives each client a connection. A client may be refused for lack of memory.
func (w *workload) atOnce(clients int, work func(client int, conn *sql.Conn) error) (succeeded int) {
	var all errgroup.Group
	before := w.refused.Load()
	for client := range clients {
		all.Go(func() error {
			conn, err := w.dbs[client%len(w.dbs)].Conn(w.ctx)
			if err != nil {
				return err
			}
			defer conn.Close()
			if err = work(client, conn); errors.Is(err, &mysql.MySQLError{Number: 1038}) {
				w.refused.Add(1)
				_, err = conn.ExecContext(w.ctx, "ROLLBACK")
			}
			return err
		})
	}
	require.NoError(w, all.Wait())
	return clients - int(w.refused.Load()-before)
}

// read runs a query whose first column counts up from 0, to rows.
func (w *workload) read(clients, rows int, query string) {
	w.atOnce(clients, func(_ int, conn *sql.Conn) error {
		found, err := conn.QueryContext(w.ctx, query)
		if err != nil {
			return err
		}
		defer found.Close()
		count := 0
		for n, s := 0, sql.RawBytes(nil); found.Next(); count++ {
			if err := found.Scan(&n, &s, &s); err != nil || n != count {
				return errors.Join(err, fmt.Errorf("row %d has %d", count, n))
			}
		}
		if found.Err() == nil {
			assert.Equal(w, rows, count)
		}
		return found.Err()
	})
}

func (w *workload) update(rows, mebibytes int) {
	w.fillLong(rows, mebibytes)
	updated := 0
	for range 2 {
		updated += w.atOnce(rows, func(id int, conn *sql.Conn) error {
			_, err := conn.ExecContext(w.ctx, "UPDATE t SET n = n + ? WHERE id = ?", rows, id)
			return err
		})
	}
	require.Equal(w, updated, w.number(fmt.Sprintf("SELECT SUM(n DIV %d) FROM t WHERE LENGTH(s) + LENGTH(u) = %d", rows, mebibytes*mebibyte)))
}

// commit has each client write so many rows of 100 KB in one transaction, and start again a few times if it is refused.
func (w *workload) commit(clients, rows int) {
	const tries = 3
	committed := 0
	for try := range tries {
		committed += w.atOnce(clients, func(client int, conn *sql.Conn) error {
			_, err := conn.ExecContext(w.ctx, "BEGIN")
			for row := 0; err == nil && row < rows; row++ {
				_, err = conn.ExecContext(w.ctx, "INSERT INTO t VALUES (?, 0, ?, NULL)", (try*clients+client)*rows+row, noise(100_000))
			}
			if err == nil {
				_, err = conn.ExecContext(w.ctx, "COMMIT")
			}
			return err
		})
	}
	require.Equal(w, committed*rows, w.number("SELECT COUNT(*) FROM t"))
}

func (w *workload) importFiles(files, rowsEach int) {
	for n := range files {
		dir := filepath.Join(w.Local.FileRoot, fmt.Sprint(n/1000))
		if n%1000 == 0 {
			require.NoError(w, os.Mkdir(dir, 0o700))
		}
		csv := []byte("id,n,s,u\n")
		for row := range rowsEach {
			csv = fmt.Appendf(csv, "%d,0,x,\n", n*rowsEach+row)
		}
		require.NoError(w, os.WriteFile(filepath.Join(dir, fmt.Sprint(n, ".csv")), csv, 0o600))
	}
	if _, err := w.dbs[0].ExecContext(w.ctx, "IMPORT INTO t FROM '"+w.URL("*/*.csv")+"'"); err != nil {
		require.ErrorContains(w, err, "--memory")
		w.refused.Add(1)
		files = 0
	}
	require.Equal(w, files*rowsEach, w.number("SELECT COUNT(*) FROM t"))
}

var cases = []struct {
	name      string
	mebibytes int
	run       func(*workload)
}{
	{"sorts", 256, func(w *workload) { w.fillShort(30_000); w.read(100, 30_000, "SELECT n, s, u FROM t ORDER BY n") }},
	{"groupings", 256, func(w *workload) {
		w.fillShort(30_000)
		w.read(100, 30_000, "SELECT n, MAX(s), MAX(u) FROM t GROUP BY n ORDER BY n")
	}},
	{"large-sort", 256, func(w *workload) { w.fillShort(2_000_000); w.read(1, 2_000_000, "SELECT n, s, u FROM t ORDER BY n") }},
	{"long-sort", 256, func(w *workload) { w.fillLong(150, 6); w.read(1, 150, "SELECT n, s, u FROM t ORDER BY n") }},
	{"long-scans", 256, func(w *workload) { w.fillLong(20, 6); w.read(10, 20, "SELECT id, s, u FROM t ORDER BY id") }},
	{"long-updates", 256, func(w *workload) { w.update(40, 6) }},
	{"longest-rows", 256, func(w *workload) { w.fillLongest(12); w.read(10, 12, "SELECT id, CRC32(s), u FROM t ORDER BY id") }},
	{"longest-rows-fit", 640, func(w *workload) { w.fillLongest(12); w.read(10, 12, "SELECT id, s, u FROM t ORDER BY id") }},
	{"beside-import", 256, (*workload).sortBesideImport},
	{"commits", 256, func(w *workload) { w.commit(10, 200) }},
	{"transactions", 256, func(w *workload) { w.commit(30, 400) }},
	{"long-values", 256, func(w *workload) {
		require.Equal(w, 1, w.number("SELECT REPEAT('x', 2000000000) IS NULL"))
		require.Equal(w, 1_000_000, w.number("SELECT LENGTH(SPACE(1000000))"))
	}},
	{"most-files", 200, func(w *workload) { w.importFiles(65_000, 8) }},
	{"too-many-files", 200, func(w *workload) { w.importFiles(500_000, 1) }},
}

func TestLongRowsStayWithinMemory(t *testing.T) {
	w := start(t, 256)
	w.fillLong(6, 6)
	w.read(12, 6, "SELECT n, s, u FROM t ORDER BY n")
	require.Zero(t, w.refused.Load())
	w.requirePeakBelow(256)
}

// One node is the coordinator, the worker and the ledger's store. Eight rows fill a file's sample.
func TestManyFilesStayWithinMemory(t *testing.T) {
	w := startWith(t, 200, 1, 4)
	w.importFiles(50_000, 8)
	require.Zero(t, w.refused.Load())
	w.requirePeakBelow(200)
}

func TestRowsTooLongForTheNodesAreRefusedAndCanBeDeleted(t *testing.T) {
	w := start(t, 256)
	w.fillLongest(3)
	w.read(10, 3, "SELECT id, s, u FROM t ORDER BY id")
	require.EqualValues(t, 10, w.refused.Load())
	_, err := w.dbs[0].ExecContext(w.ctx, "INSERT INTO t VALUES (9, 0, REPEAT('s', 4000000), REPEAT('u', 4000000))")
	require.ErrorContains(t, err, "--memory of 306MiB")
	require.Equal(t, 2, w.number("SELECT id FROM t ORDER BY id DESC"))

	w.dbs[0].SetMaxOpenConns(1)
	w.do("DELETE FROM t WHERE id < 2") // as a job
	require.Equal(t, 2, w.number("SELECT ROW_COUNT()"))
	require.Equal(t, 15*mebibyte, w.number("SELECT SUM(LENGTH(s)) FROM t"))
	w.requirePeakBelow(256)
}

// BenchmarkPeak reports the largest node's peak, and how many clients were refused. Run it with -benchtime 1x.
func BenchmarkPeak(b *testing.B) {
	for _, c := range cases {
		b.Run(c.name, func(b *testing.B) {
			w := start(b, c.mebibytes)
			c.run(w)
			b.ReportMetric(w.peak(), "MiB-peak")
			b.ReportMetric(float64(w.refused.Load()), "refused")
		})
	}
}
