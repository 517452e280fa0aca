package sources_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/avro"
	"github.com/twmb/avro/ocf"
)

func avroWith(t *testing.T, fields string, records ...map[string]any) string {
	var file bytes.Buffer
	w, err := ocf.NewWriter(&file, avro.MustParse(`{"type": "record", "name": "r", "fields": [`+fields+`]}`))
	require.NoError(t, err)
	for _, record := range records {
		require.NoError(t, w.Encode(record))
	}
	require.NoError(t, w.Close())
	return file.String()
}

// secondLoadOfAvro returns the import of a file of which the table has one row of two.
func secondLoadOfAvro(t *testing.T, c *client, field string) string {
	url := c.write("a.avro", avroWith(t, field, map[string]any{"k": []byte("12")}, map[string]any{"k": []byte("13")}))
	c.run("CREATE TABLE t (k VARCHAR(9) PRIMARY KEY)", importOf(url, ""), "DELETE FROM t ORDER BY k LIMIT 1")
	return importOf(url, "on_duplicate = 'skip'")
}

// markedField had the value 12 in 0.6, and has 125.94 now.
const markedField = `{"name": "k", "type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}`

func TestKeysAreNoProofForAnAvroFileThatTheLastReleaseMisread(t *testing.T) {
	c := connect(t, shared.Get(t))
	c.refused(secondLoadOfAvro(t, c, markedField), "the rows may get other keys")
	c = connect(t, shared.Get(t))
	c.run(secondLoadOfAvro(t, c, `{"name": "k", "type": "bytes"}`))
	c.requireCount(2)
}
