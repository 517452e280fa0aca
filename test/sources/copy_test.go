package sources_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const copyOld = "IMPORT INTO t FROM TABLE old"

// Each value goes to each type, once by FROM TABLE and once by INSERT ... SELECT.
func TestCopyConvertsAsInsertSelect(t *testing.T) {
	kinds := []struct{ name, values string }{
		{"TINYINT", "-128|0|1|70"},
		{"BIGINT", "-9223372036854775808|2024|20240229|300"},
		{"BIGINT UNSIGNED", "18446744073709551615|2"},
		{"DECIMAL(6,2)", "-2.50|1999.49"},
		{"DECIMAL(40,3)", "-1234567890123456789012345678901.125|0.005"},
		{"FLOAT", "0.1|-3e20"},
		{"DOUBLE", "2.5|1e-7"},
		{"CHAR(3)", "''|'b'|'1,5'"},
		{"VARCHAR(30) COLLATE utf8mb4_0900_ai_ci", "'ä  '|'12.5'|'2024-02-29 10:00:00.5'|'12:30:00'|'[1]'|'long text'"},
		{"BINARY(3)", "'a'"},
		{"BLOB", "x'ff00'|'17'"},
		{"DATE", "'1969-12-31'|'2024-02-29'"},
		{"DATETIME(3)", "'1960-01-01 23:59:59.500'|'2024-03-31 12:00:00'"},
		{"TIMESTAMP", "'2024-10-27 02:30:00'"},
		{"TIME(1)", "'-12:00:00.5'"},
		{"TIME", "'10:11:12'"},
		{"YEAR", "2024"},
		{"ENUM('b','a','17')", "'a'|'17'"},
		{"ENUM('a','b')", "'b'"},
		{"JSON", `'{"a": 1}'|'"b"'|'2'`},
	}
	c := inBerlin(t)
	// A row has one value, in a column of its own, so that a refusal costs no other.
	var oldColumns, ids []string
	for i, kind := range kinds {
		oldColumns = append(oldColumns, fmt.Sprintf("c%d %s", i, kind.name))
	}
	c.lines("CREATE TABLE old (id VARCHAR(99) PRIMARY KEY, %s)", strings.Join(oldColumns, ", "))
	for i, kind := range kinds {
		for value := range strings.SplitSeq(kind.values, "|") {
			ids = append(ids, fmt.Sprintf("%q", kind.name+" "+value))
			c.lines("INSERT INTO old (id, c%d) VALUES (%s, %s)", i, ids[len(ids)-1], value)
		}
	}
	old := c.name + ".old"
	for _, to := range kinds {
		t.Run(to.name, func(t *testing.T) {
			t.Parallel()
			columns := "id VARCHAR(99) PRIMARY KEY"
			for i := range kinds {
				columns += fmt.Sprintf(", c%d %s", i, to.name)
			}
			c := inBerlin(t)
			c.lines("CREATE TABLE t (%s)", columns)
			c.lines("CREATE TABLE inserted (%s)", columns)
			c.lines("BEGIN")
			refused := 0
			for _, id := range ids {
				if _, err := c.query("INSERT INTO inserted SELECT * FROM " + old + " WHERE id = " + id); err != nil {
					refused++
				}
			}
			job := c.job("IMPORT INTO t FROM TABLE %s WITH max_bad_rows = 100", old)
			require.Equal(t, c.lines("SELECT * FROM inserted ORDER BY id"), c.lines("SELECT * FROM t ORDER BY id"))
			require.Equal(t, fmt.Sprint(refused), job["skipped_rows"])
			require.Less(t, refused, len(ids))
		})
	}
}

func inBerlin(t *testing.T) *client {
	c := connect(t, shared.Get(t))
	c.db.SetMaxOpenConns(1)
	c.lines("SET time_zone = 'Europe/Berlin'")
	return c
}

