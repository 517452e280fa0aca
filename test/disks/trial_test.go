//go:build linux

package disks

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/storage/health"
	"bulkhead/test/faults/check"
	"bulkhead/test/faults/history"
	"bulkhead/test/faults/workload"
	"bulkhead/test/margin"
	"bulkhead/test/testcluster"
)

// moment is when a fault strikes.
type moment struct {
	name  string
	reach func(*trial)
}

// moments are in a job's order. Each starts from a job that is held before its claim.
var moments = []moment{
	{"01 planned", func(*trial) {}},
	{"02 claimed", func(t *trial) { t.advance("after-claim") }},
	{"03 encode", func(t *trial) { t.stretch("encode") }},
	{"04 build", func(t *trial) { t.stretch("build") }},
	{"05 files written", func(t *trial) { t.advance("before-prepare") }},
	{"06 prepared", func(t *trial) { t.advance("after-prepare") }},
	{"07 verified", func(t *trial) { t.advance("before-publish") }},
	{"08 publishing", func(t *trial) { t.advance("before-publish"); t.letGo(5 * time.Millisecond) }},
	{"09 published", (*trial).publish},
	{"10 linking", func(t *trial) { t.publish(); t.letGo(20 * time.Millisecond) }},
	{"11 success just reported", (*trial).succeed},
	{"12 transactions prewritten", func(t *trial) { t.succeed(); t.advance("before-decision") }},
	{"13 transactions decided", func(t *trial) { t.succeed(); t.advance("before-cleanup") }},
	{"14 writes alone", func(t *trial) { t.succeed(); t.letGo(5 * time.Second) }},
}

// trial is one round of the workload with one fault.
type trial struct {
	scenario
	*cluster
	t      *testing.T
	ctx    context.Context
	random *rand.Rand
	round  *workload.Round

	elected    string
	jobID      int64
	answer     chan history.Op
	hold       *testcluster.Hook
	stretched  bool
	background sync.WaitGroup
}

// try runs a scenario. It returns how the job came through, and how long the cluster took to be whole after the fault's end.
func (c *cluster) try(test *testing.T, s scenario) (job, whole check.Recovery) {
	ctx, cancel := context.WithCancel(context.Background())
	t := &trial{scenario: s, cluster: c, t: test, ctx: ctx, random: rand.New(rand.NewPCG(s.seed, 1)), answer: make(chan history.Op, 1)}
	test.Cleanup(func() {
		cancel()
		t.background.Wait()
		t.keepEvidence()
	})
	report := c.awaitHealth(test)
	t.elected = report.Metas[slices.IndexFunc(report.Metas, func(m health.Meta) bool { return m.Elected })].Name
	config := workload.Config{Nodes: c.dbs, Database: fmt.Sprint("seed", s.seed), Seed: s.seed, Rows: 12_000, NoteSize: s.noteSize, Publish: workload.InPlace}
	config.Dir = filepath.Join(c.Local.FileRoot, config.Database)
	if s.kind.corrects {
		config.Corrections, config.DeletesAreJobs = true, true
		c.For(test).Hook("delete-as-job")
		_, err := c.dbs[0].Exec("SET GLOBAL version_retention_seconds = 2")
		require.NoError(test, err)
	}
	var err error
	t.round, err = workload.Begin(ctx, config)
	require.NoError(test, err)
	stop := t.round.Traffic(ctx, 60*time.Millisecond)

	require.NoError(test, t.round.CorrectBefore(ctx, s.job))
	t.submit()
	s.moment.reach(t)
	fault := history.Fault{Kind: s.kind.name, Start: history.Now(), Job: t.jobID, Bearable: s.kind.bearable}
	s.kind.strike(t, s.kind.victims(t))
	healed := time.Now()
	fault.End = history.Now()
	test.Logf("job %d: struck at %v, healed at %v", t.jobID, fault.Start, history.Now())
	t.round.Fault(fault)
	c.awaitHealth(test)
	whole.Took = time.Since(healed)
	require.NoError(test, t.round.Finish(ctx))
	t.awaitService()
	stop()

	h := t.judge(t.round)
	took, limit := check.Nearest(h)
	margin.Note(test, took.Seconds(), limit.Seconds(), "s")
	job, _ = check.Recover(h, fault) // without one, the checker has complained
	whole.Job = job.Job
	test.Logf("the job %s after %v; whole after %v. %s", job.Job.State, job.Took, whole.Took, job.Job.Error)
	if c.previous != nil {
		t.judge(c.previous)
		require.NoError(test, c.previous.Drop(ctx))
	}
	c.previous = t.round
	return job, whole
}

