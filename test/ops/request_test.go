package ops

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestAJobsCommandOutlastsItsNodeAndRunsTheJobOnce(t *testing.T) {
	t.Parallel()
	s := newSession(t, testcluster.Start(t, testcluster.Options{Hooks: true, Shards: 2}))
	s.run("import", "t", s.file(1, 3)).exits(0)
	table := s.database + ".t"
	commands := [][]string{
		{"backup", table, s.URL("backups")}, {"restore", table, s.URL("backups"), "--as", table + "2"},
		{"export", table, s.URL("export")}, {"undo", "1"},
	}
	for _, args := range commands {
		s.run("status", "--wait", "2m").exits(0)
		held := s.Hook("after-own-statement", "node-1")
		running := s.run(args...)
		held.Reached()
		s.Kill("node-1")
		running.exits(0)
		held.Release()
		s.Restart("node-1")
	}
	require.Len(t, decode[[]any](s.run("sql", "--json", "SHOW IMPORT JOBS").exits(0)), 1+len(commands))
}
