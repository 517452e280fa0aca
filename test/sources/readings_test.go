package sources_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// reading is a file with the rows that it must give, or else a word of its refusal.
type reading struct {
	name, table, file, content, options string
	rows                                []string
	refusal                             string
}

func requireReadings(t *testing.T, readings []reading) {
	for _, r := range readings {
		t.Run(r.name, func(t *testing.T) {
			c := connect(t, shared.Get(t), "CREATE TABLE t ("+r.table+")")
			if url := c.write(r.file, r.content); r.refusal != "" {
				c.refused(importOf(url, r.options), r.refusal)
			} else {
				c.load(url, r.options)
			}
			require.Equal(t, r.rows, c.lines("SELECT * FROM t ORDER BY 1"))
		})
	}
}

func TestLastFieldOrSpareDelimiter(t *testing.T) {
	t.Parallel()
	const charges, file, bare = "hub INT, id INT PRIMARY KEY, price INT, refund INT", "hub=7/a.csv", "header = false"
	requireReadings(t, []reading{
		{"both fit", charges, file, "7,1001,250,\n", bare, nil, "trailing_delimiter"},
		{"a field", charges, file, "7,1001,250,\n", bare + ", trailing_delimiter = 'field'", []string{"7|1001|250|<null>"}, ""},
		{"spare", charges, file, "1001,250,3,\n", bare + ", trailing_delimiter = 'spare'", []string{"7|1001|250|3"}, ""},
		{"an exporter's", charges, file, "7,1001,250,\n", bare + ", dialect = 'postgresql'", []string{"7|1001|250|<null>"}, ""},
		{"a later row tells", charges, file, "7,1,2,\n7,2,3,4\n", bare, []string{"7|1|2|<null>", "7|2|3|4"}, ""},
		{"the types say field", "id INT, hub CHAR(3), n INT", "hub=OSL/a.csv", "1,OSL,\n", bare, []string{"1|OSL|<null>"}, ""},
		{"the types say spare", "id INT, hub INT, note TEXT", file, "1,fragile,\n", bare, []string{"1|7|fragile"}, ""},
		{"the folder's column is last", "id INT, n INT, hub INT", file, "1,2,\n", bare, []string{"1|2|7"}, ""},
	})
}

func TestRowsAboveASecondHeaderAreNoTitles(t *testing.T) {
	t.Parallel()
	const table, ignore = "id INT PRIMARY KEY, hub CHAR(3), kg INT", "ignore_unknown_columns"
	requireReadings(t, []reading{
		{"it has gained a column", table, "a.csv", "id,hub,clerk\n1,OSL,ann\nid,hub,kg,clerk\n2,BGO,7,bob\n", ignore, nil, "skip_rows"},
		{"it has lost one", table, "a.csv", "id,hub,clerk\n1,OSL,ann\nid,hub\n2,BGO\n", ignore, nil, "skip_rows"},
		{"it has another delimiter", table, "a.csv", "id;hub;clerk\n1;OSL;ann\nid,hub\n2,BGO\n", ignore, nil, "skip_rows"},
		{"the first has one column", table, "a.csv", "id\n1\nid,hub\n2,BGO\n", "", nil, "skip_rows"},
		{"it is a row", "id INT, status TEXT, amount INT", "a.csv", "id,field,also\n2,status,amount\n3,kg,\n", ignore, nil, "skip_rows"},
		{"two delimiters fit", "id TEXT, hub TEXT", "a.csv", "id;x,hub\n1;y,OSL\n", ignore, nil, "delimiter"},
		{"told so", table, "a.csv", "id\n1\nid,hub\n2,BGO\n", "skip_rows = 2", []string{"2|BGO|<null>"}, ""},
		{"titles that name columns", table, "a.csv", "Hub,OSL\nID,night 7\n\nid,hub\n2,BGO\n", ignore, []string{"2|BGO|<null>"}, ""},
	})
}

func TestABadRowTakesNoOtherRowsWithIt(t *testing.T) {
	t.Parallel()
	const table, skip = "id INT PRIMARY KEY, item VARCHAR(12), n INT CHECK (n < 9)", "max_bad_rows = 5"
	requireReadings(t, []reading{
		{"too long", table, "a.csv", "id,item,n\n1,\"Big pipe,1\n2,box,1\n3,pipe 12\",1\n", skip, nil, "read as rows"},
		{"too wide", table, "a.csv", "id,item,n\n1,1,\"Big\n2,pipe 12\",1\n", skip, nil, "read as rows"},
		{"closed by another's quote", table, "a.csv", "id,item,n\n1,\"Big,1\n2,\",x\",1\n", skip, nil, "read as rows"},
		{"a check", "id INT, item TEXT, n INT CHECK (LENGTH(item) < 5)", "a.csv", "id,item,n\n1,\"a,1\n2,b\",1\n", skip + ", quote = '\"'", nil, "read as rows"},
		{"a stray escape", table, "a.txt", "1\tbox\t1\\\n2\tbox\t1\n", skip + ", dialect = 'mysql'", nil, "read as rows"},
		{"tabs, and a short line", "id INT, item TEXT, n INT", "a.tsv", "id\titem\tn\n1\t\"Big\n2\tbox\t1\n3\t12\"\t1\n", "", nil, "read as rows"},
		{"a first field of two lines", "item VARCHAR(5), n INT", "a.csv", "item,n\n\"Storgata 1\nOslo\",1\nBodø,2\n", skip, []string{"Bodø|2"}, ""},
		{"only prose", table, "a.csv", "id,item,n\n1,\"a long, long\nnote, on two, lines\",1\n2,\"a\nb\",1\n", skip, []string{"2|a\nb|1"}, ""},
	})
}

func TestDateFormatsHaveOneMeaning(t *testing.T) {
	t.Parallel()
	var readings []reading
	for _, c := range [][3]string{
		{"%d/%m/%Y", "20110412", "2011-04-12 00:00:00"},
		{"%d/%m/%Y", "20091231235958", "2009-12-31 23:59:58"},
		{"%m/%d/%Y", "99991231", "9999-12-31 00:00:00"},
		{"%d/%m/%Y", "20112027", "2027-11-20 00:00:00"},
		{"%d/%m/%Y", "25121010", "1010-12-25 00:00:00"},
		{"%d/%m/%Y", "20110431", ""},
		{"ddd MM/DD/YYYY", "Sat 04/03/2027", "2027-04-03 00:00:00"},
		{"Day, MM/DD/YY", "\"Saturday, 04/03/27\"", "2027-04-03 00:00:00"},
		{"DY MM/DD/YYYY", "Sat 04/03/2027", "2027-04-03 00:00:00"},
		{"day/month/year", "03/04/27", "2027-04-03 00:00:00"},
		{"dd.MM.yyyy HH:mm", "03.04.2027 10:05", "2027-04-03 10:05:00"},
		{"DD/MM/CCYY", "03/04/2027", "2027-04-03 00:00:00"},
		{"ccc dd/MM/yyyy", "Sat 03/04/2027", "2027-04-03 00:00:00"},
		{"mdy", "04/03/27", "2027-04-03 00:00:00"},
		{"today: MM/DD/YYYY", "04/03/2027", ""},
	} {
		r := reading{c[0] + " " + c[1], "at DATETIME", "a.csv", "at\n" + c[1] + "\n", "date_format = '" + c[0] + "'", []string{c[2]}, ""}
		if c[2] == "" {
			r.rows, r.refusal = nil, "date_format"
		}
		readings = append(readings, r)
	}
	requireReadings(t, readings)
}

