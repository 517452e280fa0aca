package transactions

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// tableBytes is the size of the SSTs in a node's folder, staged or stored. A
// file that is both counts once.
func (f *fixture) tableBytes() (total int64) {
	var files []fs.FileInfo
	_ = filepath.WalkDir(f.Node(1).DataDir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.HasSuffix(path, ".sst") && !strings.Contains(path, "/raft/files/") {
			return nil // files come and go
		}
		if info, err := entry.Info(); err == nil && !slices.ContainsFunc(files, func(seen fs.FileInfo) bool { return os.SameFile(seen, info) }) {
			files, total = append(files, info), total+info.Size()
		}
		return nil
	})
	return total
}

func (f *fixture) shrinksTo(size int64) {
	f.t.Helper()
	deadline := time.Now().Add(time.Minute)
	for f.tableBytes() > size && time.Now().Before(deadline) {
		time.Sleep(200 * time.Millisecond)
	}
	require.LessOrEqual(f.t, f.tableBytes(), size)
}

func TestSpaceComesBack(t *testing.T) {
	t.Parallel()
	const rows, tableSize = 40000, 40000 * 260
	f := on(t, testcluster.Start(t, testcluster.Options{}), "SET GLOBAL version_retention_seconds = 3")
	var text strings.Builder
	text.WriteString("id,code\n")
	for id := range rows {
		fmt.Fprintf(&text, "%d,", id)
		for range 10 {
			text.WriteString(rand.Text())
		}
		text.WriteString("\n")
	}
	url := f.WriteFile("random.csv", []byte(text.String()))
	for _, table := range []string{"dropped", "changed"} {
		f.exec("CREATE TABLE " + table + " (id INT PRIMARY KEY, code VARCHAR(300), UNIQUE KEY by_code (code))")
		f.exec("IMPORT INTO " + table + " FROM '" + url + "'")
	}
	require.Greater(t, f.tableBytes(), int64(tableSize*7/2))

	f.exec("DROP TABLE dropped")
	f.exec("DROP INDEX by_code ON changed")
	f.shrinksTo(tableSize * 3 / 2)
	f.gives("SELECT COUNT(*) FROM changed", fmt.Sprint(rows))

	f.exec("UPDATE changed SET code = 'short' WHERE id % 2 = 0")
	f.exec("DELETE FROM changed WHERE id % 2 = 1")
	f.shrinksTo(tableSize / 5)
	f.gives("SELECT COUNT(*) FROM changed WHERE code = 'short'", fmt.Sprint(rows/2))
	require.Equal(t, "OK", f.verdict("changed"))
}
