package sources_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
)

// folderReading is several files of one import, with the rows that they must give or a word of their refusal.
type folderReading struct {
	name, table string
	files       []string
	options     string
	rows        []string
	refusal     string
}

func requireFolderReadings(t *testing.T, readings []folderReading) {
	for _, r := range readings {
		t.Run(r.name, func(t *testing.T) {
			c := connect(t, shared.Get(t), "CREATE TABLE t ("+r.table+")")
			for i, content := range r.files {
				c.write(fmt.Sprint(i, ".csv"), content)
			}
			if r.refusal != "" {
				c.refused(importOf(c.url("*.csv"), r.options), r.refusal)
			} else {
				c.load(c.url("*.csv"), r.options)
			}
			require.Equal(t, r.rows, c.lines("SELECT * FROM t ORDER BY 1"))
		})
	}
}

func TestADecimalCommaPutsThousandsInDoubt(t *testing.T) {
	t.Parallel()
	const exact, double, two = "id INT, kg DECIMAL(12,3)", "id INT, kg DOUBLE", "price DECIMAL(9,2), kg DOUBLE"
	const german, doubt = "id;kg\n1;12,50\n2;1.250\n", `line 3, column kg: "1.250" may have decimals or thousands`
	far := "id;kg\n1;12,50\n" + strings.Repeat("2;7"+strings.Repeat(" ", 200)+"\n", 60_000) + "3;1.250\n"
	requireReadings(t, []reading{
		{"a decimal", exact, "a.csv", german, "max_bad_rows = 5", nil, doubt},
		{"a longer scale", "id INT, kg DECIMAL(30,6)", "a.csv", german, "", nil, doubt},
		{"a double", double, "a.csv", german, "dry_run", nil, doubt},
		{"the comma comes later", double, "a.csv", "id;kg\n1;-1.250\n2;1.234.567\n", "", nil, "line 2"},
		{"between commas", "id INT, kg DECIMAL(9,2)", "a.csv", "id,kg\n1,\"1.234,50\"\n2,1.250\n", "", nil, doubt},
		{"in another column", two, "a.csv", "price;kg\n12,50;7\n3;1.250\n", "", nil, doubt},
		{"in another piece", exact, "a.csv", far, "", nil, "line 60003"},
		{"in strings of JSON", double, "a.jsonl", `{"kg": "1.234,5"}` + "\n" + `{"kg": "1.250"}`, "", nil, "decimal_separator"},

		{"told so", double, "a.csv", german, "decimal_separator = ','", []string{"1|12.5", "2|1250"}, ""},
		{"each has one reading", double, "a.csv", "id;kg\n1;12,50\n2;0.250\n", "", []string{"1|12.5", "2|0.25"}, ""},
		{"the column has its own mark", two, "a.csv", "price;kg\n2,50;1.250\n3;7.5\n", "", []string{"2.50|1.25", "3.00|7.5"}, ""},
		{"a number of JSON", "kg DOUBLE", "a.jsonl", `{"kg": "1.234,5"}` + "\n" + `{"kg": 1.250}`, "", []string{"1.25", "1234.5"}, ""},
	})
	requireFolderReadings(t, []folderReading{
		{"in another part", double, []string{"id;kg\n1;1.250\n", "id;kg\n2;12,5\n"}, "", nil, "1.csv, line 2"},
		{"in another writer's file", double, []string{"id,kg\n1,1.250\n", "id;kg\n2;12,5\n"}, "", []string{"1|1.25", "2|12.5"}, ""},
	})
}

func TestAColumnsDatesHaveOneOrder(t *testing.T) {
	t.Parallel()
	const table, mixed = "day DATE", "day\n25/12/2027\n12/26/2027\n"
	requireReadings(t, []reading{
		{"two orders", table, "a.csv", mixed, "", nil, "another order"},
		{"short years", "day DATETIME", "a.csv", "day\n99/12/31 10:00\n31/12/99 10:00\n", "", nil, "another order"},
		{"told so", table, "a.csv", mixed, "date_format = 'dmy', max_bad_rows = 1", []string{"2027-12-25"}, ""},
		{"beside dates that need none", table, "a.csv", "day\n25/12/2027\n2027-12-26\nDec 27 2027\n01/01/2028\n", "",
			[]string{"2027-12-25", "2027-12-26", "2027-12-27", "2028-01-01"}, ""},
	})
	requireFolderReadings(t, []folderReading{
		{"each file has its own", table, []string{"day\n25/12/2027\n", "day\n12/26/2027\n"}, "", []string{"2027-12-25", "2027-12-26"}, ""},
		{"among others", table, []string{"day\n25/12/2027\n", mixed, "day\n25/12/2027\n"}, "", nil, "1.csv, line 2"},
	})
}

