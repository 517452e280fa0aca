package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// withAnalyst has a table of staff, and a user who may read only a view of it.
func withAnalyst(t *testing.T) (root, analyst client) {
	root = connect(t, "CREATE TABLE staff (id INT PRIMARY KEY, name VARCHAR(9), pay INT, KEY (pay))", "INSERT INTO staff VALUES (1, 'ada', 77), (2, 'bo', 88)",
		"CREATE VIEW names AS SELECT id, name FROM staff")
	root.runs("CREATE USER $_analyst IDENTIFIED BY 'p'", "GRANT SELECT ON $.names TO $_analyst")
	analyst = root.as("$_analyst")
	analyst.runs("USE $")
	return root, analyst
}

func TestAViewHidesAColumn(t *testing.T) {
	root, analyst := withAnalyst(t)
	analyst.gives("1,ada 2,bo", "SELECT * FROM names ORDER BY id")
	analyst.gives("names,VIEW", "SHOW FULL TABLES")
	analyst.gives("id name", "SELECT column_name FROM information_schema.columns, names WHERE table_schema = DATABASE() AND id = 1 ORDER BY 1")
	analyst.gives("names,", "SELECT table_name, view_definition FROM information_schema.views")
	analyst.gives("", "SELECT table_name FROM information_schema.view_table_usage")
	root.gives("names,staff", "SELECT view_name, table_name FROM information_schema.view_table_usage WHERE view_schema = DATABASE()")
	analyst.refuses(1054, "SELECT pay FROM names", "SELECT id FROM names WHERE pay > 80", "SELECT id FROM names ORDER BY names.pay",
		"SELECT staff.pay FROM names", "SELECT DEFAULT(pay) FROM names", "SELECT (SELECT pay) FROM names", "SELECT 1 FROM names JOIN names n USING (pay)")
	analyst.refuses(1142, "SELECT pay FROM staff", "SELECT pay FROM names, staff", "SELECT (SELECT MAX(pay) FROM staff) FROM names",
		"SHOW CREATE VIEW names", "SHOW CREATE TABLE names", "INSERT INTO names VALUES (3, 'c')", "DROP VIEW names", "CREATE VIEW mine AS SELECT 1")
	analyst.refuses(1345, "EXPLAIN SELECT * FROM names")
	analyst.refuses(1176, "SELECT id FROM names FORCE INDEX (pay)")
	root.runs("GRANT ALL ON $.names TO $_analyst", "GRANT FILE, LOCK TABLES ON *.* TO $_analyst", "CREATE TABLE twin LIKE staff", "GRANT ALL ON $.twin TO $_analyst")
	analyst.refuses(1345, "EXPLAIN ANALYZE SELECT * FROM names")
	analyst.refuses(1142, "CREATE OR REPLACE VIEW names AS SELECT pay FROM staff")
	analyst.refuses(1227, "ALTER VIEW names AS SELECT 1", "CREATE OR REPLACE DEFINER = root VIEW names AS SELECT 1")
	analyst.refuses(1235, "INSERT INTO names VALUES (3, 'c')", "REPLACE INTO names SELECT 3, 'c'", "UPDATE names SET name = 'c'", "DELETE FROM names",
		"UPDATE twin JOIN names USING (id) SET names.name = 'c'", "SELECT * FROM names FOR UPDATE", "SELECT * FROM names AS OF TIMESTAMP NOW()")
	url := root.cluster.URL(root.database + "/out/")
	analyst.refuses(1347, "EXPORT INTO '"+url+"' FROM TABLE names", "IMPORT INTO twin FROM TABLE names", "BACKUP TABLE names TO '"+url+"'",
		"IMPORT INTO names FROM TABLE twin")
	analyst.affects(2, "INSERT INTO twin (id, name) SELECT * FROM names")
	root.runs("REVOKE SELECT ON $.names FROM $_analyst")
	analyst.refuses(1142, "SELECT * FROM names")
}

