package timezone

import (
	"archive/zip"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryZoneIsFoundInAnyCase(t *testing.T) {
	root, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	require.NoError(t, err)
	zones, err := zip.OpenReader(filepath.Join(strings.TrimSpace(string(root)), "lib/time/zoneinfo.zip"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = zones.Close() })
	utc := regexp.MustCompile(`^(Etc/)?(GMT([+-]?0)?|Greenwich|UCT|UTC|Universal|Zulu|Factory)$`)
	for _, file := range zones.File {
		zone, err := Load(strings.ToLower(file.Name))
		if assert.NoError(t, err) {
			assert.Equal(t, utc.ReplaceAllString(file.Name, "UTC"), zone.String())
		}
	}
}
