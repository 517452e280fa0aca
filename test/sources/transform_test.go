package sources_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"bulkhead/test/randexpr"
	"bulkhead/test/testcluster"
)

func TestSetAndWhereReadAnyFile(t *testing.T) {
	t.Parallel()
	var saved strings.Builder
	require.NoError(t, parquet.Write(&saved, []struct {
		ID    int64  `parquet:"id"`
		Grams int32  `parquet:"grams"`
		Scan  []byte `parquet:"scan"`
	}{{1, 1250, []byte{0xff}}, {2, 7, nil}}))
	const table, grams = "id INT PRIMARY KEY, kg DECIMAL(9,2), note TEXT", "id,grams\n1,1255\n2,\n"
	for _, r := range []struct{ name, table, file, content, clauses, rows, refusal string }{
		{"arithmetic and a constant", table, "a.csv", grams, "SET kg = @Grams / 1000, t.note = 'a, from b' FROM $", "1|1.26|a, from b 2|<null>|a, from b", ""},
		{"in order", table, "a.csv", grams, "SET kg = @grams, id = id * 10, note = CONCAT(id, ':', kg) FROM $ WHERE id < 15", "10|1255.00|10:1255.00", ""},
		{"the file's own value would not fit", table, "a.csv", "id,kg\n1,5 kg\n", "SET kg = TRIM(TRAILING ' kg' FROM @kg) FROM $", "1|5.00|<null>", ""},
		{"a NULL is replaced", "id INT NOT NULL", "a.csv", "id\n\n", "SET id = IFNULL(id, 7) FROM $", "7", ""},
		{"DEFAULT", "id INT, n INT DEFAULT 4", "a.csv", "id,n\n1,x\n", "SET n = DEFAULT FROM $", "1|4", ""},
		{"another name", table, "a.csv", "Nr.;Net weight\n1;1.234,50\n", "SET id = @`Nr.`, kg = @'net weight' FROM $", "1|1234.50|<null>", ""},
		{"the file's name", table, "a.csv", "id\n1\n", "SET note = SUBSTRING_INDEX(SOURCE_FILE(), '/', -1) FROM $", "1|<null>|a.csv", ""},
		{"a folder", table, "hub=osl/a.csv", "id\n1\n", "SET note = UPPER(@hub) FROM $", "1|<null>|OSL", ""},
		{"a list with no header", table, "a.csv", "x,250,1,y\n", "(@skip, @cents, id, @skip) SET kg = @cents / 100 FROM $ WITH header = false", "1|2.50|<null>", ""},
		{"a list of only fields", table, "a.csv", "x,4\n", "(@note, @id) SET id = @id + 1 FROM $ WITH header = false", "5|<null>|<null>", ""},
		{"a list that only drops", table, "a.csv", grams, "(id, @grams) FROM $", "1|<null>|<null> 2|<null>|<null>", ""},
		{"no header and no list", table, "a.csv", "1,a\n", "SET kg = 3 FROM $ WITH header = false", "1|3.00|a", ""},
		{"a short first row", table, "a.csv", "1,9\n2,9,b\n3,9,c\n", "SET kg = 3 FROM $ WITH header = false, max_bad_rows = 1", "2|3.00|b 3|3.00|c", ""},
		{"JSON Lines", table, "a.jsonl", `{"id": 1, "grams": 500}` + "\n" + `{"id": 2}`, "SET kg = @grams / 1000 FROM $", "1|0.50|<null> 2|<null>|<null>", ""},
		{"a JSON path", table, "a.jsonl", `{"id": 1, "to": {"hub": "osl"}}`, "SET note = JSON_UNQUOTE(JSON_EXTRACT(@to, '$.hub')) FROM $", "1|<null>|osl", ""},
		{"Parquet", "id INT, kg DOUBLE, b BLOB", "a.parquet", saved.String(), "SET kg = @grams / 1000 * @id, b = @scan FROM $ WHERE @grams > 7", "1|1.25|\xff", ""},
		{"an ENUM", "s ENUM('OK', 'TEST')", "a.csv", "s\nOK\nTEST\n\n", "FROM $ WHERE s <> 'TEST'", "OK", ""},
		{"generated ids have no gaps", "id SERIAL, n INT", "a.csv", "n\n1\n2\n3\n", "FROM $ WHERE NOT n = 2", "1|1 2|3", ""},
		{"a row that is left out is not bad", "id INT CHECK (id > 0), n INT, m INT", "a.csv", "id,n\n0,x\n2,4\n", "SET m = n / id FROM $ WHERE id", "2|4|2", ""},
		{"no row is left", table, "a.csv", "id\n1\n", "FROM $ WHERE FALSE -- WITH nothing", "", ""},

		{"a bad expression", table, "a.csv", "id,g\n1,2\n2,3kg\n", "SET kg = @g / 2 FROM $", "", "a.csv, line 3, column kg: its expression in SET fails: Truncated"},
		{"a bad condition", table, "a.csv", "id\n0\n", "FROM $ WHERE 1 / id > 0", "", "line 2, column id: the condition of WHERE fails: Division by 0"},
		{"a bad value in the condition", table, "a.csv", "id,kg\n1,x\n", "SET note = kg FROM $ WHERE note = 'a'", "", "line 2, column kg"},
		{"a NULL result", table, "a.csv", grams, "SET id = @grams + 0 FROM $", "", "line 3, column id: the value is NULL"},
		{"a CHECK sees the result", "id INT CHECK (id < 5)", "a.csv", "id\n1\n", "SET id = id + 9 FROM $", "", "CHECK"},
		{"a misspelt field", table, "a.csv", "id\n1\n", "SET kg = @gram + 1 FROM $ WITH max_bad_rows = 9", "", "reads @gram, but the file has no such column"},
		{"a misspelt member", table, "a.jsonl", `{"id": 1}`, "FROM $ WHERE @state <> 'x'", "", "no object has it"},
		{"a name that needs backticks", table, "a.csv", grams, "SET kg = @größe FROM $", "", "backticks"},
		{"a name with a dot", table, "a.csv", grams, "SET kg = @net.kg FROM $", "", "@`net.kg`"},
		{"a decimal comma", table, "a.csv", "id,g\n1,1.25\n", "SET kg = @g * 2 FROM $ WITH decimal_separator = ','", "", "with the given decimal_separator"},
		{"a date's order", "day DATE", "a.csv", "d\n03/04\n", "SET day = CONCAT(@d, '/27') FROM $ WITH date_format = 'dmy'", "", "is 2003-04-27 in SQL"},
		{"two shapes", table, "a.csv", "1,2\n3,4,a\n", "SET kg = 3 FROM $ WITH header = false, max_bad_rows = 1", "", "list the columns"},
		{"a short row under a list", table, "a.csv", "1,2\n", "(id, kg, note) SET kg = 3 FROM $ WITH header = false", "", "2 fields"},
	} {
		t.Run(r.name, func(t *testing.T) {
			c := connect(t, shared.Get(t), "CREATE TABLE t ("+r.table+")")
			statement := "IMPORT INTO t " + strings.Replace(r.clauses, "FROM $", "FROM '"+c.write(r.file, r.content)+"'", 1)
			if r.refusal != "" {
				c.refused(statement, r.refusal)
			} else {
				c.job("%s", statement)
			}
			require.Equal(t, r.rows, strings.Join(c.lines("SELECT * FROM t ORDER BY 1"), " "))
		})
	}
}

