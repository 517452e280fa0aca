package catalog

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/pkg/v3/notify"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
)

// pacePerNode spaces a node's polls while the map is changing, so that meta
// answers at most 1,000 a second in all, and many changes come as one.
const (
	pacePerNode = time.Millisecond
	maxPace     = time.Second
)

// newsPacePerNode spaces the news of jobs, so that meta sends at most 100 such answers a second. Each batch changes
// its job four times, and most nodes need not know. A node hears of its own writes at once, and see attend.
const newsPacePerNode = 10 * time.Millisecond

// mirror is this node's copy of the watched keys, with a signal for each part.
type mirror struct {
	state                                 atomic.Pointer[fence.State]
	layout, fence, settings, users, tasks *notify.Notifier

	// lost is notified each time that no meta has answered the polls for as long as a call would wait.
	lost *notify.Notifier

	news news

	applying sync.Mutex
	// awaited has the channels of changeOf, by key. applying guards it.
	awaited map[string]chan struct{}
	// behind is set from when a poll is overdue until one is on time.
	behind atomic.Bool
	// attending counts the waiters whose turn may be near, and attended is notified when the first comes.
	attending atomic.Int64
	attended  *notify.Notifier
}

func newMirror() *mirror {
	m := &mirror{
		layout: notify.NewNotifier(), fence: notify.NewNotifier(), settings: notify.NewNotifier(),
		users: notify.NewNotifier(), attended: notify.NewNotifier(), lost: notify.NewNotifier(),
		tasks: notify.NewNotifier(), awaited: map[string]chan struct{}{},
	}
	m.state.Store(fence.NewState())
	return m
}

func (m *mirror) nodes() int { return len(m.state.Load().Map.Nodes) }

// watch returns the state, and a channel that is closed once the part has changed since.
func (m *mirror) watch(part *notify.Notifier) (*fence.State, <-chan struct{}) {
	changed := part.Receive()
	return m.state.Load(), changed
}

// changeOf returns a channel that is closed once a job's or a ticket's key, which a state has, is no longer as it was there.
func (m *mirror) changeOf(key string, seen *fence.State) <-chan struct{} {
	m.applying.Lock()
	defer m.applying.Unlock()
	was, _ := seen.Entries(kv.Span{Key: key})
	if is, _ := m.state.Load().Entries(kv.Span{Key: key}); len(is) == 0 || is[0].Revision != was[0].Revision {
		changed := make(chan struct{})
		close(changed)
		return changed
	}
	if m.awaited[key] == nil {
		m.awaited[key] = make(chan struct{})
	}
	return m.awaited[key]
}

func (m *mirror) announce(key string) {
	if changed := m.awaited[key]; changed != nil {
		close(changed)
		delete(m.awaited, key)
	}
}

// apply takes a delta from any revision that the mirror has had: entries are whole
// records, so it is harmless that some may have been applied already.
func (m *mirror) apply(d kv.Delta) error {
	m.applying.Lock()
	defer m.applying.Unlock()
	old := m.state.Load()
	if d.Revision <= old.Revision {
		return nil
	}
	state, err := old.Apply(d)
	if err != nil {
		return err
	}
	m.state.Store(state)
	m.news.note(state.Revision)
	for _, entry := range d.Entries {
		m.announce(entry.Key)
	}
	if d.Full {
		for key := range m.awaited {
			m.announce(key)
		}
	}
	rescaled := state.Map.Copies() != old.Map.Copies() || state.Map.OpenShards() != old.Map.OpenShards()
	for part, changed := range map[*notify.Notifier]bool{
		m.layout:   state.Map != old.Map,
		m.fence:    state.FenceRevision != old.FenceRevision,
		m.settings: state.Settings != old.Settings || rescaled,
		m.tasks:    state.TasksRevision != old.TasksRevision,
		m.users:    state.Users.Version != old.Users.Version,
	} {
		if changed {
			part.Notify()
		}
	}
	return nil
}

// follow keeps the mirror current. Its polls also renew the node's lease.
func (c *Catalog) follow() {
	for rest := time.Duration(0); c.life.Err() == nil; {
		before := c.mirror.state.Load().Map
		if err := c.pollCurrentMeta(rest); err != nil {
			slog.Error("the catalog cannot be followed", "error", err)
			if fault.Is(err, fault.Unsupported) {
				c.outdated(err)
			}
			if fault.Is(err, fault.Corrupt) {
				c.metas.client.DropPeers() // one that has seen less may have accepted that catalog
			}
			wait.Sleep(c.life, metarpc.PollTime)
		}
		if rest = 0; c.mirror.state.Load().Map != before {
			rest = min(maxPace, time.Duration(c.mirror.nodes())*pacePerNode)
			wait.Sleep(c.life, rest)
		}
	}
}

