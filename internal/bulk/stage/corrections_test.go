package stage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/lineup"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/schema"
)

func TestUnchangedEntriesCountOnlyInAFinishedIndex(t *testing.T) {
	const id = schema.PrimaryID + 1
	entries := map[schema.IndexID]verify.Digest{id: {Count: 1, Hi: 2, Lo: 3}}
	l := new(Load)
	l.Built.Report.Want, l.Totals.Corrected.Unchanged = entries, entries
	for _, writeOnly := range []bool{false, true} {
		table := &schema.Table{Indexes: []schema.Index{{ID: schema.PrimaryID}, {ID: id, Unique: true, Sound: true, WriteOnly: writeOnly}}}
		staged := l.withUnchanged(table)
		require.Equal(t, writeOnly, staged.Compare(table, nil) != nil)
	}
}

func TestTheTasksGlimpsesSettleOnlyWhatAllShardsWereAsked(t *testing.T) {
	relationTo := func(origin schema.Origin, by lineup.By) lineup.Relation {
		return lineup.Relation{Added: schema.OriginSet{{First: 9, Last: 9}}, Stored: schema.OriginSet{{First: origin, Last: origin}}, By: by}
	}
	keyed, keyless := relationTo(1, lineup.FirstKey), relationTo(3, lineup.Always)
	both := []lineup.Relation{keyed, keyless}
	left := func(resumed bool, seen lineup.Glimpse, relations []lineup.Relation) []lineup.Relation {
		l := &Load{Pipeline: &Pipeline{Resumed: resumed}, Plan: &plan.Plan{Recipe: plan.Recipe{Table: &schema.Table{Shards: 3}}}}
		l.ExpectComparison(both)
		l.Totals.Corrected.Glimpse = seen
		open, _ := l.leftByTasks(relations)
		return open
	}
	unmoved := lineup.Glimpse{Shards: 3, Keyed: 3, Unmoved: 3}
	require.Empty(t, left(false, unmoved, both))
	require.Empty(t, left(false, lineup.Glimpse{Shards: 3}, both))
	require.Equal(t, both[1:], left(false, lineup.Glimpse{Shards: 3, Keyed: 3, Unmoved: 3, Keyless: 1}, both))
	require.Equal(t, both[:1], left(false, lineup.Glimpse{Shards: 3, Keyed: 3, Unmoved: 2}, both))
	require.Equal(t, both, left(false, lineup.Glimpse{Shards: 2}, both), "one shard has not said")
	require.Equal(t, both, left(true, unmoved, both))
	other := []lineup.Relation{relationTo(2, lineup.FirstKey), keyless}
	require.Equal(t, other, left(false, unmoved, other))
}
