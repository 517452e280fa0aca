//go:build testhooks

package stage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

func TestVerifierAloneCatchesSabotage(t *testing.T) {
	c := shipments(t)
	in := makeInput(c, 1, 10_000)
	for _, test := range []struct {
		hooks []string
		want  string
	}{
		{[]string{"late-readers"}, "not the 10000 of the input"},
		{[]string{"damage-drop"}, "index by_tracking has 9999 entries for 10000 rows"},
		{[]string{"damage-double"}, "follows"},
		{[]string{"damage-alter"}, "entries of index by_customer differ"},
		{[]string{"damage-wrong-row"}, "entries of index by_tracking differ"},
		{[]string{"damage-drop", "damage-rows"}, "9999 rows are stored"},
	} {
		t.Run(test.hooks[0], func(t *testing.T) {
			for _, hook := range test.hooks {
				t.Cleanup(testhook.Set(hook))
			}
			b := newBuild(t, c, 64<<10, 2)
			require.Empty(t, b.run(t, in))
			require.ErrorContains(t, b.verify(t, in), test.want)
		})
	}
}
