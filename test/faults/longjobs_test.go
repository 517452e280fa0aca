//go:build linux

package faults

import (
	"bytes"
	"compress/gzip"
	"context"
	"database/sql"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
	"bulkhead/test/faults/netns"
	"bulkhead/test/testcluster"
)

const createParcels = "CREATE TABLE parcels (id INT PRIMARY KEY, code VARCHAR(60) UNIQUE)"

func execAll(t *testing.T, db *sql.DB, statements ...string) {
	for _, statement := range statements {
		_, err := db.Exec(statement)
		require.NoError(t, err, statement)
	}
}

func briefly() { time.Sleep(200 * time.Millisecond) }

// startNight has a node coordinate an import of files of 200 rows, and returns once so many rows are read.
func startNight(t *testing.T, c *testcluster.Cluster, db *sql.DB, files, read int) (id string) {
	for part := range files {
		c.WriteFile(fmt.Sprint("part-", part, ".csv"), parcelsCSV(200*part, 200))
	}
	id = record(t, db, "IMPORT INTO parcels FROM 'file://part-*.csv' WITH detached")["job_id"]
	for {
		job := record(t, db, "SHOW IMPORT JOB "+id)
		require.Equal(t, "running", job["state"], job["error"])
		if rows, _ := strconv.Atoi(job["rows"]); rows >= read {
			return id
		}
		briefly()
	}
}

// asTheyJoined lists the nodes by their ids. The first three hold the same shards.
func asTheyJoined(c *testcluster.Cluster) []string {
	nodes, ids := names(c.Local.Nodes()), map[string]int{}
	for _, name := range nodes {
		ids[name], _ = strconv.Atoi(regexp.MustCompile(`"msg":"serving".*"id":(\d+)`).FindStringSubmatch(c.Log(name))[1])
	}
	slices.SortFunc(nodes, func(a, b string) int { return ids[a] - ids[b] })
	return nodes
}

// whole waits until a new cluster has formed all its shards, and so can bear a fault.
func whole(t *testing.T, started *testcluster.Cluster) *cluster {
	c := &cluster{Cluster: started, dbs: pools(started)}
	c.awaitHealth(t)
	return c
}

func (c *cluster) dbOf(node string) *sql.DB {
	return c.dbs[slices.Index(names(c.Local.Nodes()), node)]
}

func TestLongImportEndsOnceItsShardsHaveLostTheirMajority(t *testing.T) {
	t.Parallel()
	for name, step := range map[string]func(*testcluster.Cluster){
		"while it reads": func(*testcluster.Cluster) { briefly() },
		"while its coordinator restarts": func(c *testcluster.Cluster) {
			time.Sleep(35 * time.Second) // long enough for its work to count as progress
			c.Restart("node-1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startParcels(t, "SET GLOBAL bulk_rate_limit = 40000")
			id := startNight(t, c, c.DB(1), 1000, 1)
			c.Kill("node-2", "node-3")
			job := awaitEnd(t, c.DB(1), id, time.Now().Add(promised), func() { step(c) })
			require.Contains(t, job["error"], "lost its majority")
		})
	}
}

func TestStatementOnANodeWithoutMetasStopsWaitingForItsJob(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Metas: 1, Hooks: true})
	db := c.DB(1)
	execAll(t, db, createParcels)
	held, answer := c.Hook("after-claim"), make(chan error, 1)
	url := c.WriteFile("a.csv", parcelsCSV(0, 10))
	ctx, cancel := context.WithTimeout(t.Context(), promised)
	defer cancel()
	go func() {
		_, err := db.ExecContext(ctx, "IMPORT INTO parcels FROM '"+url+"'")
		answer <- err
	}()
	held.Reached()
	c.Pause("meta-1")
	err := <-answer
	require.Equal(t, 1180, testcluster.ErrorCode(err), err)

	c.Resume("meta-1")
	held.Release()
	job := awaitEnd(t, db, record(t, db, "SHOW IMPORT JOBS")["job_id"], time.Now().Add(promised), briefly)
	require.Equal(t, "succeeded", job["state"], job["error"])
}

func start24Nodes(t *testing.T) *cluster {
	return whole(t, testcluster.Start(t, testcluster.Options{
		Nodes: 24, Shards: 24, Memory: "200MiB", Env: []string{"GOMAXPROCS=1"},
		Arrange: func(m *local.Member) { m.Machine = m.Name }, // so that all work, however few processors there are
	}))
}

