package sources_test

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// uploads puts objects into one bucket, and returns their URLs.
type uploads struct {
	t      *testing.T
	client *s3.Client
}

func (u uploads) whole(key, content string) string {
	_, err := u.client.PutObject(u.t.Context(), &s3.PutObjectInput{Bucket: new("nights"), Key: &key, Body: strings.NewReader(content)})
	require.NoError(u.t, err)
	return "s3://nights/" + key
}

// inParts gives the same bytes another ETag than whole does. The last part takes what the others leave.
func (u uploads) inParts(key, content string, sizes ...int) string {
	ctx, bucket := u.t.Context(), new("nights")
	upload, err := u.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key})
	require.NoError(u.t, err)
	var parts []types.CompletedPart
	for i, size := range append(sizes, len(content)) {
		size, number := min(size, len(content)), new(int32(i+1))
		part, err := u.client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: bucket, Key: &key, UploadId: upload.UploadId, PartNumber: number, Body: strings.NewReader(content[:size]),
		})
		require.NoError(u.t, err)
		parts, content = append(parts, types.CompletedPart{ETag: part.ETag, PartNumber: number}), content[size:]
	}
	_, err = u.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	require.NoError(u.t, err)
	return "s3://nights/" + key
}

func TestBytesUnderAnotherETagAreNotLoadedTwice(t *testing.T) {
	t.Parallel()
	store := testcluster.S3(t)
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Env: testcluster.S3Env("http://" + store.Addr)})
	put := uploads{t, testcluster.S3Client(store.Addr)}
	_, err := put.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("nights")})
	require.NoError(t, err)
	const rows = 10_000 // more than a file's head
	night := numbered(rows, 2*rows)
	corrected := strings.Replace(night, "parcel 19999", "parcel 00000", 1)

	for name, table := range map[string]string{"no key": keyless, "a generated key": generatedKey} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, cluster, table)
			c.load(put.whole("a.csv", night), "")
			for _, again := range []string{put.inParts("a.csv", night), put.inParts("b.csv", night), c.write("a.csv", night)} {
				c.refused(importOf(again, ""), "already loaded", "reload")
			}
			require.Equal(t, "1", c.load("s3://nights/a.csv", "skip_loaded")["skipped_files"])
			c.refused(importOf("s3://nights/b.csv", "skip_loaded"), "under another name", "mark_loaded")
			c.requireCount(rows)
			c.load(put.whole("a.csv", numbered(2*rows, 3*rows)), "reused_names") // only its size is the same
			c.load("s3://nights/b.csv", "reload")
			c.requireCount(3 * rows)
		})
	}
	t.Run("from a folder to a store", func(t *testing.T) {
		c := connect(t, cluster, keyless)
		c.load(c.write("a.csv", night), "")
		c.refused(importOf(put.whole("a.csv", night), ""), "already loaded")
		c.refused(importOf(c.write("b.csv", corrected), ""), "grown or changed")
	})
	t.Run("from LOAD DATA to a store", func(t *testing.T) {
		for _, content := range []string{night, numbered(0, 2)} {
			c := connect(t, cluster, keyless, bareStaging)
			c.write("a.csv", content)
			mysql.RegisterLocalFile(c.path("a.csv"))
			url := put.whole("a.csv", content)
			c.run("LOAD DATA LOCAL INFILE '"+c.path("a.csv")+"' "+asCSV, intoStaging(url))
			c.refused(importOf(url, ""), "already loaded", "reload")
			c.refused(importOf(url, "skip_loaded"), "already loaded", "mark_loaded")
			c.refused(fromStaging, "loaded one of its files")
		}
	})
	t.Run("keys that notice a row decide", func(t *testing.T) {
		c := connect(t, cluster, "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, note TEXT)")
		c.load(put.whole("a.csv", night), "")
		c.load(put.whole("a.csv", corrected), "skip_loaded, on_duplicate = 'replace'")
		require.Equal(t, []string{"parcel 00000"}, c.lines("SELECT note FROM t WHERE id = 19999"))
	})
}

func TestSumsTellALocalCorrectionFromTheFileOfALoadData(t *testing.T) {
	t.Parallel()
	const options = "on_duplicate = 'replace', skip_loaded"
	c := connect(t, shared.Get(t), notes)
	night := numbered(10_000, 20_000) // more than a file's head
	url := c.write("a.csv", night)
	mysql.RegisterLocalFile(c.path("a.csv"))
	c.run("LOAD DATA LOCAL INFILE '" + c.path("a.csv") + "' " + asCSV)
	c.load(c.write("b.csv", strings.Replace(night, "parcel 19999", "parcel 00000", 1)), options)
	c.refused(importOf(url, options), "already loaded the bytes")
	require.Equal(t, []string{"parcel 00000"}, c.lines("SELECT note FROM t WHERE id = 19999"))
}