func TestAMistakeInSetOrWhereMakesNoJob(t *testing.T) {
	c := connect(t, shared.Get(t), notes)
	from := " FROM '" + c.write("a.csv", numbered(0, 3)) + "'"
	for clauses, code := range map[string]int{
		"SET kg = 1" + from: 1054, "SET id = kg" + from: 1054, from + " WHERE u.id": 1054, "SET id = @kg FROM TABLE t": 1054,
		"SET" + from: 1064, from + " WHERE": 1064, "SET id = 1 WHERE id" + from: 1064, from + " WHERE id LIMIT 1": 1064, "SET @a = 1" + from: 1064,
		"SET id = (SELECT 1 FROM t)" + from: 1235, "SET note = USER()" + from: 1235, from + " WHERE @@autocommit": 1235, "SET id = RAND(1)" + from: 1235,
		"SET id = SUM(id)" + from: 1111, "SET id = 'x'" + from: 1105, "SET note = SOURCE_FILE() FROM TABLE t": 1210,
	} {
		failure := c.refused("IMPORT INTO t " + clauses)
		require.EqualValues(t, code, failure.Number, "%s: %s", clauses, failure.Message)
	}
	require.Empty(t, c.lines("SHOW IMPORT JOBS WHERE database_name = '%s'", c.name))
}