func TestAnExtraFieldIsNoSpareDelimiter(t *testing.T) {
	t.Parallel()
	const table, bare, ask = "code TEXT, note TEXT", "header = false", "trailing_delimiter = 'spare'"
	requireReadings(t, []reading{
		{"a file of changes", table, "a.csv", "I,a,\nD,b,\n", bare, nil, ask},
		{"an exporter's", table, "a.csv", "x\ta\t\n", "dialect = 'mysql'", nil, ask},
		{"told of a field", table, "a.csv", "x,a,\n", bare + ", trailing_delimiter = 'field'", nil, "3 fields"},
	})
	requireFolderReadings(t, []folderReading{
		{"only one file has it", table, []string{"a,\n", "x,b,\n"}, bare, nil, ask},
		{"told so", table, []string{"a,\n", "x,b,\n"}, bare + ", " + ask, []string{"a|<null>", "x|b"}, ""},
		{"all with rows have it", table, []string{"a,,\n", "", "\n", "x,b,\n"}, bare, []string{"a|<null>", "x|b"}, ""},
	})
}

func TestTheOnlyFileThatEndsInAValueMayBeCut(t *testing.T) {
	t.Parallel()
	const table = "n INT"
	requireFolderReadings(t, []folderReading{
		{"the only one", table, []string{"n\n10\n", "n\n20\n3", "n\n40\n"}, "", nil, "1.csv, line 3: the file ends in the middle"},
		{"its quote is closed", table, []string{"n\n1\n", "n\n\"2\"", "n\n3\n"}, "", []string{"1", "2", "3"}, ""},
		{"its writer's habit", table, []string{"n\n", "n\n", "n\n1"}, "", []string{"1"}, ""},
		{"two writers", table, []string{"n\n1\n", "n\n2\n", "n\n3", "n\n4"}, "", []string{"1", "2", "3", "4"}, ""},
	})
}

func TestARowOfNullsIsNotDropped(t *testing.T) {
	t.Parallel()
	const table, file, ask = "kg INT, cm INT", "kg,cm\n1,2\n,\n3,4\n", "line 3: this line has only delimiters"
	both, gap := []string{"1|2", "3|4"}, "kg,cm\n1,2\n,\n"+strings.Repeat(strings.Repeat(" ", 200)+"\n", 60_000)
	requireReadings(t, []reading{
		{"between rows", table, "a.csv", file, "max_bad_rows = 1", nil, ask},
		{"the next row is in another piece", table, "a.csv", gap + "3,4\n", "", nil, ask},
		{"told to load", table, "a.csv", file, "empty_rows = 'load'", []string{"<null>|<null>", "1|2", "3|4"}, ""},
		{"told to skip", table, "a.csv", file, "empty_rows = 'skip'", both, ""},
		{"the table takes none", "kg INT NOT NULL, cm INT", "a.csv", file, "", both, ""},
		{"the others have ids", "kg INT AUTO_INCREMENT PRIMARY KEY, cm INT", "a.csv", file, "", both, ""},
		{"below the last row", table, "a.csv", gap + ",\r\n,\r\n\x1a", "", both[:1], ""},
	})
}

func TestAHeaderWithMostlyNewNamesIsNoRow(t *testing.T) {
	t.Parallel()
	const table, top, other = "name TEXT, note TEXT, city TEXT", "name,note,city\nAnn,a,Oslo\n", "joined files one by one"
	requireReadings(t, []reading{
		{"a year", "name TEXT, note TEXT", "a.csv", "name,note\nAnn,a\n2027,name\nb,Bob\n", "", nil, other},
		{"one has moved", table, "a.csv", top + "sku,name,colour\n7,Bob,red\nsku,name,colour\n", "", nil, other},
		{"the first has stayed", table, "a.csv", top + "name,sku,colour\nBob,7,red\n", "", nil, other},
		{"after a byte order mark", table, "a.csv", top + "\ufeffsku,size,colour\n7,8,red\n", "", nil, other},
		{"it is a bad row", "id INT, a INT, b INT", "a.csv", "id,a,b\n1,2,3\nx,y,id\n4,5,6\n", "max_bad_rows = 1", nil, other},

		{"told so", table, "a.csv", top + "b,name,c\n", "repeated_header = 'load'", []string{"Ann|a|Oslo", "b|name|c"}, ""},
		{"a field is no name", table, "a.csv", top + "b@x,name,c\n", "", []string{"Ann|a|Oslo", "b@x|name|c"}, ""},
		{"other rows have names too", table, "a.csv", top + "b,name,c\nd,city,7\n", "", []string{"Ann|a|Oslo", "b|name|c", "d|city|7"}, ""},
	})
}

