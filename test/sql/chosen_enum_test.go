package sql_test

import (
	"fmt"
	"testing"

	"bulkhead/test/knownbug"
)

func TestAChosenEnumKeepsItsPlace(t *testing.T) {
	c := connect(t)
	c.do("CREATE TABLE t (id INT PRIMARY KEY, vat ENUM('0', '12', '25'))")
	c.do("INSERT INTO t VALUES (1, '25')")
	c.gives("25", "SELECT SUM(NULLIF(vat, '0')) OVER (ORDER BY id) FROM t") // where MySQL takes the label too
	knownbug.Open(t, "enum-through-a-function-loses-its-number", func() error {
		if got := c.query("SELECT IF(id, vat, 0) + 0 FROM t"); got != "3" {
			return fmt.Errorf("got %s, where MySQL gives 3", got)
		}
		return nil
	})
}
