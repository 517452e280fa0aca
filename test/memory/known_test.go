//go:build linux

package memory

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
)

func TestKnownWaysPastTheMemory(t *testing.T) {
	for name, work := range map[string]func(*workload){
		"job-on-long-added-default-exceeds-memory": func(w *workload) {
			w.fillNumbers(1000)
			w.do("ALTER TABLE t ADD terms LONGTEXT DEFAULT (REPEAT('x', 400000))")
			url := w.WriteFile("none.csv", []byte("id,n\n"))
			_, _ = w.dbs[0].ExecContext(w.ctx, "IMPORT INTO t (id, n) FROM '"+url+"' WITH replace_where = 'terms = ''old'''")
		},
		"bad-rows-take-a-node-past-its-memory": func(w *workload) {
			labels := make([]string, 30)
			for i := range labels {
				labels[i] = fmt.Sprintf("'status number %d'", i)
			}
			w.do("CREATE TABLE e (id INT, status ENUM(" + strings.Join(labels, ", ") + "))")
			url := w.WriteFile("bad.csv", []byte("id,status\n"+strings.Repeat("1,unknown\n", 20_000_000)))
			_, err := w.dbs[0].ExecContext(w.ctx, "IMPORT INTO e FROM '"+url+"' WITH max_bad_rows = 100000")
			require.Error(w, err)
		},
		"long-rows-in-overlapping-nights-pass-memory": func(w *workload) {
			for night := range 16 {
				csv := fmt.Appendf(nil, "id,n,s,u\n%d,0,%x,\n%d,0,%x,\n", night, noise(3*mebibyte), 100+night, noise(3*mebibyte))
				w.do("IMPORT INTO t FROM '" + w.WriteFile(fmt.Sprint(night, ".csv"), csv) + "'")
			}
			require.Equal(w, 32*6*mebibyte, w.number("SELECT SUM(LENGTH(s)) FROM t"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startWith(t, 256, 1, 1)
			knownbug.Open(t, name, func() error {
				if work(w); w.peak() > 256 {
					return fmt.Errorf("a node took %.0f MiB", w.peak())
				}
				return nil
			})
		})
	}
}
