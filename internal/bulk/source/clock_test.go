package source_test

import (
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
)

// In a synctest bubble it is the year 2000, while the server checks signatures by the real time.
func TestNodeWithAWrongClockListsAndReads(t *testing.T) {
	server, proxy, _ := startS3(t)
	write(t, server.Dir+"/bucket", oddNames...)
	url := server.WriteFile("other/é a+b%20.csv", []byte("1,2,3"))
	front := httptest.NewServer(proxy)
	front.Config.SetKeepAlivesEnabled(false) // an idle connection would keep the bubble from ending
	defer front.Close()

	sources := sourcesAt(t, front.URL)
	synctest.Test(t, func(t *testing.T) {
		objects, err := sources.List(t.Context(), "s3://other/*", nil)
		require.NoError(t, err)
		require.Equal(t, url, objects[0].URL)
		for _, jump := range []time.Duration{0, time.Hour, 50 * 365 * 24 * time.Hour} {
			time.Sleep(jump)
			got, err := read(t, sources, objects[0], source.Span{Start: 2, End: 5})
			require.NoError(t, err)
			require.Equal(t, "2,3", got)
		}
		checkPatterns(t, sources, "s3://bucket/")
	})

	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	synctest.Test(t, func(t *testing.T) {
		_, err := source.New(source.Config{}).List(t.Context(), "s3://other/*", nil)
		require.True(t, fault.Is(err, fault.Denied), "a wrong key is still refused: %v", err)
	})
}
