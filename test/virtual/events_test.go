package virtual

import (
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/mutation"
)

// lines has a query's rows, with their values between bars.
func lines(t *testing.T, db *sql.DB, query string) (all []string) {
	t.Helper()
	rows, err := db.Query(query)
	require.NoError(t, err, query)
	defer rows.Close()
	columns, err := rows.Columns()
	require.NoError(t, err)
	for rows.Next() {
		values, targets := make([]string, len(columns)), make([]any, len(columns))
		for i := range targets {
			targets[i] = new(sql.NullString)
		}
		require.NoError(t, rows.Scan(targets...))
		for i, target := range targets {
			values[i] = target.(*sql.NullString).String
		}
		all = append(all, strings.Join(values, "|"))
	}
	require.NoError(t, rows.Err(), query)
	return all
}

func refused(t *testing.T, db *sql.DB, statement, want string) {
	t.Helper()
	_, err := db.Exec(statement)
	require.ErrorContains(t, err, want, statement)
}

// startTicks makes an event that adds a row at each run, and returns its node.
func startTicks(t *testing.T, c *Cluster, schedule, values string) *Member {
	db := c.Nodes[0].DB("")
	execute(t, db, "CREATE DATABASE d", "CREATE TABLE d.ticks (id INT AUTO_INCREMENT PRIMARY KEY, at DATETIME, slept INT)",
		"CREATE EVENT d.tick ON SCHEDULE "+schedule+" DO INSERT INTO ticks (at, slept) "+values)
	time.Sleep(time.Second)
	return ownerOf(t, c, db, "tick")
}

func ownerOf(t *testing.T, c *Cluster, db *sql.DB, event string) *Member {
	name := lines(t, db, "SELECT node FROM information_schema.events WHERE event_name = '"+event+"'")[0]
	for _, m := range c.Nodes {
		if m.Name == name {
			return m
		}
	}
	require.Fail(t, "the event has no owner")
	return nil
}

func otherThan(c *Cluster, m *Member) *Member {
	if m == c.Nodes[0] {
		return c.Nodes[1]
	}
	return c.Nodes[0]
}

const statesOfRuns = "SELECT state FROM information_schema.event_runs ORDER BY due_at"

func TestAnEventOutlastsItsNodeAndALostRunTakesNoEffect(t *testing.T) {
	for name, fault := range map[string]func(*Cluster, *Member){
		"isolated": (*Cluster).Isolate, "paused": (*Cluster).Pause, "killed": func(_ *Cluster, m *Member) { m.Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Config{}, func(t *testing.T, c *Cluster) {
				owner := startTicks(t, c, "EVERY 1 MINUTE", "VALUES (NOW(), SLEEP(10))")
				db := otherThan(c, owner).DB("d")
				require.Equal(t, []string{"running"}, lines(t, db, statesOfRuns))
				testhook.Set("before-task-stops") // so that only the fence is in its way
				fault(c, owner)
				time.Sleep(500 * time.Millisecond)
				require.Contains(t, lines(t, db, "SHOW EVENTS")[0], "its node "+owner.Name)
				time.Sleep(20 * time.Second)
				require.NotEqual(t, owner, ownerOf(t, c, db, "tick"))
				c.Heal() // the first statement goes on, if its process does
				time.Sleep(time.Minute)
				require.Equal(t, []string{"unknown", "succeeded"}, lines(t, db, statesOfRuns))
				require.Equal(t, 1, count(t, db, "SELECT COUNT(*) FROM ticks"))
				require.Equal(t, []string{""}, lines(t, db, "SELECT error FROM information_schema.events"))
			})
		})
	}
}

func TestAnEventNeverRunsBesideItself(t *testing.T) {
	t.Parallel()
	Test(t, Config{}, func(t *testing.T, c *Cluster) {
		startTicks(t, c, "EVERY 10 SECOND", "VALUES (NOW(), SLEEP(25))")
		time.Sleep(33 * time.Second)
		db := c.Nodes[1].DB("d")
		require.Equal(t, []string{"succeeded", "skipped", "skipped", "running"}, lines(t, db, statesOfRuns))
		execute(t, db, "ALTER EVENT tick DISABLE")
		require.Equal(t, []string{"succeeded", "skipped", "skipped", "failed"}, lines(t, db, statesOfRuns))
		time.Sleep(time.Minute)
		require.Equal(t, 1, count(t, db, "SELECT COUNT(*) FROM ticks"))

		execute(t, db, "ALTER EVENT tick ENABLE DO INSERT INTO ticks (slept) VALUES (7)")
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{"succeeded", "skipped", "skipped", "failed", "succeeded"}, lines(t, db, statesOfRuns))
		execute(t, db, "DROP DATABASE d", "CREATE DATABASE d")
		require.Empty(t, lines(t, c.Nodes[2].DB(""), "SHOW EVENTS"))
	})
}