func TestEveryRowIsStoredBadOrFiltered(t *testing.T) {
	t.Parallel()
	const rows = 30_000
	c := connect(t, shared.Get(t), notes, "CREATE TABLE u LIKE t", "CREATE TABLE v LIKE t")
	url := c.write("a.csv", numbered(0, rows))
	c.load(url, "")
	for table, source := range map[string]string{"u": "'" + url + "'", "v": "TABLE t"} {
		statement := "IMPORT INTO " + table + " SET note = 1000 DIV (id % 1000) FROM " + source + " WHERE id >= 20000 WITH max_bad_rows = 10, "
		for _, options := range []string{"dry_run", "label = 'a'", "label = 'a'", "reload, on_duplicate = 'replace'", "replace_where = 'id >= 20000'"} {
			job := c.job("%s", statement+options)
			require.Equal(t, "9990 10 20000", job["rows"]+" "+job["skipped_rows"]+" "+job["filtered_rows"], statement+options)
		}
		require.Equal(t, []string{"9990|1000"}, c.lines("SELECT COUNT(*), MAX(note + 0) FROM %s", table))
		c.refused(strings.Replace(statement, ">=", ">", 1)+"label = 'a'", "other options")
		c.refused(strings.Replace(statement, "DIV", "/", 1)+"label = 'a'", "other options")
	}
	c.refused("IMPORT INTO u SET id = -(id DIV 2) FROM '"+url+"' WHERE @id > 29997 WITH reload", "line 30000", "line 30001")
}

func TestAFilteredFileIsNotTakenForLoaded(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, "CREATE TABLE u (id CHAR(36) PRIMARY KEY, note TEXT)")
	from := " FROM '" + c.write("a.csv", numbered(0, 10)) + "' "
	c.job("IMPORT INTO t SET note = 'first' %s WHERE id < 4 WITH skip_loaded", from)
	require.Equal(t, "1", c.job("IMPORT INTO t SET note = 'second' %s WHERE id < 4 WITH skip_loaded", from)["skipped_files"])
	c.refused("IMPORT INTO t"+from+"WITH skip_loaded", "Duplicate entry")
	c.refused("IMPORT INTO t"+from+"WHERE id > 8 WITH skip_loaded", "another WHERE")
	c.refused("IMPORT INTO t SET id = id - 40"+from+"WHERE id < 4 WITH skip_loaded", "another WHERE")
	require.Equal(t, "6", c.job("IMPORT INTO t %s WHERE id >= 4", from)["rows"], "the key notices any row that comes twice")
	c.refused("IMPORT INTO t SET id = id + 100"+from, "already loaded")

	c.job("IMPORT INTO u SET id = UUID() %s", from)
	c.refused("IMPORT INTO u SET id = UUID()"+from, "already loaded")
	require.Equal(t, "1", c.job("IMPORT INTO u %s WHERE id < 4 WITH skip_loaded", from)["skipped_files"], "it was loaded whole")
}

