// Package job is the runner of bulk jobs, whatever their kind. It records a job, gives it a Coordinator on some node,
// and has another node take over if that one is lost. A Coordinator claims the job's table, reports its progress,
// watches for outages, and aborts or links it at the end. What a job does in between is up to its Resumer.
package job

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/txn"
)

const (
	// Of the nodes that see a job without a coordinator, only a few try to adopt it, one after another.
	successors, heirDelay = deadline.Successors, deadline.Takeover
	// maxSlowCoordinators bounds how often a job is taken from one, since the job may be what slows each down.
	maxSlowCoordinators = 3
	// adoptionsAtOnce keeps a lost node's backlog from costing its successor the lease too.
	adoptionsAtOnce = 8
)

// Config is what bulk work needs of its node.
type Config = worker.Config

// Service is one node's runner.
type Service struct {
	Config
	// Recheck refuses a job whose user has lost a privilege by its turn. The node sets it before Run.
	Recheck func(catalog.Access, catalog.Users) error

	// Worker is this node's own.
	Worker *worker.Worker
	Txns   *txn.Client
	// Life ends when Run returns.
	Life context.Context

	kinds   Resumer
	stop    context.CancelFunc
	lookout *lookout
	// adopting has a token for each job that is being taken over, and adopted is nudged when one is returned.
	adopting, adopted chan struct{}
	// unlinking has one for each load that all shards are being told to drop.
	unlinking chan struct{}

	// submitting is held while a job of this node may be in the catalog but not yet in driving.
	submitting sync.RWMutex
	mu         sync.Mutex
	driving    map[uint64]bool

	pendings pendings
}

// New registers the node's worker on its server.
func New(config Config, kinds Resumer) (*Service, error) {
	w, err := worker.New(config)
	s := &Service{Config: config, kinds: kinds, Worker: w, Txns: txn.NewClient(config.Catalog, config.Client), driving: map[uint64]bool{}}
	s.Life, s.stop = context.WithCancel(context.Background())
	s.lookout = newLookout()
	enterShare.Handle(config.Server, s.enterShare)
	s.pendings.all = map[*Pending]bool{}
	hasEarlierCall.Handle(config.Server, s.hasEarlier)
	s.adopting, s.adopted, s.unlinking = make(chan struct{}, adoptionsAtOnce), make(chan struct{}, 1), make(chan struct{}, unlinksAtOnce)
	return s, err
}

// Run takes over jobs that have lost their coordinator, until ctx ends. The
// node's own jobs then stop without aborting, so that another node resumes them.
func (s *Service) Run(ctx context.Context) {
	defer s.acquitJobs()
	defer s.stop()
	go s.Worker.Run(ctx)
	go s.watchShards(ctx)
	go s.watchReach(ctx)
	orphanedAt := map[uint64]time.Time{}
	for {
		jobs, jobsChanged := s.Catalog.Unsettled()
		layout, nodesChanged := s.Catalog.Map()
		orphanedAt = s.adoptOrphans(jobs, layout, orphanedAt)
		rest := time.Duration(len(jobs)) * catalog.RestPerJob
		if len(s.adopting) > 0 { // a round adopts only a few
			rest /= 10
		}
		wait.Sleep(ctx, rest)
		var again <-chan time.Time
		if len(jobs) > 0 {
			again = time.After(time.Second)
		}
		select {
		case <-ctx.Done():
			return
		case <-jobsChanged:
		case <-nodesChanged:
		case <-again:
		case <-s.adopted:
		}
	}
}

// acquitJobs keeps a stop from counting as a crash.
func (s *Service) acquitJobs() {
	ctx, cancel := context.WithTimeout(context.Background(), deadline.Poll)
	defer cancel()
	if err := s.Catalog.AcquitJobs(ctx); err != nil {
		slog.Warn("could not note that this node stops on purpose", "error", err)
	}
}

// mostJobs bounds the unfinished jobs of the whole cluster, since one node may come to coordinate them all.
func (s *Service) mostJobs() int {
	const (
		// most is a quarter of an hour at five batches a second.
		most = 5000
		// These make up what a waiting job takes.
		bytesEach, bytesPerNode, bytesPerShard = 108 << 10, 256, 32
		// atWork is left to those that run.
		atWork = 24 << 20
	)
	layout, _ := s.Catalog.Map()
	return min(most, int(s.Memory-min(atWork, s.Memory/2))/(bytesEach+bytesPerNode*len(layout.Nodes)+bytesPerShard*len(layout.Shards)))
}

// Stopping reports whether Run has returned.
func (s *Service) Stopping() bool { return s.Life.Err() != nil }