func TestDecodersReplaceNothing(t *testing.T) {
	t.Parallel()
	wide := func(text string) string { return strings.Join(strings.Split(text, ""), "\x00") + "\x00" }
	const notes, documents, halfPair = "id INT, note TEXT", "doc JSON", "\x3d\xd8"
	asParquet := func(doc string) string {
		var out strings.Builder
		require.NoError(t, parquet.Write(&out, []struct {
			Doc string `parquet:"doc,json"`
		}{{doc}}))
		return out.String()
	}
	requireReadings(t, []reading{
		{"half a pair in UTF-16", notes, "a.csv", "\xff\xfe" + wide("id,note\n1,a") + halfPair + wide("\n"), "", nil, "not valid UTF-16"},
		{"the same in JSON Lines", notes, "a.jsonl", "\xff\xfe" + wide(`{"note":"`) + halfPair + wide(`"}`), "", nil, "not valid UTF-16"},
		{"half a character", notes, "a.csv", "\xff\xfe" + wide("id,note\n1,a") + "b", "", nil, "not valid UTF-16"},
		{"a replacement character that is meant", notes, "a.csv", "\ufeffid,note\n1,\ufffd\n", "encoding = 'latin1'", []string{"1|\ufffd"}, ""},
		{"half a pair in a document", documents, "a.tsv", "doc\n[\"\\ud83d\"]\n", "", nil, "not valid JSON"},
		{"a whole pair", documents, "a.tsv", "doc\n[\"\\ud83d\\ude00\"]\n", "", []string{`["😀"]`}, ""},
		{"digits in Parquet's JSON", documents, "a.parquet", asParquet(`[12345678901234567890.12]`), "", nil, "would round"},
		{"a double in Parquet's JSON", documents, "a.parquet", asParquet(`[0.10000000000000001]`), "", []string{"[0.1]"}, ""},
		{"a dump's first value", "code TEXT, n INT", "a.txt", "\ufeffA\t1\n", "dialect = 'mysql'", []string{"\ufeffA|1"}, ""},
		{"a mark before a dump's number", notes, "a.txt", "\ufeff1\tA\n", "dialect = 'mysql'", []string{"1|A"}, ""},
		{"CR, and a quoted CRLF", notes, "a.csv", "1,\"a\r\nb\"\r2,c\r", "header = false", []string{"1|a\r\nb", "2|c"}, ""},
		{"CR, and an inch mark", notes, "a.csv", "1,5\" pipe\r2,\"a\nb\"\r", "header = false", []string{"1|5\" pipe", "2|a\nb"}, ""},
	})
	c := connect(t, shared.Get(t), "CREATE TABLE t (doc JSON)")
	require.EqualValues(t, 3140, c.refused(`INSERT INTO t VALUES ('["\\ud83d"]')`).Number)
}

func TestLongJSONStringAfterBadRows(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, body LONGTEXT)")
	var file strings.Builder
	var want []string
	for id, lines := range []int{15_000, 3500, 3500, 3500, 3500, 4000} {
		row := map[string]any{"id": id, "body": strings.Repeat("Dear \"customer\",\n", lines)}
		if lines == 3500 {
			row["signed"] = true
		} else {
			want = append(want, row["body"].(string))
		}
		require.NoError(t, json.NewEncoder(&file).Encode(row))
	}
	c.load(c.write("a.jsonl", file.String()), "max_bad_rows = 4")
	require.True(t, slices.Equal(want, c.lines("SELECT body FROM t ORDER BY id")), "a string was changed")
}

// Damage may change the lines that it hits. Every other row is stored unchanged, unless the import fails.
func TestDamageSparesOtherRows(t *testing.T) {
	t.Parallel()
	const rows, width = 12, 24
	c := connect(t, shared.Get(t), fmt.Sprintf("CREATE TABLE t (id INT, item VARCHAR(%d), n INT)", width))
	succeeded := 0
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 0))
		delimiter := []string{",", ";", "\t"}[random.IntN(3)]
		lines, spared := []string{"id,item,n"}, []string{""}
		for id := 1; id <= rows; id++ {
			item := fmt.Sprintf("%0*d", width, random.Int())
			lines, spared = append(lines, fmt.Sprintf("%d,%s,%d", id, item, seed)), append(spared, fmt.Sprintf("%d|%s|%d", id, item, seed))
		}
		for range 1 + random.IntN(3) {
			at := 1 + random.IntN(rows-2)
			line, cut := lines[at], random.IntN(len(lines[at])+1)
			switch spared[at] = ""; random.IntN(5) {
			case 0:
				lines[at] = line[:cut]
			case 1:
				lines[at] = line[:cut] + []string{"\"", ",", "\n", "\r", "\xff", "\x00"}[random.IntN(6)] + line[cut:]
			case 2:
				lines[at] = []string{"id,item,n", "id,item", "n,item,id"}[random.IntN(3)]
			case 3:
				lines[0], lines[at] = "id,item,other", "id,item,n"
				spared = make([]string, len(spared))
				for i := 1; i < at; i++ { // the first export has no n
					if fields := strings.Split(lines[i], ","); len(fields) == 3 && len(fields[1]) == width && fields[0] == fmt.Sprint(i) && fields[2] == fmt.Sprint(seed) {
						spared[i] = fields[0] + "|" + fields[1]
					}
				}
			default:
				lines[at] = strings.Replace(line, ",", ",\"", 1)
				lines[at+2], spared[at+2] = strings.Replace(lines[at+2], fmt.Sprint(",", seed), fmt.Sprint("\",", seed), 1), ""
			}
		}
		content := strings.ReplaceAll(strings.Join(lines, "\n"), ",", delimiter)
		c.lines("TRUNCATE t")
		if _, err := c.query(importOf(c.write(fmt.Sprint(seed, ".csv"), content), "max_bad_rows = 20, ignore_unknown_columns")); err != nil {
			c.requireCount(0)
			continue
		}
		succeeded++
		stored := "\n" + strings.Join(c.lines("SELECT * FROM t"), "\n")
		for _, row := range spared {
			require.Contains(t, stored, "\n"+row, "seed %d:\n%s", seed, content)
		}
	}
	require.Greater(t, succeeded, 20)
}

