package virtual

import (
	"database/sql"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

// The table keeps a renumbered row of each of two files. One comes again whole, and the other without that row.
func TestTheComparisonOfRowsOutlastsTheLossOfANode(t *testing.T) {
	for _, hook := range []string{"before-count", "before-entries", "before-publish"} {
		for victim, role := range []string{"coordinator", "worker"} {
			t.Run(role+"-"+hook, func(t *testing.T) {
				t.Parallel()
				Test(t, Config{}, func(t *testing.T, c *Cluster) { loseANodeAt(t, c, hook, c.Nodes[victim]) })
			})
		}
	}
}

func loseANodeAt(t *testing.T, c *Cluster, hook string, victim *Member) {
	const rows = 60
	text := "id\n"
	for id := range rows {
		text += fmt.Sprintln(id)
	}
	c.WriteFile("night.csv", text)
	execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d")
	first, last := c.Nodes[0].DB("d"), c.Nodes[2].DB("d")
	type load struct {
		table, clauses string
		want           int
	}
	const night, others = "FROM 'file://night.csv'", " WHERE id <> 7"
	loads := []load{
		{"twice", night + " WITH detached", 1},
		{"once", night + others + " WITH detached", rows},
		{"replacing_twice", night + " WITH on_duplicate = 'replace', detached", 1},
		{"replacing_once", night + others + " WITH on_duplicate = 'replace', detached", rows},
	}
	for _, l := range loads {
		execute(t, first, "CREATE TABLE "+l.table+" (id INT PRIMARY KEY)", "IMPORT INTO "+l.table+" "+night,
			"DELETE FROM "+l.table+others, "UPDATE "+l.table+" SET id = 1000")
	}

	testhook.Set("many-join-parts")
	release := testhook.Set(hook)
	for _, l := range loads {
		execute(t, first, "IMPORT INTO "+l.table+" "+l.clauses)
	}
	time.Sleep(2 * time.Second)
	require.GreaterOrEqual(t, jobsWhere(t, last, "state = 'running'"), 2, "the fault would come too late")
	victim.Kill()
	release()
	time.Sleep(time.Minute)

	require.Equal(t, 2, jobsWhere(t, last, "state = 'failed' AND error LIKE '%already loaded%'"))
	for _, l := range loads {
		require.Equal(t, l.want, count(t, last, "SELECT COUNT(*) FROM "+l.table), l.table)
	}
	execute(t, last, "UPDATE once SET id = id + 2000")
	_, err := last.Exec("IMPORT INTO once " + night + others)
	require.ErrorContains(t, err, "already loaded", "the job's entries must count")
}

func jobsWhere(t *testing.T, db *sql.DB, condition string) (n int) {
	jobs, err := db.Query("SHOW IMPORT JOBS WHERE " + condition)
	require.NoError(t, err)
	defer jobs.Close()
	for jobs.Next() {
		n++
	}
	require.NoError(t, jobs.Err())
	return n
}
