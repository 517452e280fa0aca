package corrections

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnDuplicateIsRefusedWhereNoKeyCouldApplyIt(t *testing.T) {
	t.Parallel()
	keyless := newFixture(t, "id INT, night INT, code VARCHAR(20) UNIQUE, note VARCHAR(20)")
	require.ErrorContains(t, keyless.try(keyless.importing("on_duplicate = 'skip'", night(1, 1, 3, "a"))), "has none")
	require.ErrorContains(t, keyless.try("IMPORT INTO t FROM TABLE t WITH on_duplicate = 'replace'"), "on_duplicate")

	numbered := newFixture(t, "n INT AUTO_INCREMENT PRIMARY KEY, id INT, night INT, code VARCHAR(20), note VARCHAR(20)")
	statement := numbered.importing("on_duplicate = 'replace'", night(1, 1, 3, "a"))
	require.ErrorContains(t, numbered.try(strings.Replace(statement, " FROM", " (id, night, code, note) FROM", 1)), "generates n")
}
