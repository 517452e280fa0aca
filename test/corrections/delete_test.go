package corrections

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func (f *fixture) deleteJobs() (jobs []map[string]string) {
	return f.query(fmt.Sprintf("SHOW IMPORT JOBS WHERE kind = 'delete' AND database_name = '%s' ORDER BY job_id", f.database)).Records("")
}

func TestADeleteBecomesAJobOnlyIfItMust(t *testing.T) {
	t.Parallel()
	const rows = 400_000 // of five entries each
	f := fixtureOn(t, testcluster.Start(t, testcluster.Options{Hooks: true}), parcels+", KEY (note), KEY (note, night)")
	f.load("", night(1, 0, rows, "first"))
	f.load("", night(2, rows, rows+1000, "second"))
	require.EqualValues(t, 100, f.exec("DELETE FROM t WHERE id < 100"))
	require.Empty(t, f.deleteJobs())

	f.exec("CREATE TABLE u (id INT PRIMARY KEY)")
	require.ErrorContains(t, f.try("DELETE t, u FROM t LEFT JOIN u USING (id)"), "cannot run as a job either")
	before := f.storedBytes()
	require.EqualValues(t, rows-100, f.exec("DELETE FROM t WHERE night < ?", 2))
	require.Equal(t, "0 0 0 399900", counts(f.deleteJobs()[0]))
	f.holds(night(2, rows, rows+1000, "second")...)

	f.exec("SET GLOBAL version_retention_seconds = 1")
	require.Eventually(t, func() bool { return f.storedBytes() < before/20 }, time.Minute, 200*time.Millisecond)
	f.holds(night(2, rows, rows+1000, "second")...)
}

// storedBytes is the size of the stores' SSTs, without those of the Raft logs.
func (f *fixture) storedBytes() (total int64) {
	for node := 1; node <= 3; node++ {
		_ = filepath.WalkDir(filepath.Join(f.Node(node).DataDir, "store", "data"), func(path string, entry fs.DirEntry, _ error) error { // files come and go
			if entry == nil || filepath.Ext(path) != ".sst" {
				return nil
			} else if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
			return nil
		})
	}
	return total
}

// A job reads its condition apart from any statement, and must pick the very rows that the statement would.
func TestAJobDeletesWhatATransactionWould(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, testcluster.Start(t, testcluster.Options{Hooks: true, Shards: 3}), `id BIGINT PRIMARY KEY, n INT UNSIGNED, price DECIMAL(8,2), ratio DOUBLE, name VARCHAR(20), folded VARCHAR(20) COLLATE utf8mb4_0900_ai_ci,
		day DATE, seen TIMESTAMP NULL, state ENUM('new', 'held', 'gone'), doc JSON, KEY (name), KEY (seen), KEY (folded), KEY (ratio)`)
	f.db.SetMaxOpenConns(1)
	f.exec("SET time_zone = 'Europe/Oslo', @limit = 30, @name = 'it''s 3', @day = DATE('2026-01-10'), @half = 0.5")
	f.exec("CREATE TABLE origin LIKE t")
	f.exec(`INSERT INTO origin WITH RECURSIVE s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i < 99)
		SELECT i - 10, NULLIF(i % 7, 0), i / 4, i / 3e0, CONCAT('it''s ', i % 10), ELT(1 + i % 3, 'Äb', 'ab', 'a\\b'), DATE('2026-01-01') + INTERVAL i DAY,
			TIMESTAMP('2026-03-28 12:00:00') + INTERVAL i * 3 HOUR, 1 + i % 3, JSON_OBJECT('k', i % 4) FROM s`)
	conditions := []string{
		"id < 20", "id >= 20 AND id <= 30 AND id < 25", "20 > id", "id BETWEEN -5 AND 5", "id BETWEEN 5 AND -5", "id = 7", "id < 7.5", "id > '12'", "id <> 3",
		"id < 5 OR id > 80", "NOT id < 50", "id IN (1, 2, 300)", "id NOT IN (1, NULL)", "id < 9223372036854775808", "t.id % 3 = 0", "n - 0 > 3", "n IS NULL", "n <=> NULL", "n",
		"price > 10.125", "price * 3 < 20", "ratio < @half", "id < @limit", "name = @name", "name LIKE '%s _'", "name REGEXP '[1-3]$'", "folded = 'AB'", `folded = 'a\\b'`,
		"BINARY folded = 'ab'", "day < @day", "day < '2026-02-01' - INTERVAL 1 WEEK", "MONTH(day) = 2", "day < NOW() - INTERVAL 100 YEAR", "day < CURDATE()",
		"seen < '2026-03-30 02:00:00'", "HOUR(seen) = 12", "UNIX_TIMESTAMP(seen) % 7 = 0", "state = 'held'", "state > 1", "doc->>'$.k' = '1'", "doc->'$.k' > 1",
		"CASE WHEN n > 3 THEN 1 ELSE 0 END", "CAST(ratio AS SIGNED) = 2", "(id, n) < (10, 2)", "(n > 3) IS FALSE", "(n > 3) IS NOT TRUE", "SUBSTRING(name, -1) IN ('1', '2')",
		"(b'1')", "IF(n > 3, b'1', b'0')", "doc->'$.k'", "TIME(seen)", "id < @'limit'",
	}
	run := func(statement string) (left []string) {
		f.exec("DELETE FROM t LIMIT 1000")
		f.exec("INSERT INTO t SELECT * FROM origin")
		return append([]string{fmt.Sprint(f.exec(statement))}, f.lines("SELECT id FROM t ORDER BY id")...)
	}
	statements := []string{"DELETE FROM t", "DELETE x FROM t AS x WHERE x.id < 4", "EXECUTE prepared USING @limit, @name"}
	f.exec("PREPARE prepared FROM 'DELETE FROM t WHERE id < ? + 1 AND name <> ?'")
	for _, condition := range conditions {
		statements = append(statements, "DELETE FROM t WHERE "+condition)
	}
	var want [][]string
	for _, statement := range statements {
		want = append(want, run(statement))
	}
	defer f.Hook("delete-as-job").Release()
	for i, statement := range statements {
		require.Equal(t, want[i], run(statement), statement)
	}
	require.Len(t, f.deleteJobs(), len(statements))
	f.check()
}
