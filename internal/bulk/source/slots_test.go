package source_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/source"
)

// A Parquet reader needs a page of each column in turn, and a reply that outgrows the sockets keeps its slot.
func TestAReaderWithMoreRequestsThanTheStoreHasSlots(t *testing.T) {
	const slots, columns, chunk, page = 2, 3, 24 << 20, 500_000
	content := make([]byte, columns*chunk)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	serving := make(chan struct{}, slots)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case serving <- struct{}{}:
			defer func() { <-serving }()
			w.Header().Set("ETag", `"1"`)
			http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(content))
		default:
			http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()

	s, object := sourcesAt(t, server.URL), source.Object{URL: "s3://bucket/a.parquet", Size: int64(len(content)), Version: `"1"`}
	var readers []io.Reader
	for column := range int64(columns) {
		in, err := s.Open(t.Context(), object, source.Span{Start: column * chunk, End: (column + 1) * chunk})
		require.NoError(t, err)
		defer in.Close()
		readers = append(readers, in)
	}
	got := make([]byte, page)
	for at := 0; at+page <= chunk; at += page {
		for column, in := range readers {
			_, err := io.ReadFull(in, got)
			require.NoError(t, err)
			require.True(t, bytes.Equal(content[column*chunk+at:][:page], got))
		}
	}
}