func TestAnEventsRunLastsAsLongAsItsJobAndEndsIt(t *testing.T) {
	t.Parallel()
	Test(t, Config{}, func(t *testing.T, c *Cluster) {
		createTable(t, c)
		c.WriteFile("night.csv", nightFile(1, 5000))
		db := c.Nodes[0].DB("d")
		execute(t, db, "SET GLOBAL bulk_rate_limit = 5000", "CREATE EVENT night ON SCHEDULE EVERY 1 HOUR DO IMPORT INTO t FROM 'file://night.csv' WITH detached")
		time.Sleep(2 * time.Second)
		require.Equal(t, []string{"running"}, lines(t, db, statesOfRuns))
		owner := ownerOf(t, c, db, "night")
		owner.Kill()
		db = otherThan(c, owner).DB("d")
		execute(t, db, "PAUSE EVENT night", "SET GLOBAL bulk_rate_limit = DEFAULT")
		require.Len(t, lines(t, db, "SHOW IMPORT JOBS WHERE state = 'failed'"), 1)
		require.Equal(t, []string{"unknown"}, lines(t, db, statesOfRuns))
		time.Sleep(time.Minute)
		require.Zero(t, count(t, db, "SELECT COUNT(*) FROM t"))
	})
}

func TestAnEventHasItsCreatorsPresentPrivileges(t *testing.T) {
	t.Parallel()
	Test(t, Config{}, func(t *testing.T, c *Cluster) {
		createTable(t, c)
		root := c.Nodes[0].DB("d")
		execute(t, root, "CREATE USER ann IDENTIFIED BY 'pw', bob IDENTIFIED BY 'pw', eve IDENTIFIED BY 'pw'", "GRANT INSERT ON d.* TO ann",
			"GRANT EVENT ON d.* TO bob, eve", "GRANT PROCESS ON *.* TO eve")
		ann, bob, eve := c.Nodes[1].DBAs("ann", "pw", "d"), c.Nodes[1].DBAs("bob", "pw", "d"), c.Nodes[2].DBAs("eve", "pw", "d")
		const create = "CREATE EVENT e ON SCHEDULE EVERY 10 SECOND DO INSERT INTO t VALUES (4111, 'x')"
		refused(t, ann, create, "1044")
		execute(t, root, "GRANT EVENT ON d.* TO ann")
		execute(t, ann, create)
		const last = "SELECT state, error FROM information_schema.event_runs ORDER BY due_at DESC LIMIT 1"
		time.Sleep(15 * time.Second)
		require.Contains(t, lines(t, ann, last)[0], "failed|Duplicate entry '4111'")
		require.NotContains(t, fmt.Sprint(lines(t, eve, last), lines(t, eve, "SHOW EVENTS")), "4111")
		require.Contains(t, lines(t, eve, "SHOW EVENTS")[0], "error 1062")
		require.Empty(t, append(lines(t, bob, last), lines(t, bob, "SHOW EVENTS")...))
		for _, statement := range []string{"DROP EVENT e", "ALTER EVENT e DISABLE", "PAUSE EVENT e", strings.Replace(create, " ", " OR REPLACE ", 1)} {
			refused(t, eve, statement, "SUPER")
		}
		execute(t, root, "DELETE FROM t")
		for _, privilege := range []string{"INSERT", "EVENT"} {
			execute(t, root, "GRANT INSERT, EVENT ON d.* TO ann", "REVOKE "+privilege+" ON d.* FROM ann")
			time.Sleep(10 * time.Second)
			require.Contains(t, lines(t, ann, "SHOW EVENTS")[0], privilege+" privilege")
		}
		execute(t, root, "DROP USER ann", "CREATE USER ann", "GRANT ALL ON d.* TO ann")
		time.Sleep(10 * time.Second)
		require.Zero(t, count(t, root, "SELECT COUNT(*) FROM t"))
		execute(t, root, "ALTER EVENT e COMMENT 'mine'")
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{"succeeded|"}, lines(t, root, last))
	})
}

