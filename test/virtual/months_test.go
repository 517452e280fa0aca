package virtual

import (
	"flag"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"bulkhead/internal/base/testhook"
)

// The virtual clock takes minutes for a day, so a long run shortens the five minutes and keeps the counts.
var (
	backupWeeks = flag.Int("backup-weeks", 0, "how many weeks of 2,016 backups to take, in place of five short chains")
	backupEvery = flag.Duration("backup-every", 2*time.Second, "what stands for five minutes")
	// The members are down for most of each day, which then takes no time.
	backupDays   = flag.Int("backup-days", 40, "how many days of the calendar to go through")
	backupUptime = flag.Duration("backup-uptime", 5*time.Second, "how long the members are up on each")
)

// bytesBelow counts the files whose paths have a part.
func bytesBelow(folder, part string) (total int64) {
	_ = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error { // files come and go meanwhile
		if err == nil && strings.Contains(path, part) {
			if info, err := entry.Info(); err == nil && !entry.IsDir() {
				total += info.Size()
			}
		}
		return nil
	})
	return total
}

func TestScheduledBackupsAndExpiryNeedNoHelp(t *testing.T) {
	t.Parallel()
	weeks, perWeek := 5, 10
	if *backupWeeks > 0 {
		weeks, perWeek = *backupWeeks, 7*24*12
	}
	week := time.Duration(perWeek) * *backupEvery
	Test(t, Config{Nodes: 1, Shards: 2, Limit: time.Duration(weeks+20) * week}, func(t *testing.T, c *Cluster) {
		if *backupWeeks == 0 {
			testhook.Set("short-chains")
		}
		db := c.Nodes[0].DB("")
		db.SetMaxIdleConns(0) // a long run's would time out
		seconds := func(d time.Duration) string { return fmt.Sprint(max(int(d.Seconds()), 1), " SECOND") }
		execute(t, db, "CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, at DATETIME)",
			fmt.Sprint("SET GLOBAL version_retention_seconds = ", max(int(week.Seconds())/7, 60)),
			"CREATE EVENT d.work ON SCHEDULE EVERY "+seconds(*backupEvery)+" DO INSERT INTO t (at) VALUES (NOW())",
			"CREATE EVENT d.expire ON SCHEDULE EVERY "+seconds(week/7)+" DO DELETE FROM t WHERE at < NOW() - INTERVAL "+seconds(week),
			"CREATE EVENT d.protect ON SCHEDULE EVERY "+seconds(*backupEvery)+" DO BACKUP DATABASE d TO 'file://b'",
			"CREATE EVENT d.prune ON SCHEDULE EVERY "+seconds(week/7)+" DO DROP BACKUPS IN 'file://b' BEFORE NOW() - INTERVAL "+seconds(2*week))
		for n := 1; n <= weeks; n++ {
			for range 7 { // the events remember only half a week
				time.Sleep(week / 7)
				require.Empty(t, lines(t, db, "SELECT * FROM information_schema.event_runs WHERE state NOT IN ('succeeded', 'running')"))
			}
			backups := lines(t, db, "SHOW BACKUPS IN 'file://b'")
			fulls := len(slices.DeleteFunc(slices.Clone(backups), func(b string) bool { return !strings.Contains(b, "full") }))
			require.InDelta(t, min(n, 3)*perWeek, len(backups), 1.2*float64(perWeek))
			require.InDelta(t, min(n, 3), fulls, 1)

			var used unix.Rusage
			require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &used))
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			t.Logf("week %d: %d backups in %d kB, the catalog %d kB, the heap %d MB, %d goroutines, %d s of processor time", n, len(backups),
				bytesBelow(filepath.Join(c.Files, "b"), "")>>10, bytesBelow(c.Meta.folder(), "snap/db")>>10,
				memory.HeapAlloc>>20, runtime.NumGoroutine(), used.Utime.Sec+used.Stime.Sec)
		}
		execute(t, db, "PAUSE EVENT d.work", "PAUSE EVENT d.expire")
		time.Sleep(2 * *backupEvery)
		execute(t, db, "PAUSE EVENT d.protect", "RESTORE DATABASE d AS back FROM 'file://b'")
		require.InDelta(t, perWeek, count(t, db, "SELECT COUNT(*) FROM d.t"), float64(perWeek)/7+2)
		require.Equal(t, lines(t, db, "SELECT * FROM d.t ORDER BY id"), lines(t, db, "SELECT * FROM back.t ORDER BY id"))
	})
}

