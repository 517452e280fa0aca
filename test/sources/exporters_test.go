package sources_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultsOfExporters(t *testing.T) {
	t.Parallel()
	const table = "id INT PRIMARY KEY, note VARCHAR(20), seal VARBINARY(20), kg DECIMAL(6,2), seen DATETIME(2)"
	want := []string{`1|a, b\|ok!|12.50|2027-01-05 13:05:06.25`, "2|<null>|<null>|<null>|<null>"}
	for _, e := range []struct{ name, dialect, file, content, asks string }{
		{"BigQuery's CSV", "bigquery", "t-000000000000.csv", "id,note,seal,kg,seen\n1,\"a, b\\\",b2sh,12.5,2027-01-05 13:05:06.25 UTC\n2,,,,\n", ""},
		{"BigQuery's JSON", "bigquery", "t.json", `{"id":"1","note":"a, b\\","seal":"b2sh","kg":"12.5","seen":"2027-01-05T13:05:06.25"}` + "\n" + `{"id":"2"}`, ""},
		{"Snowflake", "snowflake", "data_0_0_0.csv", `1,a\, b\\,6F6B21,12.50,2027-01-05 05:05:06.250 -0800` + "\n" + `2,\\N,\\N,\\N,\\N` + "\n", "dialect"},
		{"Snowflake's JSON", "snowflake", "data_0_0_0.json", `{"ID":1,"KG":12.5,"NOTE":"a, b\\","SEAL":"6F6B21","SEEN":"2027-01-05 13:05:06.250 Z"}` + "\n" + `{"ID":2}`, "binary_format"},
		{"bcp", "bcp", "t.dat", "1\ta, b\\\t6F6B21\t12.50\t2027-01-05 13:05:06.2500000\r\n2\t\t\t\t\r\n", "dialect"},
		{"sqlcmd", "sqlcmd", "t.csv", "id;note ;seal    ;kg   ;seen\r\n--;-----;--------;-----;----\r\n 1;a, b\\;0x6F6B21;12.50;2027-01-05 13:05:06.250\r\n" +
			" 2;NULL ;NULL    ; NULL;NULL\r\n\r\n(2 rows affected)\r\n", "report_lines"},
		{"Oracle", "oracle", "t.csv", "\n\"ID\",\"NOTE\",\"SEAL\",\"KG\",\"SEEN\"\n1,\"a, b\\\",6F6B21,12.5,05-JAN-27 02.05.06.250000000 PM EUROPE/OSLO\n" +
			"2,\"\",,,\n\n2 rows selected.\n\n", "report_lines"},
		{"Db2", "db2", "t.del", "1,\"a, b\\\",\"ok!\",+0012.50,\"2027-01-05-13.05.06.250000\"\n2,,,,\n", "dialect"},
	} {
		requireReadings(t, []reading{{e.name, table, e.file, e.content, "dialect = '" + e.dialect + "'", want, ""}})
		if e.asks != "" {
			requireReadings(t, []reading{{e.name + " with no option", table, e.file, e.content, "", nil, e.asks}})
		}
	}
}

