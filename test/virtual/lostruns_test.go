package virtual

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

// loseRun makes an event, and holds its first run at a hook until another node has taken over. It returns a client of that one.
// The hook holds nobody else. The lost run goes on, and hears nothing of its end, once goOn is called.
func loseRun(t *testing.T, c *Cluster, hook, body string) (db *sql.DB, goOn func()) {
	db = c.Nodes[0].DB("d")
	execute(t, db, "CREATE EVENT e ON SCHEDULE EVERY 1 HOUR STARTS NOW() + INTERVAL 2 SECOND DO "+body)
	time.Sleep(time.Second)
	owner := ownerOf(t, c, db, "e")
	testhook.Set("before-task-stops")
	release := testhook.Set(hook)
	time.Sleep(2 * time.Second)
	db = otherThan(c, owner).DB("d")
	require.Equal(t, []string{"running"}, lines(t, db, statesOfRuns))
	c.Pause(owner)
	time.Sleep(20 * time.Second)
	require.NotEqual(t, owner, ownerOf(t, c, db, "e"))
	require.Equal(t, []string{"unknown"}, lines(t, db, statesOfRuns))
	return db, func() {
		release()
		time.Sleep(time.Second)
		c.Heal()
		time.Sleep(20 * time.Second)
	}
}

func TestALostRunControlsNoJobNodeOrPipeline(t *testing.T) {
	const jobs, files = "SHOW IMPORT JOBS WHERE state = 'cancelled'", "SELECT state, seen_at FROM information_schema.pipeline_files"
	for name, test := range map[string]struct{ hook, body, query string }{
		"cancel": {"before-catalog-write", "CANCEL IMPORT JOB ?", jobs},
		"drain":  {"before-catalog-write", "DRAIN NODE 'node-4'", "SHOW CLUSTER STATUS"},
		"retry":  {"before-prewrite", "RETRY PIPELINE p", files},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Config{Nodes: 4}, func(t *testing.T, c *Cluster) {
				createTable(t, c)
				c.WriteFile("in/bad.csv", "nonsense\n1\n")
				c.WriteFile("night.csv", nightFile(1, 10))
				db := c.Nodes[0].DB("d")
				execute(t, db, "CREATE PIPELINE p AS IMPORT INTO t FROM 's3://files/in/*.csv'")
				time.Sleep(3 * time.Second)
				testhook.Set("before-publish")
				execute(t, db, "PAUSE PIPELINE p")
				job, _, _ := strings.Cut(lines(t, db, "IMPORT INTO t FROM 's3://files/night.csv' WITH detached")[0], "|")
				body := strings.Replace(test.body, "?", job, 1)
				effect := func() string {
					seen := fmt.Sprint(lines(t, db, test.query))
					if name == "drain" {
						return fmt.Sprint(strings.Contains(seen, `"state":"drain`))
					}
					return seen
				}
				before := effect()
				db, goOn := loseRun(t, c, test.hook, body)
				goOn()
				require.Equal(t, before, effect())
				execute(t, db, body)
				require.NotEqual(t, before, effect())
			})
		})
	}
}

// Each takes three backups, of which the event would drop two.
func TestALostRunDropsNoBackupLate(t *testing.T) {
	for hook, left := range map[string]int{"before-catalog-write": 3, "after-deciding-a-drop": 1} {
		t.Run(hook, func(t *testing.T) {
			t.Parallel()
			Test(t, Config{}, func(t *testing.T, c *Cluster) {
				createTable(t, c)
				const backup, list = "BACKUP DATABASE d TO 's3://files/b' WITH full", "SHOW BACKUPS IN 's3://files/b'"
				execute(t, c.Nodes[0].DB("d"), backup, backup, backup)
				db, goOn := loseRun(t, c, hook, "DROP BACKUPS IN 's3://files/b' BEFORE NOW()")
				require.Len(t, lines(t, db, list), left)
				goOn()
				require.Len(t, lines(t, db, list), left)
			})
		})
	}
}

func TestAnEventTakesNoPasswordAndNothingThatCannotBeFenced(t *testing.T) {
	t.Parallel()
	Test(t, Config{Nodes: 1}, func(t *testing.T, c *Cluster) {
		createTable(t, c)
		db := c.Nodes[0].DB("d")
		const create = "CREATE OR REPLACE EVENT e ON SCHEDULE EVERY 1 DAY DISABLE DO "
		execute(t, db, create+"CREATE USER 'identified'", create+"SELECT identified FROM t")
		for _, body := range []string{
			"CREATE USER ann IDENTIFIED BY 'sesame'", "alter user ann identified with mysql_native_password by 'sesame'",
			"CREATE USER bob, ann IDENTIFIED BY 'sesame'", "PREPARE s FROM 'ALTER USER ann IDENTIFIED BY ''sesame'' '",
			"ACCEPT LOSS", "FINISH UPGRADE", "GIVE UP META 'meta-1'", "KILL 1", "/* c */ KILL QUERY 1",
		} {
			refused(t, db, create+body, "is not allowed in an event")
			refused(t, db, "ALTER EVENT e DO "+body, "is not allowed in an event")
		}
		refused(t, db, create+"ALTER EVENT e DO ALTER USER ann IDENTIFIED BY 'sesame'", "1576")
		refused(t, db, create+"SET PASSWORD FOR ann = 'sesame'", "Error")
		refused(t, db, create+"CREATE USER ann /*!50000 IDENTIFIED BY 'sesame' */ REQUIRE SSL", "Error")
		refused(t, db, create+"SET PASSWORD = 'sesame'", "Error")
		require.NotContains(t, fmt.Sprint(lines(t, db, "SHOW CREATE EVENT e")), "sesame")
	})
}
