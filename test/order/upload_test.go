//go:build testhooks

package order

import (
	"database/sql"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
)

// slowUpload is a client's import of rows of night 1, whose file has yet to end.
type slowUpload struct {
	f    *fixture
	file *io.PipeWriter
	done chan error
}

// A way sends an import into t, whose options are as for the command.
type way func(f *fixture, file io.Reader, options map[string]string) error

func (f *fixture) reader(name string, file io.Reader) string {
	name = fmt.Sprintf("%p-%s", f, name)
	mysql.RegisterReaderHandler(name, func() io.Reader { return file })
	return "'Reader::" + name + "'"
}

func withClause(options map[string]string, but string) string {
	var given []string
	for name, value := range options {
		if name != but {
			given = append(given, name+" = '"+value+"'")
		}
	}
	if given == nil {
		return ""
	}
	return " WITH " + strings.Join(given, ", ")
}

func asLoadData(f *fixture, file io.Reader, options map[string]string) error {
	_, err := f.db.Exec("LOAD DATA LOCAL INFILE " + f.reader("slow", file) + " " + options["on_duplicate"] +
		" INTO TABLE t FIELDS TERMINATED BY ',' IGNORE 1 LINES" + withClause(options, "on_duplicate"))
	return err
}

func (f *fixture) onOneConnection(statements ...string) error {
	conn, err := f.db.Conn(f.t.Context())
	if err != nil {
		return err
	}
	defer conn.Close()
	for _, statement := range statements {
		if _, err := conn.ExecContext(f.t.Context(), statement); err != nil {
			return err
		}
	}
	return nil
}

func (f *fixture) sendText(name, text, target string) string {
	return "SEND LOCAL INFILE " + f.reader(name+text, strings.NewReader("id,night,code\n"+text)) + " AS '" + name + "' FOR TABLE " + target
}

func asCommand(f *fixture, file io.Reader, options map[string]string) error {
	pipe := sqlclient.File{Name: "a.csv", Once: true, Open: func() (io.ReadCloser, error) { return io.NopCloser(file), nil }}
	return submit(f, f.db, pipe, options)
}

func submit(f *fixture, db *sql.DB, file sqlclient.File, options map[string]string) error {
	job, err := sqlclient.Submit(f.t.Context(), db, sqlclient.Import{Table: "t", Files: []sqlclient.File{file}, Options: options})
	if err == nil {
		job, err = sqlclient.Follow(f.t.Context(), db, job, func(sqlclient.Job) {})
	}
	if err != nil {
		return err
	}
	return job.Err()
}

var ways = map[string]way{
	"LOAD DATA": asLoadData,
	"command":   asCommand,
	"SEND of two files": func(f *fixture, file io.Reader, options map[string]string) error {
		return f.onOneConnection("SEND LOCAL INFILE "+f.reader("slow", file)+" AS 'b.csv' FOR TABLE t", "SELECT 1", f.sendText("a.csv", "", "t"),
			"IMPORT INTO t FROM 'local://a.csv', 'local://b.csv'"+withClause(options, ""))
	},
	"SEND for two tables": func(f *fixture, file io.Reader, options map[string]string) error {
		return f.onOneConnection("SEND LOCAL INFILE "+f.reader("slow", file)+" AS 'a.csv' FOR TABLE u, t",
			"IMPORT INTO t FROM 'local://a.csv'"+withClause(options, "")+" ALSO INTO u FROM 'local://a.csv'")
	},
}

var replacing = map[string]string{"replace_where": "night = 1"}

func eachWay(t *testing.T, body func(*fixture, way)) {
	for name, way := range ways {
		t.Run(name, func(t *testing.T) {
			runWith(t, nil, func(f *fixture) {
				f.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
				body(f, way)
			})
		})
	}
}

func (f *fixture) upload(send way, options map[string]string) *slowUpload {
	file, client := io.Pipe()
	u := &slowUpload{f, client, make(chan error, 1)}
	go func() { u.done <- send(f, file, options) }()
	time.Sleep(2 * time.Second)
	u.write("id,night,code\n")
	return u
}

func (u *slowUpload) write(text string) {
	_, err := io.WriteString(u.file, text)
	require.NoError(u.f.t, err)
}

// trickle sends a row every second.
func (u *slowUpload) trickle(seconds int) {
	for i := range seconds {
		u.write(fmt.Sprintf("%d,1,uploaded\n", -1-i))
		time.Sleep(time.Second)
	}
}

func (u *slowUpload) end(rows string) error {
	u.write(rows)
	return errors.Join(u.file.Close(), <-u.done)
}

func (f *fixture) requireUploaded(rows int) {
	f.t.Helper()
	require.Len(f.t, f.rows("SELECT id FROM t WHERE code = 'uploaded'"), rows)
}

func (f *fixture) sendReplacement() chan error {
	return f.send("IMPORT INTO t FROM " + f.file(firstBatchID, 1) + " WITH replace_where = 'night = 1'")
}

