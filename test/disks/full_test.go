//go:build linux

package disks

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/headroom"
	"bulkhead/test/faults/history"
	"bulkhead/test/testcluster"
)

func TestFullDisk(t *testing.T) {
	runAll(t, []kind{
		{name: "full: most nodes", victims: mostNodes, strike: fillUntilJobFails},
		{name: "full: a node", victims: aNode, strike: fillUntilJobSucceeds, bearable: true},
		{name: "full: a meta", victims: aMeta, strike: fillUntilJobSucceeds, bearable: true},
		{name: "full: most metas", victims: mostMetas, strike: fillForAWhile},
	})
}

// A supervisor doesn't wait for room before it starts a member again.
func TestStartOnFullDisk(t *testing.T) {
	runAll(t, []kind{
		{name: "start on full: all members", victims: allOfThem, strike: fillAndRestart},
		{name: "start on full: a node and a meta", victims: aMachine, strike: fillAndRestart, bearable: true},
	})
}

// fill leaves the victims not one block. They must outlive that, and recover by themselves.
func (t *trial) fill(victims []string) (free func()) {
	t.t.Log("filling", victims)
	for _, victim := range victims {
		require.NoError(t.t, t.disks[victim].Fill(0))
	}
	t.resume()
	return func() {
		for _, victim := range victims {
			require.NoError(t.t, t.disks[victim].Free())
			pid, _ := t.Local.Running(t.Member(victim))
			require.NotZero(t.t, pid, "%s has ended", victim)
		}
	}
}

func fillUntilJobSucceeds(t *trial, victims []string) {
	free := t.fill(victims)
	t.awaitEnd()
	t.awaitService()
	t.letGo(3 * time.Second)
	free()
}

// fillUntilJobFails wants the table free while the disks are still full. A job whose files are all logged may succeed.
func fillUntilJobFails(t *trial, victims []string) {
	free := t.fill(victims)
	job := t.awaitEnd()
	if job.State != history.Succeeded || t.moment.name < "03" {
		assert.Regexp(t.t, "disk.* is full|no space left", job.Error)
	}
	t.letGo(3 * time.Second)
	free()
}

// fillForAWhile is for the catalog's majority, without which not even a failure can be recorded.
func fillForAWhile(t *trial, victims []string) {
	free := t.fill(victims)
	time.Sleep(5 * time.Second)
	t.letGo(5 * time.Second)
	free()
}

func fillAndRestart(t *trial, victims []string) {
	free := t.fill(victims)
	t.For(t.t).Kill(victims...)
	t.For(t.t).Launch(victims...)
	time.Sleep(6 * time.Second)
	free()
}

func TestImportThatCannotFitIsRefusedAtPlanning(t *testing.T) {
	needDisks(t)
	c := startCluster(t)
	const rows = 100_000
	text, noise := bytes.NewBufferString("id,note\n"), rand.NewChaCha8([32]byte{})
	for id, note := 0, make([]byte, 400); id < rows; id++ {
		_, _ = noise.Read(note) // it never fails
		fmt.Fprintf(text, "%d,%x\n", id, note)
	}
	statement := fmt.Sprintf("IMPORT INTO big FROM '%s'", c.WriteFile("big.csv", text.Bytes()))
	_, err := c.dbs[0].Exec("CREATE TABLE big (id INT PRIMARY KEY, note TEXT)")
	require.NoError(t, err)

	// The 80 MB don't compress. This leaves room for rows to be logged, and for less than the import.
	for _, node := range nodes[1:] {
		require.NoError(t, c.disks[node].Fill(60<<20))
	}
	_, err = c.dbs[0].Exec(statement)
	var refusal *mysql.MySQLError
	require.ErrorAs(t, err, &refusal)
	require.EqualValues(t, 1021, refusal.Number, refusal.Message)
	require.Regexp(t, "the import needs about .* on the disk of node node-[23]", refusal.Message)
	_, err = c.dbs[0].Exec("INSERT INTO big VALUES (-1, 'still fits')")
	require.NoError(t, err)

	// One short disk is no reason to refuse.
	require.NoError(t, c.disks["node-2"].Free())
	_, err = c.dbs[0].Exec(statement)
	require.NoError(t, err)
	require.NoError(t, c.disks["node-3"].Free())
	c.awaitHealth(t)
	var count int
	require.NoError(t, c.dbs[2].QueryRow("SELECT COUNT(*) FROM big").Scan(&count))
	require.Equal(t, rows+1, count)

	// A copy is judged by the columns that it takes.
	_, err = c.dbs[0].Exec("CREATE TABLE twin LIKE big")
	require.NoError(t, err)
	for _, node := range nodes[1:] {
		require.NoError(t, c.disks[node].Fill(125<<20)) // of which a job may take a quarter
	}
	_, err = c.dbs[0].Exec("IMPORT INTO twin FROM TABLE big")
	require.ErrorContains(t, err, "the import needs about")
	_, err = c.dbs[0].Exec("IMPORT INTO twin (id) FROM TABLE big")
	require.NoError(t, err)
}

