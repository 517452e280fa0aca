package timezone

import (
	"archive/zip"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAllZonesLoad(t *testing.T) {
	for _, name := range All() {
		_, err := Load(name)
		require.NoError(t, err)
	}
	require.Subset(t, All(), []string{"-13:59", "-00:01", "+00:00", "+05:45", "+14:00", "America/New_York"})
}

func TestAllHasTheOffsetsOfEveryZone(t *testing.T) {
	root, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	require.NoError(t, err)
	zones, err := zip.OpenReader(filepath.Join(strings.TrimSpace(string(root)), "lib", "time", "zoneinfo.zip"))
	require.NoError(t, err)
	defer zones.Close()
	const step = 20 * 24 * 3600
	type history [1 << 31 / step]int32
	historyOf := func(name string) (h history) {
		zone, err := Load(name)
		require.NoError(t, err)
		for i := range h {
			_, offset := time.Unix(int64(i)*step, 0).In(zone).Zone()
			h[i] = int32(offset)
		}
		return h
	}
	listed := map[history]bool{}
	for _, name := range All() {
		listed[historyOf(name)] = true
	}
	var missing []string
	for _, file := range zones.File {
		if !listed[historyOf(file.Name)] {
			missing = append(missing, file.Name)
		}
	}
	require.Empty(t, missing)
}