func TestAReplacementLeavesTheBatchesThatCameDuringItsUpload(t *testing.T) {
	eachWay(t, func(f *fixture, way way) {
		u := f.upload(way, replacing)
		batchRows := f.sendBatches()
		time.Sleep(2 * time.Minute) // which is no fault while nothing waits
		u.trickle(1)
		ofStoredKey := f.send("IMPORT INTO t FROM " + f.file(5, 1) + " WITH on_duplicate = 'skip'")
		require.NoError(f.t, u.end(""))
		require.NoError(f.t, <-ofStoredKey)
		f.finish(batchRows)
		f.requireUploaded(1)
		require.Len(f.t, f.rows("SELECT id FROM t"), batchRows+2)
	})
}

func TestACorrectionLeavesTheRowsThatCameDuringItsUpload(t *testing.T) {
	eachWay(t, func(f *fixture, way way) {
		u := f.upload(way, map[string]string{"on_duplicate": "replace"})
		f.exec("IMPORT INTO t FROM " + f.file(firstBatchID, 1))
		ofStoredKey := f.send("IMPORT INTO t FROM " + f.file(5, 1) + " WITH on_duplicate = 'replace'")
		require.NoError(f.t, u.end(fmt.Sprintf("5,1,uploaded\n6,1,uploaded\n%d,1,uploaded\n", firstBatchID)))
		require.NoError(f.t, <-ofStoredKey)
		f.finish(1)
		require.Equal(f.t, []map[string]string{{"id": "6"}}, f.rows("SELECT id FROM t WHERE code = 'uploaded'"))
	})
}

func TestALoadThatEndsAsATransactionOverwritesNoRowThatCameDuringItsUpload(t *testing.T) {
	runWith(t, nil, func(f *fixture) {
		f.exec("SET GLOBAL bulk_rate_limit = DEFAULT", "ALTER TABLE t ADD UNIQUE (code)")
		u := f.upload(asLoadData, map[string]string{"on_duplicate": "replace"})
		f.exec("IMPORT INTO t FROM " + f.file(firstBatchID, 1))
		// No job takes a file that gives one primary key two values of another unique key.
		jobs := len(f.rows("SHOW IMPORT JOBS"))
		require.NoError(f.t, u.end(fmt.Sprintf("5,1,first\n5,1,second\n%d,1,uploaded\n", firstBatchID)))
		require.Len(f.t, f.rows("SHOW IMPORT JOBS"), jobs)
		f.finish(1)
		f.requireUploaded(0)
		require.Len(f.t, f.rows("SELECT id FROM t WHERE code = 'second'"), 1)
	})
}

func TestALoadInsideATransactionOverwritesNoRowThatCameDuringItsUpload(t *testing.T) {
	for _, isolation := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		t.Run(isolation, func(t *testing.T) {
			runWith(t, nil, func(f *fixture) {
				f.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
				u := f.upload(func(f *fixture, file io.Reader, _ map[string]string) error {
					return f.onOneConnection("SET TRANSACTION ISOLATION LEVEL "+isolation, "BEGIN",
						"LOAD DATA LOCAL INFILE "+f.reader("slow", file)+" REPLACE INTO TABLE t FIELDS TERMINATED BY ',' IGNORE 1 LINES", "COMMIT")
				}, nil)
				f.exec("IMPORT INTO t FROM " + f.file(firstBatchID, 1))
				require.ErrorContains(f.t, u.end(fmt.Sprintf("%d,1,uploaded\n", firstBatchID)), "1213")
				f.requireUploaded(0)
			})
		})
	}
}

func TestALaterReplacementWaitsForASlowUploadAndTakesItsRows(t *testing.T) {
	for name, options := range map[string]map[string]string{"plain": nil, "replacing": replacing} {
		t.Run(name, func(t *testing.T) {
			eachWay(t, func(f *fixture, way way) {
				u := f.upload(way, options)
				replacement := f.sendReplacement()
				u.trickle(35)
				require.Empty(f.t, replacement)
				require.NoError(f.t, errors.Join(u.end(""), <-replacement))
				f.finish(1)
				require.Len(f.t, f.rows("SELECT id FROM t"), 1)
			})
		})
	}
}

func (u *slowUpload) requireLostPlace() {
	require.ErrorContains(u.f.t, u.end("-100,1,uploaded\n"), "the upload lost its place")
	u.f.finish(1)
	require.Len(u.f.t, u.f.rows("SELECT id FROM t"), 1)
}

func TestAStalledUploadLosesItsPlaceToALaterReplacement(t *testing.T) {
	eachWay(t, func(f *fixture, way way) {
		u := f.upload(way, replacing)
		require.NoError(f.t, <-f.sendReplacement())
		u.requireLostPlace()
	})
}

