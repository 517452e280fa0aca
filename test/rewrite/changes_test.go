package rewrite

import (
	"database/sql"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// Each change runs on a quiet table, and again with all rows deleted, replaced and inserted after the copy.
func TestEveryKindOfChange(t *testing.T) {
	for _, c := range []struct{ columns, rows, change, want string }{
		{"k INT PRIMARY KEY, v DECIMAL(6,2), KEY (v)", "(1, 1.25), (2, NULL), (3, -0.05)", "MODIFY v DECIMAL(8,4)",
			"1 1.2500|2 NULL|3 -0.0500"},
		{"k INT PRIMARY KEY, v DECIMAL(6,2) UNIQUE", "(1, 1.25), (2, NULL), (3, -0.05), (4, -0.04)", "MODIFY v DECIMAL(3,1)",
			"1 1.3|2 NULL|3 -0.1|4 0.0"},
		{"k INT PRIMARY KEY, v DECIMAL(18,0)", "(1, 999999999999999999), (2, -5)", "MODIFY v DECIMAL(40,10)",
			"1 999999999999999999.0000000000|2 -5.0000000000"},
		{"k INT PRIMARY KEY, v VARCHAR(9), KEY (v)", "(10, '7'), (9, '-3')", "MODIFY k VARCHAR(5), CHANGE v n SMALLINT",
			"10 7|9 -3"},
		{"k BIGINT PRIMARY KEY, v DATETIME(3)", "(1, '2027-01-05 10:00:00.6')", "MODIFY k TINYINT UNSIGNED, MODIFY v DATETIME",
			"1 2027-01-05 10:00:01"},
		{"k INT PRIMARY KEY, v ENUM('a', 'b', 'c')", "(1, 'a'), (2, 'c')", "MODIFY v ENUM('c', 'a')", "1 a|2 c"},
		{"k INT PRIMARY KEY, v FLOAT", "(1, 0.1)", "MODIFY v VARCHAR(40)", "1 0.1"},
		{"k INT PRIMARY KEY, v DECIMAL(3,1)", "(1, 2.0)", "MODIFY v ENUM('a', 'b')", "1 b"},
		{"k INT PRIMARY KEY, v TEXT", `(1, '{"a":1}')`, "MODIFY v JSON", `1 {"a": 1}`},
		{"k VARCHAR(5) PRIMARY KEY, v INT UNIQUE", "('a', 1), ('B', 2), ('c', NULL)",
			"CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_0900_ai_ci", "a 1|B 2|c NULL"},
		{"k VARCHAR(5) COLLATE utf8mb4_0900_ai_ci PRIMARY KEY, v INT", "('a', 1), ('B', 2)",
			"MODIFY k VARCHAR(5) COLLATE utf8mb4_bin", "B 2|a 1"},
		{"k INT PRIMARY KEY, v INT, KEY (v)", "(1, 5), (2, 5)", "DROP PRIMARY KEY, ADD PRIMARY KEY (v, k)", "1 5|2 5"},
		{"k INT PRIMARY KEY, v INT, KEY (v)", "(1, 5), (2, 5)", "DROP PRIMARY KEY", "1 5|2 5"},
		{"k INT, v INT, KEY (v)", "(1, 5), (2, 5)", "ADD PRIMARY KEY (k)", "1 5|2 5"},
		{"k INT, v INT", "(1, 5), (2, 5)", "MODIFY k BIGINT AUTO_INCREMENT PRIMARY KEY", "1 5|2 5"},
		{"k INT, v INT, KEY (v)", "(1, 5), (1, 5)", "MODIFY v CHAR(3)", "1 5|1 5"},
		{"o INT, k INT, v INT, PRIMARY KEY (o, k)", "(7, 1, 5), (7, 2, 5)", "DROP COLUMN o", "1 5|2 5"},
		{"o INT PRIMARY KEY, k INT", "(7, 1), (8, 1)", "DROP COLUMN o, ADD v INT DEFAULT 5", "1 5|1 5"},
		{"k INT PRIMARY KEY, v INT", "(1, 5)", "MODIFY v DOUBLE NOT NULL, ADD w CHAR(2) DEFAULT 'x' AFTER k, ADD UNIQUE (w, v)",
			"1 x 5"},
		{"k INT PRIMARY KEY, v INT", "(0, 5), (1, 6)", "MODIFY k INT AUTO_INCREMENT", "0 5|1 6"},
		{"k INT PRIMARY KEY, v INT", "(1, 5)", "ENGINE = InnoDB, FORCE", "1 5"},
	} {
		t.Run(c.change, func(t *testing.T) {
			w := newWorld(t)
			insert := "INSERT INTO t VALUES " + c.rows
			for _, busy := range []bool{false, true} {
				w.exec("DROP TABLE IF EXISTS t", "CREATE TABLE t ("+c.columns+")", insert)
				finish := w.hold("after-rewrite-copy", "ALTER TABLE t "+c.change)
				if busy {
					w.exec("DELETE FROM t WHERE k IS NOT NULL", insert)
				}
				require.NoError(t, finish())
				w.want("SELECT * FROM t ORDER BY k", strings.Split(c.want, "|")...)
				w.check()
			}
		})
	}
}

// The bad row is either there from the start, or is written once the rows have been copied.
func TestARowThatDoesNotFitFailsTheJobAndChangesNothing(t *testing.T) {
	for _, c := range []struct {
		row, change string
		texts       []string
	}{
		{"('z', 'many', 2)", "MODIFY n INT", []string{"Error 1366", "column n", "many", "primary key 'z'"}},
		{"('z', '300', 2)", "MODIFY n TINYINT", []string{"Error 1264", "out of range", "primary key 'z'"}},
		{"('z', '12345', 2)", "MODIFY n VARCHAR(3)", []string{"Error 1265", "too long", "primary key 'z'"}},
		{"('z', '12345', 2)", "MODIFY n CHAR(3)", []string{"Error 1406", "too long", "primary key 'z'"}},
		{"('z', NULL, 2)", "MODIFY n INT NOT NULL", []string{"Error 1265", "NULL", "primary key 'z'"}},
		{"('z', '2', 1.5)", "MODIFY d ENUM('a', 'b')", []string{"Error 1265", "1.50 is not one", "primary key 'z'"}},
		{"('z', NULL, 2)", "DROP PRIMARY KEY, ADD PRIMARY KEY (n)", []string{"Error 1138", "NULL", "primary key 'z'"}},
		{"('z', '50', 2)", "MODIFY n INT, ADD CHECK (n < 10)", []string{"Error 3819", "t_chk_1", "primary key 'z'"}},
		{"('A', '2', 2)", "MODIFY k VARCHAR(5) COLLATE utf8mb4_0900_ai_ci", []string{"1062", "t.PRIMARY", "primary key", "'A'"}},
		{"('z', '2', 1.04)", "MODIFY d DECIMAL(4,1)", []string{"1062", "'1.0' for key 't.d'", "'a'", "'z'"}},
	} {
		t.Run(c.change, func(t *testing.T) {
			w := newWorld(t)
			for _, hook := range []string{"after-claim", "after-rewrite-copy"} {
				w.exec("DROP TABLE IF EXISTS t", "CREATE TABLE t (k VARCHAR(5) PRIMARY KEY, n VARCHAR(9), d DECIMAL(5,2) UNIQUE)",
					"INSERT INTO t VALUES ('a', '1', 1)")
				finish := w.hold(hook, "ALTER TABLE t "+c.change)
				w.exec("INSERT INTO t VALUES " + c.row)
				definition, rows := w.lines("SHOW CREATE TABLE t"), w.lines("SELECT * FROM t ORDER BY k")
				err := finish()
				for _, text := range c.texts {
					require.ErrorContains(t, err, text)
				}
				t.Log(err)
				require.NotEmpty(t, w.lines("SHOW IMPORT ERRORS "+w.lastRewrite()["job_id"]))
				w.want("SHOW CREATE TABLE t", definition...)
				w.want("SELECT * FROM t ORDER BY k", rows...)
				w.exec("DELETE FROM t WHERE k <> 'a'", "ALTER TABLE t "+c.change)
			}
		})
	}
}

func TestEachRowGetsAValueOfItsOwn(t *testing.T) {
	long := "VARCHAR(80) COLLATE utf8mb4_0900_ai_ci PRIMARY KEY"
	for _, c := range []struct{ key, change string }{
		{"TEXT", "ADD id INT AUTO_INCREMENT PRIMARY KEY FIRST"},
		{long, "DROP PRIMARY KEY, ADD id BIGINT AUTO_INCREMENT UNIQUE"},
		{long, "ADD id CHAR(36) NOT NULL DEFAULT (UUID()), ADD KEY (id)"},
		{"TEXT, id INT", "MODIFY id INT AUTO_INCREMENT PRIMARY KEY"},
	} {
		t.Run(c.change, func(t *testing.T) {
			w := newWorld(t)
			lines := []string{"k,n"}
			for n := range 1000 {
				lines = append(lines, fmt.Sprintf("%d%s,%[1]d", n, strings.Repeat("x", n%60)))
			}
			w.exec("CREATE TABLE t (k "+c.key+", n INT, KEY (n))", w.load("rows", lines...))
			w.Hook("small-slices")
			copied := w.Hook("before-rewrite-turn")
			first := w.Hook("after-rewrite-pass")
			finish := w.background("ALTER TABLE t " + c.change)
			for _, hook := range []*testcluster.Hook{first, copied} {
				hook.Reached()
				w.exec("DELETE FROM t WHERE n % 10 = 0", "UPDATE t SET n = n + 1 WHERE n % 3 = 0")
				lines = w.lines("SELECT k, n FROM t ORDER BY k")
				hook.Release()
			}
			require.NoError(t, finish())
			w.want("SELECT k, n FROM t ORDER BY k", lines...)
			w.exec("INSERT INTO t (k, n) VALUES ('new', 0)", "ALTER TABLE t ADD again DOUBLE DEFAULT (RAND())")
			w.want("SELECT COUNT(*) - COUNT(DISTINCT id), COUNT(*) - COUNT(DISTINCT again) FROM t", "0 0")
			require.Len(t, w.lines("SHOW COLUMNS FROM t"), 4)
			w.check()
		})
	}
}

func TestMistakesMakeNoJob(t *testing.T) {
	w := newWorld(t)
	w.exec("CREATE TABLE t (k INT PRIMARY KEY AUTO_INCREMENT, v TEXT)", "CREATE TABLE heap (k INT, `force` INT, e ENUM('a', 'A'))")
	jobs := w.lines("SHOW IMPORT JOBS")
	w.refuse("ALTER TABLE t ADD PRIMARY KEY (k)", "1068")
	w.refuse("ALTER TABLE t DROP PRIMARY KEY", "1075")
	w.refuse("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (k, v)", "1170")
	w.refuse("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (x)", "1072")
	w.refuse("ALTER TABLE t MODIFY v INT, ALGORITHM = INSTANT", "1846")
	w.exec("ALTER TABLE t MODIFY v LONGTEXT, ALGORITHM INSTANT")
	w.refuse("ALTER TABLE t FORCE FORCE", "1064")
	w.refuse("ALTER TABLE heap CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_0900_ai_ci", "1291")
	w.refuse("ALTER TABLE heap DROP PRIMARY KEY", "1091")
	w.exec("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (k)", "ALTER TABLE heap MODIFY `force` BIGINT COMMENT 'force'")
	w.exec("ALTER TABLE t COLLATE utf8mb4_0900_ai_ci, ADD w CHAR(1)", "INSERT INTO t VALUES (1, 'a', 'a')")
	w.want("SELECT v = 'A', w = 'A' FROM t", "0 1")
	require.Len(t, w.lines("SHOW IMPORT JOBS"), len(jobs))
}

func TestTimesAreConvertedInTheZoneOfTheMigration(t *testing.T) {
	w := newWorld(t)
	w.db.SetMaxOpenConns(1)
	w.exec("CREATE TABLE t (at DATETIME PRIMARY KEY)", "INSERT INTO t VALUES ('2027-01-05 10:00:00')",
		"SET time_zone = '+02:00'", "ALTER TABLE t MODIFY at TIMESTAMP", "SET time_zone = '+00:00'")
	w.want("SELECT at FROM t", "2027-01-05 08:00:00")
	w.refuse("ALTER TABLE t MODIFY at YEAR", "more than a YEAR can hold")
}

func TestForceMovesATableToAllShards(t *testing.T) {
	w := ownWorld(t)
	w.createParcels(3000)
	w.exec("SET GLOBAL shards = 9")
	require.Equal(t, "shards=4", w.record("SHOW TABLE STATUS")["Create_options"])
	finish := w.hold("after-rewrite-copy", "ALTER TABLE t FORCE")
	second := w.parcels("second", 3001, 4000)
	w.exec(second, "DELETE FROM t WHERE id <= 500", "UPDATE t SET amount = 2, code = NULL WHERE id <= 1000")
	require.NoError(t, finish())
	w.want("SELECT COUNT(*), SUM(amount) FROM t", "3500 4750.00")
	w.want("SELECT create_options FROM information_schema.tables WHERE table_schema = DATABASE()", "shards=9")
	require.Equal(t, "1", w.record(second + " WITH skip_loaded")["skipped_files"])
	w.check()
}

func TestAnImportFollowsItsTableToShardsThatAreNewerThanItself(t *testing.T) {
	w := ownWorld(t)
	w.createParcels(1000)
	held := w.Hook("before-claim", "node-2")
	importer := *w
	var err error
	importer.db, err = sql.Open("mysql", w.DSN(2, w.database))
	require.NoError(t, err)
	defer importer.db.Close()
	imported := importer.background(w.parcels("second", 1001, 2000))
	held.Reached()
	w.exec("SET GLOBAL shards = 9", "ALTER TABLE t FORCE")
	held.Release()
	require.NoError(t, imported())
	w.want("SELECT COUNT(*) FROM t", "2000")
	w.check()
}

// Small changes reach the hidden table as plain entries, larger ones as runs through the logs, and the largest as files.
func TestChangesOfEverySizeAreCaughtUp(t *testing.T) {
	for _, c := range []struct {
		rows  int
		files bool
	}{{200, false}, {60_000, false}, {60_000, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			w := newWorld(t)
			w.createParcels(c.rows)
			if c.files {
				w.Hook("few-inline-loads")
			}
			finish := w.hold("before-rewrite-turn", "ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (amount, id)")
			w.exec(w.parcels("again", c.rows/2+1, 2*c.rows) + " WITH replace_where = 'id > 10'")
			require.NoError(t, finish())
			w.want("SELECT COUNT(*), SUM(id <= 100) FROM t", fmt.Sprint(10+c.rows*3/2, " 10"))
			w.check()
		})
	}
}

