//go:build testhooks

package virtual

import (
	"database/sql"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/testhook"
)

var (
	firstStorm = flag.Uint64("storm", 1, "the first seed of the storms of batches")
	storms     = flag.Uint64("storms", 2, "how many to play")
)

// stormBatch is sent until its outcome is known. Its number is in each of its rows.
type stormBatch struct {
	table, options string
	number         int
	ids            []int
	sent, ended    time.Time
	job            sqlclient.Job
}

func (b *stormBatch) String() string {
	return fmt.Sprintf("batch %d WITH %s: job %d, from %v to %v", b.number, b.options, b.job.ID, b.sent.Sub(Epoch), b.ended.Sub(Epoch))
}

type storm struct {
	*ticking
	pools   []*sql.DB
	sending sync.WaitGroup
	batches []*stormBatch
}

const stormLength, busyKeys = 20 * time.Second, 150

// finalError matches those that no fault explains.
var finalError = regexp.MustCompile(`^Error (?:1062|1064|1105|1146)\b`)

// insist sends a statement to one node after another, as a partner would.
func (s *storm) insist(statement string) sqlclient.Job {
	for began := time.Now(); ; time.Sleep(500 * time.Millisecond) {
		jobs, err := sqlclient.Jobs(s.Context(), s.pools[rand.N(len(s.pools))], statement)
		if err == nil {
			return jobs[0]
		} else if finalError.MatchString(err.Error()) || time.Since(began) > 3*time.Minute {
			s.Errorf("%s at %v: %v", statement, time.Since(Epoch), err)
			return sqlclient.Job{}
		}
	}
}

// launch sends some batches twice at once. A label or the ledger must keep each from loading twice.
func (s *storm) launch(r *rand.Rand) {
	kinds := []string{replacing, replacing, skipping, "reload", "skip_loaded"}
	b := &stormBatch{table: "t", number: len(s.batches) + 1, sent: time.Now(), options: kinds[r.IntN(len(kinds))]}
	s.batches = append(s.batches, b)
	if !strings.HasPrefix(b.options, "on_duplicate") {
		b.table = "keyless"
	}
	var rows []string
	for _, id := range r.Perm(busyKeys)[:1+r.IntN(4)] {
		b.ids, rows = append(b.ids, id), append(rows, fmt.Sprintf("%d,%d-%d,%[3]d", id, id, b.number))
	}
	options := b.options
	if options != "skip_loaded" {
		options += fmt.Sprintf(", label = 'l%d'", b.number)
	}
	statement := strings.Replace(s.batch(strings.Join(rows, " "), options), "INTO t", "INTO "+b.table, 1)
	s.sending.Go(func() { b.job, b.ended = s.insist(statement), time.Now() })
	if later := time.Duration(r.IntN(1500)) * time.Millisecond; r.IntN(3) == 0 {
		s.sending.Go(func() {
			time.Sleep(later)
			s.insist(statement)
		})
	}
}

// disturb holds ticks at one step, so that they overlap, and strikes a member meanwhile.
func (s *storm) disturb(r *rand.Rand) {
	hooks := []string{"before-group", "before-prepare", "after-prepare", "before-group-publish", "before-link"}
	hook, members := hooks[r.IntN(len(hooks))], s.Members()
	victim, other := members[r.IntN(len(members))], s.Nodes[r.IntN(len(s.Nodes))]
	release := testhook.Set(hook)
	time.Sleep(time.Duration(r.IntN(2500)) * time.Millisecond)
	faults := []func(){
		victim.Kill, victim.LosePower, func() { s.Pause(victim) }, func() { s.Isolate(victim) },
		func() { s.Cut(victim, other) }, func() { s.Delay(victim, other, 400*time.Millisecond) }, func() {},
	}
	fault := r.IntN(len(faults))
	s.Logf("%v: after a hold at %s, fault %d strikes %s, beside %s", time.Since(Epoch), hook, fault, victim.Name, other.Name)
	if victim != other {
		faults[fault]()
	}
	release()
	time.Sleep(time.Duration(r.IntN(6000)) * time.Millisecond)
	s.Heal()
	time.Sleep(time.Second)
}

func (s *storm) check() {
	rows, bringers := 0, map[int][]*stormBatch{}
	for _, b := range s.batches {
		if b.table == "keyless" {
			assert.Equal(s, len(b.ids), count(s.T, s.db, fmt.Sprint("SELECT COUNT(*) FROM keyless WHERE n = ", b.number)), b.String())
			continue
		}
		assert.EqualValues(s, len(b.ids), b.job.Rows+b.job.DuplicateRows, b.String())
		rows += int(b.job.Rows - b.job.ReplacedRows)
		for _, id := range b.ids {
			bringers[id] = append(bringers[id], b)
		}
	}
	assert.Equal(s, len(bringers), rows, "the jobs' counts add up")
	assert.Equal(s, len(bringers), count(s.T, s.db, "SELECT COUNT(*) FROM t"))
	for id, all := range bringers {
		winner := s.batches[count(s.T, s.db, fmt.Sprint("SELECT n FROM t WHERE id = ", id))-1]
		assert.Contains(s, all, winner)
		assert.False(s, slices.ContainsFunc(all, func(b *stormBatch) bool {
			return b.options == replacing && b.sent.After(winner.ended) || winner.options == skipping && b.ended.Before(winner.sent)
		}), "row %d is that of %v", id, winner)
	}
	for _, table := range []string{"t", "keyless"} {
		_, err := sqlclient.Check(s.Context(), s.db, table)
		require.NoError(s, err)
	}
}

func TestAStormOfBatchesIsLoadedOnceAndInOrder(t *testing.T) {
	t.Parallel()
	for seed := *firstStorm; seed < *firstStorm+*storms; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			Test(t, Config{Seed: seed, Nodes: 3 + int(seed%3), Shards: 6}, func(t *testing.T, c *Cluster) {
				if testhook.Set("always-group"); seed%4 != 0 {
					testhook.Set("always-relay")
				}
				execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d", "CREATE TABLE d.t (id BIGINT PRIMARY KEY, code VARCHAR(16) UNIQUE, n INT)",
					"CREATE TABLE d.keyless (id BIGINT, code VARCHAR(16), n INT, KEY (n))")
				s := &storm{ticking: &ticking{Cluster: c, T: t, db: c.Nodes[0].DB("d")}}
				for _, node := range c.Nodes {
					s.pools = append(s.pools, node.DB("d"))
				}
				until := time.Now().Add(stormLength)
				var others sync.WaitGroup
				others.Go(func() {
					for r := rand.New(rand.NewPCG(seed, 1)); time.Now().Before(until); {
						s.disturb(r)
					}
				})
				others.Go(func() {
					for i := 0; time.Now().Before(until); i++ {
						time.Sleep(2 * time.Second)
						// A fault may fail either, and then the other.
						_, _ = s.pools[i%len(s.pools)].Exec([]string{"CREATE UNIQUE INDEX by_n ON t (n, id)", "DROP INDEX by_n ON t"}[i%2])
					}
				})
				for r := rand.New(rand.NewPCG(seed, 2)); time.Now().Before(until); time.Sleep(time.Duration(r.IntN(250)) * time.Millisecond) {
					s.launch(r)
				}
				others.Wait()
				s.sending.Wait()
				c.AwaitServing()
				s.check()
			})
		})
	}
}
