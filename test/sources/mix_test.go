package sources_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// mixedNight has two rows, which say where they came from whatever becomes of their keys.
type mixedNight struct {
	*client
	number int
	url    string
	// lastLoad is the last job that stored its rows.
	lastLoad string
	// deleted is set from a DELETE on, since skip_loaded must not bring those rows back.
	deleted bool
}

func TestNoMixOfOperationsDoublesOrOmitsANight(t *testing.T) {
	const steps = 24
	for seed, id := range []string{"", "", "CODE", "CODE"} { // the table's, or the file's
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 52))
			c := connect(t, shared.Get(t), "CREATE TABLE staging (id BIGINT, code BIGINT, night INT)",
				"CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, code BIGINT NOT NULL UNIQUE, night INT)")
			nights := make([]mixedNight, 2)
			for i := range nights {
				content := "id,code,night\n"
				for _, code := range []int{i + 1, i + 11} {
					content += strings.ReplaceAll(id+",CODE,", "CODE", fmt.Sprint(code)) + fmt.Sprintln(i)
				}
				nights[i] = mixedNight{client: c, number: i, url: c.write(fmt.Sprint(i, ".csv"), content)}
				nights[i].lastLoad = c.load(nights[i].url, "")["job_id"]
			}
			for step := range steps {
				night := &nights[random.IntN(len(nights))]
				changes, loads := night.changes(step), night.loads()
				night.try(changes[random.IntN(len(changes))])
				for _, i := range random.Perm(len(loads)) {
					night.try(loads[i])
				}
			}
		})
	}
}

func (n *mixedNight) loads() [][]string {
	return [][]string{
		{importOf(n.url, "")},
		{importOf(n.url, "skip_loaded")},
		{importOf(n.url, "on_duplicate = 'skip'")},
		{importOf(n.url, "on_duplicate = 'replace'")},
		{"TRUNCATE staging", "IMPORT INTO staging FROM '" + n.url + "'", "IMPORT INTO t FROM TABLE staging"},
	}
}

func (n *mixedNight) changes(step int) [][]string {
	own, place := fmt.Sprint("night = ", n.number), "'"+n.client.url(fmt.Sprint("backup", step))+"'"
	return [][]string{
		{importOf(n.url, "replace_where = '"+own+"'")},
		{"DELETE FROM t WHERE " + own},
		{"TRUNCATE t"},
		{"UNDO IMPORT JOB " + n.lastLoad},
		{"UPDATE t SET id = id + 1000000 WHERE " + own},
		{"UPDATE t SET code = code + 100 WHERE " + own},
		{"REPLACE INTO t (code, night) SELECT code, night FROM t WHERE " + own},
		{"DROP INDEX code ON t", "UPDATE t SET code = code + 100 WHERE " + own, "CREATE UNIQUE INDEX code ON t (code)"},
		{fmt.Sprintf("ALTER TABLE t MODIFY code DECIMAL(20, %d) NOT NULL", step%5)},
		{"DROP TABLE t", "UNDROP TABLE t"},
		{"CREATE TABLE fresh LIKE t", copyToFresh, swapInFresh, "DROP TABLE old"},
		{"BACKUP TABLE t TO " + place, "DROP TABLE t", "RESTORE TABLE " + n.name + ".t FROM " + place},
	}
}

// try allows the last statement to be refused, unless it loads an empty table.
func (n *mixedNight) try(statements []string) {
	last := statements[len(statements)-1]
	n.run(statements[:len(statements)-1]...)
	result, err := n.query(last)
	n.t.Log(statements, err)
	require.Empty(n.t, n.lines("SELECT night FROM t GROUP BY night HAVING COUNT(*) <> 2"))
	n.deleted = n.deleted && last != "TRUNCATE t" || strings.HasPrefix(last, "DELETE")
	stored, skips := n.lines("SELECT DISTINCT night FROM t"), strings.HasSuffix(last, "skip_loaded")
	switch {
	case !strings.HasPrefix(last, "IMPORT"):
	case err != nil:
		require.True(n.t, len(stored) > 0 || skips, err)
	default:
		require.True(n.t, slices.Contains(stored, fmt.Sprint(n.number)) || skips && n.deleted, "the night is missing")
		if job := result.Records(null)[0]; job["rows"] != "0" {
			n.lastLoad = job["job_id"]
		}
	}
}