func TestRowsWithTheOtherLineEndAreNeverDropped(t *testing.T) {
	t.Parallel()
	const table, skip, mixed = "id INT PRIMARY KEY, hub CHAR(3)", "max_bad_rows = 1", "both CR and LF"
	requireReadings(t, []reading{
		{"returns below a feed", table, "a.csv", "id,hub\n1,OSL\r2,BGO\r3,TRD\r", skip, nil, "read as rows"},
		{"feeds below a return", table, "a.csv", "id,hub\r1,OSL\n2,BGO\n3,TRD\n", skip, nil, "read as rows"},
		{"objects with returns", table, "a.jsonl", "{\"id\":1}\r{\"id\":2}\r", skip, []string{"1|<null>", "2|<null>"}, ""},
		{"an object after a torn one", table, "a.jsonl", "{\"id\":\"x}{\"id\":2}\n", skip, nil, "read as rows"},
		{"a return in one bad row", table, "a.csv", "id,hub\n1,OS\rLO\n2,BGO\r\n", skip, []string{"2|BGO"}, ""},
		{"one bad object", table, "a.jsonl", "{\"id\":1,}\r\n{\"id\":2}\r\n", skip, []string{"2|<null>"}, ""},
		{"a dialect's header", table, "a.csv", "id,hub,x\r1,OSL,y\r", "dialect = 'postgresql', ignore_unknown_columns", nil, mixed},
		{"the whole file is skipped", table, "a.csv", "id,hub\r1,OSL\r", "line_end = 'crlf', header = false, skip_rows = 1", nil, mixed},
		{"only a blank line is left", table, "a.csv", "id,hub\r1,OSL\r\n\r\n", "line_end = 'crlf', header = false, skip_rows = 1", nil, mixed},
		{"the whole file is the header", table, "a.csv", "id,hub,x\r1,OSL,y\r", "line_end = 'lf', ignore_unknown_columns", nil, mixed},
	})
}

func TestTheOtherLineEndIsNeverStored(t *testing.T) {
	t.Parallel()
	const table, one, mixed = "tracking VARCHAR(20) PRIMARY KEY, hub VARCHAR(9)", "tracking VARCHAR(20), hub CHAR(1) DEFAULT '-'", "both CR and LF"
	requireReadings(t, []reading{
		{"joined with a CRLF file", table, "a.csv", "tracking,hub\rT1,OSL\rtracking,hub\r\nT1,BGO\r\n", "", nil, mixed},
		{"a last feed", table, "a.csv", "tracking,hub\rT1,OSL\rT2,BGO\n", "", []string{"T1|OSL", "T2|BGO"}, ""},
		{"a last feed after a quote", table, "a.csv", "tracking,hub\rT1,\"O\nL\"\rT2,\"BGO\"\n", "", []string{"T1|O\nL", "T2|BGO"}, ""},
		{"a last feed after a return", one, "a.csv", "tracking\rT1\r\n", "", []string{"T1|-"}, ""},
		{"one column, returns below a feed", one, "a.csv", "tracking\nT1\rT2\r", "", nil, mixed},
		{"one column, vouched for", one, "a.csv", "tracking\nT1\rT2\n", "line_end = 'lf'", []string{"T1\rT2|-"}, ""},
		{"one column, quoted", one, "a.csv", "tracking\r\n\"T1\rT2\"\r\nT3\r\n", "", []string{"T1\rT2|-", "T3|-"}, ""},
	})
}

func TestAFileOnOneLineIsNoBadRow(t *testing.T) {
	t.Parallel()
	const table, skip, held = "id INT PRIMARY KEY, hub CHAR(3)", "max_bad_rows = 1", "read as rows"
	requireReadings(t, []reading{
		{"an array", table, "a.json", `[{"id": 1}, {"id": 2}]`, skip, nil, held},
		{"an array of arrays", table, "a.json", "{\"id\": 3}\n" + `[[1, "OSL"], [2, "BGO"]]`, skip, nil, held},
		{"commas between", table, "a.json", `{"id": 1},{"id": 2}`, skip, nil, held},
		{"a wrapper", table, "a.json", `{"rows": [{"id": 1}, {"id": 2}]}` + "\n", skip, nil, held},
		{"a member for each column", table, "a.json", `{"id": {"0": 1, "1": 2}, "hub": {"0": "OSL", "1": "BGO"}}`, skip, nil, held},
		{"spare delimiters and returns", table, "a.csv", "id,hub\n1,OSL,\r2,BGO,", skip, nil, held},
		{"a prefix and two rows", table, "a.json", "{\"id\": 3}\n" + `7 {"id": 1}, {"id": 2}`, skip, nil, held},
		{"a log line", table, "a.json", "{\"id\": 2}\n2027-01-07 WARN retry {attempt 2}\n", skip, []string{"2|<null>"}, ""},
		{"the end of a torn row", table, "a.json", "{\"id\": 2}\n" + `"doc": {"kg": 5}}`, skip, []string{"2|<null>"}, ""},
		{"a log line with a payload", table, "a.json", "{\"id\": 2}\n" + `2027-01-07 INFO retry {"id": 5, "hub": "OSL"}`, skip, []string{"2|<null>"}, ""},
		{"the end of a torn list", table, "a.json", "{\"id\": 2}\n" + `"a"},{"sku": "b"},{"sku": "c"}]}`, skip, []string{"2|<null>"}, ""},
		{"the end of a torn array of rows", table, "a.json", "{\"id\": 3}\n" + `SL"},{"id": 1},{"id": 2}]`, skip, nil, held},
		{"a word and an array", table, "a.json", `rows = [{"id": 1}, {"id": 2}]`, skip, nil, held},
		{"a bad row with a list", table, "a.json", `{"id": 1, "legs": [{"n": 1}, {"n": 2}]}` + "\n" + `{"id": 2}`, skip, []string{"2|<null>"}, ""},
	})
}

