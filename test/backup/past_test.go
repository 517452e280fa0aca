package backup_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func (c client) now() string { return c.lines("SELECT NOW(6)")[0] }

func asOf(table, time string) string { return table + " AS OF TIMESTAMP '" + time + "'" }

// Each time is taken right between two statements, with no pause.
func TestAModelsPastCanBeReadAfterEveryMemberHasRestarted(t *testing.T) {
	t.Parallel()
	c := connect(t, testcluster.Start(t, testcluster.Options{Shards: 4}))
	m := newModel(c, rand.New(rand.NewPCG(*seed, 393)))
	past := map[string]modelDatabase{}
	for range 8 * *rounds {
		m.step()
		past[m.now()] = m.tables.clone()
	}
	m.step()
	check := func(c client) {
		for then, tables := range past {
			for name, want := range tables {
				require.Equal(t, want.lines(), c.rowsOf(asOf(name, then)))
				require.Equal(t, []string{fmt.Sprint(len(want.rows))}, c.lines("SELECT COUNT(*) FROM "+asOf(name, then)))
				for _, index := range want.indexes {
					require.Equal(t, want.lines(), c.rowsOf(asOf(name, then)+" FORCE INDEX ("+index+") WHERE id > 0"))
				}
			}
		}
	}
	check(c.in(2, c.database))

	all := []string{"meta-1", "node-1", "node-2", "node-3"}
	c.do("CREATE TABLE last (id INT PRIMARY KEY)", "INSERT INTO last VALUES (1)", "INSERT INTO last VALUES (2)")
	lastMoment := c.now()
	c.Kill(all...)
	c.Restart(all...)
	c = c.in(3, c.database)
	// The meta may not have saved the times of its last second. It then names others, and never gives other rows.
	rows, err := testcluster.Query(t.Context(), c.db, "SELECT * FROM "+asOf("last", lastMoment))
	if err != nil {
		nearest := regexp.MustCompile(`can be read are '(.*)' and '(.*)'`).FindStringSubmatch(err.Error())
		require.NotNil(t, nearest, err)
		rows = c.do("SELECT * FROM " + asOf("last", nearest[2]))
		for then := range past {
			if then > nearest[1] {
				delete(past, then)
			}
		}
	}
	require.ElementsMatch(t, []string{"1", "2"}, rows.Lines("", ""))
	check(c)
}

func TestThePastMendsThePresent(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.db.SetMaxOpenConns(1)
	beforeTable := c.now()
	c.do("CREATE TABLE t "+parcels, "IMPORT INTO t FROM '"+c.WriteFile(c.database+".csv", night(1, 100))+"'", "SET @then = NOW(6)")
	want, then := c.rowsOf("t"), c.now()
	old := asOf("t", then)
	c.do("UPDATE t SET kg = 0", "DELETE FROM t WHERE id > 50")
	for _, reference := range []string{"t AS OF TIMESTAMP @then", "t AS OF TIMESTAMP(@then) x", "t AS OF TIMESTAMP @then + INTERVAL 1 MICROSECOND"} {
		require.Equal(t, want, c.rowsOf(reference))
	}
	require.Len(t, c.rowsOf("t AS OF TIMESTAMP NOW(6)"), 50)
	prepared, err := c.db.Prepare("SELECT SUM(kg) FROM t AS OF TIMESTAMP ? WHERE id < ?")
	require.NoError(t, err)
	defer prepared.Close()
	for time, sum := range map[string]string{then: "4.00", c.now(): "0.00"} {
		var got string
		require.NoError(t, prepared.QueryRow(time, 3).Scan(&got))
		require.Equal(t, sum, got)
	}
	c.do("SET time_zone = '+05:30'")
	require.Equal(t, want, c.rowsOf(old+" + INTERVAL 330 MINUTE"))
	c.refuses("SELECT * FROM "+old, "the earliest time is")
	c.do("SET time_zone = DEFAULT")

	for statement, message := range map[string]string{
		"SELECT * FROM " + asOf("t", beforeTable):                           "1146",
		"SELECT * FROM " + asOf("t", "2999-01-01"):                          "future",
		"SELECT * FROM " + asOf("t", "2027-13-01"):                          "a date and a time",
		"SELECT * FROM " + asOf("t", `{"Lock": true}`):                      "a date and a time",
		"SELECT * FROM " + asOf("information_schema.tables", then):          "AS OF",
		"WITH w AS (SELECT * FROM t) SELECT * FROM " + asOf("w", then):      "AS OF",
		"SELECT * FROM t FOR SYSTEM_TIME ALL":                               "1235",
		"SELECT * FROM " + old + " FOR UPDATE":                              "locking read",
		"DELETE FROM " + old:                                                "1235",
		"DELETE o FROM " + old + " o":                                       "not updatable",
		"UPDATE " + old + " SET kg = 1":                                     "not updatable",
		"UPDATE t JOIN " + old + " o ON o.id = t.id SET o.kg = 1":           "not updatable",
		"UPDATE t JOIN " + old + " o ON o.id = t.id SET t.kg = 1, o.kg = 2": "not updatable",
	} {
		c.refuses(statement, message)
	}
	c.do("CREATE USER $db IDENTIFIED BY 'secret'", "GRANT INSERT ON $db.* TO $db")
	c.as(c.database, "secret").refuses("SELECT * FROM "+old, "denied")

	c.do("BEGIN", "UPDATE t JOIN "+old+" o ON o.id = t.id SET t.kg = o.kg",
		"INSERT INTO t SELECT * FROM "+old+" o WHERE o.id NOT IN (SELECT id FROM t)")
	require.Equal(t, want, c.rowsOf(old), "it has none of the transaction's writes")
	c.do("COMMIT")
	require.Equal(t, want, c.rowsOf("t"))
}

