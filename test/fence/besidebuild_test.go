package fence

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// longImport writes one more batch, and submits them all under a rate limit at which they would take long.
func (b *build) longImport(options string) (id string) {
	var night []row
	for id := 5000; id < 25_000; id++ {
		night = append(night, row{id, fmt.Sprint("code", id), fmt.Sprint("ref", id), 1})
	}
	b.exec("SET GLOBAL bulk_rate_limit = 5000")
	b.rows = append(b.rows, night...)
	job, err := b.job(strings.Replace(b.batch(night...), night[0].code, "*", 1) + " WITH detached" + options)
	require.NoError(b.t, err)
	return job["job_id"]
}

func TestABuildEndsWhileALongImportReadsItsFiles(t *testing.T) {
	for _, options := range []string{"", ", on_duplicate = 'replace'", ", skip_loaded"} {
		t.Run(options, func(t *testing.T) {
			b := startBuild(t, 2, addIndex)
			reading := b.Hook("before-input")
			id := b.longImport(options)
			reading.Reached()
			b.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
			require.Equal(t, "succeeded", b.finish()["state"])

			claimed := b.Hook("after-claim")
			reading.Release()
			claimed.Reached()
			b.Hook("before-input") // a task that read its file again would stop here
			claimed.Release()
			job := b.awaitJob(id, hasEnded)
			require.Equal(t, "20000", job["rows"], job["error"])
			b.requireExact()
		})
	}
}

func TestAnImportOfManyFilesClaimsItsTableOnceTheBuildHasEnded(t *testing.T) {
	const files = 600 // enough to be read ahead
	b := startBuild(t, 2, addIndex)
	var statement string
	for id := 5000; id < 5000+files; id++ {
		b.rows = append(b.rows, row{id, fmt.Sprint("code", id), fmt.Sprint("ref", id), 1})
		statement = strings.Replace(b.batch(*b.row(id)), b.row(id).code, "*", 1)
	}
	b.exec("SET GLOBAL bulk_rate_limit = 2000")
	reading, claimed := b.Hook("before-input"), b.Hook("after-claim")
	job, err := b.job(statement + " WITH detached")
	require.NoError(t, err)
	reading.Reached()
	b.awaitJob(job["job_id"], func(job map[string]string) bool { return job["phase"] == "read" })
	b.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
	require.Equal(t, "succeeded", b.finish()["state"])
	claimed.Reached()
	claimed.Release()
	reading.Release()
	job = b.awaitJob(job["job_id"], hasEnded)
	require.Equal(t, fmt.Sprint(files), job["rows"], job["error"])
	b.requireExact()
}

func TestALongImportReadsAgainIfTheBuildBesideItFails(t *testing.T) {
	b := startBuild(t, 2, addIndex)
	reading, read := b.Hook("before-input"), b.Hook("before-claim")
	id := b.longImport("")
	reading.Reached()
	b.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
	reading.Release()
	read.Reached()
	b.exec("CANCEL IMPORT JOB " + b.id)
	read.Release()
	require.Equal(t, "succeeded", b.awaitJob(id, hasEnded)["state"])
	b.requireLoaded()
}

func TestWhatWasReadBesideABuildIsSkippedIfAnotherJobLoadsItFirst(t *testing.T) {
	b := startBuild(t, 2, addIndex)
	reading, read := b.Hook("before-input"), b.Hook("before-claim", "node-1")
	b.rows = append(b.rows, row{-1, "first", "first", 1})
	first := b.batch(*b.row(-1))
	id := b.longImport(", skip_loaded")
	reading.Reached()
	b.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
	reading.Release()
	read.Reached()
	_, err := b.DB(2).Exec(first)
	require.NoError(t, err)
	read.Release()
	job := b.awaitJob(id, hasEnded)
	require.Equal(t, "20000", job["rows"], job["error"])
	require.Equal(t, "1", job["skipped_files"])
	b.requireExact()
}
