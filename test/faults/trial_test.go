//go:build linux

package faults

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/storage/health"
	"bulkhead/test/faults/check"
	"bulkhead/test/faults/history"
	"bulkhead/test/faults/workload"
	"bulkhead/test/margin"
	"bulkhead/test/testcluster"
)

const (
	nightRows = 12_000
	// Wide rows make a night too large for the memory in which a node keeps task output.
	narrowNote, wideNote = 40, 3_600
	// With the base night and the edited one, so many are as many overlapping loads as an index bears unmerged.
	smallNights = 14
)

// stretchedRates, in bytes a second on each node, make a phase long enough to strike in. A build's files are packed, so it has fewer bytes.
var stretchedRates = map[phase]int{encoding: 300_000, building: 100_000}

// longRate, in bytes a second on each node, makes a night take several seconds.
const longRate = 150_000

// retentions has one so short that deleted rows are collected, and their runs unpacked, while faults strike.
var retentions = [2]string{"DEFAULT", "2"}

// trial is one round with one fault.
type trial struct {
	scenario
	*cluster
	t      *testing.T
	ctx    context.Context
	random *rand.Rand
	round  *workload.Round

	coordinator, victim string
	jobID               int64
	stagedBefore        map[string]bool
	holds               []*testcluster.Hook
	merge               *testcluster.Hook
	heals               []func()
	background, aside   sync.WaitGroup

	alone     bool // the rival waits for the fault's end, since it could not succeed before
	missed    bool
	cancelled bool
}

// try runs a scenario. It returns no recovery if the fault missed the job.
func (c *cluster) try(test *testing.T, s scenario) *check.Recovery {
	bound := *c
	bound.Cluster = c.For(test)
	ctx, cancel := context.WithCancel(context.Background())
	t := &trial{scenario: s, cluster: &bound, t: test, ctx: ctx, random: rand.New(rand.NewPCG(s.seed, 1))}
	test.Cleanup(func() {
		cancel()
		t.background.Wait()
		t.keepEvidence()
	})
	t.awaitHealth(test)
	require.NoError(test, t.set(ctx, "version_retention_seconds", retentions[s.seed%2]))
	if s.kind.arrange != nil {
		s.kind.arrange(t)
	}
	t.begin()
	stop := t.round.Traffic(ctx, 150*time.Millisecond)
	require.NoError(test, t.round.CorrectBefore(ctx, s.job))
	fault := t.disturb()
	require.NoError(test, t.round.Finish(ctx))
	t.awaitHealth(test)
	require.NoError(t.t, t.round.AwaitCount(t.ctx))
	stop()

	h := judge(test, t.round)
	took, limit := check.Nearest(h)
	margin.Note(test, took.Seconds(), limit.Seconds(), "s")
	if c.previous != nil {
		judge(test, c.previous)
		require.NoError(test, c.previous.Drop(ctx))
		require.NoError(test, os.RemoveAll(c.previous.Dir))
	}
	c.previous = t.round
	for _, node := range names(t.Local.Nodes()) {
		require.Eventually(test, func() bool { return len(t.files(node, "bulk/job-*")) == 0 }, time.Minute, 10*time.Millisecond, "%s keeps a job's scratch files", node)
	}
	if recovery, ok := check.Recover(h, fault); ok {
		test.Logf("the job %s after %v", recovery.Job.State, recovery.Took.Round(time.Millisecond))
		return &recovery
	}
	return nil
}

func judge(t *testing.T, round *workload.Round) *history.History {
	h, broken, err := round.Judge(t.Context())
	require.NoError(t, err)
	for _, violation := range broken {
		t.Errorf("%s: %v", round.Database, violation)
	}
	return h
}