func TestMarkersInDoubt(t *testing.T) {
	t.Parallel()
	const table = "id INT PRIMARY KEY, note VARCHAR(20)"
	var far strings.Builder // past the top of the file, and among records that are cut many at a time
	for id := range 30_000 {
		fmt.Fprintf(&far, "%d,Nuuk %d\n", 10_000+id, id)
	}
	var readings []reading
	for marker, option := range map[string]string{"NULL": "null", "null": "null", `\\N`: "snowflake", "\x00": "nul_field"} {
		readings = append(readings, reading{"late " + option, table, "a.csv", "id,note\n" + far.String() + "99998," + marker + "\r\n99999,x\n", "", nil, option})
	}
	requireReadings(t, append(readings, []reading{
		{"NULL", table, "a.csv", "id,note\n1,NULL\n2,\"NULL\"\n", "null = 'NULL'", []string{"1|<null>", "2|NULL"}, ""},
		{"a word", table, "a.csv", "id,note\n1,NULL\n", `null = '\\N'`, []string{"1|NULL"}, ""},
		{"its writer has another", table, "a.csv", "id,note\n1,NULL\n2,\\N\n", "", []string{"1|NULL", "2|<null>"}, ""},
		{"the column takes no NULL", table + " NOT NULL", "a.csv", "id,note\n1,NULL\n", "", []string{"1|NULL"}, ""},
		{"Namibia", table, "a.csv", "id,note\n1,NA\n", "", []string{"1|NA"}, ""},
		{"R", table, "a.csv", "\"id\",\"note\"\n1,NA\n", "", nil, "may stand for NULL"},
		{"in a number", "id INT, n INT", "a.csv", "id,n\n1,NULL\n", "", nil, "null = 'NULL'"},
		{"with only an escape", table, "a.csv", "id,note\n1,\\\\N\n", `escape = '\\'`, nil, "snowflake"},
		{"a quoted nothing in a number", "id INT, n INT", "a.csv", "id,n\n1,\"\"\n", "", nil, "null = ''"},
		{"bcp's empty string", table, "a.csv", "id,note\n1,\x00\n", "nul_field = 'empty'", []string{"1|"}, ""},
		{"Snowflake's escapes", table, "data_0_1_0.csv", "id,note\n1,c:\\\\x\n", "", nil, "dialect = 'snowflake'"},
		{"a date in the name", table, "scans_2027_1_5.csv", "id,note\n1,c:\\\\x\n", "", []string{`1|c:\\x`}, ""},
		{"Snowflake with quotes", table, "a.csv", "1,\"c:\\n\"\n2,\\\\N\n", `dialect = 'snowflake', quote = '"'`, []string{`1|c:\n`, "2|<null>"}, ""},
	}...))
}

func TestSetMayDealWithAMarker(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, hub TEXT, note TEXT)")
	from := " FROM '" + c.write("a.csv", "id,h,n\n1,NULL,\\\\N\n") + "'"
	c.refused("IMPORT INTO t SET hub = UPPER(@h), note = UPPER(@n)"+from, "may stand for NULL")
	c.refused(`IMPORT INTO t SET hub = UPPER(@h), note = NULLIF(NULLIF(@n, 'NULL'), '\\\\N')`+from, "may stand for NULL")
	c.run(`IMPORT INTO t SET hub = TRIM(@h), hub = NULLIF(hub, 'NULL')` + from + " WITH dry_run, ignore_unknown_columns")
	c.run(`IMPORT INTO t SET hub = NULLIF(@h, "NULL"), note = NULLIF(@n, '\\\\N')` + from)
	require.Equal(t, []string{"1|<null>|<null>"}, c.lines("SELECT * FROM t"))
}

func TestLinesOfAReport(t *testing.T) {
	t.Parallel()
	const one, two, skip = "code VARCHAR(20)", "code VARCHAR(20), hub VARCHAR(9)", "report_lines = 'skip'"
	requireReadings(t, []reading{
		{"a ruler", two, "a.csv", "code,hub\n----,---\nA1,OSL\n", "", nil, "report_lines"},
		{"rulers of pages", two, "a.csv", "code,hub\n----,---\nA1,OSL\n\ncode,hub\n----,---\n-,-\n(2 rows)\n", skip, []string{"-|-", "A1|OSL"}, ""},
		{"a row of dashes", two, "a.csv", "code,hub\n----,---\n", "report_lines = 'load'", []string{"----|---"}, ""},
		{"short dashes", two, "a.csv", "code,hub\n-,-\n", "", []string{"-|-"}, ""},
		{"a count", one, "a.csv", "code\nA1\n(1 row)\n", "", nil, "report_lines"},
		{"a count with no header", one, "a.csv", "A1\r\n\r\n(1 rows affected)\r\n", "header = false", nil, "report_lines"},
		{"a count among columns", two, "a.csv", "code|hub\nA1|OSL\n(1 row)\n", "", nil, "report_lines"},
		{"its blank lines", one, "a.csv", "code\nA1\n\n\n2 rows selected.\n\nSQL> spool off\n", skip, []string{"<null>", "A1"}, ""},
		{"a quoted count", one, "a.csv", "code\n\"(1 row)\"\n", "", []string{"(1 row)"}, ""},
	})
}

