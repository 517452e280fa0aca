package upgrade

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"bulkhead/test/knownbug"
)

func linesOf(header, line string, first, end int) []byte {
	for i := first; i < end; i++ {
		header += fmt.Sprintf(line, i)
	}
	return []byte(header)
}

const reportsHeader, reportsLine = "id         ,note      \n-----------,----------\n", "%11[1]d,p%-9[1]d\n"

func TestOnlyKeysThatAreReadAsBeforeVouchForAFileOfTheLastRelease(t *testing.T) {
	t.Parallel()
	const dated, sqlcmd = "id INT, d DATE, PRIMARY KEY (id, d)", "dialect = 'sqlcmd'"
	cases := []struct {
		table, columns, set, options, header, line string
		differs                                    bool
	}{
		{"padded", "id VARCHAR(20) PRIMARY KEY, note TEXT", "", sqlcmd, reportsHeader, reportsLine, true},
		{"passed", "k VARCHAR(20) PRIMARY KEY, note TEXT", "SET k = @id", sqlcmd, reportsHeader, reportsLine, true},
		{"joined", "k VARCHAR(20) PRIMARY KEY, note TEXT", "SET k = CONCAT('a', @id)", sqlcmd, reportsHeader, reportsLine, true},
		{"swapped", dated, "SET d = DATE(@day)", "dialect = 'oracle'", "id,day\n", "%d,05-JAN-27\n", true},
		{"years", "id INT, y YEAR, PRIMARY KEY (id, y)", "SET y = TRIM(@yy)", "two_digit_years = 1950", "id,yy\n", "%d,65\n", true},
		{"extracted", "id INT, y INT, PRIMARY KEY (id, y)", "SET y = EXTRACT(YEAR FROM @day)", "dialect = 'oracle'", "id,day\n", "%d,05-JAN-27\n", true},
		{"parted", "id INT, y INT, PRIMARY KEY (id, y)", "SET y = EXTRACT(YEAR FROM @day) + EXTRACT(DAY FROM @day) * 99", "date_format = 'dmy'", "id,day\n", "%d,05/01/27\n", false},
		{"numbered", "id INT PRIMARY KEY, note TEXT", "", sqlcmd, reportsHeader, reportsLine, false},
		{"renamed", "k INT PRIMARY KEY, note TEXT", "SET k = @id", sqlcmd, reportsHeader, reportsLine, false},
		{"shifted", "k INT PRIMARY KEY, note TEXT", "SET k = @id * 2 + 1", sqlcmd, reportsHeader, reportsLine, false},
		{"chosen", "k INT PRIMARY KEY, note TEXT", "SET k = NULLIF(@id, '')", sqlcmd, reportsHeader, reportsLine, false},
		{"named", "id VARCHAR(20), note VARCHAR(20) PRIMARY KEY", "", sqlcmd, reportsHeader, reportsLine, false},
		{"trimmed", "id VARCHAR(20) PRIMARY KEY, note TEXT", "SET id = TRIM(@id)", sqlcmd, reportsHeader, reportsLine, false},
		{"iso", dated, "SET d = DATE(@day)", "dialect = 'oracle'", "id,day\n", "%d,2027-01-05T10:00:00\n", false},
		{"compact", dated, "SET d = DATE(@day)", "header = true", "id,day\n", "%d,20270105\n", false},
		{"zoned", dated, "SET d = DATE(@day)", "header = true", "id,day\n", "%d,2027-01-05T10:00:00Z\n", false},
		{"ordered", dated, "SET d = DATE(@day)", "date_format = 'dmy'", "id,day\n", "%d,05/01/2027\n", false},
		{"beside", "id INT, d DATE, k INT PRIMARY KEY", "SET k = id + 1, d = DATE(@day)", "dialect = 'oracle'", "id,day\n", "%d,05-JAN-27\n", false},
	}
	f := startFeeder(t, "6e1913a7")
	upsert := func(i, first, end int) string {
		c := cases[i]
		url := f.WriteFile(c.table+".csv", linesOf(c.header, c.line, first, end))
		return fmt.Sprintf("IMPORT INTO %s %s FROM '%s' WITH on_duplicate = 'replace', %s", c.table, c.set, url, c.options)
	}
	for i, c := range cases {
		f.run("CREATE TABLE "+c.table+" ("+c.columns+")", upsert(i, 0, 20))
	}
	f.upgrade()

	for i, c := range cases {
		if c.differs {
			f.isRefused(upsert(i, 0, 20), "already loaded")
			f.isRefused(upsert(i, 1, 21), "grown or changed")
			f.run("DELETE FROM "+c.table+" WHERE 1 = 1", upsert(i, 0, 20))
		}
		// The first row keeps its first load.
		assert.Equal(t, "22", f.run(upsert(i, 1, 21), upsert(i, 2, 22), "SELECT COUNT(*) AS n FROM "+c.table)["n"], c.table)
	}
}

func TestAReportKeepsTheSampleThatTheLastReleaseTook(t *testing.T) {
	t.Parallel()
	f := startFeeder(t, "6e1913a7")
	report := func(table, name string, rows int) string {
		return "IMPORT INTO " + table + " FROM '" + f.WriteFile(name, linesOf(reportsHeader, reportsLine, 0, rows)) + "' WITH dialect = 'sqlcmd'"
	}
	f.run("CREATE TABLE keyless"+generatesKeys, "CREATE TABLE keyed"+givesKeys, report("keyless", "a.csv", 30), report("keyed", "a.csv", 30))
	f.upgrade()

	f.run("UPDATE keyed SET id = id + 1000")
	f.isRefused(report("keyed", "a.csv", 40), "grown or changed")
	f.isRefused(report("keyless", "a.csv", 40)+", reused_names", "grown or changed")
	f.isRefused(report("keyless", "b.csv", 40), "grown or changed")
}

func TestAKeyThatAFunctionMakesOfAPaddedNumberVouchesForItsFile(t *testing.T) {
	t.Parallel()
	f := startFeeder(t, "6e1913a7")
	upsert := func(first int) string {
		url := f.WriteFile("a.csv", linesOf(reportsHeader, reportsLine, first, first+20))
		return "IMPORT INTO t SET k = ABS(@id) FROM '" + url + "' WITH on_duplicate = 'replace', dialect = 'sqlcmd'"
	}
	f.run("CREATE TABLE t (k INT PRIMARY KEY, note TEXT)", upsert(0))
	f.upgrade()

	knownbug.Open(t, "function-of-a-padded-number-is-taken-for-another-key", func() error {
		_, err := f.DB(1).Exec(upsert(1))
		if err == nil {
			_, err = f.DB(1).Exec(upsert(2))
		}
		return err
	})
}
