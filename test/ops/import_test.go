package ops

import (
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/storage/health"
	"bulkhead/test/testcluster"
)

func (c *command) says(text string) {
	c.t.Helper()
	require.Eventually(c.t, func() bool { return strings.Contains(c.stderr.String(), text) }, time.Minute, 10*time.Millisecond, "%q never came", text)
}

func TestImportJobsAndCheck(t *testing.T) {
	s := newSession(t, shared.Get(t))
	url := s.file(1, 500)
	job := decode[sqlclient.Job](s.run("import", "t", url, "--label", "night \x1b[2J'1", "--json").exits(0))
	require.Equal(t, "succeeded", job.State)
	require.EqualValues(t, 500, job.Rows)

	again := s.run("import", s.database+".t", strings.TrimPrefix(url, "file://"), "--label", "night \x1b[2J'1").exits(0)
	require.Contains(t, again.stdout.String(), "Attached to job "+strconv.Itoa(int(job.ID)))
	require.NotContains(t, again.stdout.String(), "published")
	require.Equal(t, 500, s.count())

	require.Contains(t, decode[[]sqlclient.Job](s.run("jobs", "--json").exits(0)), job)
	require.Contains(t, s.run("jobs").exits(0).stdout.String(), `night \x1b[2J'1`, "a label cannot act on the terminal")
	require.Equal(t, "OK", decode[[]map[string]string](s.run("check", "t", "--json").exits(0))[0]["Msg_text"])
	s.run("check", "missing").exits(1)
}

func TestExitCodesTellFinalFromRetryable(t *testing.T) {
	s := newSession(t, shared.Get(t))
	s.run("import", "t", s.file(1, 5)).exits(0)

	duplicate := s.run("import", "t", s.file(5, 9), "--json").exits(1)
	require.Equal(t, fault.Duplicate, decode[sqlclient.Job](duplicate).ErrorKind)
	bad := s.WriteFile(s.database+"/bad.csv", []byte("id,name\n10,a\nten,b\n"))
	require.Regexp(t, `bad\.csv.*3.*id`, s.run("import", "t", bad).exits(1).stderr.String())
	s.run("import", "t", bad, "--with", "no_such_option").exits(1)
	s.run("import", "t", bad, "--with", "max_bad_rows=1", "--with", "replace_where").exits(2)
	s.run("import", "t", bad, "--with", "max_bad_rows=1", "--with", "replace_where=id < 0", "--with", "replace_where=id > 0").exits(2)
	require.Contains(t, s.run("import", "t", bad, "--with", "max_bad_rows=1").exits(0).stdout.String(), "skipped 1 bad row")

	s.run("import", "t").exits(2)
	require.Contains(t, s.run("undo", "abc").exits(2).stderr.String(), "not a job's id")
	require.Contains(t, s.run("import", "t", "a.csv", "b.csv").exits(2).stderr.String(), "quote its wildcards")
	require.NotContains(t, s.run("jobs", "999999", "--cancel").exits(1).stderr.String(), "may still be running")
	s.run("import", "t", bad, "--no-such-flag").exits(2)
	start(t, "status").exits(2)

	hold := s.Hook(holdClaimed)
	holder := s.run("import", "t", s.file(20, 29))
	hold.Reached()
	waiter := s.run("import", "t", s.file(30, 39), "--with", "replace_where=id >= 30", "--lock-wait", "1s").exits(75)
	require.Contains(t, waiter.stderr.String(), "waiting for job")
	hold.Release()
	holder.exits(0)
	require.Equal(t, 16, s.count())
}

func TestLateFilesAreWorthAnotherRun(t *testing.T) {
	s := newSession(t, shared.Get(t))
	night := func(code int, expected string) *command {
		return s.run("import", "t", s.URL(s.database+"/*.csv"), "--label", "night", "-w", "expect_files="+expected).exits(code)
	}
	require.Contains(t, night(75, "2").stderr.String(), "no file matches")
	s.file(1, 5)
	night(75, "2")
	s.file(6, 9)
	night(1, "1")

	hold := s.Hook(holdClaimed)
	arguments := []string{"import", "t", s.URL(s.database + "/*.csv"), "--label", "night", "--json"}
	first := s.run(arguments...)
	hold.Reached()
	second := s.run(arguments...)
	second.says("already has this label")
	hold.Release()
	require.Equal(t, 0, decode[sqlclient.Job](first.exits(0)).Attached)
	require.Equal(t, 1, decode[sqlclient.Job](second.exits(0)).Attached)

	s.file(10, 11)
	require.Contains(t, s.run("import", "t", s.URL(s.database+"/*.csv"), "-w", "skip_loaded").exits(0).stdout.String(), "left out 2 files")
	require.Equal(t, 11, s.count())
}

