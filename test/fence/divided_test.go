package fence

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// As a coordinator, node-1 has every task stop after its first file and the others have none do so.
func TestTasksThatGiveUpTheirUnreadFiles(t *testing.T) {
	const files = 90
	f := start(t, testcluster.Options{Shards: 12}, 0)
	testcluster.PresetHook(t, f.Local.Dir(), "node-1", "task-allowance", "1ns")
	write := func(folder string, row func(file int) string) (from string) {
		for file := range files {
			from = f.WriteFile(fmt.Sprintf("%s/%02d.csv", folder, file), []byte("n,file\n"+row(file)+"\n"))
		}
		return " FROM '" + from[:strings.LastIndex(from, "/")] + "/*.csv'"
	}
	answer := func(query string) (value string) {
		require.NoError(t, f.DB(2).QueryRow(query).Scan(&value))
		return value
	}

	f.exec("CREATE TABLE keyed (n INT PRIMARY KEY, file INT)")
	repeating := write("repeating", func(file int) string { return fmt.Sprintf("%d,%d", min(file, 88), file) })
	_, err := f.job("IMPORT INTO keyed" + repeating)
	require.ErrorContains(t, err, "88.csv, line 2")
	require.ErrorContains(t, err, "89.csv, line 2")
	_, err = f.job("IMPORT INTO keyed" + write("bad", func(file int) string {
		return strings.Replace(fmt.Sprintf("%d,0", file), "77", "x", 1)
	}))
	require.ErrorContains(t, err, "77.csv, line 2")
	f.exec("IMPORT INTO keyed" + repeating + " WITH on_duplicate = 'replace'")
	require.Equal(t, "89 89", answer("SELECT CONCAT(COUNT(*), ' ', MAX(file)) FROM keyed"))

	// Some shards are staged from divided tasks, and the others after a takeover, which reads the lost files again.
	f.exec(`CREATE TABLE made (id INT AUTO_INCREMENT PRIMARY KEY, n INT, file INT,
		token CHAR(36) DEFAULT (UUID()), UNIQUE KEY (token))`)
	f.exec("CREATE TABLE tokens (n INT PRIMARY KEY, file INT, token CHAR(36) DEFAULT (UUID()), UNIQUE KEY (token))")
	distinct := write("distinct", func(file int) string { return fmt.Sprintf("%d,%[1]d", file) })
	f.exec("IMPORT INTO made (n, file)" + distinct)
	require.Equal(t, fmt.Sprint(files), answer("SELECT COUNT(*) FROM made WHERE id = file + 1"))

	f.exec("SET GLOBAL bulk_workers = 1")
	building, staged := f.Hook("before-build", "node-2", "node-3"), f.Hook("after-prepare", "node-1")
	job, err := f.job("IMPORT INTO tokens (n, file)" + distinct + " WITH detached")
	require.NoError(t, err)
	building.Reached()
	staged.Reached()
	f.Kill("node-1")
	building.Release()
	f.db = f.DB(2)
	show := "SHOW IMPORT JOB " + job["job_id"]
	require.Eventually(t, func() bool {
		job, err = f.job(show)
		return err == nil && job["state"] != "running"
	}, 2*time.Minute, 100*time.Millisecond)
	require.Equal(t, "succeeded", job["state"], job["error"])
	require.Equal(t, fmt.Sprint(files), answer("SELECT COUNT(DISTINCT token) FROM tokens"))
}
