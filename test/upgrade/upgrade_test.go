package upgrade

import (
	"cmp"
	"database/sql"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/test/testcluster"
)

// withOldWeights are the releases before 0.5.0, whose collated columns weigh 16 characters differently from MySQL.
var withOldWeights = []string{"bd53d07", "7d99ddc", "35c4354", "60131d5"}

// withOrigins are the releases whose rows know their loads.
var withOrigins = []string{"6e1913a7"}

// Every member also starts at a new address, as after a move to other machines.
func TestEarlierReleasesOpenWhole(t *testing.T) {
	archives, err := filepath.Glob("testdata/*.tar.zst")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, options(t, archive))
			db, release := c.DB(1), strings.TrimSuffix(filepath.Base(archive), ".tar.zst")
			recorded, questions := recordedAnswers(t, c)
			expect(t, db, "SELECT COUNT(*) FROM unlinked", 2*rowsPerNight)
			uncaughtTablesAnswerAsRecorded(t, db, recorded, questions)
			query(t, db, "FINISH UPGRADE")
			repeatAbortedJobs(t, db, recorded)
			found := answers(t, db, questions)
			maps.DeleteFunc(found, func(name string, _ []string) bool { _, was := recorded[name]; return !was })
			sameAnswers(t, recorded, found)
			heldWorkEnded(t, db)
			checkTables(t, db)
			accountsHold(t, c)
			oldKeysRefuseDuplicates(t, db)
			oldFilesGoWithACopy(t, db, slices.Contains(withOrigins, release))
			oldFilesMayStayInAStandingImport(t, db)
			workGoesOn(t, db)
			oldRowsCanBeCorrected(t, db)
			oldRowsCanBeDeletedByAJob(t, c)
			if slices.Contains(withOldWeights, release) {
				oldColumnsKeepTheirWeights(t, c)
			}

			// A replica that is rebuilt from a snapshot carries old and new data alike.
			before := answers(t, db, questions)
			c.Wipe("node-3")
			c.Restart(names(c)...)
			db = c.DB(3)
			sameAnswers(t, before, answers(t, db, questions))
			checkTables(t, db)
			oldTablesCanBeRewritten(t, db)
		})
	}
}

func recordedAnswers(t *testing.T, c *testcluster.Cluster) (recorded map[string][]string, questions []string) {
	text, err := os.ReadFile(filepath.Join(c.Local.Dir(), answersFile))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &recorded))
	for name := range recorded {
		if !strings.HasPrefix(name, aboutJob) {
			questions = append(questions, name)
		}
	}
	return recorded, questions
}

// caughtJobs has the statement of each job that an archive's stop may have caught, by its table, label and kind.
var caughtJobs = map[string]string{
	"staged night-2 import":   "IMPORT INTO staged FROM 's3://nights/2.csv' WITH label = 'night-2'",
	"claimed night-2 import":  "IMPORT INTO claimed FROM 's3://nights/2.csv' WITH label = 'night-2'",
	"indexing  index_build":   "CREATE UNIQUE INDEX by_tracking ON indexing (tracking)",
	"corrected  import":       "IMPORT INTO corrected FROM 's3://nights/2.csv' WITH replace_where = 'id > 1000 AND id <= 3000', on_duplicate = 'replace'",
	"corrected queued import": "IMPORT INTO corrected FROM 's3://nights/3.csv' WITH replace_where = 'seen >= ''2027-01-03''', label = 'queued'",
	"corrected  index_build":  "CREATE UNIQUE INDEX by_both ON corrected (tracking, kg)",
}

// uncaughtTablesAnswerAsRecorded is for before the finish, when the tables have yet to be converted.
func uncaughtTablesAnswerAsRecorded(t *testing.T, db *sql.DB, recorded map[string][]string, questions []string) {
	questions = slices.Clone(questions)
	for job := range caughtJobs {
		table := strings.Fields(job)[0]
		questions = slices.DeleteFunc(questions, func(question string) bool { return strings.Contains(question, table) })
	}
	require.NotEmpty(t, questions)
	want, found := map[string][]string{}, map[string][]string{}
	for _, question := range questions {
		want[question], found[question] = recorded[question], query(t, db, question).Lines("|", "NULL")
	}
	sameAnswers(t, want, found)
}

