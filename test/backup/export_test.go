package backup_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const everyType = `CREATE TABLE t (id INT, u BIGINT UNSIGNED, i BIGINT, d DECIMAL(10,3), big DECIMAL(65,30), mid DECIMAL(30,0), f FLOAT, g DOUBLE,
	s VARCHAR(50) COLLATE utf8mb4_0900_ai_ci, x MEDIUMTEXT, b VARBINARY(20), day DATE, at DATETIME(6), ts TIMESTAMP(3) NULL, tm TIME(6),
	y YEAR, e ENUM('2', '1', 'a,b', ''), j JSON, ` + "`odd \"name\", é` INT DEFAULT 5)"

const oddRows = `INSERT INTO t VALUES
	(NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL),
	(1, 18446744073709551615, -9223372036854775808, 1.250, -12345678901234567890123456789012345.000000000000000000000000000001, -1,
		3.402823466e38, 1.7976931348623157e308, '', '\\N', '', '1000-01-01', '9999-12-31 23:59:59.999999', '2038-01-19 03:14:07',
		'-838:59:59', 0, '1', '{"a": [1, 2.5, "x\\n"], "id": null}', 1),
	(2, 0, 0, -0.001, 0, 100000000000000000000000, 7.038531e-26, 5e-324, 'a "b",\r\n c\\', CONCAT(_utf8mb4 x'EFBBBF', 'é\0\Z'), x'00FF5C780A22',
		'1969-12-31', '1582-10-10 00:00:00.000001', '2027-10-31 00:30:00.5', '100:00:00.000001', 2155, 'a,b', '"text"', NULL),
	(3, 1, 1, 1000, 0.5, 0, 0.1, '-0', 'NULL', REPEAT('1,2\n', 50000), 'QUJD', '2027-01-05', '2027-01-05', '1970-01-01 00:00:01',
		'00:00:00', 1901, '', '[[1, 2], [3, 4]]', 0)`

func TestAnExportImportsAsTheSameRows(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.db.SetMaxOpenConns(1) // for the session's time zone
	c.do(everyType, oddRows, "CREATE TABLE words (a TEXT, b TEXT)", "CREATE TABLE word (a TEXT)", "CREATE TABLE nothing (a INT)",
		"INSERT INTO words VALUES ('a', 'b'), ('b', 'a'), ('a', 'other'), (NULL, NULL), (' x ', '\\Z')", "INSERT INTO word SELECT a FROM words")
	c.do("CREATE TABLE ids (id INT AUTO_INCREMENT PRIMARY KEY)", "INSERT INTO ids VALUES (1), (2)", "UPDATE ids SET id = 0 WHERE id = 1")
	for i, options := range []string{
		"format = csv", "format = csv, compression = gzip", "format = jsonl", "format = jsonl, compression = zstd",
		"format = parquet", "format = parquet, compression = zstd",
	} {
		for _, table := range []string{"t", "words", "word", "ids", "nothing"} {
			back := fmt.Sprint(table, i)
			c.do("SET time_zone = 'Europe/Oslo'", "EXPORT INTO 'file://$db/"+back+"/' FROM TABLE "+table+" WITH "+options,
				"SET time_zone = '-08:00'", "CREATE TABLE "+back+" LIKE "+table, "IMPORT INTO "+back+" FROM 'file://$db/"+back+"/*'")
			require.Equal(t, c.rowsOf(table), c.rowsOf(back), options)
		}
	}
}

func TestAnExportHasTheRowsOfItsCondition(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.do("CREATE TABLE t "+parcels, "IMPORT INTO t FROM '"+c.WriteFile(c.database+".csv", night(0, 20_000))+"'",
		"UPDATE t SET kg = 1 WHERE id % 500 = 0", "ALTER TABLE t ADD COLUMN hub CHAR(3) DEFAULT 'osl'")
	for i, condition := range []string{"id BETWEEN 900 AND 9000 AND kg < 20", "code LIKE '%77' AND hub = 'osl'", "id > 5 AND id < 3"} {
		back := fmt.Sprint("back", i)
		job := c.row("EXPORT INTO 'file://$db/" + back + "' FROM TABLE t WHERE " + condition + " WITH format = 'parquet'")
		c.do("CREATE TABLE "+back+" LIKE t", "IMPORT INTO "+back+" FROM 'file://$db/"+back+"/*'")
		want := c.rowsOf("t WHERE " + condition)
		require.Equal(t, want, c.rowsOf(back))
		require.Equal(t, fmt.Sprint(len(want)), job["rows"])
		files := c.files("$db/" + back)
		require.Equal(t, "_SUCCESS", filepath.Base(files[0]))
		for _, file := range files[1:] {
			require.True(t, strings.HasSuffix(file, ".parquet"), file)
		}
	}
}