func TestEncodedBytesInDoubt(t *testing.T) {
	t.Parallel()
	const table = "id INT PRIMARY KEY, seal VARBINARY(20)"
	nulls := "id,seal\n"
	for id := range 300 {
		nulls += fmt.Sprintf("%d,\n", 10+id)
	}
	requireReadings(t, []reading{
		{"base64", table, "a.csv", nulls + "1,AP8Qqw==\n", "", nil, "binary_format = 'base64'"},
		{"base64 with no padding", table, "a.csv", "id,seal\n1,AP8Q\n2,qwAP8Qqw\n", "", nil, "binary_format = 'base64'"},
		{"0x", table, "a.csv", "id,seal\n1,0x\n2,0x00ff\n", "", nil, "binary_format = 'hex'"},
		{"capitals", table, "a.json", `{"id":1,"seal":"00FF10"}`, "", nil, "binary_format = 'hex'"},
		{"base64 in lines", "id INT, seal BLOB", "a.csv", "id,seal\n1,\"" + strings.Repeat("AP8Q", 19) + "\nAP8Qqw==\"\n", "", nil, "binary_format = 'base64'"},
		{"base64 for URLs", table, "a.csv", "id,seal\n1,AP8Q-_8Qqw==\n", "", nil, "base64 for URLs"},
		{"from pandas", table, "a.csv", "id,seal\n1,b'abc'\n2,b'\\x00\\xff'\n", "", nil, "Python"},
		{"too long for the column", "id INT, seal BINARY(4)", "a.csv", "id,seal\n1,00FF10AB\n", "", nil, "binary_format = 'hex'"},
		{"no row to skip", table, "a.csv", "id,seal\n1,0x00\n", "max_bad_rows = 5", nil, "binary_format = 'hex'"},
		{"a later batch clears it", "id INT, seal VARBINARY(20)", "a.csv", "id,seal\n1,iPad\n" + strings.Repeat("0,\n", 2000) + "2,LF-1\n", "", append(slices.Repeat([]string{"0|<null>"}, 2000), "1|iPad", "2|LF-1"), ""},
		{"by chance", table, "a.csv", "id,seal\n1,AB12\n2,LF-1\n", "", []string{"1|AB12", "2|LF-1"}, ""},
		{"raw", table, "a.csv", "id,seal\n1,0x00\n", "binary_format = 'raw'", []string{"1|0x00"}, ""},
	})
}

func TestMembersThatAnExporterLeavesOut(t *testing.T) {
	t.Parallel()
	const table, plain = "id INT PRIMARY KEY, kg INT DEFAULT 7", `{"id":1}`
	requireReadings(t, []reading{
		{"BigQuery's name", table, "t000000000012.json", plain, "", nil, "missing_member"},
		{"Databricks' name", table, "part-00000-tid-48219-0a1b2c3d-4e5f-4a6b-8c7d-9e0f1a2b3c4d-12-1-c000.json", plain, "", nil, "missing_member"},
		{"BigQuery's integers", table, "t.json", `{"id":"1"}`, "", nil, "missing_member"},
		{"Snowflake's name", table, "data_0_3_0.json", plain, "", nil, "missing_member"},
		{"a first object with no integer", "id INT, note TEXT, kg INT DEFAULT 7", "t.json", `{"note":"a"}` + "\n" + `{"id":"1"}`, "", nil, "missing_member"},
		{"a code with zeros", table, "t.json", `{"id":"007"}`, "", []string{"7|7"}, ""},
		{"some integers in quotes", table, "t.json", `{"id":"1"}` + "\n" + `{"id":2}`, "", []string{"1|7", "2|7"}, ""},
		{"its writer has null", table, "t000000000012.json", `{"id":"1"}` + "\n" + `{"id":"2","kg":null}`, "", []string{"1|7", "2|<null>"}, ""},
		{"a folder of zeros", table, "000000000000/t.json", plain, "", []string{"1|7"}, ""},
		{"no sign", table, "t-202701051305.json", plain, "", []string{"1|7"}, ""},
	})
}

