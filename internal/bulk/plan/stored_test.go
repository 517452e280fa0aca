package plan

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/schema"
)

func saveAndDecode(t *testing.T, saved any) (*Plan, error) {
	encoded, err := wire.Marshal(saved)
	require.NoError(t, err)
	return Decode(encoded)
}

func TestEveryKindOfTaskSurvivesSaving(t *testing.T) {
	all := []Kind{CopyRows{Table: &schema.Table{ID: 3}, At: 9, Columns: []int{1}}, ApplyDraft{GeneratedFrom: 7}}
	for _, kind := range kinds {
		all = append(all, reflect.Zero(kind).Interface().(Kind))
	}
	for _, kind := range all {
		p, err := saveAndDecode(t, Plan{Format: formatVersion, Recipe: Recipe{Input: AnyKind{kind}}})
		require.NoError(t, err)
		require.Equal(t, kind, p.Input.Kind)
		require.Nil(t, p.Correction.Kind)
	}
	_, err := saveAndDecode(t, map[string]any{"Format": formatVersion, "Input": namedKind{Name: "of_a_later_release"}})
	require.True(t, fault.Is(err, fault.Unsupported), err)
}

func TestPlansOfEarlierReleasesGetTheirKinds(t *testing.T) {
	type fields = map[string]any
	files, shards := []Task{{Pieces: []format.Piece{{End: 5}}}}, shardTasks("d.t", 2)
	source, where := &schema.Table{ID: 3}, &schema.Condition{Expression: "id < 5"}
	for name, c := range map[string]struct {
		saved             fields
		input, correction Kind
		tasks             []Task
	}{
		"import":                 {fields{"Format": 2, "Tasks": files, "MaxFiles": 1, "IndexBuild": false}, ReadFiles{}, nil, files},
		"import in format 1":     {fields{"Format": 1, "Tasks": [][]format.Piece{files[0].Pieces}}, ReadFiles{}, nil, files},
		"replace_where, no file": {fields{"Format": 2, "Tasks": nil, "MaxFiles": 1, "Removes": where}, ReadFiles{}, nil, nil},
		"DELETE":                 {fields{"Format": 2, "Tasks": nil, "Removes": where}, nil, RemoveRows{}, nil},
		"index build":            {fields{"Format": 2, "Tasks": shards, "IndexBuild": true}, ScanIndexed{}, nil, shards},
		"copy before its claim":  {fields{"Format": 2, "Tasks": shards}, CopyRows{}, nil, shards},
		"copy after its draft": {
			fields{"Format": 2, "Tasks": shards, "From": fields{"Table": source, "At": 9, "Columns": []int{1}}},
			CopyRows{Table: source, At: 9, Columns: []int{1}}, nil, shards,
		},
	} {
		p, err := saveAndDecode(t, c.saved)
		require.NoError(t, err, name)
		require.Equal(t, []any{c.input, c.correction, c.tasks}, []any{p.Input.Kind, p.Correction.Kind, p.Tasks}, name)
	}
}
