package sql_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// pairing is a value, of a column's type or a constant, and what MySQL 8.4 made of it in each target: a text, or ! and an error.
type pairing struct {
	from, value string
	stored      []string
}

func readPairings(t *testing.T) (targets []string, all []pairing) {
	text, err := os.ReadFile("testdata/assignments.tsv")
	require.NoError(t, err)
	for line := range strings.Lines(string(text)) {
		fields := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
		all = append(all, pairing{fields[0], fields[1], fields[2:]})
	}
	return all[0].stored, all[1:]
}

func (p pairing) isTime() bool { return p.from == "TIME" || p.from == "TIME(2)" }

// reading is how the target's column was read from MySQL.
func (p pairing) reading(target string) string {
	switch {
	case p.from == "" && strings.HasPrefix(target, "VAR"):
		return "HEX(v)"
	case p.isTime() && (strings.HasPrefix(target, "DATE") || strings.HasPrefix(target, "TIMESTAMP")):
		return "TIME(v)"
	}
	return "CONCAT(v)"
}

// differs lists the pairs on which Bulkhead knowingly departs from MySQL. It refuses the first kind, and stores what the value says for the second.
func (p pairing) differs(target string) (refused, accepted bool) {
	temporal := strings.HasPrefix(p.from, "DATE") || strings.HasPrefix(p.from, "TIME") || strings.HasPrefix(p.value, "DATE(")
	numeric := slices.Contains([]string{"INT", "BIGINT UNSIGNED", "DECIMAL(12,2)", "FLOAT", "DOUBLE"}, target)
	timeAsDate := strings.Contains(p.value, "10:11:12") && !temporal && target != "TIME" // a day in 2010 to MySQL
	numberAsTime := strings.HasPrefix(p.value, "20270105101112") && target == "TIME"
	emptyTime := strings.HasSuffix(p.value, "''") && target == "TIME"
	zeroYear := p.from == "YEAR" && p.value == "0" && strings.HasPrefix(target, "VAR") // 0000, which MySQL also prints
	return temporal && numeric || timeAsDate || numberAsTime || emptyTime, temporal && target == "YEAR" || zeroYear
}

// judge compares the outcome of storing the pairing's value in the row of the given id.
func (p pairing) judge(c client, target, want, statement string, id int, err error) {
	about := fmt.Sprintf("%s %s by %s: %v", p.from, p.value, statement, err)
	switch refused, accepted := p.differs(target); {
	case err != nil:
		assert.NotEqual(c.t, 1105, testcluster.ErrorCode(err), about)
		assert.True(c.t, want == "" || want[0] == '!' || refused, about)
	case want == "!3144": // drivers send documents as bytes
	case want == "!3140" && strings.HasPrefix(statement, "ALTER"): // a number may be a document's default
	case !accepted:
		assert.Equal(c.t, want, c.query(fmt.Sprintf("SELECT %s FROM b WHERE id = %d", p.reading(target), id)), about)
	}
}

func TestEveryPairOfTypesIsStoredAsInMySQLOrRefused(t *testing.T) {
	targets, pairings := readPairings(t)
	sources := connect(t, "SET time_zone = '+09:00'")
	tables := map[string]string{}
	for id, p := range pairings {
		if p.from == "" {
			continue
		} else if tables[p.from] == "" {
			tables[p.from] = fmt.Sprintf("%s.a%d", sources.database, id)
			sources.do(fmt.Sprintf("CREATE TABLE %s (id INT PRIMARY KEY, v %s NULL)", tables[p.from], p.from))
		}
		sources.do(fmt.Sprintf("INSERT INTO %s VALUES (%d, %s)", tables[p.from], id, p.value))
	}
	for n, target := range targets {
		t.Run(target, func(t *testing.T) {
			c := connect(t, "SET time_zone = '+09:00'", "CREATE TABLE b (id INT PRIMARY KEY, v "+target+" NULL)")
			for _, table := range tables {
				c.do("IMPORT INTO b FROM TABLE " + table + " WITH max_bad_rows = 100")
			}
			for id, p := range pairings {
				operand := p.value
				ways := []string{"REPLACE INTO b VALUES (%d, %s)", "REPLACE INTO b SELECT %d, %s", "UPDATE b SET v = %[2]s WHERE id = %[1]d", "ALTER TABLE b ALTER v SET DEFAULT (%[2]s)"}
				if p.from != "" {
					var err error
					if c.query(fmt.Sprint("SELECT id FROM b WHERE id = ", id)) == "" {
						err = errors.New("a bad row")
					}
					p.judge(c, target, p.stored[n], "IMPORT", id, err)
					operand, ways = tables[p.from], []string{"REPLACE INTO b SELECT * FROM %[2]s WHERE id = %[1]d", "UPDATE b JOIN %[2]s a USING (id) SET b.v = a.v WHERE id = %[1]d"}
				}
				for _, way := range ways {
					c.do(fmt.Sprintf("REPLACE INTO b VALUES (%d, NULL)", id))
					statement := fmt.Sprintf(way, id, operand)
					_, err := c.ExecContext(t.Context(), statement)
					if err == nil && strings.HasPrefix(way, "ALTER") {
						c.do(fmt.Sprintf("REPLACE INTO b (id) VALUES (%d)", id))
					}
					p.judge(c, target, p.stored[n], statement, id, err)
				}
			}
		})
	}
}
