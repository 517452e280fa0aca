package meta

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"sync"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/volatile"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/rowqueue"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/data/mvcc"
)

// No node hears of a revision until most metas have marked its place in the log, outside their folders. A mark outlasts
// the crash of its process. So if most metas show their marks, a log that reaches all of those has every confirmed
// write, whoever is absent and however old the other disks are.

const takeMark = wire.Method[metarpc.Mark, struct{}]("meta.mark")

// markBytes is the size of the file, which is written whole.
const markBytes = 256

// marker keeps a meta's mark. That stands still while the meta waits.
type marker struct {
	file *volatile.File

	mu    sync.Mutex
	mark  metarpc.Mark
	taken bool // by a session that runs
}

func newMarker(place volatile.Place, dir string) *marker {
	m := &marker{file: place.Open(dir)}
	if json.Unmarshal(m.file.Read(), &m.mark) != nil {
		m.mark = metarpc.Mark{}
	}
	return m
}

func (m *marker) get() metarpc.Mark {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.mark
}

func (m *marker) isTaken() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.taken
}

// begin is for a session that has caught up.
func (m *marker) begin(first metarpc.Mark) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	first.RanOn, m.taken = true, true
	return m.store(first)
}

func (m *marker) end() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.taken = false
}

func (m *marker) raise(_ context.Context, to metarpc.Mark) (none struct{}, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.taken || to.Era != m.mark.Era {
		return none, fault.New(fault.Unavailable, "this meta does not vote in that era")
	}
	if to.Log.Compare(m.mark.Log) <= 0 {
		return none, nil
	}
	next := m.mark
	next.Log = to.Log
	return none, m.store(next)
}

func (m *marker) store(mark metarpc.Mark) error {
	text, _ := json.Marshal(mark) // strings and numbers always encode
	if err := m.file.WriteAt(append(text, bytes.Repeat([]byte{' '}, markBytes-len(text))...), 0); err != nil {
		return err
	}
	m.mark = mark
	return nil
}

// currentMark lies at or after all that this meta has applied.
func (s *session) currentMark() metarpc.Mark {
	return metarpc.Mark{
		Era: s.cluster.Witness(0).Era, Member: uint64(s.etcd.MemberID()),
		Log: metarpc.LogPosition{LastTerm: s.etcd.Term(), LastIndex: s.etcd.CommittedIndex()},
	}
}

// spreadMark returns once most metas have the current mark.
func (s *session) spreadMark(ctx context.Context) error {
	mark := s.currentMark()
	if _, err := s.marker.raise(ctx, mark); err != nil {
		return err
	}
	return s.tellOthers(ctx, s.quorum()-1, func(ctx context.Context, addr string) error {
		_, err := takeMark.Call(ctx, s.client, addr, mark)
		return err
	})
}

// tellOthers returns once so many of the other metas have been told.
func (s *server) tellOthers(ctx context.Context, needed int, tell func(ctx context.Context, addr string) error) error {
	ctx, cancel := context.WithTimeout(ctx, raftTimeout)
	defer cancel()
	peers := s.peers()
	taken := make(chan struct{}, len(peers))
	for name, addr := range peers {
		if name == s.Name {
			continue
		}
		go func() {
			for ; ctx.Err() == nil; wait.Sleep(ctx, retrySoon) {
				if tell(wire.Urgent(ctx), addr) == nil {
					taken <- struct{}{}
					return
				}
			}
		}()
	}
	for range needed {
		select {
		case <-taken:
		case <-ctx.Done():
			return s.errOutnumbered()
		}
	}
	return nil
}

func (s *server) errOutnumbered() error {
	return fault.New(fault.Unavailable, "meta '%s' does not reach most of the others", s.Name)
}

// markRevision returns once a revision that this meta has applied may be shown.
func (t *term) markRevision(ctx context.Context, revision int64) error {
	if revision <= t.marked.Load() {
		return nil
	}
	_, err := t.markings.Do(ctx, revision)
	return err
}

// revisionIn returns one that is no older than any that a reply shows. It spares statements and polls the
// question to etcd, which waits whenever etcd commits its database.
func (t *term) revisionIn(reply any) int64 {
	switch reply := reply.(type) {
	case metarpc.Stamps:
		return max(reply.First.Revision(), t.marked.Load(), t.oracle.elected.Load())
	case metarpc.Changes:
		return max(reply.Revision, t.marked.Load(), t.oracle.elected.Load())
	case rowqueue.Outcome:
		return max(t.marked.Load(), t.oracle.elected.Load())
	}
	return t.etcd.KV().Rev()
}

