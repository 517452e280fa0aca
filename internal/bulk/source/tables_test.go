package source_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/source"
)

func TestWildcardsRefuseFilesThatTheirWriterDoesNotCount(t *testing.T) {
	server, _, _ := startS3(t)
	s := source.New(source.Config{FileRoot: server.Dir})
	for name, content := range map[string]string{
		"delta/_delta_log/0.json": "", "delta/hub=osl/day=5/part-1.parquet": "", "delta-export/a.csv": "",
		"hudi/.hoodie/hoodie.properties": "", "hudi/2027/01/a.parquet": "",
		"sink/_spark_metadata/0": "", "sink/part-1.csv": "",
		"ice/metadata/00001-3d70736a.metadata.json": "", "ice/data/day=5/a.parquet": "",
		"plain/metadata/notes.json": "", "plain/data/a.csv": "", "plain/data/_day=5/b.csv": "", "plain/data/_day=5_$folder$": "",
		"copy/000000_0": "", "copy/000001_0._COPYING_": "",
		"failed/_started_1": "", "failed/part-0-tid-1-a.csv": "",
		"good/_started_2": "", "good/_committed_2": `{"added": ["part-0-tid-2-a.csv"]}`, "good/part-0-tid-2-a.csv": "",
		"over/_committed_4": `{"added": [], "removed": ["part-0-tid-3-a.csv"]}`, "over/part-0-tid-3-a.csv": "",
		"retry/_committed_5": `{"added": ["part-0-tid-5-b.csv"]}`, "retry/part-0-tid-5-a.csv": "", "retry/part-0-tid-5-b.csv": "",
	} {
		server.WriteFile("bucket/"+name, []byte(content))
		require.NoError(t, os.Chtimes(server.Dir+"/bucket/"+name, time.Time{}, time.Unix(1e9, 0)))
	}
	for _, base := range []string{"s3://bucket/", "file://" + server.Dir + "/bucket/"} {
		for patterns, want := range map[string]string{
			"delta/** del*/**.parquet delta/*/*/* delta/hub=osl/day=5/part-* **/part-1.parquet": "Delta",
			"hudi/**/*.parquet hudi/2027/01/*":                                                  "Hudi",
			"sink/*.csv sink/part-?.csv s*/*.csv":                                               "_spark_metadata",
			"ice/**.parquet ice/data/** ice/data/day=5/*":                                       "Iceberg",
			"copy/*":                             "000001_0._COPYING_",
			"failed/* failed/part-* fail*/*.csv": "no _committed_1",
			"over/*.csv over/part-*":             "lists it as removed",
			"retry/*.csv":                        "tid-5-a.csv does not count",
		} {
			for pattern := range strings.FieldsSeq(patterns) {
				_, err := s.List(t.Context(), base+pattern, nil)
				require.ErrorContains(t, err, want, base+pattern)
			}
		}
		for pattern, want := range map[string]int{
			"delta/hub=osl/day=5/part-1.parquet": 1, "delta/_delta_log/*.json": 1, "delta*/*.csv": 1, "plain/data/**": 2,
			"copy/*_0": 1, "copy/*._COPYING_": 1, "good/*": 1, "good/part-*": 1, "retry/*-b.csv": 1,
		} {
			objects, err := s.List(t.Context(), base+pattern, nil)
			require.NoError(t, err, base+pattern)
			require.Len(t, objects, want, base+pattern)
		}
	}
	require.NoError(t, os.Symlink("bucket/delta/hub=osl", server.Dir+"/latest"))
	_, err := s.List(t.Context(), "file://latest/*/*", nil)
	require.ErrorContains(t, err, "Delta")
}
