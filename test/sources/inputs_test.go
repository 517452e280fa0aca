package sources_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestExpressionsReadAFieldByTheImportsOptions compares each with itself on a file that has SQL's spelling.
func TestExpressionsReadAFieldByTheImportsOptions(t *testing.T) {
	t.Parallel()
	nested := "NULLIF(NULLIF(NULLIF(NULLIF(NULLIF(NULLIF(@v, ''), 'a'), 'b'), 'c'), 'd'), 'e')"
	texts := []string{
		"@v", "NULLIF(@v, '')", "TRIM(@v)", "IF(@v = '', NULL, @v)", "COALESCE(@none, @v)", "CASE id WHEN 1 THEN @v END", "UPPER(NULLIF(@v, ''))",
		"REPLACE(@v, 'EUR', '')", "SUBSTRING_INDEX(@v, '|', 1)", "CAST(@v AS CHAR)", "@v COLLATE utf8mb4_general_ci", nested,
	}
	numbers := "$;$ * 1;-($);$ DIV 2;$ > 1000;$ BETWEEN 1000 AND 2000;$ IN (1250, 7);ROUND($);SIGN($);CAST($ AS SIGNED);CAST($ AS DECIMAL(9,2));" +
		"CAST($ AS DOUBLE);($) & 255;MINUTE(FROM_UNIXTIME($));MINUTE('2027-01-01' + INTERVAL ($) SECOND);COALESCE($, 0.125);IF(id, 0.125, $);FIELD($, 1250)"
	times := "$;DATE($);CAST($ AS DATETIME);TIMESTAMP($);($) + INTERVAL 1 DAY;LAST_DAY($);FROM_UNIXTIME(UNIX_TIMESTAMP($));DATE_FORMAT($, '%Y-%m-%d %T');" +
		"IF(id, '27-02-01', $);GREATEST($, DATE '2020-01-01')"
	counts := "YEAR($);HOUR($);EXTRACT(DAY FROM $);EXTRACT(DAY_HOUR FROM $);DATEDIFF($, '2027-01-01');TIMESTAMPDIFF(HOUR, '2027-01-01', $);" +
		"$ >= DATE '2027-04-04';$ BETWEEN DATE '2027-04-04' AND DATE '2027-04-05';HOUR(TIMEDIFF($, '2027-04-01 00:00:00'));" +
		"$ IN (TIMESTAMP '2027-04-04 01:30:00', NOW());TIMESTAMP '2027-04-04 01:30:00' IN ($, '2027-01-01')"
	for _, k := range []struct{ written, options, inSQL, column, forms string }{
		{"1.250", "decimal_separator = ','", "1250", "DOUBLE", numbers},
		{"-0,05", "decimal_separator = ','", "-0.05", "DECIMAL(9,3)", "$;$ + 1"},
		{"04/04/27 01:30", "date_format = 'dmy'", "2027-04-04 01:30:00", "DATETIME", times},
		{"04/04/27 01:30", "date_format = 'dmy'", "2027-04-04 01:30:00", "BIGINT", counts},
		{"2027-04-03T23:30:00Z", "reload", "2027-04-04 01:30:00", "DATETIME", times},
		{"2027-04-03T23:30:00Z", "reload", "2027-04-04 01:30:00", "BIGINT", counts},
	} {
		c := connect(t, shared.Get(t))
		c.db.SetMaxOpenConns(1)
		c.lines("SET time_zone = '+02:00'")
		var columns, set []string
		for form := range strings.SplitSeq(k.forms, ";") {
			for _, text := range texts {
				columns = append(columns, fmt.Sprintf("c%d %s", len(set), k.column))
				set = append(set, fmt.Sprintf("c%d = %s", len(set), strings.ReplaceAll(form, "$", text)))
			}
		}
		load := func(table, value, options string) []string {
			c.lines("CREATE TABLE %s (id INT, %s)", table, strings.Join(columns, ", "))
			c.job("IMPORT INTO %s SET %s FROM '%s' WITH %s", table, strings.Join(set, ", "), c.write(table+".csv", "id;none;v\n1;;"+value+"\n"), options)
			return strings.Split(c.lines("SELECT * FROM %s", table)[0], "|")[1:]
		}
		want, got := load("plain", k.inSQL, "reload"), load("t", k.written, k.options)
		for i := range set {
			if want[i] != got[i] {
				t.Errorf("%s gives %s for %s, and %s for %s", set[i], got[i], k.written, want[i], k.inSQL)
			}
		}
	}
}