// serveMarkings comes before any reply that shows a revision. So it is also where a change of a table gets its time.
func (t *term) serveMarkings(revisions []int64) ([]struct{}, error) {
	if slices.Max(revisions) > t.marked.Load() {
		if err := t.feed.reach(t.ctx, slices.Max(revisions)); err != nil {
			return nil, err
		}
		applied := t.feed.at()
		t.oracle.moments.note(mvcc.At(t.feed.schemaAt.Load(), 0), true)
		if err := t.spreadMark(t.ctx); err != nil {
			return nil, err
		}
		if err := t.oracle.moments.awaitCovered(t.ctx); err != nil {
			return nil, err
		}
		t.marked.Store(applied)
	}
	return make([]struct{}, len(revisions)), nil
}

// provenByMarks reports whether a meta's log has all that was confirmed, by the marks of those that answer. One of
// them must have run on, since metas that were given up, and are started by mistake, could otherwise go on alone.
func provenByMarks(best metarpc.Status, metas []metarpc.Status, urls map[string]string) bool {
	marks, ranOn := 0, false
	for _, m := range metas {
		if !m.Live {
			continue
		}
		if len(m.GivenUp) > 0 || best.Log.LastIndex == 0 {
			return false
		}
		if !bearsOn(m.Mark, best.Copy, urls[m.Name]) {
			continue
		}
		if best.Log.Compare(m.Mark.Log) < 0 {
			return false
		}
		marks, ranOn = marks+1, ranOn || m.Mark.RanOn
	}
	return ranOn && marks >= majority(len(metas))
}

// bearsOn is false for a mark of another era or member, which says nothing of what its meta has promised since.
func bearsOn(mark metarpc.Mark, own metarpc.Copy, url string) bool {
	return mark.Member != 0 && mark.Member == own.Members[url] && mark.Era == own.Cluster.Witness(0).Era
}

// doubt weighs a founder's copy against the marks of the metas that answer.
func doubt(own metarpc.Copy, metas []metarpc.Status, urls map[string]string) topology.Doubt {
	if len(own.Cluster.Eras) == 0 {
		return topology.Current
	}
	found := topology.Current
	for _, m := range metas {
		knownEra := slices.ContainsFunc(own.Cluster.Eras, func(era topology.Era) bool { return era.ID == m.Mark.Era })
		switch bears := bearsOn(m.Mark, own, urls[m.Name]); {
		case !m.Live:
		case bears && own.Log.Compare(m.Mark.Log) < 0, m.Mark.Era != "" && !knownEra:
			return topology.SetBack
		case !bears || len(m.GivenUp) > 0:
			found = topology.Unproven
		}
	}
	return found
}

// markedFounder is founder for metas that have missed the others for long enough, if their marks make up for those.
func (s *server) markedFounder(metas []metarpc.Status, misses []string) string {
	chosen, _ := founder(metas, misses)
	i := slices.IndexFunc(metas, func(m metarpc.Status) bool { return m.Name == chosen })
	if i < 0 || len(metas[i].Cluster.Eras) == 0 || !provenByMarks(metas[i], metas, s.raftURLs()) {
		return ""
	}
	return chosen
}

// marksMayDo reports whether the metas that answer should stop Raft and compare their marks: no other is left to
// elect a leader with, and those that wait have marks of this era.
func (s *session) marksMayDo(metas []metarpc.Status, misses []string) bool {
	era, members := s.marker.get().Era, s.members()
	marks, running := 0, 0
	for _, m := range metas {
		if !m.Live && !slices.Contains(misses, m.Name) || m.Quorate || len(m.GivenUp) > 0 {
			return false
		}
		if m.Live && m.Phase != metarpc.Waiting {
			running++
		}
		if member := members[m.Name]; member != nil && m.Mark.Member == uint64(member.ID) && m.Mark.Era == era {
			marks++
		}
	}
	return running < majority(len(s.voters())) && marks >= majority(len(metas))
}

// checkCountedOn keeps a founder that went by marks to the processes that showed them, until it serves. Behind a
// cut a rival may have founded on the same marks. A meta that served with that one, and has forgotten it, must not
// join this.
func (s *session) checkCountedOn(ctx context.Context, who applicant) error {
	if s.countedOn == nil || s.served.Load() || s.countedOn[who.Name] == who.Process {
		return nil
	}
	remain := slices.DeleteFunc(s.survey(ctx), func(m metarpc.Status) bool {
		return !m.Live || s.countedOn[m.Name] != m.Process
	})
	if len(remain) < s.quorum() && !s.served.Load() {
		s.end()
	}
	return fault.New(fault.Conflict, "'%s' first waits for the metas with which it has founded the catalog", s.Name)
}
