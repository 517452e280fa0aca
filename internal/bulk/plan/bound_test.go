package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/schema"
)

func TestTheBoundOnFilesCoversThoseSetAside(t *testing.T) {
	table, err := schema.New("db", "t", []schema.Column{{Name: "id", Type: schema.Type{Kind: schema.Int, Bits: 64}}}, []string{"id"})
	require.NoError(t, err)
	r := Recipe{Table: table.WithShards(8), MaxFiles: 1}
	r.Input.Kind = RestoreRows{}
	require.Equal(t, 8, r.FileBound())
	r.Options.OnDuplicate = Skip
	require.Equal(t, 16, r.FileBound(), "each shard may have a file of new rows, and one of skipped ones")
}
