package corrections

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// This file tests on_duplicate = 'update'.

const updating = "on_duplicate = 'update'"

// sending writes files, given as names and contents by turns, and returns the statement that loads them.
// The clauses are a column list and SET, and then perhaps WHERE.
func (f *fixture) sending(clauses, options string, files ...string) string {
	folder := rand.Text()
	for i := 0; i < len(files); i += 2 {
		f.WriteFile(folder+"/"+files[i], []byte(files[i+1]+"\n"))
	}
	before, where, filters := strings.Cut(clauses, "WHERE")
	if filters {
		where = "WHERE" + where
	}
	return fmt.Sprintf("IMPORT INTO t %s FROM '%s' %s WITH %s", before, f.URL(folder+"/*"), where, options)
}

func (f *fixture) job(statement string) map[string]string {
	f.t.Helper()
	return f.query(statement).Records("")[0]
}

func (f *fixture) update(csv string) string {
	f.t.Helper()
	return counts(f.job(f.sending("", updating, "a.csv", csv)))
}

func TestUpdateChangesOnlyWhatEachRowGives(t *testing.T) {
	f := newFixture(t, "id BIGINT PRIMARY KEY, night INT NOT NULL, code VARCHAR(40) UNIQUE, note VARCHAR(40) DEFAULT 'none', KEY (night)")
	f.load("", night(1, 0, 6, "old"))
	job := f.job(f.sending("", updating,
		"a.csv", "note,id\nfirst,0\nsecond,0\n,1\nlost,2",
		"b.csv", "id,night\n2,7\n10,8",
		"c.jsonl", `{"id":3,"code":"c4"}`+"\n"+`{"id":4,"code":"c3","note":null}`+"\n"+`{"id":5}`+"\n"+`{"id":11,"night":9,"code":"new"}`))
	require.Equal(t, "8 6 2 0", counts(job))
	f.holds("0,1,c0,second", `1,1,c1,\N`, "2,7,c2,old", "3,1,c4,old", `4,1,c3,\N`, "5,1,c5,old", `10,8,\N,none`, "11,9,new,none")

	f.exec("UNDO IMPORT JOB " + job["job_id"])
	f.holds(night(1, 0, 6, "old")...)

	f.exec(f.sending("(id, note)", updating+", header = false", "a.csv", "0,listed"))
	f.exec(f.sending("SET night = @n * 2, note = DEFAULT WHERE id < 2", updating, "a.csv", "id,n\n1,4\n2,5"))
	f.exec(f.sending("SET note = @remark", updating, "a.jsonl", `{"id":2,"remark":"named"}`+"\n"+`{"id":3,"night":3}`))
	f.exec(f.sending("", updating+", missing_member = 'null'", "a.jsonl", `{"id":4}`))
	f.holds("0,1,c0,listed", "1,8,c1,none", "2,1,c2,named", "3,3,c3,old", `4,1,\N,\N`, "5,1,c5,old")
}

