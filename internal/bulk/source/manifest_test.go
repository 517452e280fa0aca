package source_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/source/flaky"
)

// FuzzManifest looks for one that names a file twice, or any but the one there is, or that fails with no reason.
func FuzzManifest(f *testing.F) {
	flaky.RefuseS3(f)
	f.Add("a.csv\n./a.csv\n")
	f.Add(`{"entries": [{"url": "a.csv", "mandatory": true, "meta": {"content_length": 1}}, {"url": "x/../b.csv", "mandatory": false}]}`)
	root := f.TempDir()
	f.Fuzz(func(t *testing.T, manifest string) {
		for name, content := range map[string]string{"/a.csv": "x", "/the-manifest-itself": manifest} {
			require.NoError(t, os.WriteFile(root+name, []byte(content), 0o600))
			require.NoError(t, os.Chtimes(root+name, time.Time{}, time.Unix(1e9, 0)))
		}
		s := source.New(source.Config{FileRoot: root})
		objects, err := s.ListManifests(t.Context(), []string{"file://" + root + "/the-manifest-itself"}, func(source.Batch) {})
		if err != nil {
			require.NotEqual(t, fault.Internal, fault.From(err).Kind, err)
		} else if len(objects) > 0 {
			require.Len(t, objects, 1)
			require.Equal(t, "file://"+root+"/a.csv", objects[0].URL)
		}
	})
}
