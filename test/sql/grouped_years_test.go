package sql_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// JDBC makes a date of a YEAR. The types are those that MySQL 8.4 sends.
func TestAGroupedYearIsSentAsAnInteger(t *testing.T) {
	c := connect(t, "CREATE TABLE t (due DATE, y YEAR)", "INSERT INTO t VALUES ('2027-01-31', 2027)")
	unrun, err := c.QueryContext(t.Context(), "SELECT DISTINCT YEAR(due) FROM t LIMIT 0")
	require.NoError(t, err)
	defer unrun.Close()
	declared, err := unrun.ColumnTypes()
	require.False(t, unrun.Next())
	require.NoError(t, errors.Join(err, unrun.Err()))
	require.Equal(t, "YEAR", declared[0].DatabaseTypeName())

	for query, want := range map[string]string{
		"SELECT YEAR(due) FROM t WHERE $":                                "YEAR",
		"SELECT YEAR(due) FROM t WHERE $ GROUP BY 1":                     "UNSIGNED INT",
		"SELECT DISTINCT YEAR(due) FROM t WHERE $":                       "UNSIGNED INT",
		"SELECT DISTINCT COALESCE(y) FROM t WHERE $":                     "UNSIGNED INT",
		"SELECT FIRST_VALUE(YEAR(due)) OVER () FROM t WHERE $":           "UNSIGNED INT",
		"SELECT n FROM (SELECT YEAR(due) n FROM t) x WHERE $ GROUP BY 1": "UNSIGNED INT",
		"SELECT MAX(YEAR(due)) FROM t WHERE $ GROUP BY y":                "UNSIGNED BIGINT",
		"SELECT MAX(YEAR(due)) FROM t WHERE $":                           "YEAR",
		"SELECT y FROM t WHERE $ GROUP BY y":                             "YEAR",
	} {
		for condition, args := range map[string][]any{"TRUE": nil, "?": {1}} {
			rows, err := c.QueryContext(t.Context(), strings.ReplaceAll(query, "$", condition), args...)
			require.NoError(t, err, query)
			types, err := rows.ColumnTypes()
			var year int
			require.True(t, rows.Next(), query)
			require.NoError(t, errors.Join(err, rows.Scan(&year), rows.Err(), rows.Close())) //nolint:sqlclosecheck // in a loop
			require.Equal(t, want, types[0].DatabaseTypeName(), query)
			require.Equal(t, 2027, year, query)
		}
	}
}
