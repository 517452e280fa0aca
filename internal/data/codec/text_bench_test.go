package codec

import (
	"testing"

	"bulkhead/internal/data/schema"
)

// BenchmarkCollatedKey encodes 20 characters of each script.
func BenchmarkCollatedKey(b *testing.B) {
	f := newField(schema.Type{Kind: schema.Text, Collation: "utf8mb4_0900_ai_ci"})
	for script, text := range map[string]string{
		"ASCII":    "Harbour Freight 1204",
		"Cyrillic": "Петербургский причал",
		"Japanese": "到着前に電話してください横浜港第三倉庫前",
	} {
		b.Run(script, func(b *testing.B) {
			var key []byte
			for v := (Value{Bytes: []byte(text)}); b.Loop(); {
				key = f.appendKey(key[:0], &v)
			}
		})
	}
}