func TestTasksSpreadOverNodesAndComeBackFromABackupPaused(t *testing.T) {
	t.Parallel()
	Test(t, Config{}, func(t *testing.T, c *Cluster) {
		createTable(t, c)
		db := c.Nodes[0].DB("")
		for i := range 6 {
			execute(t, db, fmt.Sprintf("CREATE EVENT d.e%d ON SCHEDULE EVERY 1 MINUTE DO REPLACE INTO t VALUES (%[1]d, '%[1]d')", i))
		}
		time.Sleep(5 * time.Second)
		require.Equal(t, []string{"2", "2", "2"}, lines(t, db, "SELECT COUNT(*) FROM information_schema.events GROUP BY node"))
		execute(t, db, "BACKUP CLUSTER TO 'file://b'", "DROP DATABASE d", "RESTORE DATABASE d AS copy FROM 'file://b'")
		require.Empty(t, lines(t, db, "SHOW EVENTS"))
		execute(t, db, "RESTORE CLUSTER FROM 'file://b'", "TRUNCATE d.t", "ALTER EVENT d.e3 ENABLE")
		time.Sleep(3 * time.Minute)
		require.Equal(t, 5, count(t, db, "SELECT COUNT(*) FROM information_schema.events WHERE status = 'DISABLED'"))
		require.Equal(t, []string{"3"}, lines(t, db, "SELECT id FROM d.t"))
	})
}

func TestANewScheduleLeavesAnEventsStatementItsZone(t *testing.T) {
	t.Parallel()
	Test(t, Config{Nodes: 1}, func(t *testing.T, c *Cluster) {
		execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d", "CREATE TABLE d.zones (zone TEXT)")
		db := c.Nodes[0].DB("d")
		db.SetMaxOpenConns(1)
		const body = " DO INSERT INTO zones VALUES (@@time_zone)"
		execute(t, db, "SET time_zone = '-08:00'", "CREATE EVENT e ON SCHEDULE EVERY 1 DAY STARTS '2230-01-01'"+body,
			"SET time_zone = '+01:00'", "ALTER EVENT e ON SCHEDULE EVERY 1 DAY STARTS NOW() + INTERVAL 2 SECOND", "SELECT SLEEP(5)",
			"ALTER EVENT e ON SCHEDULE EVERY 1 DAY STARTS NOW() + INTERVAL 2 SECOND"+body, "SELECT SLEEP(5)")
		require.ElementsMatch(t, []string{"-08:00", "+01:00"}, lines(t, db, "SELECT zone FROM zones"))
	})
}

