package engine_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/enginetest"
)

// storable rewrites the suites' tables into types and keys that Bulkhead has.
var storable = strings.NewReplacer(
	"`s1` set(", "`s1` enum(",
	"comp_index_t3 (v1(3))", "comp_index_t3 (pk)",
).Replace

// unstorable matches the setup that Bulkhead refuses by name, and what builds on that.
var unstorable = regexp.MustCompile(`(?i)foreign key|create view|update histogram|comp_vector_index_t0|create table pref_index_t`).MatchString

// leftOut matches the queries and scripts that are skipped. ../testdata/left-out.txt holds those queries to MySQL's answers.
var leftOut = regexp.MustCompile(`(?is)` + strings.Join([]string{
	// Refused by name.
	`foreign key`, `create trigger`, `create view`, `myview`, `create table \w+ as select`, `^alter table .* check`,
	`create table .* set\(`, `default \((2 \* a|a\+1)\)`,
	`insert\.\.\.returning`,
	`full (outer )?join`, `^select (weekofyear|date_add)\('0000-01-01`,
	// These name MySQL's default collation, and Bulkhead has another.
	`^show collation where .(default. = 'yes' and|collation. in .*0900_ai_ci)`,
	// MySQL takes a fraction here, and Bulkhead gives 1064.
	`auto_increment = 19\.9`,
	// That day is a Sunday in MySQL, as the engine's own comments say.
	`^select (dayname|dayofweek|weekday)\('0000-01-01'\)$`,
	// The engine warns for each row of a subquery that runs once.
	`^Try INSERT IGNORE with primary key, non null`,
	// MySQL has no aggregate in a recursive query.
	`from n (where i\+1 <= 10 )?group by i`,
	// A WITH does not reach past its parentheses. In MySQL it does, and Bulkhead gives 1146.
	`union select 6\) union select k from c`,
	// A subquery without rows is a row of NULLs. So it is to MySQL too, unless it reads no table.
	`^select 1 from dual where \(null, null\) <=> \(select 1, 4`,
	// MySQL counts the rows of every table that a DELETE names, and 1 for a REPLACE that changes nothing.
	`delete (from )?(mytable, tabletest|tabletest, mytable) `, `^replace into mytable (values \(1, |set i = 1, s = )'first row'`,
	// MySQL reports the last row's id if it generated none.
	`^issue 8611`,
	// MySQL's strict mode refuses these values too.
	`^(insert|replace|update) .*'0000-00-00`,
	// MySQL reports the first generated id, and the engine the first row's.
	`^sql_mode=NO_auto_value_ON_ZERO`,
	// MySQL warns with 1265, and the engine with 1105.
	`^Test that INSERT IGNORE properly addresses data conversion`,
	// MySQL rounds a DOUBLE's half to the even side.
	`^select round\(5e29`,
	// MySQL gives 1.0.
	`^select coalesce\(1, 0\.0\)`,
	// MySQL gives integers, and text for what has text in it. The engine expects its own types.
	`^select 1 % true`, `% 12345`, `^select mod\(`, `^select 4294967295`, `\(select 1, 1\) a\(x,y\) union`, `^select ascii\(s\)`, `^select (greatest|least)\((1, 2, "|i, s)`,
	`^select '2018-05-02' . interval`,
	// MySQL applies the LIMIT inside the parentheses.
	`order by \w+ desc limit \d\) union select j from a`,
	// The engine expects its own wording of a warning.
	`^select truncate\(1\.223, ?'`,
	`^select truncate\('\d\S+[cz]',`,
	// The engine has zero dates, infinite numbers, its own JSON paths and a JSON_TYPE of NULL, and reads no date from a number.
	`^select (day|dayofmonth|month|quarter|date)\('0000-00-00'\)`, `^select (week|yearweek|date)\('0000-01-01'\)`,
	`^select (date\(|extract\(week from )(0|false)\)`, `e1234312\d+' /`, `e124312434'`,
	`'\$\.\[0\]'`, `^select json_unquote\('"\\t`, `^select json_type\(json_extract\(.*null\)\)`, `^select dayname\(123\)`,
	// MySQL skips only spaces and tabs before an integer, and keeps the bytes of CHAR().
	`^select cast\('\s+123\s+'`, `^select if\('', 1, char`, `^select if\(123 = 123, null, null = 1`, `^select bit_count\(binary`,
	// The engine's logarithms and tangents are off in the last digit, and its RAND has other numbers than MySQL's.
	`^select (ln|log|log2|log10|tan|cot)\((3, )?i\)`, `^select rand\((100\)$|i\))`,
	// MySQL's default sql_mode has more than the engine's.
	`^select @@(global|session)\.sql_mode$`, `^show global variables like '%mode'`,
	// The engine expects AVG as a DOUBLE, its own names and its own plan.
	`avg\(v2\) over`, `^select (@@)?version`, `^show variables (like 'version|where variable_name)`, `^explain `,
}, "|")).MatchString

type suites = []func(*testing.T, enginetest.Harness)

func TestEngineSuites(t *testing.T) {
	for name, group := range map[string]suites{
		"query":  {enginetest.TestOrderByGroupBy, enginetest.TestQueries, enginetest.TestJoinQueries},
		"insert": {enginetest.TestInsertInto},
		"upsert": {
			enginetest.TestInsertIgnoreInto, enginetest.TestInsertDuplicateKeyKeyless, enginetest.TestIgnoreIntoWithDuplicateUniqueKeyKeyless,
			enginetest.TestReplaceInto, enginetest.TestUpdateIgnore,
		},
		"update": {enginetest.TestUpdate},
		"delete": {enginetest.TestDelete},
		"errors": {enginetest.TestInsertIntoErrors, enginetest.TestReplaceIntoErrors, enginetest.TestUpdateErrors, enginetest.TestDeleteErrors},
	} {
		h := newHarness(t) // one at a time: making an engine resets the library's globals
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, suite := range group {
				suite(t, h)
			}
		})
	}
}
