package sources_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestALabelChecksTheFilesThatAreLeft(t *testing.T) {
	s := startStore(t, testcluster.Options{})
	c := connect(t, s.cluster, notes)

	local := importOf(c.write("night.manifest", "a.csv\nb.csv"), "manifest, label = 'local'")
	c.write("a.csv", numbered(0, 2))
	c.write("b.csv", numbered(2, 4))
	c.run(local)
	require.NoError(t, os.Remove(c.path("a.csv")))
	require.Equal(t, "1", c.job("%s", local)["attached"])
	c.write("late.csv", numbered(4, 6))
	c.write("night.manifest", "a.csv\nb.csv\nlate.csv")
	c.refused(local, "has not had", "late.csv")

	s.WriteFile("left/a.csv", []byte(numbered(10, 12)))
	remote := importOf(s.WriteFile("left/manifest", []byte("a.csv")), "manifest, label = 'remote'")
	c.run(remote)
	s.WriteFile("left/late.csv", []byte(numbered(12, 14)))
	s.WriteFile("left/manifest", []byte("a.csv\ngone.csv\nlate.csv"))
	c.refused(remote, "has not had", "late.csv")

	c.write("hubs/a.csv", numbered(20, 22))
	listed := importOf(c.url("hubs/*"), "label = 'listed'")
	c.run(listed)
	c.write("hubs/late.csv", numbered(22, 24))
	c.write("hubs/other.csv.tmp", "")
	c.refused(listed, "has not had", "late.csv")
}

func TestALabelWithAWhereVouchesOnlyForItsOwnRows(t *testing.T) {
	t.Parallel()
	const nights = 18 // more than a file has marks
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, night INT)")
	nightly := func(night int) string {
		return fmt.Sprintf("IMPORT INTO t FROM '%s' WHERE night = %d WITH label = 'night-%[2]d'", c.url("*.csv"), night)
	}
	for night := range nights {
		c.write(fmt.Sprintf("%d.csv", night), fmt.Sprintf("id,night\n%d,%[1]d\n", night))
		if night == nights-1 {
			c.write("late.csv", "id,night\n100,1\n")
		}
		c.run(nightly(night))
	}
	require.Equal(t, "1", c.job("%s", nightly(0))["attached"])
	c.refused(nightly(1), "has not had", "late.csv")
}

func TestALabelChecksAJobThatStillRuns(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Hooks: true})
	c := connect(t, cluster, notes)
	c.write("a.csv", numbered(0, 2))
	nightly := importOf(c.url("*.csv"), "label = 'n', detached")
	held := cluster.Hook("after-claim")
	id := c.job("%s", nightly)["job_id"]
	held.Reached()
	require.Equal(t, id, c.job("%s", nightly)["job_id"])
	c.write("late.csv", numbered(2, 4))
	c.refused(nightly, "has not had", "late.csv")
	held.Release()
	require.Equal(t, "succeeded", c.ended(id)["state"])
}

func TestALabelWaitsForWhatMayFreeIt(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Hooks: true})
	c := connect(t, cluster, notes)
	nightly := importOf(c.write("a.csv", numbered(0, 2)), "label = 'n'")
	id := c.job("%s", nightly)["job_id"]
	held := cluster.Hook("after-claim")
	undo := c.job("UNDO IMPORT JOB %s WITH detached", id)["job_id"]
	held.Reached()

	impatient := c.on(1)
	impatient.db.SetMaxOpenConns(1)
	impatient.run("SET lock_wait_timeout = 1")
	repeated := c.start(nightly)
	impatient.refused(nightly, "held by job "+undo)
	held.Release()
	require.NoError(t, <-repeated)
	require.Equal(t, "succeeded", c.ended(undo)["state"])
	c.requireCount(2)
}

func TestMarkLoadedRefusesAFileThatItCannotRead(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), generatedKey)
	url := c.write("a.csv", strings.TrimPrefix(numbered(0, 9), "id,note\n"))
	c.refused(importOf(url, "mark_loaded"), "mark_loaded cannot read", "a.csv")
	c.run("IMPORT INTO t (id, note) FROM '" + url + "' WITH mark_loaded, header = false")
}

func TestALabelDoesNotAttachOverAFileThatAnotherWhereLoaded(t *testing.T) {
	t.Parallel()
	for _, skips := range []bool{false, true} {
		for _, restores := range []bool{false, true} {
			c := connect(t, shared.Get(t), notes)
			c.write("a.csv", "id,note\n11,x\n12,y\n")
			c.run("IMPORT INTO t FROM '" + c.write("b.csv", "id,note\n21,x\n22,y\n") + "' WHERE note = 'x'")
			labelled := "IMPORT INTO t FROM '" + c.write("list.txt", "a.csv") + "' WHERE note = 'y' WITH manifest"
			if skips {
				c.run(labelled)
				labelled += ", skip_loaded"
			}
			labelled += ", label = 'night'"
			if c.run(labelled); restores {
				place := "'" + c.url("backups") + "'"
				c.run("BACKUP TABLE t TO "+place, "DROP TABLE t", "RESTORE TABLE "+c.name+".t FROM "+place)
			}
			require.Equal(t, "1", c.job("%s", labelled)["attached"])
			c.write("list.txt", "b.csv")
			c.refused(labelled, "has not had", "b.csv")
		}
	}
}
