package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
)

// A rewrite does not trust its own copying. Each file is read back before the store gets it, and before the
// runs are removed the store must show all their entries, as many as their heads count, in the copy.

// checkSlice compares a slice's files with a span of the runs that sources reads, and asks its filters for every key.
func (r *rewrite) checkSlice(ctx context.Context, sources *packed.Iter, paths []string, span Span) (err error) {
	written, err := r.m.openStaged(paths[0])
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, written.Close()) }()
	if len(paths) > 1 {
		older, err := r.m.openStaged(paths[1])
		if err != nil {
			return err
		}
		written.AddPlain(older)
	}
	whole := indexOf(span.Lo).span(r.state.id)
	sources.Within(span.Lo, span.Hi)
	written.Within(whole.Lo, whole.Hi)
	if alike, err := r.into.alike(ctx, sources, written); alike && len(paths) == 1 || err != nil {
		return err
	}
	_, matched, err := r.compare(ctx, sources, written, span, true)
	if err != nil {
		return err
	}
	written.Within(whole.Lo, whole.Hi)
	for valid := written.First(); valid; valid = written.Next() {
		matched--
	}
	if matched != 0 {
		return cmp.Or(written.Error(), r.faulty("has %d entries that its runs lack", -matched))
	}
	return written.CheckFilters()
}

// checkWhole compares the stored copy's keys with the runs', at one moment. Collection takes an entry from both or neither.
func (r *rewrite) checkWhole(ctx context.Context) (err error) {
	s := r.state
	s.mu.RLock()
	due := s.runs.Current(r.due)
	if len(r.made) > 0 && entries(s.runs.Current(r.made)) == entries(due) { // and each slice has been checked
		s.mu.RUnlock()
		return nil
	}
	sources, sourcesErr := packed.NewRunIter(r.m.db, packed.Runs{}.With(due...))
	open := packed.NewIter
	if r.mergesLists() {
		open = packed.NewRunIter
	}
	stored, storedErr := open(r.m.db, packed.Runs{}.With(s.runs.Current(r.made)...))
	s.mu.RUnlock()
	defer func() { err = errors.Join(err, sources.Close(), stored.Close()) }()
	if err := errors.Join(sourcesErr, storedErr); err != nil {
		return err
	}
	sources.EveryCopy()
	found, _, err := r.compare(ctx, sources, stored, indexOf(r.due[0].Prefix()).span(s.id), false)
	if err == nil && found != entries(due) {
		return r.faulty("has %d of the %d entries that its runs count", found, entries(due))
	}
	return err
}

// compare fails unless copied has the key of each entry of sources within a span and, if asked, its value.
// It counts those entries, and the ones of copied that they match.
func (r *rewrite) compare(ctx context.Context, sources, copied *packed.Iter, span Span, values bool) (found, matched int64, err error) {
	sources.Within(span.Lo, span.Hi)
	copied.Within(span.Lo, span.Hi)
	copied.First()
	newestOnly, lists, older := r.mayHoldDuplicates(), r.mergesLists(), false
	for valid := sources.First(); valid && err == nil; valid = sources.Next() {
		superseded := lists && older
		if older = sources.HasOlder(); superseded {
			found++
			continue
		}
		key := sources.Key()
		there, moved := advanceTo(copied, key, r.into.versionFor(sources.Version()))
		if !there {
			return 0, 0, cmp.Or(copied.Error(), r.faulty("lacks key %.64x", key))
		}
		if found++; found == 1 || moved {
			matched, moved = matched+1, true
		}
		if values && (moved || !sources.Deleted() && !newestOnly) {
			err = r.compareValues(sources, copied)
		}
		if err == nil && found%pauseEvery == 0 {
			err = yield.Pause(ctx)
		}
	}
	return found, matched, cmp.Or(err, sources.Error())
}

// mergesLists reports whether it merges the lists of unpacked deletions, which keeps only the newest of each key.
func (r *rewrite) mergesLists() bool { return r.due[0].Unpacked }

// mayHoldDuplicates reports whether it may be merging the slices of an index build. Until that build's check fails,
// a unique key can have a value for each of two rows. The merge keeps the newest, which is the one that readers see.
func (r *rewrite) mayHoldDuplicates() bool {
	return r.merges() && indexOf(r.due[0].Prefix()).Index != schema.PrimaryID &&
		slices.ContainsFunc(r.due, func(run *packed.Run) bool { return !run.Version().IsLoad() })
}

// advanceTo moves iter forwards to one version of a key, or past its place.
func advanceTo(iter *packed.Iter, key []byte, version mvcc.Timestamp) (there, moved bool) {
	for ; iter.Valid(); moved = true {
		order := bytes.Compare(iter.Key(), key)
		switch {
		case order < 0 && moved: // it is among plain entries of other origin
			iter.SeekGE(key)
		case order < 0 || order == 0 && iter.Version() > version:
			iter.Next()
		default:
			return order == 0 && iter.Version() == version, moved
		}
	}
	return false, moved
}

func (r *rewrite) compareValues(source, copied *packed.Iter) error {
	tag, value, err := source.Value()
	copiedTag, copiedValue, copiedErr := copied.Value()
	if err = cmp.Or(err, copiedErr); err == nil && (tag != copiedTag || !bytes.Equal(value, copiedValue)) {
		return r.faulty("has another value for key %.64x", source.Key())
	}
	return err
}

func (r *rewrite) faulty(format string, args ...any) error {
	return fault.New(fault.Internal, "shard %d keeps its runs, since their copy "+format, append([]any{r.state.id}, args...)...)
}
