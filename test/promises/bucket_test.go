//go:build linux

package promises

import (
	"bytes"
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"bulkhead/test/faults/netns"
	"bulkhead/test/testcluster"
)

const bucketName = "nights"

// bucket is a folder of a real S3 server. It is the cluster's file root too, so a client can read what is in it.
type bucket struct {
	folder, endpoint string
	client           *s3.Client
}

func startBucket(t *testing.T) bucket {
	store := testcluster.S3(t)
	// The server listens on loopback, which the members do not share.
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: store.Addr})
	proxy.ErrorLog = log.New(io.Discard, "", 0) // of callers that die
	listener, err := net.Listen("tcp", netns.RouterIP+":0")
	require.NoError(t, err)
	front := &httptest.Server{Listener: listener, Config: &http.Server{Handler: proxy}}
	front.Start()
	t.Cleanup(front.Close)
	return bucket{filepath.Join(store.Dir, bucketName), front.URL, testcluster.S3Client(store.Addr)}
}

func (b bucket) put(key string, content []byte) {
	object := &s3.PutObjectInput{Bucket: new(bucketName), Key: &key, Body: bytes.NewReader(content)}
	_, err := b.client.PutObject(context.Background(), object)
	must(err)
}
