package ops

import (
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/bulk/source/flaky"
	"bulkhead/test/testcluster"
)

// awaitExplanation returns once a job that is held up names the cause.
func (s session) awaitExplanation(job sqlclient.Job, cause string) (id string) {
	s.t.Helper()
	id = strconv.FormatUint(job.ID, 10)
	var now sqlclient.Job
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		now = decode[sqlclient.Job](s.run("jobs", id, "--json").exits(0))
		if strings.Contains(now.SlowedBy, cause) {
			return id
		}
	}
	require.Failf(s.t, "the job does not name its cause", "%q is not in %+v", cause, now)
	return id
}

func TestASlowJobSaysWhatItWaitsFor(t *testing.T) {
	t.Parallel()
	store := testcluster.S3(t)
	proxy := flaky.Start(t, store.Addr)
	s := newSession(t, testcluster.Start(t, testcluster.Options{Nodes: 1, Env: testcluster.S3Env(proxy.URL)}))
	submit := func(url string) sqlclient.Job {
		return decode[sqlclient.Job](s.run("import", "t", url, "--detach", "--json").exits(0))
	}

	answer := make(chan struct{})
	release := sync.OnceFunc(func() { close(answer) })
	defer release()
	proxy.Set(flaky.Faults{Before: func(r *http.Request) {
		if r.Method == http.MethodGet && !r.URL.Query().Has("list-type") {
			<-answer
		}
	}})
	store.WriteFile("nights/a.csv", []byte("id,name\n0,a\n"))
	id := s.awaitExplanation(submit("s3://nights/*.csv"), "for its input files")
	release()
	ended := s.run("jobs", id, "--follow").exits(0)
	require.Contains(t, ended.stdout.String()+ended.stderr.String(), "What slowed it: it waited")

	s.run("sql", "SET GLOBAL bulk_rate_limit = 10000").exits(0)
	s.awaitExplanation(submit(s.file(1, 200_000)), "for bulk_rate_limit")
}