func TestCopyReadsLoadedWrittenAndMigratedRows(t *testing.T) {
	t.Parallel()
	const columns = "id, note, added, code"
	c := connect(t, shared.Get(t), "CREATE TABLE old (note VARCHAR(200) COLLATE utf8mb4_0900_ai_ci PRIMARY KEY, id INT, gone INT)")
	c.job("IMPORT INTO old FROM '%s'", c.write("a.csv", numbered(0, 30000)))
	c.lines("ALTER TABLE old DROP COLUMN gone, ADD COLUMN added DATETIME(6) DEFAULT '1969-01-01 00:00:00.25', ADD COLUMN code TEXT")
	c.lines("DELETE FROM old WHERE id %% 1000 = 1")
	c.lines("UPDATE old SET added = NULL, code = REPEAT('é', id) WHERE id %% 1500 = 0")
	c.lines("INSERT INTO old (note, id) VALUES ('Ünsorted', -1)")
	for _, keys := range []string{"PRIMARY KEY (id), UNIQUE (note), KEY (added)", "PRIMARY KEY (note, id)", "PRIMARY KEY (serial)", "KEY (id)"} {
		c.lines("CREATE TABLE t (code TEXT, added DATETIME(6), ID BIGINT, note VARCHAR(20), serial INT AUTO_INCREMENT UNIQUE, "+
			"token CHAR(36) DEFAULT (UUID()), %s)", keys)
		require.Equal(t, "29971", c.job(copyOld + " WITH dry_run")["rows"])
		c.requireCount(0)
		job := c.job(copyOld + " WITH label = 'once'")
		require.Equal(t, []string{"29971", "import", "TABLE " + c.name + ".old"}, []string{job["rows"], job["kind"], job["source"]})
		require.Equal(t, job["job_id"], c.job(copyOld + " WITH label = 'once'")["job_id"])
		require.Equal(t, c.lines("SELECT %s FROM old ORDER BY id", columns), c.lines("SELECT %s FROM t ORDER BY id", columns))
		require.Equal(t, []string{"1|29971"}, c.lines("SELECT MIN(serial), MAX(serial) FROM t"))
		require.Contains(t, c.lines("CHECK TABLE t")[0], "OK")
		c.lines("DROP TABLE t")
	}
}

func TestCopyRefusals(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE old (id INT PRIMARY KEY, n INT, note TEXT)",
		"CREATE TABLE t (id INT PRIMARY KEY, n TINYINT NOT NULL CHECK (n <> 13), code INT UNIQUE)",
		"INSERT INTO old VALUES (1, 1, ''), (2, 300, ''), (3, NULL, ''), (4, 13, ''), (5, 5, '')")
	const listed = "IMPORT INTO t (id, n) FROM TABLE old"
	c.refused(copyOld, "no column note", "ignore_unknown_columns")
	c.refused(copyOld+" WITH ignore_unknown_columns", "no column code", "unique key")
	c.refused("IMPORT INTO t (id, code) FROM TABLE old", "old has no column code")
	c.refused(listed+" WITH skip_loaded", "is for files")
	require.EqualValues(t, 1146, c.refused("IMPORT INTO t FROM TABLE missing").Number)
	c.refused(listed, c.name+".old, column n", "primary key")
	c.refused(listed+" WITH max_bad_rows = 2", "one more bad row")
	c.requireCount(0)

	report := strings.Join(c.lines("SHOW IMPORT ERRORS %s", c.job(listed + " WITH max_bad_rows = 3")["job_id"]), "\n")
	for _, want := range []string{`"300" is out of range for TINYINT, in the row with primary key '2'`, "NOT NULL, in the row with primary key '3'", "CHECK.*primary key '4'"} {
		require.Regexp(t, want, report)
	}
	c.requireCount(2)
	require.EqualValues(t, 1062, c.refused(listed+" WITH max_bad_rows = 3", "2 duplicate keys").Number)

	c.lines("CREATE TABLE keyless (n INT)")
	c.job("IMPORT INTO keyless (n) FROM TABLE old")
	c.refused("IMPORT INTO keyless FROM TABLE keyless", "twice", "reload")
	c.job("IMPORT INTO keyless FROM TABLE keyless WITH reload")
	require.Equal(t, []string{"10|638"}, c.lines("SELECT COUNT(*), SUM(n) FROM keyless"))
}

func TestCopyCorrectsRows(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), uniqueNotes, "CREATE TABLE old (serial INT PRIMARY KEY, id INT, note TEXT)",
		"INSERT INTO t VALUES (1, 'a'), (2, 'b'), (9, 'z')", "INSERT INTO old VALUES (10, 2, 'B'), (11, 3, 'C')")
	const load = "IMPORT INTO t (id, note) FROM TABLE old WITH "
	for _, step := range [][2]string{
		{"on_duplicate = 'replace', dry_run", "1|a 2|b 9|z"},
		{"on_duplicate = 'skip'", "1|a 2|b 3|C 9|z"},
		{"on_duplicate = 'replace'", "1|a 2|B 3|C 9|z"},
		{"replace_where = 'id < 3', max_bad_rows = 1", "2|B 3|C 9|z"},
	} {
		c.job("%s", load+step[0])
		require.Equal(t, step[1], strings.Join(c.lines("SELECT * FROM t ORDER BY id"), " "), step[0])
	}
	c.lines("INSERT INTO old VALUES (12, 4, 'z')")
	require.Contains(t, c.errorsOf(c.refused(load+"on_duplicate = 'replace'").Message), "under primary key '9', in the row with primary key '12'")
	c.refused("IMPORT INTO t FROM TABLE t WITH on_duplicate = 'replace'", "its own")
}
