package backup_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func (c client) kinds(folder string) (kinds []string) {
	for _, listed := range c.do("SHOW BACKUPS IN 'file://" + folder + "'").Records("") {
		kinds = append(kinds, listed["kind"])
	}
	return kinds
}

// With a retention of one second, only the last backup keeps the shards from collecting the deletions that the next needs.
func TestAModelComesThroughChainsOfBackupsUnderFaults(t *testing.T) {
	t.Parallel()
	c := connect(t, testcluster.Start(t, testcluster.Options{Hooks: true, Shards: 4}))
	c.do("SET GLOBAL version_retention_seconds = 1")
	m := newModel(c, rand.New(rand.NewPCG(*seed, 3939)))
	const backUp = "BACKUP DATABASE $db TO 'file://b'"
	var models []modelDatabase
	var definitions [][]string
	for round := range 4 * *rounds {
		for range 6 {
			m.step()
		}
		models, definitions = append(models, m.tables.clone()), append(definitions, m.definitions())
		switch round % 4 {
		case 1:
			m.backUpBeforePublication(backUp)
		case 3:
			m.underFault(m.random, backUp, "before-plan", "before-backup-scan", "before-publish", "after-manifest")
			m.client = m.in(1, m.database)
		default:
			m.do(backUp)
		}
	}
	kinds := m.kinds("b")
	require.Equal(t, "full"+strings.Repeat("incremental", len(models)-1), strings.Join(kinds, ""))

	for i, want := range models {
		restore, into := fmt.Sprintf("RESTORE DATABASE $db AS r%d FROM 'file://b'", i), fmt.Sprint("r", i)
		if i == len(models)-1 {
			m.underFault(m.random, restore, "before-claim", "after-claim", "before-publish", "before-naming")
		} else {
			m.do(restore + " WITH backup = " + strconv.Itoa(i+1))
		}
		restored := m.in(1, into)
		restored.requireHolds(want)
		require.Equal(t, definitions[i], restored.definitions())
	}
}

// backUpBeforePublication takes a backup while a job has claimed its table. So the job's rows belong to the next.
func (m *model) backUpBeforePublication(backUp string) {
	name := m.anyTable()
	options := ", detached"
	if strings.Contains(m.tables[name].key, "PRIMARY KEY") && !strings.Contains(m.tables[name].key, "AUTO") {
		options += ", on_duplicate = 'replace'"
	}
	publish := m.Hook("before-publish", "node-2")
	job := m.in(2, m.database).row(m.importOf(name, m.newIDs(500), options))
	publish.Reached()
	m.do(backUp)
	publish.Release()
	m.succeeds(job)
}

func TestAnIncrementalBackupHoldsOnlyWhatHasChanged(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	const backUp = "BACKUP TABLE t TO 'file://$db'"
	load := func(name string, from, to int) string {
		return fmt.Sprintf("IMPORT INTO t FROM '%s' WITH label = '%s'", c.WriteFile(c.database+name+".csv", night(from, to)), name)
	}
	first, second := load("first", 0, 20_000), load("second", 20_000, 20_100)
	c.do("CREATE TABLE t "+parcels, first, backUp, "DELETE FROM t WHERE id < 3", "UPDATE t SET kg = 0 WHERE id = 7")
	require.Equal(t, "4", c.row(backUp)["rows"])
	require.Equal(t, "0", c.row(backUp)["bytes"])
	c.do(second)
	require.Equal(t, "100", c.row(backUp)["rows"])
	require.Equal(t, "20097", c.row(backUp + " WITH full")["rows"])
	c.do(backUp, "TRUNCATE t", backUp)
	require.Equal(t, "full incremental incremental incremental full incremental full", strings.Join(c.kinds("$db"), " "))

	const restore = "RESTORE TABLE t FROM 'file://$db' WITH backup = "
	require.Equal(t, "20097", c.row(restore + "4, dry_run")["rows"])
	c.do("DROP TABLE t")
	require.Equal(t, "19997", c.row(restore + "3")["rows"])
	require.Equal(t, []string{"1", "0"}, []string{c.row(first)["attached"], c.row(second)["attached"]})

	takenAt := func(id int) string { return c.do("SHOW BACKUPS IN 'file://$db'").Records("")[id-1]["taken_at"] }
	require.Empty(t, c.lines("DROP BACKUPS IN 'file://$db' BEFORE '"+takenAt(4)+"'"), "the fourth needs them")
	for _, path := range c.files("$db/data") {
		if !strings.Contains(path, "/shard-0-0-") {
			continue
		}
		require.NoError(t, os.Rename(path, path+".away"))
		_, old := testcluster.Query(t.Context(), c.db, c.spell(restore+"4, dry_run"))
		_, recent := testcluster.Query(t.Context(), c.db, c.spell(restore+"6, dry_run"))
		require.Contains(t, fmt.Sprint(old, recent), filepath.Base(path)+" is missing")
		require.NoError(t, os.Rename(path+".away", path))
	}
	require.Len(t, c.lines("DROP BACKUPS IN 'file://$db' BEFORE '"+takenAt(6)+"'"), 4)
	require.Equal(t, "20097", c.row(restore + "6, dry_run")["rows"])
}

