package source_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/source/flaky"
	"bulkhead/test/testcluster"
)

func sourcesAt(t testing.TB, endpoint string) *source.Sources {
	for _, setting := range testcluster.S3Env(endpoint) {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	return source.New(source.Config{})
}

func startS3(t *testing.T) (*testcluster.S3Server, *flaky.Proxy, *source.Sources) {
	server := testcluster.S3(t)
	proxy := flaky.Start(t, server.Addr)
	return server, proxy, sourcesAt(t, proxy.URL)
}

func TestS3Patterns(t *testing.T) {
	server, proxy, s := startS3(t)
	write(t, server.Dir+"/bucket", oddNames...)
	var bySDK atomic.Int64
	proxy.Set(flaky.Faults{Before: func(r *http.Request) {
		if r.URL.Query().Get("x-id") == "GetObject" {
			bySDK.Add(1)
		}
	}})
	checkPatterns(t, s, "s3://bucket/")
	require.EqualValues(t, 1, bySDK.Load(), "the server takes the signature of every direct read")
}

func TestParallelListingFindsEachKeyOnce(t *testing.T) {
	server, proxy, s := startS3(t)
	random := rand.New(rand.NewPCG(1, 2))
	for name, key := range map[string]func(i int) string{
		"numbered": func(i int) string { return fmt.Sprintf("part-%06d.csv", i) },
		"unpadded": func(i int) string { return fmt.Sprintf("é %d+.csv", i) },
		"random":   func(int) string { return fmt.Sprintf("%016x.csv", random.Uint64()) },
		"folders":  func(i int) string { return fmt.Sprintf("day=%02d/%d.csv", i%30, i) },
	} {
		var want, got []string
		for i := range 3500 {
			want = append(want, server.WriteFile("bucket/"+name+"/"+key(i), nil))
		}
		slices.Sort(want)
		proxy.Set(flaky.Faults{Latency: 20 * time.Millisecond, SlowDownEvery: 5, CutEvery: 3})
		var progress []int
		objects, err := s.List(t.Context(), "s3://bucket/"+name+"/**", func(b source.Batch) { progress = append(progress, b.Files) })
		require.NoError(t, err, name)
		for _, o := range objects {
			got = append(got, o.URL)
		}
		require.Equal(t, want, got, name)
		require.Equal(t, 1000, progress[0])
		require.Greater(t, proxy.Counts().MostAtOnce, 2, name)
	}

	ctx, cancel := context.WithCancel(t.Context())
	_, err := s.List(ctx, "s3://bucket/numbered/*", func(source.Batch) { cancel() })
	require.ErrorIs(t, err, context.Canceled, "a cancelled listing is not a short one")
}

func TestReadsResumeWhereTheyWereCut(t *testing.T) {
	server, proxy, s := startS3(t)
	content := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	objects, err := s.List(t.Context(), server.WriteFile("bucket/a", content), nil)
	require.NoError(t, err)

	proxy.Set(flaky.Faults{SlowDownEvery: 3, CutEvery: 2})
	for _, span := range []source.Span{{End: 3 << 20}, {Start: 5, End: 1000}, {Start: 3<<20 - 1, End: 4 << 20}} {
		got, err := read(t, s, objects[0], span)
		require.NoError(t, err)
		require.True(t, got == string(content[span.Start:]))

		ahead := s.Prefetch(t.Context(), objects[0], span)
		again, err := io.ReadAll(ahead)
		require.NoError(t, err)
		require.NoError(t, ahead.Close())
		require.True(t, got == string(again))
	}
	require.Positive(t, proxy.Counts().Cuts)
	require.Positive(t, proxy.Counts().SlowDowns)
}

func TestObjectIsPinned(t *testing.T) {
	server, _, s := startS3(t)
	client := testcluster.S3Client(server.Addr)
	require.NoError(t, os.Mkdir(server.Dir+"/bucket", 0o700))
	put := func(content string) {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("bucket"), Key: new("a"), Body: strings.NewReader(content)})
		require.NoError(t, err)
	}
	put("")
	objects, err := s.List(t.Context(), "s3://bucket/a", nil)
	require.NoError(t, err)
	_, err = read(t, s, objects[0], source.Span{})
	require.NoError(t, err)
	put("first")
	_, err = read(t, s, objects[0], source.Span{})
	require.ErrorContains(t, err, "was changed")

	objects, err = s.List(t.Context(), "s3://bucket/a", nil)
	require.NoError(t, err)

	// The reader has the first request's bytes when the object is replaced.
	in, err := s.Open(t.Context(), objects[0], source.Span{End: 2})
	require.NoError(t, err)
	defer in.Close()
	_, err = io.ReadFull(in, make([]byte, 2))
	require.NoError(t, err)
	put("other")
	_, err = io.ReadAll(in)
	require.EqualError(t, err, "s3://bucket/a was changed after it was listed")

	require.NoError(t, os.Remove(server.Dir+"/bucket/a"))
	_, err = read(t, s, objects[0], source.Span{})
	require.EqualError(t, err, "s3://bucket/a was deleted after it was listed")
}

func TestServerThatIgnoresConditions(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("ETag", `"new"`)
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		_, _ = io.WriteString(w, "other")
	}))
	defer server.Close()
	s := sourcesAt(t, server.URL)
	_, err := read(t, s, source.Object{URL: "s3://bucket/a", Size: 5, Version: `"old"`}, source.Span{})
	require.ErrorContains(t, err, "was changed")
	_, err = read(t, s, source.Object{URL: "s3://bucket/a", Size: 5, Version: `"new"`}, source.Span{Start: 2})
	require.ErrorContains(t, err, "ignores byte ranges")
}

func TestRefusalsNameTheCauseAndNoCredential(t *testing.T) {
	_, proxy, s := startS3(t)
	_, err := s.List(t.Context(), "s3://absent/*.csv", nil)
	require.ErrorContains(t, err, "404 NoSuchBucket")

	t.Setenv("AWS_SECRET_ACCESS_KEY", "hunter2")
	s = source.New(source.Config{})
	_, err = s.List(t.Context(), "s3://absent/*.csv", nil)
	require.True(t, fault.Is(err, fault.Denied))
	require.ErrorContains(t, err, "SignatureDoesNotMatch")
	require.NotContains(t, err.Error(), testcluster.S3AccessKey)
	require.NotContains(t, err.Error(), "hunter2")
	require.Equal(t, 2, proxy.Counts().Requests, "a refusal is not tried again")

	t.Setenv("AWS_SECRET_ACCESS_KEY", testcluster.S3SecretKey)
	_, err = s.List(t.Context(), "s3://absent/*.csv", nil)
	require.ErrorContains(t, err, "NoSuchBucket", "a new secret under the same id is used at once")
}

// A gateway over a folder has no ETag for such a file, and tells its time in whole seconds.
func TestAFileRewrittenJustAfterItsListingHasAnotherVersion(t *testing.T) {
	server, _, s := startS3(t)
	const early = 20 * time.Millisecond // in a second, but past the tick by which the kernel's time for files lags
	for _, content := range []string{"a", "b"} {
		time.Sleep(time.Until(time.Now().Add(-early).Truncate(time.Second).Add(time.Second + early)))
		first, err := s.List(t.Context(), server.WriteFile("bucket/a.csv", []byte(content)), func(source.Batch) {})
		require.NoError(t, err)
		time.Sleep(early)
		second, err := s.List(t.Context(), server.WriteFile("bucket/a.csv", []byte("x")), func(source.Batch) {})
		require.NoError(t, err)
		require.NotEqual(t, first[0].Version, second[0].Version)
	}
}