func TestTheExpressionsOfLoadDataHeedItsOptions(t *testing.T) {
	t.Parallel()
	for _, k := range []struct{ written, with, want string }{
		{"03/04/27", "WITH date_format = 'dmy'", "2027-04-03"},
		{"03/04/2027", "WITH date_format = 'mdy'", "2027-03-04"},
		{"55-04-03", "WITH date_format = 'ymd', two_digit_years = 1950", "1955-04-03"},
	} {
		c := connect(t, shared.Get(t), "CREATE TABLE t (bare DATE, chosen DATE, parsed DATE, year INT)")
		_, err := loadData(t, c.db, k.written+"\n",
			"INTO TABLE t (@v) SET bare = @v, chosen = NULLIF(@v, ''), parsed = DATE(TRIM(@v)), year = YEAR(@v) "+k.with)
		require.NoError(t, err, k.with)
		require.Equal(t, []string{strings.Repeat(k.want+"|", 3) + k.want[:4]}, c.lines("SELECT * FROM t"), k.with)
	}
}

func TestTheOptionsLeaveTypedAndRespeltNumbersAlone(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT, a DOUBLE, b DOUBLE)")
	url := c.write("a.jsonl", `{"id": 1, "p": 1.250, "q": "1,250"}`+"\n"+`{"id": 2, "p": "1.250", "q": "2,5"}`)
	c.job("IMPORT INTO t SET a = NULLIF(@p, ''), b = REPLACE(@q, ',', '.') FROM '%s' WHERE TRIM(@q) > 1 WITH decimal_separator = ','", url)
	require.Equal(t, []string{"1|1.25|1.25", "2|1250|2.5"}, c.lines("SELECT * FROM t ORDER BY id"))
}

func TestAWriteDoesNotDropTheZOfATime(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (day DATE)")
	c.db.SetMaxOpenConns(1)
	const insert = "INSERT INTO t VALUES (DATE('2027-01-05T23:30:00Z'))"
	c.lines(insert)
	c.lines("SET time_zone = '+02:00'")
	const z = "'2027-01-05T23:30:00Z'"
	c.run("CREATE TABLE u (id INT PRIMARY KEY, s TEXT, at TIMESTAMP, KEY (at))", "INSERT INTO u VALUES (1, "+z+", "+z+")")
	for _, write := range []string{
		insert, "INSERT INTO t SELECT CAST(s AS DATE) FROM u", "UPDATE u SET at = s + INTERVAL 1 DAY", "UPDATE u SET s = '' WHERE at > " + z,
		"DELETE FROM u WHERE at > " + z, "DELETE FROM u WHERE id = 1 AND at NOT IN (" + z + ", '2027-01-01')",
		"DELETE FROM u WHERE at BETWEEN " + z + " AND '2028-01-01'", "IMPORT INTO t SET day = DATE(@s) FROM TABLE u WITH ignore_unknown_columns",
	} {
		c.refused(write, "Truncated incorrect datetime value")
	}
	require.Equal(t, []string{"2027-01-06 01:30:00"}, c.lines("SELECT at FROM u"))

	c.run("CREATE TABLE defined (at DATETIME CHECK (at > "+z+"), day DATE DEFAULT (DATE("+z+")))", "INSERT INTO defined (at) VALUES ('2028-01-01')",
		"IMPORT INTO defined FROM '"+c.write("a.csv", "at\n2028-01-02\n")+"'", "UPDATE defined SET at = '2028-01-03'", "ALTER TABLE defined FORCE",
		"ALTER TABLE defined ADD CHECK (at <> "+z+")")
}

