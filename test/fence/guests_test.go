package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// The owner stands still once it has collected, so the other nodes build its shards.
func TestAGuestGetsEveryRowWhateverBecomesOfTheOwner(t *testing.T) {
	const owner = "node-3"
	for name, then := range map[string]func(*fixture, *testcluster.Hook){
		"it answers":       func(_ *fixture, asked *testcluster.Hook) { asked.Release() },
		"it never answers": func(*fixture, *testcluster.Hook) {},
		"it is killed":     func(f *fixture, _ *testcluster.Hook) { f.Kill(owner) },
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, testcluster.Options{StagesFiles: true}, 20_000)
			f.Hook("guests-ask-owners")
			f.Hook("after-gather", owner)
			asked := f.Hook("before-forward", owner)
			wait := f.background("IMPORT INTO t FROM '" + f.write(20, f.WriteFile) + "'")
			asked.Reached()
			then(f, asked)
			_, err := wait()
			require.NoError(t, err)
			f.requireLoaded()
		})
	}
}