func TestImportOutlivesARollingRestartOf24Nodes(t *testing.T) {
	t.Parallel()
	const files = 2400
	c := start24Nodes(t)
	order := asTheyJoined(c.Cluster)
	db := c.dbOf(order[0])
	execAll(t, db, createParcels, "SET GLOBAL bulk_rate_limit = 60000")
	id := startNight(t, c.Cluster, db, files, 200*files/2) // each node then has some output
	execAll(t, db, "SET GLOBAL bulk_rate_limit = 5000")
	for _, name := range order[1:] { // a takeover would learn of all losses at once
		c.awaitHealth(t)
		c.Stop(name)
		c.Restart(name)
	}
	require.NoError(t, c.set(t.Context(), "bulk_rate_limit", "DEFAULT"))
	job := awaitEnd(t, db, id, time.Now().Add(promised), briefly)
	require.Equal(t, "succeeded", job["state"], job["error"])
	require.Equal(t, strconv.Itoa(200*files), record(t, db, "SELECT COUNT(*) AS n FROM parcels")["n"])
}

func TestImportOfMinutesOutlivesARollingRestartThatIncludesItsCoordinator(t *testing.T) {
	t.Parallel()
	const files, turn = 3600, 5 * time.Second // 24 turns make two minutes
	c := start24Nodes(t)
	order := asTheyJoined(c.Cluster)
	db := c.dbOf(order[12]) // the job has lost nodes before it loses its coordinator, and loses more after
	execAll(t, db, createParcels, "SET GLOBAL bulk_rate_limit = 60000")
	id := startNight(t, c.Cluster, db, files, 200*files/6)
	execAll(t, db, "SET GLOBAL bulk_rate_limit = 2000") // the rest would take over ten minutes
	for _, name := range order {
		next := time.Now().Add(turn)
		c.Stop(name)
		c.Restart(name)
		c.awaitHealth(t)
		time.Sleep(time.Until(next))
		job := record(t, db, "SHOW IMPORT JOB "+id)
		require.Equal(t, "running", job["state"], "after %s: %s", name, job["error"])
	}
	require.Contains(t, c.Log(order[12]), `"msg":"coordinating"`)
	require.NoError(t, c.set(t.Context(), "bulk_rate_limit", "DEFAULT"))
	job := awaitEnd(t, db, id, time.Now().Add(promised), briefly)
	require.Equal(t, "succeeded", job["state"], job["error"])
	require.Equal(t, strconv.Itoa(200*files), record(t, db, "SELECT COUNT(*) AS n FROM parcels")["n"])
	require.Equal(t, "OK", record(t, db, "CHECK TABLE parcels")["Msg_text"])
}

// cutAndFinish cuts a node off from others, and requires the job to succeed all the same.
func (c *cluster) cutAndFinish(t *testing.T, id, node string, from []string) {
	for _, other := range from {
		for _, link := range [][2]string{{node, other}, {other, node}} {
			_, err := netns.Drop(netns.All, c.hosts[link[0]], c.hosts[link[1]])
			require.NoError(t, err)
		}
	}
	db := c.dbOf(from[0])
	execAll(t, db, "SET GLOBAL bulk_rate_limit = DEFAULT")
	job := awaitEnd(t, db, id, time.Now().Add(promised), briefly)
	require.Equal(t, "succeeded", job["state"], job["error"])
}

func TestJobLeavesACoordinatorThatIsCutOffFromItsGroup(t *testing.T) {
	needNamespaces(t)
	t.Parallel()
	c := startCluster(t, 6)
	order := asTheyJoined(c.Cluster)
	execAll(t, c.dbs[0], createParcels, "SET GLOBAL bulk_rate_limit = 10000")
	c.awaitHealth(t)
	c.cutAndFinish(t, startNight(t, c.Cluster, c.dbOf(order[0]), 200, 1), order[0], order[1:3])
}

func TestJobIsHandedOverAfterManyTakeovers(t *testing.T) {
	needNamespaces(t)
	t.Parallel()
	c := startCluster(t, 3)
	nodes := names(c.Local.Nodes())
	execAll(t, c.dbs[0], createParcels, "SET GLOBAL bulk_rate_limit = 10000", "SET GLOBAL bulk_stall_seconds = 600")
	id := startNight(t, c.Cluster, c.dbs[0], 400, 1)
	coordinates := regexp.MustCompile(`"msg":"coordinating".*"epoch":(\d+)`)
	last, epoch := "", 0
	takenOver := func() (newer bool) {
		for _, node := range nodes {
			for _, line := range coordinates.FindAllStringSubmatch(c.Log(node), -1) {
				if logged, _ := strconv.Atoi(line[1]); logged > epoch {
					last, epoch, newer = node, logged, true
				}
			}
		}
		return newer
	}
	for {
		c.awaitHealth(t)
		if require.Eventually(t, takenOver, promised, 100*time.Millisecond); epoch > 4 {
			break
		}
		c.Restart(last)
	}
	c.cutAndFinish(t, id, last, slices.DeleteFunc(nodes, func(node string) bool { return node == last }))
}