func TestPrivilegesOnADatabaseAloneShowNoTableBeneathAView(t *testing.T) {
	root, analyst := withAnalyst(t)
	root.runs("GRANT CREATE TEMPORARY TABLES, LOCK TABLES, EVENT ON $.* TO $_analyst")
	analyst.gives("names", "SHOW TABLES")
	analyst.gives("id name", "SELECT column_name FROM information_schema.columns WHERE table_schema = DATABASE() ORDER BY 1")
	analyst.refuses(1142, "SHOW CREATE TABLE staff", "SHOW COLUMNS FROM staff")
}

func TestAGrantOnAViewOpensNothingThatHadItsName(t *testing.T) {
	root, analyst := withAnalyst(t)
	root.do("CREATE VIEW wide AS SELECT * FROM staff", "CREATE VIEW same AS SELECT id FROM staff", "CREATE TABLE kept SELECT 5 n")
	other := root.as("$_analyst")
	other.runs("USE $")
	for _, reader := range []client{analyst, other} {
		reader.do("BEGIN", "SELECT * FROM names")
	}
	root.runs("RENAME TABLE staff TO base", "CREATE VIEW staff AS SELECT id FROM base", "ALTER VIEW wide AS SELECT id FROM base",
		"ALTER VIEW names AS SELECT 'new'", "GRANT SELECT ON $.staff TO $_analyst", "GRANT SELECT ON $.wide TO $_analyst",
		"GRANT SELECT ON $.same TO $_analyst", "GRANT SELECT ON $.kept TO $_analyst")
	analyst.gives("1,ada 2,bo", "SELECT * FROM names ORDER BY id")
	analyst.gives("1,5 2,5", "SELECT * FROM same, kept ORDER BY id")
	analyst.fails(1213, "SELECT * FROM staff")
	other.fails(1213, "SELECT * FROM wide")
	analyst.gives("1,1", "SELECT * FROM staff, wide WHERE staff.id + wide.id = 2")
}

func TestAViewHasItsDefinersPresentPrivileges(t *testing.T) {
	root, analyst := withAnalyst(t)
	root.runs("CREATE USER $_owner", "GRANT SELECT ON $.staff TO $_owner", "ALTER DEFINER = $_owner VIEW names AS SELECT id, name FROM staff",
		"CREATE SQL SECURITY INVOKER VIEW open AS SELECT pay, CURRENT_USER() who FROM staff", "GRANT SELECT ON $.open TO $_analyst",
		"CREATE VIEW over_open AS SELECT MAX(who) FROM open", "GRANT SELECT ON $.over_open TO $_analyst")
	analyst.refuses(1356, "SELECT * FROM open")
	analyst.gives("root@%", "SELECT * FROM over_open")
	for range 2 { // the second is not planned
		analyst.gives("ada", "SELECT name FROM names WHERE id = 1")
	}
	root.runs("REVOKE SELECT ON $.staff FROM $_owner")
	_, message := analyst.fails(1356, "SELECT name FROM names WHERE id = 1")
	require.NotContains(t, message, "staff")
	root.runs("DROP USER $_owner")
	analyst.refuses(1045, "SELECT * FROM names")
	root.refuses(1449, "SELECT * FROM names")
	root.gives(root.own("$.names,check,status,OK"), "CHECK TABLE names")
	root.gives("id,int,NO,,NULL, name,varchar(9),YES,,NULL,", "SHOW COLUMNS FROM names")
}

