// Package nextrelease builds an imagined next release from this one, for tests of rolling upgrades.
package nextrelease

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

var (
	isNext  = fmt.Sprint("versions.Active() > ", compat.Newest)
	nextTag = fmt.Sprintf("`cbor:\"99,keyasint,omitempty\" since:\"%d\"`", compat.Newest+1)
)

const importCompat = "import (\nversions \"bulkhead/internal/base/compat\""

// The next release sets its new field for this rate limit, and its new command for this value, without asking the version.
const UngatedLimit, UngatedValue = "7777777", "ungated"

// nextRelease is how the next release's source differs, in files of internal/. From its cluster version on it writes
// a log command, a catalog field, a store and snapshots that this release refuses, and its imports have other rules.
var nextRelease = []struct{ file, old, new string }{
	{"base/compat/compat.go", fmt.Sprint("Newest Version = ", compat.Newest), fmt.Sprint("Newest Version = ", compat.Newest+1)},
	{"storage/shard/format.go", "Steps[byte]{", fmt.Sprint("Steps[byte]{", compat.Newest+1, ": 99, ")},
	{"storage/shard/format.go", "if newest :=", `println(what, "is of format", format[0]); if newest :=`},
	{"storage/shard/snapshot.go", "pending := []byte{formats", `println("sending a snapshot from the next release"); pending := []byte{formats`},
	{"bulk/plan/rules.go", "Steps[int]{", fmt.Sprint("Steps[int]{", compat.Newest+1, ": 99, ")},
	{"bulk/plan/plan.go", "Encoding() uint64 {", `Encoding() uint64 { println("a job follows rules", r.Rules)`},
	{"storage/shard/command.go", "import (", importCompat + "\ntext \"bytes\""},
	{"storage/shard/command.go", "type Command struct {", "type Command struct {\nNext bool " + nextTag},
	{"storage/shard/command.go", "// Encode returns", `
		func (c Command) IsNext() bool { return ` + isNext + ` || text.Contains(c.Encode(), []byte("` + UngatedValue + `")) }
		// Encode returns`},
	{"storage/store/store.go", "if err := s.mayLog(", `
		if p.Command.Next = p.Command.IsNext(); p.Command.Next {
			println("next release: a new command")
		}
		if err := s.mayLog(`},
	{"cluster/catalog/access/settings.go", "type Settings struct {", "type Settings struct {\nNext bool " + nextTag},
	{"cluster/catalog/settings.go", "import (", importCompat},
	{"cluster/catalog/settings.go", "access.ChangeSettings(tx, edit)", `
		access.ChangeSettings(tx, func(s *Settings) {
			edit(s)
			if s.Next = ` + isNext + ` || s.RateLimit == ` + UngatedLimit + `; s.Next {
				println("next release: a new field")
			}
		})`},
}

// Build returns the path of the next release's binary.
func Build(t *testing.T) string {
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
