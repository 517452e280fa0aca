package virtual

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
)

// correctionCosts are those of one job.
type correctionCosts struct {
	Sent       wire.Traffic
	RoundTrips float64
}

// chargedFile has some of a night's rows. Their tracking numbers begin with the prefix.
func chargedFile(file, rows int, prefix string, charge int) string {
	var text strings.Builder
	text.WriteString("id,tracking,charge\n")
	for row := uint64(file * rows); row < uint64((file+1)*rows); row++ {
		fmt.Fprintf(&text, "%d,%s%018d,%d\n", row*0x9e3779b97f4a7c15%(1<<62), prefix, row*0xbf58476d1ce4e5b9%(1<<59), charge)
	}
	return text.String()
}

func requireSoundIndexes(t *testing.T, c *Cluster) {
	var table, op, kind, verdict string
	require.NoError(t, c.Nodes[2].DB("d").QueryRow("CHECK TABLE t").Scan(&table, &op, &kind, &verdict))
	require.Equal(t, "OK", verdict)
}

func createChargedTable(t *testing.T, c *Cluster) {
	execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d", "CREATE TABLE d.t (id BIGINT PRIMARY KEY, tracking VARCHAR(32) UNIQUE, charge INT, KEY (charge))")
}

func TestCorrectionsCallEveryPeerOnlyForWhatMustTravel(t *testing.T) {
	t.Parallel()
	const nodes, files, rowsPerFile, roundTrip = 30, 90, 700, 20 * time.Millisecond
	spent := Compute(t, Config{Nodes: nodes, Shards: 4 * nodes}, func(t *testing.T, c *Cluster) map[string]correctionCosts {
		createChargedTable(t, c)
		db := c.Nodes[0].DB("d")
		for f := range files {
			c.WriteFile(fmt.Sprintf("night/%02d.csv", f), chargedFile(f, rowsPerFile, "T", 1))
			c.WriteFile(fmt.Sprintf("charges/%02d.csv", f), chargedFile(f, rowsPerFile, "T", 2))
			c.WriteFile(fmt.Sprintf("updates/%02d.csv", f), chargedFile(f, rowsPerFile, "T", 3))
			c.WriteFile(fmt.Sprintf("numbers/%02d.csv", f), chargedFile(f, rowsPerFile, "X", 4))
		}
		c.WriteFile("night/others.csv", chargedFile(files, 2*rowsPerFile, "T", 0))
		execute(t, db, "IMPORT INTO t FROM 's3://files/night/*.csv'")
		c.WriteFile("night/99.csv", "id,tracking,charge\n-1,new,0\n")
		for _, from := range c.Members() {
			for _, to := range c.Members() {
				if from != to {
					c.Delay(from, to, roundTrip/2)
				}
			}
		}
		defer testhook.Set("before-count")() // a census would read the whole night, so none may be needed
		spent := map[string]correctionCosts{}
		for i, job := range [][2]string{{"night", "replace"}, {"charges", "replace"}, {"updates", "update"}, {"numbers", "replace"}} {
			time.Sleep(3 * time.Second)
			before, began := wire.Sent(), time.Now()
			execute(t, db, fmt.Sprintf("IMPORT INTO t FROM 's3://files/%s/??.csv' WITH on_duplicate = '%s'", job[0], job[1]))
			spent[job[0]] = correctionCosts{wire.Sent().Plus(-1, before), float64(time.Since(began)) / float64(roundTrip)}
			require.Equal(t, files*rowsPerFile*(i+1), count(t, db, "SELECT SUM(charge) FROM t"))
		}
		require.Equal(t, files*rowsPerFile, count(t, db, "SELECT COUNT(*) FROM t WHERE tracking LIKE 'X%'"))
		requireSoundIndexes(t, c)
		return spent
	})
	t.Logf("%+v", spent)
	for _, job := range []string{"night", "charges", "updates"} {
		require.Less(t, spent[job].Sent.Bytes, spent["numbers"].Sent.Bytes*3/4, job)
		require.Less(t, spent[job].Sent.Calls, spent["numbers"].Sent.Calls-nodes*nodes/2, job)
	}
}

func TestCorrectionsOutlastTheLossOfANodeInTheirLastPass(t *testing.T) {
	const files, rowsPerFile = 70, 50
	for _, hook := range []string{"after-restamp", "before-deletions", "before-publish"} {
		for victim, role := range []string{"coordinator", "worker"} {
			t.Run(role+"-"+hook, func(t *testing.T) {
				t.Parallel()
				Test(t, Config{Nodes: 4, Shards: 12}, func(t *testing.T, c *Cluster) {
					createChargedTable(t, c)
					for f := range files {
						c.WriteFile(fmt.Sprintf("night/%02d.csv", f), chargedFile(f, rowsPerFile, "T", 1))
						c.WriteFile(fmt.Sprintf("again/%02d.csv", f), chargedFile(f, rowsPerFile, "T", 2))
					}
					c.WriteFile("again/renamed.csv", chargedFile(0, 2, "X", 2)) // so that a few shards' tasks have entries for others
					first, last := c.Nodes[0].DB("d"), c.Nodes[2].DB("d")
					execute(t, first, "IMPORT INTO t FROM 's3://files/night/*.csv'")
					release := testhook.Set(hook)
					execute(t, first, "IMPORT INTO t FROM 's3://files/again/*.csv' WITH on_duplicate = 'replace', detached")
					time.Sleep(2 * time.Second)
					require.Equal(t, 1, jobsWhere(t, last, "state = 'running'"), "the fault would come too late")
					c.Nodes[victim].Kill()
					release()
					time.Sleep(time.Minute)
					require.Equal(t, 2*files*rowsPerFile, count(t, last, "SELECT SUM(charge) FROM t"))
					require.Equal(t, 2, count(t, last, "SELECT COUNT(*) FROM t WHERE tracking LIKE 'X%'"))
					c.Nodes[victim].Start()
					c.AwaitServing()
					requireSoundIndexes(t, c)
				})
			})
		}
	}
}