func TestAFieldLoadsAlikeWhateverElseReadsIt(t *testing.T) {
	t.Parallel()
	type row[T any] struct {
		V T `parquet:"v"`
	}
	const flag, flagRecord = "ENUM('false', 'true')", `{"type": "record", "name": "r", "fields": [{"name": "v", "type": "boolean"}]}`
	for _, k := range []struct{ file, content, options, column, value, text string }{
		{"a.jsonl", `{"v": true}`, "", flag, "true", "1"},
		{"a.jsonl", `{"v": "12\u0033"}`, "", "JSON", `"123"`, "123"},
		{"a.parquet", parquetOf(t, []row[bool]{{true}}), "", flag, "true", "1"},
		{"a.parquet", parquetOf(t, []row[[]int32]{{[]int32{1}}}), "", "JSON", "[1]", "[1]"},
		{"a.parquet", parquetOf(t, []row[int64]{{7}}), "", "DECIMAL(4,2)", "7.00", "7"},
		{"a.avro", avroOf(t, flagRecord, map[string]any{"v": true}), "", flag, "true", "1"},
		{"a.csv", "v\n\xe9\n", ", encoding = 'latin1'", "VARBINARY(9)", "\xe9", "é"},
		{"a.csv", "v\n4b\n", ", binary_format = 'hex'", "VARBINARY(9)", "K", "4b"},
		{"v=7/a.csv", "id\n1\n", "", "DECIMAL(4,2)", "7.00", "7"},
		{"v=7/a.jsonl", `{"id": 1}`, "", "DECIMAL(4,2)", "7.00", "7"},
	} {
		c := connect(t, shared.Get(t), "CREATE TABLE t (id INT, c "+k.column+", s TEXT)", "CREATE TABLE u (id INT, v "+k.column+", s TEXT)")
		from := "FROM '" + c.write(k.file, k.content) + "' WHERE @v IS NOT NULL WITH reload" + k.options
		for _, set := range []string{"c = @v, s = @v", "s = @v, c = @v", "c = @v, s = CONCAT(@v)", "c = NULLIF(@v, ''), s = IFNULL(@v, '')"} {
			c.job("IMPORT INTO t SET %s %s", set, from)
			require.Equal(t, []string{k.value + "|" + k.text}, c.lines("SELECT DISTINCT c, s FROM t"), "%s of %s", set, k.file)
		}
		c.job("IMPORT INTO u SET s = @v %s", from)
		require.Equal(t, []string{k.value + "|" + k.text}, c.lines("SELECT v, s FROM u"), k.file)
	}
}

func TestBytesPassThroughAnExpressionOnlyUnchanged(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (b BLOB, s TEXT)")
	from := "FROM '" + c.write("a.csv", "v\n\xff\n") + "'"
	c.refused("IMPORT INTO t SET b = @v, s = UPPER(@v) "+from, "not valid UTF-8")
	c.refused("IMPORT INTO t SET b = @v, s = IFNULL(@v, '') "+from, "not valid UTF-8")
	c.job("IMPORT INTO t SET b = NULLIF(@v, ''), s = HEX(@v) %s WHERE LENGTH(@v) = 1", from)
	require.Equal(t, []string{"\xff|FF"}, c.lines("SELECT * FROM t"))
}