func TestABackupIsFullOnceItsChainHasLostItsRoot(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	const backUp = "BACKUP TABLE t TO 'file://$db'"
	c.do("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)", backUp, backUp)
	require.NoError(t, os.Remove(c.files("$db")[0]))
	c.do(backUp)
	require.Equal(t, []string{"incremental", "full"}, c.kinds("$db"))
}

func TestABackupWhoseBaseIsDroppedMeanwhileFails(t *testing.T) {
	c := withHooks(t)
	c.do("BACKUP DATABASE $db TO 'file://b'")
	publish := c.Hook("before-publish")
	job := c.row("BACKUP DATABASE $db TO 'file://b' WITH detached")
	publish.Reached()
	c.do("DROP BACKUPS IN 'file://b' BEFORE '2999-01-01' WITH drop_last")
	publish.Release()
	require.Contains(t, c.await(job)["error"], "was dropped meanwhile")
	c.do("BACKUP DATABASE $db TO 'file://b'")
	require.Equal(t, []string{"full"}, c.kinds("b"))
}

// A base does not hold the safe point of a dropped table, which may pass it just as the next backup begins.
func TestABackupStaysIncrementalWhenADroppedTableExpiresAsItBegins(t *testing.T) {
	c := withHooks(t)
	const backUp = "BACKUP DATABASE $db TO 'file://b'"
	c.do("CREATE TABLE gone (id INT)", backUp, "DROP TABLE gone", "CREATE TABLE unheld (id INT)")
	then := c.now()
	pinning := c.Hook("before-base-pinned")
	job := c.row(backUp + " WITH detached")
	pinning.Reached()
	c.do("SET GLOBAL version_retention_seconds = 1")
	require.Eventually(t, func() bool {
		_, err := c.db.Exec("SELECT 1 FROM " + asOf("unheld", then))
		return err != nil
	}, patience, 50*time.Millisecond)
	pinning.Release()
	c.succeeds(job)
	require.Equal(t, []string{"full", "incremental"}, c.kinds("b"))
	c.do("RESTORE DATABASE $db AS later FROM 'file://b'")
	require.Equal(t, c.contents(), c.in(2, "later").contents())
}

// The first coordinator has had the workers read the table's history, so they know the table as it was then.
func TestATakeoverWithANewSnapshotHasTheLoadsSinceTheOldOne(t *testing.T) {
	c := withHooks(t)
	load := func(from int) string {
		url := c.WriteFile(fmt.Sprint(from, ".csv"), night(from, from+500))
		return "IMPORT INTO keyed FROM '" + url + "' WITH skip_loaded"
	}
	const backUp = "BACKUP DATABASE $db TO 'file://b'"
	c.do(backUp, load(5000))
	saving := c.Hook("before-snapshot-saved", "node-1")
	job := c.row(backUp + " WITH detached")
	coordinator := saving.Reached()
	c = c.in(2, c.database)
	c.do(load(6000), "ALTER TABLE keyed ADD COLUMN hub INT DEFAULT 4", "UPDATE keyed SET hub = 5 WHERE id < 10")
	c.Kill(coordinator)
	c.succeeds(job)
	c.do("RESTORE DATABASE $db AS later FROM 'file://b'")
	require.Equal(t, []string{"6000"}, c.lines("SELECT COUNT(*) FROM later.keyed"))
	require.Equal(t, c.contents(), c.in(2, "later").contents())
	require.Contains(t, c.kinds("b"), "incremental")
}

