//go:build linux

package promises

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/faults/netns"
	"bulkhead/test/upgrade/nextrelease"
)

var (
	duration = flag.Duration("promises", 0, "begin new rounds and faults for this long")
	seed     = flag.Uint64("seed", 1, "fixes the data, the stories and the faults, but not the timing")
	plays    = flag.String("games", "", "what a busy cluster plays at once, with commas, in place of its usual games")
	also     = flag.String("also", "", "what a busy cluster plays besides, with commas")
	keep     = flag.Bool("keep", false, "keep the logs of a run that passes too")
	hooks    = flag.String("hooks", "", "test hooks to set throughout, with commas, in a build that has them")
	without  = flag.String("without", "", "guards of package mutation to take out, with commas, to see the check fail")

	firstShards = flag.Int("shards", 8, "of each cluster; with 96, any batches that wait together are loaded as one")
)

func TestMain(m *testing.M) {
	flag.Parse()
	if *duration > 0 {
		if err := netns.Enter(); err != nil {
			log.Fatal(err)
		}
	}
	os.Exit(m.Run())
}

// TestPromisesHold runs three clusters. One keeps the past, and one collects and merges it at once. The third has
// few jobs, since each change of the catalog makes every replica ask the others before its next read.
func TestPromisesHold(t *testing.T) {
	if *duration == 0 {
		t.Skip("runs only with -promises DURATION")
	}
	busy := chosenGames(t, "tickets,table,table,invoices,meters,trails")
	for i, name := range []string{"remembering", "forgetting"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, startCluster(t, name == "remembering"), 2**seed+uint64(i), striker.strikeUntil, busy...)
		})
	}
	t.Run("quiet", func(t *testing.T) {
		t.Parallel()
		c := startCluster(t, true)
		c.quiet = true
		check(t, c, ^*seed, striker.strikeUntil, playTickets, playMeters)
	})
}

// TestPromisesOutlastUpheavals runs two clusters. One is upgraded while it serves, and one loses whole zones.
func TestPromisesOutlastUpheavals(t *testing.T) {
	if *duration == 0 {
		t.Skip("runs only with -promises DURATION")
	}
	busy := chosenGames(t, "tickets,table,lakes,invoices,swaps,flood,rush")
	t.Run("upgrade", func(t *testing.T) {
		t.Parallel()
		next, c := nextrelease.Build(t), startCluster(t, *seed%2 == 0)
		c.binary = next
		check(t, c, 2**seed, striker.upgradeUntil, busy...)
	})
	t.Run("zones", func(t *testing.T) {
		t.Parallel()
		check(t, startCluster(t, *seed%2 == 1), 2**seed+1, striker.strikeZonesUntil, busy...)
	})
}

// chosenGames returns those of the flag, or else the usual ones, and any that are played besides.
func chosenGames(t *testing.T, usual string) (chosen []game) {
	for name := range strings.SplitSeq(strings.TrimSuffix(cmp.Or(*plays, usual)+","+*also, ","), ",") {
		require.Contains(t, games, name)
		chosen = append(chosen, games[name])
	}
	return chosen
}

// A game plays one round on tables of its own.
type game func(c *cluster, name string, random *rand.Rand) Record

var games = map[string]game{
	"table": playTable, "invoices": playInvoices, "trails": playTrails, "tickets": playTickets, "meters": playMeters,
	"lakes": playLakes, "swaps": playSwaps, "flood": playFlood, "rush": playRush,
	"drops": playDrops, "chimes": playChimes, "charges": playCharges,
}

func check(t *testing.T, c *cluster, seed uint64, strikeUntil func(striker, time.Time), lanes ...game) {
	folder, err := os.MkdirTemp("", "promises-")
	require.NoError(t, err)
	report := &report{t: t, folder: folder, counts: map[string]int{}}
	defer report.finish(c)

	end := time.Now().Add(*duration)
	var clients sync.WaitGroup
	defer clients.Wait()
	for lane, play := range lanes {
		clients.Go(func() {
			for round := 0; time.Now().Before(end); round++ {
				name := fmt.Sprintf("lane%d_round%d", lane, round)
				report.judge(name, play(c, name, rand.New(rand.NewPCG(seed, uint64(lane<<32+round)))))
			}
		})
	}
	strikeUntil(striker{c, t, rand.New(rand.NewPCG(seed, seed)), report}, end)
}