func TestLoadDataComputesWithAVariableAsInsertDoes(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (n INT, s VARCHAR(9) COLLATE utf8mb4_bin, x VARCHAR(40))",
		"CREATE TABLE u LIKE t", "INSERT INTO u VALUES (5, 'A', '')")
	c.db.SetMaxOpenConns(1)
	c.lines("SET @rate = 3e0, @half = 5e-1, @exact = 1.50, @word = 'a' COLLATE utf8mb4_general_ci, @bytes = CAST('é' AS BINARY), @raw = X'FF'")
	for _, e := range []string{
		"n / @rate", "ROUND(n * @half)", "n * @exact", "@word = 'A'", "@word = s", "CHAR_LENGTH(@bytes)", "HEX(@raw)", "IFNULL(@unset, n)",
	} {
		c.lines("DELETE FROM t")
		c.lines("INSERT INTO t SELECT n, s, %s FROM u", e)
		_, err := loadData(t, c.db, "5\tA\n", "INTO TABLE t (n, s) SET x = "+e)
		require.NoError(t, err, e)
		require.Len(t, c.lines("SELECT DISTINCT x FROM t"), 1, e)
	}
}

func TestLoadDataHasMySQLsCharacterSets(t *testing.T) {
	t.Parallel()
	for _, k := range []struct{ set, bytes, text string }{
		{"latin1", "\x80\x81\x9d", "€\u0081\u009d"}, {"latin2", "\x96", "\u0096"}, {"latin7", "\x80", "\u0080"},
		{"cp866", "\xfc\xfd", "ⁿ²"}, {"hebrew", "\x9f\xaf", "\u009f‾"},
	} {
		c := connect(t, shared.Get(t), "CREATE TABLE t (s TEXT, b BLOB)")
		for _, list := range []string{"(s)", "(@v) SET s = @v, b = @v"} {
			_, err := loadData(t, c.db, k.bytes+"\n", "INTO TABLE t CHARACTER SET "+k.set+" "+list)
			require.NoError(t, err)
		}
		require.Equal(t, []string{k.text, k.text}, c.lines("SELECT s FROM t"))
	}
}

func TestATypedValueLoadsAsItIsMeantOrNotAtAll(t *testing.T) {
	t.Parallel()
	avroField := func(rest string, value any) string {
		return avroOf(t, `{"type": "record", "name": "r", "namespace": "x", "fields": [{"name": "v", `+rest+`}]}`, map[string]any{"v": value})
	}
	const onField = `"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2`
	const namesakes = `"type": {"type": "record", "name": "n", "fields": [{"name": "a", "type": {"type": "enum", "name": "p.S", "symbols": ["A"]}},
		{"name": "b", "type": {"type": "enum", "name": "x.p.S", "symbols": ["B"]}}, {"name": "c", "type": "p.S"}]}`
	c := connect(t, shared.Get(t), "CREATE TABLE t (v TEXT)")
	c.refused(importOf(c.write("long.avro", avroField(onField, []byte(strings.Repeat("1", 80)))), ""), "a decimal has 80 bytes")
	c.refused(importOf(c.write("late.avro", avroField(`"type": {"type": "int", "logicalType": "time-millis"}`, -1)), ""), "not a time of day")
	c.refused(importOf(c.write("late.parquet", parquetOf(t, []struct {
		V int32 `parquet:"v,time(millisecond)"`
	}{{-1}})), ""), "not a time of day")
	c.load(c.write("field.avro", avroField(onField, []byte("12"))), "")
	c.load(c.write("names.avro", avroField(namesakes, map[string]any{"a": "A", "b": "B", "c": "A"})), "")
	require.Equal(t, []string{"125.94", `{"a":"A","b":"B","c":"A"}`}, c.lines("SELECT v FROM t ORDER BY LENGTH(v)"))
}

