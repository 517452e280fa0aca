package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/timeline"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// assembly is the entries of a tick's members, by shard. No two members have a unique key in common.
type assembly struct {
	*tick
	stored storedRows
	takers *encode.Takers
	// parts has the entries of each shard.
	parts []part
	// claims has the members' unique keys, by hash. A false match only costs a member its tick.
	claims map[uint64]claim
	shares []share
	// nextPlace is the id for the next member that is no job.
	nextPlace uint64

	streams *encode.Streams
	stamper *codec.Stamper
	hasher  verify.Hasher
	cutter  columns.Cutter
	origins []int64
}

// claim names a member by the position of its share.
type claim struct {
	share int32
	adds  bool
}

// share is what one member gives a tick.
type share struct {
	*member
	settlement
	id    uint64
	files loaded.Entrant
	added verify.Digest
	// removed is as in plan.Corrected.
	removed verify.Report
}

// assemble is step 2. It leaves out the members that must go alone, or later.
func (t *tick) assemble(ctx context.Context, stored storedRows) *assembly {
	defer timeline.Begin(ctx, "assemble")()
	table, rows, bytes := t.codec.Schema, 0, 0
	indexes := make([]int, len(table.Indexes))
	for i := range indexes {
		indexes[i] = i
	}
	for _, m := range t.members {
		rows, bytes = rows+len(m.rows), bytes+len(m.Rows)
	}
	a := &assembly{
		tick: t, stored: stored, takers: encode.NewTakers(ctx, t.codec, t.removals), parts: newParts(table.Shards, bytes),
		claims: make(map[uint64]claim, 2*rows), nextPlace: t.job.ID + 1, streams: encode.NewStreams(t.codec, indexes), stamper: t.codec.NewStamper(),
	}
	t.keep(func(m *member) bool {
		err := a.add(ctx, m)
		switch {
		case errors.Is(err, errLater), err != nil && ctx.Err() != nil:
			m.isUrgent = true
		case err != nil:
			m.sendAway(Alone)
			if !errors.Is(err, errAlone) {
				slog.Warn("a batch cannot be assembled", "cause", fault.From(err).Kind)
			}
		}
		return err == nil
	})
	return a
}

// add takes all of a member's entries, or none.
func (a *assembly) add(ctx context.Context, m *member) (err error) {
	s := share{member: m, id: m.Member.Hold.Job, files: m.Files}
	if !m.isJob() {
		s.id, s.files = a.nextPlace, m.Files.InPlace(a.job, a.nextPlace)
	}
	if s.settlement, err = a.settle(m, s.id); err != nil {
		return err
	}
	if len(s.replaced)+len(s.skipped) > 0 {
		s.files.MetAt, s.files.Relied = a.read.At, len(s.skipped) > 0
	}
	lengths := make([]int, len(a.parts))
	for shard, p := range a.parts {
		lengths[shard] = len(p)
	}
	if err := cmp.Or(a.checkUnproven(ctx, m), a.addRows(ctx, &s), a.addDeletions(ctx, &s), a.addGuards(&s)); err != nil {
		a.takeBack(lengths)
		return err
	}
	if a.shares = append(a.shares, s); !m.isJob() {
		a.nextPlace++
	}
	return nil
}

func (a *assembly) takeBack(lengths []int) {
	for shard, length := range lengths {
		a.parts[shard] = a.parts[shard][:length]
	}
	for hash, c := range a.claims {
		if int(c.share) == len(a.shares) {
			delete(a.claims, hash)
		}
	}
}

func (a *assembly) addRows(ctx context.Context, s *share) error {
	var received verify.Digest
	var leftOut []int
	first, shift := 0, int64(s.files.Files.Origin-s.Files.Files.Origin)
	err := eachBatch(&a.cutter, a.codec.Layout(0), s.rows, func(rows *columns.Batch) error {
		received.Merge(a.hasher.Rows(rows))
		a.origins, leftOut = a.origins[:0], leftOut[:0]
		for i, origin := range a.codec.ProvenanceOf(rows).Origins.Numbers {
			if a.origins = append(a.origins, origin+shift); s.corrects() && s.isLeftOut[first+i] {
				leftOut = append(leftOut, i)
			}
		}
		a.stamper.Originate(rows, a.origins, s.ticket)
		if next := first - 1; len(s.heirs) > 0 {
			a.stamper.Replace(rows, func([]byte) []codec.Value {
				next++
				return s.heirs[next]
			})
		}
		first += rows.Len
		if rows.Remove(leftOut); rows.Len == 0 {
			return nil
		}
		s.added.Merge(a.hasher.Rows(rows))
		return cmp.Or(a.route(rows, adds), yield.Pause(ctx))
	})
	if err == nil && (received != s.Digest || int(s.added.Count)+len(s.isLeftOut) != len(s.rows)) {
		return stage.NotVerified(errors.New("the rows of a batch differ from those that its tasks read"))
	}
	return err
}