func TestAnExportKeepsTheDecimalsInJSON(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.do("CREATE TABLE t (doc JSON)", "INSERT INTO t VALUES (JSON_ARRAY(1234567890.123456789012345678, 1.50, 1e300, 'x')), (JSON_OBJECT('a', 2.00))")
	for _, format := range []string{"csv", "jsonl", "parquet"} {
		c.do("EXPORT INTO 'file://$db/"+format+"' FROM TABLE t WITH format = "+format,
			"CREATE TABLE t_"+format+" LIKE t", "IMPORT INTO t_"+format+" FROM 'file://$db/"+format+"/*'")
		require.Equal(t, c.rowsOf("t"), c.rowsOf("t_"+format))
	}
}

func TestAnExportNamesAValueThatWouldNotImport(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	for i, kind := range []string{"DATE", "DATETIME", "TIMESTAMP NULL", "ENUM('a')"} {
		c.do("CREATE TABLE t (id INT PRIMARY KEY, v "+kind+")", "INSERT IGNORE INTO t VALUES (1, NULL), (4711, '0000-00-00')")
		c.refuses(fmt.Sprintf("EXPORT INTO 'file://$db/all%d' FROM TABLE t", i), "'4711', column v holds")
		c.do(fmt.Sprintf("EXPORT INTO 'file://$db/valid%d' FROM TABLE t WHERE id = 1", i), "DROP TABLE t")
	}
}

func TestARenamedExportAsksHowItsBytesAreSpelt(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.do("CREATE TABLE t (id INT, b VARBINARY(40))")
	for name, text := range map[string]string{".csv": "id,b\n1,\\x6162\n", ".jsonl": `{"id":1,"b":"\\x6162"}` + "\n"} {
		load := "IMPORT INTO t FROM '" + c.WriteFile(c.database+name, []byte(text)) + "'"
		c.refuses(load, "binary_format = 'hex'")
		c.do(load + " WITH binary_format = 'hex'")
	}
	c.refuses("IMPORT INTO t FROM '"+c.WriteFile(c.database+"-duck.csv", []byte("id,b\n1,\\x01\\xC3\n"))+"'", "as DuckDB does")
	c.do(`INSERT INTO t VALUES (2, '\\x61')`)
	require.Equal(t, []string{"1|ab", "1|ab", `2|\x61`}, c.rowsOf("t"))
}

func TestExportsAndBackupsLeaveTheDisksReserve(t *testing.T) {
	c := withHooks(t)
	c.Hook("disk-full")
	backup := c.row("BACKUP TABLE keyed TO 'file://b' WITH detached")
	c.refuses("EXPORT INTO 'file://e' FROM TABLE keyed", "is full")
	require.Contains(t, c.await(backup)["error"], "is full")
}

func TestABackupGoesOnBesideOneShortDisk(t *testing.T) {
	c := withHooks(t)
	c.Hook("disk-full", "node-1")
	c.do("BACKUP TABLE keyed TO 'file://b'", "RESTORE TABLE keyed AS back FROM 'file://b'")
	require.Equal(t, c.rowsOf("keyed"), c.rowsOf("back"))
}

func TestAnExportNamesARowWhoseLineWouldBeTooLong(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.do("CREATE TABLE t (id INT PRIMARY KEY, b LONGBLOB)", "CREATE TABLE back LIKE t", "INSERT INTO t VALUES (4711, REPEAT('x', 9000000))")
	for _, format := range []string{"csv", "jsonl"} {
		c.refuses("EXPORT INTO 'file://$db/"+format+"' FROM TABLE t WITH format = "+format, "'4711' would be longer than 16 MiB")
	}
	c.do("UPDATE t SET b = LEFT(b, (16 * 1024 * 1024 - 8) / 2)", // the longest line that is written
		"EXPORT INTO 'file://$db/longest' FROM TABLE t", "IMPORT INTO back FROM 'file://$db/longest/*'")
	require.Equal(t, c.lines("SELECT MD5(b) FROM t"), c.lines("SELECT MD5(b) FROM back"))
}
