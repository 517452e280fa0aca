package fence

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
)

// State is a member's copy of the Watched keys. It is never modified.
type State struct {
	Revision int64
	Map      *placement.Map
	// Jobs are the unsettled ones, by id, without their progress.
	// Successive states share the records, so that a change costs little however long the queue is.
	Jobs  []*Job
	Queue order.Queue
	// FenceRevision is when Jobs or Queue last changed.
	FenceRevision int64
	Settings      access.Settings
	Users         access.Users
	SafePoints    past.SafePoints
	Metas         topology.Roster
	// Tasks are the standing ones, by id, and TasksRevision is when they last changed.
	Tasks         []*tasks.Task
	TasksRevision int64

	// stored has the entries of Jobs and Queue, by key, and claimed those of the Jobs that are.
	stored  []kv.Entry
	claimed []*Job
}

// NewState is the state before the first delta.
func NewState() *State {
	return &State{Map: &placement.Map{Nodes: map[placement.NodeID]placement.Node{}}}
}

// Apply returns the state after a delta. What the delta leaves alone is shared.
func (s *State) Apply(d kv.Delta) (*State, error) {
	if d.Full {
		s = NewState()
	}
	next := *s
	next.Revision = d.Revision
	if d.Full {
		next.Map.Revision, next.FenceRevision, next.TasksRevision = d.Revision, d.Revision, d.Revision
	}
	for _, entry := range d.Entries {
		if err := next.apply(entry); err != nil {
			return nil, err
		}
	}
	return &next, nil
}

func (s *State) apply(entry kv.Entry) error {
	cut := strings.LastIndexByte(entry.Key, '/') + 1
	switch prefix, name := entry.Key[:cut], entry.Key[cut:]; {
	case prefix == topology.NodePrefix:
		var node placement.Node
		err := kv.Decode(entry, &node)
		s.ownMap().Nodes[node.ID] = node
		return err
	case prefix == topology.ShardPrefix:
		return s.applyShard(name, entry)
	case IsNews(entry.Key):
		return s.applyFence(prefix, name, entry)
	case prefix == tasks.Prefix:
		return s.applyTask(name, entry)
	case entry.Key == topology.ScaleKey:
		s.ownMap().Scale = placement.Scale{}
		return kv.Decode(entry, &s.Map.Scale)
	case entry.Key == topology.RosterKey:
		s.Metas = topology.Roster{}
		return kv.Decode(entry, &s.Metas)
	case entry.Key == topology.VersionKey:
		return kv.Decode(entry, &s.ownMap().Version)
	case entry.Key == access.SettingsKey:
		s.Settings = access.Settings{}
		return kv.Decode(entry, &s.Settings)
	case entry.Key == access.UsersKey:
		s.Users = access.Users{}
		return kv.Decode(entry, &s.Users)
	}
	return s.SafePoints.Apply(entry)
}

// ownMap copies the map, once per delta, before it is written.
func (s *State) ownMap() *placement.Map {
	if s.Map.Revision != s.Revision {
		own := *s.Map
		own.Revision, own.Nodes, own.Shards = s.Revision, maps.Clone(own.Nodes), slices.Clone(own.Shards)
		s.Map = &own
	}
	return s.Map
}

func (s *State) applyShard(name string, entry kv.Entry) error {
	i, err := kv.ParseNumber(name)
	if err != nil {
		return fault.New(fault.Corrupt, "catalog key %q: %w", entry.Key, err)
	}
	m := s.ownMap()
	for uint64(len(m.Shards)) <= i {
		m.Shards = append(m.Shards, placement.Shard{})
	}
	m.Shards[i] = placement.Shard{}
	return kv.Decode(entry, &m.Shards[i])
}

func (s *State) applyFence(prefix, name string, entry kv.Entry) (err error) {
	if s.FenceRevision != s.Revision {
		s.FenceRevision, s.Jobs, s.Queue = s.Revision, cloneWithRoom(s.Jobs), cloneWithRoom(s.Queue)
		s.stored, s.claimed = cloneWithRoom(s.stored), cloneWithRoom(s.claimed)
	}
	i, found := s.find(entry.Key)
	s.stored = replaceAt(s.stored, i, found, entry, entry.Value != nil)
	if prefix == ticketPrefix {
		return s.applyTicket(name, entry, found)
	}
	job := new(Job)
	if job.ID, err = kv.ParseNumber(name); err != nil {
		return fault.New(fault.Corrupt, "catalog key %q: %w", entry.Key, err)
	}
	if entry.Value != nil {
		err = kv.Decode(entry, job)
		job.FillVersion(entry.Revision)
	}
	i, found = searchJobs(s.Jobs, job.ID)
	s.Jobs = replaceAt(s.Jobs, i, found, job, entry.Value != nil)
	i, found = searchJobs(s.claimed, job.ID)
	s.claimed = replaceAt(s.claimed, i, found, job, job.Claimed)
	return err
}

func (s *State) applyTicket(id string, entry kv.Entry, wasQueued bool) error {
	if wasQueued {
		i := slices.IndexFunc(s.Queue, func(t *order.Ticket) bool { return t.ID == id })
		s.Queue = slices.Delete(s.Queue, i, i+1)
	}
	if entry.Value == nil {
		return nil
	}
	ticket := new(order.Ticket)
	err := kv.Decode(entry, ticket)
	ticket.ID = id
	i, _ := slices.BinarySearchFunc(s.Queue, ticket, order.Compare)
	s.Queue = slices.Insert(s.Queue, i, ticket)
	return err
}

