package migrate_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheSQLReferencesExamplesRun(t *testing.T) {
	page, err := os.ReadFile("../../docs/sql.md")
	require.NoError(t, err)
	c := newWorld(t).connect(1)
	for _, example := range regexp.MustCompile("(?s)```sql\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		statements := strings.Split(example[1], ";")
		c.exec(statements[:len(statements)-1]...)
	}
	require.Contains(t, c.text("SHOW CREATE TABLE freight.staging"), "by_hub")
	require.Contains(t, c.text("SHOW GRANTS FOR nightly"), "LOCK TABLES")
	c.exec("DROP DATABASE freight", "DROP USER nightly, analyst")
}
