package shard

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/columns"
	"bulkhead/test/knownbug"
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
		r.rewriteRuns(func(Stack) Rewrites { return Rewrites{} })
		now = now.Add(time.Hour)
	}
	knownbug.Open(t, "corrections-keep-deleted-rows-on-disk", func() error {
		if len(r.shard(testShard).retired) > 0 {
			return fmt.Errorf("the retired entries are stored after %v", limit)
		}
		return nil
	})
}

func TestADeletedKeyLeavesItsUnionFilterInTime(t *testing.T) {
	const limit, first = 28 * time.Hour, "0000000"
	r, now := unitedNights(t, 160_000), time.Unix(1_800_000_000, 0)
	r.Machine.now, r.eraseAfter = func() time.Time { return now }, func() time.Duration { return limit }
	r.mostApart = mostApart
	r.removeAll(first)
	for range limit/time.Hour + 1 {
		r.rewriteRuns(PickRewrites)
		require.NoError(t, errors.Join(r.Reclaim(t.Context()), r.UniteFilters(t.Context(), 1)))
		now = now.Add(time.Hour)
	}
	names, err := r.fs.List(r.unions.dir)
	require.NoError(t, err)
	knownbug.Open(t, "deleted-keys-stay-in-filter-files", func() error {
		for _, name := range names {
			file, err := r.fs.Open(r.fs.PathJoin(r.unions.dir, name))
			require.NoError(t, err)
			content, err := io.ReadAll(file)
			require.NoError(t, errors.Join(err, file.Close()))
			if bytes.Contains(content, []byte(first)) {
				return fmt.Errorf("the filter %s has the key after %v", name, limit)
			}
		}
		return nil
	})
}

func TestARetiredNightGivesItsRoomBackOnAShortDiskAfterACorrection(t *testing.T) {
	r := newRig(t)
	r.importNight(1, 1000, 0)
	r.importNight(2, 1000, 0)
	night := byAge(r.runs())[0][0]
	r.small, r.room = true, func() (uint64, error) { return 0, nil }
	r.removeAll(nightNames(2, 10)...)
	r.retire(1, 1)
	var err error
	for range 3 {
		err = r.RewriteRuns(t.Context(), PickRewrites)
		require.True(t, err == nil || fault.Is(err, fault.NoSpace), err)
	}
	knownbug.Open(t, "correction-keeps-an-expired-night-on-a-short-disk", func() error {
		if slices.ContainsFunc(r.runs(), night.Is) {
			return errors.Join(errors.New("the night is still stored"), err)
		}
		return nil
	})
}
