// Package bucket serves folders as a read-only S3 bucket with Amazon's delays, and counts what it is asked for.
// It is for benchmarks, since local files hide what a request costs. It checks no credentials.
package bucket

import (
	"crypto/md5" //nolint:gosec // it is what S3's ETags are
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Name is the bucket's.
const Name = "bench"

// About what Amazon S3 takes for a read's first byte, and for a full page of a listing.
const firstByte, listPage = 30 * time.Millisecond, 200 * time.Millisecond

// Server is an http.Handler. Its zero value has no objects.
type Server struct {
	requests, bytes atomic.Int64

	mu      sync.Mutex
	objects []Object // in the order of their keys
	folders []string // the first part of a key is a place in this
}

// Served counts the requests so far, and the bytes of objects that were sent.
func (s *Server) Served() (requests, bytes int64) { return s.requests.Load(), s.bytes.Load() }

// Add offers the files in a folder, which must not change, and returns the URL of the folder that they get.
func (s *Server) Add(dir string) (url string, _ error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return "", err
	}
	entries = slices.DeleteFunc(entries, os.DirEntry.IsDir)
	objects := make([]Object, len(entries))
	var hashing errgroup.Group
	hashing.SetLimit(runtime.GOMAXPROCS(0))
	for i, entry := range entries {
		hashing.Go(func() (err error) {
			objects[i], err = describe(dir, entry.Name())
			return err
		})
	}
	if err := hashing.Wait(); err != nil {
		return "", err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	folder := fmt.Sprintf("%04d/", len(s.folders))
	for _, o := range objects {
		o.Key = folder + o.Key
		s.objects = append(s.objects, o)
	}
	s.folders = append(s.folders, dir)
	return "s3://" + Name + "/" + folder, nil
}

func describe(dir, name string) (Object, error) {
	file, err := os.Open(filepath.Join(dir, name))
	if err != nil {
		return Object{}, err
	}
	defer file.Close()
	sum := md5.New() //nolint:gosec // see the import
	size, err := io.Copy(sum, file)
	// An import waits for files that may still be arriving, so these seem to be old.
	return Object{Key: name, ETag: fmt.Sprintf(`"%x"`, sum.Sum(nil)), Size: size, LastModified: time.Now().Add(-time.Hour).Truncate(time.Second).UTC()}, err
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.requests.Add(1)
	s.mu.Lock()
	objects, folders := s.objects, s.folders
	s.mu.Unlock()
	switch name, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/"); {
	case name != Name:
		Refuse(w, http.StatusNotFound, "NoSuchBucket")
	case r.Method != http.MethodGet && r.Method != http.MethodHead:
		Refuse(w, http.StatusForbidden, "AccessDenied")
	case key == "":
		page := List(objects, r.URL.Query())
		time.Sleep(max(firstByte, listPage*time.Duration(len(page.Contents))/pageSize))
		_ = xml.NewEncoder(w).Encode(page) // the client notices
	default:
		time.Sleep(firstByte)
		at, found := slices.BinarySearchFunc(objects, key, func(o Object, key string) int { return strings.Compare(o.Key, key) })
		var folder int
		if _, err := fmt.Sscanf(key, "%d/", &folder); err != nil || !found {
			Refuse(w, http.StatusNotFound, "NoSuchKey")
			return
		}
		s.send(w, r, objects[at], filepath.Join(folders[folder], filepath.Base(key)))
	}
}

func (s *Server) send(w http.ResponseWriter, r *http.Request, o Object, path string) {
	file, err := os.Open(path)
	if err != nil {
		Refuse(w, http.StatusNotFound, "NoSuchKey")
		return
	}
	defer file.Close()
	w.Header().Set("ETag", o.ETag)
	w.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(counted{w, &s.bytes}, r, "", o.LastModified, file)
}

// counted lets a file reach the socket without a copy, so that serving takes little from the cluster beside it.
type counted struct {
	http.ResponseWriter
	bytes *atomic.Int64
}

func (c counted) ReadFrom(r io.Reader) (int64, error) {
	n, err := io.Copy(c.ResponseWriter, r)
	c.bytes.Add(n)
	return n, err
}