func TestAViewSeesNoTemporaryTable(t *testing.T) {
	root, _ := withAnalyst(t)
	root.do("CREATE TEMPORARY TABLE staff (id INT PRIMARY KEY, name VARCHAR(9))", "INSERT INTO staff VALUES (1, 'mine')")
	for range 2 {
		root.gives("ada", "SELECT name FROM names WHERE id = 1")
	}
	root.fails(1352, "CREATE VIEW v AS SELECT id FROM staff")
	root.do("CREATE VIEW v AS SELECT name FROM names", "CREATE TEMPORARY TABLE names AS SELECT * FROM staff", "INSERT INTO names VALUES (5, 'too')")
	root.gives("mine too", "SELECT name FROM names ORDER BY 1")
	root.gives("ada bo", "SELECT name FROM v ORDER BY 1")
	root.gives("names,VIEW staff,BASE TABLE v,VIEW", "SHOW FULL TABLES")
}

func TestAViewIsCurrentOnEveryNode(t *testing.T) {
	c := connect(t, "CREATE TABLE w (id INT PRIMARY KEY, a INT, b INT)", "INSERT INTO w VALUES (1, 10, 20)")
	readers := []client{c.on(2), c.on(3), c.with(func(config *mysql.Config) { config.InterpolateParams = false })}
	for _, step := range [][2]string{
		{"10", "CREATE VIEW v AS SELECT id, a n FROM w"}, {"20", "ALTER VIEW v (id, n) AS SELECT id, b FROM w"},
		{"", "ALTER VIEW v AS SELECT id, a n FROM w WHERE b < 0"}, {"", "ALTER VIEW v AS SELECT a id, id n FROM w"},
		{"30", "CREATE OR REPLACE VIEW v AS SELECT id, a + b n FROM w"},
	} {
		c.do(step[1])
		for _, reader := range readers {
			reader.gives("", "SELECT n FROM v WHERE id = ?", 2)
			reader.gives(step[0], "SELECT n FROM v WHERE id = ?", 1)
		}
	}
	c.runs("DROP DATABASE $", "CREATE DATABASE $")
	readers[0].fails(1146, "SELECT n FROM v WHERE id = 1")
}

func TestAReadByKeyKeepsAViewsMeaning(t *testing.T) {
	c := connect(t, "CREATE TABLE w (id INT PRIMARY KEY, open INT)", "INSERT INTO w VALUES (1, 1), (2, 0)", "CREATE VIEW v AS SELECT id FROM w WHERE open")
	c.gives("1", "SELECT id FROM v WHERE id = 1")
	c.gives("", "SELECT id FROM v WHERE id = 2")
	c.do("CREATE VIEW twice AS SELECT id, id x, open FROM w", "CREATE VIEW mixed AS SELECT x AS same, open AS id, id AS k FROM twice",
		"CREATE VIEW thrice AS SELECT id k, open x, open y, id + 0 z FROM w", "CREATE VIEW hiding AS SELECT y, k AS x FROM thrice")
	for range 2 {
		c.gives("2,0", "SELECT same, id FROM mixed WHERE k = 2")
		c.gives("0", "SELECT y FROM hiding WHERE x = 2")
	}
}

func TestAViewOfOneTableIsPlannedAsThatTable(t *testing.T) {
	c := connect(t, "CREATE TABLE w (id INT PRIMARY KEY, a INT, b INT, KEY (a))", "CREATE TABLE o (id INT PRIMARY KEY, w INT)",
		"CREATE VIEW inner_view AS SELECT id, a, b, a + b total FROM w", "CREATE VIEW v AS SELECT * FROM inner_view",
		"CREATE VIEW plain AS SELECT * FROM w")
	for query, view := range map[string]string{
		"SELECT b FROM %s x WHERE id = 5": "v", "SELECT id FROM %s x WHERE a = 5": "v", "SELECT id FROM %s x ORDER BY id DESC LIMIT 3": "v",
		"SELECT COUNT(*) FROM %s x": "v", "SELECT MAX(id) FROM %s x": "v", "SELECT b FROM o JOIN %s x ON x.id = o.w WHERE o.id = 1": "v",
		"SELECT b FROM o LEFT JOIN %s x ON x.id = o.w WHERE o.id = 1": "plain",
	} {
		require.Equal(t, c.query("EXPLAIN "+fmt.Sprintf(query, "w")), c.query("EXPLAIN "+fmt.Sprintf(query, view)), query)
	}
}

