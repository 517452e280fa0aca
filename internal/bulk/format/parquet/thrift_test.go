package parquet

import (
	"slices"
	"testing"
	"unsafe"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	meta "github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/format/weight"
	"bulkhead/internal/bulk/source"
)

func TestEachListOfAFooterWeighsWhatItTakes(t *testing.T) {
	const count = 1000
	chunks := slices.Repeat([]columnChunk{{FilePath: "a"}}, count)
	for name, c := range map[string]struct {
		footer  footer
		element uintptr
	}{
		"the schema":       {footer{Schema: slices.Repeat([]meta.SchemaElement{{Name: "a"}}, count)}, unsafe.Sizeof(meta.SchemaElement{})},
		"row groups":       {footer{RowGroups: slices.Repeat([]rowGroup{{}}, count)}, unsafe.Sizeof(rowGroup{})},
		"a group's chunks": {footer{RowGroups: []rowGroup{{Columns: chunks}}}, unsafe.Sizeof(columnChunk{})},
		"properties":       {footer{Properties: slices.Repeat([]property{{Key: "a"}}, count)}, unsafe.Sizeof(property{})},
	} {
		t.Run(name, func(t *testing.T) {
			encoded, err := thrift.Marshal(new(thrift.CompactProtocol), &c.footer)
			require.NoError(t, err)
			meter := weight.NewMeter(t.Context(), source.New(source.Config{Memory: 64 << 20}).NewLease(), "its footer")
			room := meter.Room()
			_, err = decodeThrift(encoded, new(footer), meter)
			require.NoError(t, err)
			require.GreaterOrEqual(t, room-meter.Room(), int64(count*c.element))
		})
	}
}
