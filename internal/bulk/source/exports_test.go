package source_test

import (
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/source"
)

func TestAListingFromBeforeAnExportsEndIsRefused(t *testing.T) {
	root := t.TempDir()
	sources := source.New(source.Config{FileRoot: root})
	place, err := sources.Place("file://" + root)
	require.NoError(t, err)
	names := []string{"part-0-tid-7-bulkhead.csv", "part-1-tid-7-bulkhead.csv"}
	require.NoError(t, place.Create(t.Context(), names[0], []byte("id")))
	finish := sync.OnceValue(func() error {
		return errors.Join(place.Create(t.Context(), names[1], []byte("id")),
			source.WriteExportList(t.Context(), place, map[string]int64{names[0]: 2, names[1]: 2}))
	})
	_, err = sources.List(t.Context(), "file://part-*", func(b source.Batch) {
		if b.Files > 0 {
			_ = finish()
		}
	})
	require.NoError(t, finish())
	require.ErrorContains(t, err, "had not finished")
	objects, err := sources.List(t.Context(), "file://part-*", nil)
	require.NoError(t, err)
	require.Len(t, objects, 2)
}