func TestAViewGivesEveryConnectionTheSameRows(t *testing.T) {
	c := connect(t, "CREATE TABLE w (id INT PRIMARY KEY, a INT)", "SET NAMES utf8mb4 COLLATE utf8mb4_0900_bin")
	c.fill("w", 40, "n, n % 2")
	reader := c.on(2)
	reader.do("SET NAMES utf8mb4 COLLATE utf8mb4_general_ci")
	const label = "IF(a, 'b', 'B')"
	for _, condition := range []string{
		label + " = 'b'", label + " LIKE 'b'", label + " IN ('b', 'c')", label + " REGEXP 'b'", "LOCATE('b', " + label + ")", "STRCMP(" + label + ", 'b')",
		"CASE " + label + " WHEN 'b' THEN 1 END", "CONCAT(a, 'b') IN ('1b', '0B')", "a OR 'B' REGEXP 'b'", "a OR 'B' = 'b'", "a OR 'B' IN ('b', 'c')",
		"a OR ('B', a) = ('b', 0)",
	} {
		c.do("CREATE OR REPLACE VIEW computing AS SELECT "+condition+" met FROM w", "CREATE OR REPLACE VIEW picking AS SELECT id FROM w WHERE "+condition)
		reader.gives("20", "SELECT COUNT(*) FROM computing WHERE met")
		reader.gives("20", "SELECT COUNT(*) FROM picking")
	}
	c.do("CREATE VIEW labels AS SELECT "+label+" label FROM w", "CREATE VIEW counts AS SELECT COUNT(*) n FROM w GROUP BY "+label,
		"CREATE VIEW one AS SELECT 'B' label")
	reader.gives("20,2", "SELECT SUM(label = 'b'), COUNT(DISTINCT label) FROM labels")
	reader.gives("20 20", "SELECT n FROM counts")
	reader.gives("0", "SELECT label = 'b' FROM one")

	const cast = " AS SELECT CAST(1.1 AS REAL) + 0e0, d.real FROM (SELECT 'real' `real`) d"
	c.do("CREATE VIEW wide" + cast)
	reader.do("SET sql_mode = 'REAL_AS_FLOAT'", "CREATE VIEW narrow"+cast)
	reader.gives("1.1,real", "SELECT * FROM wide")
	c.gives("1.100000023841858,real", "SELECT * FROM narrow")
}

func TestViewsThatMultiplyAnExpressionFitASmallNode(t *testing.T) {
	t.Parallel()
	c := onSmallNode(t)
	c.do("CREATE TABLE v0 SELECT 1 id, 1 a")
	for n := range 40 {
		c.do(fmt.Sprintf("CREATE VIEW v%d AS SELECT id, a + a a FROM v%d", n+1, n))
	}
	c.gives(fmt.Sprint(1<<40), "SELECT a FROM v40 WHERE id = 1 AND a > 0")
	many := "COALESCE(a" + strings.Repeat(", a", 9999) + ")"
	c.do("CREATE VIEW long_one AS SELECT " + many + " a FROM v0")
	c.fails(1038, "SELECT "+many+" FROM long_one")
}

func TestASwapBesideAViewStillGuardsItsCopy(t *testing.T) {
	c := connect(t, "CREATE TABLE w (id INT PRIMARY KEY)", "CREATE TABLE twin LIKE w", "INSERT INTO w VALUES (1)", "IMPORT INTO twin FROM TABLE w",
		"INSERT INTO w VALUES (2)", "CREATE VIEW v AS SELECT * FROM w")
	_, message := c.fails(1105, "RENAME TABLE v TO other, w TO v, twin TO w")
	require.Contains(t, message, "has changed since it was copied")
	c.fails(1450, "RENAME TABLE v TO "+c.cluster.NewDatabase()+".v")
	c.gives("2", "SELECT COUNT(*) FROM v")
}