func TestAColumnThatWasBeingAddedComesThroughTheNextBackup(t *testing.T) {
	c := withHooks(t)
	check := c.Hook("before-index-check")
	built := make(chan error, 1)
	go func() {
		_, err := c.db.Exec("ALTER TABLE keyed ADD COLUMN hub INT DEFAULT 4, ADD UNIQUE later (hub, code)")
		built <- err
	}()
	check.Reached()
	c.do("BACKUP DATABASE $db TO 'file://b'")
	check.Release()
	require.NoError(t, <-built)
	c.do("BACKUP DATABASE $db TO 'file://b'", "RESTORE DATABASE $db AS later FROM 'file://b'")
	require.Equal(t, c.contents(), c.in(2, "later").contents())
}

// With a retention of one second, the marks of all but the latest loads are too old to be written again.
func TestLabelsAndLoadedFilesComeThroughAChain(t *testing.T) {
	c := withHooks(t)
	const backUp, standing = "BACKUP TABLE t TO 'file://b'", "IMPORT INTO t FROM 'file://in/*.csv' WITH skip_loaded"
	var loads []string
	load := func() string {
		n := len(loads)
		url := c.WriteFile(fmt.Sprint("in/", n, ".csv"), night(10*n, 10*n+10))
		loads = append(loads, fmt.Sprintf("IMPORT INTO t FROM '%s' WITH label = '%d'", url, n))
		return loads[n]
	}
	for n := range 300 {
		c.WriteFile(fmt.Sprint("in/old-", n, ".csv"), night(-n-1, -n))
	}
	c.do("SET GLOBAL version_retention_seconds = 1", "CREATE TABLE t (id INT, code TEXT, kg DOUBLE)", standing)
	c.do(load())
	then := c.now()
	require.Eventually(t, func() bool {
		_, err := c.db.Exec("SELECT 1 FROM " + asOf("keyed", then))
		return err != nil
	}, patience, 50*time.Millisecond)
	c.do("SET GLOBAL version_retention_seconds = DEFAULT", backUp, load(), backUp, backUp)
	var sizes []int64
	for _, path := range c.files("b") {
		if info, err := os.Stat(path); err == nil && strings.Contains(path, "/history-") {
			sizes = append(sizes, info.Size())
		}
	}
	require.Len(t, sizes, 2)
	require.Less(t, 20*slices.Min(sizes), slices.Max(sizes))

	publish := c.Hook("before-publish", "node-2")
	late := c.in(2, c.database).row(load() + ", detached")
	publish.Reached()
	c.do(backUp)
	publish.Release()
	c.succeeds(late)
	wrong := c.row(load())
	c.do(backUp, undo(wrong), backUp, "DROP TABLE t", "RESTORE TABLE t FROM 'file://b' WITH backup = 5")
	for _, statement := range loads {
		require.Equal(t, "1", c.row(statement)["attached"])
	}
	require.Equal(t, "0", c.row(standing)["rows"])
	c.do("DROP TABLE t", "RESTORE TABLE t FROM 'file://b'")
	require.Equal(t, "0", c.row(loads[3])["attached"])
	require.Equal(t, "0", c.row(standing)["rows"])
}

func TestDropBackupsKeepsTheLastOfEachScope(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	const drop, backUp = "DROP BACKUPS IN 'file://$db' BEFORE '2999-01-01'", "BACKUP TABLE t TO 'file://$db'"
	c.do("CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE u LIKE t", "BACKUP TABLE u TO 'file://$db'",
		backUp, backUp+" WITH full", "INSERT INTO t VALUES (1)", backUp)
	require.Equal(t, "2", c.row(drop)["backup_id"])
	c.do("RESTORE TABLE t AS t2 FROM 'file://$db'", "RESTORE TABLE u AS u2 FROM 'file://$db' WITH backup = 1")
	require.Equal(t, []string{"1"}, c.rowsOf("t2"))
	require.Len(t, c.lines(drop+" WITH drop_last"), 3)
}
