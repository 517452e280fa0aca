package corrections

import (
	"database/sql"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

const sensitive = `id INT PRIMARY KEY, epoch INT, seen TIMESTAMP NULL, night DATE, at TIME(2), tag BINARY(1), rate FLOAT, kg DOUBLE,
	hub VARCHAR(8) COLLATE utf8mb4_0900_ai_ci, code VARCHAR(8), n INT UNSIGNED`

// sensitiveConditions each depend on a setting or a variable of the session, or fail strict mode on some rows.
var sensitiveConditions = []string{
	"epoch < UNIX_TIMESTAMP('2027-01-05')", "seen < '2027-01-05 00:00:00-05:00'", "night < FROM_UNIXTIME(1799107200, '%Y-%m-%d')",
	"UNIX_TIMESTAMP(seen) = epoch", "HOUR(seen) < 12", "seen >= '2027-07-05'", "DATE(seen) = night", "HOUR(FROM_UNIXTIME(epoch)) > 8",
	"HEX(tag) <> 'ab'", "DAYNAME(night) <> 'tuesday'", "MONTHNAME(night) LIKE 'j%Y'", "at NOT LIKE '%:00.00'", "CONCAT(at) <> '10:00:00.00'",
	"SUBSTRING(hub FROM 1 FOR 1) = 'o'", "n - 2 < 0", "code = 0", "COALESCE(10 / n, 5) > 4",
	"at > '9:00'", "at <> '10:00:00'", "at BETWEEN '8:00' AND '10:00'", "at IN ('10:00', 111111.11)", "night < 20270106", "seen > '2027-1-5 3:0'",
}

var variableConditions = []string{"rate <> @keep", "hub = @name", "kg <> @step * 3", "NOT id <=> @`id`", "tag = @bytes", "id > @unset OR id > @third * 9", "night = @day", "- -id > @yes", "b'1'"}

// session is one connection with random settings.
type session struct {
	*sql.Conn
	t        *testing.T
	settings string
}

func (f *fixture) randomSession(random *rand.Rand) session {
	conn, err := f.db.Conn(f.t.Context())
	require.NoError(f.t, err)
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	s := session{conn, f.t, fmt.Sprintf("SET time_zone = '%s', collation_connection = 'utf8mb4_%s', sql_mode = '%s'",
		pick("+00:00", "+09:00", "-05:00", "Europe/Oslo", "Australia/Lord_Howe"), pick("0900_bin", "0900_ai_ci", "general_ci"), pick("TRADITIONAL", "NO_UNSIGNED_SUBTRACTION"))}
	s.do(s.settings)
	return s
}

func (s session) try(statement string) error {
	_, err := s.ExecContext(s.t.Context(), statement)
	return err
}

func (s session) do(statements ...string) {
	for _, statement := range statements {
		require.NoError(s.t, s.try(statement), statement)
	}
}

func (s session) rows(query string) []string {
	result, err := testcluster.Query(s.t.Context(), s.Conn, query)
	require.NoError(s.t, err, query)
	return result.Lines(",", `\N`)
}

// fillSensitive makes the table whole, whose rows lie around midnight of a day in winter and of one in summer.
func (f *fixture) fillSensitive() {
	f.exec("CREATE TABLE whole LIKE t")
	var rows []string
	for id := range 16 {
		epoch := 1799107200 + id%2*181*86400 + (id/2-4)*3*3600
		rows = append(rows, fmt.Sprintf("(%d, %d, FROM_UNIXTIME(%[2]d), DATE(FROM_UNIXTIME(%[2]d)), %s, %d)", id, epoch, []string{
			"'10:00:00', x'AB', 0.1, 0.1e0 * 3, 'OSLO', '0'", "'11:11:11.11', x'01', 2.5, 1, 'oslo', '7'", "NULL, NULL, NULL, NULL, 'bergen', 'TRK-9'"}[id%3], id%4))
	}
	f.exec("INSERT INTO whole VALUES " + strings.Join(rows, ","))
}

func TestAJobRemovesWhatATransactionWould(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, testcluster.Start(t, testcluster.Options{Hooks: true, Nodes: 1, Shards: 2}), sensitive)
	f.fillSensitive()
	defer f.Hook("delete-as-job").Release()
	nothing, random := f.WriteFile("nothing.csv", []byte("id\n")), rand.New(rand.NewPCG(23, 3))
	for range 3 {
		for _, condition := range append(variableConditions, sensitiveConditions...) {
			s := f.randomSession(random)
			s.do("SELECT rate INTO @keep FROM whole WHERE id = 0", "REPLACE INTO t SELECT * FROM whole",
				"SET @name = 'oslo' COLLATE utf8mb4_bin, @step = 0.1e0, @id = 7, @bytes = x'AB', @third = 1 / 3, @day = DATE '2027-01-05', @yes = TRUE", "BEGIN")
			failure := s.try("DELETE FROM t WHERE " + condition)
			want := s.rows("SELECT id FROM t ORDER BY id")
			s.do("ROLLBACK")
			job := "DELETE FROM t WHERE " + condition
			if random.IntN(2) == 0 {
				job = fmt.Sprintf(`IMPORT INTO t (id) FROM '%s' WITH replace_where = "%s"`, nothing, condition)
			}
			err := s.try(job)
			assert.Equal(t, testcluster.ErrorCode(failure), testcluster.ErrorCode(err), "%s; %s: %v", s.settings, job, err)
			assert.Equal(t, want, s.rows("SELECT id FROM t ORDER BY id"), "%s; %s", s.settings, job)
			require.NoError(t, s.Close())
		}
	}
}