func TestALargeCopyThroughAViewIsItsTablesJob(t *testing.T) {
	root, analyst := withAnalyst(t)
	root.do("TRUNCATE staff", "CREATE VIEW a AS SELECT pay AS id, s.id AS pay, id - pay gap FROM staff s WHERE id > 10 OR id = 1",
		"CREATE VIEW b (n, twice) AS SELECT pay, gap * 2 FROM a WHERE id < 6")
	root.fill("staff", 30_000, "n, 'x', n % 7")
	lastJob := func() string {
		return root.query("SHOW IMPORT JOBS WHERE table_name LIKE 'made%' AND database_name = DATABASE()")
	}
	root.exec("CREATE TABLE made AS SELECT *, -twice + ? minus FROM b x WHERE x.n <> 12 OR twice < 0", 3)
	sums := "SELECT COUNT(*), SUM(n), SUM(twice), SUM(minus) FROM "
	root.gives(root.query(sums+"(SELECT *, 3 - twice minus FROM b WHERE n <> 12) d"), sums+"made")
	require.Contains(t, lastJob(), "staff")

	root.runs("DROP TABLE made", "GRANT ALL ON $.made2 TO $_analyst")
	analyst.affects(30_000, "CREATE TABLE made2 AS SELECT * FROM names")
	root.do("CREATE TEMPORARY TABLE staff (id INT, name INT)")
	root.affects(30_000, "CREATE TABLE made AS SELECT * FROM names")
}

func withViews(t *testing.T) client {
	c := connect(t, "CREATE TABLE w (id INT PRIMARY KEY, s VARCHAR(9))", "INSERT INTO w VALUES (1, 'a'), (2, '*/;')")
	c.runs("CREATE VIEW z AS SELECT * FROM $.w WHERE $.w.id > 0", "CREATE VIEW a AS SELECT id + 1, (SELECT MAX(id) FROM w) FROM z WHERE s = '*/;'",
		"CREATE ALGORITHM = TEMPTABLE SQL SECURITY INVOKER VIEW `b``c` (n) AS SELECT COUNT(*) FROM a, z", "ALTER TABLE w ADD secret INT")
	return c
}

// hasOwnViews requires those of withViews, and that they read this database's table.
func (c client) hasOwnViews(original client) {
	c.t.Helper()
	for _, name := range []string{"z", "a", "`b``c`"} {
		c.gives(original.query("SHOW CREATE VIEW "+name), "SHOW CREATE TABLE "+name)
	}
	c.do("INSERT INTO w (id) VALUES (3)")
	c.gives("3,3", "SELECT * FROM a")
	c.gives("3", "SELECT n FROM `b``c`")
	c.gives("1,a", "SELECT * FROM z WHERE id = 1")
}

func TestADumpHasViews(t *testing.T) {
	c := withViews(t)
	c.restored().hasOwnViews(c)
}

func TestABackupHasViews(t *testing.T) {
	c := withViews(t)
	url := c.cluster.URL(c.database + "/backup")
	c.runs("CREATE VIEW gone AS SELECT 1", "BACKUP DATABASE $ TO '"+url+"'", "DROP VIEW gone", "BACKUP DATABASE $ TO '"+url+"'",
		"RESTORE DATABASE $ AS $_copy FROM '"+url+"'", "RESTORE TABLE w AS single FROM '"+url+"'")
	restored := c.on(2)
	restored.runs("USE $_copy")
	restored.gives("a b`c w z", "SHOW TABLES")
	restored.hasOwnViews(c)
	restored.do("DROP TABLE w")
	c.refuses(1050, "RESTORE DATABASE $ AS $_copy FROM '"+url+"'")
}