func TestSetHidesNoSignOfAnExporter(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, kg INT DEFAULT 7)")
	c.refused("IMPORT INTO t SET id = @id + 1 FROM '"+c.write("t.json", `{"id":"1"}`)+"'", "missing_member")
}

func TestADialectLeavesACommaInDoubt(t *testing.T) {
	t.Parallel()
	const table, file, oracle = "id INT, kg DECIMAL(9,3)", "\"ID\";\"KG\"\n1;1,125\n", "dialect = 'oracle'"
	requireReadings(t, []reading{
		{"no separator", table, "a.csv", file, oracle, nil, "decimal_separator"},
		{"only decimals", table, "a.csv", "id;kg\n1;12,5\n", oracle, nil, "decimal_separator = ','"},
		{"a comma", table, "a.csv", file, oracle + ", decimal_separator = ','", []string{"1|1.125"}, ""},
		{"a point", table, "a.csv", file, oracle + ", decimal_separator = '.'", []string{"1|1125.000"}, ""},
		{"one reading", table, "a.csv", "id;kg\n1;1.125\n2;1,125.5\n", oracle, []string{"1|1.125", "2|1125.500"}, ""},
	})
}

func TestTimesInNamedZones(t *testing.T) {
	t.Parallel()
	const table = "seen DATETIME"
	requireReadings(t, []reading{
		{"America", table, "a.csv", "seen\n2027-01-05 13:05:06 America/New_York\n2027-01-05 1:05:07 PM America/Lima\n", "", []string{"2027-01-05 18:05:06", "2027-01-05 18:05:07"}, ""},
		{"half an hour twice", table, "a.csv", "seen\n2027-04-04 01:45:00 Australia/Lord_Howe\n", "", nil, "show twice"},
		{"two hours twice", table, "a.csv", "seen\n2027-10-31 01:30:00 Antarctica/Troll\n", "", nil, "show twice"},
		{"just before", table, "a.csv", "seen\n2027-04-04 01:15:00 Australia/Lord_Howe\n", "", []string{"2027-04-03 14:15:00"}, ""},
	})
}

func TestATornRowTakesNoSoundOneWithIt(t *testing.T) {
	t.Parallel()
	const table, sound, skip = "id INT, hub TEXT", `{"id":3,"hub":"A{\"}"}`, "max_bad_rows = 1"
	var readings []reading
	for torn, end := `{"id":2,"hub":"Be\"r"}`, 1; end < len(torn); end++ {
		readings = append(readings, reading{fmt.Sprint(end), table, "a.json", `{"id":1}` + "\n" + torn[:end] + sound + "\n", skip, nil, "line 2"})
	}
	requireReadings(t, append(readings,
		reading{"with no line breaks", table, "a.json", `{"id":1}{"id":2,"hub":"B` + sound, skip, nil, "line 2"},
		reading{"a nested object", table, "a.json", `{"id":1}` + "\n" + `{"id":2,"hub":{"x":1}` + "\n", skip, []string{"1|<null>"}, ""}))
}

func TestCenturiesInDoubt(t *testing.T) {
	t.Parallel()
	const table, file = "id INT, built DATE", "id,built\n1,17-DEC-65\n2,17-DEC-49\n"
	requireReadings(t, []reading{
		{"no option", table, "a.csv", file, "", nil, "two_digit_years"},
		{"only an order", table, "a.csv", "id,built\n1,01/02/30\n", "date_format = 'dmy'", nil, "two_digit_years"},
		{"Oracle's format", table, "a.csv", file, "date_format = 'DD-MON-RR'", nil, "two_digit_years"},
		{"Oracle", table, "a.csv", file, "dialect = 'oracle'", []string{"1|1965-12-17", "2|2049-12-17"}, ""},
		{"Excel", table, "a.csv", file, "two_digit_years = 1930", []string{"1|1965-12-17", "2|1949-12-17"}, ""},
		{"all agree", table, "a.csv", "id,built\n1,17-DEC-29\n2,17-DEC-70\n", "", []string{"1|2029-12-17", "2|1970-12-17"}, ""},
		{"SQL's own", table, "a.csv", "id,built\n1,65-12-17\n", "", []string{"1|2065-12-17"}, ""},
		{"Db2's time", "id INT, t TIME", "a.csv", "id,t\n1,13.05.06\n2,13.05\n", "", []string{"1|13:05:06", "2|00:00:13"}, ""},
	})
}