func TestAnImportAndACopyStoreWhatInsertWould(t *testing.T) {
	t.Parallel()
	f := newFixture(t, sensitive)
	f.fillSensitive()
	const names = "id, epoch, seen, night, at, tag, rate, kg, hub, code, n"
	const defaults = `due DATETIME DEFAULT (FROM_UNIXTIME(1814745600)), since INT DEFAULT (UNIX_TIMESTAMP('2027-07-05')),
		same BOOL DEFAULT (IF('a' = 'A', 1, 0)), day VARCHAR(20) DEFAULT (DATE('2027-01-05')), ends TIMESTAMP DEFAULT '2027-07-05 10:00:00'`
	random := rand.New(rand.NewPCG(23, 4))
	for n, condition := range append(sensitiveConditions, sensitiveConditions...) {
		if strings.Contains(condition, "UNIX_TIMESTAMP") { // which no CHECK may call
			continue
		}
		s := f.randomSession(random)
		s.do(fmt.Sprintf("CREATE TABLE checked (%s, %s, CHECK (%s))", sensitive, defaults, condition))
		lines := s.rows("SELECT id, epoch, seen, night, at, HEX(tag), rate, kg, hub, code, n FROM whole ORDER BY id")
		for id := range lines {
			_ = s.try(fmt.Sprintf("INSERT INTO checked (%s) SELECT * FROM whole WHERE id = %d", names, id)) // the rows tell which were refused
		}
		want := s.rows("SELECT * FROM checked ORDER BY id")
		file := f.WriteFile(fmt.Sprintf("%s/%d.csv", f.database, n), []byte(names+"\n"+strings.Join(lines, "\n")+"\n"))
		for _, source := range []string{"'" + file + `' WITH binary_format = 'hex', null = '\\N',`, "TABLE whole WITH"} {
			s.do("TRUNCATE checked", "IMPORT INTO checked FROM "+source+" max_bad_rows = 99")
			assert.Equal(t, want, s.rows("SELECT * FROM checked ORDER BY id"), "%s; %s from %s", s.settings, condition, source)
		}
		s.do("DROP TABLE checked")
		require.NoError(t, s.Close())
	}
}

func TestReplaceWhereJudgesItsInputInTheZoneOfEachRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "id INT PRIMARY KEY, seen TIMESTAMP NOT NULL")
	s := f.randomSession(rand.New(rand.NewPCG(1, 1)))
	defer func() { require.NoError(t, s.Close()) }()
	file := f.WriteFile(f.database+".csv", []byte("id,seen\n1,2027-01-05 01:00:00\n2,2027-07-05 02:00:00\n"))
	s.do("SET time_zone = 'Europe/Oslo'", fmt.Sprintf("IMPORT INTO t FROM '%s' WITH replace_where = 'UNIX_TIMESTAMP(t.seen) %% 86400 = 0'", file))
	for _, column := range []string{"staging.id", "elsewhere.t.id"} {
		require.Equal(t, 1054, testcluster.ErrorCode(s.try(fmt.Sprintf("IMPORT INTO t FROM '%s' WITH replace_where = '%s > 0'", file, column))))
	}
	require.ErrorContains(t, s.try(fmt.Sprintf("IMPORT INTO t FROM '%s' WITH replace_where = '(id, id) > 0'", file)), "column")
}
