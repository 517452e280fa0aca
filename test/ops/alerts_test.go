package ops

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
	"bulkhead/test/unmet"
)

func TestAlertsFireOnRecordedSeries(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("promtool"); err != nil {
		unmet.Skip(t, "the alert rules need promtool")
	}
	out, err := exec.Command("promtool", "test", "rules", "testdata/alerts_test.yml").CombinedOutput()
	require.NoError(t, err, "%s", out)
}

func TestAlertsUseMetricsThatExist(t *testing.T) {
	s := newSession(t, shared.Get(t))
	s.file(1, 10)
	s.run("import", "t", s.URL(s.database+"/*.csv")).exits(0)
	s.run("sql", "CREATE EVENT watched ON SCHEDULE EVERY 1 DAY DO SELECT 1").exits(0)
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	require.NoError(t, err)
	names := regexp.MustCompile(`bulkhead_\w+`).FindAllString(string(rules), -1)
	require.NotEmpty(t, names)
	// A node reuses its view of the cluster for a moment, so the job may not be in the first one.
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, own := get(t, s.Node(1), "/metrics", s.Local.MonitorPassword)
		_, cluster := get(t, s.Node(1), "/metrics/cluster", s.Local.MonitorPassword)
		for _, name := range names {
			require.Contains(collect, own+cluster, "# TYPE "+name+" ")
		}
	}, time.Minute, 100*time.Millisecond)
}

func TestBatchesLeaveTheMetricOfAFailedNight(t *testing.T) {
	s := newSession(t, shared.Get(t))
	s.run("import", "t", s.URL("missing/*.csv")).exits(75)
	s.run("import", "t", s.WriteFile(s.database+"/night.csv", []byte("id,name\n"+strings.Repeat("no number,name\n", 2<<20)))).exits(1)
	s.run("import", "t", s.file(1, 10)).exits(0)
	ofTable := `table="` + s.database + `.t"}`
	var metrics string
	require.Eventually(t, func() bool {
		_, metrics = get(t, s.Node(1), "/metrics/cluster", s.Local.MonitorPassword)
		return strings.Contains(metrics, `state="succeeded",`+ofTable)
	}, time.Minute, 100*time.Millisecond)
	require.Equal(t, []string{`class="bulk",kind="import",state="failed",` + ofTable, `class="large",kind="import",state="failed",` + ofTable},
		regexp.MustCompile(`class=.*`+ofTable).FindAllString(metrics, -1))
}

// failureStands reports whether some class's latest import has failed, which is what BulkheadJobFailed goes by.
// The table must have had one failed import, and then one that succeeded.
func failureStands(t *testing.T, s session) bool {
	ofTable := `",table="` + s.database + `.t"}`
	var metrics string
	require.Eventually(t, func() bool {
		_, metrics = get(t, s.Node(1), "/metrics/cluster", s.Local.MonitorPassword)
		return strings.Contains(metrics, `state="succeeded`+ofTable)
	}, time.Minute, 100*time.Millisecond)
	require.Contains(t, metrics, `state="failed`+ofTable)
	return strings.Count(metrics, `state="failed`+ofTable) > strings.Count(metrics, `state="succeeded`+ofTable)
}

func TestABatchLeavesTheFailureOfASmallNight(t *testing.T) {
	s := newSession(t, shared.Get(t))
	s.run("import", "t", s.WriteFile(s.database+"/night.csv", []byte("id,name\nno number,name\n"))).exits(1)
	s.run("import", "t", s.file(1, 10)).exits(0)
	knownbug.Open(t, "a small night with no wildcard counts as a batch", func() error {
		if !failureStands(t, s) {
			return errors.New("the batch has cleared the alert")
		}
		return nil
	})
}

func TestABatchWithAWildcardLeavesTheFailureOfAMissingNight(t *testing.T) {
	s := newSession(t, shared.Get(t))
	s.run("import", "t", s.URL("missing/*.csv")).exits(75)
	s.file(1, 10)
	s.run("import", "t", s.URL(s.database+"/*.csv")).exits(0)
	knownbug.Open(t, "a batch with a wildcard stands in for a night whose files are missing", func() error {
		if !failureStands(t, s) {
			return errors.New("the batch has cleared the alert")
		}
		return nil
	})
}