func (t *trial) begin() {
	config := workload.Config{Nodes: t.dbs, Seed: t.seed, Rows: nightRows, NoteSize: narrowNote, Publish: workload.InPlace}
	config.Rows, config.Transformed = cmp.Or(t.variant.rows, config.Rows), t.variant.transformed
	config.IndexOnExpression = t.variant.onExpression
	if t.kind.wideRows {
		config.Rows, config.NoteSize = nightRows*t.nodes, wideNote
	} else if t.job == workload.IndexBuild && (t.phase.hook == "" || t.kind.spills || t.variant.long) {
		config.Rows *= 5 // or its scan and its files would be too short to stretch, and its entries too few to spill
	} else if t.variant.large {
		config.Rows *= 5
	}
	config.Files, config.Swap, config.Corrections = t.variant.files, t.variant.swap, t.variant.corrects()
	if config.DeletesAreJobs = config.Corrections; config.Corrections {
		t.Hook("delete-as-job")
	}
	if config.Corrections && t.seed%4 == 2 { // which of two input rows wins must not depend on how they are sorted
		t.setForNow("bulk_sort_memory", 16384)
	}
	if t.variant.inline {
		t.AllowInlineLoads()
	}
	if t.variant.sliced {
		t.Hook("small-slices")
	}
	if t.variant.long {
		config.Rows = max(config.Rows, nightRows*t.nodes/3)
		t.setForNow("bulk_rate_limit", longRate)
	}
	if t.kind.fromS3 || config.Files > 0 {
		config.Publish = t.store.publish
	}
	if t.phase == merging {
		config.SmallNights = smallNights
		t.merge = t.Hook(merging.hook)
	}
	config.Database = fmt.Sprintf("seed%d_%s", t.seed, time.Now().Format("150405"))
	config.Dir = filepath.Join(t.Local.FileRoot, config.Database)
	var err error
	t.round, err = workload.Begin(t.ctx, config)
	require.NoError(t.t, err)
}

// disturb takes the job to its phase, strikes, and heals once the job has come through.
func (t *trial) disturb() history.Fault {
	t.reachPhase()
	if t.variant.sliced && t.loadsRivalFirst() {
		require.NoError(t.t, t.round.Load(t.ctx, t.rival()))
	}
	if t.variant.swap {
		wait := t.round.QueueSwap(t.ctx, workload.QueueWithin)
		t.aside.Go(func() { t.check(wait()) })
	}
	fault := history.Fault{Kind: t.kind.name, Start: history.Now(), Job: t.jobID, Bearable: !t.kind.mayAbort && !t.kind.mayDelay, ShardsKept: t.kind.mayDelay}
	t.kind.strike(t)
	struck := history.Now()
	if t.role != several {
		fault.Node = t.number(t.victim)
	}
	t.t.Logf("%v struck %s; job %d is coordinated by %s", fault.Start, t.victim, t.jobID, t.coordinator)
	if !t.alone {
		t.background.Go(func() { _ = t.round.Load(t.ctx, t.rival()) }) // Finish reports a job that keeps failing
	}
	if !t.alone && t.seed%2 == 1 {
		t.aside.Go(func() { t.check(t.round.LoadTwins(t.ctx)) })
	}
	if t.number(t.victim) > 0 && !t.alone { // a job that begins on the member at fault
		t.sendAside(t.victim, history.DoomedNight)
	}
	if t.variant.corrects() && !t.alone {
		t.aside.Go(func() { t.check(t.round.Copy(t.ctx)) })
	}
	t.background.Go(func() { t.round.DropIndex(t.ctx) })
	t.release()
	if t.phase.hook == "" && !t.variant.long {
		t.background.Go(func() {
			// At full speed the job could end before the next poll, and the fault would not count.
			for !t.ended() && !t.seenRunning(struck) && t.ctx.Err() == nil {
				time.Sleep(20 * time.Millisecond)
			}
			t.check(t.set(t.ctx, "bulk_rate_limit", "DEFAULT"))
		})
	}

	deadline := fault.Start.Add(check.EndWithin)
	switch lasts := t.kind.lasts; {
	case lasts[1] > 0:
		time.Sleep(time.Duration(lasts[0]*1000+t.random.IntN((lasts[1]-lasts[0])*1000)) * time.Millisecond)
	case t.kind.endsWithJob:
		time.Sleep(pastLease)
		t.awaitEnd(deadline)
	default:
		t.awaitEnd(deadline)
		ctx, cancel := context.WithTimeout(t.ctx, deadline.Sub(history.Now()))
		defer cancel()
		_ = t.round.AddColumn(ctx) // the checker notices if none got through
	}
	for _, heal := range t.heals {
		heal()
	}
	fault.End = history.Now()
	t.t.Logf("%v healed", fault.End)
	t.awaitEnd(deadline)
	t.aside.Wait()
	if t.variant.long && t.ended() {
		require.NoError(t.t, t.set(t.ctx, "bulk_rate_limit", "DEFAULT"))
	}

	// A hook proves that the job was under way. Otherwise a client must have seen it running afterwards, or have cancelled it.
	if t.phase.hook == "" && !t.variant.long && !t.cancelled && !t.seenRunning(struck) {
		t.missed = true
	}
	if t.missed {
		fault.Job = 0
	}
	t.round.Fault(fault)
	return fault
}

