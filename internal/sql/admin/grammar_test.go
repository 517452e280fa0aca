package admin

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

func parseImport(text string) (importRequest, error) {
	t := newTokens(text, ast.ParserOptions{})
	t.need("IMPORT")
	request := readImport(t)
	t.finish()
	return request, t.err
}

func TestImportGrammar(t *testing.T) {
	request, err := parseImport("import /* x */ into Db.`my Table`(Status, `a``b`, order) FROM \"s3://b/it's/*.csv\" " +
		`WITH Detached, null = 'N/A', header=FALSE, escape = '\\', delimiter = '\t', quote = '', skip_rows = 2, format = CSV, n = -1;`)
	require.NoError(t, err)
	require.Equal(t, "Db", request.table.DbQualifier.String())
	require.Equal(t, "my Table", request.table.Name.String())
	require.Equal(t, []string{"Status", "a`b", "order"}, request.columns)
	require.Equal(t, []string{"s3://b/it's/*.csv"}, request.urls)
	require.Equal(t, map[string]string{
		"detached": "true", "null": "N/A", "header": "false", "escape": `\`, "delimiter": "\t", "quote": "", "skip_rows": "2", "format": "csv", "n": "-1",
	}, request.options)
}

func TestAlsoIntoEndsAConditionThatAColumnCalledAlsoDoesNot(t *testing.T) {
	tokens := newTokens("INTO a FROM 'x' WHERE also = also also /* c */ into b FROM TABLE also WITH dry_run, reload",
		ast.ParserOptions{})
	requests := readImports(tokens)
	require.NoError(t, tokens.err)
	require.Len(t, requests, 2)
	require.Equal(t, " also = also", requests[0].where)
	require.Equal(t, map[string]string{"dry_run": "true"}, requests[0].options)
}

func TestSyntaxErrorsSayWhatIsExpectedAndQuoteNothing(t *testing.T) {
	for text, want := range map[string]string{
		"IMPORT t FROM 'secret'":                         "expected INTO",
		"IMPORT INTO t 'secret'":                         "expected FROM",
		"IMPORT INTO t () FROM 'secret'":                 "a column's name",
		"IMPORT INTO t FROM s3://secret":                 "URL, in quotes",
		"IMPORT INTO t FROM 'secret":                     "URL, in quotes",
		"IMPORT INTO t FROM 'secret' WITH":               "an option's name",
		"IMPORT INTO t FROM 'secret' WITH a =":           "the option's value",
		"IMPORT INTO t FROM 'secret' WITH replace_where": "the option's value",
		"IMPORT INTO t FROM 'secret' WITH Label, reload": "the option's value",
		"IMPORT INTO t FROM 'secret' WITH null":          "the option's value",
		"IMPORT INTO t FROM 'secret' WITH a b":           "the end of the statement",
		"IMPORT INTO t FROM 'secret' WITH a = 1, A = 2":  "given twice",
	} {
		_, err := parseImport(text)
		require.ErrorContains(t, err, want, text)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestStatementsEndAtTheirSemicolon(t *testing.T) {
	parser := New(Config{}).Parser(sql.DefaultMySQLParser)
	for _, first := range []string{"IMPORT INTO t FROM 'a;b' WITH reload", "SHOW IMPORT JOB 7", "check table a, b.c extended", "SHOW TABLES"} {
		stmt, parsed, rest, err := parser.ParseWithOptions(t.Context(), first+";SELECT 1;", ';', true, ast.ParserOptions{})
		require.NoError(t, err)
		require.Equal(t, []string{first, "SELECT 1"}, []string{parsed, rest})
		_, ours := stmt.(ast.InjectedStatement)
		require.Equal(t, first != "SHOW TABLES", ours)
	}
}

func FuzzGrammar(f *testing.F) {
	f.Add("IMPORT INTO a.b (c) FROM 'd' WITH e = -1, f; x")
	f.Add("/*!80000 SHOW IMPORT JOB 7; */")
	f.Add("GIVE UP NODE 'n'")
	f.Fuzz(func(t *testing.T, text string) {
		if stmt, end := New(Config{}).read(text, ast.ParserOptions{}); stmt != nil {
			require.Positive(t, end)
			require.LessOrEqual(t, end, len(text))
		}
	})
}

func TestOptionIsNeverNullAndTheSpellingOfNullKeepsItsCase(t *testing.T) {
	_, err := parseImport("IMPORT INTO t FROM 'in' WITH label = NULL")
	require.ErrorContains(t, err, "cannot be NULL")
	request, err := parseImport("IMPORT INTO t FROM 'in' WITH null = NA, label = 'NULL'")
	require.NoError(t, err)
	require.Equal(t, map[string]string{"null": "NA", "label": "NULL"}, request.options)
}
