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
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// damager changes the replies of a store. First is the offset of a body in its object.
type damager func(first int, reply *httptest.ResponseRecorder)

func startBehindDamager(t *testing.T) (*testcluster.Cluster, *s3.Client, *atomic.Pointer[damager]) {
	server, damage := testcluster.S3(t), new(atomic.Pointer[damager])
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: server.Addr})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply, first := httptest.NewRecorder(), 0
		forward.ServeHTTP(reply, r)
		_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &first)
		if change := damage.Load(); change != nil && !r.URL.Query().Has("list-type") {
			(*change)(first, reply)
		}
		maps.Copy(w.Header(), reply.Header())
		w.WriteHeader(reply.Code)
		_, _ = w.Write(reply.Body.Bytes())
	}))
	t.Cleanup(proxy.Close)
	require.NoError(t, os.Mkdir(server.Dir+"/nights", 0o700))
	return testcluster.Start(t, testcluster.Options{Nodes: 1, Metas: 1, Env: testcluster.S3Env(proxy.URL)}), testcluster.S3Client(server.Addr), damage
}

func TestBytesThatAPieceParsesOutsideItsShareAreChecked(t *testing.T) {
	t.Parallel()
	cluster, client, damage := startBehindDamager(t)
	const count = 4000
	var lines, objects strings.Builder
	for id, note := 0, strings.Repeat("7", 1000); id < count; id++ {
		fmt.Fprintf(&lines, "%d,%s\n", id, note)
		fmt.Fprintf(&objects, `{"id":%d,"note":"%s"}`, id, note)
	}
	toNines := func(b []byte) { copy(b, bytes.ReplaceAll(b, []byte("7777777"), []byte("9999999"))) }
	const readPast, top = 16 << 10, 272 << 10
	for key, c := range map[string]struct {
		content string
		change  func(first int, body []byte)
	}{
		"the row across a cut.csv": {"id,note\n" + lines.String(), func(first int, body []byte) {
			if first == 0 && len(body) > top {
				toNines(body[len(body)-readPast:])
			}
		}},
		"the header of a later piece.csv": {"id,note\n" + lines.String(), func(first int, body []byte) {
			if first == 0 && len(body) == top {
				copy(body, "id,nope")
			}
		}},
		"the rest of a stream.json": {objects.String(), func(first int, body []byte) {
			if first > 0 && len(body) == 1<<20 || len(body) == objects.Len() {
				toNines(body)
			}
		}},
	} {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: new("nights"), Key: &key, Body: strings.NewReader(c.content), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
		})
		require.NoError(t, err)
		db := connect(t, cluster, "CREATE TABLE t (id INT PRIMARY KEY, note TEXT)")
		damage.Store(new(damager(func(first int, reply *httptest.ResponseRecorder) { c.change(first, reply.Body.Bytes()) })))
		db.refused(importOf("s3://nights/"+key, "ignore_unknown_columns"), "checksum")
		damage.Store(nil)
		require.Equal(t, "<null>", db.load("s3://nights/"+key, "")["warning"])
		db.requireCount(count)
	}
}

func TestAnObjectThatCannotBeCheckedLoadsWithAWarning(t *testing.T) {
	t.Parallel()
	cluster, client, damage := startBehindDamager(t)
	damage.Store(new(damager(func(_ int, reply *httptest.ResponseRecorder) {
		reply.Header().Del("X-Amz-Mp-Parts-Count")
		maps.DeleteFunc(reply.Header(), func(name string, _ []string) bool { return strings.HasPrefix(name, "X-Amz-Checksum") })
	})))
	for key, sizes := range map[string][]int{"small.csv": nil, "large.csv": {5 << 20, 5 << 20}} {
		content := "id,note\n1,a\n"
		for id := 2; len(content) < len(sizes)*6<<20; id++ {
			content += fmt.Sprintf("%d,%s\n", id, strings.Repeat("a", 500_000))
		}
		db := connect(t, cluster, "CREATE TABLE t (id INT PRIMARY KEY, note MEDIUMTEXT)")
		require.Contains(t, db.load(uploads{t, client}.inParts(key, content, sizes...), "")["warning"], "s3://nights/"+key+", so damage would go unnoticed")
	}
}

// The file's one row group falls to a piece from its middle, which is then the one to ask for the checksum.
func TestALaterPieceWarnsOfAnObjectThatCannotBeChecked(t *testing.T) {
	t.Parallel()
	cluster, client, damage := startBehindDamager(t)
	damage.Store(new(damager(func(_ int, reply *httptest.ResponseRecorder) {
		reply.Header().Set("X-Amz-Server-Side-Encryption", "aws:kms") // so the ETag is no sum
		maps.DeleteFunc(reply.Header(), func(name string, _ []string) bool { return strings.HasPrefix(name, "X-Amz-Checksum") })
	})))
	rows := make([]lakeRow, 8000)
	for i := range rows {
		rows[i] = lakeRow{int64(i), fmt.Sprint(i, strings.Repeat("n", 1000))}
	}
	var file bytes.Buffer
	require.NoError(t, parquet.Write(&file, rows))
	for _, key := range []string{"a.parquet", "b.parquet"} {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: new("nights"), Key: &key, Body: bytes.NewReader(file.Bytes()), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
		})
		require.NoError(t, err)
	}
	db := connect(t, cluster, "CREATE TABLE t (stored_id INT, stored_note TEXT)")
	require.Contains(t, db.load("s3://nights/*.parquet", "reload")["warning"], "s3://nights/a.parquet and 1 more, so damage would go unnoticed")
}

// Each piece asks for the parts' sizes by itself, and one that gets none has no share in the check.
func TestAStoreThatStopsTellingPartsCausesAWarning(t *testing.T) {
	t.Parallel()
	cluster, client, damage := startBehindDamager(t)
	content := "id,note\n" + strings.Repeat("1,"+strings.Repeat("a", 1000)+"\n", 30_000)
	bucket, key := new("nights"), new("a.csv")
	upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: bucket, Key: key, ChecksumAlgorithm: types.ChecksumAlgorithmCrc32, ChecksumType: types.ChecksumTypeComposite,
	})
	require.NoError(t, err)
	var parts types.CompletedMultipartUpload
	for i, text := range []string{content[:16<<20], content[16<<20:]} {
		number := new(int32(i + 1))
		part, err := client.UploadPart(t.Context(), &s3.UploadPartInput{
			Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: number, ChecksumAlgorithm: types.ChecksumAlgorithmCrc32, Body: strings.NewReader(text),
		})
		require.NoError(t, err)
		parts.Parts = append(parts.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32})
	}
	_, err = client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: key, UploadId: upload.UploadId, MultipartUpload: &parts})
	require.NoError(t, err)

	var hasStopped atomic.Bool
	damage.Store(new(damager(func(first int, reply *httptest.ResponseRecorder) {
		if first >= len(content)/2 {
			hasStopped.Store(true)
		} else if hasStopped.Load() {
			reply.Header().Del("X-Amz-Mp-Parts-Count")
		}
	})))
	db := connect(t, cluster, "CREATE TABLE t (id INT, note TEXT)")
	require.Contains(t, db.load("s3://nights/a.csv", "")["warning"], "s3://nights/a.csv, so damage would go unnoticed")
}
