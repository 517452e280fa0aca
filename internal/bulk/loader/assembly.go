package loader

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// assembly is the members that a tick stages.
type assembly struct {
	shares []*share
	// reads has the snapshots of those that have met stored rows. The first is for all others, and sees nothing.
	reads []mvcc.Snapshot
}

// share is what a tick adds to one member.
type share struct {
	*member
	id    uint64
	files loaded.Entrant
	// read is a position in reads.
	read int
}

// assemble gives each member its job's id. It leaves out those that have met a row which may not be theirs to change yet.
func (t *tick) assemble(removals []order.Removal) *assembly {
	a, nextPlace := &assembly{reads: make([]mvcc.Snapshot, 1)}, t.job.ID+1
	t.keep(func(m *member) bool {
		s, met := &share{member: m, id: m.Member.Hold.Job, files: m.Files}, m.Routed.Met
		if !m.isJob() {
			s.id, s.files = nextPlace, m.Files.InPlace(t.job, nextPlace)
		}
		switch {
		case met == nil:
		case slices.ContainsFunc(removals, func(r order.Removal) bool { return !slices.Contains(met.Removals, r.Ticket) }):
			m.sendAway(stale)
			return false
		default:
			s.files.MetAt, s.files.Relied, s.files.LastMet = m.Routed.Read.At, met.HasSkips, met.LastJob
			s.read, a.reads = len(a.reads), append(a.reads, m.Routed.Read)
		}
		if a.shares = append(a.shares, s); !m.isJob() {
			nextPlace++
		}
		return true
	})
	return a
}

// requestFor returns what a relay must do for those of its shards that have entries.
func (a *assembly) requestFor(shards []int) (req relayRequest) {
	for _, shard := range shards {
		if slices.ContainsFunc(a.shares, func(s *share) bool { return s.Routed.Reached.Has(shard) }) {
			req.Shards = append(req.Shards, shard)
		}
	}
	for member, s := range a.shares {
		if !s.Routed.reachesAny(req.Shards) {
			continue
		}
		from := source{Member: member, Shift: int64(s.files.Files.Origin - s.Files.Files.Origin), Read: s.read}
		if s.Routed.Parts != nil {
			from.Enclosed = s.Routed.parcelFor(req.Shards)
		} else {
			from.Routing, from.Gateway = s.Routed.ID, s.Routed.Gateway
		}
		req.Sources = append(req.Sources, from)
	}
	return req
}

func (a *assembly) entrants() (entrants []loaded.Entrant) {
	for _, s := range a.shares {
		entrants = append(entrants, s.files)
	}
	return entrants
}

// verify holds what the nodes have got and read back to the members' rows, in every index of the catalog's table.
func (a *assembly) verify(table *schema.Table, staged *stageResult) error {
	var added verify.Digest
	var removed verify.Report
	for _, s := range a.shares {
		added.Merge(s.Routed.Added)
		removed.Merge(s.Routed.Removed)
	}
	var err error
	if staged.Received != added {
		err = fmt.Errorf("the %d rows that the shards have got differ from the %d that the batches add", staged.Received.Count, added.Count)
	} else if staged.Report.Have[schema.PrimaryID] != staged.Stamped {
		err = errors.New("the stored rows differ from those that the shards have got")
	}
	if err := cmp.Or(err, staged.Report.Compare(table, nil), stage.VerifyDeletions(table, &staged.Report, removed)); err != nil {
		return stage.NotVerified(err)
	}
	return nil
}

func (a *assembly) publication() catalog.Publication {
	p := catalog.Publication{Provenance: fence.Provenance{Sealed: true, NoChange: true}}
	for _, s := range a.shares {
		m := s.Member
		if !s.isJob() {
			m.Record = new(*m.Record)
			m.Record.ID = s.id
		}
		m.Publication.Provenance = fence.Provenance{Sealed: true, NoChange: s.Routed.Added.Count == 0}
		p.Members = append(p.Members, m)
	}
	return p
}
