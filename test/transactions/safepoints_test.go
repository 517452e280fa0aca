package transactions

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestAnOldTransactionHoldsOnlyItsOwnTables(t *testing.T) {
	t.Parallel()
	f := on(t, testcluster.Start(t, testcluster.Options{Shards: 3}), "SET GLOBAL version_retention_seconds = 8")
	var text strings.Builder
	text.WriteString("id,code\n")
	for id := range 40000 {
		fmt.Fprintf(&text, "%d,%s\n", id, rand.Text()+rand.Text()+rand.Text()+rand.Text())
	}
	for _, table := range []string{"held", "quiet", "dropped"} {
		f.exec("CREATE TABLE " + table + " (id INT PRIMARY KEY, code VARCHAR(300))")
		f.exec("INSERT INTO " + table + " VALUES (-1, 'older')")
		f.exec("UPDATE " + table + " SET code = 'old'")
	}
	f.exec("IMPORT INTO dropped FROM '" + f.WriteFile("random.csv", []byte(text.String())) + "'")
	full := f.tableBytes()

	old := f.begin(1)
	require.Equal(t, []string{"old"}, f.column(old, "SELECT code FROM held"))
	f.exec("UPDATE held SET code = 'new'")
	f.exec("DROP TABLE dropped")
	f.shrinksTo(full / 4)

	require.Equal(t, []string{"old"}, f.column(old, "SELECT code FROM held"))
	require.Equal(t, []string{"old"}, f.column(old, "SELECT code FROM quiet"))
	require.ErrorContains(t, run(old, "SELECT COUNT(*) FROM dropped"), "1213")
}