func TestLongResultsOfSetStayWithinMemory(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Memory: "256MiB"})
	c := connect(t, cluster, "CREATE TABLE t (id INT PRIMARY KEY, note LONGTEXT)")
	c.job("IMPORT INTO t SET note = REPEAT(RIGHT(@note, 1), 3000000) FROM '%s' WHERE id %% 50 = 1", c.write("a.csv", numbered(0, 130)))
	require.Equal(t, []string{"3|9000000|1"}, c.lines("SELECT COUNT(*), SUM(LENGTH(note)), MAX(LEFT(note, 1)) FROM t"))
	requirePeaksBelow(t, cluster, 256<<20)
}

func TestSetAndWhereAgreeWithInsertSelect(t *testing.T) {
	t.Parallel()
	const typed = "i INT, u BIGINT UNSIGNED, d DECIMAL(12,3), f DOUBLE, c VARCHAR(20) COLLATE utf8mb4_0900_ai_ci, day DATE, at DATETIME(3)"
	const copied, rows, seeds = "id, i, u, d, f, c, day, at", 60, 40
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, n LONGTEXT, s LONGTEXT, "+typed+")")
	random, content := randexpr.New(0), "id,"+strings.Join(randexpr.Names, ",")+"\n"
	for id := range rows {
		content += fmt.Sprintf("%d,%s\n", id+2, strings.Join(random.Row(), ",")) // the id is the line
	}
	url := c.write("a.csv", content)
	c.load(url, "")
	stored, bad := 0, 0
	for seed := range seeds {
		number := []string{"BIGINT", "DECIMAL(14,2)", "DOUBLE"}[seed%3]
		for _, table := range []string{"imported", "copied", "inserted"} {
			c.lines("CREATE TABLE %s%d (id INT PRIMARY KEY, %s, x %s, y VARCHAR(12))", table, seed, typed, number)
		}
		x, y, where := random.Expression(randexpr.Number, 2), random.Expression(randexpr.Text, 2), random.Expression(randexpr.Condition, 1)
		const statement = "IMPORT INTO %s%d SET x = %s, y = %s FROM %s WHERE %s WITH max_bad_rows = 100, ignore_unknown_columns"
		t.Logf(statement, "imported", seed, x, y, "…", where)
		insert := strings.ReplaceAll(fmt.Sprintf("INSERT INTO inserted%d SELECT %s, %s, %s FROM t WHERE (%s) AND ", seed, copied, x, y, where), "@", "")
		if _, err := c.query(fmt.Sprintf(statement, "copied", seed, x, y, "TABLE t", where)); err != nil {
			require.ErrorContains(t, err, "SET ") // a constant that the column does not take
			c.refused(strings.ReplaceAll(fmt.Sprintf("INSERT INTO inserted%d SELECT %s, %s, %s FROM t", seed, copied, x, y), "@", ""))
			continue
		}
		job := c.job(statement, "imported", seed, x, y, "'"+url+"'", where)
		errors, err := c.query("SHOW IMPORT ERRORS " + job["job_id"])
		require.NoError(t, err)
		isBad := map[string]bool{}
		for _, failure := range errors.Records(null) {
			isBad[failure["line"]] = true
			c.refused(insert + "id = " + failure["line"])
		}
		good := []string{"0"}
		for _, id := range c.lines("SELECT id FROM t") {
			if !isBad[id] {
				good = append(good, id)
			}
		}
		c.lines("%s id IN (%s)", insert, strings.Join(good, ","))
		want := c.lines("SELECT * FROM inserted%d ORDER BY id", seed)
		require.Equal(t, want, c.lines("SELECT * FROM imported%d ORDER BY id", seed))
		require.Equal(t, want, c.lines("SELECT * FROM copied%d ORDER BY id", seed))
		require.Equal(t, fmt.Sprint(rows-len(want)-len(isBad)), job["filtered_rows"])
		stored, bad = stored+len(want), bad+len(isBad)
	}
	require.Greater(t, stored, rows*seeds/10)
	require.Greater(t, bad, 10, "the comparison must also meet rows that fail")
}