func TestAPageWithAColumnOfItsOwnIsNoRow(t *testing.T) {
	t.Parallel()
	const table, ignore, wraps = "id INT, kg INT", "ignore_unknown_columns, max_bad_rows = 5", "wraps rows"
	const rows = `[{"id": 2, "kg": 3}, {"id": 4, "kg": 5}]`
	requireReadings(t, []reading{
		{"a list", table, "a.json", `{"id": 1, "rows": ` + rows + "}", ignore, nil, wraps},
		{"after an empty page", table, "a.json", `{"id": 0, "rows": []}` + "\n" + `{"id": 1, "rows": [{"ID": 2, "Kg": 3}]}`, ignore, nil, wraps},
		{"further in", table, "a.json", `{"data": {"rows": ` + rows + `}, "id": 1}`, ignore, nil, wraps},
		{"a grid", table, "a.json", `{"id": 1, "columns": ["id", "kg"], "data": [[2, 3]]}`, ignore, nil, wraps},
		{"a row with children", table, "a.json", `{"id": 1, "kg": 8, "legs": ` + rows + "}", ignore, []string{"1|8"}, ""},
		{"a row with one part", table, "a.json", `{"id": 1, "before": {"id": 1, "kg": 2}}`, ignore, []string{"1|<null>"}, ""},
	})
}

func TestAFolderMayStandForNull(t *testing.T) {
	t.Parallel()
	const table, file, ask = "id INT, hub TEXT", "id\n1\n", "null_folder"
	requireReadings(t, []reading{
		{"DuckDB's", table, "hub=NULL/a.csv", file, "max_bad_rows = 1", nil, ask},
		{"Python's", table, "hub=None/a.jsonl", `{"id": 1}`, "", nil, ask},
		{"Flink's", table, "hub=__DEFAULT_PARTITION__/a.csv", file, "", []string{"1|<null>"}, ""},
		{"told of NULL", table, "hub=null/a.csv", file, "null_folder = 'null'", []string{"1|<null>"}, ""},
		{"told of text", table, "hub=NULL/a.csv", file, "null_folder = 'text'", []string{"1|NULL"}, ""},
		{"the file has the column", table, "hub=NULL/a.csv", "id,hub\n1,\n", "", []string{"1|<null>"}, ""},
	})
}

func TestMySQLShellsBinaryColumnsNeedTheirFormat(t *testing.T) {
	t.Parallel()
	const table, mysql, ask = "id INT, image BLOB", "dialect = 'mysql'", "MySQL Shell"
	requireReadings(t, []reading{
		{"by its name", table, "db@t@@0.tsv", "1\tYWJj\n", mysql, nil, ask},
		{"by its values", table, "a.tsv", "1\t\\N\n2\tYWJj\\nYQ==\n", mysql, nil, ask},
		{"told so", table, "db@t.tsv", "1\tYWJj\\nYQ==\n", mysql + ", binary_format = 'base64'", []string{"1|abca"}, ""},
		{"another value is none", table, "a.tsv", "1\tYQ==\n2\tb\n", mysql, []string{"1|YQ==", "2|b"}, ""},
		{"no column is binary", "id INT, note TEXT", "db@t@0.tsv", "1\tYQ==\n", mysql, []string{"1|YQ=="}, ""},
	})
}

func TestParquetStringsAndUUIDsSuitTheirColumns(t *testing.T) {
	t.Parallel()
	var ids, documents strings.Builder
	require.NoError(t, parquet.Write(&ids, []struct {
		ID [16]byte `parquet:"id,uuid"`
	}{{[16]byte([]byte("0123456789abcdef"))}}))
	require.NoError(t, parquet.Write(&documents, []struct {
		Doc string `parquet:"doc"`
	}{{"[12345678901234567890.12]"}}))
	requireReadings(t, []reading{
		{"16 bytes", "id BINARY(16)", "a.parquet", ids.String(), "", []string{"0123456789abcdef"}, ""},
		{"room for the text", "id BINARY(36)", "a.parquet", ids.String(), "", []string{"30313233-3435-3637-3839-616263646566"}, ""},
		{"digits in a string", "doc JSON", "a.parquet", documents.String(), "", nil, "would round"},
	})
}