func TestOnlyTheFieldItselfIsReadAsAField(t *testing.T) {
	t.Parallel()
	for _, k := range []struct{ column, set, value, point, want string }{
		{"DATETIME", "CONVERT_TZ(TRIM(@v), '+00:00', '+01:00')", "2027-01-05T23:30:00Z", ".", "2027-01-06 00:30:00"},
		{"JSON", "IF(@v = '[]', '[]', @v)", "[]", ".", "[]"},
		{"JSON", "IF(@v LIKE '[%', CAST(@v AS JSON), @v)", "[1]", ".", "[1]"},
		{"JSON", "NULLIF(NULLIF(NULLIF(NULLIF(NULLIF(NULLIF(@v, ''), 'a'), 'b'), 'c'), 'd'), 'e')", "1", ".", `"1"`},
		{"DOUBLE", "IF(@v <> '', @v / 1000, @v)", "1125", ",", "1.125"},
		{"DOUBLE", "REPLACE(@v, 'n/a', '0.00')", "1,5", ",", "1.5"},
		{"DOUBLE", "NULLIF(@v, '')", "1,234.50", ".", "1234.5"},
	} {
		c := connect(t, shared.Get(t), "CREATE TABLE t (c "+k.column+")")
		c.db.SetMaxOpenConns(1)
		c.lines("SET time_zone = '+02:00'")
		c.job("IMPORT INTO t SET c = %s FROM '%s' WITH decimal_separator = '%s'", k.set, c.write("a.jsonl", fmt.Sprintf(`{"v": %q}`, k.value)), k.point)
		require.Equal(t, []string{k.want}, c.lines("SELECT c FROM t"), k.set)
	}
}

func TestAFieldWithTwoReadingsIsRefusedInAnExpressionToo(t *testing.T) {
	t.Parallel()
	const twoReadings, besideComma = "has two readings", "may have decimals or thousands"
	c := connect(t, shared.Get(t), "CREATE TABLE t (other DOUBLE, day DATE, n INT, x DOUBLE)")
	for i, k := range []struct{ clause, rows, refusal, want string }{
		{"SET day = NULLIF(@v, '')", "1;03/04/27", twoReadings, ""},
		{"SET n = YEAR(CONCAT(@v, ' 10:00'))", "1;03/04/27", twoReadings, ""},
		{"WHERE DATE(@v) > '2027-01-01'", "1;03/04/27", twoReadings, ""},
		{"SET n = NULLIF(@v, '')", "1;1.5\n1;1.250", twoReadings, ""},
		{"SET n = REPLACE(@v, ' kg', '')", "1;1.250 kg", twoReadings, ""},
		{"SET x = CAST(@v AS DECIMAL(9,2))", "1;1.250", twoReadings, ""},
		{"SET x = @v * 2", "1,5;1.250", besideComma, ""},
		{"WHERE @v > 1000", "1,5;1.250", besideComma, ""},
		{"SET x = @v * 2", "1,5;1.250\n1;1.5", "", "2.5 3"},
		{"SET n = @v * 1000", "1;1.250", "", "1250"},
		{"SET n = REPLACE(@v, '.', '')", "1,5;1.250", "", "1250"},
		{"SET n = CONCAT(@v, '.250')", "1,5;1", "", "1"},
		{"SET day = JSON_UNQUOTE(JSON_EXTRACT(@v, '$[0]'))", `1;["03/04/27"]`, twoReadings, ""},
		{"SET n = CONCAT('-', TRIM(TRAILING '-' FROM @v))", "1;1.250-", twoReadings, ""},
		{"SET day = STR_TO_DATE(@v, '%d/%m/%y')", "1;03/04/27", "", "2027-04-03"},
	} {
		c.lines("DELETE FROM t")
		statement := fmt.Sprintf("IMPORT INTO t %s FROM '%s' WITH reload", k.clause, c.write(fmt.Sprint(i, ".csv"), "other;v\n"+k.rows+"\n"))
		if strings.HasPrefix(k.clause, "WHERE") {
			statement = strings.NewReplacer(k.clause, "", "WITH", k.clause+" WITH").Replace(statement)
		}
		if k.refusal != "" {
			c.refused(statement, k.refusal)
		} else {
			c.job("%s", statement)
		}
		require.Equal(t, k.want, strings.Join(c.lines("SELECT CONCAT_WS('', day, n, x) FROM t ORDER BY 1"), " "), k.clause)
	}
	_, err := loadData(t, c.db, "03/04/27\n", "INTO TABLE t (@v) SET n = 7, day = DATE(@v)")
	require.NoError(t, err)
	require.Equal(t, []string{"2003-04-27"}, c.lines("SELECT day FROM t WHERE n = 7"))
}