func TestARestoredViewLendsNoPrivileges(t *testing.T) {
	root, analyst := withAnalyst(t)
	url := root.cluster.URL(root.database + "/backup")
	root.runs("CREATE DATABASE $_reports", "CREATE VIEW $_reports.pay AS SELECT pay FROM staff", "BACKUP DATABASE $_reports TO '"+url+"'",
		"GRANT FILE ON *.* TO $_analyst", "GRANT SELECT ON $_reports.* TO $_analyst", "GRANT SELECT, CREATE, INSERT ON $_mine.* TO $_analyst")
	restore := "RESTORE DATABASE $_reports AS $_mine FROM '" + url + "'"
	analyst.refuses(1044, restore)
	root.runs("GRANT CREATE VIEW ON $_mine.* TO $_analyst")
	analyst.runs(restore)
	analyst.refuses(1356, "SELECT * FROM $_mine.pay")
}

func TestWhatAViewCannotDoIsRefused(t *testing.T) {
	c := connect(t, "CREATE TABLE w (id INT PRIMARY KEY)", "CREATE VIEW v0 AS SELECT id FROM w")
	c.refuses(1235, "CREATE VIEW v AS SELECT id FROM w WITH CASCADED CHECK OPTION", "CREATE VIEW v AS SELECT id FROM w FOR UPDATE",
		"CREATE VIEW v AS SELECT * FROM information_schema.columns", "CREATE VIEW v AS SELECT user FROM mysql.user",
		"CREATE VIEW v AS SELECT * FROM (SELECT (SELECT MAX(id) FROM w)) d", "CREATE VIEW v AS SELECT '"+strings.Repeat("a", 1<<20)+"' a")
	for n := range 62 {
		c.do(fmt.Sprintf("CREATE VIEW v%d AS SELECT id FROM v%d", n+1, n))
	}
	c.refuses(1473, "CREATE VIEW v AS SELECT id FROM v62")
	c.refuses(1351, "PREPARE p FROM 'CREATE VIEW v AS SELECT ? a'")
	c.do("SET sql_mode = 'PIPES_AS_CONCAT'")
	c.refuses(1235, "CREATE VIEW v AS SELECT 'a' || 'b'")
}

func TestEachGuardOfAViewIsNeeded(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 4, Mutable: true})
	root := client{t: t, cluster: cluster, database: testcluster.Database}.on(1)
	url := cluster.URL("backup")
	root.runs("CREATE TABLE staff (id INT PRIMARY KEY, pay INT)", "CREATE TABLE twin LIKE staff", "IMPORT INTO twin FROM TABLE staff",
		"INSERT INTO staff VALUES (1, 77)", "CREATE VIEW ids AS SELECT id FROM staff", "CREATE VIEW pay AS SELECT pay FROM staff",
		"CREATE SQL SECURITY INVOKER VIEW open AS SELECT pay FROM staff", "CREATE DATABASE reports", "CREATE VIEW reports.pay AS SELECT pay FROM staff",
		"BACKUP DATABASE reports TO '"+url+"'", "CREATE USER analyst IDENTIFIED BY 'p'", "GRANT SELECT ON ids TO analyst", "GRANT SELECT ON open TO analyst",
		"GRANT INSERT ON pay TO analyst", "GRANT SELECT ON reports.* TO analyst", "GRANT ALL ON mine.* TO analyst", "GRANT FILE ON *.* TO analyst")
	analyst := root.as("analyst")
	for _, guard := range []struct {
		name       string
		by         client
		statements []string // of which the last is refused
	}{
		{"no-privilege-on-a-view", analyst, []string{"SELECT * FROM $.pay"}},
		{"no-hidden-columns", analyst, []string{"SELECT pay FROM $.ids"}},
		{"no-invokers", analyst, []string{"SELECT * FROM $.open"}},
		{"no-new-definer-in-a-restore", analyst, []string{
			"DROP DATABASE IF EXISTS mine", "RESTORE DATABASE reports AS mine FROM '" + url + "'", "SELECT * FROM mine.pay",
		}},
		{"temporary-tables-in-a-view", root.on(1), []string{
			"CREATE TEMPORARY TABLE IF NOT EXISTS staff AS SELECT 2 id", "INSERT INTO staff SELECT 1 / (id - 1) FROM ids",
		}},
		{"no-guard-of-definers", analyst, []string{"CREATE DEFINER = root VIEW mine.v AS SELECT 1"}},
		{"no-views-in-a-swap", root, []string{"RENAME TABLE ids TO other, staff TO ids, twin TO staff"}},
	} {
		last := len(guard.statements) - 1
		guard.by.runs(guard.statements[:last]...)
		_, err := guard.by.ExecContext(t.Context(), root.own(guard.statements[last]))
		require.Error(t, err, guard.name)
		hook := cluster.Hook(guard.name)
		guard.by.runs(guard.statements...)
		hook.Release()
	}

	root.do("CREATE TABLE mine.t SELECT 99 pay", "CREATE VIEW narrowed AS SELECT pay FROM mine.t")
	analyst.runs("USE $", "BEGIN", "SELECT * FROM mine.t")
	root.do("ALTER VIEW narrowed AS SELECT 0 pay", "GRANT SELECT ON narrowed TO analyst")
	hook := cluster.Hook("later-grants-on-earlier-names")
	analyst.gives("99", "SELECT * FROM narrowed")
	hook.Release()
	analyst.fails(1213, "SELECT * FROM narrowed")
}

