package sqltext

import (
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

func TestCutRows(t *testing.T) {
	head, rows := CutRows("/* x */ INSERT INTO `values` (a, b) VALUES\n(1,'),(\\''), (-2,_binary ';');", sqlparser.ParserOptions{})
	require.Equal(t, "/* x */ INSERT INTO `values` (a, b) VALUES", head)
	require.Equal(t, []string{`(1,'),(\'')`, "(-2,_binary ';')"}, rows)
	for _, rest := range []string{
		"(1),(2) ON DUPLICATE KEY UPDATE a = 1", "(1),(2) AS x", "(1),(RAND())", "(1),(2); INSERT INTO t VALUES (3)", "(1),(2),", "(1)(2)", "(1),,(2)", "(1),(2", "(1),(2;", "",
	} {
		_, rows := CutRows("INSERT INTO t VALUES "+rest, sqlparser.ParserOptions{})
		require.Empty(t, rows, rest)
	}
	_, rows = CutRows("VALUES (1),(2)", sqlparser.ParserOptions{})
	require.Empty(t, rows)
}
