// Package report leaves word of what go test does not show, for CI to print at its end.
package report

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// Line adds a line to the file that an environment variable names, if that is set. Many processes may share the file.
func Line(t testing.TB, variable string, words ...any) {
	t.Helper()
	if path := os.Getenv(variable); path != "" {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		require.NoError(t, err)
		defer file.Close()
		_, err = fmt.Fprintln(file, words...)
		require.NoError(t, err)
	}
}