func TestIndexThatCannotFitIsRefusedAtPlanning(t *testing.T) {
	needDisks(t)
	c := startCluster(t)
	text, noise := bytes.NewBufferString("id,kind,note\n"), rand.NewChaCha8([32]byte{})
	for id, note := 0, make([]byte, 350); id < 100_000; id++ {
		_, _ = noise.Read(note) // it never fails
		fmt.Fprintf(text, "%d,%d,%x\n", id, id%7, note)
	}
	_, err := c.dbs[0].Exec("CREATE TABLE big (id INT PRIMARY KEY, kind INT, note VARCHAR(700))")
	require.NoError(t, err)
	_, err = c.dbs[0].Exec(fmt.Sprintf("IMPORT INTO big FROM '%s'", c.WriteFile("big.csv", text.Bytes())))
	require.NoError(t, err)
	for _, node := range nodes[1:] {
		require.NoError(t, c.disks[node].Fill(110<<20))
	}
	_, err = c.dbs[0].Exec("CREATE INDEX by_note ON big (note)")
	require.ErrorContains(t, err, "the index build needs about")
	_, err = c.dbs[0].Exec("CREATE INDEX by_kind ON big (kind)")
	require.NoError(t, err)
}

func TestRowsAreRefusedUntilThereIsRoom(t *testing.T) {
	needDisks(t)
	c := startCluster(t)
	db := c.dbs[0]
	_, err := db.Exec("CREATE TABLE parcels (id INT PRIMARY KEY)")
	require.NoError(t, err)
	stored := 0
	insert := func() error {
		_, err := db.Exec("INSERT INTO parcels VALUES (?)", stored)
		if err == nil {
			stored++
		}
		return err
	}
	for _, full := range []struct {
		nodes []string
		spare int64
	}{{nodes[1:], 0}, {nodes, 44 << 20}} { // the second leaves room for the log alone
		c.awaitHealth(t)
		time.Sleep(3 * time.Second) // for most shards to fall asleep, and so tell each other nothing
		for _, node := range full.nodes {
			require.NoError(t, c.disks[node].Fill(full.spare))
		}
		time.Sleep(time.Second)
		_ = insert() // a shard that slept learns of its disks from this one, which may fit in the log
		for range 5 {
			err := insert()
			require.Equal(t, 1021, testcluster.ErrorCode(err), err)
			require.ErrorContains(t, err, "the disk is full on [node-")
		}
		var count int
		require.NoError(t, db.QueryRow("SELECT COUNT(*) FROM parcels").Scan(&count))
		require.Equal(t, stored, count)
		report, err := sqlclient.Status(t.Context(), db)
		require.NoError(t, err)
		require.Contains(t, report.Unsafe, "its disk is full")

		for _, node := range full.nodes {
			require.NoError(t, c.disks[node].Free())
		}
		require.Eventually(t, func() bool { return insert() == nil }, time.Minute, 100*time.Millisecond)
	}
}

func TestDroppingATableFreesDisksThatItsRowsFilled(t *testing.T) {
	needDisks(t)
	c := startCluster(t)
	db := c.dbs[0]
	for _, statement := range []string{
		"SET GLOBAL version_retention_seconds = 1", "CREATE TABLE big (id INT PRIMARY KEY, note MEDIUMBLOB)", "CREATE TABLE small (id INT PRIMARY KEY)",
	} {
		_, err := db.Exec(statement)
		require.NoError(t, err)
	}
	for _, node := range nodes {
		require.NoError(t, c.disks[node].Fill(160<<20))
	}
	var err error
	noise, note := rand.NewChaCha8([32]byte{}), make([]byte, 100<<10)
	for id := 0; err == nil; id++ {
		_, _ = noise.Read(note) // it never fails
		_, err = db.Exec("INSERT INTO big VALUES (?, ?)", id, note)
	}
	require.Equal(t, 1021, testcluster.ErrorCode(err), err)

	_, err = db.Exec("DROP TABLE big")
	require.NoError(t, err)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		report, err := sqlclient.Status(context.Background(), db)
		require.NoError(t, err)
		for _, node := range report.Nodes {
			require.Greater(t, node.DiskFree, uint64(100<<20), "%s: %s", node.Name, strings.Join(report.Problems, "; "))
		}
	}, time.Minute, 500*time.Millisecond)
	require.EventuallyWithT(t, func(t *assert.CollectT) { // a leader hears of the room with the next heartbeat
		_, err := db.Exec("INSERT INTO small VALUES (1)")
		require.NoError(t, err)
	}, time.Minute, 100*time.Millisecond)
}