// The answers are MySQL 8.4's.
func TestEventsHaveMySQLsSyntax(t *testing.T) {
	t.Parallel()
	Test(t, Config{Nodes: 1}, func(t *testing.T, c *Cluster) {
		createTable(t, c)
		db := c.Nodes[0].DB("d")
		db.SetMaxOpenConns(1)
		execute(t, db, "SET GLOBAL event_scheduler = ON", "SET time_zone = '+02:00'", "CREATE EVENT a ON SCHEDULE EVERY 5 MINUTE DO SELECT 1")
		require.Equal(t, []string{"ON"}, lines(t, db, "SELECT @@event_scheduler"))
		for given, shown := range map[string]string{
			"every '1:30' hour_minute starts '2230-01-01 03:00' ends '2231-01-01' + interval 1 day on completion preserve disable comment 'its' do  delete from t /* x */ where id = 1 ;": "" +
				"EVERY '1:30' HOUR_MINUTE STARTS '2230-01-01 03:00:00' ENDS '2231-01-02 00:00:00' ON COMPLETION PRESERVE DISABLE COMMENT 'its' DO delete from t /* x */ where id = 1",
			"at '2230-01-01' + interval 1 day do select ';'":                      "AT '2230-01-02 00:00:00' ON COMPLETION NOT PRESERVE ENABLE DO select ';'",
			"at '1999-01-01' on completion preserve do select 1":                  "AT '1999-01-01 00:00:00' ON COMPLETION PRESERVE DISABLE DO select 1",
			"every 1.6 week starts '2230-01-02' do select * from nope":            "EVERY 2 WEEK STARTS '2230-01-02 00:00:00' ON COMPLETION NOT PRESERVE ENABLE DO select * from nope",
			"every '1-2' year_month starts '2230-01-02 00:00:00.7' do select 1":   "EVERY '1-2' YEAR_MONTH STARTS '2230-01-02 00:00:00' ON COMPLETION NOT PRESERVE ENABLE DO select 1",
			"every 90 minute_second starts '2230-01-02' do backup cluster to 'x'": "EVERY '1:30' MINUTE_SECOND STARTS '2230-01-02 00:00:00' ON COMPLETION NOT PRESERVE ENABLE DO backup cluster to 'x'",
		} {
			want := "CREATE DEFINER=`root`@`%` EVENT `b` ON SCHEDULE " + shown
			for _, create := range []string{"create event b on schedule " + given, want} {
				execute(t, db, create)
				require.Equal(t, want, strings.Split(lines(t, db, "SHOW CREATE EVENT b")[0], "|")[3])
				execute(t, db, "DROP EVENT B")
			}
		}
		const create = "CREATE EVENT e ON SCHEDULE "
		for statement, code := range map[string]int{
			"CREATE EVENT A ON SCHEDULE EVERY 1 DAY DO SELECT 1": 1537, "CREATE EVENT no.e ON SCHEDULE EVERY 1 DAY DO SELECT 1": 1049,
			create + "EVERY 0 DAY DO SELECT 1": 1542, create + "EVERY -1 DAY DO SELECT 1": 1542, create + "EVERY 1000000001 SECOND DO SELECT 1": 1542,
			create + "EVERY NULL DAY DO SELECT 1": 1525, create + "EVERY 1 DAY STARTS 'x' DO SELECT 1": 1525, create + "AT NULL DO SELECT 1": 1525,
			create + "EVERY 1 MICROSECOND DO SELECT 1": 1235, create + "EVERY 1 DAY STARTS '2230-01-02' ENDS '2230-01-02' DO SELECT 1": 1543,
			create + "EVERY 1 DAY DO " + create + "EVERY 1 DAY DO SELECT 1": 1576, create + "EVERY 1 DAY DO USE d": 1314,
			create + "EVERY 1 DAY DO LOAD DATA LOCAL INFILE 'x' INTO TABLE t": 1314, create + "EVERY 1 DAY DO selec": 1064,
			create + "EVERY 1 DAY DO BACKUP d": 1064, create + "EVERY 1 DAY DO": 1064, create + "EVERY DAY DO SELECT 1": 1064,
			create + "AT '0001-01-01' DO SELECT 1": 1525, "ALTER EVENT a": 1064, "ALTER EVENT zz ENABLE": 1539, "ALTER EVENT a RENAME TO a": 1551, "DROP EVENT zz": 1539,
			"ALTER EVENT a ON SCHEDULE AT '1999-01-01'": 1589, create + "EVERY 1 DAY DO ALTER EVENT a DO SELECT 1": 1576,
		} {
			refused(t, db, statement, fmt.Sprint("Error ", code))
		}
		for statement, code := range map[string]string{
			"CREATE EVENT IF NOT EXISTS a ON SCHEDULE EVERY 1 DAY DO SELECT 1": "1537", "DROP EVENT IF EXISTS zz": "1305", create + "AT '1999-01-01' DO SELECT 1": "1588",
		} {
			execute(t, db, statement)
			require.Contains(t, lines(t, db, "SHOW WARNINGS")[0], "Note|"+code, statement)
		}
		execute(t, db, "ALTER EVENT a ON SCHEDULE EVERY 1 HOUR RENAME TO hourly",
			"CREATE EVENT once ON SCHEDULE AT NOW() DO INSERT INTO t VALUES (1, CURRENT_USER())",
			"CREATE EVENT kept ON SCHEDULE EVERY 1 SECOND ENDS NOW() + INTERVAL 2 SECOND ON COMPLETION PRESERVE DO SELECT 1",
			"CREATE EVENT rare ON SCHEDULE EVERY 900000000 MONTH STARTS '1999-01-01' DO SELECT 1",
			"CREATE EVENT own ON SCHEDULE EVERY 1 SECOND DO ALTER EVENT own DISABLE")
		time.Sleep(5 * time.Second)
		require.Equal(t, []string{"1|root@%"}, lines(t, db, "SELECT * FROM t"))
		require.Equal(t, []string{"hourly|ENABLED|+02:00", "kept|DISABLED|+02:00", "own|DISABLED|+02:00"},
			lines(t, db, "SELECT event_name, status, time_zone FROM information_schema.EVENTS WHERE event_schema = 'D'"))
		require.Equal(t, []string{"kept|3", "once|1", "own|1"},
			lines(t, db, "SELECT event_name, SUM(state = 'succeeded') FROM information_schema.event_runs WHERE event_name <> 'hourly' GROUP BY 1 ORDER BY 1"))
		require.Empty(t, lines(t, db, "SHOW EVENTS WHERE error IS NOT NULL OR lag_seconds > 0"))
		execute(t, db, "CREATE EVENT missed ON SCHEDULE AT NOW() + INTERVAL 1 SECOND DISABLE DO SELECT 1", "SELECT SLEEP(3)", "RESUME EVENT missed", "SELECT SLEEP(1)")
		require.Equal(t, []string{"skipped"}, lines(t, db, "SELECT state FROM information_schema.event_runs WHERE event_name = 'missed'"))
		require.Len(t, lines(t, db, "SHOW EVENTS FROM d LIKE 'h%'"), 1)
		require.Len(t, lines(t, db, "SHOW EVENTS WHERE Status = 'DISABLED'"), 2)
	})
}

