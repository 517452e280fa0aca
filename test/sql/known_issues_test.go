package sql_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
)

func TestADumpStoresNoRowThatBreaksACheckInEveryZone(t *testing.T) {
	c := connect(t, "CREATE TABLE t (id INT PRIMARY KEY, issued TIMESTAMP NOT NULL, CHECK (issued >= '2027-01-01 00:00:00'))")
	const insert = "INSERT INTO t VALUES (1, '2020-06-01 12:00:00')"
	c.fails(3819, insert)
	c.do("SET @OLD_TIME_ZONE = @@TIME_ZONE", "SET TIME_ZONE = '+00:00'", "SET @OLD_UNIQUE_CHECKS = @@UNIQUE_CHECKS, UNIQUE_CHECKS = 0")
	knownbug.Open(t, "dump-stores-a-row-that-breaks-a-check-in-every-zone", func() error {
		if _, err := c.ExecContext(t.Context(), insert); err != nil {
			requireCode(t, 3819, err, insert)
			return nil
		}
		return errors.New("a row of 2020 was stored")
	})
}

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
