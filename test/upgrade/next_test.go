package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/compat"
	"bulkhead/test/testcluster"
)

// nextRelease is how the next release's source differs, in files of internal/. From its cluster version on it writes
// a log command, a catalog field and a store that this release refuses.
var nextRelease = []struct{ file, old, new string }{
	{"base/compat/compat.go", fmt.Sprint("Newest Version = ", compat.Newest), fmt.Sprint("Newest Version = ", compat.Newest+1)},
	{"storage/shard/command.go", "type Command struct {", "type Command struct {\nNext bool `cbor:\"99,keyasint,omitempty\"`"},
	{"cluster/catalog/fence/settings.go", "type Settings struct {", "type Settings struct {\nNext bool `cbor:\",omitempty\"`"},
	{"storage/shard/machine.go", "stored[0] != format:", "stored[0] != format && stored[0] != format+1:"},
	{"storage/shard/machine.go", "func (m *Machine) checkFormat(", `
		func (m *Machine) Raise() error { return m.db.Set(mvcc.Bare([]byte(formatKey)), []byte{format + 1}, pebble.NoSync) }
		func (m *Machine) checkFormat(`},
	{"storage/store/store.go", "encoded := p.Command.Encode()", fmt.Sprintf(`
		if s.catalog.Version() > %d {
			p.Command.Next = s.machine.Raise() == nil
			println("next release: a new command")
		}
		encoded := p.Command.Encode()`, compat.Newest)},
	{"cluster/catalog/settings.go", "fence.ChangeSettings(tx, edit)", fmt.Sprintf(`
		fence.ChangeSettings(tx, func(s *Settings) {
			edit(s)
			if s.Next = c.Version() > %d; s.Next {
				println("next release: a new field")
			}
		})`, compat.Newest)},
}

func buildNextRelease(t *testing.T) string {
	root, err := testcluster.Root()
	require.NoError(t, err)
	dir, replace := t.TempDir(), map[string]string{}
	for _, change := range nextRelease {
		path := filepath.Join(root, "internal", change.file)
		changed, again := replace[path]
		if !again {
			changed = path
		}
		source, err := os.ReadFile(changed)
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), change.old), "%s in %s", change.old, change.file)
		replace[path] = filepath.Join(dir, strings.ReplaceAll(change.file, "/", "-"))
		require.NoError(t, os.WriteFile(replace[path], []byte(strings.Replace(string(source), change.old, change.new, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))
	return testcluster.Variant(t, "next", "-overlay="+filepath.Join(dir, "overlay.json"))
}