// A script's unset variable would otherwise let every run load again.
func TestAnEmptyLabelIsRefused(t *testing.T) {
	s := newSession(t, shared.Get(t))
	require.Contains(t, s.run("import", "t", s.file(1, 5), "--label", "").exits(1).stderr.String(), "a label has 1 to")
	require.Zero(t, s.count())
}

func TestImportTakesSessionSettingsAndAnyOption(t *testing.T) {
	s := newSession(t, shared.Get(t))
	s.run("sql", "CREATE TABLE scans (id INT AUTO_INCREMENT PRIMARY KEY, seen TIMESTAMP NULL, note TEXT)").exits(0)
	url := s.WriteFile(s.database+"/scans.txt", []byte("0\t2027-07-01 12:00:00\tit's = none\n"))
	s.run("import", "scans", url, "--time-zone", "Nowhere/Land", "-w", "dialect=mysql").exits(1)
	s.run("import", "scans", url, "--time-zone", "Europe/Oslo", "--keep-zero-id", "-w", "dialect=mysql", "-w", `escape=\`, "-w", "null=it's = none").exits(0)
	require.JSONEq(t, `[{"id": 0, "seen": "2027-07-01 10:00:00", "note": null}]`, s.run("sql", "SELECT * FROM scans", "--json").exits(0).stdout.String())
	require.JSONEq(t, `[{"a": "0xF100", "b": "b"}]`, s.run("sql", "SELECT x'f100' a, x'62' b", "--json").exits(0).stdout.String())
}

func TestImportTakesSeveralSources(t *testing.T) {
	s := newSession(t, shared.Get(t))
	s.run("sql", "CREATE TABLE scans (id INT PRIMARY KEY)").exits(0)
	first, second := s.WriteFile(s.database+"/1.csv", []byte("id\n1\n")), s.WriteFile(s.database+"/2.csv", []byte("id\n2\n"))
	require.Contains(t, s.run("import", "scans", first, second).exits(0).stdout.String(), "2 rows")
}

func TestImportTakesSetAndWhere(t *testing.T) {
	s := newSession(t, shared.Get(t))
	s.run("sql", "CREATE TABLE scans (id INT PRIMARY KEY, note TEXT)").exits(0)
	url := s.WriteFile(s.database+"/it's.csv", []byte("1,a\n2,TEST\n"))
	s.run("import", "scans", url, "--where", "").exits(2)
	done := s.run("import", "scans", url, "--columns", "id,@state", "-w", "header=false",
		"--set", "note = CONCAT(@state, '?') -- asks", "--set", "id = -id", "--where", "@state <> 'TEST'").exits(0)
	require.Contains(t, done.stdout.String(), "left out 1 row")
	require.JSONEq(t, `[{"id": -1, "note": "a?"}]`, s.run("sql", "SELECT * FROM scans", "--json").exits(0).stdout.String())
}

func TestCtrlCCancelsTheJob(t *testing.T) {
	s := newSession(t, shared.Get(t))
	hold := s.Hook(holdClaimed)
	running := s.run("import", "t", s.file(1, 100))
	hold.Reached()
	require.NoError(t, running.Process.Signal(os.Interrupt))
	require.Contains(t, running.exits(130).stderr.String(), "was cancelled, and changed nothing")
	hold.Release()
	require.Zero(t, s.count())
	s.run("import", "t", s.file(1, 100)).exits(0)
}

func TestCtrlCSparesAJobThatTheCommandHasAttachedTo(t *testing.T) {
	s := newSession(t, shared.Get(t))
	hold, url := s.Hook(holdClaimed), s.file(1, 100)
	first := s.run("import", "t", url, "--label", "night")
	hold.Reached()
	second := s.run("import", "t", url, "--label", "night")
	second.says("already has this label")
	require.NoError(t, second.Process.Signal(os.Interrupt))
	told := second.exits(130).stderr.String()
	hold.Release()
	first.exits(0)
	require.Equal(t, 100, s.count())
	require.Contains(t, told, "may still be running")
}

func TestAnImportsExitCodeIsItsJobsThoughItsResultCannotBeWritten(t *testing.T) {
	s := newSession(t, shared.Get(t))
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer full.Close()
	reader, unread, err := os.Pipe()
	require.NoError(t, err)
	defer unread.Close()
	require.NoError(t, reader.Close())

	exitCode := func(out *os.File, args ...string) int {
		cmd := exec.Command(testcluster.Binary(t), append(args, "--dir", s.Local.Dir(), "--database", s.database)...)
		cmd.Stdout, cmd.Env = out, []string{}
		_ = cmd.Run() // its state has the exit code
		return cmd.ProcessState.ExitCode()
	}
	for i, out := range []*os.File{full, unread} {
		assert.Zero(t, exitCode(out, "import", "t", s.file(2*i, 2*i), "--json"), out.Name())
		assert.Zero(t, exitCode(out, "import", "t", s.file(2*i+1, 2*i+1)), out.Name())
		assert.Equal(t, 75, exitCode(out, "import", "t", s.URL("missing/*.csv"), "--json"), out.Name())
	}
	require.Equal(t, 4, s.count())
}

func TestCtrlCSaysThatAnIndexBuildGoesOn(t *testing.T) {
	s := newSession(t, shared.Get(t))
	hold := s.Hook(holdClaimed)
	running := s.run("sql", "CREATE INDEX by_name ON t (name)")
	hold.Reached()
	require.NoError(t, running.Process.Signal(os.Interrupt))
	require.Contains(t, running.exits(130).stderr.String(), "index build goes on")
	require.Regexp(t, s.database+`\.t +running .* \d{4}-\d\d-\d\d \d\d:\d\d:\d\d `, s.run("jobs").exits(0).stdout.String())
	hold.Release()
	s.run("sql", "DROP TABLE t").exits(0) // waits for the build
}

func TestDetachFollowAndCancel(t *testing.T) {
	s := newSession(t, shared.Get(t))
	hold := s.Hook(holdClaimed)
	submit := func(first int) (uint64, string) {
		alone := "replace_where=id >= " + strconv.Itoa(first) // such a job needs the table to itself
		job := decode[sqlclient.Job](s.run("import", "t", s.file(first, first+9), "--with", alone, "--detach", "--json").exits(0))
		return job.ID, strconv.FormatUint(job.ID, 10)
	}
	holderID, holder := submit(1)
	hold.Reached()
	waiterID, waiter := submit(11)
	following := s.run("jobs", waiter, "--follow")
	following.says("waiting for job " + holder)

	fences := decode[health.Report](s.run("status", "--json", "--wait", "1m").exits(0)).Fences
	require.Len(t, fences, 1)
	require.Equal(t, []uint64{holderID, waiterID}, []uint64{fences[0].Holder, fences[0].Waiters[0].Job})

	s.run("jobs", holder, "--cancel").exits(0)
	hold.Release()
	following.exits(0)
	require.Contains(t, s.run("jobs", waiter, "--cancel").exits(1).stderr.String(), "too late")
	require.Equal(t, 10, s.count())
}

func TestImportReattachesWhenItsNodeDies(t *testing.T) {
	t.Parallel()
	s := newSession(t, testcluster.Start(t, testcluster.Options{Hooks: true}))
	hold := s.Hook(holdClaimed)
	running := s.run("import", "t", s.file(1, 1000), "--json")
	require.Equal(t, "node-1", hold.Reached(), "the client's node coordinates")
	s.Kill("node-1")
	hold.Release()
	job := decode[sqlclient.Job](running.exits(0))
	require.Equal(t, "succeeded", job.State)
	require.EqualValues(t, 1, job.Files)
	require.Equal(t, 1000, s.count())

	report := decode[health.Report](s.run("status", "--json").exits(75))
	require.True(t, report.Serving)
	require.Contains(t, report.Problems, "node-1 is down")
	s.Restart("node-1")
	require.Contains(t, s.run("status", "--wait", "1m").exits(0).stdout.String(), "It is safe to restart one member.")
}

func TestTheSQLCommandPrintsWarningsAndKeepsTheCounts(t *testing.T) {
	s := newSession(t, shared.Get(t))
	run := s.run("sql", "INSERT INTO t VALUES (1, 'a'), (2, 'b')", "SELECT 40 + ROW_COUNT()", "INSERT IGNORE INTO t VALUES (1, 'c')").exits(0)
	require.Contains(t, run.stdout.String(), "42")
	require.Contains(t, run.stderr.String(), "Warning: Duplicate entry")
	require.Contains(t, s.run("sql", "SELECT 1 / 0, FOUND_ROWS()").exits(0).stderr.String(), "Warning: Division by 0")
}