func TestOnlyThoseWhoMayReadTheTableSeeItsBadRows(t *testing.T) {
	w := newWorld(t)
	w.exec("CREATE TABLE t (k INT PRIMARY KEY, v TEXT)", "INSERT INTO t VALUES (1, 'CARD-4111')",
		"CREATE USER "+w.database, "GRANT PROCESS ON *.* TO "+w.database, "GRANT ALTER ON t TO "+w.database)
	config, err := mysql.ParseDSN(w.DSN(1, w.database))
	require.NoError(t, err)
	config.User, config.Passwd = w.database, ""
	migrator := *w
	migrator.db, err = sql.Open("mysql", config.FormatDSN())
	require.NoError(t, err)
	defer migrator.db.Close()

	migrator.refuse("ALTER TABLE t MODIFY v INT", "SELECT privilege")
	id, err := strconv.Atoi(w.lastRewrite()["job_id"])
	require.NoError(t, err)
	for _, show := range []string{"SHOW IMPORT JOB ", "SHOW IMPORT ERRORS "} {
		for _, job := range []int{id, id + 1} { // the second is its pass
			require.Contains(t, w.lines(fmt.Sprint(show, job))[0], "CARD")
			require.NotContains(t, migrator.lines(fmt.Sprint(show, job))[0], "CARD")
		}
	}
}

func TestANullIsNumberedAboveAllRows(t *testing.T) {
	w := newWorld(t)
	lines := []string{"id,n", "1,"}
	for n := 2; n <= 4000; n++ {
		lines = append(lines, fmt.Sprintf("%d,%[1]d", n))
	}
	w.exec("CREATE TABLE t (id INT PRIMARY KEY, n INT, KEY (n))", w.load("rows", lines...))
	w.Hook("small-slices")
	w.exec("ALTER TABLE t MODIFY n INT AUTO_INCREMENT")
	w.want("SELECT n FROM t WHERE id = 1", "4001")
}