// repeatAbortedJobs does what the upgrade's error asks for. The tables must then be as the release's own jobs left them.
// It takes only those jobs' rows out of the recorded answers.
func repeatAbortedJobs(t *testing.T, db *sql.DB, recorded map[string][]string) {
	expect(t, db, "SELECT COUNT(*) FROM staged", rowsPerNight)
	expect(t, db, "SELECT COUNT(*) FROM claimed", 0)
	jobs, err := sqlclient.AllJobs(t.Context(), db)
	require.NoError(t, err)
	slices.SortFunc(jobs, func(a, b sqlclient.Job) int { return cmp.Compare(a.ID, b.ID) })
	for _, job := range jobs {
		if !strings.Contains(job.Error, "aborted by an upgrade") {
			continue
		}
		require.True(t, sqlclient.Retryable(job.Err()), job.Error)
		statement, caught := caughtJobs[job.Table+" "+job.Label+" "+job.Kind]
		require.True(t, caught, "%v", job.Row)
		query(t, db, statement)
		delete(recorded, fmt.Sprint(aboutJob, job.ID))
	}
}

// sameAnswers reports only the first row that differs, since answers have thousands.
func sameAnswers(t *testing.T, want, got map[string][]string) {
	t.Helper()
	assert.Equal(t, len(want), len(got), "answers")
	for question, rows := range want {
		assert.Equal(t, len(rows), len(got[question]), "rows of %s", question)
		for i := range min(len(rows), len(got[question])) {
			if !assert.Equal(t, rows[i], got[question][i], "row %d of %s", i+1, question) {
				break
			}
		}
	}
}

func expect(t *testing.T, db *sql.DB, statement string, want any) {
	t.Helper()
	assert.Equal(t, []string{fmt.Sprint(want)}, query(t, db, statement).Lines("|", "NULL"), statement)
}

func refused(t *testing.T, db *sql.DB, statement string, code int) {
	t.Helper()
	_, err := db.Exec(statement)
	assert.Equal(t, code, testcluster.ErrorCode(err), "%s: %v", statement, err)
}

// heldWorkEnded doesn't take the release's word for what became of the work that the stop caught.
func heldWorkEnded(t *testing.T, db *sql.DB) {
	expect(t, db, "SELECT COUNT(*) FROM unlinked", 2*rowsPerNight)
	expect(t, db, "SELECT COUNT(*) FROM staged", 2*rowsPerNight)
	expect(t, db, "SELECT COUNT(*) FROM claimed", rowsPerNight)
	expect(t, db, "SELECT SUM(amount) FROM balances", 6*10+6*20)
	refused(t, db, "INSERT INTO indexing (id, tracking) VALUES (0, 'TR-5')", 1062)
}

func checkTables(t *testing.T, db *sql.DB) {
	for _, table := range query(t, db, "SHOW TABLES").Lines("", "") {
		report := query(t, db, "CHECK TABLE "+table).Records("")
		assert.Equal(t, "OK", report[len(report)-1]["Msg_text"], "%v", report)
	}
}

func accountsHold(t *testing.T, c *testcluster.Cluster) {
	as := func(user, password string) *sql.DB {
		target := c.Local.Target(c.Node(2))
		target.User, target.Password = user, password
		db, err := target.Open()
		require.NoError(t, err)
		t.Cleanup(func() { db.Close() })
		return db
	}
	nightly, auditor := as("nightly", "nightly password"), as("auditor", "auditor password")
	const night = "IMPORT INTO test.emptied FROM 's3://nights/1.csv' WITH label = 'night-1'"
	refused(t, nightly, night, 1227)
	query(t, as(c.Local.User, c.Local.Password), "GRANT FILE ON *.* TO nightly") // the upgrade step of 0.4
	query(t, nightly, night)
	expect(t, nightly, "SELECT COUNT(*) FROM test.emptied", rowsPerNight)
	expect(t, auditor, "SELECT COUNT(*) FROM test.types", 3)
	refused(t, nightly, "DELETE FROM test.emptied", 1142)
	refused(t, auditor, "SELECT * FROM test.parcels", 1142)
	refused(t, as("nightly", "wrong"), "SELECT 1", 1045)
}

