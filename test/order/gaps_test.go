//go:build testhooks

package order

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/job"
	"bulkhead/test/knownbug"
)

func (f *fixture) hasRows(query string, want int) func() error {
	found := len(f.rows(query))
	return func() error {
		if found != want {
			return errors.New("rows are missing from " + query)
		}
		return nil
	}
}

func TestAnUpdateWhoseJobIsTurnedAwayStaysAheadOfAReplacement(t *testing.T) {
	runWith(t, []string{"job-is-quicker"}, func(f *fixture) {
		f.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
		publish := testhook.Set("before-publish")
		sent := []chan error{f.send("IMPORT INTO t FROM " + f.file(0, 1) + " WITH on_duplicate = 'replace'")}
		replacing := "IMPORT INTO t FROM " + f.file(firstBatchID, 1) + " WITH replace_where = 'night = 1'"
		replaced := make(chan error, 1)
		time.AfterFunc(job.TriedWait/2, func() { replaced <- <-f.send(replacing) })
		sent = append(sent, f.send("UPDATE t SET night = 2 WHERE night = 1 AND id < 10"), replaced)
		publish()
		for _, done := range sent {
			require.NoError(f.t, <-done)
		}
		knownbug.Open(f.t, "write-loses-its-place-between-transaction-and-job", f.hasRows("SELECT id FROM t WHERE night = 2", 10))
	})
}

func TestAReplacementLeavesABatchThatCameDuringItsUpload(t *testing.T) {
	runWith(t, nil, func(f *fixture) {
		f.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
		file, client := io.Pipe()
		mysql.RegisterReaderHandler("slow", func() io.Reader { return file })
		replaced := f.send("LOAD DATA LOCAL INFILE 'Reader::slow' INTO TABLE t WITH replace_where = 'night = 1'")
		f.exec("IMPORT INTO t FROM " + f.file(firstBatchID, 1))
		_, err := io.WriteString(client, "1\t1\tnew\n")
		require.NoError(f.t, errors.Join(err, client.Close(), <-replaced))
		knownbug.Open(f.t, "upload-takes-its-place-at-its-end", f.hasRows("SELECT id FROM t", 2))
	})
}
