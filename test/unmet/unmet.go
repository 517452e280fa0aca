// Package unmet skips a test that needs what this machine lacks, and leaves word of it.
package unmet

import (
	"testing"

	"bulkhead/test/report"
)

// Skip also adds the reason to the file that BULKHEAD_UNMET names, since go test does not show skips.
func Skip(t testing.TB, reason ...any) {
	t.Helper()
	report.Line(t, "BULKHEAD_UNMET", reason...)
	t.Skip(reason...)
}
