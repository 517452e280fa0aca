package sql_test

import (
	"fmt"
	"testing"

	"bulkhead/test/knownbug"
)

func TestDateInAJSONColumnKeepsItsType(t *testing.T) {
	c := connect(t, "CREATE TABLE t (j JSON)", "INSERT INTO t VALUES (JSON_OBJECT('on', DATE '2027-01-05'))")
	c.gives("2027-01-05", "SELECT j->>'$.on' FROM t")
	knownbug.Open(t, "date-in-a-json-column-is-a-string", func() error {
		if typ := c.query("SELECT JSON_TYPE(j->'$.on') FROM t"); typ != "DATE" {
			return fmt.Errorf("JSON_TYPE gives %s", typ)
		}
		return nil
	})
}
