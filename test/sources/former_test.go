package sources_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/test/testcluster"
)

// The test plays a coordinator that was paused before it saved its job's record.
func TestAFormerCoordinatorLeavesTheRecordOfFilesAlone(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{Hooks: true}), t.Context()
	c := connect(t, cluster, generatedKey)
	url := c.write("a.csv", "k,id\n1,1\n2,2\n")
	first := c.load(url, "")["job_id"]
	again := "IMPORT INTO t (id) FROM '" + url + "'"

	recorded := cluster.Hook("before-publish")
	id, err := strconv.ParseUint(c.job("%s WITH reload, detached", again)["job_id"], 10, 64)
	require.NoError(t, err)
	recorded.Reached()
	metas, txns := c.asMember()
	job, err := metas.Job(ctx, id)
	require.NoError(t, err)
	save := func() error {
		return loaded.History{Catalog: metas, Txns: txns, Table: job.Table}.Seal(ctx, job, loaded.Outcome{})
	}
	require.NoError(t, save())
	_, err = metas.Adopt(ctx, id, job.Epoch, job.Coordinator%3+1)
	require.NoError(t, err)
	afterTakeover := save()
	recorded.Release()
	_, err = metas.Await(ctx, id)
	require.NoError(t, err)
	afterPublish := save()

	c.requireCount(4)
	c.lines("DELETE FROM t WHERE k > 2")
	c.refused(again, "job "+first)
	require.True(t, fault.Is(afterTakeover, fault.Fenced), afterTakeover)
	require.True(t, fault.Is(afterPublish, fault.Fenced), afterPublish)
}
