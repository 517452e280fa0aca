package testcluster

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
)

const (
	logLines   = 25
	logMembers = 10
	crashBytes = 3000
)

var (
	death = regexp.MustCompile(`(?m)^(panic: |fatal error: )`)
	// anyPanic also finds one that the member recovered from.
	anyPanic = regexp.MustCompile(death.String() + `| panicked\b|WARNING: DATA RACE`)
)

// ExpectPanic is for a test that causes one. The member must still recover from it.
func (c *Cluster) ExpectPanic() { c.expectsPanic = true }

// Log returns all that a member has logged.
func (c *Cluster) Log(name string) string {
	c.t.Helper()
	text, err := os.ReadFile(c.Local.LogFile(c.Member(name)))
	require.NoError(c.t, err)
	return string(text)
}

// reportLogs fails the test if a member has crashed or panicked, and shows the logs if the test has failed.
func reportLogs(t testing.TB, cluster *local.Cluster, expectsPanic bool) {
	crash := anyPanic
	if expectsPanic {
		crash = death
	}
	for _, m := range cluster.Members {
		text, _ := os.ReadFile(cluster.LogFile(m)) // missing if the member never started
		if at := crash.FindIndex(text); at != nil {
			t.Errorf("%s crashed:\n%s", m.Name, text[at[0]:min(len(text), at[0]+crashBytes)])
			return
		}
	}
	if t.Failed() {
		for _, m := range cluster.Members[:min(len(cluster.Members), logMembers)] {
			t.Logf("the end of %s's log:\n%s", m.Name, cluster.LogTail(m, logLines))
		}
	}
}