func oldKeysRefuseDuplicates(t *testing.T, db *sql.DB) {
	for _, table := range []string{"parcels", "unlinked", "staged", "claimed"} {
		refused(t, db, "INSERT INTO "+table+" (id, tracking) VALUES (2000, 'new')", 1062)
		refused(t, db, "INSERT INTO "+table+" (id, tracking) VALUES (0, 'TR-2000')", 1062)
		refused(t, db, "IMPORT INTO "+table+" FROM 's3://nights/2.csv' WITH reload", 1062)
	}
	refused(t, db, "INSERT INTO parcels (id, tracking) VALUES (0, 'only in the log')", 1062)
	refused(t, db, "INSERT INTO collated (id, tracking) VALUES (42, 'tr-42')", 1062)
	refused(t, db, "CREATE UNIQUE INDEX by_id ON keyless (id)", 1062)

	// A label attaches to its old job, and a table with no key remembers its files.
	again := query(t, db, "IMPORT INTO parcels FROM 's3://nights/1.csv' WITH label = 'night-1'").Records("")
	assert.Equal(t, "1", again[0]["job_id"])
	_, err := db.Exec("IMPORT INTO keyless FROM 's3://nights/1.csv'")
	assert.ErrorContains(t, err, "reload")
}

// oldFilesGoWithACopy includes those of which the catalog has only a listing, as before 0.4.
func oldFilesGoWithACopy(t *testing.T, db *sql.DB, hasOrigins bool) {
	source := "keyless"
	for _, table := range []string{"first_copy", "second_copy"} {
		query(t, db, "CREATE TABLE "+table+" LIKE keyless")
		query(t, db, "IMPORT INTO "+table+" FROM TABLE "+source)
		_, err := db.Exec("IMPORT INTO " + table + " FROM 's3://nights/1.csv'")
		assert.ErrorContains(t, err, "reload")
		skipping := "IMPORT INTO " + table + " FROM 's3://nights/1.csv' WITH skip_loaded"
		if hasOrigins {
			assert.Equal(t, "0", query(t, db, skipping).Records("")[0]["rows"])
		} else { // all old rows have one origin, so nothing says whether the source had deleted this file's
			_, err = db.Exec(skipping)
			assert.ErrorContains(t, err, "never copied")
		}
		source = table
	}
	query(t, db, "RENAME TABLE keyless TO aside, second_copy TO keyless")
	assert.Equal(t, "0", query(t, db, "IMPORT INTO keyless FROM 's3://nights/1.csv' WITH skip_loaded").Records("")[0]["rows"])
	query(t, db, "RENAME TABLE keyless TO second_copy, aside TO keyless")
	assert.Equal(t, fmt.Sprint(rowsPerNight), query(t, db, "IMPORT INTO second_copy FROM 's3://nights/3.csv' WITH skip_loaded").Records("")[0]["rows"])
	query(t, db, "DROP TABLE first_copy, second_copy")
}

func oldFilesMayStayInAStandingImport(t *testing.T, db *sql.DB) {
	job := query(t, db, "IMPORT INTO unlinked FROM 's3://nights/?.csv' WITH on_duplicate = 'skip'").Records("")[0]
	expect(t, db, "SELECT COUNT(*) FROM unlinked", 3*rowsPerNight)
	query(t, db, "UNDO IMPORT JOB "+job["job_id"])
}

func oldRowsCanBeCorrected(t *testing.T, db *sql.DB) {
	for statement, count := range map[string]string{
		"IMPORT INTO claimed FROM 's3://nights/2.csv' WITH on_duplicate = 'replace'":                              "replaced_rows",
		"IMPORT INTO unlinked FROM 's3://nights/2.csv' WITH replace_where = 'id > 1500'":                          "deleted_rows",
		"IMPORT INTO parcels FROM 's3://nights/3.csv' WITH on_duplicate = 'skip'":                                 "duplicate_rows",
		"IMPORT INTO collated FROM 's3://nights/lower.csv' WITH on_duplicate = 'replace', ignore_unknown_columns": "replaced_rows",
		"IMPORT INTO emptied FROM TABLE indexing WITH on_duplicate = 'replace'":                                   "replaced_rows",
	} {
		assert.Equal(t, fmt.Sprint(rowsPerNight), query(t, db, statement).Records("")[0][count], statement)
	}
	expect(t, db, "SELECT COUNT(*) FROM claimed", rowsPerNight)
	expect(t, db, "SELECT COUNT(*) FROM unlinked", 2*rowsPerNight)
	expect(t, db, "SELECT COUNT(*), SUM(BINARY tracking LIKE 'tr-%') FROM collated", "1500|1500")
}

