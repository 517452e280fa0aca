package sql_test

import (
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
	return "v"
}

// differs lists the pairs on which Bulkhead knowingly departs from MySQL. It refuses the first kind, and stores what the value says for the second.
func (p pairing) differs(target string) (refused, accepted bool) {
	temporal := strings.HasPrefix(p.from, "DATE") || strings.HasPrefix(p.from, "TIME") || strings.HasPrefix(p.value, "DATE(")
	numeric := slices.Contains([]string{"INT", "BIGINT UNSIGNED", "DECIMAL(12,2)", "FLOAT", "DOUBLE"}, target)
	return temporal && numeric, temporal && target == "YEAR"
}

func TestEveryPairOfTypesIsStoredAsInMySQLOrRefused(t *testing.T) {
	targets, pairings := readPairings(t)
	for n, target := range targets {
		t.Run(target, func(t *testing.T) {
			c := connect(t, "SET time_zone = '+09:00'", "CREATE TABLE b (id INT PRIMARY KEY, v "+target+" NULL)")
			for i, p := range pairings {
				ways := []string{"INSERT INTO b VALUES (1, %s)", "INSERT INTO b SELECT 1, %s", "UPDATE b SET v = %s", "ALTER TABLE b ALTER v SET DEFAULT (%s)"}
				operand := p.value
				if p.from != "" {
					operand = fmt.Sprint("a", i)
					c.do(fmt.Sprintf("CREATE TABLE %s (id INT PRIMARY KEY, v %s NULL)", operand, p.from), fmt.Sprintf("INSERT INTO %s VALUES (1, %s)", operand, p.value))
					ways = []string{"INSERT INTO b SELECT * FROM %s", "UPDATE b JOIN %s a USING (id) SET b.v = a.v", "IMPORT INTO b FROM TABLE %s"}
				}
				for _, way := range ways {
					if c.do("DELETE FROM b"); strings.HasPrefix(way, "UPDATE") {
						c.do("INSERT INTO b VALUES (1, NULL)")
					}
					statement, want := fmt.Sprintf(way, operand), p.stored[n]
					_, err := c.ExecContext(t.Context(), statement)
					if err == nil && strings.HasPrefix(way, "ALTER") {
						c.do("INSERT INTO b (id) VALUES (1)")
					}
					about := fmt.Sprintf("%s %s by %s: %v", p.from, p.value, statement, err)
					switch refused, accepted := p.differs(target); {
					case err != nil:
						assert.NotEqual(t, 1105, testcluster.ErrorCode(err), about)
						assert.True(t, want == "" || want[0] == '!' || refused, about)
					case !accepted:
						assert.Equal(t, want, c.query("SELECT "+p.reading(target)+" FROM b"), about)
					}
				}
			}
		})
	}
}