func TestFirstAndLastFieldsOfTwoLinesAreOneRow(t *testing.T) {
	t.Parallel()
	const table, header = "sender VARCHAR(20), kg INT, receiver VARCHAR(20)", "sender\tkg\treceiver\n"
	const parcel, stored = "\"Gate 1\nOslo\"\t5\t\"Kai 2\nBergen\"\n", "Gate 1\nOslo|5|Kai 2\nBergen"
	tooLong := strings.Replace(parcel, "Kai 2", "Kai 2 by the old fish market", 1)
	requireReadings(t, []reading{
		{"tabs", table, "a.tsv", header + parcel, "", []string{stored}, ""},
		{"bars and CRLF", table, "a.csv", strings.NewReplacer("\t", "|", "\n", "\r\n").Replace(header + parcel), "", []string{strings.ReplaceAll(stored, "\n", "\r\n")}, ""},
		{"a bad one is skipped", table, "a.csv", strings.ReplaceAll(header+parcel+strings.Replace(parcel, "Bergen", "Bergen, by the fish market", 1), "\t", ";"), "max_bad_rows = 1", []string{stored}, ""},
		{"a row inside the first", table, "a.tsv", header + strings.Replace(parcel, "\n", "\na\t1\tb\n", 1), "", nil, "read as rows"},
		{"a row inside the last", table, "a.tsv", header + strings.Replace(tooLong, "Bergen", "a\t1\tb\nBergen", 1), "max_bad_rows = 1, quote = '\"'", nil, "read as rows"},
		{"a row between short ones", table, "a.csv", "sender,kg,receiver\n\"a\",1\rb,5,c\rd\n", "max_bad_rows = 1", nil, "read as rows"},
	})
}

func TestALineFeedInsideARowOfACRFileIsText(t *testing.T) {
	t.Parallel()
	const table, mixed = "id VARCHAR(9), note TEXT", "both CR and LF"
	requireReadings(t, []reading{
		{"unquoted", table, "a.csv", "id,note\r1,one\ntwo\r2,c\r", "", []string{"1|one\ntwo", "2|c"}, ""},
		{"no quotes", table, "a.tsv", "id\tnote\r1\tone\ntwo\r\t\nc\r", "quote = ''", []string{"<null>|\nc", "1|one\ntwo"}, ""},
		{"quoted after a space", table, "a.csv", "id, note\r1, \"one\ntwo\"\r", "", []string{"1|one\ntwo"}, ""},
		{"before a row", table, "a.csv", "id,note\r1,a\r\n2,b\r", "", nil, mixed},
		{"after a row", table, "a.csv", "id,note\r1,a\n\r2,b\r", "", nil, mixed},
		{"before a Ctrl-Z", table, "a.csv", "id,note\r1,a\n\x1a", "", nil, mixed},
		{"between rows", table, "a.csv", "id,note\r1,a\n2,b\r", "max_bad_rows = 1", nil, "read as rows"},
		{"one column", "id TEXT", "a.csv", "id\r1\n2\r", "", nil, mixed},
	})
}

func TestANestedRowIsToldFromATable(t *testing.T) {
	t.Parallel()
	const table, skip, held = "id INT, doc JSON", "max_bad_rows = 5", "read as rows"
	const page = `{"next": 2, "rows": [{"id": 1}, {"id": 2}]}` + "\n"
	requireReadings(t, []reading{
		{"a file's only row is bad", table, "a.json", `{"id": "n/a", "doc": {"k": [[1], [2]]}}`, skip, nil, ""},
		{"it has a member too many", table, "a.json", `{"id": 1, "seen": {"id": 1}}`, skip, nil, ""},
		{"a wrapper with an id", table, "a.json", `{"id": "x", "doc": [{"id": 1}, {"id": 2}]}`, skip, nil, held},
		{"a wrapper of arrays with an id", table, "a.json", `{"id": 7, "rows": [[1, 2], [3, 4]]}`, skip, nil, held},
		{"a list for a column", table, "a.json", `{"id": [1, 2], "doc": 7}`, skip, nil, held},
		{"a torn wrapper", table, "a.json", `{"id": 7, "rows": [{"id": 1}, {"id": 2}, {"i`, skip, nil, held},
		{"blanks around a table", table, "a.json", "\r\n\n" + `{"id": {"0": 1, "1": 2}}` + "\n\x1a", skip, nil, held},
		{"two pages", table, "a.json", page + page, skip, nil, held},
		{"a page whose members are ignored", table, "a.json", page, "ignore_unknown_columns", nil, "none of the table's columns"},
		{"a bulk request's action", table, "a.json", `{"index": {"id": 1}}` + "\n" + `{"id": 1}`, skip, []string{"1|<null>"}, ""},
		{"a row with children", table, "a.json", `{"id": 1, "legs": [{"id": 2}, {"id": 3}]}`, skip + ", ignore_unknown_columns", []string{"1|<null>"}, ""},
	})
}

func TestAPageOfListsIsNoRow(t *testing.T) {
	t.Parallel()
	const table, skip, ignore = "id INT, note TEXT", "max_bad_rows = 5", "ignore_unknown_columns"
	const page, row = `{"columns": ["id", "note"], "data": [[1, "a"], [2, "b"]]}` + "\n", `{"id": 3}` + "\n"
	const wraps, held = "write each row as an object", "read as rows"
	requireReadings(t, []reading{
		{"its members are ignored", table, "a.json", page, ignore, nil, wraps},
		{"two pages", table, "a.json", page + page, skip, nil, held},
		{"both options", table, "a.json", row + page, skip + ", " + ignore, nil, held},
		{"the table has more columns", table + ", kg INT", "a.json", page + page, skip, nil, held},
		{"a column has the name of its rows", table + ", data JSON", "a.json", page, ignore, nil, wraps},
		{"the header is the first list", table + ", kg INT", "a.json", row + `{"values": [["ID", "Note"], [1, "a"]]}`, skip, nil, held},
		{"no header", table, "a.json", row + `{"result": {"rows": [[1, "a,]"], [2, "b"]]}}`, skip, nil, held},
		{"no header, and fewer values", table + ", kg INT", "a.json", `{"rows": [[1, "a"], [2, "b"]]}`, ignore, nil, wraps},
		{"a last page of one row", table, "a.json", `{"rows": [{"id": 1}]}`, ignore, nil, wraps},
		{"after a word", table, "a.json", row + "data: " + page, skip, nil, held},
		{"rows by their keys after a word", table, "a.json", row + `data: {"7": {"id": 7}, "8": {"id": 8}}`, skip, nil, held},
		{"rows by their keys", table, "a.json", `{"a": {"id": 1}, "b": {"id": 2}}`, ignore, nil, wraps},
		{"three of them", table, "a.json", row + `{"a": {"id": 1}, "b": {"id": 2}, "c": {"id": 3}}`, skip, nil, held},
		{"a row in an envelope", table, "a.json", `{"offset": 7, "payload": {"id": 1}}`, ignore, nil, wraps},

		{"a row with lists", table, "a.json", `{"id": 1, "changed": ["note"], "path": [[1, 2], [3, 4]]}`, ignore, []string{"1|<null>"}, ""},
		{"a row that is only lists", "id INT, data JSON", "a.json", `{"data": [[1, 2]], "tags": ["x"]}`, ignore, []string{"<null>|[[1, 2]]"}, ""},
		{"a row that lacks every column", table, "a.json", `{"tags": ["x"], "by": {"name": "id"}, "text": ["[["]}`, ignore, []string{"<null>|<null>"}, ""},
		{"an event", table, "a.json", row + `{"before": {"id": 1}, "after": {"id": 2}}`, skip, []string{"3|<null>"}, ""},
		{"a line of statistics", table, "a.json", row + `{"histogram": [[1, 5, 0], [2, 7, 0]]}`, skip, []string{"3|<null>"}, ""},
		{"a log line that quotes a row", table, "a.json", row + `retry: {"id": 5, "by": {"id": 6}}`, skip, []string{"3|<null>"}, ""},
	})
}

