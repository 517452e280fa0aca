//go:build linux

package memory

import (
	"errors"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/console"
	"bulkhead/test/margin"
)

// stackBytes is what the node's goroutines take once they have shrunk, which they do by half in each collection.
func (w *workload) stackBytes() (bytes int) {
	for range 5 {
		request, err := http.NewRequestWithContext(w.ctx, http.MethodGet, console.URL(w.Node(1).HTTPAddr)+"/debug/pprof/heap?debug=1&gc=1", nil)
		require.NoError(w, err)
		request.SetBasicAuth(console.User, w.Local.MonitorPassword)
		response, err := http.DefaultClient.Do(request)
		require.NoError(w, err)
		profile, err := io.ReadAll(response.Body)
		require.NoError(w, errors.Join(err, response.Body.Close()))
		bytes, err = strconv.Atoi(string(regexp.MustCompile(`# Stack = (\d+)`).FindSubmatch(profile)[1]))
		require.NoError(w, err)
	}
	return bytes
}

// A job's record has over a kilobyte, and each function that returns one keeps several copies on its stack.
func TestAJobThatWaitsKeepsLittleOnItsStacks(t *testing.T) {
	t.Parallel()
	const jobs, mostEach = 300, 80 << 10
	w := startWith(t, 512, 1, 4)
	w.do("SET GLOBAL bulk_rate_limit = 1024")
	w.do("SET GLOBAL bulk_stall_seconds = 3600")
	w.do("IMPORT INTO t FROM '" + w.shortRows(20_000) + "' WITH detached, replace_where = 'id >= 0'")
	before := w.stackBytes()
	removal := "IMPORT INTO t FROM '" + w.WriteFile("one.csv", []byte("id,n\n1,0\n")) + "' WITH detached, replace_where = 'id >= 0'"
	for range jobs {
		w.do(removal)
	}
	each := (w.stackBytes() - before) / jobs
	margin.Below(t, float64(each), mostEach, "bytes")
}