func oldRowsCanBeDeletedByAJob(t *testing.T, c *testcluster.Cluster) {
	defer c.Hook("delete-as-job").Release()
	db := c.DB(1)
	for table, left := range map[string]int{"indexing": 499, "collated": 499, "keyless": 402} {
		query(t, db, "DELETE FROM "+table+" WHERE id >= 500")
		expect(t, db, "SELECT COUNT(*) FROM "+table, left)
	}
	assert.Len(t, query(t, db, "SHOW IMPORT JOBS WHERE kind = 'delete'").Rows, 3)
	query(t, db, "INSERT INTO indexing (id, tracking) VALUES (0, 'TR-500')") // its unique entry went with the row
}

// An old column's keys take the sign U+1F16C for MR, so it sorts there, and not last as in MySQL. Yet it does not equal MR.
func oldColumnsKeepTheirWeights(t *testing.T, c *testcluster.Cluster) {
	const sign = "'\U0001f16c'"
	db := c.DB(1)
	for _, statement := range []string{
		"INSERT INTO collated (tracking, id) VALUES (" + sign + ", -1), ('MR', -2), ('N', -3)",
		"ALTER TABLE collated MODIFY tracking VARCHAR(40) COLLATE utf8mb4_0900_ai_ci",
		"CREATE TABLE rebuilt LIKE collated",
		"IMPORT INTO rebuilt FROM TABLE collated",
	} {
		query(t, db, statement)
	}
	for question, want := range map[string]string{
		"SELECT id FROM collated # WHERE tracking = 'mr' ORDER BY id":                                                                "-2",
		"SELECT id FROM collated # WHERE tracking < 'O' ORDER BY tracking, id":                                                       "-2 -1 -3",
		"SELECT id FROM collated # WHERE id < 0 ORDER BY tracking DESC LIMIT 1":                                                      "-3",
		"SELECT MAX(tracking), COUNT(DISTINCT tracking) FROM collated # WHERE id < 0":                                                "N|3",
		"SELECT id FROM collated # WHERE id < 0 ORDER BY tracking COLLATE utf8mb4_0900_ai_ci":                                        "-2 -3 -1",
		"WITH x AS (SELECT * FROM collated #) SELECT id FROM x WHERE tracking = 'mr' ORDER BY id":                                    "-2",
		"SELECT COUNT(*) FROM collated o # JOIN (SELECT DISTINCT tracking FROM collated WHERE id < 0) d USING (tracking)":            "3",
		"SELECT COUNT(*) FROM collated # WHERE tracking = (SELECT MIN(tracking) FROM collated WHERE id < 0)":                         "1",
		"SELECT id FROM collated # WHERE tracking = " + sign:                                                                         "-1",
		"SELECT id FROM collated # WHERE tracking IN ('mr', 'x')":                                                                    "-2",
		"SELECT COUNT(*) FROM collated # WHERE id < 0 GROUP BY tracking":                                                             "1 1 1",
		"SELECT id FROM collated # WHERE id < 0 AND COALESCE(CONCAT(tracking, ''), 'x') = 'mr' ORDER BY id":                          "-2",
		"SELECT SUM(NULLIF(tracking, 'mr') IS NULL) FROM collated # WHERE id < 0":                                                    "1",
		"SELECT COUNT(*) FROM (SELECT tracking FROM collated # WHERE id < 0 UNION SELECT 'n') u":                                     "3",
		"SELECT COUNT(*) FROM (SELECT tracking FROM collated # WHERE id < 0 UNION SELECT tracking FROM rebuilt WHERE id < 0) u":      "3",
		"SELECT id FROM collated o # WHERE id < 0 AND (SELECT tracking FROM rebuilt WHERE id = -1 AND o.tracking > '') = o.tracking": "-1",
		"SELECT id FROM rebuilt # WHERE tracking = 'mr'":                                                                             "-2",
		"SELECT id FROM rebuilt # WHERE id < 0 ORDER BY tracking":                                                                    "-2 -3 -1",
		"SELECT o.id FROM rebuilt n STRAIGHT_JOIN collated o # ON o.tracking = n.tracking WHERE n.id = -1":                           "-1",
		"SELECT n.id FROM collated o STRAIGHT_JOIN rebuilt n # ON o.tracking = n.tracking WHERE o.id = -1":                           "-1",
		"SELECT o.id FROM rebuilt n JOIN collated o # ON o.tracking > n.tracking WHERE n.id = -3 AND o.id<0":                         "-1",
	} {
		for _, hint := range []string{"FORCE INDEX (PRIMARY)", "IGNORE INDEX (PRIMARY)"} {
			statement := strings.Replace(question, "#", hint, 1)
			assert.Equal(t, want, strings.Join(query(t, db, statement).Lines("|", "NULL"), " "), statement)
		}
	}
	defer c.Hook("delete-as-job").Release()
	query(t, db, "DELETE FROM collated WHERE tracking = 'MR'")
	query(t, db, "DELETE FROM rebuilt WHERE tracking = 'MR'")
	expect(t, db, "SELECT SUM(id) FROM collated WHERE id < 0", -4)
	expect(t, db, "SELECT SUM(id) FROM rebuilt WHERE id < 0", -4)
	query(t, db, "CREATE TABLE fixes LIKE rebuilt")
	query(t, db, "INSERT INTO fixes (tracking, id) VALUES ('MR', -1)")
	query(t, db, "CREATE TABLE twins LIKE rebuilt")
	query(t, db, "INSERT INTO twins (tracking, id) VALUES ('MR', -5), ("+sign+", -5)")
	for _, statement := range []string{
		"IMPORT INTO collated FROM TABLE fixes WITH on_duplicate = 'replace'",
		"IMPORT INTO collated FROM TABLE fixes WITH on_duplicate = 'skip'",
		"IMPORT INTO collated FROM TABLE twins WITH on_duplicate = 'replace'",
		"REPLACE INTO collated (tracking, id) VALUES ('MR', -1)",
		"INSERT IGNORE INTO collated (tracking, id) VALUES ('MR', -1)",
		"INSERT INTO collated (tracking, id) VALUES ('MR', -1) ON DUPLICATE KEY UPDATE id = -9",
	} {
		_, err := db.ExecContext(t.Context(), statement)
		assert.ErrorContains(t, err, "Error 1235", statement)
	}
	expect(t, db, "SELECT id FROM collated WHERE tracking = "+sign, -1)
	query(t, db, "UPDATE fixes SET tracking = 'n', id = -3, kg = 7")
	query(t, db, "IMPORT INTO collated FROM TABLE fixes WITH on_duplicate = 'replace'")
	expect(t, db, "SELECT kg FROM collated WHERE id = -3", 7)
}