func (a *assembly) addDeletions(ctx context.Context, s *share) error {
	if len(s.replaced) == 0 {
		return nil
	}
	removal := encode.NewRemoval(a.codec, encode.AnyShard)
	going := a.codec.NewBatcher(func(rows *columns.Batch) error {
		if err := removal.Reduce(ctx, rows); err != nil {
			return err
		}
		return a.route(rows, deletes)
	})
	for _, r := range s.replaced {
		if err := going.Add(r.key, r.payload); err != nil {
			return err
		}
	}
	err := going.Flush()
	s.removed = removal.Report()
	return err
}

// addGuards keeps writers off the stored rows that a member has skipped its own for.
func (a *assembly) addGuards(s *share) error {
	return eachBatch(&a.cutter, a.codec.Layout(0), s.skipped, func(rows *columns.Batch) error {
		return a.route(rows, guards)
	})
}

// checkUnproven leaves a row that breaks a constraint which is being added to a job, which can wait for that migration.
func (a *assembly) checkUnproven(ctx context.Context, m *member) error {
	if a.codec.Schema.Unproven == nil {
		return nil
	}
	table := codec.New(a.codec.Schema.AsConstrained())
	for _, constraint := range a.codec.Schema.Unproven.Constraints {
		breach, err := encode.NewBreach(ctx, table, constraint)
		if err == nil {
			err = eachBatch(&a.cutter, table.Layout(0), m.rows, func(rows *columns.Batch) error {
				return breach.Find(rows, func(*columns.Batch) error { return errAlone })
			})
		}
		if err != nil {
			return errAlone
		}
	}
	return nil
}

// route gives each shard the entries of some rows, in all indexes.
func (a *assembly) route(rows *columns.Batch, op operation) error {
	return a.streams.Each(rows, encode.AnyShard, func(position int, entries *columns.Batch, shards []uint16) error {
		if op == guards && position > 0 {
			return nil
		}
		if op == adds && codec.CheckKeys(entries) != nil { // the index may be newer than the batch
			return errAlone
		}
		index := a.codec.Schema.Indexes[position]
		for i, shard := range shards {
			key := a.parts[shard].add(op, position, entries, i)
			if position > 0 && !index.Unique {
				continue
			}
			if err := a.claim(hashOf(index.ID, key), op == adds); err != nil {
				return err
			}
		}
		return nil
	})
}

func hashOf(index schema.IndexID, key []byte) uint64 { return xxh3.HashSeed(key, uint64(index)) }

// claim fails if the member has the key twice, or if an earlier one has it. The next tick will find that one's row.
func (a *assembly) claim(hash uint64, adds bool) error {
	own := int32(len(a.shares))
	switch earlier, found := a.claims[hash]; {
	case found && earlier.share != own:
		return errLater
	case found && earlier.adds && adds:
		return errAlone
	case !found || adds:
		a.claims[hash] = claim{own, adds}
	}
	return nil
}

func (a *assembly) ownerOf(key []byte) (*member, error) {
	c, found := a.claims[hashOf(codec.IndexOf(key), key[codec.PrefixLen:])]
	if !found {
		return nil, fault.New(fault.Internal, "a shard has found a key that no batch has")
	}
	return a.shares[c.share].member, nil
}

func (a *assembly) entrants() (entrants []loaded.Entrant) {
	for _, s := range a.shares {
		entrants = append(entrants, s.files)
	}
	return entrants
}

// verify holds what the nodes have read back to the members' rows, in every index of the catalog's table.
func (a *assembly) verify(staged *verify.Report) error {
	var added verify.Digest
	var removed verify.Report
	for _, s := range a.shares {
		added.Merge(s.added)
		removed.Merge(s.removed)
	}
	table := a.codec.Schema
	var err error
	if stored := staged.Have[schema.PrimaryID]; stored != added {
		err = fmt.Errorf("the %d stored rows differ from the %d that the batches add", stored.Count, added.Count)
	}
	if err := cmp.Or(err, staged.Compare(table, nil), stage.VerifyDeletions(table, staged, removed)); err != nil {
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
		own := &m.Publication
		own.Progress.Rows, own.Progress.ReplacedRows, own.Progress.DuplicateRows = int64(s.added.Count), int64(len(s.replaced)), int64(len(s.isLeftOut))
		own.Skipped, own.Provenance = s.skippedKeys, fence.Provenance{Sealed: true, NoChange: s.added.Count == 0}
		p.Members = append(p.Members, m)
	}
	return p
}

// filled lists the shards that have entries.
func (a *assembly) filled() (shards []int) {
	for shard, p := range a.parts {
		if len(p) > 0 {
			shards = append(shards, shard)
		}
	}
	return shards
}