func TestAnEventLeavesANodeThatReachesOnlyTheMeta(t *testing.T) {
	t.Parallel()
	Test(t, Config{}, func(t *testing.T, c *Cluster) {
		owner := startTicks(t, c, "EVERY 1 MINUTE", "VALUES (NOW(), 0)")
		for _, other := range c.Nodes {
			if other != owner {
				c.Cut(owner, other)
				c.Cut(other, owner)
			}
		}
		time.Sleep(5*time.Minute + 10*time.Second)
		db := otherThan(c, owner).DB("d")
		require.NotEqual(t, owner, ownerOf(t, c, db, "tick"))
		require.Equal(t, "succeeded", lines(t, db, statesOfRuns)[5])
	})
}

func TestAnEventSkipsWhatAnOutageHasMadeLate(t *testing.T) {
	t.Parallel()
	Test(t, Config{}, func(t *testing.T, c *Cluster) {
		startTicks(t, c, "EVERY 5 MINUTE", "VALUES (NOW(), 0)")
		c.Meta.Kill()
		time.Sleep(8 * time.Minute)
		c.Heal()
		time.Sleep(2*time.Minute + 10*time.Second)
		db := c.Nodes[0].DB("d")
		require.Equal(t, []string{"succeeded", "skipped", "succeeded"}, lines(t, db, statesOfRuns))
		require.Equal(t, 2, count(t, db, "SELECT COUNT(*) FROM ticks"))
	})
}

func TestAStandingTaskNeedsEachOfItsGuards(t *testing.T) {
	t.Parallel()
	if mutation.Rerun(t) {
		return
	}
	for guard, test := range map[string]string{
		"task-commits-without-its-lock":  "TestAnEventOutlastsItsNodeAndALostRunTakesNoEffect/paused",
		"task-leaves-its-jobs":           "TestAnEventsRunLastsAsLongAsItsJobAndEndsIt",
		"task-is-restored-running":       "TestTasksSpreadOverNodesAndComeBackFromABackupPaused",
		"event-needs-no-privilege":       "TestAnEventHasItsCreatorsPresentPrivileges",
		"event-drops-backups-unfenced":   "TestALostRunDropsNoBackupLate/before-catalog-write",
		"event-leaves-a-drop-unfinished": "TestALostRunDropsNoBackupLate/after-deciding-a-drop",
		"event-controls-a-job-late":      "TestALostRunControlsNoJobNodeOrPipeline/cancel",
		"event-drains-late":              "TestALostRunControlsNoJobNodeOrPipeline/drain",
		"event-retries-late":             "TestALostRunControlsNoJobNodeOrPipeline/retry",
		"event-runs-what-it-overran":     "TestAnEventNeverRunsBesideItself",
	} {
		t.Run(guard, func(t *testing.T) {
			t.Parallel()
			hooks := t.TempDir()
			require.NoError(t, os.WriteFile(filepath.Join(hooks, guard), nil, 0o600))
			without := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+test+"$")
			without.Env = append(os.Environ(), "BULKHEAD_HOOKS="+hooks, "TMPDIR="+t.TempDir())
			out, _ := without.CombinedOutput()
			require.Contains(t, string(out), "Error Trace:", "%s passes without the guard", test)
		})
	}
}
