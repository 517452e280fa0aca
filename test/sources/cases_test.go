package sources_test

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
	"bulkhead/test/unmet"
)

// outside finds test data that is kept beside the checkout, and skips the test without it.
func outside(t *testing.T, pattern string) []string {
	root, err := testcluster.Root()
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(root, "..", "shared", pattern))
	require.NoError(t, err)
	if len(paths) == 0 {
		unmet.Skip(t, "no data at", pattern)
	}
	return paths
}

func (c *client) copyFile(path string) string {
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	return c.write(filepath.Base(path), string(content))
}

type step struct {
	Name, SQL     string
	Want          [][]*string
	WantError     *uint16  `json:"want_error"`
	ErrorMentions []string `json:"error_mentions"`
	MayRefuse     bool     `json:"may_refuse"`
}

func TestScriptedCases(t *testing.T) { runCases(t, "cases") }

func TestExporterCases(t *testing.T) { runCases(t, "exporter-cases") }

func TestSQLCases(t *testing.T) { runCases(t, "sql-cases") }

func runCases(t *testing.T, folder string) {
	for _, script := range outside(t, folder+"/*/steps.json") {
		dir := filepath.Dir(script)
		t.Run(filepath.Base(dir), func(t *testing.T) {
			t.Parallel()
			c := connect(t, shared.Get(t))
			require.NoError(t, os.CopyFS(filepath.Dir(strings.TrimPrefix(c.write("present", ""), "file://"))+"/case", os.DirFS(dir)))
			content, err := os.ReadFile(script)
			require.NoError(t, err)
			var steps []step
			require.NoError(t, json.Unmarshal(content, &steps))
			for _, step := range steps {
				if !c.runStep(step) {
					break
				}
			}
		})
	}
}

// runStep reports whether the case goes on.
func (c *client) runStep(s step) bool {
	c.t.Log(s.Name)
	statement := strings.ReplaceAll(s.SQL, "{{src}}", c.url("case"))
	if s.WantError != nil {
		if failure := c.refused(statement, s.ErrorMentions...); *s.WantError != 0 {
			require.Equal(c.t, *s.WantError, failure.Number, failure.Message)
		}
		return true
	}
	result, err := c.query(statement)
	if failure, ok := errors.AsType[*mysql.MySQLError](err); ok && s.MayRefuse {
		const notSupported = 1235
		require.True(c.t, failure.Number == notSupported || strings.Contains(failure.Message, c.url("case")), "a refusal names the file: %v", err)
		return strings.HasPrefix(statement, "SELECT")
	}
	require.NoError(c.t, err)
	if s.Want != nil {
		require.Equal(c.t, s.Want, result.Rows)
	} else if strings.HasPrefix(statement, "CHECK TABLE") {
		require.Equal(c.t, "OK", *result.Rows[len(result.Rows)-1][3])
	}
	return true
}

// The wanted values are DuckDB's reading of the same files.
func TestParquetOfOtherWriters(t *testing.T) {
	t.Parallel()
	const allTypes = "id INT, bool_col BOOLEAN, tinyint_col TINYINT, smallint_col SMALLINT, int_col INT, bigint_col BIGINT, " +
		"float_col FLOAT, double_col DOUBLE, date_string_col VARCHAR(20), string_col VARBINARY(20), timestamp_col DATETIME"
	for _, file := range []struct{ name, columns, query, want string }{
		{"alltypes_dictionary", allTypes, "* FROM t WHERE id = 1", "1|0|1|1|1|10|1.1|10.1|01/01/09|1|2009-01-01 00:01:00"},
		{"alltypes_plain.snappy", allTypes, "* FROM t WHERE id = 6", "6|1|0|0|0|0|0|0|04/01/09|0|2009-04-01 00:00:00"},
		{"byte_array_decimal", "value DECIMAL(4,2)", "COUNT(*), SUM(value) FROM t", "24|300.00"},
		{"int32_decimal", "value DECIMAL(4,2)", "COUNT(*), SUM(value) FROM t", "24|300.00"},
		{"byte_stream_split.zstd", "f32 FLOAT, f64 DOUBLE", "COUNT(*), FLOOR(SUM(f32) * 1000), FLOOR(SUM(f64) * 1000) FROM t", "300|8258|-41230"},
		{"datapage_v2_empty_datapage.snappy", "value FLOAT", "* FROM t", "<null>"},
		{"int32_with_null_pages", "int32_field INT", "COUNT(*), COUNT(int32_field), SUM(int32_field) FROM t", "1000|725|-12383254597"},
		{"lz4_raw_compressed", "c0 BIGINT, c1 TEXT, v11 DOUBLE", "COUNT(*), SUM(c0), MAX(c1), MAX(v11) FROM t", "4|6374419202|def|42.125"},
	} {
		t.Run(file.name, func(t *testing.T) {
			path := outside(t, "parquet-testing/"+file.name+".parquet")[0]
			c := connect(t, shared.Get(t), "CREATE TABLE t ("+file.columns+")")
			c.load(c.copyFile(path), "")
			require.Equal(t, []string{file.want}, c.lines("SELECT %s", file.query))
		})
	}
	for _, path := range outside(t, "parquet-testing/*_expect.csv") {
		t.Run(filepath.Base(path), func(t *testing.T) {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			records, err := csv.NewReader(strings.NewReader(string(content))).ReadAll()
			require.NoError(t, err)
			var columns, want []string
			for _, name := range records[0] {
				columns = append(columns, fmt.Sprintf("`%s` TEXT", strings.TrimSpace(name)))
			}
			for _, record := range records[1:] {
				want = append(want, strings.Join(record, "|"))
			}
			c := connect(t, shared.Get(t), "CREATE TABLE t ("+strings.Join(columns, ", ")+")")
			c.load(c.copyFile(strings.Replace(path, "_expect.csv", ".parquet", 1)), "")
			got := c.lines("SELECT * FROM t")
			for i := range got {
				got[i] = strings.ReplaceAll(got[i], "<null>", "")
			}
			require.ElementsMatch(t, want, got)
		})
	}
}
