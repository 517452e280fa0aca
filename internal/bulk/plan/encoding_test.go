package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/schema"
)

func namesRecipe(t *testing.T) Recipe {
	recipe, err := NewRecipe(Spec{TimeZone: "UTC"}, &schema.Table{
		ID: 1, Name: "t", Visible: []int{0, 1},
		Columns: []schema.Column{
			{Name: "id", Type: schema.Type{Kind: schema.Int, Bits: 32}},
			{Name: "name", Type: schema.Type{Kind: schema.Text, Length: 700}},
		},
		Indexes: []schema.Index{{ID: 1, Columns: []int{0}, Unique: true}, {ID: 2, Columns: []int{1}, WriteOnly: true}},
	}, time.Now())
	require.NoError(t, err)
	return recipe
}

func encodingAfter(r Recipe, change func(*Recipe)) uint64 {
	r.Table = r.Table.Clone()
	change(&r)
	return r.Encoding()
}

func TestEncodingChangesWithAllThatATaskReads(t *testing.T) {
	recipe := namesRecipe(t)
	for name, change := range map[string]func(*Recipe){
		"a plain index comes": func(r *Recipe) { r.Table.Indexes = append(r.Table.Indexes, schema.Index{ID: 3, Columns: []int{1}}) },
		"a plain index goes":  func(r *Recipe) { r.Table.Indexes = r.Table.Indexes[:1] },
		"a column widens":     func(r *Recipe) { r.Table.Columns[1].Type.Length++ },
		"the collation":       func(r *Recipe) { r.Table.Collation = "utf8mb4_bin" },
		"the shard count":     func(r *Recipe) { r.Table.Shards++ },
		"the clock":           func(r *Recipe) { r.Now = r.Now.Add(time.Microsecond) },
		"the time zone":       func(r *Recipe) { r.TimeZone = "+01:00" },
		"an option":           func(r *Recipe) { r.Options.OnDuplicate = Skip },
		"the condition":       func(r *Recipe) { r.Removes = &schema.Condition{Expression: "id < 5"} },
		"the kind of task":    func(r *Recipe) { r.Input.Kind = CopyRows{} },
	} {
		require.NotEqual(t, recipe.Encoding(), encodingAfter(recipe, change), name)
	}
}

func TestWhatWasReadAheadOutlastsTheJobsBeforeItAndATakeover(t *testing.T) {
	recipe := namesRecipe(t)
	for name, change := range map[string]func(*Recipe){
		"the index is published": func(r *Recipe) { r.Table.Indexes[1].WriteOnly, r.Table.Generation, r.Table.LastLoad = false, 5, 9 },
		"a DELETE runs":          func(r *Recipe) { r.Table.Removing = &schema.Removal{Job: 3} },
		"the listing ends":       func(r *Recipe) { r.MaxFiles = 4 },
		"corrections are added":  func(r *Recipe) { r.Correction.Kind = RemoveRows{} },
		"the plan is read back": func(r *Recipe) {
			p, err := saveAndDecode(t, Plan{Format: formatVersion, Recipe: *r})
			require.NoError(t, err)
			*r = p.Recipe
		},
	} {
		require.Equal(t, recipe.Encoding(), encodingAfter(recipe, change), name)
	}
}
