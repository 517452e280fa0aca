package virtual

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestImportErrorsHaveEachSkippedRowAsItsFileHasIt(t *testing.T) {
	t.Parallel()
	Test(t, Config{}, func(t *testing.T, c *Cluster) {
		createTable(t, c)
		root := c.Nodes[0].DB("d")
		execute(t, root, "CREATE USER ann IDENTIFIED BY 'pw', bob IDENTIFIED BY 'pw'", "GRANT ALL ON d.* TO ann, bob", "GRANT FILE ON *.* TO ann")
		ann, bob := c.Nodes[1].DBAs("ann", "pw", "d"), c.Nodes[1].DBAs("bob", "pw", "d")
		var csv strings.Builder
		var want []string
		csv.WriteString("id,tracking\r\n")
		for id, line := 0, 2; id < 100_000; id++ {
			row := fmt.Sprintf("%d,T-%[1]d", id)
			switch id % 9973 {
			case 1:
				row = fmt.Sprintf("%d,\"two\r\nlines %[1]d\"", id)
			case 2:
				row = fmt.Sprintf("x%d,\"a \"\"quoted\"\"\r\nvalue\"", id)
			case 3:
				row = fmt.Sprintf("%d,one,too many", id)
			case 700:
				row = fmt.Sprintf("%d.5x,T", id)
			}
			if id%9973 == 2 || id%9973 == 3 || id%9973 == 700 {
				want = append(want, fmt.Sprint("a.csv|", line, "|", row))
			}
			csv.WriteString(row + "\r\n")
			line += 1 + strings.Count(row, "\n")
		}
		c.WriteFile("a.csv", csv.String())
		c.WriteFile("b.jsonl", "{\"id\": -1, \"tracking\": null}\n{\"id\": \"x\", \"tracking\": \"\\u00e5\"}\n{\"id\": -2,\n{\"id\": -3, \"tracking\": null}\n")
		c.WriteFile("c.csv", "id,tracking\n-4,a\nx,b\n")
		want = append(want, `b.jsonl|2|{"id": "x", "tracking": "\u00e5"}`, `b.jsonl|3|{"id": -2,`, "c.csv|3|x,b")
		execute(t, ann, "IMPORT INTO t FROM 'file://a.csv', 'file://b.jsonl' WITH max_bad_rows = 100")
		refused(t, ann, "IMPORT INTO t FROM 'file://c.csv' WITH dry_run", "line 3")
		refused(t, ann, "IMPORT INTO t FROM 'file://c.csv'", "line 3")
		execute(t, root, "EXPORT INTO 'file://out' FROM TABLE t WHERE id = 5 WITH format = 'parquet'", "CREATE TABLE short (id INT, tracking CHAR(1))",
			"IMPORT INTO short FROM 'file://out/*' WITH max_bad_rows = 1")
		time.Sleep(time.Second)
		const all = "SELECT SUBSTRING_INDEX(url, '/', -1), line, row_text FROM information_schema.import_errors"
		require.Equal(t, want, lines(t, ann, all))
		require.Empty(t, lines(t, bob, all))
		require.Equal(t, []string{`{"id":"5","tracking":"T-5"}|tracking|succeeded`},
			lines(t, root, "SELECT row_text, column_name, job_state FROM information_schema.import_errors WHERE table_name = 'short' AND pipeline_name IS NULL"))
		require.Equal(t, len(want)-1, count(t, root, "SELECT COUNT(*) FROM information_schema.import_errors WHERE job_id = 1"))
	})
}
