package sources_test

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const keyless = "CREATE TABLE t (id INT, note VARCHAR(200))"

func TestLabelLoadsOnce(t *testing.T) {
	c := connect(t, shared.Get(t), keyless)
	c.refused(importOf(c.write("a.csv", "id\nx\n"), "label = 'night', reload"), "line 2")
	url := c.write("a.csv", numbered(0, 100))
	c.load(url, "label = 'night', dry_run")

	// Neither of those holds the label. Now clients on every node race to submit it.
	var group sync.WaitGroup
	ids := make([]string, 6)
	for i := range ids {
		other := &client{db: c.cluster.Open(1+i%3, c.name)}
		group.Go(func() {
			result, err := other.query(importOf(url, "label = 'night', reload"))
			if assert.NoError(t, err) {
				ids[i] = *result.Rows[0][0]
			}
		})
	}
	group.Wait()
	again := c.load(url, "reload, label = 'night', detached")
	for _, id := range ids {
		require.Equal(t, again["job_id"], id)
	}
	require.Equal(t, "succeeded", again["state"])
	c.requireCount(100)

	c.refused(importOf(c.url("*.csv"), "label = 'night', reload"), "night")
	c.refused(importOf(url, "label = 'night', reload, null = 'x'"), "night")
	c.lines("CREATE TABLE u (id INT, note TEXT)")
	require.NotEqual(t, again["job_id"], c.job("IMPORT INTO u FROM '%s' WITH label = 'night'", url)["job_id"])
}

// errorsOf runs the SHOW IMPORT ERRORS that a message suggests.
func (c *client) errorsOf(message string) string {
	return strings.Join(c.lines("%s", regexp.MustCompile(`SHOW IMPORT ERRORS \d+`).FindString(message)), "\n")
}

func TestDryRunReportsEverythingAndStoresNothing(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, "INSERT INTO t VALUES (50, 'stored')")
	c.write("a.csv", "id,note\n1,x\nten,x\n2,x\n3\n")
	c.write("b.csv", "id,note\n2,again\n50,taken\n1e99,x\n")
	report := c.errorsOf(c.refused(importOf(c.url("*.csv"), "dry_run"), "3 bad rows", "2 duplicate").Message)
	for _, place := range []string{"a.csv|3|id", "a.csv|5|note", "b.csv|4|id", "a.csv|4", "b.csv|2", "b.csv|3"} {
		require.Contains(t, report, place)
	}
	require.Equal(t, "10", c.load(c.write("sound.tsv", numbered(0, 10)), "dry_run")["rows"])
	c.requireCount(1)
}

func TestMaxBadRows(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	url := c.write("a.csv", "id,note\n1,x\nten,x\n2,x,y\n3,x\n")
	c.refused(importOf(url, "max_bad_rows = 1"), "line 4", "max_bad_rows")
	c.requireCount(0)

	job := c.load(url, "max_bad_rows = 2")
	require.Equal(t, []string{"2", "2"}, []string{job["rows"], job["skipped_rows"]})
	skipped := c.lines("SHOW IMPORT ERRORS %s", job["job_id"])
	require.Len(t, skipped, 2)
	require.Contains(t, skipped[0], "a.csv|3|id|")
	require.Contains(t, skipped[1], "a.csv|4|<null>|the row has 3 fields")

	require.EqualValues(t, 1062, c.refused(importOf(c.write("b.csv", "id\n7\n7\n"), "max_bad_rows = 5"), "line 2", "line 3").Number)
	c.requireCount(2)
}

func TestExpectFiles(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	c.write("a.csv", numbered(0, 5))
	c.refused(importOf(c.url("*.csv"), "expect_files = 2"), "matches 1", "expect_files")
	c.write("b.csv", numbered(5, 9))
	require.Equal(t, "2", c.load(c.url("*.csv"), "expect_files = 2")["files"])
	c.requireCount(9)
}

func TestReloadGuard(t *testing.T) {
	t.Parallel()
	for name, table := range map[string]string{
		"no key":        keyless,
		"generated key": "CREATE TABLE t (k INT AUTO_INCREMENT PRIMARY KEY, id INT, note TEXT)",
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), table)
			url := c.write("a.csv", numbered(0, 5))
			first := c.load(url, "")
			c.refused(importOf(c.url("*.csv"), ""), "job "+first["job_id"], "reload")
			c.requireCount(5)
			c.load(url, "reload")
			c.load(c.write("a.csv", numbered(5, 11)), "reused_names")
			c.requireCount(16)
			c.lines("TRUNCATE t")
			c.load(url, "")
			c.requireCount(6)
		})
	}
}

func TestALabelAttachesAfterItsColumnsAreGone(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"column list":   "IMPORT INTO t (id, note) FROM '%s' WITH label = '%s'",
		"replace_where": "IMPORT INTO t FROM '%s' WITH label = '%s', replace_where = 'note IS NOT NULL'",
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), notes)
			url := c.write("a.csv", numbered(0, 5))
			first := c.job(statement, url, "night")
			c.lines("ALTER TABLE t RENAME COLUMN note TO remark")
			again := c.job(statement, url, "night")
			require.Equal(t, []string{first["job_id"], "succeeded", "1"}, []string{again["job_id"], again["state"], again["attached"]})
			c.refused(fmt.Sprintf(statement, url, "other"), "note")
			c.refused(fmt.Sprintf(statement, url, "night")+", dry_run", "note")
			c.refused(fmt.Sprintf(statement, c.url("*.csv"), "night"), "another source")
			c.requireCount(5)
		})
	}
}