func TestALastLineAfterALineFeedJoinsNoValue(t *testing.T) {
	t.Parallel()
	const table, mixed = "id INT, note TEXT", "both CR and LF"
	requireReadings(t, []reading{
		{"a total", table, "a.csv", "id,note\r1,a\r2,b\nTOTAL\n", "", nil, mixed},
		{"two lines", table, "a.csv", "id,note\r1,a\r2,b\n\nTOTAL\n2 rows\n\n", "max_bad_rows = 5", nil, mixed},
		{"the value is quoted", table, "a.csv", "id,note\r1,\"a\nb\"\n", "", []string{"1|a\nb"}, ""},
		{"a CR ends its row", table, "a.csv", "id,note\r1,a\nb\r\n", "", []string{"1|a\nb"}, ""},
		{"nothing ends its row", table, "a.csv", "id,note\r1,a\nb", "", []string{"1|a\nb"}, ""},
		{"it is not the last row", table, "a.csv", "id,note\r1,a\nb\r2,c\n", "", []string{"1|a\nb", "2|c"}, ""},
	})
}

func TestByteOrderMarksOfJoinedFilesAreNotStored(t *testing.T) {
	t.Parallel()
	const codes, numbers, bare, mark = "code VARCHAR(9), n INT", "n INT, code VARCHAR(9)", "header = false", "\ufeff"
	requireReadings(t, []reading{
		{"before a number", numbers, "a.csv", "1,A\r\n" + mark + "2,B\r\n", bare, []string{"1|A", "2|B"}, ""},
		{"before a quote", numbers, "a.csv", mark + "1,A\n" + mark + "\"2\",B\n", bare, []string{"1|A", "2|B"}, ""},
		{"of empty files", numbers, "a.csv", mark + mark + "1,A\n" + mark + mark + "2,B\n" + mark, bare, []string{"1|A", "2|B"}, ""},
		{"in UTF-16", numbers, "a.csv", "\xff\xfe1\x00,\x00A\x00\n\x00\xff\xfe2\x00,\x00B\x00\n\x00", bare, []string{"1|A", "2|B"}, ""},
		{"in JSON Lines", codes, "a.jsonl", `{"code": "A"}` + "\n" + mark + `{"n": 2}` + "\n" + mark, "", []string{"<null>|2", "A|<null>"}, ""},
		{"before text", codes, "a.csv", mark + "A,1\r\n" + mark + "B,2\r\n", bare, nil, "byte order mark"},
		{"the first file has none", codes, "a.csv", "A,1\n" + mark + "B,2\n", bare + ", max_bad_rows = 1", nil, "byte order mark"},

		{"values hold them elsewhere", codes, "a.csv", mark + "A" + mark + ",1\n" + mark + "B,2\n", bare, []string{"A" + mark + "|1", mark + "B|2"}, ""},
		{"a quoted value's", codes, "a.csv", "A,1\n\"" + mark + "B\",2\n", bare, []string{"A|1", mark + "B|2"}, ""},
		{"an exporter's value's", codes, "a.csv", "A,1\n" + mark + "B,2\n", bare + ", dialect = 'postgresql'", []string{"A|1", mark + "B|2"}, ""},
		{"a value's below a header", codes, "a.csv", "code,n\n" + mark + "B,2\n", "", []string{mark + "B|2"}, ""},
		{"a binary value's", "code VARBINARY(9), n INT", "a.csv", "A,1\n" + mark + "B,2\n", bare, []string{"A|1", mark + "B|2"}, ""},
	})
}

func TestASecondHeaderWithOtherColumnsIsNoRow(t *testing.T) {
	t.Parallel()
	const table, first, other = "code VARCHAR(9), origin VARCHAR(9), dest VARCHAR(9), via VARCHAR(9)", "code,origin,dest\n1,OSL,BGO\n", "joined files one by one"
	requireReadings(t, []reading{
		{"as many", table, "a.csv", first + "code,via,origin\n2,TRD,OSL\n", "", nil, other},
		{"it begins with a new one", table, "a.csv", first + "\ufeff\"Via\",Code,Dest\r\nTRD,2,OSL\n", "", nil, other},
		{"its first two are new", table + ", kg TEXT", "a.csv", first + "kg,via,code\n7,TRD,2\n", "", nil, other},
		{"it is a bad row", "code INT, origin TEXT, dest TEXT, via TEXT", "a.csv", first + "code,via,origin\n2,TRD,OSL\n", "max_bad_rows = 1", nil, other},
		{"fewer", table, "a.csv", first + "code,via\n2,TRD\n", "max_bad_rows = 5", nil, other},
		{"both have one that is ignored", table, "a.csv", "code,origin,clerk\n1,OSL,ann\n" + strings.Repeat("1,OSL,ann\n", 200) + "code,via,clerk\n2,TRD,bob\n", "ignore_unknown_columns", nil, other},

		{"told so", table, "a.csv", first + "code,via,origin\n", "repeated_header = 'load'", []string{"1|OSL|BGO|<null>", "code|via|origin|<null>"}, ""},
		{"a value is no name", table, "a.csv", first + "code,via,x!\n", "", []string{"1|OSL|BGO|<null>", "code|via|x!|<null>"}, ""},
		{"a name is there twice", table, "a.csv", first + "code,via,via\n", "", []string{"1|OSL|BGO|<null>", "code|via|via|<null>"}, ""},
		{"one column", table, "a.csv", "code\nvia\n", "", []string{"via|<null>|<null>|<null>"}, ""},
	})
}

