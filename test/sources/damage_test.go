package sources_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// No damage here leaves a line that is another good row, so none may be stored.
func TestEveryDamagedRowIsListed(t *testing.T) {
	t.Parallel()
	const rows, width = 12, 24
	c := connect(t, shared.Get(t), fmt.Sprintf("CREATE TABLE t (id INT NOT NULL, item VARCHAR(%d) NOT NULL, n TINYINT NOT NULL)", width))
	succeeded := map[string]int{}
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 26))
		name, layout, lines := "a.csv", "%d,%s,7", []string{"id,item,n"}
		if seed%2 == 1 {
			name, layout, lines = "a.jsonl", `{"id":%d,"item":"%s","n":7}`, nil
		}
		var stored, listed []string
		for id := range rows {
			item := fmt.Sprintf("%0*d", width, random.Int())
			line := fmt.Sprintf(layout, id, item)
			if id == 0 || random.IntN(5) > 0 {
				lines, stored = append(lines, line), append(stored, fmt.Sprintf("%d|%s|7", id, item))
				continue
			}
			inItem, last := strings.Index(line, item)+1+random.IntN(width-1), strings.LastIndex(line, "7")
			lines = append(lines, []string{
				line[:inItem], line[:inItem] + "\xff" + line[inItem+1:], line[:inItem] + "9" + line[inItem:],
				line[:last] + "x" + line[last+1:], line[:last] + "70" + line[last:], line + ",7",
			}[random.IntN(6)])
			listed = append(listed, fmt.Sprint(len(lines)))
		}
		content := strings.Join(lines, "\n") + "\n"
		c.lines("TRUNCATE t")
		job, err := c.query(importOf(c.write(fmt.Sprint(seed, name), content), "max_bad_rows = 20"))
		if err != nil {
			c.requireCount(0)
			continue
		}
		succeeded[name]++
		require.Equal(t, stored, c.lines("SELECT * FROM t ORDER BY id"), "seed %d:\n%s", seed, content)
		report, err := c.query("SHOW IMPORT ERRORS " + job.Records(null)[0]["job_id"])
		require.NoError(t, err)
		var got []string
		for _, bad := range report.Records(null) {
			got = append(got, bad["line"])
		}
		require.True(t, slices.Equal(listed, got), "seed %d lists %v:\n%s", seed, got, content)
	}
	require.Greater(t, min(succeeded["a.csv"], succeeded["a.jsonl"]), 15)
}