func TestUpdateKeepsEveryKindOfValue(t *testing.T) {
	f := newFixture(t, `name VARCHAR(20) COLLATE utf8mb4_0900_ai_ci, day DATE, n BIGINT UNSIGNED AUTO_INCREMENT UNIQUE, wide DECIMAL(40,5), x DOUBLE,
		at DATETIME(6), span TIME(3), kind ENUM('a','b'), doc JSON, raw LONGBLOB, gone INT, charge INT NOT NULL,
		changed TIMESTAMP NULL ON UPDATE CURRENT_TIMESTAMP, PRIMARY KEY (name, day)`)
	f.exec(`INSERT INTO t VALUES
		('Åsa', '2027-01-05', 9223372036854775809, -12345678901234567890123456789012345.5, -0e0, '1960-01-01 01:02:03.000004', '-10:00:00.5', 'b',
			'{"a": [1]}', REPEAT('x', 3000000), 1, 1, NULL),
		('Bo', '2027-01-05', 2, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, 2, NULL)`)
	f.exec("ALTER TABLE t DROP gone, ADD late VARCHAR(9) NOT NULL DEFAULT 'late'")
	f.exec("ALTER TABLE t ADD twice INT AS (charge * 2), ADD KEY ((charge + 1))")
	const kept = "SELECT name, day, n, wide, x, at, span, kind, doc, MD5(raw), late FROM t WHERE name < 'c' ORDER BY name"
	before := f.lines(kept)
	require.Equal(t, "3 2 0 0", f.update("name,day,charge\nasa,2027-01-05,10\nBo,2027-01-05,2\nCy,2027-01-05,30"))
	require.Equal(t, before, f.lines(kept))
	require.Equal(t, []string{"10,20,0,1", "2,4,1,0", "30,60,1,1"}, f.lines("SELECT charge, twice, changed IS NULL, n > 2 FROM t ORDER BY name"))
	f.exec(f.sending("", updating, "a.jsonl", `{"name":"asa","day":"2027-01-05","wide":1,"raw":null,"changed":"2020-01-01 00:00:00"}`+"\n"+
		`{"name":"bo","day":"2027-01-05","wide":"12345678901234567890123456789012345","doc":[2],"kind":"a"}`))
	require.Equal(t, []string{`1.00000,1,{"a": [1]},b,1`, "12345678901234567890123456789012345.00000,1,[2],a,0"},
		f.lines("SELECT wide, raw IS NULL, doc, kind, YEAR(changed) = 2020 FROM t WHERE name < 'c' ORDER BY name"))
	f.check()
}

const judged = `id INT PRIMARY KEY, night INT NOT NULL, code VARCHAR(9), note VARCHAR(9), UNIQUE KEY pair (night, code),
	tag VARCHAR(12) AS (CONCAT(code, note)) STORED, CONSTRAINT apart CHECK (code <> note)`

func TestUpdateJudgesTheResultingRow(t *testing.T) {
	f := newFixture(t, judged)
	f.exec("INSERT INTO t (id, night, code, note) VALUES (1, 1, 'secret', 'a'), (2, 2, 'secret', 'b')")
	for csv, want := range map[string]string{
		"id,note\n1,x\n3,x":     "a.csv, line 3, column night: the input has no value for it, and it is NOT NULL with no default, in the row with primary key '3', which is new",
		"id,note\n2,secret":     "a.csv, line 2, column code, note: the CHECK constraint apart is violated",
		"id,note\n2,longish":    "a.csv, line 2: the expression of generated column 'tag' fails",
		"id,night\n2,1":         "Duplicate entry '1-secret' for key 't.pair'",
		"id,night\n1,5\n2,5":    "Duplicate entry '5-secret' for key 't.pair'",
		"id,night,note\n1,,abc": "column night: the value is NULL",
		"night\n1":              "column id: the file lacks this column",
	} {
		for _, options := range []string{updating, updating + ", dry_run"} {
			require.ErrorContains(t, f.try(f.sending("", options, "a.csv", csv)), want, options)
		}
	}
	for _, options := range []string{updating, updating + ", dry_run"} {
		for _, clauses := range []string{"SET note = CONCAT(code, '+')", "WHERE code IS NOT NULL"} {
			require.ErrorContains(t, f.try(f.sending(clauses, options, "a.csv", "id\n1")), "column code: SET or WHERE reads this column")
		}
	}
	require.ErrorContains(t, f.try(f.sending("", updating+", replace_where = 'true'", "a.csv", "id\n1")), "exclude each other")

	const someBad = "id,note\n1,x\nten,x\n2,secret\n3,x"
	require.ErrorContains(t, f.try(f.sending("", updating+", max_bad_rows = 2", "a.csv", someBad)), "one more bad row")
	require.Equal(t, "1 1 0 0", counts(f.job(f.sending("", updating+", max_bad_rows = 3, dry_run", "a.csv", someBad))))
	f.holds("1,1,secret,a", "2,2,secret,b")
	job := f.job(f.sending("", updating+", max_bad_rows = 3", "a.csv", someBad))
	require.Equal(t, "1 1 0 0, 3", counts(job)+", "+job["skipped_rows"])
	require.Equal(t, []string{"3", "4", "5"}, f.lines("SELECT line FROM information_schema.import_errors WHERE job_id = "+job["job_id"]+" ORDER BY line"))
	f.holds("1,1,secret,x", "2,2,secret,b")
	require.Equal(t, []string{"1"}, f.lines("SELECT id FROM t WHERE tag = 'secretx'"))

	f.exec("DROP TABLE t")
	f.exec("CREATE TABLE t (n INT, id INT AS (n + 1) STORED PRIMARY KEY)")
	require.Equal(t, 1235, testcluster.ErrorCode(f.try(f.sending("", updating, "a.csv", "n\n1"))))
}

