package backup_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"bulkhead/test/testcluster"
)

// flakyStore returns a store with the bucket "backups", and the environment of a cluster that reaches it by a bad link.
// Some requests are refused, some arrive twice, and some arrive but lose their reply.
func flakyStore(t *testing.T, random *rand.Rand) (*testcluster.S3Server, []string) {
	const refused, twice, unanswered, outOf = 0, 1, 2, 100
	store := testcluster.S3(t)
	store.WriteFile("backups/first", nil)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: store.Addr})
	var mu sync.Mutex
	link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		pass := func(ctx context.Context, w http.ResponseWriter) {
			again := r.Clone(ctx)
			again.Body = io.NopCloser(bytes.NewReader(body))
			proxy.ServeHTTP(w, again)
		}
		mu.Lock()
		fate := random.IntN(outOf)
		mu.Unlock()
		if err == nil && (fate == twice || fate == unanswered) {
			pass(r.Context(), httptest.NewRecorder())
		}
		if err != nil || fate == refused || fate == unanswered {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		pass(r.Context(), w)
	}))
	t.Cleanup(link.Close)
	return store, testcluster.S3Env(link.URL)
}
