// Package clients measures the processor time of one request through each S3 client. No socket is used.
package clients

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awskeys "github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

type canned string

func (c canned) RoundTrip(r *http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: 200, Request: r, ContentLength: int64(len(c)), Body: io.NopCloser(strings.NewReader(string(c))), Header: http.Header{
		"Etag": {`"1"`}, "Last-Modified": {"Fri, 01 Jan 2027 00:00:00 GMT"}, "Date": {time.Now().UTC().Format(http.TimeFormat)}, "Content-Length": {fmt.Sprint(len(c))},
	}}, nil
}

func clients(b *testing.B, reply string) (*minio.Core, *s3.Client) {
	m, err := minio.NewCore("127.0.0.1:1", &minio.Options{Region: "us-east-1", Transport: canned(reply), Creds: credentials.NewStaticV4("a", "b", ""), MaxRetries: 1})
	require.NoError(b, err)
	return m, s3.New(s3.Options{Region: "us-east-1", BaseEndpoint: aws.String("http://127.0.0.1:1"), UsePathStyle: true, Retryer: aws.NopRetryer{},
		HTTPClient: &http.Client{Transport: canned(reply)}, Credentials: awskeys.NewStaticCredentialsProvider("a", "b", "")})
}

func BenchmarkGet(b *testing.B) {
	m, a := clients(b, "bytes")
	b.Run("minio", func(b *testing.B) {
		for b.Loop() {
			var o minio.GetObjectOptions
			o.Set("If-Match", `"1"`)
			body, _, _, err := m.GetObject(b.Context(), "bucket", "night/a.csv", o)
			require.NoError(b, err)
			_ = body.Close()
		}
	})
	b.Run("aws", func(b *testing.B) {
		for b.Loop() {
			out, err := a.GetObject(b.Context(), &s3.GetObjectInput{Bucket: aws.String("bucket"), Key: aws.String("night/a.csv"), IfMatch: aws.String(`"1"`)})
			require.NoError(b, err)
			_ = out.Body.Close()
		}
	})
}

func BenchmarkPage(b *testing.B) {
	page := "<ListBucketResult><IsTruncated>false</IsTruncated>"
	for i := range 1000 {
		page += fmt.Sprintf("<Contents><Key>night/part-%06d.csv</Key><LastModified>2026-01-01T00:00:00.000Z</LastModified><ETag>&quot;%032x&quot;</ETag><Size>1234567</Size><StorageClass>STANDARD</StorageClass></Contents>", i, i)
	}
	m, a := clients(b, page+"</ListBucketResult>")
	b.Run("minio", func(b *testing.B) {
		for b.Loop() {
			_, err := m.ListObjectsV2("bucket", "night/", "", "", "/", 1000)
			require.NoError(b, err)
		}
	})
	b.Run("aws", func(b *testing.B) {
		for b.Loop() {
			_, err := a.ListObjectsV2(b.Context(), &s3.ListObjectsV2Input{Bucket: aws.String("bucket")})
			require.NoError(b, err)
		}
	})
}
