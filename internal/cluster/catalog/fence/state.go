package fence

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
)

// State is a member's copy of the Watched keys. It is never modified.
type State struct {
	Revision int64
	Map      *placement.Map
	// Jobs are the unsettled ones, by id, without their progress. Queue is in order of service.
	// Successive states share the records, so that a change costs little however long the queue is.
	Jobs  []*Job
	Queue []*Ticket
	// FenceRevision is when Jobs or Queue last changed.
	FenceRevision int64
	Settings      Settings
	Users         Users
	SafePoints    SafePoints
	Metas         topology.Roster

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
		next.Map.Revision, next.FenceRevision = d.Revision, d.Revision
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
	case entry.Key == topology.ScaleKey:
		s.ownMap().Scale = placement.Scale{}
		return kv.Decode(entry, &s.Map.Scale)
	case entry.Key == topology.RosterKey:
		s.Metas = topology.Roster{}
		return kv.Decode(entry, &s.Metas)
	case entry.Key == topology.VersionKey:
		return kv.Decode(entry, &s.ownMap().Version)
	case entry.Key == settingsKey:
		s.Settings = Settings{}
		return kv.Decode(entry, &s.Settings)
	case entry.Key == usersKey:
		s.Users = Users{}
		return kv.Decode(entry, &s.Users)
	case entry.Key == safePointKey:
		return kv.Decode(entry, &s.SafePoints.Floor)
	case entry.Key == tableSafePointsKey:
		s.SafePoints = SafePoints{Floor: s.SafePoints.Floor}
		return kv.Decode(entry, &s.SafePoints)
	}
	return nil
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
		i := slices.IndexFunc(s.Queue, func(t *Ticket) bool { return t.ID == id })
		s.Queue = slices.Delete(s.Queue, i, i+1)
	}
	if entry.Value == nil {
		return nil
	}
	ticket := new(Ticket)
	err := kv.Decode(entry, ticket)
	ticket.ID = id
	i, _ := slices.BinarySearchFunc(s.Queue, ticket, func(a, b *Ticket) int { return cmp.Or(byPlace(a, b), cmp.Compare(a.ID, b.ID)) })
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

// IsQueued reports whether a job has a ticket.
func (s *State) IsQueued(job uint64) bool { return s.Has(ticketPrefix + jobTicket(job)) }

// Has reports whether an unsettled job or a ticket has the key.
func (s *State) Has(key string) bool {
	_, found := s.find(key)
	return found
}

// Published is EndingOf, if an unsettled job has published the load.
func (s *State) Published(staged mvcc.Timestamp) (_ Ending, known bool) {
	for _, job := range s.claimed {
		if job.State == Succeeded && job.StagedAs == staged {
			return Ending{Committed, job.Version}, true
		}
	}
	return Ending{}, false
}

// FarBlocker returns what a waiter waits for, if it is FarBack.
func (s *State) FarBlocker(ticket string) *Blocker {
	i := slices.IndexFunc(s.Queue, func(t *Ticket) bool { return t.ID == ticket })
	if i < FarBack {
		return nil
	}
	blocker := s.Queue[i].blockerIn(s.Queue, s.occupancy(s.Queue[i].Names...))
	if blocker == nil || blocker.Waiters < FarBack {
		return nil
	}
	return blocker
}

// Blocker returns what a job waits for, in the queue, as a sharer or as a partner, or nil if it is not waiting.
func (s *State) Blocker(id uint64) *Blocker { return cmp.Or(s.tableBlocker(id), s.partnerBlocker(id)) }

func (s *State) tableBlocker(id uint64) *Blocker {
	if job, found := s.Job(id); found && job.SharesTable() {
		return job.rivalAmong(s.occupancy(job.Name()).sharers)
	}
	i := slices.IndexFunc(s.Queue, func(t *Ticket) bool { return t.Job == id && !t.Listing })
	if i < 0 {
		return nil
	}
	ticket, o := s.Queue[i], s.occupancy(s.Queue[i].Names...)
	blocker := ticket.blockerIn(s.Queue, o)
	if blocker == nil && len(o.sharers) > 0 { // the state has no tables, and so cannot tell whether they are closed
		return &Blocker{Job: o.sharers[0]}
	}
	return blocker
}

// SureBlocker is Blocker for a queued job whose claim would surely be refused in this state, and otherwise nil.
// One that waits for a build must ask all the same, since its claim does more than wait if that build is paused.
// So must one that lets others pass, since only its claim ends that.
func (s *State) SureBlocker(hold Hold) *Blocker { return s.sureBlocker(hold, false) }

// MayClaimEarly reports whether a job that has a SureBlocker would have none for a claim that is Early.
func (s *State) MayClaimEarly(hold Hold) bool { return s.sureBlocker(hold, batchesCommute()) == nil }

func (s *State) sureBlocker(hold Hold, early bool) *Blocker {
	i := slices.IndexFunc(s.Queue, func(t *Ticket) bool { return t.Job == hold.Job && t.PassesBuild && !t.WaitsElsewhere && !t.Listing })
	if job, _ := s.Job(hold.Job); i < 0 || job.Hold() != hold {
		return nil
	}
	o := s.occupancy(s.Queue[i].Names...)
	o.closed = len(o.sharers) >= s.Seats()
	if len(o.sharers) > 0 && early {
		o.free = s.Seats() - len(o.sharers)
	}
	return s.Queue[i].blockerIn(s.Queue, o)
}

func (s *State) occupancy(names ...Name) (o occupancy) {
	for _, job := range s.claimed {
		switch {
		case !job.Name().overlaps(names...):
		case job.HoldsTable():
			o.holder = job.ID
		case job.ReservesTable():
			o.builder = job.ID
		case job.SharesTable():
			o.sharers = append(o.sharers, job.ID)
		}
	}
	return o
}
