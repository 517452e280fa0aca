package plan

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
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