func TestCompactionLeavesRoomForAMeta(t *testing.T) {
	needDisks(t)
	disk := newDisk(t)
	require.NoError(t, disk.Fill(60<<20))
	file, err := headroom.Patient(t.Context(), vfs.Default).Create(disk.Dir+"/000001.sst", "pebble-compaction")
	require.NoError(t, err)
	defer file.Close()
	for block := make([]byte, 32<<10); err == nil; {
		_, err = file.Write(block)
	}
	require.True(t, fault.Is(err, fault.NoSpace), err)
	require.NoError(t, headroom.ForMember().Check(disk.Dir))
}

// A read may have to log a vote or the outcome of another's write, so the log's reserve must not stop those.
func TestReadsGoOnBelowTheReserveOfTheLog(t *testing.T) {
	for _, spare := range []int64{30 << 20, 0} {
		t.Run(fmt.Sprint(spare>>20, " MiB"), func(t *testing.T) {
			needDisks(t)
			c := startCluster(t)
			c.exec(t, "CREATE TABLE parcels (id INT PRIMARY KEY, code INT UNIQUE)")
			c.exec(t, "INSERT INTO parcels VALUES (1, 1), (2, 2), (3, 3)")
			c.awaitHealth(t)
			locked := c.Hook("after-prewrite", "node-3")
			go func() { _, _ = c.dbs[2].Exec("UPDATE parcels SET code = -code") }()
			locked.Reached()
			for _, node := range nodes {
				require.NoError(t, c.disks[node].Fill(spare))
			}
			c.Kill("node-3")

			var code, count int
			require.NoError(t, c.dbs[0].QueryRow("SELECT code FROM parcels WHERE id = 2").Scan(&code))
			require.NoError(t, c.dbs[1].QueryRow("SELECT COUNT(*) FROM parcels").Scan(&count))
			require.Equal(t, []int{2, 3}, []int{code, count})
			_, err := c.dbs[0].Exec("INSERT INTO parcels VALUES (4, 4)")
			require.Equal(t, 1021, testcluster.ErrorCode(err), err)
		})
	}
}

// Each would otherwise put its rows into the logs before it was refused, until those stopped and reads with them.
func TestRefusedBatchesStayOutOfTheLogs(t *testing.T) {
	needDisks(t)
	c := startCluster(t)
	c.AllowInlineLoads()
	db := c.dbs[0]
	_, err := db.Exec("CREATE TABLE parcels (id INT PRIMARY KEY, note TEXT)")
	require.NoError(t, err)
	batch := fmt.Sprintf("IMPORT INTO parcels FROM '%s'", c.WriteFile("batch.csv", []byte("id,note\n1,refused\n")))
	c.awaitHealth(t)
	for _, node := range nodes {
		require.NoError(t, c.disks[node].Fill(44<<20)) // room for the log alone
	}
	require.Eventually(t, func() bool {
		_, err := db.Exec("REPLACE INTO parcels VALUES (-1, NULL)")
		return testcluster.ErrorCode(err) == 1021
	}, time.Minute, 100*time.Millisecond)

	logged := c.Hook("after-prepare")
	for try := range 10 {
		if try == 5 {
			c.Hook("always-group") // as a tick from here on
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second) // a job looks for room for longer
		_, err := db.ExecContext(ctx, batch)
		cancel()
		require.Equal(t, 1021, testcluster.ErrorCode(err), err)
		require.Empty(t, logged.ReachedBy())
	}
	var count int
	require.NoError(t, db.QueryRow("SELECT COUNT(*) FROM parcels WHERE id >= 0").Scan(&count))
	require.Zero(t, count)
}
