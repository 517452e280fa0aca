// Package knownbug marks a test as expected to fail, for a bug among the manual's known issues.
package knownbug

import "testing"

// Open runs check, which returns an error while the named bug shows. The test is then skipped, and it fails once
// the bug is gone, so that the list of known issues stays true. A failure of the test's own setup still fails it.
func Open(t testing.TB, name string, check func() error) {
	t.Helper()
	if err := check(); err != nil {
		t.Skipf("expected failure, %s: %v", name, err)
	}
	t.Fatalf("%s no longer shows: make this an ordinary test, and take the bug out of the known issues", name)
}
