package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"bulkhead/test/knownbug"
)

// differs is the error while a statement does not give what it should.
func (c client) differs(want, statement string) func() error {
	return func() error {
		if got := c.query(statement); got != want {
			return fmt.Errorf("%s gives %s, not %s", statement, got, want)
		}
		return nil
	}
}

func TestUniqueKeyKeepsApartWhatMySQLDoes(t *testing.T) {
	c := connect(t, "CREATE TABLE w (s VARCHAR(9) COLLATE utf8mb4_0900_ai_ci PRIMARY KEY)", "REPLACE INTO w VALUES ('\U0001f16c'), ('MR')")
	knownbug.Open(t, "unique-key-merges-text-that-mysql-keeps-apart", c.differs("2", "SELECT COUNT(*) FROM w"))
}

func TestThaiVowelsSortAsInMySQL(t *testing.T) {
	c := connect(t)
	knownbug.Open(t, "small-silent-differences", c.differs("1", "SELECT '\u0e01\u0e33' COLLATE utf8mb4_unicode_ci < '\u0e01\u0e40'"))
}

func TestLargeDecimalInJSONKeepsItsSpelling(t *testing.T) {
	c := connect(t)
	knownbug.Open(t, "json-decimal-prints-as-a-double", c.differs("[1000000000000000.0]", "SELECT JSON_ARRAY(1000000000000000.0)"))
}

func TestTextParameterTakesItsTypeThroughEveryFunction(t *testing.T) {
	for _, term := range []string{"ANY_VALUE(?)", "LAG(amount, 1, ?) OVER ()", "GREATEST(? + ?, ?) - 0.25"} {
		t.Run(term, func(t *testing.T) {
			c := connect(t, "CREATE TABLE t (amount DECIMAL(30,2))", "INSERT INTO t VALUES (12345678901234567.01)",
				"PREPARE s FROM 'SELECT amount + "+term+" FROM t'", "SET @v = '0.25'")
			execute := "EXECUTE s USING @v" + strings.Repeat(", @v", strings.Count(term, "?")-1)
			knownbug.Open(t, "text-parameter-in-a-function-counts-as-a-double", c.differs("12345678901234567.26", execute))
		})
	}
}
