package sql_test

import (
	"fmt"
	"testing"

	"bulkhead/test/knownbug"
)

func TestAParameterKeepsItsMeaningThroughAnotherExpression(t *testing.T) {
	for expression, c := range map[string]struct {
		parameters []parameter
		want       string
	}{
		"CHAR_LENGTH(LOWER(?))": {[]parameter{{kind: blobType, bytes: counted("éa")}}, "3"},
		"HEX(LPAD('ÉA', 4, ?))": {[]parameter{{kind: blobType, bytes: counted("éa")}}, "C3A9C38941"},
		"d + (? + ?)":           {[]parameter{text("7.5"), text("7.5")}, "20270115"},
	} {
		t.Run(expression, func(t *testing.T) {
			w := connect(t, "CREATE TABLE w (d DATE)", "INSERT INTO w VALUES ('2027-01-01')").wire()
			knownbug.Open(t, "nested-parameter-differs-from-mysql", func() error {
				if got := w.execute(w.prepare("SELECT CONCAT("+expression+") FROM w"), c.parameters...).String(); got != c.want {
					return fmt.Errorf("got %s, and not %s", got, c.want)
				}
				return nil
			})
		})
	}
}
