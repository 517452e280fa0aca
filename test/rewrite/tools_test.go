package rewrite

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// replay runs the lines of a file after its first, which is a comment.
func (w *world) replay(name string) {
	script, err := os.ReadFile("testdata/" + name)
	require.NoError(w.t, err)
	w.exec(strings.Split(strings.TrimSpace(string(script)), "\n")[1:]...)
}

func TestDjangosMigrations(t *testing.T) {
	w := newWorld(t)
	w.replay("django.sql")
	w.want("SELECT code, kg, zone, note FROM app_parcel ORDER BY code",
		"c0 1.25 0 {}", "c1 2.00 1 {}", "c2 1.25 2 {}", "c3 0.00 3 {}", "c4 1.25 4 {}")
	w.want("SELECT * FROM app_rate ORDER BY lane", "a 1", "b 2")
}

func TestAlembicsMigrations(t *testing.T) {
	w := newWorld(t)
	w.replay("alembic.sql")
	w.want("SELECT * FROM parcel WHERE code IN ('A', 'B') ORDER BY id", "1 a 1.250 1 new", "2 b 0.000 2 new")
}
