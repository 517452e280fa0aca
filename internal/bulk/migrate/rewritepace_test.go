package migrate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARewriteCatchesUpOnlyWhileThatGains(t *testing.T) {
	type pass struct{ rows, millis, loadedSince int64 }
	for name, c := range map[string]struct {
		passes  []pass // the copy, and then all that should come before the turn
		insists bool
	}{
		"a small table":                {[]pass{{100, 200, 0}}, false},
		"a small table beside faults":  {[]pass{{100, 4700, 0}}, true},
		"a large table":                {[]pass{{4e7, 8000, 0}, {900, 200, 0}}, false},
		"a night arrives":              {[]pass{{4e7, 8000, 0}, {900, 200, 1e7}, {1e7, 3000, 0}, {300, 200, 0}}, false},
		"one slow pass":                {[]pass{{4e7, 8000, 0}, {900, 1500, 0}, {200, 200, 0}}, false},
		"a busy cluster":               {[]pass{{4e7, 8000, 0}, {900, 3000, 0}, {300, 1000, 0}, {100, 2500, 0}}, true},
		"writers that outrun the copy": {[]pass{{4e7, 8000, 0}, {2e7, 5000, 0}, {2e7, 5000, 1e7}}, true},
	} {
		p := pace{isLittle: func(rows int64) bool { return rows < 1000 }}
		p.patience = time.Duration(c.passes[0].millis) * time.Millisecond
		for i, pass := range c.passes {
			p.notePass(pass.rows, time.Duration(pass.millis)*time.Millisecond)
			require.Equal(t, i < len(c.passes)-1, p.wantsPass(pass.loadedSince), "%s, after pass %d", name, i)
		}
		require.Equal(t, c.insists, p.takeTurn(), name)
	}
}