func TestUpdateNeedsItsPrivilegeAndShowsNoStoredValueWithoutSelect(t *testing.T) {
	f := newFixture(t, judged)
	f.exec("INSERT INTO t (id, night, code, note) VALUES (1, 1, 'secret', 'a'), (2, 2, 'secret', 'b')")
	user, loader := "u"+strings.ToLower(rand.Text()), *f
	f.exec("CREATE USER " + user + " IDENTIFIED BY 'password'")
	f.exec("GRANT FILE ON *.* TO " + user)
	f.exec("GRANT INSERT, DELETE, LOCK TABLES ON " + f.database + ".* TO " + user)
	loader.db = f.as(user + ":password")
	require.Contains(t, strings.ToUpper(fmt.Sprint(loader.try(f.sending("", updating, "a.csv", "id,note\n1,x")))), "DENIED")
	f.exec("REVOKE DELETE ON " + f.database + ".* FROM " + user)
	f.exec("GRANT UPDATE ON " + f.database + ".t TO " + user)
	loader.update("id,note\n1,x")
	for _, csv := range []string{"id,note\n2,longish", "id,night\n2,1"} {
		for _, options := range []string{updating, updating + ", dry_run"} {
			err := loader.try(f.sending("", options, "a.csv", csv))
			require.Error(t, err)
			id := loader.job("SHOW IMPORT JOBS WHERE database_name = '" + f.database + "' ORDER BY job_id DESC")["job_id"]
			require.NotContains(t, fmt.Sprint(err, loader.lines("SHOW IMPORT JOB "+id), loader.lines("SHOW IMPORT ERRORS "+id)), "secret")
			require.Contains(t, fmt.Sprint(f.lines("SHOW IMPORT ERRORS "+id)), "secret")
		}
	}
	require.ErrorContains(t, loader.try(f.sending("", updating, "a.csv", "id,note\n3,x")), "column night")
}

func TestUpdateTakesATableAndAPipelinesFiles(t *testing.T) {
	f := newFixture(t, parcels)
	f.load("", night(1, 0, 3, "old"))
	f.exec("CREATE TABLE fixes (id INT PRIMARY KEY, night INT)")
	f.exec("INSERT INTO fixes VALUES (0, 5), (7, 6)")
	for _, options := range []string{", dry_run", "", ", label = 'a'", ", label = 'a'"} {
		require.Equal(t, "2", f.job("IMPORT INTO t FROM TABLE fixes WITH " + updating + options)["rows"])
	}
	f.exec("UPDATE t SET code = 'c7' WHERE id = 7")
	folder := rand.Text()
	f.WriteFile(folder+"/1.csv", []byte("id,note,night\n1,piped,2\n"))
	f.exec("ALTER TABLE t ADD tag VARCHAR(50) AS (CONCAT(code, '!')) NOT NULL") // which no file's row has a value for by itself
	for i := 2; i <= 9; i++ {
		f.WriteFile(fmt.Sprintf("%s/%d.csv", folder, i), fmt.Appendf(nil, "id,night\n1,%d\n", i))
	}
	f.exec(fmt.Sprintf("CREATE PIPELINE p AS IMPORT INTO t FROM '%s' WITH %s", f.URL(folder+"/*.csv"), updating))
	f.awaitRow("SHOW PIPELINES WHERE files_loaded = 9")
	f.exec("DROP PIPELINE p")
	f.holds("0,5,c0,old", "1,9,c1,piped", "2,1,c2,old", `7,6,c7,\N`)
}