func TestATimeThatIsNoLongerKeptNamesTheEarliest(t *testing.T) {
	t.Parallel()
	c := connect(t, testcluster.Start(t, testcluster.Options{Shards: 3}))
	c.do("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
	then := c.now()
	c.do("UPDATE t SET id = 2", "SET GLOBAL version_retention_seconds = 1")
	refusal := func() error {
		rows, err := testcluster.Query(t.Context(), c.db, "SELECT * FROM "+asOf("t", then))
		require.True(t, err != nil || slices.Equal(rows.Lines("", ""), []string{"1"}))
		return err
	}
	for deadline := time.Now().Add(patience); refusal() == nil; time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline))
	}
	c.do("SET GLOBAL version_retention_seconds = DEFAULT")
	// The meta may raise the safe point once more before it sees that.
	require.Eventually(t, func() bool {
		_, err := c.db.Exec("SELECT * FROM " + asOf("t", then))
		_, earliest, _ := strings.Cut(err.Error(), "the earliest time is ")
		_, err = c.db.Exec("SELECT * FROM t AS OF TIMESTAMP " + earliest)
		return err == nil
	}, patience, 50*time.Millisecond)
}

func TestThePastGoesFirstWhenADiskIsShort(t *testing.T) {
	c := withHooks(t)
	c.do("CREATE TABLE t (n INT)", "INSERT INTO t WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 200) SELECT n FROM s", "DROP TABLE t")
	c.Hook("disk-full", "node-2")
	require.Eventually(t, func() bool {
		return strings.Contains(strings.Join(c.lines("SHOW CLUSTER STATUS"), " "), "the oldest past has been given up")
	}, patience, 50*time.Millisecond)
}

func TestATimeWithAnOffsetIsTheSameInEveryZone(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.db.SetMaxOpenConns(1) // for the session's time zone
	c.do("CREATE TABLE t (n INT)", "INSERT INTO t VALUES (1)")
	time.Sleep(50 * time.Millisecond) // a commit may count as 10 ms later than it was
	then := time.Now()
	time.Sleep(50 * time.Millisecond)
	c.do("UPDATE t SET n = 2", "SET time_zone = '+02:00'")
	for _, zone := range []*time.Location{time.UTC, time.FixedZone("", 2*3600), time.FixedZone("", -5*3600)} {
		text := then.In(zone).Format("2006-01-02T15:04:05.000000Z07:00")
		require.Equal(t, []string{"1"}, c.rowsOf(asOf("t", text)))
		require.Equal(t, []string{"1"}, c.rowsOf(asOf("t", strings.Replace(text, "T", " ", 1))))
	}
}

func TestAGrantOnANameOpensNoEarlierTableOfThatName(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.do("CREATE TABLE t (n INT)", "INSERT INTO t VALUES (1)", "CREATE USER $db IDENTIFIED BY 'secret'", "GRANT SELECT, DROP ON $db.t TO $db")
	time.Sleep(50 * time.Millisecond) // a commit may count as 10 ms later than it was
	clerk, read := c.as(c.database, "secret"), "SELECT * FROM "+asOf("t", c.now())
	c.do("ALTER TABLE t FORCE")
	clerk.do(read)
	c.do("RENAME TABLE t TO wages", "CREATE TABLE t (n INT)")
	clerk.refuses(read, "SELECT privilege")
	c.do("GRANT SELECT ON $db.wages TO $db")
	clerk.do(read)
	c.do("DROP TABLE wages")
	clerk.refuses(read, "DROP privilege")
	c.do("GRANT DROP ON $db.* TO $db")
	require.Equal(t, []string{"1"}, clerk.lines(read))
}

func TestThePastAtAJobsEndHasThatJobAndNoLaterOne(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.do("CREATE TABLE t " + parcels)
	var jobs []map[string]string
	for i := range 5 {
		url := c.WriteFile(fmt.Sprint(c.database, i, ".csv"), night(10*i, 10*i+10))
		load := fmt.Sprintf("IMPORT INTO t FROM '%s' WITH label = 'night %d'", url, i)
		jobs = append(jobs, c.row(load))
		require.Equal(t, jobs[i]["finished"], c.row(load)["finished"])
	}
	for i, job := range jobs {
		require.Equal(t, []string{fmt.Sprint(10*i + 10)}, c.lines("SELECT COUNT(*) FROM "+asOf("t", job["finished"])))
		require.Equal(t, job["finished"], c.row("SHOW IMPORT JOB " + job["job_id"])["finished"])
	}
}

func TestThePastAtItsJobsEndHasATableFromAQuery(t *testing.T) {
	c := withHooks(t)
	c.Hook("write-as-job")
	c.do("CREATE TABLE made SELECT * FROM keyed")
	job := c.row("SHOW IMPORT JOBS WHERE table_name = 'made'")
	require.Equal(t, []string{"5000"}, c.lines("SELECT COUNT(*) FROM "+asOf("made", job["finished"])))
}
