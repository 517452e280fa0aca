//go:build linux

package disks

import (
	"bytes"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/headroom"
	"bulkhead/test/disks/loopdisk"
	"bulkhead/test/testcluster"
)

// loadNoise makes a table of about 400 bytes a row, which do not compress.
func (c *cluster) loadNoise(t *testing.T, table string, rows int) {
	text, noise := bytes.NewBufferString("id,note\n"), rand.NewChaCha8([32]byte{})
	for id, note := 0, make([]byte, 400); id < rows; id++ {
		_, _ = noise.Read(note) // it never fails
		fmt.Fprintf(text, "%d,%x\n", id, note)
	}
	c.exec(t, "CREATE TABLE "+table+" (id INT PRIMARY KEY, note TEXT)")
	c.exec(t, fmt.Sprintf("IMPORT INTO %s FROM '%s'", table, c.WriteFile(table+".csv", text.Bytes())))
	c.exec(t, "CHECK TABLE "+table)
}

func (c *cluster) exec(t *testing.T, statement string) {
	_, err := c.dbs[0].Exec(statement)
	require.NoError(t, err)
}

func TestReplicaThatIsTooFullForAnImportGetsToDropATable(t *testing.T) {
	needDisks(t)
	c := startCluster(t)
	c.exec(t, "SET GLOBAL version_retention_seconds = 2")
	c.loadNoise(t, "old", 150_000)
	require.NoError(t, c.disks["node-3"].Fill(80<<20))
	c.loadNoise(t, "tonight", 5000)
	c.exec(t, "DROP TABLE old")
	c.awaitHealth(t)
}

func TestAddedNodeIsAWayOutOfFullDisks(t *testing.T) {
	c := addNodeToFullDisks(t, 46<<20)
	c.awaitHealth(t)
	c.exec(t, "REPLACE INTO t VALUES (-1, '')")
}

// Below 39 MiB of this disk, a node cannot write its log.
func TestAddedNodeGivesRoomToALogThatHasNone(t *testing.T) {
	c := addNodeToFullDisks(t, 38<<20)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.NoError(t, headroom.ForLog().Check(c.disks[nodes[1]].Dir))
		_, err := c.dbs[0].Exec("REPLACE INTO t VALUES (-1, '')")
		require.NoError(t, err)
	}, 2*time.Minute, 100*time.Millisecond)
}

func addNodeToFullDisks(t *testing.T, freeOnSecond int64) *cluster {
	needDisks(t)
	c := startCluster(t)
	c.loadNoise(t, "t", 200_000)
	c.Hook("no-overdraft", nodes...) // as once the log's last MiB is spent
	for i, free := range []int64{46 << 20, freeOnSecond, 46 << 20} {
		require.NoError(t, c.disks[nodes[i]].Fill(free))
	}
	require.Eventually(t, func() bool {
		_, err := c.dbs[0].Exec("REPLACE INTO t VALUES (-1, '')")
		return testcluster.ErrorCode(err) == 1021
	}, time.Minute, 100*time.Millisecond)

	grown, err := local.Up(t.Context(), local.Config{Dir: c.Local.Dir(), Nodes: len(nodes) + 1, Binary: testcluster.Binary(t), Tethered: true})
	require.NoError(t, err)
	c.Local.Members = append(c.Local.Members, grown.Members[len(c.Local.Members):]...)
	return c
}

// Rows stop at 51 MiB of this disk, and a restart must not close the way out.
func TestRestartedMetasStartWhereADropStillFreesTheDisk(t *testing.T) {
	restartMetasOnAFilledDisk(t, func(*cluster, *loopdisk.Disk) {})
}

// Another program fills the disk for a while, and keeps the room that the metas give back as they stop.
func TestMetasThatStoppedForAFullDiskStartWhereADropStillFreesIt(t *testing.T) {
	restartMetasOnAFilledDisk(t, func(c *cluster, disk *loopdisk.Disk) {
		hog, err := os.Create(filepath.Join(disk.Dir, "hog"))
		require.NoError(t, err)
		defer hog.Close()
		for until := time.Now().Add(5 * time.Second); time.Now().Before(until); {
			if _, err := hog.Write(make([]byte, 256<<10)); err != nil {
				time.Sleep(10 * time.Millisecond)
			}
		}
		require.Contains(t, c.Log(metas[0]), "until its disk has room")
		require.NoError(t, disk.GiveBack(50<<20))
	})
}

