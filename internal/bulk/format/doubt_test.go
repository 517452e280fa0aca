package format

import (
	"cmp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDoubtsAndWhatSettlesThem(t *testing.T) {
	const sqlcl, paths = "\"ID\",\"A\"\n5,\"x\"\n1,000 rows selected. \n", "id,a\n" + `1,\\srv` + "\n"
	skip, bare := options{"report_lines": "skip"}, options{"header": "false", "skip_rows": "1"}
	sqlcmd := options{"dialect": "sqlcmd"}
	for name, c := range map[string]struct {
		input
		want []string
	}{
		"a count as wide as a row":   {input{content: sqlcl}, []string{"2: 5|x", "3: fatal this line may be a report's last words..."}},
		"the same, skipped":          {input{content: sqlcl, options: skip}, []string{"2: 5|x"}},
		"the same, loaded":           {input{content: sqlcl, options: options{"report_lines": "load"}}, []string{"2: 5|x", "3: 1|000 rows selected. "}},
		"a timing after a count":     {input{content: "a\nx\n\n(1 row affected)\n\nCompletion time: 2027-01-05T13:05:06Z\n", columns: "a", options: skip}, []string{"2: x"}},
		"a timing alone":             {input{content: "a\nx\nElapsed: 00:00:00.01\n", columns: "a"}, []string{"2: x", "3: fatal this line may be a report's last words..."}},
		"a skipped header's ruler":   {input{content: "id,a\n--,----\n1,x\n", options: bare}, []string{"2: fatal this line of dashes may belong to the skipped header..."}},
		"both are skipped":           {input{content: "id,a\n--,----\n1,x\n", options: options{"header": "false", "skip_rows": "2"}}, []string{"3: 1|x"}},
		"dashes for no value":        {input{content: "id,a\n-,-\n", options: bare}, []string{"2: -|-"}},
		"rows like a report's lines": {input{content: "id,a\n--,-\nSQL> go,x\nTime: 1.000 ms,y\n--,-\n\n(3 rows affected)\n", options: sqlcmd}, []string{"3: SQL> go|x", "4: Time: 1.000 ms|y", "5: --|-"}},
		"the same, from any client":  {input{content: "id,a\n1,x\nSQL> go,x\n", options: skip}, []string{"2: 1|x", "3: fatal this line reads as a report's prompt..."}},
		"a prompt among quoted rows": {input{content: "\"id\",\"a\"\nSQL> select id,a\n1,\"x\"\n", options: skip}, []string{"3: 1|x"}},
		"a count among values":       {input{content: "a\n(1 row affected)\nx\n", columns: "a", options: sqlcmd}, []string{"2: fatal this line reads as a report's prompt..."}},
		"a count as the last value":  {input{content: "a\n(9 rows affected)\n\n(1 row affected)\n", columns: "a", options: sqlcmd}, []string{"2: fatal this line reads as a report's prompt..."}},
		"a later page":               {input{content: "id,a\n--,-\n1,x\n\nid,a\n--,-\n2,y\n", options: sqlcmd}, []string{"3: 1|x", "7: 2|y"}},
		"padding on the left":        {input{content: "id ,a          \n---,-----------\n  1, 2027-01-05\n -2, 7         \n", options: sqlcmd}, []string{"3: 1|2027-01-05", "4: -2| 7"}},
		"a text's own spaces":        {input{content: "id,a\n--,-\n1, 7\n", options: sqlcmd}, []string{"3: 1| 7"}},
		"a blank end":                {input{content: "\n\"A\"\n\"x\"\n\n", columns: "a", options: options{"dialect": "oracle"}}, []string{"3: x", "4: fatal this blank line may be a NULL..."}},
		"it is the report's":         {input{content: "\n\"A\"\n\"x\"\n\n", columns: "a", options: options{"dialect": "oracle", "empty_rows": "skip"}}, []string{"3: x"}},
		"a title above R's header":   {input{content: "Scans\n\"id\",\"a\"\n1,NA\n"}, []string{"3: fatal column a: ..."}},
		"the mysql client's NULL":    {input{content: "id\ta\n1\tNULL\n", options: options{"dialect": "mysql", "header": "true"}}, []string{"2: fatal column a: ..."}},
		"psql's table":               {input{content: " id | a \n----+---\n  1 | x\n", options: skip}, []string{"2: fatal the file is a table as psql draws it..."}},
		"psql's column":              {input{content: " a \n---\n x\n", columns: "a", options: skip}, []string{"2: fatal the file is a table as psql draws it..."}},
		"a quoted marker":            {input{content: "id,a\n" + `1,"\\N"`}, []string{"2: fatal column a: ..."}},
		"the same, as text":          {input{content: "id,a\n" + `1,"\\N"`, options: options{"null": `\N`}}, []string{`2: 1|\\N`}},
		"the same, from Snowflake":   {input{content: `1,"\\N"` + "\n" + `2,"x\\N"`, options: options{"dialect": "snowflake", "quote": `"`}}, []string{"1: 1|<null>", `2: 2|x\\N`}},
		"Snowflake's header":         {input{content: "ID,A\n1,x\n", options: options{"dialect": "snowflake"}}, []string{"1: fatal this line has only names of columns..."}},
		"it is one":                  {input{content: "ID,A\n1,x\n", options: options{"dialect": "snowflake", "header": "true"}}, []string{"2: 1|x"}},
		"it is a row":                {input{content: "ID,A\n", options: options{"dialect": "snowflake", "repeated_header": "load"}}, []string{"1: ID|A"}},
		"Snowflake's name":           {input{name: "v_1_2_3.csv", content: paths}, []string{"2: fatal the file has a name like Snowflake's..."}},
		"its backslashes are text":   {input{name: "v_1_2_3.csv", content: paths, options: options{"null": `\N`}}, []string{`2: 1|\\srv`}},
		"it has another NULL":        {input{name: "v_1_2_3.csv", content: paths + `2,\N`}, []string{`2: 1|\\srv`, "3: 2|<null>"}},
		"a time of day in the name":  {input{name: "v_2027_11_15_13_15_16.csv", content: paths}, []string{`2: 1|\\srv`}},
	} {
		t.Run(name, func(t *testing.T) {
			c.name, c.columns = cmp.Or(c.name, "in.csv"), cmp.Or(c.columns, "id a")
			for _, c.pieceSize = range []int64{0, 1, 7} {
				requireEntries(t, c.want, c.read(t, t.TempDir()))
			}
		})
	}
}

func TestDoubtsReachPastTheTopOfAFile(t *testing.T) {
	rows := "\"id\",\"a\"\n" + strings.Repeat("12345,\"some text\"\n", 40_000)
	for _, last := range []string{`12345,"\\N"`, "40,000 rows selected."} {
		for _, size := range []int64{0, 300_007} {
			in := input{name: "in.csv", content: rows + last + "\n" + "12345,\"x\"\n", columns: "id a", pieceSize: size}
			entries := in.read(t, t.TempDir()).entries
			require.Contains(t, entries[len(entries)-1], "40002: fatal")
		}
	}
}
