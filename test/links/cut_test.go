package links

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/console"
	"bulkhead/internal/app/sqlclient"
	"bulkhead/test/faults/netns"
	"bulkhead/test/testcluster"
)

func (c *cluster) readiness(t require.TestingT, node int) int {
	config, err := c.Local.Certs().Member()
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(context.Background(), http.MethodGet, console.URL(c.Node(node).HTTPAddr)+"/readyz", nil)
	require.NoError(t, err)
	request.SetBasicAuth(console.User, c.Local.MonitorPassword)
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}).Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestANodeThatIsCutFromItsPeersSaysSo(t *testing.T) {
	t.Parallel()
	c := start(t)
	db := c.DB(1)
	eventually := func(check func(*assert.CollectT)) {
		require.EventuallyWithT(t, check, 2*time.Minute, 100*time.Millisecond)
	}
	eventually(func(collect *assert.CollectT) {
		report, err := sqlclient.Status(t.Context(), db)
		require.NoError(collect, err)
		require.Empty(collect, report.Unsafe)
	})
	c.cutFirstFromPeers(t)
	eventually(func(collect *assert.CollectT) {
		require.Equal(collect, []int{http.StatusServiceUnavailable, http.StatusOK}, []int{c.readiness(collect, 1), c.readiness(collect, 2)})
	})
	eventually(func(collect *assert.CollectT) {
		report, err := sqlclient.Status(t.Context(), db)
		require.NoError(collect, err)
		require.True(collect, report.Serving, report.Problems)
		require.Contains(collect, report.Problems, "node-1 cannot reach node-2")
	})
	mysql.RegisterReaderHandler(t.Name(), func() io.Reader { return strings.NewReader("id\n1\n") })
	_, err := db.Exec("SEND LOCAL INFILE 'Reader::" + t.Name() + "' AS 'a.csv' FOR TABLE parcels")
	require.ErrorContains(t, err, "Error 1297")
	require.ErrorContains(t, err, "no other node took a copy")
}

func (c *cluster) cutFirstFromPeers(t *testing.T) {
	for _, peer := range []string{"node-2", "node-3"} {
		for _, ends := range [][2]string{{"node-1", peer}, {peer, "node-1"}} {
			_, err := netns.Drop(netns.All, c.hosts[ends[0]], c.hosts[ends[1]])
			require.NoError(t, err)
		}
	}
}

func TestANodeThatIsCutFromItsPeersHandsOverAJobThatOnlyWaits(t *testing.T) {
	t.Parallel()
	c := start(t)
	waiting := c.Hook("before-claim", "node-1")
	_, err := c.DB(1).Exec("IMPORT INTO parcels FROM '" + c.WriteFile("a.csv", []byte("id\n1\n")) + "' WITH detached")
	require.NoError(t, err)
	waiting.Reached()
	c.cutFirstFromPeers(t)
	db, job := c.DB(2), map[string]string{}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		result, err := testcluster.Query(t.Context(), db, "SHOW IMPORT JOB 1")
		require.NoError(collect, err)
		job = result.Records("")[0]
		require.NotEqual(collect, "running", job["state"])
	}, 2*time.Minute, 100*time.Millisecond)
	require.Equal(t, "succeeded", job["state"], job["error"])
}
