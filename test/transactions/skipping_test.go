package transactions

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// skippedColumns gives each column's values in ascending order. They lie on both sides of where an encoding changes.
var skippedColumns = []struct {
	name, kind string
	values     []string
}{
	{"i", "BIGINT", strings.Fields("-9223372036854775808 -257 -1 0 191 192 65536 9223372036854775807")},
	{"u", "BIGINT UNSIGNED", strings.Fields("0 1 255 4294967296 9223372036854775806 9223372036854775807 9223372036854775808 18446744073709551615")},
	{"m", "DECIMAL(12,2)", strings.Fields("-9999999999.99 -1.01 -0.01 0.00 0.01 1.91 1.92 9999999999.99")},
	{"d", "DATE", strings.Fields("1000-01-01 1969-12-31 1970-01-01 1970-07-11 1970-07-12 2027-01-05 2027-01-06 9999-12-31")},
	{"at", "DATETIME(6)", []string{
		"1000-01-01 00:00:00", "1969-12-31 23:59:59", "1969-12-31 23:59:59.999999", "1970-01-01 00:00:00",
		"2027-01-05 00:00:00", "2027-01-05 00:00:00.000001", "2027-01-05 00:00:01", "9999-12-31 23:59:59.999999",
	}},
	{"s", "VARCHAR(300)", []string{"n", "night", "night-01", "night-01a", "night-01b", "night-02" + strings.Repeat("x", 200), "nü", "ü"}},
	{"ci", "VARCHAR(9) COLLATE utf8mb4_general_ci", strings.Fields("na nB nc nD ne nF ng nH")},
}

func skippingCondition(random *rand.Rand) string {
	column := skippedColumns[random.IntN(len(skippedColumns))]
	value := func() string {
		v := column.values[random.IntN(len(column.values))]
		if strings.Contains("ium", column.name) {
			return v
		}
		return "'" + v + "'"
	}
	comparison := []string{"<", "<=", "=", ">=", ">", "<>"}[random.IntN(6)]
	switch random.IntN(9) {
	case 0:
		return fmt.Sprintf("(%s AND %s)", skippingCondition(random), skippingCondition(random))
	case 1:
		return fmt.Sprintf("(%s OR %s)", skippingCondition(random), skippingCondition(random))
	case 2:
		return fmt.Sprintf("(%s %s %s OR %[1]s %[4]s)", column.name, comparison, value(), []string{"IS NULL", "= " + value()}[random.IntN(2)])
	case 3:
		return fmt.Sprintf("%s BETWEEN %s AND %s", column.name, value(), value())
	case 4:
		return fmt.Sprintf("%s IN (%s, %s)", column.name, value(), value())
	case 5:
		return fmt.Sprintf("%s %s %s", value(), comparison, column.name)
	case 6:
		return fmt.Sprintf("%s %s %d", []string{"added", "part"}[random.IntN(2)], comparison, random.IntN(8))
	}
	return fmt.Sprintf("%s %s %s", column.name, comparison, value())
}

// Inside IF, a condition lets a scan skip nothing. So each query is its own reference.
func TestSkippingChangesNoAnswer(t *testing.T) {
	t.Parallel()
	const nights, rows = 7, 1500
	var definitions, names []string
	for _, column := range skippedColumns {
		definitions, names = append(definitions, column.name+" "+column.kind), append(names, column.name)
	}
	f := on(t, testcluster.Start(t, testcluster.Options{Shards: 2}), "SET GLOBAL version_retention_seconds = 1",
		"CREATE TABLE t (id INT, part INT, gone INT, "+strings.Join(definitions, ", ")+", PRIMARY KEY (id, part))")
	random := rand.New(rand.NewPCG(3, 4))
	importNight := func(night, shift int, options string) {
		lines := []string{"id,part," + strings.Join(names, ",")}
		for id := range rows {
			line := fmt.Sprint(id, ",", night)
			for _, column := range skippedColumns {
				value := column.values[(night+shift+random.IntN(2))%len(column.values)]
				if random.IntN(20) < night%3 {
					value = `\N`
				}
				line += "," + value
			}
			lines = append(lines, line)
		}
		url := f.WriteFile(fmt.Sprint("night", night, shift, ".csv"), []byte(strings.Join(lines, "\n")+"\n"))
		f.exec(fmt.Sprintf("IMPORT INTO t (%s) FROM '%s' %s", lines[0], url, options))
	}
	totals := func(condition string) string {
		return "SELECT CONCAT(COUNT(*), ' ', COALESCE(SUM(id * 8 + part), 0)) FROM t WHERE " + condition
	}
	unskipped := func(condition string) []string { return f.column(f.dbs[2], totals("IF("+condition+", 1, 0) = 1")) }
	compare := func() {
		for range 70 {
			condition := skippingCondition(random)
			f.gives(totals(condition), unskipped(condition)...)
			last := "SELECT id * 8 + part FROM t WHERE %s ORDER BY id DESC, part DESC LIMIT 9"
			f.gives(fmt.Sprintf(last, condition), f.column(f.dbs[2], fmt.Sprintf(last, "IF("+condition+", 1, 0) = 1"))...)
		}
	}

	for night := range nights {
		if night == 3 { // older rows read as its default, and keep a field for the dropped column
			f.exec("ALTER TABLE t ADD COLUMN added INT DEFAULT 3, DROP COLUMN gone")
			f.exec("ALTER TABLE t ALTER COLUMN added SET DEFAULT 6")
		}
		importNight(night, 0, "")
	}
	compare()

	importNight(1, 4, "WITH on_duplicate = 'replace'")
	importNight(5, 3, "WITH replace_where = 'part = 5'")
	f.exec("UPDATE t SET d = '2027-01-06', i = 0 WHERE id % 50 = 0")
	f.exec("DELETE FROM t WHERE id % 70 = 0")
	compare()

	const expired = "d < '1970-07-12'"
	left := unskipped("d IS NULL OR NOT " + expired)
	require.NotEqual(t, unskipped("TRUE"), left)
	f.exec("DELETE FROM t WHERE " + expired)
	f.gives(totals("TRUE"), left...)
	compare()
	require.Equal(t, "OK", f.verdict("t"))
}