func TestAnUploadWhoseNodeLostItsLeaseChangesNothing(t *testing.T) {
	eachWay(t, func(f *fixture, way way) {
		u := f.upload(way, replacing)
		f.Cut(f.Nodes[0], f.Meta)
		time.Sleep(time.Minute)
		f.Heal()
		f.AwaitServing()
		f.exec("IMPORT INTO t FROM " + f.file(firstBatchID, 1))
		require.ErrorContains(f.t, u.end("1,1,uploaded\n"), "1297")
		f.finish(1)
		require.Len(f.t, f.rows("SELECT id FROM t"), nightRows+1)
	})
}

func TestASlowUploadHoldsUpNoMigration(t *testing.T) {
	eachWay(t, func(f *fixture, way way) {
		u := f.upload(way, nil)
		f.exec("CREATE INDEX by_night ON t (night)")
		replacement, migration := f.sendReplacement(), f.send("RENAME TABLE t TO old, old TO t")
		u.trickle(20)
		require.Len(f.t, migration, 1)
		require.NoError(f.t, errors.Join(<-replacement, <-migration))
		u.requireLostPlace()
	})
}

func TestARetryUnderALabelLoadsOnceBesideItsStalledFirstTry(t *testing.T) {
	eachWay(t, func(f *fixture, way way) {
		options := map[string]string{"replace_where": "night = 1", "label": "night-1"}
		first := f.upload(way, options)
		require.NoError(f.t, f.upload(way, options).end("1,1,uploaded\n"))
		f.exec("IMPORT INTO t FROM " + f.file(firstBatchID, 1))
		require.ErrorContains(f.t, first.end("1,1,uploaded\n"), "the upload lost its place")
		require.NoError(f.t, f.upload(way, options).end("1,1,uploaded\n"))
		f.exec("IMPORT INTO t FROM " + f.file(0, 0) + " WITH replace_where = 'night = 2'") // no place is left behind
		f.finish(1)
		require.Len(f.t, f.rows("SELECT id FROM t"), 2)
	})
}

func TestASentFileComesAfterItsOwnConnectionsWrites(t *testing.T) {
	run(t, func(f *fixture) {
		f.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
		const replace = "IMPORT INTO t FROM 'local://a.csv' WITH replace_where = 'night = 1'"
		for _, between := range []string{
			"DELETE FROM t WHERE night = 1", "IMPORT INTO t FROM " + f.file(firstBatchID, 1), "IMPORT INTO t FROM " + f.file(7, 1) + " WITH replace_where = 'night = 1'",
		} {
			require.NoError(f.t, f.onOneConnection(f.sendText("a.csv", "1,1,uploaded\n", "t"), between, replace), between)
			require.Len(f.t, f.rows("SELECT id FROM t"), 1, between)
			f.requireUploaded(1)
		}
	})
}

func TestAFileThatWasNeverImportedLendsNoPlace(t *testing.T) {
	runWith(t, nil, func(f *fixture) {
		f.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
		other := f.db
		f.db = f.Nodes[1].DB("d")
		f.db.SetMaxOpenConns(1)
		f.exec(f.sendText("a.csv", "", "t"), f.sendText("b.csv", "", "t"))
		_, err := other.Exec("IMPORT INTO t FROM " + f.file(firstBatchID, 1))
		require.NoError(f.t, err)
		f.exec(f.sendText("b.csv", "1,1,uploaded\n", "t"), "IMPORT INTO t FROM 'local://b.csv' WITH replace_where = 'night = 1'")
		require.Len(f.t, f.rows("SELECT id FROM t"), 1)
	})
}

func TestAnImportThatOverwritesMustHaveBeenAnnounced(t *testing.T) {
	runWith(t, nil, func(f *fixture) {
		for target, options := range map[string]string{
			"u": "replace_where = 'night = 1'", "t WITHOUT replace_where": "replace_where = 'night = 1'",
			"t WITHOUT on_duplicate, replace_where": "on_duplicate = 'replace'",
		} {
			err := f.onOneConnection(f.sendText("a.csv", "1,1,uploaded\n", target), "IMPORT INTO t FROM 'local://a.csv' WITH "+options)
			require.ErrorContains(f.t, err, "was not sent for this import", target)
		}
		f.requireUploaded(0)
	})
}

func TestTheCommandSendsNoReplacementAgainByItself(t *testing.T) {
	runWith(t, nil, func(f *fixture) {
		f.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
		u := f.upload(func(f *fixture, file io.Reader, options map[string]string) error {
			open := func() (io.ReadCloser, error) {
				return io.NopCloser(io.MultiReader(file, strings.NewReader("id,night,code\n"))), nil
			}
			return submit(f, f.db, sqlclient.File{Name: "a.csv", Open: open}, options)
		}, replacing)
		f.exec("IMPORT INTO t FROM " + f.file(firstBatchID, 1))
		f.exec("KILL " + f.rows("SELECT id AS connection FROM information_schema.processlist WHERE info LIKE 'SEND %'")[0]["connection"])
		require.ErrorContains(f.t, u.end(""), "run the command again")
		f.finish(1)
	})
}
