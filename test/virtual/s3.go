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
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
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
	bucket, key, _ := strings.Cut(path.Clean(r.URL.Path)[1:], "/")
	if until, stalled := s.stalls.Load(stall{path.Dir(cmp.Or(key, r.URL.Query().Get("prefix"))), key == ""}); stalled {
		time.Sleep(time.Until(until.(time.Time)))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	file := filepath.Join(s.root, key)
	stored, missing := os.ReadFile(file)
	switch {
	case bucket != Bucket:
		refuse(w, http.StatusNotFound, "NoSuchBucket")
	case key == "":
		err = xml.NewEncoder(w).Encode(s.list(r))
	case r.Method == http.MethodPut && missing == nil && r.Header.Get("If-None-Match") == "*":
		refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
	case r.Method == http.MethodPut:
		w.Header().Set("ETag", etag(body))
		err = cmp.Or(os.MkdirAll(filepath.Dir(file), 0o700), os.WriteFile(file, body, 0o600))
	case r.Method == http.MethodDelete:
		_ = os.Remove(file) // S3 does not say whether it was there
		w.WriteHeader(http.StatusNoContent)
	case missing != nil:
		refuse(w, http.StatusNotFound, "NoSuchKey")
	default:
		w.Header().Set("ETag", etag(stored))
		http.ServeContent(w, r, key, uploaded, bytes.NewReader(stored))
	}
	if err != nil {
		refuse(w, http.StatusInternalServerError, "InternalError")
	}
}

// uploaded is the time of every object.
var uploaded = Epoch.Add(-time.Hour)

func etag(content []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(content)) }

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

type listing struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	Contents              []object
	CommonPrefixes        []struct{ Prefix string }
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
}

type object struct {
	Key, ETag    string
	Size         int
	LastModified time.Time
}

func (s *objectStore) list(r *http.Request) (l listing) {
	const pageSize = 1000
	query := r.URL.Query()
	prefix, delimiter := query.Get("prefix"), query.Get("delimiter")
	limit, _ := strconv.Atoi(query.Get("max-keys")) // 0 if there is none
	var names []string
	_ = fs.WalkDir(os.DirFS(s.root), path.Dir(prefix+"x"), func(key string, entry fs.DirEntry, err error) error { // a missing folder has no keys
		if rest, matches := strings.CutPrefix(key, prefix); err == nil && matches && !entry.IsDir() && key > query.Get("start-after") {
			if folder, _, nested := strings.Cut(rest, delimiter); nested && delimiter != "" {
				key = prefix + folder + delimiter
			}
			names = append(names, key)
		}
		return nil
	})
	slices.Sort(names)
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name <= query.Get("continuation-token") })
	if limit = cmp.Or(limit, pageSize); len(names) > limit {
		names, l.IsTruncated, l.NextContinuationToken = names[:limit], true, names[limit-1]
	}
	for _, name := range names {
		if content, err := os.ReadFile(filepath.Join(s.root, name)); err == nil {
			l.Contents = append(l.Contents, object{name, etag(content), len(content), uploaded})
		} else {
			l.CommonPrefixes = append(l.CommonPrefixes, struct{ Prefix string }{name})
		}
	}
	return l
}
