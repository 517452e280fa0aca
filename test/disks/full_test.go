//go:build linux

package disks

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/faults/history"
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

// fill leaves the victims not one block. free also starts those that have ended, as a supervisor would.
func (t *trial) fill(victims []string) (free func()) {
	t.t.Log("filling", victims)
	for _, victim := range victims {
		require.NoError(t.t, t.disks[victim].Fill(0))
	}
	t.resume()
	return func() {
		for _, victim := range victims {
			require.NoError(t.t, t.disks[victim].Free())
			if pid, _ := t.Local.Running(t.Member(victim)); pid == 0 {
				t.t.Log(victim, "has ended")
			}
		}
		t.For(t.t).Launch(victims...)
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
	for range 3 {
		t.For(t.t).Launch(victims...)
		time.Sleep(2 * time.Second)
	}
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
}