func TestPaddingWithNoHeaderIsInDoubt(t *testing.T) {
	t.Parallel()
	const table, bare = "id INT, note VARCHAR(20)", "header = false"
	far := strings.Repeat("10001,Nuuk\r\n", 30_000) // past the top, and among records that are cut many at a time
	requireReadings(t, []reading{
		{"NULL", table, "a.csv", "  1,NULL  \r\n", bare, nil, "sqlcmd"},
		{"a late NULL", table, "a.csv", far + "2,NULL        \r\n" + far, bare, nil, "sqlcmd"},
		{"a late NULL in front", "note VARCHAR(20), id INT", "a.csv", strings.Repeat("a,1\n", 90_000) + "NULL        ,2\n" + strings.Repeat("a,1\n", 99), bare, nil, "sqlcmd"},
		{"under a header", table, "a.csv", "id,note\n1,NULL  \n", "", nil, "sqlcmd"},
		{"values", table, "a.csv", "  1,ab    \r\n 20,cde   \r\n", bare, nil, "sqlcmd"},
		{"a number's NULL", "id INT, note VARCHAR(20), n TEXT", "a.csv", "  1,a,   NULL\n", bare, nil, "sqlcmd"},
		{"the dialect", table, "a.csv", "  1,NULL  \r\n 20,cde   \r\n", bare + ", dialect = 'sqlcmd'", []string{"1|<null>", "20|cde"}, ""},
		{"spaces that are meant", table, "a.csv", "  1,ab  \n", bare + ", report_lines = 'load'", []string{"1|ab  "}, ""},
		{"a word that is meant", table, "a.csv", "1,NULL  \n", bare + `, null = '\\N'`, []string{"1|NULL  "}, ""},
		{"a CHAR column's export", table, "a.csv", "1,ab  \n2,cde \n", bare, []string{"1|ab  ", "2|cde "}, ""},
		{"no columns in line", table, "a.csv", " 1,ab \n 20,cde \n", bare, []string{"1|ab ", "20|cde "}, ""},
	})
}

func TestORCIsNamed(t *testing.T) {
	t.Parallel()
	const table, orc = "id INT", "ORC\n\x06\x00\x08\x01\x82\xf4\x03\x03ORC\x17"
	requireReadings(t, []reading{
		{"by its name", table, "a.snappy.orc", orc, "", nil, "is ORC"},
		{"as text", table, "000000_0", orc, "dialect = 'hive'", nil, "is ORC"},
		{"as Parquet", table, "a.parquet", orc, "", nil, "is ORC"},
		{"a header", "orc INT", "a.csv", "ORC\n1\n", "", []string{"1"}, ""},
	})
}

func TestAvrosStringKeepsItsDigitsInAJSONColumn(t *testing.T) {
	t.Parallel()
	file := func(doc string) string {
		return avroWith(t, `{"name": "doc", "type": ["null", "string"]}`, map[string]any{"doc": doc})
	}
	requireReadings(t, []reading{
		{"long", "doc JSON", "a.avro", file(`[12345678901234567890.123]`), "", nil, "digits"},
		{"short", "doc JSON", "a.avro", file(`[12.125]`), "", []string{"[12.125]"}, ""},
	})
}

func TestARowThatADefaultTookPastTheLimitIsNotExported(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, body LONGTEXT)")
	c.load(c.write("a.csv", "id,body\n1,"+strings.Repeat("x", 16<<20-200)+"\n"), "")
	c.run("EXPORT INTO '"+c.url("before")+"/' FROM TABLE t WITH format = 'parquet'",
		"ALTER TABLE t ADD note VARCHAR(500) NOT NULL DEFAULT '"+strings.Repeat("y", 400)+"'")
	c.refused("EXPORT INTO '"+c.url("after")+"/' FROM TABLE t WITH format = 'parquet'", "primary key", "would not import")
}
