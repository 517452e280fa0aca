package sql_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
)

// JDBC makes a date of a YEAR.
func TestAGroupedYearIsSentAsAnInteger(t *testing.T) {
	c := connect(t, "CREATE TABLE t (due DATE)", "INSERT INTO t VALUES ('2027-01-31')")
	rows, err := c.QueryContext(t.Context(), "SELECT YEAR(due), COUNT(*) FROM t GROUP BY 1")
	require.NoError(t, err)
	defer rows.Close()
	types, err := rows.ColumnTypes()
	require.NoError(t, errors.Join(err, rows.Err()))
	knownbug.Open(t, "totals-by-year-reach-jdbc-as-dates", func() error {
		if types[0].DatabaseTypeName() == "YEAR" {
			return errors.New("its type is YEAR")
		}
		return nil
	})
}
