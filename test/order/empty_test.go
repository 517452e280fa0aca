//go:build testhooks

package order

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
)

// A command that fails leaves these behind, as does the shell that it writes through.
func TestABlankInputReplacesNothing(t *testing.T) {
	run(t, func(f *fixture) {
		f.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
		const replacing = " WITH replace_where = 'night = 1'"
		refuses := func(statement, blank string) {
			_, err := f.db.Exec(statement + replacing)
			require.ErrorContains(f.t, err, "is empty", "%s of %q", statement, blank)
		}
		for _, blank := range []string{"", "\n", " \r\n\r\n", "\uFEFF", "\uFEFF\r\n", "\xff\xfe", "\xff\xfe\r\x00\n\x00"} {
			var packed bytes.Buffer
			packer := gzip.NewWriter(&packed)
			_, err := packer.Write([]byte(blank))
			require.NoError(f.t, err)
			require.NoError(f.t, packer.Close())
			for name, content := range map[string]string{"a.csv": blank, "a.jsonl": blank, "a.csv.gz": packed.String()} {
				f.WriteFile(name, content)
				refuses(fmt.Sprintf("IMPORT INTO t FROM 'file://%s'", name), blank)
				refuses(fmt.Sprintf("IMPORT INTO u FROM %s ALSO INTO t FROM 's3://files/%s'", f.file(0, 1), name), blank)
			}
			mysql.RegisterReaderHandler("blank", func() io.Reader { return strings.NewReader(blank) })
			refuses("LOAD DATA LOCAL INFILE 'Reader::blank' INTO TABLE t", blank)
			refuses("LOAD DATA LOCAL INFILE 'Reader::blank' INTO TABLE t IGNORE 1 LINES", blank)
		}
		require.Len(f.t, f.rows("SELECT id FROM t"), nightRows)

		f.exec("IMPORT INTO t FROM " + f.file(0, 0) + replacing)
		require.Empty(f.t, f.rows("SELECT id FROM t"))

		f.exec("INSERT INTO t VALUES (1, 1, 'a')")
		mysql.RegisterReaderHandler("header", func() io.Reader { return strings.NewReader("id\tnight\tcode\n") })
		f.exec("LOAD DATA LOCAL INFILE 'Reader::header' INTO TABLE t IGNORE 1 LINES" + replacing)
		require.Empty(f.t, f.rows("SELECT id FROM t"))
	})
}
