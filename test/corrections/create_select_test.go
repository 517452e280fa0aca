package corrections

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestCreateSelectStoresWhatItsQueryGives(t *testing.T) {
	t.Parallel()
	first := fixtureOn(t, asJobs(t), mixed+", PRIMARY KEY (id)")
	first.load("", night(1, 0, 30, "a"), night(2, 30, 50, "b"))
	first.exec(`UPDATE t SET kg = id / 7, ratio = id / 3e0, kind = 1 + id % 2, doc = JSON_OBJECT('id', id),
		seen = '2027-03-01 12:00:00' WHERE id > 2`)
	for _, f := range []*fixture{first, first.through(2)} { // the workers run its plain queries, and the gateway these
		for _, query := range []string{
			"SELECT * FROM t",
			"SELECT id FROM t WHERE id < 0",
			"SELECT id, kg * kg a, kg / 3 b, id / 7 c, ratio * kg d, ROUND(kg, 1) e, -id f, id * 1.005 g, id DIV 2 h FROM t",
			"SELECT id, CONCAT(code, note) a, UPPER(code) b, kg > 2 c, NULL d, 'text' e, 1000 f, UNHEX('FF00') g FROM t",
			"SELECT id, GREATEST(kg, 1.12345) a, COALESCE(kg, id) b, CASE night WHEN 1 THEN note ELSE id END c FROM t",
			"SELECT id, DATE(seen) a, seen + INTERVAL 1.5 SECOND b, TIME(touched) c, YEAR(seen) d, doc->'$.id' e FROM t",
			"SELECT id, REPEAT(note, 50) a, LPAD(code, 99, 'x') b, REPLACE(code, 'c', SPACE(60)) c, POW(id, 9) d FROM t",
			"SELECT night, COUNT(*), SUM(kg), AVG(kg), AVG(id), SUM(id), MAX(code), MIN(kind), MAX(seen) FROM t GROUP BY 1",
			"SELECT a.id, b.night, RANK() OVER (PARTITION BY a.note ORDER BY a.kg) r FROM t a LEFT JOIN t b ON b.id = a.id * 2",
			"WITH w AS (SELECT id, note FROM t) SELECT * FROM w UNION SELECT -0.5, 'other'",
			"SELECT 1 AS one",
		} {
			want := f.query(query + " ORDER BY 1")
			require.EqualValues(t, len(want.Rows), f.exec("CREATE TABLE made AS "+query), query)
			require.Equal(t, want.Records(`\N`), f.query("SELECT * FROM made ORDER BY 1").Records(`\N`), query)
			f.exec("DROP TABLE made")
		}
	}
}

func TestCreateSelectTakesDeclarationsAndFailsWhole(t *testing.T) {
	t.Parallel()
	f := newFixture(t, parcels)
	f.load("", night(1, 0, 30, "a"), night(2, 30, 50, "b"))
	f.exec(`CREATE TABLE bills (n INT AUTO_INCREMENT PRIMARY KEY, total DECIMAL(6,2), paid BOOL DEFAULT 0, UNIQUE (note))
		AUTO_INCREMENT = 10 AS SELECT note, SUM(id) AS total FROM t WHERE id > ? GROUP BY note ORDER BY note DESC`, 1)
	f.exec("INSERT INTO bills (note) VALUES ('c')")
	require.Zero(t, f.exec("CREATE TABLE IF NOT EXISTS bills SELECT 'd' AS note"))
	require.Equal(t, []string{"10,0,b,790.00", "11,0,a,434.00", `12,0,c,\N`}, f.lines("SELECT * FROM bills ORDER BY n"))
	for statement, code := range map[string]int{
		"CREATE TABLE bills SELECT 1":                             1050,
		"CREATE TABLE u (PRIMARY KEY (note)) SELECT note FROM t":  1062,
		"CREATE TABLE u (CHECK (id < 40)) SELECT id FROM t":       3819,
		"CREATE TABLE u (code CHAR(2)) SELECT code FROM t":        1406,
		"CREATE TABLE u SELECT * FROM t a JOIN t b USING (night)": 1060,
		"CREATE TABLE u SELECT * FROM u":                          1146,
	} {
		err := f.try(statement)
		require.Equal(t, code, testcluster.ErrorCode(err), "%s: %v", statement, err)
	}
	user := "maker_" + f.database
	f.exec("CREATE USER " + user + " IDENTIFIED BY 'secret'")
	for _, lacking := range []string{"CREATE", "INSERT", "SELECT"} {
		f.exec("GRANT CREATE, INSERT, SELECT ON " + f.database + ".* TO " + user)
		f.exec("REVOKE " + lacking + " ON " + f.database + ".* FROM " + user)
		_, err := f.as(user + ":secret").Exec("CREATE TABLE u SELECT * FROM t")
		require.Equal(t, 1142, testcluster.ErrorCode(err), "%s: %v", lacking, err)
	}
	require.Equal(t, []string{"bills", "t"}, f.lines("SHOW TABLES"))
}