// adoptOrphans returns since when each job has been without a coordinator that may keep it.
// The lease only starts a takeover; the new epoch makes it safe. A coordinator that has
// restarted is its own last successor, since it may well crash again.
func (s *Service) adoptOrphans(jobs []*catalog.Job, layout *placement.Map, before map[uint64]time.Time) map[uint64]time.Time {
	orphanedAt, now := map[uint64]time.Time{}, time.Now()
	for _, job := range s.inDoubt(jobs, layout) {
		since := cmp.Or(before[job.ID], now)
		switch {
		case job.Paused && !job.Ended():
		case job.Coordinator == s.Node && job.Incarnation == layout.Nodes[s.Node].Incarnation: // submitted here, or handed over
			orphanedAt[job.ID] = since
			if s.submitting.TryLock() {
				s.drive(*job, true)
				s.submitting.Unlock()
			} else if job.Epoch > 1 || now.Sub(since) >= heirDelay { // on a busy node the submissions never pause
				s.drive(*job, true)
			}
		case orphaned(*job, layout):
			orphanedAt[job.ID] = since
			rank := slices.Index(append(successorsOf(*job, layout), job.Coordinator), s.Node)
			if rank >= 0 && time.Since(since) >= respite(*job, layout)+time.Duration(rank)*heirDelay {
				s.drive(*job, true)
			}
		}
	}
	return orphanedAt
}

// orphaned does not wait for a slow coordinator to hand its job over, which would go at that node's pace.
func orphaned(job catalog.Job, layout *placement.Map) bool {
	return job.Lease().Lapsed(layout) || layout.Nodes[job.Coordinator].Slow && !job.Ended() && job.SlowCoordinators < maxSlowCoordinators
}

// respite is how long a slow coordinator keeps its job. In a fleet, the listing and the ledger fill any core for
// a while. So it is about what a successor needs to find the work and enter the files again: 14 s for a night on 400 nodes.
func respite(job catalog.Job, layout *placement.Map) time.Duration {
	if job.Lease().Lapsed(layout) {
		return 0
	}
	return 4 * deadline.Leeway(len(layout.Nodes)).Truncate(time.Second)
}

// successorsOf lists the live nodes that follow the job's coordinator. One that has had the job and has restarted
// comes first: in a rolling restart it has had its turn, and the next node is about to. A slow one comes last.
func successorsOf(job catalog.Job, layout *placement.Map) []placement.NodeID {
	var back, after, before, slow []placement.NodeID
	for _, node := range layout.SortedNodes() {
		switch {
		case !node.Live || node.ID == job.Coordinator:
		case node.Slow:
			slow = append(slow, node.ID)
		case returns(job, topology.Lease{Node: node.ID, Incarnation: node.Incarnation}):
			back = append(back, node.ID)
		case node.ID > job.Coordinator:
			after = append(after, node.ID)
		default:
			before = append(before, node.ID)
		}
	}
	all := slices.Concat(back, after, before, slow)
	return all[:min(len(all), successors)]
}

// returns reports whether a process is the restart of a node that has lost the job once. One that has lost it twice may keep crashing.
func returns(job catalog.Job, process topology.Lease) bool {
	losses := slices.DeleteFunc(slices.Clone(job.Former), func(former topology.Lease) bool { return former.Node != process.Node })
	return len(losses) == 1 && losses[0] != process
}

// inDoubt leaves out the jobs that this node drives, or that a sound one has. Every node looks at every job, so this copies none.
func (s *Service) inDoubt(jobs []*catalog.Job, layout *placement.Map) (left []*catalog.Job) {
	sound := map[topology.Lease]bool{}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, job := range jobs {
		lease := topology.Lease{Node: job.Coordinator, Incarnation: job.Incarnation}
		isSound, known := sound[lease]
		if !known {
			isSound = lease.Node != s.Node && !lease.Lapsed(layout) && !layout.Nodes[lease.Node].Slow
			sound[lease] = isSound
		}
		if !isSound && !s.driving[job.ID] {
			left = append(left, job)
		}
	}
	return left
}

// drive takes a job as far as this node can, unless it is already at it. It leaves one that it must adopt to a later
// call, if too many are being adopted.
func (s *Service) drive(job catalog.Job, adopt bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.driving[job.ID] {
		return
	}
	runs := !job.Ended()
	if adopt = adopt && runs; adopt {
		select {
		case s.adopting <- struct{}{}:
		default:
			return
		}
	}
	s.driving[job.ID] = true
	go func() {
		if adopt {
			runs = s.adopt(&job)
		}
		if runs {
			s.newCoordinator(&job).coordinate(s.Life)
		}
		s.link(s.Life, job.ID)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.driving, job.ID)
	}()
}

// adopt reports whether the job is now this node's to coordinate, and then brings its record up to date.
func (s *Service) adopt(seen *catalog.Job) bool {
	job, err := s.Catalog.Adopt(s.Life, seen.ID, seen.Epoch, s.Node)
	<-s.adopting
	if err != nil {
		slog.Debug("not adopted", "job", seen.ID, "error", err)
		return false
	}
	if wait.Nudge(s.adopted); job.Ended() {
		slog.Warn("aborted a job whose coordinators keep crashing", "job", job.ID)
		return false
	}
	*seen = job
	return true
}