// loadsRivalFirst says whether the rival import passes a sliced build before the fault, or during it.
func (t *trial) loadsRivalFirst() bool {
	if t.phase == claimed { // a draw would change which members the recorded seeds strike
		return t.seed%2 == 0
	}
	return t.random.IntN(2) == 0
}

// reachPhase submits the job, and returns once it is in its phase and the victim is known.
func (t *trial) reachPhase() {
	nodes := names(t.Local.Nodes())
	t.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	t.coordinator = nodes[0] // the node that is sent a job coordinates it
	t.chooseVictim(nodes)
	t.stagedBefore = map[string]bool{}
	for _, node := range nodes {
		for _, path := range t.files(node, stagedFiles) {
			t.stagedBefore[path] = true
		}
	}

	// Each job is held at its start until a poll has shown its number.
	if t.variant.deletes() {
		t.advance(planned, nodes)
	} else {
		t.advance(listing, nodes)
	}
	t.submit(t.coordinator)
	require.Equal(t.t, t.coordinator, t.holds[0].Reached())
	if t.role == clientNode && t.victim != t.coordinator {
		t.submit(t.victim) // its label attaches this client to the job
	}
	require.Eventually(t.t, func() bool {
		t.jobID = t.round.Job(t.job).ID
		return t.jobID != 0
	}, time.Minute, time.Millisecond)

	switch t.phase {
	case listing:
	case planned:
		if !t.variant.deletes() {
			t.advance(planned, nodes)
			t.holds[0].Reached()
		}
		if t.variant.files > 0 { // it reads ahead meanwhile
			time.Sleep(time.Duration(t.random.IntN(1000)) * time.Millisecond)
		}
	case purging:
		t.advance(verified, nodes)
		t.holds[0].Reached()
		t.advance(purging, nodes)
		t.victim = t.holds[0].Reached()
	case merging:
		t.release()
		t.awaitEnd(history.Now().Add(check.EndWithin))
		t.holds = append(t.holds, t.merge)
		t.victim = t.merge.Reached()
	case encoding, building:
		name := strings.Fields(t.phase.name)[1]
		if t.variant.long {
			t.advance(verified, nodes) // which keeps it from ending before the fault
			t.whileRunning(func() bool {
				return slices.Contains([]string{name, "build", "verify", "publish"}, t.round.Job(t.job).Phase)
			})
			time.Sleep(time.Duration(t.random.IntN(1000)) * time.Millisecond) // so that there is work to lose
			break
		}
		require.NoError(t.t, t.set(t.ctx, "bulk_rate_limit", stretchedRates[t.phase]))
		t.release()
		t.whileRunning(func() bool { return t.round.Job(t.job).Phase == name })
	case written, prepared:
		own := t.Hook(t.phase.hook, t.coordinator)
		t.advance(t.phase, nodes[1:])
		t.holds = append(t.holds, own)
		if reached := t.holds[0].Reached(); t.role == builder {
			t.victim = reached
		}
	case foreignPrepared: // the others fall behind, so the victim takes their shards
		t.setForNow("bulk_workers", 2) // one build at a time
		others := t.Hook("before-build", t.others(t.Local.Nodes())...)
		t.advance(t.phase, []string{t.victim})
		t.holds = append(t.holds, others)
		t.holds[0].Reached()
	case claimed:
		hold := claimed
		if t.variant.sliced { // the hook of the claim would hold its rival too
			hold.hook = "before-first-slice"
		}
		t.advance(hold, nodes)
		t.holds[0].Reached()
	case unlinked:
		t.advance(verified, nodes)
		t.holds[0].Reached()
		fallthrough
	default:
		t.advance(t.phase, nodes)
		t.holds[0].Reached()
	}
}

