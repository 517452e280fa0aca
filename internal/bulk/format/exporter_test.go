package format

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTextOfOtherSystems(t *testing.T) {
	mysql, postgres, postgresText := options{"dialect": "mysql"}, options{"dialect": "postgresql"}, options{"dialect": "postgresql_text"}
	spark, hive, headless := options{"dialect": "spark"}, options{"dialect": "hive"}, options{"header": "false"}
	skipOne := options{"header": "false", "skip_rows": "1"}
	const sparkJSON = "part-00000-0d6c3f0e-5b1a-4c57-9d52-1c2b7a9e8f10-c000.json"
	for name, c := range map[string]struct {
		input
		want []string
	}{
		"mysql":                 {input{name: "dump", content: "1\t\t\\N\n2\t\"\\0\\Z\\f\t\\\\N\n\t\t\n", options: mysql}, []string{"1: 1||<null>", "2: 2|\"\x00\x1af|\\N", "3: ||"}},
		"mysql's returns":       {input{content: "1\ta\rb\tc\r\n2\tx\ty\n", options: mysql}, []string{"1: 1|a\rb|c\r", "2: 2|x|y"}},
		"mysql with CRLF":       {input{content: "1\ta\\\nb\t\\N\r\n2\tx\ty\r\n", options: mysql}, []string{"1: 1|a\nb|<null>", "3: 2|x|y"}},
		"mysql, another escape": {input{content: "1\t|N\t\\N\n", options: options{"dialect": "mysql", "escape": "|"}}, []string{`1: 1|<null>|\N`}},
		"mysql, enclosed":       {input{content: `1,"a\"\0",\N` + "\n" + `2,"",` + "\n", options: options{"dialect": "mysql", "delimiter": ",", "quote": `"`}}, []string{"1: 1|a\"\x00|<null>", "2: 2||"}},
		"postgresql":            {input{content: "id,a,b\n1,\\N,\"\"\n,,\n", options: postgres}, []string{`2: 1|\N|`, "3: <null>|<null>|<null>"}},
		"another null":          {input{content: "id,a,b\n1,,NA\n", options: options{"dialect": "postgresql", "null": "NA"}}, []string{"2: 1||<null>"}},
		"postgresql_text":       {input{content: `1	\f\v\101\x41\xz\Z	\N` + "\n2\t\\377\t\n", options: postgresText}, []string{"1: 1|\f\vAAxzZ|<null>", "2: bad a: ..."}},
		"hive":                  {input{name: "000000_0", content: "1\x01\"a\\n\x01\\N\n2\x01\x01\\\n", options: hive}, []string{`1: 1|"a\n|<null>`, `2: 2||\`}},
		"spark":                 {input{content: "id,a,b\n" + `1,c:\,"\"\\\n"` + "\n" + `2,\N,` + "\n" + `3,"",d:\` + "\n", options: spark}, []string{`2: 1|c:\|"\\n`, `3: 2|\N|<null>`, `4: 3||d:\`}},
		"quoted empty is null":  {input{content: "id,a,b\n1,\"\",\\N\n\"\",\"\",\"\"\n", options: options{"null": ""}}, []string{"2: 1|<null>|<null>", "3: <null>|<null>|<null>"}},
		"marker as spelt":       {input{content: "id,a,b\n" + `1,\\N,"\\N"`, options: options{"null": `\\N`, "escape": `\`}}, []string{`2: 1|<null>|\N`}},
		"return in first row":   {input{content: "1,a\rb,c\n2,x,y\n", options: headless}, []string{"1: 1|a\rb|c", "2: 2|x|y"}},
		"returns, no header":    {input{content: "1,\"a\nb\",c\r2,x,y\r", options: headless}, []string{"1: 1|a\nb|c", "2: 2|x|y"}},

		"returns, inch mark":        {input{content: "id,a,b,12\"\r1,x,y,z\r", options: options{"ignore_unknown_columns": "true"}}, []string{"2: 1|x|y"}},
		"returns, quote in a title": {input{content: "12\" pipes\rid,a,b\r1,x,y\r", options: options{"skip_rows": "1"}}, []string{"3: 1|x|y"}},
		"returns, open title":       {input{content: "\"Night\r1,x,y\r", options: skipOne}, []string{"2: 1|x|y"}},
		"returns, then a feed":      {input{content: "id,a,b\r1,x,y\r\n", options: skipOne}, []string{"1: fatal lines end in both CR and LF..."}},
		"a feed, then returns":      {input{content: "Night\nid,a,b,c\r1,x,y,z\r", options: options{"ignore_unknown_columns": "true"}}, []string{"2: fatal lines end in both CR and LF..."}},
		"a return, then feeds":      {input{content: "Night\rc,id,d\n1,2,3\n", options: options{"ignore_unknown_columns": "true"}}, []string{"2: fatal lines end in both CR and LF..."}},
		"return in a title":         {input{content: "a\rb\n1,x,y\n", options: options{"header": "false", "skip_rows": "1", "line_end": "lf"}}, []string{"2: 1|x|y"}},
		"quoted return in a title":  {input{content: "\"a\rb\"\r\n1,x,y\r\n", options: skipOne}, []string{"2: 1|x|y"}},
		"the same, with semicolons": {input{content: "x;\"a\rb\"\nid;a;b\n1;x;y\n", options: options{"skip_rows": "1"}}, []string{"3: 1|x|y"}},
		"the same, but commas":      {input{content: "x\nx;\"a\rb\"\nid,a,b\n1,x,y\n", options: options{"skip_rows": "2"}}, []string{"2: fatal lines end in both CR and LF..."}},

		"returns in doubt":    {input{content: "1\tx\ty\r\n2\tx\t\r\n", options: mysql}, []string{"1: fatal column b: every line ends in CR LF..."}},
		"returns are text":    {input{content: "1\tx\ty\r\n2\tx\t\r\n", options: options{"dialect": "mysql", "line_end": "lf"}}, []string{"1: 1|x|y\r", "2: 2|x|\r"}},
		"returns end lines":   {input{content: "1\tx\ty\r\n2\tx\tz\n", options: options{"dialect": "mysql", "line_end": "CRLF"}}, []string{"1: 1|x|y", "2: 2|x|z"}},
		"returns after ids":   {input{content: "x\t1\r\n", columns: "a id", options: mysql}, []string{"1: x|1"}},
		"returns, postgresql": {input{content: "1\tx\ty\\r\r\n2\tx\ty\n", options: postgresText}, []string{"1: 1|x|y\r", "2: 2|x|y"}},
		"returns of a header": {input{content: "id,a,b\r\n1,x,y\r\n2,x,y\n", options: options{"quote": "", "escape": `\`}}, []string{"2: 1|x|y", "3: 2|x|y"}},
		"hive's line break":   {input{content: "1\x01x\x01y\n\n", options: hive}, []string{"1: 1|x|y", "2: bad a: the row has 1 field..."}},

		"lone name":           {input{content: "a\nab\n\n\"A\"\nz\n", columns: "a"}, []string{"2: ab", "3: <null>", "4: fatal this line repeats the header, but may be a value..."}},
		"lone name, skipped":  {input{content: "a\nx\na\nz\n", columns: "a", options: options{"repeated_header": "skip"}}, []string{"2: x", "4: z"}},
		"lone name, loaded":   {input{content: "a\nx\na\n", columns: "a", options: options{"repeated_header": "load"}}, []string{"2: x", "3: a"}},
		"lone name, marked":   {input{content: "a\nx\n\uFEFFa\nz\n", columns: "a"}, []string{"2: x", "4: z"}},
		"lone name, no value": {input{content: "id\n1\nid\n2\n", columns: "id"}, []string{"2: 1", "4: 2"}},

		"spark's JSON":       {input{name: sparkJSON, content: `{"id":1,"a":"x"}` + "\n" + `{"id":2}`}, []string{"1: 1|x|<default>", "2: bad a: the object lacks this column, which has a default..."}},
		"missing is NULL":    {input{name: sparkJSON, content: `{}`, columns: "id a b!", options: options{"missing_member": "null"}}, []string{"1: <default>|<null>|<null>"}},
		"missing is default": {input{name: sparkJSON, content: `{"id":1}`, options: options{"missing_member": "default"}}, []string{"1: 1|<default>|<default>"}},

		"repeated header":  {input{content: "id,a,b\n1,x,y\nid,a,b\r\n\uFEFF\"id\",\"a\",\"b\"\nID,A,B\nid,x!,c\nid,a,c\n"}, []string{"2: 1|x|y", "6: id|x!|c", "7: fatal this line repeats the header with its columns in another order, or with others..."}},
		"reordered header": {input{content: "id,a,b\n1,x,y\nb,a,id\ny,x,2\n"}, []string{"2: 1|x|y", "3: fatal this line repeats the header with its columns in another order..."}},

		"trailing delimiter": {input{content: "1,x,y,\n2,x,,\r\n3,x,\n4,x,y,z\n5,x,y,", options: headless}, []string{"1: 1|x|y", "2: 2|x|<null>", "3: bad ...", "4: bad ...", "5: 5|x|y"}},
		"not in the header":  {input{content: "id,a,b\n1,x,y,\n2,x,y,\n"}, []string{"2: 1|x|y", "3: 2|x|y"}},
		"stray delimiter":    {input{content: "id,a,b\n1,x,y,\n2,x,y\n"}, []string{"2: bad : the row has 4 fields...", "3: 2|x|y"}},

		"padded":             {input{content: "id, a, b\n1, \"x, y\",  z\n2, ,\nid, a, b\n"}, []string{"2: 1|x, y| z", "3: 2|<null>|<null>"}},
		"padded header only": {input{content: "id, a, b\n1, x,y\n"}, []string{"2: 1| x|y"}},
		"delimiter is given": {input{content: "id, a, b\n1, x, y\n", options: options{"delimiter": ","}}, []string{"2: 1| x| y"}},

		"swallowed rows":  {input{content: "id\ta\tb\n1\t\"x\ty\n\n2\tx\"\ty\n"}, []string{"2: fatal a quote on this line closes 2 lines down..."}},
		"quote is given":  {input{content: "id\ta\tb\n1\t\"x\ty\n2\tx\"\ty\n", options: options{"quote": `"`}}, []string{"2: 1|x\ty\n2\tx|y"}},
		"lines in a cell": {input{content: "id\ta\tb\n1\tx\t\"y\nz\np\tq\tr\"\n"}, []string{"2: 1|x|y\nz\np\tq\tr"}},

		"raw bytes":          {input{content: "\xff\xfe\té\n\xff\t\xff\n", columns: "a# b", options: mysql}, []string{"1: \xff\xfe|é", "2: bad b: ..."}},
		"bytes and encoding": {input{content: "a,\xe9\n\x81\xe9,\xe9\n", columns: "a# é", options: options{"encoding": "latin1"}}, []string{"2: \x81\xe9|é"}},
		"bytes in Shift JIS": {input{content: "a,b\n\x93,\x93\xfa\n", columns: "a# b", options: options{"encoding": "shift_jis"}}, []string{"2: \x93|日"}},
		"bytes in UTF-16":    {input{content: "a\x00\n\x00x\x00\n\x00\xe9\x00", columns: "a#", options: options{"encoding": "utf-16le"}}, []string{"2: x", "3: bad a: a binary value's..."}},

		"folders":            {input{name: "run=1/ID=7/a=outer/a=x%2Fy%3D+/b=no/in.csv", content: "b\nyes\n"}, []string{"2: 7|x/y=+|yes"}},
		"folders, JSON":      {input{name: "id=7/a=__HIVE_DEFAULT_PARTITION__/b=5%/b=1.json", content: "{}\n{\"a\":1}\n"}, []string{"1: 7|<null>|5%", "2: 7|1|5%"}},
		"folders, no header": {input{name: "a=x/000000_0", content: "1\x01y\n2\x01\n", options: hive}, []string{"1: 1|x|y", "2: 2|x|"}},
		"in file and folder": {input{name: "b=x/in.csv", content: "1,p,\n2,p,q\n", options: headless}, []string{"1: 1|p|<null>", "2: 2|p|q"}},
		"folder, trailing":   {input{name: "b=x/in.csv", content: "1,p,\n", options: headless}, []string{"1: 1|p|x"}},
	} {
		t.Run(name, func(t *testing.T) {
			c.name, c.columns = cmp.Or(c.name, "in.csv"), cmp.Or(c.columns, "id! a b")
			for _, c.pieceSize = range []int64{0, 1, 7} {
				requireEntries(t, c.want, c.read(t, t.TempDir()))
			}
		})
	}
}

func TestExportersInPieces(t *testing.T) {
	quoting := func(special string, escapes ...string) func(string) string {
		return func(v string) string {
			if v != "" && !strings.ContainsAny(v, special) {
				return v
			}
			return `"` + strings.NewReplacer(escapes...).Replace(v) + `"`
		}
	}
	for exporter, w := range map[Exporter]struct {
		header, delimiter, null string
		spell                   func(string) string
	}{
		MySQL:          {"", "\t", `\N`, strings.NewReplacer(`\`, `\\`, "\t", "\\\t", "\n", "\\\n", "\x00", `\0`).Replace},
		PostgreSQLText: {"", "\t", `\N`, strings.NewReplacer(`\`, `\\`, "\t", `\t`, "\n", `\n`, "\r", `\r`).Replace},
		PostgreSQL:     {"id,a,b\n", ",", "", quoting(",\"\r\n", `"`, `""`)},
		Spark:          {"id,a,b\n", ",", "", quoting(",\"\r\n", `"`, `\"`, `\`, `\\`)},
	} {
		t.Run(string(exporter), func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			var content strings.Builder
			content.WriteString(w.header)
			var want []string
			line := 1 + strings.Count(w.header, "\n")
			for id := range 30_000 {
				spelt, values := []string{fmt.Sprint(id), w.null, w.null}, []string{fmt.Sprint(id), "<null>", "<null>"}
				for i := 1 + random.IntN(2); i < len(values); i++ {
					values[i] = ""
					for range random.IntN(5) {
						values[i] += []string{`\`, "N", "\t", "\n", "\r", ",", `"`, "é", "\x00", "n"}[random.IntN(10)]
					}
					spelt[i] = w.spell(values[i])
				}
				row := strings.Join(spelt, w.delimiter) + "\n"
				content.WriteString(row)
				want = append(want, fmt.Sprintf("%d: %s", line, strings.Join(values, "|")))
				line += strings.Count(row, "\n")
			}
			for _, size := range []int64{0, 9973} {
				in := input{name: "part", content: content.String(), columns: "id a b", options: options{"dialect": string(exporter)}, pieceSize: size}
				require.Equal(t, want, in.read(t, t.TempDir()).entries)
			}
		})
	}
}

func TestWholeRowsOfMySQLEndInEitherAcrossWindows(t *testing.T) {
	content := strings.Repeat("1\tx\ty\r\n2\tx\t"+strings.Repeat("z", 999)+"\n", 600)
	in := input{name: "in.txt", content: content, columns: "id a b", options: options{"dialect": "mysql", "line_end": "crlf"}, pieceSize: 280_000}
	entries := in.read(t, t.TempDir()).entries
	require.Len(t, entries, 1200)
	require.Equal(t, "1200: 2|x|"+strings.Repeat("z", 999), entries[1199])
}
