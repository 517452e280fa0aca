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
		table := &schema.Table{Indexes: []schema.Index{{ID: schema.PrimaryID}, {ID: id, Unique: true, WriteOnly: writeOnly}}}
		staged := l.withUnchanged(table)
		require.Equal(t, writeOnly, staged.Compare(table, nil) != nil)
	}
}

func TestTheTasksGlimpsesClearOnlyWhatAllShardsWereAsked(t *testing.T) {
	relationTo := func(origin schema.Origin, by lineup.By) []lineup.Relation {
		return []lineup.Relation{{Added: schema.OriginSet{{First: 9, Last: 9}}, Stored: schema.OriginSet{{First: origin, Last: origin}}, By: by}}
	}
	asked := relationTo(1, lineup.FirstKey)
	cleared := func(resumed bool, seen plan.Glimpse, relations []lineup.Relation) bool {
		l := &Load{Pipeline: &Pipeline{Resumed: resumed}, Plan: &plan.Plan{Recipe: plan.Recipe{Table: &schema.Table{Shards: 3}}}}
		l.ExpectComparison(asked)
		l.Totals.Corrected.Glimpse = seen
		return l.tasksHaveCleared(relations)
	}
	unmoved := plan.Glimpse{Shards: 3, Keeping: 3, Unmoved: 3}
	require.True(t, cleared(false, unmoved, asked))
	require.True(t, cleared(false, plan.Glimpse{Shards: 3}, relationTo(1, lineup.Always)))
	require.False(t, cleared(false, unmoved, relationTo(1, lineup.Always)), "there are no keys to decide")
	require.False(t, cleared(false, plan.Glimpse{Shards: 3, Keeping: 3, Unmoved: 2}, asked))
	require.False(t, cleared(false, plan.Glimpse{Shards: 2}, asked), "one shard has not said")
	require.False(t, cleared(false, unmoved, relationTo(2, lineup.FirstKey)))
	require.False(t, cleared(true, unmoved, asked))
}