func cloneWithRoom[T any](records []T) []T {
	const room = 4
	return append(make([]T, 0, len(records)+room), records...)
}

// replaceAt takes out the record at i if it was found there, and puts in the new one if that exists.
func replaceAt[T any](records []T, i int, found bool, record T, exists bool) []T {
	switch {
	case found && exists:
		records[i] = record
	case found:
		return slices.Delete(records, i, i+1)
	case exists:
		return slices.Insert(records, i, record)
	}
	return records
}

func searchJobs(jobs []*Job, id uint64) (int, bool) {
	return slices.BinarySearchFunc(jobs, id, func(j *Job, id uint64) int { return cmp.Compare(j.ID, id) })
}

// IsNews reports whether a key is an unsettled job's or a ticket's. Those change far more often than other Watched ones.
func IsNews(key string) bool {
	return strings.HasPrefix(key, activePrefix) || strings.HasPrefix(key, ticketPrefix)
}

func (s *State) find(key string) (int, bool) { return searchEntries(s.stored, key) }

func searchEntries(entries []kv.Entry, key string) (int, bool) {
	return slices.BinarySearchFunc(entries, key, func(e kv.Entry, key string) int { return cmp.Compare(e.Key, key) })
}

// Entries returns what the catalog held in a span at the state's Revision, if the state knows that.
func (s *State) Entries(span kv.Span) (_ []kv.Entry, known bool) {
	after := span.Key + "\x00"
	if span.Prefix {
		after = span.Key + "\xff"
	}
	from, _ := s.find(span.Key)
	to, _ := s.find(after)
	return s.stored[from:to:to], IsNews(span.Key)
}

// Job finds an unsettled job.
func (s *State) Job(id uint64) (_ Job, found bool) {
	i, found := searchJobs(s.Jobs, id)
	if !found {
		return Job{}, false
	}
	return *s.Jobs[i], true
}

// Runs reports whether the state has a job that has not ended.
func (s *State) Runs(id uint64) bool {
	i, found := searchJobs(s.Jobs, id)
	return found && s.Jobs[i].State == Running
}

// IsQueued reports whether a job has asked for its table, and has yet to get it.
func (s *State) IsQueued(job Job) bool { return job.ticketIn(s.Queue).Stage == order.Waiting }

// Claimed returns those of the Jobs that have claimed their tables. It leaves out a backlog, however long.
func (s *State) Claimed() []*Job { return s.claimed }

// Published is EndingOf, if an unsettled job has published the load.
func (s *State) Published(staged mvcc.Timestamp) (_ Ending, known bool) {
	for _, job := range s.claimed {
		if job.State == Succeeded && job.StagedAs == staged {
			return Ending{Committed, job.Version}, true
		}
	}
	return Ending{}, false
}

// FarBlocker returns what a waiter waits for, if it is order.FarBack.
func (s *State) FarBlocker(ticket string) *order.Blocker {
	i := slices.IndexFunc(s.Queue, func(t *order.Ticket) bool { return t.ID == ticket })
	if i < order.FarBack {
		return nil
	}
	blocker := s.Queue.Blocker(s.Queue[i])
	if blocker == nil || blocker.Waiters < order.FarBack {
		return nil
	}
	return blocker
}

// Blocker returns what a job waits for, in the queue, as a sharer or as a partner, or nil if it is not waiting.
func (s *State) Blocker(id uint64) *order.Blocker {
	job, _ := s.Job(id)
	return cmp.Or(job.blockerIn(s.Queue), s.partnerBlocker(id))
}

// AwaitedJob is the job of Blocker or, if that is a statement, the one that it waits for in turn.
func (s *State) AwaitedJob(job Job) uint64 {
	blocker := s.Blocker(job.ID)
	if blocker == nil {
		return 0
	} else if blocker.Job != 0 {
		return blocker.Job
	}
	return s.Queue.AwaitedJob(job.ticketIn(s.Queue))
}

// SureBlocker has the Blocker of a queued load whose claim would surely be refused in this state, and otherwise none.
// One that waits for a build must ask all the same, since its claim does more than wait if that build is paused.
func (s *State) SureBlocker(hold Hold) Claimed {
	job, _ := s.Job(hold.Job)
	ticket := job.ticketIn(s.Queue)
	if job.Hold() != hold || ticket.Stage != order.Waiting || ticket.NeedsBuildsEnd() {
		return Claimed{}
	}
	return Claimed{Blocker: s.Queue.Blocker(ticket), Since: ticket.Since}
}

// ticketIn returns an empty ticket if the queue lacks the job's.
func (j Job) ticketIn(queue order.Queue) *order.Ticket {
	if i, found := slices.BinarySearchFunc(queue, &order.Ticket{ID: jobTicket(j.ID), Number: j.Ticket}, order.Compare); found {
		return queue[i]
	}
	return new(order.Ticket)
}

// blockerIn is nil for a job that has yet to ask for its table, so that a listing which hangs counts as stalled.
func (j Job) blockerIn(queue order.Queue) *order.Blocker {
	ticket := j.ticketIn(queue)
	if ticket.Stage == order.Reserved {
		if i := slices.IndexFunc(queue, func(t *order.Ticket) bool { return t.Job == j.ID && t.Role == order.Step }); i >= 0 {
			ticket = queue[i]
		}
	}
	if ticket.Stage != order.Waiting && len(ticket.Rivals) == 0 {
		return nil
	}
	return queue.Blocker(ticket)
}
