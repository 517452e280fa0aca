package rewrite

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
)

// withGenerated makes 3,000 parcels that are older than their generated columns, and 1,000 that store them.
func withGenerated(t *testing.T) *world {
	w := newWorld(t)
	w.createParcels(3000)
	w.addGenerated()
	return w
}

func (w *world) addGenerated() {
	w.exec(`ALTER TABLE t ADD cents INT AS (amount * 100) STORED NOT NULL FIRST, ADD number INT AS (SUBSTRING(code, 2)),
		ADD total BIGINT AS (cents * number), ADD KEY by_total (total), ADD UNIQUE any_case ((UPPER(code)))`)
	w.exec(w.parcels("second", 3001, 4000))
}

// wantGenerated compares a table's generated columns with their expressions.
func (w *world) wantGenerated(table string, rows int) {
	w.t.Helper()
	w.want("SELECT COUNT(*) FROM "+table+" WHERE cents = amount * 100 AND CONCAT('c', number) = code AND total = cents * number",
		fmt.Sprint(rows))
	w.want("SELECT COUNT(*) FROM "+table+" FORCE INDEX (by_total) WHERE total > 0", fmt.Sprint(rows))
	w.refuse("INSERT INTO "+table+" (code, amount) VALUES ('C2999', 1)", "Duplicate entry 'C2999'")
	require.Equal(w.t, "OK", w.record("CHECK TABLE " + table)["Msg_text"])
}

func TestQueriesWorkOutGeneratedColumnsForOlderRows(t *testing.T) {
	w := withGenerated(t)
	w.wantGenerated("t", 4000)
	w.want("SELECT COUNT(*), MIN(id), MAX(id) FROM t WHERE number BETWEEN 2991 AND 3010", "20 2991 3010")
	w.want("SELECT SUM(number), SUM(total), MAX(cents) FROM t", "8002000 1000250000 125")
	w.want("SELECT number FROM t WHERE id <= 3001 ORDER BY number DESC LIMIT 2", "3001", "3000")
	w.want("SELECT number % 2, COUNT(*) FROM t GROUP BY 1 ORDER BY 1", "0 2000", "1 2000")
}

func TestImportsComputeGeneratedColumnsWhateverTheirFilesSay(t *testing.T) {
	w := withGenerated(t)
	w.exec(w.load("named", "id,code,cents,amount", "5001,c5001,nonsense,2"))
	w.exec(w.load("bare", "5002,c5002,3") + " WITH header = false")
	w.exec(w.load("again", "id,code,amount", "7,c7,4") + " WITH on_duplicate = 'replace'")
	w.want("SELECT cents FROM t WHERE id IN (7, 5001, 5002) ORDER BY id", "400", "200", "300")

	bad := w.load("bad", "id,code,amount", "5003,c5003,1", "5004,cx,1")
	w.refuse(bad, "bad.csv", "generated column 'number'")
	require.Equal(t, "1", w.record(bad + " WITH max_bad_rows = 1")["skipped_rows"])
	other := w.load("other", "id,code,amount", "5005,c5005,1")
	w.refuse(strings.Replace(other, "FROM", "SET cents = 1 FROM", 1), "3105")
	w.refuse(other+" WHERE cents > 0", "write out its expression")
	w.exec(strings.Replace(other, "FROM", "SET amount = amount * 2 FROM", 1))
	w.wantGenerated("t", 4004)
}