func TestUpdateLosesNoWriteToOtherColumns(t *testing.T) {
	const rows, rounds = 2000, 8
	f := newFixture(t, parcels)
	f.load("", night(0, 0, rows, "old"))
	var clients sync.WaitGroup
	for node, column := range []string{"code", "note"} {
		sender := f.through(node + 1)
		clients.Go(func() {
			for round := range rounds {
				csv := "id," + column
				for id := range rows {
					csv += fmt.Sprintf("\n%d,%d-%d", id, round, id)
				}
				assert.NoError(t, sender.try(f.sending("", updating, "a.csv", csv)))
			}
		})
	}
	for _, where := range []string{"id < 20", "id = 20", "id BETWEEN 21 AND 299"} {
		clients.Go(func() {
			for range rounds {
				assert.NoError(t, f.try("UPDATE t SET night = night + 1 WHERE "+where))
			}
		})
	}
	clients.Wait()
	require.Equal(t, []string{fmt.Sprint(rounds*300, ",", rows)},
		f.lines(fmt.Sprintf("SELECT SUM(night), SUM(code = CONCAT('%d-', id) AND note = code) FROM t", rounds-1)))
	f.check()
}

func TestUpdateKeepsTheRowOfALaterImport(t *testing.T) {
	f := newFixture(t, parcels)
	f.load("", night(1, 0, 40, "old"))
	hook := f.Hook("before-claim", "node-1")
	id := f.job(f.importing(updating+", detached", night(2, 0, 50, "new")))["job_id"]
	hook.Reached()
	f.through(2).load("on_duplicate = 'replace'", night(3, 20, 45, "later"))
	hook.Release()
	f.awaitRow("SHOW IMPORT JOBS WHERE state = 'succeeded' AND job_id = " + id)
	require.Equal(t, "25 20 25 0", counts(f.job("SHOW IMPORT JOB "+id)))
	f.holds(slices.Concat(night(2, 0, 20, "new"), night(3, 20, 45, "later"), night(2, 45, 50, "new"))...)
}

func TestUpdateReadsTheStoredRowsOnceItGuardsThemAndOutlastsItsCoordinator(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, testcluster.Start(t, testcluster.Options{Hooks: true, Shards: 4}), parcels)
	f.load("", night(1, 0, 3, "old"))
	building, drafted := f.Hook("before-prepare"), f.Hook("after-draft", "node-1")
	id := f.job(f.sending("", updating+", detached, max_bad_rows = 2", "a.csv", "id,note\n0,new\n1,new\nten,new\n3,new"))["job_id"]
	building.Reached()
	f.exec("UPDATE t SET night = 2 WHERE id = 0")
	f.exec("DELETE FROM t WHERE id = 1")
	f.exec("INSERT INTO t VALUES (3, 3, 'c3', 'old')")
	building.Release()
	drafted.Reached()
	require.Equal(t, 1213, f.tryOnce("UPDATE t SET night = 3 WHERE id = 0"))
	f.Kill("node-1")
	drafted.Release()
	f.Restart("node-1")
	f = f.through(2)
	f.awaitRow("SHOW IMPORT JOBS WHERE state = 'succeeded' AND skipped_rows = 2 AND job_id = " + id)
	require.Equal(t, []string{"3", "4"}, f.lines("SELECT line FROM information_schema.import_errors ORDER BY line"))
	f.holds("0,2,c0,new", "2,1,c2,old", "3,3,c3,new")
}