func TestDryRunGoesOnAtOnceWithoutTheNodeThatKeptItsDraft(t *testing.T) {
	t.Parallel()
	c := whole(t, startParcels(t))
	held, db := c.Hook("after-draft"), c.DB(1)
	id := record(t, db, "IMPORT INTO parcels FROM '"+c.WriteFile("a.csv", parcelsCSV(0, 5000))+"' WITH detached, dry_run, on_duplicate = 'replace'")["job_id"]
	held.Reached()
	c.Kill("node-3")
	held.Release()
	job := awaitEnd(t, db, id, time.Now().Add(30*time.Second), briefly) // what one lost node may cost
	require.Equal(t, "succeeded", job["state"], job["error"])
	require.Equal(t, "5000", job["rows"])
}

func TestJobThatWaitsForAnotherJobsMemoryHasNotStalled(t *testing.T) {
	t.Parallel()
	const stallLimit = 10 * time.Second
	// Each long row takes all of the readers' shared memory, and the tasks of nine jobs take all of the worker's.
	for name, hog := range map[string]struct{ jobs, firstRow int }{"a reader's": {1, 1_500_000}, "a task's": {9, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 48, Memory: "256MiB", Env: []string{"GOMAXPROCS=8"}})
			db := c.DB(1)
			execAll(t, db, "CREATE TABLE notes (body LONGTEXT)",
				"SET GLOBAL bulk_rate_limit = 1000000", fmt.Sprint("SET GLOBAL bulk_stall_seconds = ", stallLimit.Seconds()))
			var packed bytes.Buffer
			w := gzip.NewWriter(&packed)
			_, err := w.Write([]byte("body\n" + strings.Repeat("x", hog.firstRow) + strings.Repeat("\n"+strings.Repeat("y", 99), 600_000)))
			require.NoError(t, err)
			require.NoError(t, w.Close())
			url := c.WriteFile("long.csv.gz", packed.Bytes())
			var long []string
			for n := range hog.jobs {
				execAll(t, db, fmt.Sprintf("CREATE TABLE letters%d (body LONGTEXT)", n))
				long = append(long, record(t, db, fmt.Sprintf("IMPORT INTO letters%d FROM '%s' WITH detached", n, url))["job_id"])
				for record(t, db, "SHOW IMPORT JOB "+long[n])["phase"] != "encode" {
					briefly()
				}
			}
			for slices.Contains([]string{"", "0"}, record(t, db, "SHOW IMPORT JOB "+long[0])["rows"]) {
				briefly()
			}

			small := record(t, db, "IMPORT INTO notes FROM '"+c.WriteFile("a.csv", []byte("body\n"+strings.Repeat("x", hog.firstRow)))+"' WITH detached")["job_id"]
			time.Sleep(2 * stallLimit)
			job := record(t, db, "SHOW IMPORT JOB "+small)
			require.Equal(t, "running", job["state"], job["error"])
			for _, id := range long {
				execAll(t, db, "CANCEL IMPORT JOB "+id)
			}
			job = awaitEnd(t, db, small, time.Now().Add(promised), briefly)
			require.Equal(t, "succeeded", job["state"], job["error"])
		})
	}
}

func TestOneMetaDownAndAnotherRestarted(t *testing.T) {
	t.Parallel()
	c := whole(t, testcluster.Start(t, testcluster.Options{Metas: 3}))
	db := c.DB(1)
	execAll(t, db, createParcels)
	c.Kill("meta-1", "meta-2")
	c.Launch("meta-2")
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	_, err := db.ExecContext(ctx, "ALTER TABLE parcels COMMENT 'free'")
	require.NoError(t, err)
}

func TestQueuedJobsEndTogetherOnceAGroupHasLostItsLeases(t *testing.T) {
	needNamespaces(t)
	t.Parallel()
	c := startCluster(t, 6)
	order := asTheyJoined(c.Cluster)
	db := c.dbOf(order[5])
	execAll(t, db, createParcels)
	c.awaitHealth(t)
	held := c.Hook("after-claim")
	var ids []string
	for night := range 5 {
		url := c.WriteFile(fmt.Sprint(night, ".csv"), parcelsCSV(200*night, 200))
		ids = append(ids, record(t, db, "IMPORT INTO parcels FROM '"+url+"' WITH detached")["job_id"])
	}
	held.Reached()
	lapses := func(node string) int {
		return strings.Count(c.Log("meta-1")+c.Log("meta-2")+c.Log("meta-3"), `"node":"`+node+`","live":false`)
	}
	earlier := map[string]int{}
	for _, node := range order[:3] {
		earlier[node] = lapses(node)
		for _, meta := range []string{"meta-1", "meta-2", "meta-3"} {
			_, err := netns.Drop(netns.All, c.hosts[node], c.hosts[meta])
			require.NoError(t, err)
		}
	}
	deadline := time.Now().Add(promised)
	for node, count := range earlier {
		require.Eventually(t, func() bool { return lapses(node) > count }, promised, 100*time.Millisecond)
	}
	held.Release()
	var last map[string]string
	for _, id := range ids {
		last = awaitEnd(t, db, id, deadline, briefly)
	}
	require.Contains(t, last["error"], "lost its majority")
}