// report judges each round as it ends, and keeps the evidence of those that break a promise.
type report struct {
	t      *testing.T
	folder string

	mu      sync.Mutex
	counts  map[string]int
	longest Request
	// outages are the times in which two members were out. The last has no end while it lasts.
	outages []outage
}

type outage struct{ from, to time.Time }

// allowAborts lets jobs give up until its result is called. They must still end in time.
func (r *report) allowAborts() (end func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outages = append(r.outages, outage{from: time.Now()})
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.outages[len(r.outages)-1].to = time.Now()
	}
}

func (r *report) excuses(f Finding) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return f.Verdict == GaveUp && slices.ContainsFunc(r.outages, func(o outage) bool {
		return f.Aborted.Back.After(o.from) && (o.to.IsZero() || f.Aborted.Sent.Before(o.to))
	})
}

func (r *report) count(what string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[what]++
}

var digits = regexp.MustCompile(`\d[\d.:-]*`)

func (r *report) judge(name string, record Record) {
	r.count("rounds")
	for _, request := range record.Requests() {
		verb, _, _ := strings.Cut(request.Text, " ")
		r.count("requests")
		r.count(fmt.Sprintf("request %s: %s", verb, request.Outcome))
		if request.Outcome == Retry || request.Outcome == Unknown || request.Outcome == Aborted {
			r.count(fmt.Sprintf("cause of %s: %.130s", request.Outcome, digits.ReplaceAllString(request.Error, "N")))
		}
		r.mu.Lock()
		if request.Back.Sub(request.Sent) > r.longest.Back.Sub(r.longest.Sent) {
			r.longest = request
		}
		r.mu.Unlock()
	}
	found := slices.DeleteFunc(record.Judge(), r.excuses)
	shown := map[Verdict]int{}
	for _, finding := range found {
		r.count("finding: " + string(finding.Verdict))
		shown[finding.Verdict]++
		if shown[finding.Verdict] <= 3 {
			r.t.Errorf("%s: %s: %s", name, finding.Verdict, finding.Evidence)
		}
	}
	if len(found) > 0 {
		text, err := json.MarshalIndent(record, "", " ")
		assert.NoError(r.t, err)
		assert.NoError(r.t, os.WriteFile(filepath.Join(r.folder, name+".json"), text, 0o600))
	}
}

func (r *report) finish(c *cluster) {
	var lines []string
	for _, what := range slices.Sorted(maps.Keys(r.counts)) {
		lines = append(lines, fmt.Sprintf("%7d %s", r.counts[what], what))
	}
	r.t.Logf("\n%s\nlongest: %s", strings.Join(lines, "\n"), r.longest)
	for _, verb := range []string{"IMPORT", "SELECT"} {
		assert.Positive(r.t, r.counts["request "+verb+": done"], "no %s succeeded, so the run shows nothing", verb)
	}
	for _, kind := range []string{"joint", "delta", "iceberg"} {
		sent := func(line string) bool { return strings.Contains(line, "request "+kind) }
		if slices.ContainsFunc(lines, sent) {
			assert.Positive(r.t, r.counts["request "+kind+": done"], "every %s import was refused", kind)
		}
	}
	if !r.t.Failed() && !*keep {
		assert.NoError(r.t, os.Remove(r.folder))
		return
	}
	for _, member := range c.Local.Members {
		path := filepath.Join(r.folder, member.Name+".log")
		assert.NoError(r.t, os.WriteFile(path, []byte(c.Log(member.Name)), 0o600))
	}
	r.t.Log("the records and logs are in", r.folder)
}