func TestPandasRangeIndexIsAColumn(t *testing.T) {
	t.Parallel()
	const table = "id BIGINT AUTO_INCREMENT PRIMARY KEY, amount INT"
	saved := func(index string) string {
		var out strings.Builder
		require.NoError(t, parquet.Write(&out, []struct {
			Amount int32 `parquet:"amount"`
		}{{10}, {20}, {30}}, parquet.MaxRowsPerRowGroup(2), parquet.KeyValueMetadata("pandas", `{"index_columns": [`+index+`]}`)))
		return out.String()
	}
	ranging := func(name string, start, stop, step int64) string {
		return saved(fmt.Sprintf(`{"kind": "range", "name": %s, "start": %d, "stop": %d, "step": %d}`, name, start, stop, step))
	}
	generated := []string{"1|10", "2|20", "3|30"}
	requireReadings(t, []reading{
		{"consecutive", table, "a.parquet", ranging(`"ID"`, 1001, 1004, 1), "", []string{"1001|10", "1002|20", "1003|30"}, ""},
		{"falling", "id INT PRIMARY KEY, amount INT", "a.parquet", ranging(`"id"`, 5, -6, -5), "", []string{"-5|30", "0|20", "5|10"}, ""},
		{"the only column", "id INT", "a.parquet", ranging(`"id"`, 7, 10, 1), "ignore_unknown_columns", []string{"7", "8", "9"}, ""},
		{"of more rows than the file has", table, "a.parquet", ranging(`"id"`, 1001, 1009, 1), "", nil, "index=True"},
		{"with no step", table, "a.parquet", ranging(`"id"`, 1, 1, 0), "", nil, "index=True"},

		{"a folder has it", "id INT, amount INT", "id=7/a.parquet", ranging(`"id"`, 1, 9, 1), "", []string{"7|10", "7|20", "7|30"}, ""},
		{"no name", table, "a.parquet", ranging("null", 0, 3, 1), "", generated, ""},
		{"no column of the table", table, "a.parquet", ranging(`"line"`, 7, 10, 1), "", generated, ""},
		{"the file has the column too", table, "a.parquet", ranging(`"amount"`, 7, 10, 1), "", generated, ""},
		{"a stored index", table, "a.parquet", saved(`"amount"`), "", generated, ""},
	})
}

