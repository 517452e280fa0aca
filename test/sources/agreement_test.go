package sources_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Whatever a column makes of a field, SET and WHERE make the same of it, and what it refuses they do not load.
func TestAFieldMeansTheSameInAColumnInSetAndInWhere(t *testing.T) {
	t.Parallel()
	options := []string{"", "dialect = 'oracle'", "dialect = 'postgresql'", "two_digit_years = 1950", "date_format = 'dmy'", "date_format = 'mdy', two_digit_years = 1930", "decimal_separator = ','"}
	for _, kind := range []struct {
		column string
		fields []string
		// readings are expressions of the field or the column, which stands as ?.
		readings []string
	}{
		{"DATE", []string{"05-JAN-27", "17-DEC-65", "25/12/2027", "05/01/27"}, []string{"DATE(?)", "CAST(TRIM(?) AS DATE)", "? + INTERVAL 1 DAY", "EXTRACT(YEAR FROM ?)"}},
		{"DATETIME", []string{"05-JAN-27 01.05.06.000000 PM", "2027-01-05-13.05.06", "2027-01-05 13:05:06 America/Lima"},
			[]string{"DATE(?)", "CAST(TRIM(?) AS DATETIME)", "EXTRACT(DAY_HOUR FROM ?)", "HOUR(?)"}},
		{"TIME", []string{"13.05.06", "1:05 PM", "4:05"}, []string{"HOUR(?)", "CAST(? AS TIME)"}},
		{"DECIMAL(9,3)", []string{"1,125", "1.125", "1,234.50", "(12.50)"}, []string{"CAST(? AS DECIMAL(9,3))"}},
		{"YEAR", []string{"65", "0", "1999"}, nil},
	} {
		t.Run(kind.column, func(t *testing.T) {
			columns, ofField, same := "x "+kind.column, "x = NULLIF(@x, '?')", "TRUE"
			ofColumn := []string{"x"}
			for i, reading := range kind.readings {
				columns += fmt.Sprintf(", r%d TEXT", i)
				ofField += fmt.Sprintf(", r%d = %s", i, strings.ReplaceAll(reading, "?", "@x"))
				ofColumn = append(ofColumn, fmt.Sprintf("CONCAT(%s)", strings.ReplaceAll(reading, "?", "x")))
			}
			c := connect(t, shared.Get(t), "CREATE TABLE plain (x "+kind.column+")", "CREATE TABLE t ("+columns+")")
			for i, field := range kind.fields {
				from := fmt.Sprintf(" FROM '%s'", c.write(fmt.Sprint(i, ".csv"), "x\n\""+field+"\"\n"))
				for _, option := range options {
					with := strings.TrimSuffix(" WITH reload, "+option, ", ")
					c.run("DELETE FROM plain", "DELETE FROM t")
					if _, err := c.query("IMPORT INTO plain" + from + with); err != nil {
						c.refused("IMPORT INTO t SET "+ofField+from+with, field)
						continue
					}
					want := c.lines("SELECT %s FROM plain", strings.Join(ofColumn, ", "))
					if kind.readings != nil {
						same = fmt.Sprintf("%s = '%s'", strings.ReplaceAll(kind.readings[0], "?", "@x"), strings.Split(want[0], "|")[1])
					}
					c.run("IMPORT INTO t SET " + ofField + from + " WHERE " + same + with)
					require.Equal(t, want, c.lines("SELECT * FROM t"), "%s with %s", field, option)
				}
			}
		})
	}
}
