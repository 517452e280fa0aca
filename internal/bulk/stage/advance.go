package stage

import (
	"context"
	"sync"
	"time"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/placement"
)

// taskMeter adds up a job's tasks for its progress, those under way too.
type taskMeter struct {
	progress *job.Progress

	mu          sync.Mutex
	tasks       map[int]*meteredTask
	rows, bytes int64
	done        int
	// The whole, once the plan is claimed.
	allTasks int
	allBytes int64
	// rereading is set once the tasks read a draft, whose rows have been counted.
	rereading bool
}

// meteredTask is as far as any attempt has got.
type meteredTask struct {
	worker.Advance
	size int64
	done bool
}

func (m *taskMeter) reset() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tasks, m.rows, m.bytes, m.done = nil, 0, 0, 0
	m.progress.Show(0, 0)
}

func (m *taskMeter) expect(p *plan.Plan) {
	for _, task := range p.Tasks {
		m.begin(task)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.allTasks, m.allBytes, m.rereading = len(p.Tasks), p.Bytes, p.Pass == plan.FinalPass; m.rereading {
		m.allBytes, m.done = 0, 0
	}
}

func (m *taskMeter) begin(task plan.Task) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.tasks == nil {
		m.tasks = map[int]*meteredTask{}
	}
	if m.tasks[task.ID] == nil {
		m.tasks[task.ID] = &meteredTask{size: task.Bytes()}
	}
}

// advance takes note of an attempt that leads its task.
func (m *taskMeter) advance(to worker.Advance) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if task := m.tasks[to.Task]; task != nil && !task.done && to.Rows > task.Rows {
		m.move(task, to)
	}
}

func (m *taskMeter) finish(result plan.Result) {
	m.mu.Lock()
	defer m.mu.Unlock()
	task := m.tasks[result.Task]
	if task == nil {
		return
	}
	if !task.done {
		task.done, m.done = true, m.done+1
	}
	m.move(task, worker.Advance{Rows: int64(result.Rows.Count) + result.Filtered, Bytes: task.size})
	m.progress.Finish(m.done)
}

func (m *taskMeter) finished() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.done
}

// move goes by bytes. An index build has none, and goes by its tasks.
func (m *taskMeter) move(task *meteredTask, to worker.Advance) {
	task.Advance, m.rows, m.bytes = to, m.rows+to.Rows-task.Rows, m.bytes+to.Bytes-task.Bytes
	if !m.rereading {
		m.progress.Show(m.rows, m.bytes)
	}
	if m.allBytes > 0 {
		m.progress.Reach(encodeShare * min(float64(m.bytes)/float64(m.allBytes), 1))
	} else if m.allTasks > 0 {
		m.progress.Reach(encodeShare * float64(m.done) / float64(m.allTasks))
	}
}

// watchTasks asks the nodes how far their tasks are, until ctx ends: each second, and less often in a fleet of over 100.
func (c *Pipeline) watchTasks(ctx context.Context, order worker.Order) {
	nodes := len(c.Participants.Active)
	for done := 0; wait.Sleep(ctx, max(time.Second, time.Duration(nodes)*10*time.Millisecond)); {
		before := done
		if done = c.meter.finished(); done-before >= nodes { // their results show enough
			continue
		}
		for _, advances := range job.AskBusy(ctx, c.Coordinator, worker.Underway, order) {
			for _, advance := range advances {
				c.meter.advance(advance)
			}
		}
	}
}

// ResetMeter takes the tasks that have run so far out of the job's progress.
func (c *Pipeline) ResetMeter() { c.meter.reset() }

// The usual shares of a load's time.
const encodeShare, buildShare = 0.35, 0.64

// showBuild moves the job's fraction while shards are still being built, since they
// tend to finish together. It takes one node's share of the bytes, sorted and written, for everyone's.
func (l *Load) showBuild(ctx context.Context, layout *placement.Map, bytes int64) {
	pulse := func() (uint64, error) {
		return worker.Heartbeat.Call(ctx, l.Client, layout.Nodes[l.Participants.Owners[0]].Addr, l.Hold.Job)
	}
	if l.Order.Batch {
		return
	}
	first, err := pulse()
	for err == nil && wait.Sleep(ctx, job.ReportEvery) {
		var now uint64
		if now, err = pulse(); err == nil {
			l.Progress.Reach(encodeShare + buildShare*min(0.9, float64(now-first)*float64(len(l.Participants.Active))/float64(2*bytes+1)))
		}
	}
}
