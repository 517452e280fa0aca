// Package margin records how near a test came to a limit, so that one which will fail some day is known before it does.
package margin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/report"
)

// Note logs the share of a limit that was used, and adds it to the file that BULKHEAD_MARGINS names. Lines begin with
// the share, so that sort -rn puts the nearest first.
func Note(t testing.TB, used, limit float64, unit string) {
	t.Helper()
	line := fmt.Sprintf("%3.0f%% %s: %.1f of %.1f %s", 100*used/limit, t.Name(), used, limit, unit)
	t.Log(line)
	report.Line(t, "BULKHEAD_MARGINS", line)
}

// Below is Note, and ends the test if the limit was reached.
func Below(t testing.TB, used, limit float64, unit string, message ...any) {
	t.Helper()
	Note(t, used, limit, unit)
	require.Less(t, used, limit, message...)
}
