package virtual

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/bucket"
)

// Bucket is the object store's only one. It has the same files as Cluster.Files.
const Bucket = "files"

// objectStore answers the few requests that nodes make, and checks no signature. A crashed node
// cannot reach it, whereas its goroutines can still touch a local file.
type objectStore struct {
	mu   sync.Mutex
	root string
	// stalls has, by folder, the time until which its listings or its objects get no answer.
	stalls sync.Map
	// read is the bytes of objects that were asked for.
	requests, read int64
}

// Served counts the object store's requests so far, and the bytes that they have read.
func (c *Cluster) Served() (requests, read int64) {
	c.objects.mu.Lock()
	defer c.objects.mu.Unlock()
	return c.objects.requests, c.objects.read
}

type stall struct {
	folder  string
	listing bool
}

// StallObjects holds back the objects in a folder of the bucket, or else its listing, so that one import is slow and no other.
func (c *Cluster) StallObjects(folder string, listing bool, length time.Duration) {
	c.objects.stalls.Store(stall{folder, listing}, time.Now().Add(length))
}

// startObjectStore also names it to the nodes, whose network has no other.
func (c *Cluster) startObjectStore() {
	addr := netip.MustParseAddrPort("10.2.0.1:9000")
	listener, err := (&endpoint{fabric: c.fabric, ip: addr.Addr()}).Listen(addr.String())
	require.NoError(c.t, err)
	c.objects.root = c.Files
	go func() { _ = http.Serve(listener, &c.objects) }() // until the process ends
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": "http://" + addr.String(), "NO_PROXY": "*", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ACCESS_KEY_ID": "virtual", "AWS_SECRET_ACCESS_KEY": "virtual", "AWS_PROFILE": "",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		require.NoError(c.t, os.Setenv(name, value))
	}
}

func (s *objectStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	name, key, _ := strings.Cut(path.Clean(r.URL.Path)[1:], "/")
	if until, stalled := s.stalls.Load(stall{path.Dir(cmp.Or(key, r.URL.Query().Get("prefix"))), key == ""}); stalled {
		time.Sleep(time.Until(until.(time.Time)))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.requests++
	file := filepath.Join(s.root, key)
	stored, missing := os.ReadFile(file)
	switch {
	case name != Bucket:
		bucket.Refuse(w, http.StatusNotFound, "NoSuchBucket")
	case key == "":
		err = xml.NewEncoder(w).Encode(s.list(r.URL.Query()))
	case r.Method == http.MethodPut && missing == nil && r.Header.Get("If-None-Match") == "*":
		bucket.Refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
	case r.Method == http.MethodPut:
		w.Header().Set("ETag", etag(body))
		err = cmp.Or(os.MkdirAll(filepath.Dir(file), 0o700), os.WriteFile(file, body, 0o600))
	case r.Method == http.MethodDelete:
		_ = os.Remove(file) // S3 does not say whether it was there
		w.WriteHeader(http.StatusNoContent)
	case missing != nil:
		bucket.Refuse(w, http.StatusNotFound, "NoSuchKey")
	default:
		w.Header().Set("ETag", etag(stored))
		http.ServeContent(w, r, key, uploaded, bytes.NewReader(stored))
		if sent, err := strconv.ParseInt(w.Header().Get("Content-Length"), 10, 64); err == nil && r.Method == http.MethodGet {
			s.read += sent
		}
	}
	if err != nil {
		bucket.Refuse(w, http.StatusInternalServerError, "InternalError")
	}
}

// uploaded is the time of every object.
var uploaded = Epoch.Add(-time.Hour)

func etag(content []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(content)) }

func (s *objectStore) list(query url.Values) bucket.Listing {
	var objects []bucket.Object
	_ = fs.WalkDir(os.DirFS(s.root), path.Dir(query.Get("prefix")+"x"), func(key string, entry fs.DirEntry, err error) error { // a missing folder has no keys
		if err == nil && !entry.IsDir() {
			objects = append(objects, bucket.Object{Key: key, LastModified: uploaded})
		}
		return nil
	})
	slices.SortFunc(objects, func(a, b bucket.Object) int { return strings.Compare(a.Key, b.Key) })
	page := bucket.List(objects, query)
	for i := range page.Contents {
		content, _ := os.ReadFile(filepath.Join(s.root, page.Contents[i].Key)) // one that has just gone fails its read
		page.Contents[i].ETag, page.Contents[i].Size = etag(content), int64(len(content))
	}
	return page
}
