package lake

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"bulkhead/internal/bulk/source"
)

type opener func(context.Context, *source.Sources, string, func(source.Batch)) (Table, error)

// open writes files by their names, and reads their folder as a table.
func open(t *testing.T, as opener, files map[string]string) (Table, error) {
	root := t.TempDir()
	for name, content := range files {
		name = filepath.Join(root, "t", name)
		require.NoError(t, os.MkdirAll(filepath.Dir(name), 0o700))
		require.NoError(t, os.WriteFile(name, []byte(content), 0o600))
		require.NoError(t, os.Chtimes(name, time.Time{}, time.Unix(1e9, 0))) // a listing waits for a new file to settle
	}
	return as(t.Context(), source.New(source.Config{FileRoot: root, Memory: 64 << 20}), "file://"+root+"/t", func(source.Batch) {})
}

func TestAnIcebergFolderIsReadOnlyAtACommittedFile(t *testing.T) {
	for name, test := range map[string]struct {
		versions   []string
		hint, want string
	}{
		"Hadoop's":                   {[]string{"v9", "v10"}, "", "v10"},
		"Hadoop's, with an old hint": {[]string{"v9", "v10"}, "9", "v10"},
		"a catalog's":                {[]string{"00000-a", "00001-b"}, "", ""},
		"a catalog's first":          {[]string{"00000-a"}, "", ""},
		"hinted by number":           {[]string{"00000-a", "00001-b"}, "1\n", "00001-b"},
		"hinted by name":             {[]string{"00000-a", "00001-b"}, "00001-b", "00001-b"},
		"newer than the hint":        {[]string{"00000-a", "00001-b"}, "00000-a", ""},
		"a tie":                      {[]string{"00001-a", "00001-b"}, "1", ""},
		"taken over by a catalog":    {[]string{"v3", "00000-a"}, "v3", ""},
	} {
		t.Run(name, func(t *testing.T) {
			files := map[string]string{}
			for _, version := range test.versions {
				files["metadata/"+version+".metadata.json"] = fmt.Sprintf(
					`{"format-version": 2, "schema": {"fields": [{"id": 1, "name": %q, "type": "int"}]}}`, version)
			}
			if test.hint != "" {
				files["metadata/version-hint.text"] = test.hint
			}
			table, err := open(t, Iceberg, files)
			if test.want == "" {
				require.ErrorContains(t, err, "only its catalog knows")
				return
			}
			require.NoError(t, err)
			require.Equal(t, test.want, table.Columns[0].Name)
		})
	}
}

const deltaHead = `{"protocol": {"minReaderVersion": 1}}
	{"metaData": {"format": {"provider": "parquet"}, "partitionColumns": ["hub"], "schemaString":
		"{\"fields\": [{\"name\": \"id\", \"type\": \"long\"}, {\"name\": \"hub\", \"type\": \"string\"}]}"}}`

func commitFile(version int) string { return fmt.Sprintf("_delta_log/%020d.json", version) }

func TestADeltaLogLeavesTheFilesThatWereLastAdded(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		files, addedAt := map[string]string{commitFile(0): deltaHead}, map[string]int{}
		for i, name := range rapid.SliceOfN(rapid.StringMatching(`[a-d]\.parquet`), 0, 12).Draw(rt, "toggled") {
			version := i + 1
			files[name] = "x"
			if _, live := addedAt[name]; live {
				delete(addedAt, name)
				files[commitFile(version)] = fmt.Sprintf(`{"remove": {"path": %q}}`, name)
				continue
			}
			addedAt[name] = version
			files[commitFile(version)] = fmt.Sprintf(
				`{"add": {"path": %q, "size": 1, "modificationTime": %d, "partitionValues": {"hub": "%[2]d"}}}`, name, version)
		}
		table, err := open(t, unorderedDelta, files)
		require.NoError(rt, err)
		var names []string
		for _, file := range table.Files {
			names = append(names, path.Base(file.URL))
			entry, err := EntryOf(file)
			require.NoError(rt, err)
			require.Equal(rt, fmt.Sprint(addedAt[path.Base(file.URL)]), string(entry.Partition["hub"]))
		}
		byAge := func(a, b string) int { return addedAt[a] - addedAt[b] }
		require.Equal(rt, slices.SortedFunc(maps.Keys(addedAt), byAge), names)
	})
}

func TestADeltaLogThatLacksACommitIsRefused(t *testing.T) {
	_, err := open(t, unorderedDelta, map[string]string{commitFile(0): deltaHead, commitFile(2): `{"remove": {"path": "a"}}`})
	require.ErrorContains(t, err, "lacks version 1")
}

func unorderedDelta(ctx context.Context, sources *source.Sources, root string, found func(source.Batch)) (Table, error) {
	return Delta(ctx, sources, root, false, found)
}
