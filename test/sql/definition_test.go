package sql_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// sampleColumn is a type, with defaults and CHECKs that suit it, and values of which some fail those. A CHECK has $ for the column.
type sampleColumn struct {
	typ                      string
	defaults, checks, values []string
}

var sampleColumns = []sampleColumn{
	{"INT", []string{"-7", "'7'", "2.5e0", "x'41'", "(1 - -1)", "(- -1)", "((2 + 2) DIV 3)"},
		[]string{"$ + 1 > 2 * -$", "$ % 2 = 0", "($ IS NULL) = (id IS NULL)", "NOT $ BETWEEN 2 AND 5 OR $ = 3", "$ - (1 - $) <> 3", "- -$ > 1"}, []string{"1", "2", "3", "4"}},
	{"BIGINT UNSIGNED", []string{"18446744073709551615"}, []string{"$ & 1 XOR $ > 2"}, []string{"1", "2", "3"}},
	{"BOOL", []string{"TRUE", "b'1'"}, []string{"$ IS NOT FALSE"}, []string{"0", "1"}},
	{"DECIMAL(30,3)", []string{"1.5", "-123456789012345678901234.5678", "(1 / 3)"}, []string{"10 / ($ + 1) > 4"}, []string{"1", "2"}},
	{"FLOAT", []string{"0.1", "1.2345678", "1e-30"}, []string{"$ < 1.5e0"}, []string{"1", "2"}},
	{"DOUBLE", []string{"0.30000000000000004", "-1e300"}, []string{"ABS($) <= 1"}, []string{"1", "2"}},
	{"VARCHAR(12)", []string{"''", `'a''"\\\n\0'`, `'\%'`, "'NULL'", "'漢😀'", "(CONCAT('a', 1.50))", "(DATE('2020-01-02'))", "5"},
		[]string{"$ LIKE '%|%' ESCAPE '|'", `$ NOT LIKE '%\%'`, `$ <> 'it''s\\'`, "$ REGEXP '^[a5]'", "$ COLLATE utf8mb4_0900_ai_ci IN ('A', 'b')", "TRIM(LEADING '5' FROM $) <> '%'",
			"SUBSTRING($ FROM 1 FOR 1) = 'a'", "BINARY $ <> 'a'", "CASE $ WHEN 'a' THEN FALSE ELSE TRUE END"}, []string{"'a'", "'5%'", `'it''s\\'`}},
	{"CHAR(3) COLLATE utf8mb4_general_ci", []string{"'a '"}, []string{"$ <> 'A'"}, []string{"'a'", "'b'"}},
	{"TEXT COLLATE utf8mb4_0900_bin", []string{"('x')"}, []string{"CHAR_LENGTH($) > 1"}, []string{"'a'", "'bb'"}},
	{"VARBINARY(4)", []string{"x'FF00'", "'a'", "x'5C27'", "''"}, []string{"$ <> x'FF'"}, []string{"x'FF'", "'b'"}},
	{"BINARY(3)", []string{"b'1'", "'a'"}, []string{"HEX($) LIKE '62%'"}, []string{"'a'", "'b'"}},
	{"DATE", []string{"'2027-1-5'", "20270105", "('2027-01-31' + INTERVAL 1 DAY)"}, []string{"$ + INTERVAL 1 DAY > DATE '2027-01-06'"}, []string{"'2027-01-05'", "'2027-01-06'"}},
	{"DATETIME(3)", []string{"'2027-01-05 10:00:00.1234'"}, []string{"EXTRACT(HOUR FROM $) > 1"}, []string{"'2027-01-05'", "'2027-01-05 10:00:00'"}},
	{"TIMESTAMP(1)", []string{"'2027-07-05 10:00:00.5'", "'2027-07-05 10:00:00-05:00'"}, []string{"$ > '2027-01-05 05:00:00'"}, []string{"'2027-01-05'", "'2027-01-05 10:00:00'"}},
	{"TIME(2)", []string{"'-10:00:00.126'", "0"}, []string{"CONCAT($) <> '10:00:00.00'"}, []string{"'10:00'", "'11:00'"}},
	{"YEAR", []string{"0", "'0'", "99"}, []string{"$ > 2000"}, []string{"1999", "2001"}},
	{`ENUM('EU\\north','it''s','2','a,b')`, []string{"2", "'2'", `'EU\\north'`}, []string{"$ <> 'a,b'"}, []string{"1", "4"}},
	{"JSON", []string{`('{"a": "\\""}')`, "(JSON_ARRAY(1))", "(0)"}, []string{"$->>'$.a' <> 'x'", "JSON_TYPE($) = 'OBJECT'"}, []string{`'{"a": "x"}'`, `'{"a": 1}'`, "'[]'"}},
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// randomDefinition returns the body of a CREATE TABLE, and rows to try in it.
func randomDefinition(random *rand.Rand) (body string, rows []string) {
	comment := func(separator string) string {
		return pick(random, "", "", " COMMENT"+separator+pick(random, `'the day''s'`, `'a\\'`, `'"\n`+"`'", "'é */'"))
	}
	columns, others, rows := []string{"id INT"}, []string{pick(random, "PRIMARY KEY (id)", "UNIQUE (id)")}, []string{"0", "1", "2", "3", "4", "5"}
	for n := range 3 {
		c, name := pick(random, sampleColumns...), fmt.Sprintf("`%s%d`", pick(random, "c", "a``b", "my key", "it's", "é", "1e"), n)
		columns = append(columns, name+" "+c.typ+pick(random, " NULL", " NOT NULL")+" DEFAULT "+pick(random, c.defaults...)+comment(" "))
		if check := strings.ReplaceAll(strings.ReplaceAll(pick(random, c.checks...), "$", name), name+".a", "$.a"); random.IntN(2) == 0 {
			others = append(others, pick(random, "", "CONSTRAINT "+name)+" CHECK ("+check+")")
		}
		if c.typ != "JSON" && !strings.HasPrefix(c.typ, "TEXT") && random.IntN(3) == 0 {
			others = append(others, "KEY "+name+" ("+name+", id)"+comment(" "))
		}
		for i := range rows {
			rows[i] += ", " + pick(random, "DEFAULT", pick(random, c.values...))
		}
	}
	return "(" + strings.Join(append(columns, others...), ", ") + ")" + pick(random, "", " COLLATE utf8mb4_0900_ai_ci") + comment(" = "), rows
}

func TestShownDefinitionMakesAnEqualTable(t *testing.T) {
	c := connect(t)
	random := rand.New(rand.NewPCG(29, 10))
	// behave returns the table's definition, which rows it takes, and what it then holds.
	behave := func(rows []string) (shown string, outcome []string) {
		for _, row := range rows {
			_, err := c.ExecContext(t.Context(), "INSERT INTO t VALUES ("+row+")")
			outcome = append(outcome, fmt.Sprint(testcluster.ErrorCode(err)))
		}
		var name string
		require.NoError(t, c.QueryRowContext(t.Context(), "SHOW CREATE TABLE t").Scan(&name, &shown))
		outcome = append(outcome, c.query("SELECT * FROM t ORDER BY id"), c.query("SHOW FULL COLUMNS FROM t"))
		c.do("DROP TABLE t")
		return shown, outcome
	}
	for range 120 {
		body, rows := randomDefinition(random)
		c.do("SET time_zone = "+pick(random, "'+00:00'", "'Europe/Oslo'", "'-08:00'"), "CREATE TABLE t "+body)
		shown, want := behave(rows)
		c.do(shown)
		again, got := behave(rows)
		require.Equal(t, shown, again, body)
		require.Equal(t, want, got, "%s\n%s", body, shown)
		require.NotContains(t, want, "1105", body)
	}
}

func TestDefinitionIsShownAsMySQLSpellsIt(t *testing.T) {
	c := connect(t, `CREATE TABLE t (net INT, tax INT DEFAULT 5, y YEAR DEFAULT 0, f FLOAT DEFAULT 1.2345678, u CHAR(36) DEFAULT (UUID()),
		seen TIMESTAMP(3) NOT NULL DEFAULT NOW(3) ON UPDATE NOW(3), CHECK (net + tax > 0 AND net < 9))`)
	c.gives("t,CREATE TABLE `t` (\n  `net` int,\n  `tax` int DEFAULT '5',\n  `y` year DEFAULT '0000',\n  `f` float DEFAULT '1.2345678',\n  `u` char(36) DEFAULT (uuid()),\n"+
		"  `seen` timestamp(3) NOT NULL DEFAULT CURRENT_TIMESTAMP(3) ON UPDATE CURRENT_TIMESTAMP(3),\n"+
		"  CONSTRAINT `t_chk_1` CHECK ((((`net` + `tax`) > 0) and (`net` < 9)))\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_bin", "SHOW CREATE TABLE t")
	c.gives("t_chk_1", "SELECT constraint_name FROM information_schema.table_constraints WHERE table_schema = DATABASE()")
}

func TestIgnoreStoresTheEndOfASkippedHour(t *testing.T) {
	c := connect(t, "CREATE TABLE t (at TIMESTAMP NULL)", "SET time_zone = 'Europe/Oslo'", "INSERT IGNORE INTO t VALUES ('2021-03-28 02:30:00')")
	c.gives("2021-03-28 03:00:00", "SELECT at FROM t")
}

func TestBytesOfAParameterAreNoNumber(t *testing.T) {
	c := connect(t, "CREATE TABLE t (n INT, b VARBINARY(4))", "SET @n = UNHEX('3132'), @b = x'FF'", "PREPARE add_one FROM 'INSERT INTO t VALUES (?, ?)'", "EXECUTE add_one USING @n, @b")
	c.gives("12,FF", "SELECT n, HEX(b) FROM t")
}

func TestWideningCannotBreakACheck(t *testing.T) {
	c := connect(t, "CREATE TABLE t (a DATETIME, b DATETIME, CHECK (LENGTH(a) = 19 AND DATE(b) > '2020-01-01'))")
	c.fails(1235, "ALTER TABLE t MODIFY a DATETIME(3)")
	c.do("ALTER TABLE t MODIFY b DATETIME(3)")
}

// A CHECK reads a TIMESTAMP in the writer's zone, as in MySQL, and a dump is restored in UTC.
func TestRowUnderACheckOnATimestampCanBeRestored(t *testing.T) {
	c := connect(t, "CREATE TABLE t (at TIMESTAMP, CHECK (at >= '2027-01-01'))", "CREATE TABLE restored LIKE t",
		"SET time_zone = '+02:00'", "INSERT IGNORE INTO t VALUES ('2027-01-01 00:30:00')", "SET time_zone = '+00:00'")
	dumped := "INSERT INTO restored VALUES ('" + c.query("SELECT at FROM t") + "')"
	c.fails(3819, dumped)
	c.do("CREATE TABLE other (at DATETIME, CHECK (at >= '2027-01-01'))", restoring, dumped)
	c.gives("2026-12-31 22:30:00", "SELECT at FROM restored")
	c.fails(3819, "INSERT INTO other SELECT at FROM t")
}
