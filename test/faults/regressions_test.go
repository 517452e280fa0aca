//go:build linux

package faults

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/testcluster"
)

func TestIndexBuildOutlivesItsClient(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Hooks: true})
	db := c.DB(2)
	_, err := db.Exec("CREATE TABLE parcels (id INT PRIMARY KEY, a INT, b INT)")
	require.NoError(t, err)

	// The second departure comes last, since it stops the node.
	for _, departure := range []struct {
		column string
		leave  func(hangUp func())
	}{
		{"a", func(hangUp func()) { hangUp(); time.Sleep(2 * time.Second) }}, // for the node to notice
		{"b", func(func()) { c.Stop("node-1") }},
	} {
		held := c.Hook("after-claim")
		ctx, hangUp := context.WithCancel(t.Context())
		client, answer := c.DB(1), make(chan error)
		go func() {
			_, err := client.ExecContext(ctx, "CREATE INDEX built_"+departure.column+" ON parcels ("+departure.column+")")
			answer <- err
		}()
		held.Reached()
		departure.leave(hangUp)
		require.Error(t, <-answer)
		held.Release()

		_, err = db.Exec("ALTER TABLE parcels COMMENT '" + departure.column + "'") // waits for the build
		require.NoError(t, err)
		_, err = db.Exec("DROP INDEX built_" + departure.column + " ON parcels")
		require.NoError(t, err)
		hangUp()
	}
}
