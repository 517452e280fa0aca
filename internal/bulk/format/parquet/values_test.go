package parquet

import (
	"testing"

	meta "github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"
)

// fastparquet ends each page with eight zero bytes.
func TestPlainValuesMayBeFollowedByPadding(t *testing.T) {
	c := &column{node: &node{SchemaElement: new(meta.SchemaElement)}, scratch: new(scratch)}
	c.Type.V = meta.Int96
	var out texts
	require.NoError(t, c.decodeValues(&out, meta.Plain, make([]byte, 2*12+8), 2))
	require.Equal(t, 2, out.len())
}
