package shard

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// Once every reader sees a retirement, a replica takes its entries out by itself, and forgets it last. A run that lies
// within it goes unread. Of any other that it overlaps, one column is read.

// dueRetirements returns those that every reader sees, and whose earlier garbage is gone.
func (o *overview) dueRetirements() []*packed.Retirement {
	return slices.DeleteFunc(slices.Clone(o.retired), func(r *packed.Retirement) bool {
		return r.Version >= o.clean || !o.header.sees(LoadID{codec.TableOf(o.prefix), r.Version})
	})
}

// awaitsList reports whether unpacked deletions must be purged before a retirement's plain entries. An entry of their
// load stands in for the tombstone that has its key, and so may hide another row's.
func (o *overview) awaitsList(r *packed.Retirement) bool {
	return slices.ContainsFunc(o.runs, func(run *packed.Run) bool { return run.Unpacked && run.Oldest() <= r.UpTo })
}

func (o *overview) purgeRetired(ctx context.Context) error {
	due := o.dueRetirements()
	if len(due) == 0 || testhook.On("keep-retired") {
		return nil
	}
	whole, partly := o.retiredRuns(due)
	if len(whole) > 0 { // which readers already leave out, so they wait for nothing
		if err := o.newRewrite(whole, nil).remove(whole); err != nil {
			return err
		}
	}
	due = slices.DeleteFunc(due, o.awaitsList)
	partly = slices.DeleteFunc(partly, func(run *packed.Run) bool { return !packed.AnyMayEnd(due, run) })
	// Masks free no room, and each night's would take a pass over the whole window that it lies in.
	if len(due) == 0 || len(due) < gatheredLanes && entries(partly) >= longMerge && o.purgedLately(ofRetirements) {
		return nil
	}
	err := o.maskRetired(ctx, due, partly)
	for rest := indexOf(o.prefix).span(o.state.id); rest.Lo != nil && err == nil; {
		rest.Lo, err = o.purgeRetiredPlain(ctx, due, rest)
	}
	if err == nil {
		testhook.Wait(ctx, "mid-purge")
		err = o.forget(due)
	}
	if err == nil {
		o.notePurge(ofRetirements)
	}
	if errors.Is(err, errGone) {
		return nil
	}
	return err
}

// retiredRuns returns those that some retirements end, and those of which they may end a part.
func (o *overview) retiredRuns(due []*packed.Retirement) (whole, partly []*packed.Run) {
	for _, run := range o.runs {
		if slices.ContainsFunc(due, func(r *packed.Retirement) bool { return r.EndsAll(run) }) {
			whole = append(whole, run)
		} else if packed.AnyMayEnd(due, run) {
			partly = append(partly, run)
		}
	}
	return whole, partly
}

func (o *overview) maskRetired(ctx context.Context, due []*packed.Retirement, partly []*packed.Run) error {
	return eachDespiteRoom(partly, func(run *packed.Run) error {
		p := purge{o.newRewrite([]*packed.Run{run}, nil)}
		return p.cleanRun(ctx, run, func(now *packed.Run, pause func() error) (*packed.Cover, error) {
			return packed.NewRetiredCover(o.m.db, o.m.newRunFiles(o.state), now, due, pause)
		})
	})
}

// purgeRetiredPlain deletes the retired ones among some plain entries, and returns the key to go on from, or nil.
func (o *overview) purgeRetiredPlain(ctx context.Context, due []*packed.Retirement, span Span) (next []byte, err error) {
	const entriesAtOnce = 8 * pauseEvery
	plain, err := packed.NewIter(o.m.db, nil)
	if err != nil {
		return nil, err
	}
	batch := o.m.db.NewBatch()
	defer func() { err = errors.Join(err, plain.Close(), batch.Close()) }()
	plain.Retire(packed.Retirements{string(o.prefix): due}, decodePlain)
	plain.Within(span.Lo, span.Hi)
	var freed uint64
	for n, valid := 0, plain.First(); valid && err == nil; n, valid = n+1, plain.Next() {
		if n >= entriesAtOnce && !bytes.Equal(plain.Key(), span.Lo) {
			next = bytes.Clone(plain.Key())
			break
		}
		if plain.RetiredAt() != 0 {
			freed += uint64(plain.Size())
			err = batch.Delete(mvcc.AppendVersion(plain.Key(), plain.Version()), nil)
		}
	}
	if err = errors.Join(err, plain.Error(), yield.Pause(ctx)); err != nil || batch.Empty() {
		return next, err
	}
	return next, o.commitPurge(batch, func(s *state) { s.freed[indexOf(o.prefix)] += freed })
}

func (o *overview) forget(purged []*packed.Retirement) (err error) {
	batch := o.m.db.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	for _, r := range purged {
		if err := batch.Delete(mvcc.Bare(retiredKey(o.state.id, indexOf(o.prefix), r.Version)), nil); err != nil {
			return err
		}
	}
	return o.commitPurge(batch, func(s *state) {
		left := slices.DeleteFunc(slices.Clone(s.retired.Of(o.prefix)), func(r *packed.Retirement) bool { return slices.Contains(purged, r) })
		s.retired = s.retired.Replacing(o.prefix, left)
	})
}

// commitPurge is errGone if the index or the replica is.
func (o *overview) commitPurge(batch *pebble.Batch, mirror func(*state)) error {
	s := o.state
	s.erasing.Lock()
	defer s.erasing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.installs != o.installs || s.retired.Of(o.prefix) == nil {
		return errGone
	}
	err := batch.Commit(pebble.NoSync)
	if err == nil {
		mirror(s)
	}
	return err
}
