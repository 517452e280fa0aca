package shard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/unionfilter"
)

func (r *rig) retire(least, most int) {
	load := r.claimToRetire(ranks(least, most))
	r.prepare(load)
	r.publish(load)
	r.end(load, true)
	r.collectAll(r.now())
}

func TestRetiredEntriesArePurgedInTimeBesideSteadyCorrections(t *testing.T) {
	const limit = 28 * time.Hour
	r, now := newRig(t), time.Unix(1_800_000_000, 0)
	r.Machine.now, r.eraseAfter = func() time.Time { return now }, func() time.Duration { return limit }
	r.payloadLayout = []columns.Field{columns.Number}
	load, nameOf := r.claim(false), func(i int) string { return fmt.Sprintf("%07d", i) }
	r.stageWith(load, func(add func(name, payload string)) {
		for i := range longMerge + 100 {
			add(nameOf(i), smallNumber(i%2))
		}
	})
	r.publishAll(load)
	for hour := range int(limit/time.Hour) + 2 {
		r.removeAll(nameOf(2 * hour))
		if hour == 1 {
			r.retire(1, 1)
		}
		r.rewriteRuns(noRewrites)
		now = now.Add(time.Hour)
	}
	require.Empty(t, r.shard(testShard).retired)
}

func TestDeletionsArePurgedInTimeBesideSteadyRetirements(t *testing.T) {
	const limit, nights = 28 * time.Hour, 2 * gatheredShare
	r, now := newRig(t), time.Unix(1_800_000_000, 0)
	r.Machine.now, r.eraseAfter = func() time.Time { return now }, func() time.Duration { return limit }
	for night := range nights {
		r.importNight(night, smallLoad, 0)
	}
	for night := range 2 { // the first is purged at once
		r.removeAll(nightNames(night, smallLoad)...)
		r.rewriteRuns(noRewrites)
	}
	require.True(t, slices.ContainsFunc(r.runs(), (*packed.Run).Deletes))
	for hour := range int(r.longestGathering()/time.Hour) + 1 {
		now = now.Add(time.Hour)
		r.retire(2+hour, 2+hour)
		r.rewriteRuns(noRewrites)
	}
	require.False(t, slices.ContainsFunc(r.runs(), (*packed.Run).Deletes))
}

func noRewrites(Stack) Rewrites { return Rewrites{} }

// filtersQuote reports whether the file of a union filter has some text.
func (r *rig) filtersQuote(text string) bool {
	names, err := r.fs.List(r.unions.dir)
	require.NoError(r.t, err)
	return slices.ContainsFunc(names, func(name string) bool {
		file, err := r.fs.Open(r.fs.PathJoin(r.unions.dir, name))
		require.NoError(r.t, err)
		content, err := io.ReadAll(file)
		require.NoError(r.t, errors.Join(err, file.Close()))
		return bytes.Contains(content, []byte(text))
	})
}

func TestAUnionFilterQuotesNoKey(t *testing.T) {
	r := unitedNights(t, 160_000)
	for _, run := range r.runs() {
		require.True(t, r.unions.cover(run))
		require.False(t, r.filtersQuote(string(run.First)) || r.filtersQuote(string(run.Last)))
	}
}

// quoteHeads rewrites the one union filter as 0.8 wrote it, with the whole head of each run.
func (r *rig) quoteHeads() {
	type head struct {
		packed.Run
		Group int `cbor:"-1,keyasint,omitempty"`
	}
	var members []struct {
		_    struct{} `cbor:",toarray"`
		ID   []byte
		Head head
	}
	union, runs := r.unions.Of(key(""))[0], r.runs()
	require.NoError(r.t, wire.Unmarshal(union.Label(), &members))
	for i, m := range members {
		members[i].Head.Run = *runs[slices.IndexFunc(runs, func(run *packed.Run) bool { return bytes.HasPrefix(run.HeadKey(), m.ID) })]
	}
	var content bytes.Buffer
	builder := unionfilter.NewBuilder(r.fs, union.Path(), 0)
	builder.Absorb(union.Filter, func(int) bool { return true })
	require.NoError(r.t, errors.Join(builder.Write(context.Background(), &content, encode(members)), builder.Close()))
	file, err := r.fs.Create(union.Path(), vfs.WriteCategoryUnspecified)
	require.NoError(r.t, err)
	_, err = file.Write(content.Bytes())
	require.NoError(r.t, errors.Join(err, file.Close(), r.Close()))
	r.open()
}

func TestAnOlderUnionFilterLosesItsKeysAndStillCoversItsRuns(t *testing.T) {
	const below, first = 160_000, "0000000"
	r := unitedNights(t, below)
	r.quoteHeads()
	r.removeAll(first)
	r.rewriteRuns(noRewrites)
	require.True(t, r.filtersQuote(first))
	for range 2 {
		for _, run := range r.runs() { // even the one that has lost an entry, which no new filter could
			require.True(t, r.unions.cover(run))
		}
		r.requireFound(below, func(n int) bool { return n > 0 && inFourNights(n) })
		require.NoError(t, r.UniteFilters(t.Context(), math.MaxInt64))
		require.False(t, r.filtersQuote(first))
	}
}

func noRoom() (uint64, error) { return 0, nil }

func TestAnExpiredNightGoesFromAFullDiskAfterACorrection(t *testing.T) {
	for name, expire := range map[string]func(*rig){
		"retired": func(r *rig) { r.retire(2, 2) },
		"deleted": func(r *rig) { r.small = false; r.removeAll(nightNames(2, 1000)...) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for night := range 3 {
				r.importNight(1+night, 1000, 0)
			}
			night := byAge(r.runs())[1][0]
			r.small, r.room, r.roomToFree = true, noRoom, noRoom
			r.removeAll(slices.Concat(nightNames(1, 10), nightNames(3, 10))...)
			expire(r)
			err := r.RewriteRuns(t.Context(), PickRewrites)
			require.True(t, fault.Is(err, fault.NoSpace), err)
			require.False(t, slices.ContainsFunc(r.runs(), night.Is))
			r.requireEntries(r.snapshot(), 2*990)
		})
	}
}

func TestAWindowThatHasMostlyExpiredShrinksOnADiskTooFullForJobs(t *testing.T) {
	r := newRig(t)
	for night := range 4 {
		r.importNight(night, 10_000, 64)
	}
	r.importNight(4, 1, 64)
	r.rewriteRuns(mergeSettled)
	full := r.diskUsage()
	r.small, r.room = true, noRoom
	r.removeAll(nightNames(3, 10)...)
	r.retire(0, 2)
	r.rewriteRuns(PickRewrites)
	require.NoError(t, r.Reclaim(t.Context()))
	require.Less(t, r.diskUsage(), full/2)
	r.requireEntries(r.snapshot(), 10_000-10+1)
}