// pollCurrentMeta ends early when another call finds that the meta is gone.
func (c *Catalog) pollCurrentMeta(rested time.Duration) error {
	ctx, cancel := wait.Until(c.life, c.metas.moved.Receive())
	defer cancel()
	overdue := time.AfterFunc(metarpc.PollTime+hedgeAfter+2*deadline.Leeway(c.mirror.nodes()), func() { c.mirror.behind.Store(true) })
	defer func() { c.mirror.behind.Store(!overdue.Stop()) }()
	if err := c.poll(ctx, rested); ctx.Err() == nil {
		return err
	}
	return nil
}

func (c *Catalog) poll(ctx context.Context, rested time.Duration) error {
	state := c.mirror.state.Load()
	poll := metarpc.Poll{After: state.Revision, Lease: c.lease(), Disk: c.disk.Load(), SlowLink: c.slowLink.Load()}
	poll.CatchingUp, poll.Behind, poll.Rested = c.catchingUp.Load(), time.Duration(c.trailsBy.Load()), rested
	attended := c.mirror.attended.Receive()
	attending := c.mirror.attending.Load() > 0
	// The loss of a job that is far back in the queue holds up nobody.
	poll.Brief = slices.ContainsFunc(state.Jobs, func(job *Job) bool {
		return !job.Ended() && job.Lease() == poll.Lease && (attending || !state.IsQueued(*job))
	}) || state.JobRuns() && state.Map.IsSentry(poll.Lease.Node)
	if attending {
		return c.fetchDelta(ctx, poll, poll.Hold()+hedgeAfter)
	}
	poll.NewsAfter = time.Duration(len(state.Map.Nodes)) * newsPacePerNode
	if poll.NewsAfter < metarpc.PollTime/8 { // not worth a second poll
		attended = nil
	}
	unattended, cancel := wait.Until(ctx, attended)
	defer cancel()
	if err := c.fetchDelta(unattended, poll, poll.Hold()+hedgeAfter); unattended.Err() == nil || ctx.Err() != nil {
		return err
	}
	return nil
}

// watchSilence ends the waits of a node that is cut off from the metas, since its copy never changes.
func (c *Catalog) watchSilence() {
	for {
		select {
		case <-c.life.Done():
			return
		case <-c.silence.C:
		}
		// A process that has been paused has yet to ask.
		last, cancel := context.WithTimeout(c.life, awaitPoll)
		if c.refresh(last) != nil {
			c.mirror.lost.Notify()
		}
		cancel()
	}
}

// Behind reports whether news of the catalog reaches this node late.
func (c *Catalog) Behind() bool { return c.mirror.behind.Load() }

// refresh makes the mirror show every write that has finished.
func (c *Catalog) refresh(ctx context.Context) error {
	return c.fetchDelta(ctx, metarpc.Poll{After: c.mirror.state.Load().Revision, Fresh: true}, hedgeAfter)
}

func (c *Catalog) fetchDelta(ctx context.Context, poll metarpc.Poll, hedge time.Duration) error {
	changes, err := call(ctx, c.metas, metarpc.Sync, poll, hedge)
	if err != nil {
		return err
	}
	_, err = c.takeChanges(changes)
	return err
}

func (c *Catalog) takeChanges(changes metarpc.Changes) (kv.Delta, error) {
	delta, err := changes.Unpack()
	if err != nil {
		return delta, err
	}
	if err := topology.CheckVersionIn(delta); err != nil {
		return delta, err
	}
	c.silence.Reset(patience)
	c.isolation.hear()
	err = c.mirror.apply(delta)
	c.metas.follow(c.mirror.state.Load().Metas)
	c.metas.joined.Store(int64(c.mirror.nodes()))
	return delta, err
}

// attend has news of jobs and of the queue come at once, until the function that it returns is called.
func (m *mirror) attend() (done func()) {
	if m.attending.Add(1) == 1 {
		m.attended.Notify()
	}
	return func() { m.attending.Add(-1) }
}
