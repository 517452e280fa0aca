//go:build linux

package memory

import (
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// numbered fills a format with each number below n.
func numbered(n int, format string) (all []string) {
	for i := range n {
		all = append(all, fmt.Sprintf(format, i))
	}
	return all
}

func listOf(n int, format string) string { return strings.Join(numbered(n, format), ",") }

func TestLongValuesAreCounted(t *testing.T) {
	const long = "REPEAT('x', 4000000 + %[1]d)"
	for name, statements := range map[string][]string{
		"variables":   numbered(120, "SET @v%[1]d = "+long),
		"INTO":        numbered(120, "SELECT "+long+" INTO @v%[1]d"),
		"one SET":     {"SET " + listOf(120, "@v%[1]d = "+long)},
		"UPDATE":      {"BEGIN", "UPDATE t SET s = '" + strings.Repeat("x", 1_000_000) + "'"},
		"VALUES":      {"INSERT INTO t VALUES " + listOf(120, "(1000 + %[1]d, 0, "+long+", NULL)")},
		"a list":      {"SELECT " + listOf(120, long)},
		"arguments":   {"SET @v = REPEAT('x', 4000000)", "SELECT GREATEST(" + listOf(120, "UPPER(SUBSTR(@v, 1 + %d))") + ")"},
		"sorted keys": {"SELECT id FROM t ORDER BY " + listOf(120, "REPEAT(id %% 2, 4000000 + %d)")},
		"savepoints":  append([]string{"BEGIN"}, strings.Split(strings.Join(numbered(400, "UPDATE t SET s = REPEAT('x', 1000000 + %[1]d) WHERE id = 1;SAVEPOINT s%[1]d"), ";"), ";")...),
	} {
		t.Run(name, func(t *testing.T) {
			w := startWith(t, 256, 1, 1)
			w.fillNumbers(1000)
			w.dbs[0].SetMaxOpenConns(1)
			var err error
			for i := 0; err == nil && i < len(statements); i++ {
				_, err = w.dbs[0].ExecContext(w.ctx, statements[i])
			}
			w.requirePeakBelow(256)
			require.EqualValues(t, 1038, testcluster.ErrorCode(err), err)
		})
	}
}

func TestLongValuesAreCountedOnlyWhileTheyAreKept(t *testing.T) {
	const long = "REPEAT('x', 1000000 + %[1]d)"
	w := startWith(t, 256, 1, 1)
	w.dbs[0].SetMaxOpenConns(1)
	w.do("INSERT INTO t VALUES " + listOf(100, "(%[1]d, 0, LEFT("+long+", 1), NULL)"))
	w.do("SELECT " + listOf(100, "LENGTH(UPPER("+long+"))"))
	require.Equal(t, 100, w.number("SELECT COUNT(REPEAT(s, 1000000 + id)) FROM t"))
	w.do("BEGIN")
	w.do("SAVEPOINT early")
	for _, value := range numbered(100, long) {
		w.do("SET @v = " + value)
		w.do("SAVEPOINT again")
		w.do("UPDATE t SET s = @v WHERE id = 1")
	}
	w.do("COMMIT")
	w.dbs[0].SetMaxIdleConns(0) // each statement has a session of its own
	for range 10 {
		w.do("SET " + listOf(10, "@v%[1]d = "+long))
	}
}

func TestNoQueryIsTurnedAwayBehindASlowOne(t *testing.T) {
	t.Parallel()
	w := startWith(t, 256, 1, 4)
	w.fillShort(100_000)
	slow, large := make(chan error, 1), make(chan error, 1)
	inTransaction := func(query string) error {
		tx, err := w.dbs[0].BeginTx(w.ctx, nil)
		if err != nil {
			return err
		}
		_, err = tx.ExecContext(w.ctx, query)
		return errors.Join(err, tx.Rollback())
	}
	const numbered = " FROM (SELECT s, ROW_NUMBER() OVER (ORDER BY s) r FROM t) x"
	go func() {
		slow <- inTransaction("SELECT MAX(IF(r = 5, GET_LOCK('asleep', 0) + SLEEP(20), 0))" + numbered)
	}()
	for len(slow) == 0 && w.number("SELECT IS_FREE_LOCK('asleep')") == 1 {
		time.Sleep(50 * time.Millisecond)
	}
	go func() { large <- inTransaction("SELECT MAX(r)" + numbered) }()
	require.NoError(t, inTransaction("SELECT * FROM t WHERE id < 1000 ORDER BY n"))
	require.NoError(t, <-large)
	require.NoError(t, <-slow)
}

func TestLongStatementsWaitBeforeTheyAreRead(t *testing.T) {
	w := startWith(t, 256, 1, 1)
	long := strings.Repeat("x", 5_000_000)
	query := "SELECT LENGTH('" + long + "')"
	w.atOnce(100, func(client int, conn *sql.Conn) (err error) {
		var length int
		if client%2 == 0 {
			err = conn.QueryRowContext(w.ctx, query).Scan(&length)
		} else {
			err = conn.QueryRowContext(w.ctx, "SELECT LENGTH(?)", long).Scan(&length)
		}
		assert.Equal(t, len(long), length, err)
		return err
	})
	w.requirePeakBelow(256)
}

func TestAStatementOfTooManyValuesIsRefusedUnparsed(t *testing.T) {
	w := startWith(t, 256, 1, 1)
	for _, statement := range []string{"INSERT INTO t VALUES " + listOf(300_000, "(%d,1,1,1)"), "SELECT * FROM t WHERE id IN (" + listOf(700_000, "%d") + ")"} {
		_, err := w.dbs[0].ExecContext(w.ctx, statement)
		w.requirePeakBelow(256)
		require.EqualValues(t, 1038, testcluster.ErrorCode(err), err)
	}
}

// Every node finds every group, and the many sums make few rows enough.
func TestTheNodesGroupsAreMergedAFewAtATime(t *testing.T) {
	const nodes, groups, rowsEach = 30, 2000, 100
	w := startWith(t, 256, nodes, 2*nodes)
	csv := []byte("id,n,s,u\n")
	for id := range groups * rowsEach {
		csv = fmt.Appendf(csv, "%d,%d,,\n", id, id%groups)
	}
	w.do("IMPORT INTO t FROM '" + w.WriteFile("groups.csv", csv) + "'")
	query := "SELECT COUNT(*) FROM (SELECT " + listOf(40, "SUM(n + %[1]d) s%[1]d") + " FROM t GROUP BY n) g WHERE s39 - s0 = " + fmt.Sprint(39*rowsEach)
	for range 3 {
		require.Equal(t, groups, w.number(query))
	}
	w.requirePeakBelow(256)
}

func TestAQueryOfALongDocumentStaysWithinMemory(t *testing.T) {
	w := startWith(t, 256, 1, 1)
	w.do("CREATE TABLE j (id INT PRIMARY KEY, n INT, v JSON, text LONGTEXT)")
	objects := func(n int) string { return "[" + strings.Repeat(`{"": 0}, `, n) + "0]" }
	long := objects(350_000)
	w.do("IMPORT INTO j FROM '" + w.WriteFile("j.jsonl", fmt.Appendf(nil, `{"id": 1, "v": %s}
{"id": 2, "text": %q}
{"id": 3, "v": %s}
`, long, long, objects(80_000))) + "'")

	for _, looks := range []string{
		"X->'$[0]'", "X->>'$[0]'", "JSON_LENGTH(X)", "JSON_DEPTH(X)", "JSON_TYPE(X)", "JSON_KEYS(X, '$[0]')", "JSON_VALUE(X, '$[0].\"\"')", "JSON_CONTAINS(X, '0')",
		"JSON_CONTAINS_PATH(X, 'one', '$[0]')", "JSON_OVERLAPS(X, '0')", "JSON_SEARCH(X, 'one', 'a')", "JSON_SET(X, '$[0]', 1)", "JSON_REMOVE(X, '$[0]')",
		"JSON_MERGE_PATCH(X, '{}')", "JSON_PRETTY(X)", "CAST(X AS JSON) = JSON_ARRAY()", "JSON_ARRAY(CAST(X AS JSON))",
		"(SELECT COUNT(*) FROM JSON_TABLE(X, '$[*]' COLUMNS (n FOR ORDINALITY)) each_one)",
	} {
		for column, id := range map[string]int{"v": 1, "text": 2} {
			e := strings.ReplaceAll(looks, "X", column)
			for _, query := range []string{"SELECT %s FROM j WHERE id = %d", "SELECT COUNT(*) FROM j WHERE (%s) IS NULL AND id = %d"} {
				_, err := w.dbs[0].ExecContext(w.ctx, fmt.Sprintf(query, e, id))
				assert.ErrorContains(t, err, "Error 1038", fmt.Sprintf(query, e, id))
			}
		}
	}
	w.do("CREATE TABLE checked (v JSON, CHECK (JSON_LENGTH(v) > 0))")
	for _, write := range []string{
		"UPDATE j SET v = text, n = JSON_LENGTH(v) WHERE id = 2", "INSERT INTO j (id) VALUES (1) ON DUPLICATE KEY UPDATE n = JSON_LENGTH(v)",
		"INSERT INTO checked SELECT text FROM j WHERE id = 2",
	} {
		_, err := w.dbs[0].ExecContext(w.ctx, write)
		assert.ErrorContains(t, err, "Error 1038", write)
	}
	for _, job := range []string{"IMPORT INTO checked FROM TABLE j WITH ignore_unknown_columns", "IMPORT INTO j FROM TABLE j WITH replace_where = 'JSON_LENGTH(v) > 0'"} {
		_, err := w.dbs[0].ExecContext(w.ctx, job)
		assert.ErrorContains(t, err, "too many values to look into", job)
	}
	require.Equal(t, 1, w.number("SELECT JSON_VALID(text) FROM j WHERE id = 2"))
	w.do("UPDATE j SET v = text WHERE id = 2")

	var group sync.WaitGroup
	for range 12 {
		group.Go(func() {
			var length int
			assert.NoError(t, w.dbs[0].QueryRowContext(w.ctx, "SELECT JSON_LENGTH(v) FROM j WHERE id = 3").Scan(&length))
			assert.Equal(t, 80_001, length)
		})
	}
	group.Wait()
	w.do("DELETE FROM j WHERE id = 1")
	require.Equal(t, 2, w.number("SELECT COUNT(*) FROM j"))
	w.requirePeakBelow(256)
}

func TestADocumentThatIsTooLongToParseStillPassesThrough(t *testing.T) {
	w := startWith(t, 256, 1, 1)
	w.do("CREATE TABLE j (id INT PRIMARY KEY, paid INT, v JSON)")
	long := "[" + strings.Repeat(`{"a": 0}, `, 150_000) + "0]"
	w.do("INSERT INTO j VALUES (1, 0, '" + long + "'), (2, 0, '{}')")

	w.do("UPDATE j SET paid = 1")
	w.do("INSERT INTO j (id) VALUES (1) ON DUPLICATE KEY UPDATE paid = paid + 1")
	for _, query := range []string{"SELECT * FROM j WHERE paid = 2", "SELECT id, paid, j.v doc FROM j ORDER BY paid DESC LIMIT 1"} {
		var id, paid int
		var doc string
		require.NoError(t, w.dbs[0].QueryRowContext(w.ctx, query).Scan(&id, &paid, &doc), query)
		require.True(t, id == 1 && paid == 2 && doc == long, query)
	}
	for _, looks := range []string{
		"SELECT DISTINCT * FROM j", "SELECT v doc FROM j ORDER BY doc", "SELECT * FROM j ORDER BY 3", "SELECT * FROM j WHERE JSON_LENGTH(V) > 0",
		"SELECT 1 FROM j a JOIN j b USING (v)", "SELECT v FROM j UNION SELECT v FROM j", "SELECT JSON_LENGTH(d) FROM (SELECT * FROM j) x (i, p, d)",
		"UPDATE j SET paid = JSON_LENGTH(v)", "INSERT INTO j (id) VALUES (1) ON DUPLICATE KEY UPDATE v = JSON_SET(v, '$[0]', 1)",
	} {
		_, err := w.dbs[0].ExecContext(w.ctx, looks)
		assert.ErrorContains(t, err, "Error 1038", looks)
	}
	w.do("UPDATE j SET v = '[1]' WHERE id = 1")
	require.Equal(t, 1, w.number("SELECT JSON_LENGTH(v) FROM j WHERE id = 1"))
	w.requirePeakBelow(256)
}

func TestAnUpsertOverwritesADocumentThatIsTooLongToParse(t *testing.T) {
	w := startWith(t, 256, 1, 1)
	w.do("CREATE TABLE j (id INT PRIMARY KEY, paid INT, v JSON, twin JSON)")
	long := "[" + strings.Repeat(`{"a": 0}, `, 150_000) + "0]"
	other := strings.Replace(long, "0", "1", 1)
	for _, write := range []struct {
		statement, stored string
		affected          int64
	}{
		{"INSERT INTO j (id, v) VALUES (1, '[]') ON DUPLICATE KEY UPDATE v = VALUES(v)", "[]", 2},
		{"INSERT INTO j (id) VALUES (1) ON DUPLICATE KEY UPDATE v = '[4]'", "[4]", 2},
		{"INSERT INTO j (id, v) SELECT 1, '[5]' ON DUPLICATE KEY UPDATE v = VALUES(v)", "[5]", 2},
		{"INSERT INTO j (id, v) VALUES (1, 'OTHER') ON DUPLICATE KEY UPDATE v = VALUES(v)", other, 2},
		{"INSERT INTO j (id, v) VALUES (1, 'OTHER') AS n (a, b) ON DUPLICATE KEY UPDATE twin = v, v = b", other, 2},
		{"INSERT INTO j (id) VALUES (1) ON DUPLICATE KEY UPDATE v = 'OTHER'", other, 2},
		{"INSERT INTO j (id, v) VALUES (1, 'LONG') ON DUPLICATE KEY UPDATE v = VALUES(v)", long, 0},
		{"UPDATE j SET v = 'OTHER'", other, 1},
	} {
		w.do("REPLACE INTO j (id, v) VALUES (1, '" + long + "')")
		result, err := w.dbs[0].ExecContext(w.ctx, strings.NewReplacer("LONG", long, "OTHER", other).Replace(write.statement))
		if assert.NoError(t, err, write.statement) {
			var stored string
			require.NoError(t, w.dbs[0].QueryRowContext(w.ctx, "SELECT v FROM j").Scan(&stored))
			affected, _ := result.RowsAffected()
			assert.True(t, stored == write.stored && affected == write.affected, write.statement)
		}
	}
	for _, looks := range []string{
		"INSERT INTO j (id, v) VALUES (2, '[]'), (2, 'LONG') AS n (a, b) ON DUPLICATE KEY UPDATE paid = JSON_LENGTH(b)",
		"INSERT INTO j (id) VALUES (1) ON DUPLICATE KEY UPDATE twin = v, paid = JSON_LENGTH(twin)",
		"INSERT INTO j (id) VALUES (1) ON DUPLICATE KEY UPDATE twin = 'LONG', paid = JSON_LENGTH(twin)",
		"INSERT INTO j (id) VALUES (1) ON DUPLICATE KEY UPDATE paid = (SELECT JSON_LENGTH(v))",
		"UPDATE j SET twin = 'LONG', paid = JSON_LENGTH(twin)",
	} {
		_, err := w.dbs[0].ExecContext(w.ctx, strings.Replace(looks, "LONG", long, 1))
		assert.ErrorContains(t, err, "Error 1038", looks)
	}
	w.requirePeakBelow(256)
}

func TestADocumentThatCouldJustBeParsedPassesThroughToo(t *testing.T) {
	w := startWith(t, 256, 1, 1)
	w.do("CREATE TABLE j (id INT PRIMARY KEY, paid INT, v JSON)")
	for _, numbers := range []int{250_000, 500_000, 750_000, 900_000} {
		long := "[" + strings.Repeat("1, ", numbers) + "1]"
		w.do("REPLACE INTO j VALUES (1, 0, '" + long + "')")
		w.do("UPDATE j SET paid = 1")
		var doc string
		require.NoError(t, w.dbs[0].QueryRowContext(w.ctx, "SELECT v FROM j WHERE paid = 1").Scan(&doc), numbers)
		require.True(t, doc == long, numbers)
	}
}

func TestALongDocumentIsCopiedByInsertSelect(t *testing.T) {
	w := startWith(t, 256, 1, 1)
	w.do("CREATE TABLE j (id INT PRIMARY KEY, v JSON)")
	w.do("CREATE TABLE k (id INT PRIMARY KEY, v JSON, s LONGTEXT)")
	for id, numbers := range []int{625_000, 1_200_000} {
		long := "[" + strings.Repeat("1, ", numbers) + "1]"
		w.do("REPLACE INTO j VALUES (1, '" + long + "')")
		w.do("REPLACE INTO j SELECT 2, v FROM j WHERE id = 1")
		w.do(fmt.Sprintf("INSERT INTO k SELECT %d, v, NULL FROM j WHERE id = 2 ORDER BY id", id))
		var doc string
		require.NoError(t, w.dbs[0].QueryRowContext(w.ctx, fmt.Sprint("SELECT v FROM k WHERE id = ", id)).Scan(&doc), numbers)
		require.True(t, doc == long, numbers)
	}
	_, err := w.dbs[0].ExecContext(w.ctx, "INSERT INTO k (id, s) SELECT 9, v FROM j WHERE id = 1")
	require.ErrorContains(t, err, "1038", "to make text of it is to parse it")
	w.requirePeakBelow(256)
}

func TestARowWithSuchADocumentAndNoKeyCanBeWritten(t *testing.T) {
	w := startWith(t, 256, 1, 1)
	w.do("CREATE TABLE j (id INT, paid INT, v JSON)")
	for id, last := range []string{"0", "0", "1"} {
		w.do(fmt.Sprintf("INSERT INTO j VALUES (%d, 0, '[%s%s]')", id/2, strings.Repeat(`{"a": 0}, `, 150_000), last))
	}
	w.do("UPDATE j SET paid = paid + 1")
	require.Equal(t, 3, w.number("SELECT COUNT(*) FROM j WHERE paid = 1"))
	w.do("UPDATE j SET v = '[1]' ORDER BY id DESC LIMIT 1")
	w.do("DELETE FROM j WHERE id = 0")
	require.Equal(t, 1, w.number("SELECT SUM(JSON_LENGTH(v)) FROM j"))
}
