// Package upgrade opens, with this checkout's binary, the data folders that
// earlier releases wrote. testdata/record.sh adds a release.
package upgrade

import (
	"bytes"
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/pki"
	"bulkhead/test/testcluster"
)

const (
	rowsPerNight = 1500
	strands      = 22
	answersFile  = "answers.json"
	// aboutJob begins the names of the answers that belong to no question.
	aboutJob = "job "
)

// night is the CSV file of the n-th night, from 1.
func night(n int) []byte {
	text := []byte("id,tracking,hub,kg,seen,note\n")
	for id := (n-1)*rowsPerNight + 1; id <= n*rowsPerNight; id++ {
		hub := []string{"OSL", "BGO", "TRD", ""}[id%4]
		note := []string{"", `""`, "fragile", `"two` + "\n" + `lines, 日本"`, strings.Repeat("long ", 60)}[id%5]
		text = fmt.Appendf(text, "%d,TR-%[1]d,%s,%d.%d,2027-01-%02d 10:00:%02d.%d,%s\n", id, hub, id%400, id%8*125, n, id%60, id%3, note)
	}
	return text
}

// strand is the n-th of the files, from 0, whose keys all overlap.
func strand(n int) []byte {
	text := []byte("id,token\n")
	for id := n; id < 40*strands; id += strands {
		text = fmt.Appendf(text, "%d,%016x\n", id, uint64(id)*0x9E3779B97F4A7C15)
	}
	return text
}

const types = `id,u,d,f,b,day,clock,stamp,y,e,j
1,18446744073709551615,123456789012345678901234567890.00000000000000000001,0.25,bytes,9999-12-31,-838:59:59,2027-01-05 03:00:00.000001,1999,high,"{""a"": [1, null]}"
2,,,,,,,,,,
3,not a number,,,,,,,,,
`

// options starts an object store with the nights, and describes a cluster that reads from it.
// The cluster's credentials are new each time, so the archives hold none.
func options(t *testing.T, archive string) testcluster.Options {
	store := testcluster.S3(t)
	files := map[string][]byte{"1.csv": night(1), "2.csv": night(2), "3.csv": night(3), "types.csv": []byte(types)}
	files["lower.csv"] = bytes.ReplaceAll(night(1), []byte("TR-"), []byte("tr-"))
	for n := range strands {
		files[fmt.Sprintf("strand-%d.csv", n)] = strand(n)
	}
	for name, content := range files {
		store.WriteFile("nights/"+name, content)
		// A job in flight has pinned this time.
		require.NoError(t, os.Chtimes(filepath.Join(store.Dir, "nights", name), time.Time{}, time.Unix(1_700_000_000, 0)))
	}
	return testcluster.Options{
		Metas: 3, Shards: 4, Hooks: true, Env: append(testcluster.S3Env("http://"+store.Addr), "TZ=UTC"),
		Fill: func(dir string) {
			certs := filepath.Join(dir, "certs")
			require.NoError(t, pki.Dir(certs).Create(nil))
			require.NoError(t, os.WriteFile(filepath.Join(certs, "root.password"), []byte("root password"), 0o600))
			if archive != "" {
				unpack(t, archive, dir)
			}
		},
	}
}

// unpack leaves the work to tar, which keeps the folders' hard links and holes.
func unpack(t *testing.T, archive, dir string) {
	file, err := os.Open(archive)
	require.NoError(t, err)
	defer file.Close()
	plain, err := zstd.NewReader(file)
	require.NoError(t, err)
	defer plain.Close()
	tar := exec.Command("tar", "-xf", "-", "-C", dir)
	tar.Stdin = plain
	out, err := tar.CombinedOutput()
	require.NoError(t, err, "%s", out)
}

func query(t *testing.T, db *sql.DB, statement string) testcluster.Result {
	t.Helper()
	result, err := testcluster.Query(t.Context(), db, statement)
	require.NoError(t, err, statement)
	return result
}

// answers waits until the jobs that were in flight have ended, and then asks what the cluster holds.
func answers(t *testing.T, db *sql.DB, questions []string) map[string][]string {
	all := map[string][]string{}
	jobs, err := sqlclient.Jobs(t.Context(), db, "SHOW IMPORT JOBS")
	require.NoError(t, err)
	for _, job := range jobs {
		job, err := sqlclient.Follow(t.Context(), db, job, func(sqlclient.Job) {})
		require.NoError(t, err)
		name := fmt.Sprint(aboutJob, job.ID)
		for _, column := range []string{"kind", "table_name", "source", "label", "user", "state", "files", "rows", "skipped_rows", "error", "created"} {
			all[name] = append(all[name], fmt.Sprintf("%s: %v", column, job.Row[column]))
		}
		all[name+" errors"] = query(t, db, fmt.Sprint("SHOW IMPORT ERRORS ", job.ID)).Lines("|", "NULL")
	}
	for _, question := range questions {
		all[question] = query(t, db, question).Lines("|", "NULL")
	}
	return all
}

func names(c *testcluster.Cluster) (names []string) {
	for _, m := range c.Local.Members {
		names = append(names, m.Name)
	}
	return names
}
