package parquet

import (
	"encoding/base64"
	"testing"

	flatbuffers "github.com/dolthub/flatbuffers/v23/go"
	meta "github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/schema"
)

func TestPandasPeriodsAreRefusedAtAnyDepth(t *testing.T) {
	type offset = flatbuffers.UOffsetT
	b := flatbuffers.NewBuilder(0)
	table := func(slots map[int]offset) offset {
		b.StartObject(7)
		for slot, value := range slots {
			b.PrependUOffsetTSlot(slot/2-2, value, 0)
		}
		return b.EndObject()
	}
	list := func(items ...offset) offset { return b.CreateVectorOfTables(items) }
	field := func(name, extension string, children ...offset) offset {
		pair := table(map[int]offset{metadataKey: b.CreateString("ARROW:extension:name"), metadataValue: b.CreateString(extension)})
		return table(map[int]offset{fieldName: b.CreateString(name), fieldMetadata: list(pair), fieldChildren: list(children...)})
	}
	fields := list(field("id", "arrow.uuid"), field("season", "pandas.period"), field("seasons", "", field("item", "pandas.period")))
	b.FinishSizePrefixed(table(map[int]offset{messageHeader: table(map[int]offset{schemaFields: fields})}))

	file := File{writer: writer{properties: map[string]string{arrowSchema: base64.StdEncoding.EncodeToString(b.FinishedBytes())}}}
	for i, name := range []string{"id", "season", "seasons"} {
		file.fields = append(file.fields, &node{SchemaElement: &meta.SchemaElement{Name: name}})
		if _, err := file.Select([]int{i}, []schema.Type{{Kind: schema.Year}}); name == "id" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "pandas periods")
		}
	}
}