// Whoever fills the disk may pause, so that the metas start in between on the room that they had held for that.
func TestMetasStartAgainAfterTheirDiskHasFilledTwice(t *testing.T) {
	restartMetasOnAFilledDisk(t, func(c *cluster, disk *loopdisk.Disk) {
		hog, err := os.OpenFile(filepath.Join(disk.Dir, "hog"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
		require.NoError(t, err)
		defer hog.Close()
		allLogged := func(later, earlier string) bool {
			return !slices.ContainsFunc(metas, func(name string) bool {
				return strings.LastIndex(c.Log(name), later) <= strings.LastIndex(c.Log(name), earlier)
			})
		}
		lacksBallast := func(name string) bool {
			ballast, err := os.Stat(filepath.Join(disk.Dir, name, "catalog/ballast"))
			catalog, missing := os.Stat(filepath.Join(disk.Dir, name, "catalog/etcd/member/snap/db"))
			return err != nil || missing != nil || ballast.Size() < 16<<20+2*catalog.Size()
		}
		for range 2 {
			require.Eventually(t, func() bool {
				run := allLogged("has caught up", "until its disk has room")
				free, _, err := headroom.ForMember().Room(disk.Dir)
				return run && err == nil && (free < 49<<20 || !slices.ContainsFunc(metas, lacksBallast))
			}, time.Minute, 50*time.Millisecond, "they run, and have taken back what the disk can spare")
			for began, refused := time.Now(), false; !refused || !allLogged("waiting for room", "has caught up"); {
				require.Less(t, time.Since(began), time.Minute)
				_, err := hog.Write(make([]byte, 256<<10))
				refused = err != nil
			}
			require.NoError(t, disk.GiveBack(50<<20))
		}
	})
}

func restartMetasOnAFilledDisk(t *testing.T, meanwhile func(c *cluster, disk *loopdisk.Disk)) {
	needDisks(t)
	disk := newDisk(t)
	c := &cluster{Cluster: testcluster.Start(t, testcluster.Options{
		StagesFiles: true,
		Nodes:       1, Metas: len(metas), Memory: "200MiB",
		Arrange: func(m *local.Member) { m.DataDir = filepath.Join(disk.Dir, m.Name) },
	})}
	c.dbs = []*sql.DB{c.DB(1)}
	c.exec(t, "SET GLOBAL version_retention_seconds = 2")
	c.loadNoise(t, "old", 150_000)
	withTable := folderBytes(c.Node(1).DataDir)
	require.NoError(t, disk.Fill(50<<20))
	meanwhile(c, disk)
	c.Kill(metas...)
	c.Launch(metas...)

	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, err := c.dbs[0].Exec("DROP TABLE IF EXISTS old")
		require.NoError(t, err)
	}, time.Minute, 100*time.Millisecond)
	// Free space alone says nothing of the drop: the metas give up their ballast to start, and soon take it back.
	require.Eventually(t, func() bool {
		free, _, err := headroom.ForRows().Room(disk.Dir)
		return err == nil && free > 90<<20 && folderBytes(c.Node(1).DataDir) < withTable-50<<20
	}, time.Minute, 100*time.Millisecond)
	c.awaitHealth(t)
	c.loadNoise(t, "tonight", 10)
}

// folderBytes passes over the files that go meanwhile.
func folderBytes(dir string) (total int64) {
	_ = filepath.Walk(dir, func(_ string, file os.FileInfo, err error) error {
		if err == nil {
			total += file.Size()
		}
		return nil
	})
	return total
}

func TestReplicasLeaveADiskBeforeItIsFull(t *testing.T) {
	needDisks(t)
	small := newDisk(t)
	c := &cluster{Cluster: testcluster.Start(t, testcluster.Options{
		Nodes: 4, Shards: 8, Memory: "200MiB",
		Arrange: func(m *local.Member) {
			if m.Name == "node-2" {
				m.DataDir = filepath.Join(small.Dir, "data")
			}
		},
	})}
	c.dbs = []*sql.DB{c.DB(1)}
	c.loadNoise(t, "t", 100_000)
	require.NoError(t, small.Fill(105<<20)) // just above what an import's files leave free
	require.Eventually(t, func() bool {
		report, err := sqlclient.Status(t.Context(), c.dbs[0])
		return err == nil && report.SafeToRestart && report.Nodes[1].Replicas < 6
	}, 2*time.Minute, 100*time.Millisecond)
	c.exec(t, "CHECK TABLE t")
}