func (t *trial) chooseVictim(nodes []string) {
	report := t.awaitHealth(t.t)
	switch t.victim = nodes[1]; {
	case t.role == coordinator, t.role == clientNode && (t.job == workload.IndexBuild || t.variant.deletes()):
		t.victim = t.coordinator
	case t.role == electedMeta:
		t.victim = report.Metas[slices.IndexFunc(report.Metas, func(m health.Meta) bool { return m.Elected })].Name
	case t.role == leader:
		rest := slices.DeleteFunc(report.Nodes, func(n health.Node) bool { return n.Name == t.coordinator })
		t.victim = slices.MaxFunc(rest, func(a, b health.Node) int { return a.Leads - b.Leads }).Name
	}
}

func (t *trial) submit(node string) {
	t.background.Go(func() { t.round.Submit(t.ctx, t.number(node), t.job) })
}

// sendAside submits a further job, whose answer the trial waits for once the fault is over.
func (t *trial) sendAside(node string, night int) {
	t.aside.Go(func() {
		ctx, cancel := context.WithTimeout(t.ctx, 2*check.EndWithin)
		defer cancel()
		t.round.Submit(ctx, t.number(node), night)
	})
}

// number counts nodes from 1, and is 0 for a meta.
func (t *trial) number(node string) int { return 1 + slices.Index(names(t.Local.Nodes()), node) }

// advance lets the job go on to a later phase's hook.
func (t *trial) advance(p phase, nodes []string) {
	next := t.Hook(p.hook, nodes...)
	t.release()
	t.holds = append(t.holds, next)
}

func (t *trial) release() {
	for _, hook := range t.holds {
		hook.Release()
	}
	t.holds = nil
}

// whileRunning tries something until it works, and is false if the job ends first.
func (t *trial) whileRunning(try func() bool) bool {
	for deadline := history.Now().Add(check.EndWithin); !t.ended() && history.Now() < deadline; time.Sleep(200 * time.Microsecond) {
		if try() {
			return true
		}
	}
	return false
}

func (t *trial) ended() bool {
	job := t.round.Job(t.job)
	return job.ID != t.jobID || job.State != history.Running
}

func (t *trial) seenRunning(since history.Time) bool {
	return check.LastRunning(t.round.History(), t.jobID) >= since
}

// awaitEnd gives up silently: the checker says what was late.
func (t *trial) awaitEnd(deadline history.Time) {
	for !t.ended() && history.Now() < deadline {
		time.Sleep(20 * time.Millisecond)
	}
}

// repeat runs a step in the background until the fault is healed.
func (t *trial) repeat(step func()) {
	ctx, cancel := context.WithCancel(t.ctx)
	stopped := make(chan struct{})
	t.background.Go(func() {
		defer close(stopped)
		for ctx.Err() == nil {
			step()
		}
	})
	t.heals = append(t.heals, func() {
		cancel()
		<-stopped
	})
}

// setForNow changes a setting until the trial ends.
func (t *trial) setForNow(name string, value any) {
	require.NoError(t.t, t.set(t.ctx, name, value))
	t.t.Cleanup(func() { t.check(t.set(t.ctx, name, "DEFAULT")) })
}

// check is for goroutines other than the test's.
func (t *trial) check(err error) {
	if t.ctx.Err() == nil {
		assert.NoError(t.t, err)
	}
}

// keepEvidence saves the logs and the history of a trial that failed.
func (t *trial) keepEvidence() {
	if !t.t.Failed() {
		return
	}
	dir, err := os.MkdirTemp("", fmt.Sprintf("bulkhead-fault-%d-", t.seed))
	require.NoError(t.t, err)
	t.t.Logf("logs and history are in %s", dir)
	require.NoError(t.t, os.CopyFS(filepath.Join(dir, "logs"), os.DirFS(filepath.Join(t.Local.Dir(), "logs"))))
	if t.round != nil {
		if _, err := os.Stat(filepath.Join(t.round.Dir, history.File)); err != nil {
			require.NoError(t.t, t.round.History().Save(filepath.Join(t.round.Dir, history.File)))
		}
		require.NoError(t.t, os.CopyFS(filepath.Join(dir, t.round.Database), os.DirFS(t.round.Dir)))
	}
}
