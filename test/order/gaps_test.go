//go:build testhooks

package order

import (
	"errors"
	"io"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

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