func (t *trial) judge(round *workload.Round) *history.History {
	h, broken, err := round.Judge(t.ctx)
	require.NoError(t.t, err)
	for _, violation := range broken {
		t.t.Errorf("%s: %v", round.Database, violation)
	}
	return h
}

// submit sends the job to any node, and holds it until a poll has shown its number.
func (t *trial) submit() {
	node := 1 + t.random.IntN(len(nodes))
	t.holdAt("before-claim")
	t.background.Go(func() { t.answer <- t.round.Submit(t.ctx, node, t.job) })
	t.hold.Reached()
	t.await("the job is not listed", func() bool { return t.round.Job(t.job).ID != 0 })
	t.jobID = t.round.Job(t.job).ID
}

// holdAt moves the hold to a later hook.
func (t *trial) holdAt(hook string) {
	next := t.For(t.t).Hook(hook)
	t.letGo(0)
	t.hold = next
}

func (t *trial) advance(hook string) {
	t.holdAt(hook)
	t.hold.Reached()
}

// letGo releases the hold, and waits for a random time up to the given one.
func (t *trial) letGo(upTo time.Duration) {
	if t.hold != nil {
		t.hold.Release()
		t.hold = nil
	}
	time.Sleep(time.Duration(t.random.Float64() * float64(upTo)))
}

// stretch slows the job until a client has seen it in the phase. The hold keeps it from ending before the fault.
func (t *trial) stretch(phase string) {
	_, err := t.dbs[0].ExecContext(t.ctx, fmt.Sprint("SET GLOBAL bulk_rate_limit = ", 4000*(50+t.noteSize)))
	require.NoError(t.t, err)
	t.stretched = true
	t.holdAt("before-publish")
	t.await("the job does not reach "+phase, func() bool {
		return slices.Contains([]string{phase, "build", "verify", "publish"}, t.round.Job(t.job).Phase)
	})
	t.t.Log("the job is in", t.round.Job(t.job).Phase)
}

func (t *trial) publish() {
	t.advance("before-publish")
	t.advance("before-link")
}

func (t *trial) succeed() {
	t.letGo(0)
	answer := <-t.answer
	require.Equal(t.t, history.OK, answer.Outcome, answer.Error)
}

// resume lets the job go on at full speed, once the fault has struck.
func (t *trial) resume() {
	t.letGo(0)
	if !t.stretched {
		return
	}
	t.background.Go(func() {
		for i := 0; t.ctx.Err() == nil; i++ {
			ctx, cancel := context.WithTimeout(t.ctx, time.Second)
			_, err := t.dbs[i%len(t.dbs)].ExecContext(ctx, "SET GLOBAL bulk_rate_limit = DEFAULT")
			if cancel(); err == nil {
				return
			}
			time.Sleep(50 * time.Millisecond)
		}
	})
}

// awaitEnd returns the job once it has ended and its table was seen free.
func (t *trial) awaitEnd() history.Job {
	t.await("the job does not end", func() bool { return t.round.Job(t.job).State != history.Running })
	require.NoError(t.t, t.round.AddColumn(t.ctx))
	return t.round.Job(t.job)
}

// awaitService waits until the table has been counted and written anew.
func (t *trial) awaitService() {
	now := history.Now()
	for _, kind := range []history.Kind{history.Count, history.Insert} {
		t.await("no "+string(kind)+" succeeds", func() bool {
			return slices.ContainsFunc(t.round.History().Ops, func(op history.Op) bool {
				return op.Kind == kind && op.Outcome == history.OK && op.Start > now
			})
		})
	}
}

func (t *trial) await(complaint string, done func() bool) {
	require.Eventually(t.t, done, check.EndWithin, 10*time.Millisecond, complaint)
}

func (t *trial) keepEvidence() {
	if !t.t.Failed() || t.round == nil {
		return
	}
	dir, err := os.MkdirTemp("", fmt.Sprintf("bulkhead-disks-%d-", t.seed))
	require.NoError(t.t, err)
	t.t.Logf("logs and history are in %s", dir)
	require.NoError(t.t, os.CopyFS(dir, os.DirFS(filepath.Join(t.Local.Dir(), "logs"))))
	require.NoError(t.t, t.round.History().Save(filepath.Join(dir, history.File)))
}
