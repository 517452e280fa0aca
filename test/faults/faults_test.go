//go:build linux

package faults

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"sync"
	"testing"

	"bulkhead/test/faults/check"
	"bulkhead/test/faults/netns"
	"bulkhead/test/testcluster"
	"bulkhead/test/unmet"
)

var (
	firstSeed    = flag.Uint64("first", 0, "the first seed")
	faults       = flag.Int("faults", len(kinds), "the number of seeds; the default has each kind of fault once")
	variantSeeds = flag.Int("variants", len(variants), "the number of seeds that strike a variant of the job; the default has each once")
	only         = flag.String("only", "", "run only the seeds whose description matches this regular expression")
	perSize      = flag.Int("clusters", 2, "clusters of each size that run side by side")
)

const (
	// trialsPerCluster lets one fault's leftovers meet later faults, and keeps the list of jobs short.
	trialsPerCluster = 10
	// A fault that misses its job is no run, and its seed is tried again.
	triesToHit = 4
	// Every so many seeds also have a trial with a builder that has no replica, and one with a merge. Neither shares a factor with the number of its kinds.
	foreignEvery, mergeEvery = 9, 17
	// The same goes for a trial with a sliced index build, and one with an inline import.
	slicedEvery, inlineEvery = 8, 8
	// And for one with an index on an expression.
	expressionEvery = 11
)

func TestMain(m *testing.M) {
	// The namespaces have no way out, so what the clusters are built from is fetched first.
	if out, err := exec.Command("go", "list", "-deps", "-tags", "gms_pure_go", "bulkhead/cmd/bulkhead").CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "%v: %s", err, out)
		os.Exit(1)
	}
	if _, err := testcluster.S3Binary(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	noNamespaces = netns.Enter()
	os.Exit(m.Run())
}

var noNamespaces error

func needNamespaces(t *testing.T) {
	if noNamespaces != nil {
		unmet.Skip(t, "the fault suite needs user namespaces and iproute2:", noNamespaces)
	}
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	needNamespaces(t)
	selected := regexp.MustCompile(*only)
	queues := map[int]chan scenario{}
	for _, nodes := range append([]int{foreignNodes}, clusterSizes...) {
		queues[nodes] = make(chan scenario, 5**faults+2**variantSeeds)
	}
	var scenarios []scenario
	// Backwards, since the last kinds take longest.
	for i := *faults - 1; i >= 0; i-- {
		seed := *firstSeed + uint64(i)
		scenarios = append(scenarios, draw(seed))
		if seed%foreignEvery == 0 {
			scenarios = append(scenarios, drawForeign(seed))
		}
		if seed%mergeEvery == 0 {
			scenarios = append(scenarios, drawMerge(seed))
		}
		if seed%inlineEvery == 1 {
			scenarios = append(scenarios, drawInline(seed))
		}
		if seed%expressionEvery == 0 {
			scenarios = append(scenarios, drawOnExpression(seed))
		}
		if seed%slicedEvery == 0 {
			scenarios = append(scenarios, drawSliced(seed))
		}
	}
	for i := range uint64(*variantSeeds) {
		scenarios = append(scenarios, drawVariant(*firstSeed+i))
		if (*firstSeed+i)%transformEvery == 0 {
			scenarios = append(scenarios, transforming.draw(*firstSeed+i))
		}
	}
	for _, s := range scenarios {
		if selected.MatchString(s.String()) && s.possible() {
			queues[s.nodes] <- s
		}
	}
	var (
		lanes   sync.WaitGroup
		results results
	)
	for nodes, queue := range queues {
		close(queue)
		for range *perSize {
			lanes.Go(func() {
				for len(queue) > 0 && t.Context().Err() == nil {
					t.Run("cluster", func(t *testing.T) { results.work(t, startCluster(t, nodes), queue) })
				}
			})
		}
	}
	lanes.Wait()
	fmt.Printf("\n%s\n%s\n%s\n%s\n%d trials failed, and %d more missed their job and were not counted.\n\n",
		results.byKind.Table("Fault"), results.byRole.Table("Victim"), results.byPhase.Table("Phase"), results.byJob.Table("Job"), results.failed, results.missed)
}

type results struct {
	mu                             sync.Mutex
	byKind, byRole, byPhase, byJob check.Tally
	failed, missed                 int
}

// work runs scenarios on one cluster, until it has had its share or one has failed.
func (r *results) work(t *testing.T, c *cluster, queue <-chan scenario) {
	for range trialsPerCluster {
		if s, ok := <-queue; !ok || !r.hit(t, c, s) {
			return
		}
	}
}

// hit runs a scenario until its fault has hit the job, and is false as soon as a run fails.
func (r *results) hit(t *testing.T, c *cluster, s scenario) bool {
	for range triesToHit {
		var recovery *check.Recovery
		passed := t.Run(s.String(), func(t *testing.T) { recovery = c.try(t, s) })
		if r.add(s, recovery, passed); !passed || recovery != nil {
			return passed
		}
	}
	t.Errorf("%v never hit its job", s)
	return true
}

func (r *results) add(s scenario, recovery *check.Recovery, passed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !passed {
		r.failed++
	} else if recovery == nil {
		r.missed++
	}
	if recovery != nil {
		r.byKind.Add(s.kind.name, *recovery)
		r.byRole.Add(string(s.role), *recovery)
		r.byPhase.Add(s.phase.name, *recovery)
		r.byJob.Add(s.jobName(), *recovery)
	}
}
