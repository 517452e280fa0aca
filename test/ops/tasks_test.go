package ops

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStandingTasksHaveCommandsAndAPlaceOnThePage(t *testing.T) {
	s := newSession(t, shared.Get(t))
	s.run("sql", "CREATE EVENT doomed ON SCHEDULE EVERY 1 DAY DO SELECT * FROM missing",
		"CREATE PIPELINE partners AS IMPORT INTO t FROM 'file://no-such-folder/*.csv'",
		"CREATE CHANGEFEED billing FOR TABLE t INTO 'file://feed-"+time.Now().Format("150405.000000")+"'").exits(0)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.Contains(collect, s.run("events", "doomed").exits(0).stdout.String(), "table not found: missing")
		_, page := get(t, s.Node(1), "/status.json", s.Local.MonitorPassword)
		require.Regexp(collect, `"kind":"event","name":"\w+\.doomed","state":"running",[^}]*error 1146`, page)
	}, time.Minute, 100*time.Millisecond)
	for command, task := range map[string]struct{ name, paused string }{
		"events": {"doomed", "DISABLED"}, "pipelines": {"partners", "paused"}, "changefeeds": {"billing", "paused"},
	} {
		s.run(command, "--pause").exits(2)
		s.run(command, task.name, "--pause").exits(0)
		require.Regexp(t, task.name+" +"+task.paused, s.run(command).exits(0).stdout.String())
		s.run(command, task.name, "--resume").exits(0)
		require.NotContains(t, s.run(command, task.name, "--json").exits(0).stdout.String(), task.paused)
		s.run(command, task.name, "--drop").exits(0)
		s.run(command, task.name).exits(1)
		require.JSONEq(t, "[]", s.run(command, "--json").exits(0).stdout.String())
	}
}
