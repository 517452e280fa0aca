package ddl

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

func define(t *testing.T, body string) (*schema.Table, error) {
	stmt, err := ast.Parse("CREATE TABLE t " + body)
	require.NoError(t, err, body)
	def, err := readTable(sql.NewEmptyContext(), catalog.Database{Name: "db"}, stmt.(*ast.DDL))
	return def.Table, err
}

func TestTypes(t *testing.T) {
	for declared, want := range map[string]string{
		"INTEGER(11)":                         "INT",
		"SERIAL":                              "BIGINT UNSIGNED",
		"NUMERIC":                             "DECIMAL(10,0)",
		"FLOAT(30)":                           "DOUBLE",
		"TIME":                                "TIME",
		"TIME(3)":                             "TIME(3)",
		"CHAR":                                "CHAR(1)",
		"VARCHAR(5) CHARACTER SET utf8mb4":    "VARCHAR(5)",
		"VARCHAR(5) CHARACTER SET binary":     "VARBINARY(5)",
		"VARCHAR(5) BINARY":                   "VARCHAR(5) COLLATE utf8mb4_bin",
		"VARCHAR(5) COLLATE UTF8MB4_0900_BIN": "VARCHAR(5)",
		"LONGTEXT":                            "LONGTEXT",
		"TINYBLOB":                            "TINYBLOB",
		"ENUM('a', 'b ')":                     "ENUM('a','b')",
	} {
		table, err := define(t, "(a "+declared+")")
		require.NoError(t, err, declared)
		require.Equal(t, want, table.Columns[0].Type.String(), declared)
	}
}

func TestKeysAndInheritedCollation(t *testing.T) {
	table, err := define(t, "(a INT UNIQUE, b VARCHAR(5), c BLOB, PRIMARY KEY (b, a), KEY (a DESC), KEY (b(2))) COLLATE utf8mb4_general_ci")
	require.NoError(t, err)
	require.Equal(t, []schema.Index{
		{ID: 1, Name: "PRIMARY", Columns: []int{1, 0}, Unique: true},
		{ID: 2, Name: "a", Columns: []int{0}, Unique: true},
		{ID: 3, Name: "a_2", Columns: []int{0}},
		{ID: 4, Name: "b", Columns: []int{1}},
	}, table.Indexes)
	require.False(t, table.Columns[0].Nullable)
	require.Equal(t, "utf8mb4_general_ci", table.Columns[1].Type.Collation)
	require.Empty(t, table.Columns[2].Type.Collation)
}

// Expressions are stored as text, so printing them must not change their meaning.
func TestDefaultsKeepTheirMeaning(t *testing.T) {
	for declared, want := range map[string]string{
		`VARCHAR(9) DEFAULT ''`:                              "",
		`VARCHAR(9) DEFAULT 'a''"\\\n'`:                      "a'\"\\\n",
		`VARCHAR(9) DEFAULT _utf8mb4'é'`:                     "é",
		`VARCHAR(9) DEFAULT (TRIM(LEADING 'x' FROM 'xax'))`:  "ax",
		`VARCHAR(9) DEFAULT (SUBSTRING('abc' FROM 2 FOR 1))`: "b",
		`VARBINARY(2) DEFAULT x'4142'`:                       "AB",
		`INT DEFAULT -1`:                                     "-1",
		`INT DEFAULT '7'`:                                    "7",
		`INT DEFAULT ((2 + 2) DIV 2 - -1)`:                   "3",
		`INT DEFAULT (CAST('5' AS SIGNED))`:                  "5",
		`BOOL DEFAULT TRUE`:                                  "1",
		`DECIMAL(30,2) DEFAULT 1234567890123456789012.345`:   "1234567890123456789012.35",
		`DATE DEFAULT ('2027-01-31' + INTERVAL 1 DAY)`:       "2027-02-01",
		`JSON DEFAULT (JSON_ARRAY(1))`:                       "[1]",
		`JSON DEFAULT ('{}')`:                                "{}",
		`ENUM('a','b') DEFAULT 'b'`:                          "b",
	} {
		table, err := define(t, "(a "+declared+")")
		require.NoError(t, err, declared)
		v, _, err := evalDefault(sql.NewEmptyContext(), table.Columns[0])
		require.NoError(t, err)
		require.Equal(t, want, codec.Format(table.Columns[0].Type, v), declared)
	}
}

func TestChecksKeepTheirMeaning(t *testing.T) {
	// Each holds for 'ab' and not for 'z'.
	for _, condition := range []string{
		"`a b` IN ('ab', 'c')", "`a b` NOT BETWEEN 'x' AND 'zz'", "`a b` LIKE 'a|_' ESCAPE '|' OR `a b` LIKE '_b'", "`a b` REGEXP '^a'",
		"NOT (`a b` <=> 'z')", "CHAR_LENGTH(`A B`) = 2", "CASE `a b` WHEN 'ab' THEN TRUE ELSE FALSE END",
		"(`a b` = 'z') IS NOT TRUE", "`a b` COLLATE utf8mb4_0900_ai_ci = 'AB'", "TRIM(BOTH 'z' FROM `a b`) <> ''", "POSITION('b' IN `a b`) > 0",
	} {
		table, err := define(t, "(`a b` VARCHAR(5), CHECK ("+condition+"))")
		require.NoError(t, err, condition)
		compiled, err := sqltype.Bind(sql.NewEmptyContext(), table, table.Checks[0].Expression)
		require.NoError(t, err)
		for value, want := range map[string]bool{"ab": false, "z": true} {
			got, err := sqltype.Violates(sql.NewEmptyContext(), compiled, sql.Row{value})
			require.NoError(t, err)
			require.Equal(t, want, got, "%s for %s", condition, value)
		}
	}
}

func TestWrongDefinitionsGetMySQLsCodes(t *testing.T) {
	for body, code := range map[string]int{
		"(a INT, A INT)":                       1060,
		"(a TINYINT DEFAULT 300)":              1067,
		"(a VARCHAR(2) DEFAULT 'abc')":         1067,
		"(a INT NOT NULL DEFAULT NULL)":        1067,
		"(a INT DEFAULT (no_such_function()))": 1067,
		"(a DATE DEFAULT '0000-00-00')":        1067,
		"(a INT PRIMARY KEY, PRIMARY KEY (a))": 1068,
		"(a VARCHAR(800) PRIMARY KEY)":         1071,
		"(a INT, KEY (b))":                     1072,
		"(a INT AUTO_INCREMENT)":               1075,
		"(a TEXT UNIQUE)":                      1170,
		"(a INT ON UPDATE NOW())":              1294,
		"(a DECIMAL(66,2))":                    0,
		"(a DECIMAL(2,3))":                     0,
		"(a INT CHECK (no_such_function(a)))":  3814,
		"(a INT CHECK (b > 0))":                3820,
	} {
		_, err := define(t, body)
		require.Error(t, err, body)
		require.NotEqual(t, fault.Internal, fault.From(err).Kind, body)
		require.Equal(t, code, fault.From(err).Code, body)
	}
}
