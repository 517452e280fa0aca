package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// A restore takes back a row that 0.4 stored by misjudging BINARY.
func TestCheckTableNamesAConstraintThatStoredRowsBreak(t *testing.T) {
	c := connect(t, restoring,
		"CREATE TABLE t (d VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, CONSTRAINT exact CHECK (d = BINARY 'a'), CHECK (d <> 'b'))",
		"INSERT INTO t VALUES ('a'), ('A'), ('A'), (NULL)")
	result, err := testcluster.Query(t.Context(), c, "CHECK TABLE t")
	require.NoError(t, err)
	lines := result.Lines(" ", "")
	require.Len(t, lines, 2)
	require.Contains(t, lines[0], "warning the CHECK constraint exact is broken by 2 rows")
	require.Contains(t, lines[1], "status OK")
}
