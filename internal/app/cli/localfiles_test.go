package cli

import (
	"os"
	"path/filepath"
	"testing"

	must "github.com/stretchr/testify/require"
)

func TestTwoLinksToOneLocalFileAreRefused(t *testing.T) {
	for kind, link := range map[string]func(string, string) error{"hard": os.Link, "soft": os.Symlink} {
		dir := t.TempDir()
		night, latest, twin := filepath.Join(dir, "night.csv"), filepath.Join(dir, "latest.csv"), filepath.Join(dir, "twin.csv")
		must.NoError(t, os.WriteFile(night, []byte("id\n1\n"), 0o600))
		must.NoError(t, os.WriteFile(twin, []byte("id\n1\n"), 0o600))
		must.NoError(t, link(night, latest))

		_, err := localFiles([]string{latest, night}, nil)
		must.ErrorContains(t, err, latest+" and "+night+" are one file", kind)

		files, err := localFiles([]string{night, twin, night, "-"}, nil)
		must.NoError(t, err)
		must.Len(t, files, 3)
	}
}
