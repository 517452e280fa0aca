package corrections

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeleteJobNeedsSelectForItsCondition(t *testing.T) {
	f := newFixture(t, parcels)
	f.exec("CREATE USER sweeper IDENTIFIED BY 'secret'")
	f.exec("GRANT DELETE ON " + f.database + ".t TO sweeper")
	f.db = f.as("sweeper:secret")
	defer f.Hook("delete-as-job").Release()
	require.ErrorContains(t, f.try("DELETE FROM t WHERE id > 0"), "SELECT")
	f.exec("DELETE FROM t")
}

func TestAJobFromAQueryShowsNoValueToWhoMayNotReadItsSources(t *testing.T) {
	vault, f := newFixture(t, "card VARCHAR(9)"), newFixture(t, "card VARCHAR(9) PRIMARY KEY")
	vault.exec("INSERT INTO t VALUES ('HUSH'), ('HUSH')")
	f.exec("CREATE USER watcher IDENTIFIED BY 'secret'")
	f.exec("GRANT PROCESS ON *.* TO watcher")
	f.exec("GRANT SELECT ON " + f.database + ".* TO watcher")
	defer f.Hook("divert-writes").Release()
	for _, write := range []string{"INSERT INTO t", "CREATE TABLE made (PRIMARY KEY (card))"} {
		require.ErrorContains(t, f.try(write+" SELECT card FROM "+vault.database+".t"), "HUSH")
	}
	f.db = f.as("watcher:secret")
	jobs := f.query("SHOW IMPORT JOBS WHERE database_name = '" + f.database + "'").Records("")
	require.GreaterOrEqual(t, len(jobs), 2)
	for _, job := range jobs {
		require.NotContains(t, fmt.Sprint(job, f.lines("SHOW IMPORT ERRORS "+job["job_id"])), "HUSH")
	}
}

func TestKillOfALoadThatAttachedLeavesTheJobAlone(t *testing.T) {
	f := newFixture(t, parcels)
	held := f.Hook("after-claim")
	defer held.Release()
	load := f.loading("", night(1, 0, 3, "new")...) + " WITH label = 'night'"
	f.exec(load + ", detached")
	held.Reached()
	second := f.session(1)
	kill := "KILL QUERY " + second.lines("SELECT CONNECTION_ID()")[0]
	require.Eventually(t, func() bool { // a KILL may come before the statement has attached
		done := second.begin(load)
		for {
			select {
			case err := <-done:
				return strings.Contains(fmt.Sprint(err), "job")
			case <-time.After(300 * time.Millisecond):
				f.exec(kill)
			}
		}
	}, time.Minute, time.Millisecond)
	held.Release()
	f.awaitRow("SHOW IMPORT JOBS WHERE finished IS NOT NULL AND database_name = '" + f.database + "'")
	f.holds(night(1, 0, 3, "new")...)
}
