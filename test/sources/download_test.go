package sources_test

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// withOnlyETags stands before a store, and hides its other checksums. It counts the bytes of objects that it sends.
func withOnlyETags(t *testing.T, addr string) (endpoint string, sent *atomic.Int64) {
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: addr})
	listed, sent := regexp.MustCompile(`<Checksum\w+>\w*</Checksum\w+>`), new(atomic.Int64)
	older := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply := httptest.NewRecorder()
		forward.ServeHTTP(reply, r)
		maps.Copy(w.Header(), reply.Header())
		body, lists := reply.Body.Bytes(), r.URL.Query().Has("list-type")
		maps.DeleteFunc(w.Header(), func(name string, _ []string) bool {
			return strings.HasPrefix(name, "X-Amz-Checksum") || name == "Content-Length" && lists
		})
		if lists {
			body = listed.ReplaceAll(body, nil)
		} else {
			sent.Add(int64(len(body)))
		}
		w.WriteHeader(reply.Code)
		_, _ = w.Write(body)
	}))
	t.Cleanup(older.Close)
	return older.URL, sent
}

func TestAnObjectWithOnlyAnETagIsDownloadedOnce(t *testing.T) {
	t.Parallel()
	server := testcluster.S3(t)
	endpoint, sent := withOnlyETags(t, server.Addr)
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Metas: 1, Env: testcluster.S3Env(endpoint)})
	require.NoError(t, os.Mkdir(server.Dir+"/nights", 0o700))
	put := uploads{t, testcluster.S3Client(server.Addr)}.whole

	type row struct {
		ID   int64  `parquet:"id"`
		Note string `parquet:"note"`
	}
	const count = 60_000
	rows, text := make([]row, count), []byte("id,note\n")
	for i := range rows {
		rows[i] = row{int64(i), strings.Repeat("seven", 20)}
		text = fmt.Appendf(text, "%d,%s\n", i, strings.Repeat("seven", 20))
	}
	files := map[string]string{"a.csv": string(text)}
	for _, group := range []int64{1000, count / 3} {
		var file bytes.Buffer
		require.NoError(t, parquet.Write(&file, rows, parquet.MaxRowsPerRowGroup(group)))
		files[fmt.Sprint(group, ".parquet")] = file.String()
	}
	for key, content := range files {
		c := connect(t, cluster, notes)
		put(key, content)
		sent.Store(0)
		c.load("s3://nights/"+key, "")
		c.requireCount(count)
		require.Less(t, sent.Load(), int64(len(content))*11/10, key) // a footer comes first
		// Parquet's first bytes are never parsed, and a header's case does not count. So only the ETag can tell.
		server.WriteFile("nights/"+key, []byte("ID"+content[2:]))
		connect(t, cluster, notes).refused(importOf("s3://nights/"+key, ""), "opaque_etag_buckets")
	}

	// The sums of a task's small files are worked out together.
	for i := range 40 {
		put(fmt.Sprintf("small/%02d.csv", i), numbered(100*i, 100*i+100))
	}
	c := connect(t, cluster, notes)
	c.load("s3://nights/small/*", "dry_run")
	for _, i := range []int{0, 17, 39} {
		key, sound := fmt.Sprintf("nights/small/%02d.csv", i), numbered(100*i, 100*i+100)
		for _, damaged := range []string{strings.Replace(sound, "parcel", "pardel", 1), strings.Replace(sound, ",parcel", ",,arcel", 1)} {
			server.WriteFile(key, []byte(damaged))
			c.refused(importOf("s3://nights/small/*", ""), key, "opaque_etag_buckets")
		}
		server.WriteFile(key, []byte(sound))
	}
	c.requireCount(0)
}

func TestTasksShareAnUploadInPartsAndCheckItsETag(t *testing.T) {
	t.Parallel()
	server := testcluster.S3(t)
	endpoint, sent := withOnlyETags(t, server.Addr)
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Metas: 1, Env: testcluster.S3Env(endpoint)})
	require.NoError(t, os.Mkdir(server.Dir+"/nights", 0o700))
	const part, size = 5 << 20, 16 << 20
	fileOf := func(note string) string {
		text := []byte("id,note\n")
		for id := 0; len(text) < size; id++ {
			text = fmt.Appendf(text, "%d,\"%s\"\n", id, note)
		}
		return string(text)
	}
	plain := fileOf(strings.Repeat("seven", 200))
	for key, c := range map[string]struct {
		content string
		second  int
		isOnce  bool
	}{
		"even.csv": {plain, part, true}, "uneven.csv": {plain, part + 9, false},
		// Each value holds lines that read as rows, so the pieces begin wrongly, and are read again from within their parts.
		"lines.csv": {fileOf(strings.Repeat("7,seven\n", 12_345)), part, false},
	} {
		client := connect(t, cluster, "CREATE TABLE t (id INT PRIMARY KEY, note MEDIUMTEXT)")
		from := uploads{t, testcluster.S3Client(server.Addr)}.inParts(key, c.content, part, c.second, part)
		sent.Store(0)
		client.load(from, "dry_run")
		require.Equal(t, c.isOnce, sent.Load() < size*11/10, key)
		at := 2*part + strings.IndexByte(c.content[2*part:], 'v')
		server.WriteFile("nights/"+key, []byte(c.content[:at]+"w"+c.content[at+1:]))
		client.refused(importOf(from, ""), "opaque_etag_buckets")
	}
}