func workGoesOn(t *testing.T, db *sql.DB) {
	for _, statement := range []string{
		"IMPORT INTO parcels FROM 's3://nights/3.csv' WITH label = 'night-3'",
		"IMPORT INTO staged FROM 's3://nights/3.csv'",
		"INSERT INTO parcels (id, tracking) VALUES (14, 'TR-14')", // both keys were deleted
		"CREATE UNIQUE INDEX by_both ON parcels (tracking, kg)",
		"DELETE FROM staged WHERE id % 2 = 0",
		"UPDATE staged SET tracking = CONCAT('new-', tracking) WHERE id % 3 = 0",
		"DELETE FROM unlinked WHERE id <= 1500",
		"IMPORT INTO unlinked FROM 's3://nights/1.csv' WITH reload",
		"UPDATE balances SET amount = amount + 1",
		"INSERT INTO types (y) VALUES (2027)",
	} {
		query(t, db, statement)
	}
	expect(t, db, "SELECT COUNT(*) FROM parcels WHERE id > 3000", rowsPerNight)
	expect(t, db, "SELECT COUNT(*), SUM(tracking LIKE 'new-%') FROM staged", "2250|750")
	expect(t, db, "SELECT COUNT(*) FROM unlinked", 2*rowsPerNight)
	expect(t, db, "SELECT y FROM types ORDER BY id DESC LIMIT 1", 2027)
	refused(t, db, "INSERT INTO types (y) VALUES (1940)", 3819)
}

func oldTablesCanBeRewritten(t *testing.T, db *sql.DB) {
	before := query(t, db, "SELECT * FROM keyless").Lines("|", "NULL")
	query(t, db, "ALTER TABLE keyless FORCE")
	assert.ElementsMatch(t, before, query(t, db, "SELECT * FROM keyless").Lines("|", "NULL"))
	_, err := db.Exec("IMPORT INTO keyless FROM 's3://nights/1.csv'")
	assert.ErrorContains(t, err, "reload")

	query(t, db, "ALTER TABLE collated FORCE")
	query(t, db, "INSERT INTO collated (tracking, id) VALUES ('x\U0001f16c', -11), ('xMR', -12)") // under MySQL's weights
	checkTables(t, db)
}