func TestJobsKeepGeneratedColumnsRight(t *testing.T) {
	w := withGenerated(t)
	defer w.Hook("delete-as-job").Release()
	defer w.Hook("write-as-job").Release()
	w.exec("UPDATE t SET amount = number WHERE total % 2 = 0", "DELETE FROM t WHERE number % 10 = 3")
	w.wantGenerated("t", 3600)
	jobs := w.query("SHOW IMPORT JOBS").Records("")
	update, deletion := jobs[len(jobs)-2], jobs[len(jobs)-1]
	require.Equal(t, "update delete", update["kind"]+" "+deletion["kind"])
	w.exec("UNDO IMPORT JOB " + deletion["job_id"])
	w.wantGenerated("t", 4000)

	w.exec("CREATE TABLE copied LIKE t", "IMPORT INTO copied FROM TABLE t")
	w.wantGenerated("copied", 4000)
	w.exec("CREATE TABLE selected LIKE t", "INSERT INTO selected (code, amount) SELECT code, cents FROM t")
	w.wantGenerated("selected", 4000)
	w.exec("ALTER TABLE t MODIFY amount DECIMAL(10,1) NOT NULL")
	w.wantGenerated("t", 4000)
	w.exec("ALTER TABLE t MODIFY code VARCHAR(20) COLLATE utf8mb4_0900_ai_ci")
	w.wantGenerated("t", 4000)
}

func TestAWiderColumnThatChangesACheckHasItsRowsJudgedAgain(t *testing.T) {
	w := newWorld(t)
	w.exec("CREATE TABLE t (f FLOAT, n SMALLINT, m INT CHECK (m + 1 > 0), CHECK (LENGTH(CONCAT(COALESCE(f, n))) < 5))",
		"INSERT INTO t VALUES (2.3, 1, 1)", "ALTER TABLE t MODIFY m BIGINT, ALGORITHM = INSTANT")
	w.refuse("ALTER TABLE t MODIFY n INT", "3819")
	w.exec("UPDATE t SET f = 2.5", "ALTER TABLE t MODIFY n INT")
}

func TestGeneratedColumnsComeThroughBackupsAndExports(t *testing.T) {
	w := newWorld(t)
	folder := "file://" + filepath.Join(w.Local.FileRoot, w.database)
	backUp := "BACKUP TABLE t TO '" + folder + "/backup'"
	w.createParcels(3000)
	w.exec(backUp)
	w.addGenerated()
	w.exec(backUp, "RESTORE TABLE t AS restored FROM '"+folder+"/backup'")
	w.wantGenerated("restored", 4000)

	w.exec("EXPORT INTO '"+folder+"/export/' FROM TABLE t", "CREATE TABLE imported LIKE t", "IMPORT INTO imported FROM '"+folder+"/export/*.csv'")
	w.wantGenerated("imported", 4000)
}

func TestLoadDataComputesGeneratedColumns(t *testing.T) {
	w := withGenerated(t)
	load := func(line string) string {
		mysql.RegisterReaderHandler("generated", func() io.Reader { return strings.NewReader(line) })
		return "LOAD DATA LOCAL INFILE 'Reader::generated' INTO TABLE t FIELDS TERMINATED BY ','"
	}
	w.exec(load("5001,c5001,2\n"))
	tx, err := w.db.Begin()
	require.NoError(t, err)
	_, err = tx.Exec(load("5002,c5002,3,9\n") + " (id, code, amount, cents)")
	require.NoError(t, err)
	require.NoError(t, tx.Commit())
	w.wantGenerated("t", 4002)
}

func TestARewriteGivesAGeneratedKeyItsNewValues(t *testing.T) {
	w := newWorld(t)
	w.exec("CREATE TABLE t (a INT, k INT AS (a + 1) STORED PRIMARY KEY)", "INSERT INTO t (a) VALUES (1), (2), (3)")
	w.exec("ALTER TABLE t MODIFY k INT AS (a * 100) STORED")
	w.want("SELECT a FROM t WHERE k IN (100, 300) ORDER BY k", "1", "3")
	w.refuse("ALTER TABLE t MODIFY k INT AS (a DIV 2) STORED", "Duplicate entry '1'")
	w.check()
}

func TestJobsFromQueriesKeepGeneratedColumnsRight(t *testing.T) {
	w := withGenerated(t)
	defer w.Hook("divert-writes").Release()
	w.exec("UPDATE t JOIN t other ON other.id = t.id + 1 SET t.amount = other.number",
		"DELETE t FROM t JOIN t other ON other.id = t.id + 3900",
		"INSERT INTO t (code, amount) SELECT CONCAT('c', MAX(number) + 5000), 2 FROM t GROUP BY id % 10")
	w.wantGenerated("t", 3910)
}