func TestTheManualsEventsGoThroughTheCalendar(t *testing.T) {
	t.Parallel()
	const day, retention, backupsKept, chain = 24 * time.Hour, 90, 30, 7
	Test(t, Config{Nodes: 1, Shards: 2, Limit: time.Duration(*backupDays+1) * day}, func(t *testing.T, c *Cluster) {
		db := c.Nodes[0].DB("")
		db.SetMaxIdleConns(0)
		first := Epoch.Add(3 * time.Hour)
		starts := " STARTS '" + first.Format(time.DateTime) + "' DO "
		execute(t, db, "CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, at DATETIME)",
			"INSERT INTO d.t (at) WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100) SELECT NOW() - INTERVAL i DAY FROM n",
			"CREATE EVENT d.work ON SCHEDULE EVERY 5 MINUTE"+starts+"INSERT INTO t (at) VALUES (NOW())",
			"CREATE EVENT d.expire ON SCHEDULE EVERY 1 DAY"+starts+"DELETE FROM t WHERE at < CURDATE() - INTERVAL 90 DAY",
			"CREATE EVENT d.protect ON SCHEDULE EVERY 5 MINUTE"+starts+"BACKUP DATABASE d TO 's3://files/b'",
			"CREATE EVENT d.prune ON SCHEDULE EVERY 1 DAY"+starts+"DROP BACKUPS IN 's3://files/b' BEFORE NOW() - INTERVAL 30 DAY")
		for n := range *backupDays {
			c.Nodes[0].Stop()
			c.Meta.Stop()
			today := first.Add(time.Duration(n) * day)
			time.Sleep(time.Until(today))
			c.Heal()
			c.AwaitServing()
			time.Sleep(*backupUptime)
			require.Equal(t, []string{"succeeded|4"}, lines(t, db,
				"SELECT state, COUNT(DISTINCT event_name) FROM information_schema.event_runs WHERE due_at >= '"+today.Format(time.DateTime)+"' GROUP BY 1"))
			require.Equal(t, retention+1, count(t, db, "SELECT COUNT(DISTINCT DATE(at)) FROM d.t"))
			backups := lines(t, db, "SHOW BACKUPS IN 's3://files/b'")
			oldest, err := time.Parse(time.DateTime, strings.Split(backups[0], "|")[1])
			require.NoError(t, err)
			age := int(today.Sub(oldest).Round(day) / day)
			require.GreaterOrEqual(t, age, min(n, backupsKept-1))
			require.LessOrEqual(t, age, backupsKept+chain+1)
			require.InDelta(t, age/chain+1, strings.Count(fmt.Sprint(backups), "full"), 1)
			if n%10 == 9 {
				t.Logf("day %d: %d backups of %d days in %d kB, the catalog %d kB", n+1, len(backups), age,
					bytesBelow(filepath.Join(c.Files, "b"), "")>>10, bytesBelow(c.Meta.folder(), "snap/db")>>10)
			}
		}
		execute(t, db, "PAUSE EVENT d.work", "ALTER EVENT d.protect ON SCHEDULE EVERY 1 DAY", "SELECT SLEEP(3)", "RESTORE DATABASE d AS back FROM 's3://files/b'")
		require.Equal(t, lines(t, db, "SELECT * FROM d.t ORDER BY id"), lines(t, db, "SELECT * FROM back.t ORDER BY id"))
	})
}