func TestACopyGoesByOneSetOfDefinitions(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 4, Mutable: true})
	const reorder, swap = "ALTER VIEW v AS SELECT b, a FROM w", "RENAME TABLE w TO old, twin TO w"
	for _, race := range []struct {
		statement, at, way, guard string
		changes                   []string
		right, mixed              string
	}{
		{"CREATE TABLE made SELECT * FROM v", "before-filling", "", "selected-columns-may-change", []string{reorder}, "1,2", "2,1"},
		{"CREATE TABLE made SELECT * FROM w", "before-filling", "write-as-job", "selected-columns-may-change", []string{swap}, "3.5,4", "4,4"},
		{"CREATE TEMPORARY TABLE made SELECT * FROM v", "before-filling", "", "selected-columns-may-change", []string{swap}, "3.5,4", "4,4"},
		{"CREATE TEMPORARY TABLE made SELECT * FROM v", "before-filling", "write-as-job", "selected-columns-may-change", []string{reorder}, "1,2", "2,1"},
		{"INSERT INTO made SELECT * FROM v", "after-unfolding", "write-as-job", "unfolded-views-may-change", []string{"ALTER VIEW v AS SELECT 0 a, 0 b", swap}, "0,0", "4,4"},
	} {
		for mutation, want := range map[string]string{"": race.right, race.guard: race.mixed} {
			c := client{t: t, cluster: cluster, database: cluster.NewDatabase()}.on(1)
			c.do("CREATE TABLE w SELECT 1 a, 2 b", "CREATE TABLE twin SELECT 3.5 a, 4 b", "CREATE VIEW v AS SELECT a, b FROM w")
			if strings.HasPrefix(race.statement, "INSERT") {
				c.do("CREATE TABLE made LIKE w")
			}
			var hooks []*testcluster.Hook
			for _, name := range []string{race.at, race.way, mutation} {
				if name != "" {
					hooks = append(hooks, cluster.Hook(name))
				}
			}
			done := make(chan uint16, 1)
			go func() {
				code, _ := c.attempt(race.statement)
				done <- code
			}()
			hooks[0].Reached()
			c.on(1).do(race.changes...)
			hooks[0].Release()
			require.Zero(t, <-done, race.statement)
			require.Equal(t, want, c.query("SELECT a, b FROM made"), "%s %s %s", race.statement, race.way, mutation)
			for _, hook := range hooks {
				hook.Release()
			}
		}
	}
}
