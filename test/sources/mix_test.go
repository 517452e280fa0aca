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
	// givesKeys is set if the file has the rows' ids.
	givesKeys bool
	*doubts
}

// doubts are the grounds that a table has had, since its last TRUNCATE, to refuse a load that would do no harm.
type doubts struct {
	moved, undone, copied bool
	// direct says, by night, that the table itself has read the file.
	direct [2]bool
}

func (d *doubts) note(statement string) {
	switch begins := func(text string) bool { return strings.HasPrefix(statement, text) }; {
	case statement == "TRUNCATE t":
		*d = doubts{}
	case begins("UPDATE t SET id"), begins("REPLACE"):
		d.moved = true
	case begins("UNDO"):
		d.undone = true
	case begins("RESTORE"), begins("DROP TABLE old"):
		d.copied = true
	}
}

// mayRefuse reports whether a load of the night into a table with rows may fail.
func (n *mixedNight) mayRefuse(load string, isStored bool) bool {
	switch {
	case strings.HasSuffix(load, "skip_loaded"):
		return n.undone
	case strings.Contains(load, "replace_where"):
		return false
	case load == fromStaging && n.givesKeys && n.deleted && n.direct[n.number]:
		return true // the other night lies among its keys, and a table with no key reads a file under another Reading
	case isStored:
		return n.moved || !n.givesKeys || !strings.Contains(load, "on_duplicate") || n.copied
	}
	return n.moved || n.copied
}

func TestNoMixOfOperationsDoublesOrOmitsANight(t *testing.T) {
	const steps = 24
	for seed, id := range []string{"", "", "CODE", "CODE"} { // the table's, or the file's
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 52))
			c := connect(t, shared.Get(t), "CREATE TABLE staging (id BIGINT, code BIGINT, night INT)",
				"CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, code BIGINT NOT NULL UNIQUE, night INT)")
			nights, doubted := make([]mixedNight, 2), new(doubts)
			for i := range nights {
				content := "id,code,night\n"
				for _, code := range []int{i + 1, i + 11} {
					content += strings.ReplaceAll(id+",CODE,", "CODE", fmt.Sprint(code)) + fmt.Sprintln(i)
				}
				nights[i] = mixedNight{client: c, number: i, url: c.write(fmt.Sprint(i, ".csv"), content), givesKeys: id != "", doubts: doubted}
				doubted.direct[i] = true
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

// try allows only an UNDO to be refused, or a load that has grounds for it. That must name a duplicate or the option reload.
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
		if err == nil {
			n.note(last)
		} else {
			require.Contains(n.t, last, "UNDO", err)
		}
	case err != nil:
		require.True(n.t, len(stored) > 0 || skips, err)
		require.True(n.t, n.mayRefuse(last, slices.Contains(stored, fmt.Sprint(n.number))), err)
		require.Regexp(n.t, "^Error 1062|option reload|or reload", err.Error())
	default:
		n.copied, n.direct[n.number] = n.copied || last == fromStaging, n.direct[n.number] || last != fromStaging
		require.True(n.t, slices.Contains(stored, fmt.Sprint(n.number)) || skips && n.deleted, "the night is missing")
		if job := result.Records(null)[0]; job["rows"] != "0" {
			n.lastLoad = job["job_id"]
		}
	}
}
