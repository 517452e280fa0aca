package virtual

import (
	"database/sql"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func execute(t *testing.T, db *sql.DB, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		_, err := db.Exec(statement)
		require.NoError(t, err, statement)
	}
}

func count(t *testing.T, db *sql.DB, query string) (n int) {
	t.Helper()
	require.NoError(t, db.QueryRow(query).Scan(&n), query)
	return n
}

func createTable(t *testing.T, c *Cluster) {
	execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d", "CREATE TABLE d.t (id BIGINT PRIMARY KEY, tracking VARCHAR(32) UNIQUE)")
}

func TestAnImportOutlastsTheLossOfAnyMember(t *testing.T) {
	const files, rowsPerFile = 10, 1000
	faults := map[string]func(*Cluster, *Member){
		"isolated": (*Cluster).Isolate,
		"paused":   (*Cluster).Pause,
		"stopped":  func(_ *Cluster, m *Member) { m.Stop() },
		"killed":   func(_ *Cluster, m *Member) { m.Kill() },
		"dark":     func(_ *Cluster, m *Member) { m.LosePower() },
	}
	for name, fault := range faults {
		for victim, role := range []string{"meta", "coordinator", "worker"} {
			t.Run(role+"-"+name, func(t *testing.T) {
				t.Parallel()
				Test(t, Config{}, func(t *testing.T, c *Cluster) {
					for f := range files {
						text := "id,tracking\n"
						for id := f * rowsPerFile; id < (f+1)*rowsPerFile; id++ {
							text += fmt.Sprintf("%d,T-%d\n", id, id)
						}
						c.WriteFile(fmt.Sprint(f, ".csv"), text)
					}
					createTable(t, c)
					time.Sleep(5 * time.Second)
					execute(t, c.Nodes[0].DB("d"), "SET GLOBAL bulk_rate_limit = 10000", "IMPORT INTO t FROM 'file://*.csv' WITH detached")
					time.Sleep(time.Second)
					db := c.Nodes[2].DB("d")
					require.Zero(t, count(t, db, "SELECT COUNT(*) FROM t"), "the fault would come too late")

					fault(c, c.Members()[victim])
					if role == "meta" { // which is the only one
						time.Sleep(10 * time.Second)
						c.Heal()
					}
					time.Sleep(2 * time.Minute)
					require.Equal(t, files*rowsPerFile, count(t, db, "SELECT COUNT(*) FROM t"))

					c.Heal()
					c.AwaitServing()
					for _, m := range c.Nodes {
						require.Equal(t, files*rowsPerFile, count(t, m.DB("d"), "SELECT COUNT(*) FROM t WHERE tracking > ''"))
					}
				})
			})
		}
	}
}

func TestConfirmedWritesOutlastAPowerLossOfAllMembers(t *testing.T) {
	t.Parallel()
	Test(t, Config{}, func(t *testing.T, c *Cluster) {
		createTable(t, c)
		var confirmed []string
		for round := range 5 {
			var writer sync.WaitGroup
			writer.Go(func() {
				db := c.Nodes[round%3].DB("d")
				for id := round * 1e6; c.Meta.Up(); id++ {
					if _, err := db.Exec(fmt.Sprintf("INSERT INTO t VALUES (%d, 'T-%d')", id, id)); err != nil {
						return
					}
					confirmed = append(confirmed, fmt.Sprint(id))
				}
			})
			time.Sleep(200 * time.Millisecond)
			var losses sync.WaitGroup
			for _, m := range c.Members() {
				losses.Go(m.LosePower)
			}
			losses.Wait()
			c.Heal()
			writer.Wait()
			time.Sleep(20 * time.Second)
			require.Equal(t, len(confirmed), count(t, c.Nodes[0].DB("d"), "SELECT COUNT(*) FROM t WHERE id IN ("+strings.Join(confirmed, ",")+")"))
		}
		require.Positive(t, c.Nodes[0].LostWrites.Load(), "the disk has lost nothing, so nothing was tested")
	})
}

func TestAOneWayCutHoldsBytesBackUntilTheSenderGivesUp(t *testing.T) {
	t.Parallel()
	Test(t, Config{}, func(t *testing.T, c *Cluster) {
		a, b := c.Nodes[0], c.Nodes[1]
		port, err := b.process.Load().endpoint.Listen(b.addr(9))
		require.NoError(t, err)
		near, err := a.process.Load().endpoint.connect(link{a.ip, b.ip}, b.addr(9))
		require.NoError(t, err)
		far, err := port.Accept()
		require.NoError(t, err)
		send := func(from net.Conn) {
			_, err := from.Write([]byte{1})
			require.NoError(t, err)
		}
		receive := func(to net.Conn) error {
			require.NoError(t, to.SetDeadline(time.Now().Add(time.Second)))
			_, err := to.Read(make([]byte, 1))
			return err
		}

		c.Cut(a, b)
		send(near)
		require.ErrorIs(t, receive(far), os.ErrDeadlineExceeded)
		send(far)
		require.NoError(t, receive(near))
		c.Heal()
		require.NoError(t, receive(far))

		c.Cut(a, b)
		send(near)
		time.Sleep(mostUnacknowledged + time.Second)
		require.ErrorIs(t, receive(near), syscall.ETIMEDOUT)
		c.Heal()
		require.ErrorIs(t, receive(far), io.EOF)
	})
}

func TestAHangEndsWithTheStacksOfItsCulprits(t *testing.T) {
	hangs := map[string]func(){
		"has not ended after": func() { select {} },
		"needs a wait.Mutex": func() {
			var mu sync.Mutex
			mu.Lock()
			time.AfterFunc(time.Second, mu.Unlock)
			mu.Lock()
			defer mu.Unlock()
		},
	}
	for message, hang := range hangs {
		t.Run(message, func(t *testing.T) {
			t.Parallel()
			if os.Getenv(folderVariable) != "" {
				Test(t, Config{Limit: time.Minute}, func(*testing.T, *Cluster) { hang() })
			}
			output, err := childCommand(t, t.TempDir()).CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), message)
			require.Contains(t, string(output), "virtual_test.go")
		})
	}
}
