package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAnIntervalThatShiftsNoDateIsASyntaxError(t *testing.T) {
	w := connect(t, "CREATE TABLE t (id INT PRIMARY KEY, d DATE)", "INSERT INTO t VALUES (1, '2027-01-02')").wire()
	for _, statement := range []string{
		"SELECT INTERVAL 1 DAY",
		"SELECT DAYOFWEEK(INTERVAL 1 DAY)",
		"SELECT DATE_ADD(INTERVAL 1 DAY, INTERVAL 1 DAY)",
		"SELECT -INTERVAL 1 DAY",
		"SELECT 1 IN (INTERVAL 1 DAY)",
		"SELECT INTERVAL 1 DAY - d FROM t",
		"SELECT INTERVAL 1 DAY + INTERVAL 1 DAY",
		"SELECT MAX(INTERVAL 1 DAY) FROM t",
		"SET @a = INTERVAL 1 DAY",
		"INSERT INTO t VALUES (2, INTERVAL 1 DAY)",
		"CREATE TABLE u (id INT PRIMARY KEY, CHECK (DAYOFWEEK(INTERVAL 1 DAY)))",
	} {
		assert.Equal(t, "error 1064", w.query(statement).String(), statement)
	}
	for _, value := range []string{
		"d + INTERVAL 1 DAY", "INTERVAL 1 DAY + d", "d - INTERVAL -1 DAY", "DATE_ADD(d, INTERVAL 1 DAY)", "SUBDATE(d, INTERVAL -1 DAY)",
		"MAX(d + INTERVAL 1 DAY) OVER (ORDER BY d RANGE INTERVAL 1 DAY PRECEDING)",
	} {
		assert.Equal(t, "2027-01-03", w.query("SELECT "+value+" FROM t").String(), value)
	}
}
