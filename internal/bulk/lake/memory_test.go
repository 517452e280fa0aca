package lake

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/source"
)

func TestALogThatWouldOutgrowTheNodeIsRefused(t *testing.T) {
	list := func(item string, count int) string { return "[" + strings.Repeat(item+",", count) + item + "]" }
	quoted := func(text string) []byte {
		spelt, err := json.Marshal(text)
		require.NoError(t, err)
		return spelt
	}
	delta := func(actions string) map[string]string { return map[string]string{commitFile(0): actions + deltaHead} }
	deltaWith := func(fields string) map[string]string {
		return delta(fmt.Sprintf(`{"metaData": {"format": {"provider": "parquet"}, "schemaString": %s}}`, quoted(`{"fields": `+fields+`}`)))
	}
	iceberg := func(members string) map[string]string {
		return map[string]string{"metadata/v1.metadata.json": `{"format-version": 2, ` + members + `}`}
	}
	var vectors strings.Builder
	for i := range 400 {
		fmt.Fprintf(&vectors, `{"add": {"path": "%d", "deletionVector": {"pathOrInlineDv": %q}}}`, i, strings.Repeat("0", 100_000))
	}
	many := list("{}", 300_000)
	for name, test := range map[string]struct {
		as      opener
		files   map[string]string
		refusal string
	}{
		"a commit's notes": {unorderedDelta, delta(`{"commitInfo": ` + many + `}`), "--memory"},
		"inline vectors":   {unorderedDelta, delta(vectors.String()), "--memory"},
		"a schema":         {unorderedDelta, deltaWith(many), "--memory"},
		"Delta's columns":  {unorderedDelta, deltaWith(list(`{"type": "long"}`, 30_000)), "too many columns"},
		"snapshots":        {Iceberg, iceberg(`"snapshots": ` + many), "--memory"},
		"a name mapping":   {Iceberg, iceberg(fmt.Sprintf(`"properties": {"schema.name-mapping.default": %s}`, quoted(many))), "--memory"},
		"Iceberg's":        {Iceberg, iceberg(`"schema": {"fields": ` + list(`{"type": "int"}`, 30_000) + `}`), "too many columns"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := open(t, test.as, test.files)
			require.ErrorContains(t, err, test.refusal)
		})
	}
}

func TestALongCommitOfShortActionsIsRead(t *testing.T) {
	_, err := open(t, unorderedDelta, map[string]string{commitFile(0): deltaHead + strings.Repeat(`{"txn": {"appId": "a", "version": 1}}`, 100_000)})
	require.NoError(t, err)
}

func TestAPartitionThatCouldNestIsRefusedUndecoded(t *testing.T) {
	_, err := open(t, Iceberg, icebergOf(t, 0, icebergFile{name: "a", partitionType: `"int", {"type": "array", "items": "int"}`}))
	require.ErrorContains(t, err, "nested values")
}

func TestDeletionsAreWeighedBeforeTheyAreRead(t *testing.T) {
	for name, c := range map[string]struct{ rows, length int64 }{
		"a long vector":       {1000, longestVector},
		"a file of many rows": {math.MaxInt32, 100},
	} {
		t.Run(name, func(t *testing.T) {
			sources := source.New(source.Config{Memory: 64 << 20})
			entry := Entry{Deletions: []Deletion{{Length: c.length}}}
			_, err := entry.Deleted(t.Context(), sources, sources.NewLease(), c.rows)
			require.ErrorContains(t, err, "--memory")
		})
	}
}

func TestListedDeletionsPastAFilesRowsTakeNoMemory(t *testing.T) {
	type deletion struct {
		Path     string `parquet:"file_path"`
		Position int64  `parquet:"pos"`
	}
	root := t.TempDir()
	name := filepath.Join(root, "deletes.parquet")
	require.NoError(t, parquet.WriteFile(name, []deletion{{"a", 0}, {"a", 9}, {"a", 10}, {"a", 1 << 40}, {"b", 5}}))
	require.NoError(t, os.Chtimes(name, time.Time{}, time.Unix(1e9, 0)))
	sources := source.New(source.Config{FileRoot: root, Memory: 64 << 20})
	files, err := sources.List(t.Context(), "file://"+name, nil)
	require.NoError(t, err)

	deleted, err := Entry{Deletions: []Deletion{{File: files[0], Path: "a"}}}.Deleted(t.Context(), sources, sources.NewLease(), 10)
	require.NoError(t, err)
	require.Equal(t, []uint64{0, 9}, deleted.ToArray())
}
