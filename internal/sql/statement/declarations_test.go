package statement

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachStatementIsDeclared(t *testing.T) {
	made := regexp.MustCompile(`(?:Query|Exec|\.query|Statement)\("([\w ]+)", `)
	sources, err := filepath.Glob("../*/*.go")
	require.NoError(t, err)
	var names []string
	for _, path := range sources {
		if isTest, _ := filepath.Match("*_test.go", filepath.Base(path)); isTest {
			continue
		}
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range made.FindAllStringSubmatch(string(text), -1) {
			names = append(names, match[1])
			require.Contains(t, Declarations, match[1], path)
		}
	}
	require.Subset(t, names, []string{"BACKUP", "SHOW BACKUPS", "schema change"})

	_, err = (&node{name: "undeclared"}).RowIter(nil, nil)
	require.ErrorContains(t, err, "does not declare")
}