func TestALineFeedInMySQLsCRLFExportCutsNoRow(t *testing.T) {
	t.Parallel()
	const one, first, last = "name TEXT", "name TEXT, id INT", "id INT, name TEXT"
	const mysql, crlf, bare = "dialect = 'mysql', max_bad_rows = 5", "dialect = 'mysql', max_bad_rows = 5, line_end = 'crlf'", "may be a value's"
	requireReadings(t, []reading{
		{"one column", one, "a.txt", "Acme\nAS\r\nBeta\r\n", crlf, nil, bare},
		{"in the first value", first, "a.txt", "Acme\nAS\t1\r\nBeta\t2\r\n", crlf, nil, bare},
		{"in the last value", last, "a.txt", "1\tAcme\nAS\r\n2\tBeta\r\n", crlf, nil, bare},
		{"before the first value", first, "a.txt", "Beta\t2\r\n\nAS\t1\r\n", crlf, nil, bare},
		{"after an escaped CR", first, "a.txt", "Acme\\\r\nAS\t1\r\nBeta\t2\r\n", mysql, nil, bare},
		{"far down", first, "a.txt", strings.Repeat("Beta\t2\r\n", 40_000) + "Acme\nAS\t1\r\n", mysql, nil, bare},
		{"one column, not told", one, "a.txt", "Acme\nAS\r\nBeta\r\n", mysql, nil, bare},
		{"two columns, not told", last, "a.txt", "1\tAcme\n\n\nAS\r\n2\tBeta\r\n", mysql, nil, bare},

		{"told of LF", one, "a.txt", "a\nb\r\nc\r\n", mysql + ", line_end = 'lf'", []string{"a", "b\r", "c\r"}, ""},
		{"a few values end in CR", one, "a.txt", "a\nb\nc\r\n", mysql, []string{"a", "b", "c\r"}, ""},
		{"whole rows end in either", last, "a.txt", "1\ta\r\n2\tb\n3\tc\r\n", crlf, []string{"1|a", "2|b", "3|c"}, ""},
		{"the same, not told", last, "a.txt", "1\ta\r\n2\tb\n3\tc\r\n", mysql, []string{"1|a\r", "2|b", "3|c\r"}, ""},
		{"a value ends in a backslash", one, "a.txt", "a\\\\\r\nb\r\n", crlf, []string{`a\`, "b"}, ""},
		{"a bad row", last, "a.txt", "1\ta\r\n2\r\n3\tc\r\n", crlf, []string{"1|a", "3|c"}, ""},
	})
}

func TestARowOfListsIsNoPage(t *testing.T) {
	t.Parallel()
	const table, ignore = "tokens JSON, spans JSON", "ignore_unknown_columns, max_bad_rows = 5"
	const row = `{"tokens": ["a"], "spans": [[0, 2]], "meta": {"unit": "tokens"}}` + "\n"
	requireReadings(t, []reading{
		{"a text names one of its members", table, "a.json", row, ignore, []string{`["a"]|[[0, 2]]`}, ""},
		{"its only column", "spans JSON", "a.json", `{"tags": ["Spans"], "spans": [[0, 2]]}`, ignore, []string{"[[0, 2]]"}, ""},
		{"a text names a column that it lacks", table + ", label TEXT", "a.json", strings.Replace(row, `"tokens"}`, `"label"}`, 1), ignore, []string{`["a"]|[[0, 2]]|<null>`}, ""},
		{"it is a bad row", table, "a.json", row + `{"tokens": []}`, "max_bad_rows = 1", []string{"[]|<null>"}, ""},
	})
}

func TestASecondHeaderWithAnUnknownNameIsNoRow(t *testing.T) {
	t.Parallel()
	const numbers, texts = "id INT, amount INT, customer INT", "email TEXT, name TEXT, city TEXT"
	const charges, people = "id,amount,customer,note_id\n1,100,7,55\n", "email,name,city,note_id\na@x,Ann,Oslo,1\n"
	const ignore, skip, other = "ignore_unknown_columns", "ignore_unknown_columns, max_bad_rows = 5", "joined files one by one"
	requireReadings(t, []reading{
		{"it is a bad row", numbers, "a.csv", charges + "id,note,amount,customer\n2,56,200,8\n", skip, nil, other},
		{"it begins with two new names", numbers, "a.csv", charges + "\ufeffnote,shop, ID ,Amount\n56,9,2,200\n", skip, nil, other},
		{"it begins with no name", numbers, "a.csv", charges + ",id,amount,customer\n0,2,200,8\n", skip, nil, other},
		{"it reads as a row", texts, "a.csv", people + "note,email,name,city\n2,b@x,Bob,Rome\n", ignore, nil, other},
		{"it has both columns", "email TEXT, name TEXT", "a.csv", people + "email,note,name,town\n", ignore, nil, other},
		{"nothing is ignored", texts + ", zip TEXT", "a.csv", "email,name,city,zip\na,b,c,d\nemail,land,name,city\n", "", nil, other},

		{"told so", texts, "a.csv", people + "email,note,name,city\n", ignore + ", repeated_header = 'load'", []string{"a@x|Ann|Oslo", "email|note|name"}, ""},
		{"a row has two names", texts, "a.csv", people + "b@x,name,city,\n", ignore, []string{"a@x|Ann|Oslo", "b@x|name|city"}, ""},
		{"a row has a number", texts, "a.csv", people + "email,name,city,2\n", ignore, []string{"a@x|Ann|Oslo", "email|name|city"}, ""},
		{"a bad row has one name", numbers, "a.csv", charges + "total,amount,,\n", skip, []string{"1|100|7"}, ""},
	})
}

func TestPaddingAtAFilesEndJoinsNoValue(t *testing.T) {
	t.Parallel()
	const table, top, padded = "id INT, note TEXT", "id,note\r\n1,a", "NUL bytes"
	requireReadings(t, []reading{
		{"Ctrl-Z after a value", table, "a.csv", top + "\x1a", "", []string{"1|a"}, ""},
		{"after a line", table, "a.csv", top + "\r\n\x1a\x1a", "", []string{"1|a"}, ""},
		{"before a joined file's header", "a TEXT, b TEXT", "a.csv", "a,b\r\nx,y\r\n\x1aa,b\r\nz,w\r\n\x1a", "", []string{"x|y", "z|w"}, ""},
		{"before a quoted one", "a TEXT, b TEXT", "a.csv", "\"a\",\"b\"\r\nx,y\r\n\x1a\"a\",\"b\"\r\nz,w\r\n", "", []string{"x|y", "z|w"}, ""},
		{"after a quote", table, "a.csv", "1,\"a\"\x1a", "header = false", []string{"1|a"}, ""},
		{"in one column", "note TEXT", "a.csv", "note\na\n\x1a", "", []string{"a"}, ""},
		{"in JSON Lines", table, "a.jsonl", `{"id": 1}` + "\r\n\x1a", "", []string{"1|<null>"}, ""},
		{"NULs after a value", table, "a.csv", top + "\x00\x00", "", nil, padded},
		{"NULs in one column", "note TEXT", "a.csv", "note\na\n\x00\x00", "", nil, padded},
		{"their row is skipped", table, "a.csv", top + "\r\n2,b\x00", "max_bad_rows = 1", []string{"1|a"}, ""},
		{"after an escaped escape", table, "a.txt", "1\ta\\\\\x1a", "dialect = 'mysql'", []string{`1|a\`}, ""},

		{"it is escaped", table, "a.txt", "1\ta\\\x1a", "dialect = 'mysql'", []string{"1|a\x1a"}, ""},
		{"they are quoted", table, "a.csv", "id,note\n1,\"a\x00\x1a\"", "", []string{"1|a\x00\x1a"}, ""},
		{"a line end follows", table, "a.csv", top + "\x1a\x00\n", "", []string{"1|a\x1a\x00"}, ""},
		{"other values have NULs", table, "a.csv", top + "\x00\n2,b\x00", "", []string{"1|a\x00", "2|b\x00"}, ""},
		{"other values have Ctrl-Z", table, "a.csv", top + "\x1a\n2,b\x1a", "", []string{"1|a\x1a", "2|b\x1a"}, ""},
		{"the column is binary", "id INT, note BLOB", "a.csv", top + "\x00\x1a", "", []string{"1|a\x00\x1a"}, ""},
		{"the column is dropped", "id INT", "a.csv", top + "\x00", "ignore_unknown_columns", []string{"1"}, ""},
	})
}

func TestCtrlZOfAJoinedFileJoinsNoValue(t *testing.T) {
	t.Parallel()
	const numbers, texts, bare, doubt = "id INT, note TEXT", "name TEXT, note TEXT", "header = false", "begins with Ctrl-Z"
	const raws = "name VARBINARY(9), note TEXT"
	requireReadings(t, []reading{
		{"before a number", numbers, "a.csv", "1,a\r\n\x1a2,b\r\n\x1a\x1a3,c\x1a", bare, []string{"1|a", "2|b", "3|c"}, ""},
		{"far down", numbers, "a.csv", strings.Repeat("\r\n", 200_000) + "\x1a2,b\r\n", bare, []string{"2|b"}, ""},
		{"the second header was cut off", numbers, "a.csv", "id,note\r\n1,a\r\n\x1a2,b\r\n", "", []string{"1|a", "2|b"}, ""},
		{"before a mark", numbers, "a.csv", "\ufeff1,a\r\n\x1a\ufeff2,b\r\n\x1a", bare, []string{"1|a", "2|b"}, ""},
		{"before a quote", texts, "a.csv", "\"a\",b\r\n\x1a\"c,d\",e\r\n\x1a", bare, []string{"a|b", "c,d|e"}, ""},
		{"on a line of its own", texts, "a.csv", "a,b\r\n\x1a\r\nc,d\r\n", bare, []string{"a|b", "c|d"}, ""},
		{"before text", texts, "a.csv", "a,b\r\n\x1ac,d\r\n\x1a", bare + ", max_bad_rows = 1", nil, doubt},
		{"before text, under a header", texts, "a.csv", "name,note\r\na,b\r\n\x1ac,d\r\n", "", nil, doubt},
		{"lines end in LF", texts, "a.csv", "a,b\n\x1ac,d\n\x1a", bare, nil, doubt},
		{"lines end in CR", texts, "a.csv", "name,note\ra,b\r\x1aname,note\rc,d\x1a", "", []string{"a|b", "c|d"}, ""},
		{"before a header of one name", "name TEXT", "a.csv", "name\r\na\r\n\x1aname\r\nb\r\n\x1a", "repeated_header = 'skip'", []string{"a", "b"}, ""},
		{"before bytes", raws, "a.csv", "a,b\r\n\x1ac,d\r\n\x1a", bare, nil, doubt},
		{"before quoted bytes", raws, "a.csv", "\"a\",b\r\n\x1a\"c\",d\r\n\x1a", bare, []string{"a|b", "c|d"}, ""},
		{"before bytes far down", raws, "a.csv", "a,b" + strings.Repeat("\r\n", 200_000) + "\x1ac,d\r\n\x1a", bare, nil, doubt},
		{"before a mark and text", texts, "a.csv", "a,b\r\n\x1a\ufeffc,d\r\n", bare, nil, "byte order mark"},

		{"other values have it", texts, "a.csv", "a,b\x1ar\r\n\x1ac,d\r\n", bare, []string{"\x1ac|d", "a|b\x1ar"}, ""},
		{"it is quoted", texts, "a.csv", "a,b\r\n\"\x1ac\",d\r\n", bare, []string{"\x1ac|d", "a|b"}, ""},
		{"no file of DOS", texts, "a.csv", "a,b\n\x1ac,d\n", bare, []string{"\x1ac|d", "a|b"}, ""},
		{"an exporter's", texts, "a.csv", "name,note\r\n\x1ac,d\r\n", "dialect = 'postgresql'", []string{"\x1ac|d"}, ""},
		{"the column is binary", "name BLOB, note TEXT", "a.csv", "\x1ac,d\r\n", bare, []string{"\x1ac|d"}, ""},
		{"other bytes have it", raws, "a.csv", "a\x1a,b\r\n\x1ac,d\r\n\x1a", bare + ", max_bad_rows = 1", []string{"\x1ac|d", "a\x1a|b"}, ""},
		{"the only column is binary", "name BLOB", "a.csv", "\x1ac\r\n\x1a", bare, []string{"\x1a", "\x1ac"}, ""},
		{"it is the delimiter", numbers, "a.csv", "\x1aa\r\n", bare + ", delimiter = '\x1a'", []string{"<null>|a"}, ""},
	})
}

func TestAPartOfAPrettyPrintedDocumentIsNoRow(t *testing.T) {
	t.Parallel()
	const table, skip, pretty = "id INT", "max_bad_rows = 50", "pretty-printed"
	const row = `{"id": 3}` + "\n"
	requireReadings(t, []reading{
		{"a child", table, "a.json", "{\n  \"id\": 1,\n  \"legs\": [\n    {\"id\": 2}\n  ]\n}\n", skip, nil, pretty},
		{"an object to a line", table, "a.json", "[\r\n{\"id\": 1},\r\n{\"id\": 2}\r\n]", skip, nil, pretty},
		{"commas first", table, "a.json", "[\n{\"id\": 1}\n,{\"id\": 2}\n]", skip, nil, pretty},
		{"far down", table, "a.json", strings.Repeat(row, 40_000) + "{\"by\":\n\n{\"id\": 2}\n}\n", skip, nil, pretty},
		{"an array that is cut off", table, "a.json", "[\n" + row, skip, nil, pretty},
		{"a member that is cut off", table, "a.json", "{\n  \"legs\": [\n    " + row, skip, nil, pretty},
		{"a list that is cut off", table, "a.json", "{\"legs\": [\n{\"id\": 1},\n" + row, skip, nil, pretty},
		{"a long child", table, "a.json", "{\"legs\": [\n{\"id\": 1" + strings.Repeat(" ", 2<<20) + "}\n]}", skip, nil, pretty},
		{"cut off after its first child", table, "a.json", `{"id": 1, "legs": [` + "\n" + row, skip, nil, pretty},
		{"the same, and joined to other rows", table, "a.json", `{"id": 1, "legs": [` + "\n" + row + row, skip, nil, pretty},

		{"a torn row before a long one", table, "a.json", "{\"legs\":\n{\"id\": 1" + strings.Repeat(" ", 2<<20) + "}\n" + row, skip, []string{"1", "3"}, ""},
		{"two torn rows", table, "a.json", "{\"id\": 1,\n{\"id\": 2, \"by\": {},\n{\"id\"\n" + row, skip, []string{"3"}, ""},
		{"a torn row", table, "a.json", `{"id": 1, "legs": "[` + "\n" + row + row, skip, []string{"3", "3"}, ""},
		{"a stray comma", table, "a.json", `{"id": 1},` + "\n" + row, skip, []string{"3"}, ""},
		{"one row on three lines", table, "a.json", "{\n\"id\": 1\n}\n" + row, skip, []string{"3"}, ""},
	})
}

func TestMySQLsNULLUnderAnotherEscape(t *testing.T) {
	t.Parallel()
	const table, none = "id INT, note TEXT", "dialect = 'mysql', escape = ''"
	const both = "1\tNULL\n2\t\\N\n"
	requireReadings(t, []reading{
		{"doubled quotes", table, "a.txt", "1\t\\N\n2\t\"a\"\"b\"\n", `dialect = 'mysql', quote = '"', escape = '"'`, []string{"1|<null>", `2|a"b`}, ""},
		{"none", table, "a.txt", both, none + ", max_bad_rows = 1", nil, "null = 'NULL'"},
		{"told of NULL", table, "a.txt", both, none + ", null = 'NULL'", []string{"1|<null>", `2|\N`}, ""},
		{"told that it is text", table, "a.txt", both, none + `, null = '\\N'`, []string{"1|NULL", "2|<null>"}, ""},
		{"no field is in doubt", table, "a.txt", "1\t\"NULL\"\n2\t\\N\n3\tNULLS\n", none + `, quote = '"'`, []string{"1|NULL", "2|<null>", "3|NULLS"}, ""},
	})
}

// 0.4 took the dialect's NULL under any escape, so it bound both statements to the same options.
func TestALabelIsBoundToWhatEarlierReleasesDerived(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Hooks: true})
	c := connect(t, cluster, "CREATE TABLE t (id INT, note TEXT)")
	for i, escape := range []string{"", "|"} {
		url, options := c.write(fmt.Sprint(i, ".txt"), fmt.Sprint(i, "\tx\n")), fmt.Sprintf("label = 'n%d', dialect = 'mysql', escape = '%s'", i, escape)
		earlier := cluster.Hook("earlier-rules")
		first := c.load(url, options+`, null = '\\N'`)
		earlier.Release()
		require.Equal(t, first["job_id"], c.load(url, options)["job_id"])
		require.Equal(t, first["job_id"], c.load(url, options+`, null = '\\N'`)["job_id"])
	}
}

func TestALabelTellsMySQLsNULLsApart(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT, note TEXT)")
	for i, nulls := range [][2]string{{`, null = '\\N'`, ""}, {"", `, null = '\\N'`}} {
		url, options := c.write(fmt.Sprint(i, ".txt"), fmt.Sprint(i, "\t\\N\n")), fmt.Sprintf("label = 'n%d', dialect = 'mysql', escape = '|'", i)
		first := c.load(url, options+nulls[0])
		require.Equal(t, first["job_id"], c.load(url, options+nulls[0])["job_id"])
		c.refused(importOf(url, options+nulls[1]), "other options")
	}
}

func TestABooleanIsNoPositionInAnEnum(t *testing.T) {
	t.Parallel()
	var saved strings.Builder
	require.NoError(t, parquet.Write(&saved, []struct {
		Paid bool `parquet:"paid"`
	}{{true}}))
	for file, content := range map[string]string{"a.jsonl": `{"paid": true}`, "a.parquet": saved.String()} {
		requireReadings(t, []reading{
			{"its word", "paid ENUM('false', 'true')", file, content, "", []string{"true"}, ""},
			{"its digit", "paid ENUM('0', '1')", file, content, "", []string{"1"}, ""},
			{"neither", "paid ENUM('no', 'yes')", file, content, "", nil, "is not a value"},
		})
	}
	requireReadings(t, []reading{
		{"false", "paid ENUM('1', '0')", "a.jsonl", `{"paid": false}`, "", []string{"0"}, ""},
		{"a number", "paid ENUM('no', 'yes')", "a.jsonl", `{"paid": 2}`, "", []string{"yes"}, ""},
		{"text", "paid ENUM('0', '1')", "a.jsonl", `{"paid": "true"}`, "", nil, "is not a value"},
	})
}
