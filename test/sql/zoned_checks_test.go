package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestADumpStoresNoRowThatBreaksACheckInEveryZone(t *testing.T) {
	c := connect(t, "CREATE TABLE t (issued TIMESTAMP NOT NULL, CHECK (issued >= '2027-01-01 00:00:00'))",
		"CREATE TABLE midnights (at TIMESTAMP, CHECK (TIME(at) = '00:00:00'))",
		"CREATE TABLE stays (arrived TIMESTAMP, gone TIMESTAMP, CHECK (HOUR(arrived) = 12 AND HOUR(gone) = 12))",
		"CREATE TABLE texts (at VARCHAR(30), CHECK (CAST(at AS DATETIME) >= '2027-01-01'))",
		"SET TIME_ZONE = '+00:00'", restoring)
	c.do("INSERT INTO t VALUES ('2026-12-31 10:00:00')") // at +14:00
	c.fails(3819, "INSERT INTO t VALUES ('2026-12-31 09:59:59')")
	c.do("INSERT INTO midnights VALUES ('2027-01-01 18:15:00'), ('2027-01-01 03:07:00'), ('2027-01-01 18:15:00')")
	c.fails(3819, "INSERT INTO midnights VALUES ('2027-01-01 18:15:01')")
	c.do("INSERT INTO stays VALUES ('2027-01-01 11:00:00', '2027-07-01 10:00:00')") // only with summer time
	c.fails(3819, "INSERT INTO stays VALUES ('2027-01-01 11:00:00', '2027-07-01 03:00:00')")
	c.do("INSERT INTO texts VALUES ('2026-12-31 23:00:00+00:00')")
	c.fails(3819, "INSERT INTO texts VALUES ('2020-06-01 12:00:00+00:00')")
}

// A restore takes back the rows that 0.4 stored by misjudging BINARY.
func TestCheckTableCountsTheRowsThatBreakACheckInEveryZone(t *testing.T) {
	c := connect(t, "SET TIME_ZONE = '+00:00'", restoring,
		"CREATE TABLE t (d VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, at TIMESTAMP, CONSTRAINT recent CHECK (d = BINARY 'a' AND at >= '2027-01-01'))",
		"INSERT INTO t VALUES ('a', '2027-02-01'), ('a', '2026-12-31 22:30:00'), ('A', '2026-12-31 22:30:00'), ('A', '2027-02-01')")
	result, err := testcluster.Query(t.Context(), c, "CHECK TABLE t")
	require.NoError(t, err)
	require.Contains(t, result.Lines(" ", "")[0], "warning the CHECK constraint recent is broken by 2 rows")
}
