package source_test

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/source"
)

// pagedStore lists keys. Its pages always name the next one correctly; all else may be odd.
type pagedStore struct {
	order func(a, b string) int
	// follows is what start-after means. If nil, it is refused.
	follows  func(key, after string) bool
	pageSize int
	latency  time.Duration

	keys     []string
	requests atomic.Int64
}

func byFolder(a, b string) int {
	return strings.Compare(strings.ReplaceAll(a, "/", "\x00"), strings.ReplaceAll(b, "/", "\x00"))
}

func above(order func(a, b string) int) func(key, after string) bool {
	return func(key, after string) bool { return order(key, after) > 0 }
}

func (s *pagedStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	defer func(due <-chan time.Time) { <-due }(time.After(s.latency))
	s.requests.Add(1)
	type entry struct{ Key, Prefix string }
	var reply struct {
		XMLName                  xml.Name `xml:"ListBucketResult"`
		IsTruncated              bool
		NextContinuationToken    string
		Contents, CommonPrefixes []entry
	}
	query := r.URL.Query()
	position, after, _ := strings.Cut(cmp.Or(query.Get("continuation-token"), "0 "+query.Get("start-after")), " ")
	if after != "" && s.follows == nil {
		w.WriteHeader(http.StatusNotImplemented)
		return
	}
	at, _ := strconv.Atoi(position)
	prefix, delimited := query.Get("prefix"), query.Get("delimiter") != ""
	for ; at < len(s.keys); at++ {
		rest, ok := strings.CutPrefix(s.keys[at], prefix)
		if !ok || after != "" && !s.follows(s.keys[at], after) {
			continue
		}
		if reply.IsTruncated = len(reply.Contents)+len(reply.CommonPrefixes) == s.pageSize; reply.IsTruncated {
			reply.NextContinuationToken = fmt.Sprint(at, " ", after)
			break
		}
		if name, _, deeper := strings.Cut(rest, "/"); !deeper || !delimited {
			reply.Contents = append(reply.Contents, entry{Key: s.keys[at]})
		} else if folder := (entry{Prefix: prefix + name + "/"}); !slices.Contains(reply.CommonPrefixes, folder) {
			reply.CommonPrefixes = append(reply.CommonPrefixes, folder)
		}
	}
	_ = xml.NewEncoder(w).Encode(reply)
}

func (s *pagedStore) start(t testing.TB, keys []string) *source.Sources {
	s.keys = slices.SortedFunc(slices.Values(keys), s.order)
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	return sourcesAt(t, server.URL)
}

// requireListed checks the listing, and that the batches add up to it.
func requireListed(t testing.TB, s *source.Sources, bucket, pattern string, keys []string) {
	t.Helper()
	var batched []source.Object
	objects, err := s.List(t.Context(), bucket+pattern, func(b source.Batch) { batched = append(batched, b.Objects...) })
	require.NoError(t, err)
	var got []string
	for _, o := range objects {
		got = append(got, strings.TrimPrefix(o.URL, bucket))
	}
	require.Equal(t, len(keys), len(got), "files that match %s", pattern)
	require.True(t, slices.Equal(slices.Sorted(slices.Values(keys)), got))
	require.Equal(t, len(objects), len(batched))
}

// trickyKeys has names that sort differently by bytes and by folders, in runs of up to so many.
func trickyKeys(random *rand.Rand, top string, run int) (keys []string) {
	for range 2 + random.IntN(8) {
		stem := top
		for range 1 + random.IntN(2) {
			stem += fmt.Sprint("hub", random.IntN(3), []string{"/", "/", "-z/", "-", ".d/", "0/"}[random.IntN(6)])
		}
		for i := range random.IntN(run) + 1 {
			keys = append(keys, fmt.Sprintf("%s%04d.csv", stem, i))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(keys)))
}

func TestListingIsCompleteOnAnyStoreThatPages(t *testing.T) {
	byHash := func(a, b string) int {
		return cmp.Compare(crc32.ChecksumIEEE([]byte(a)), crc32.ChecksumIEEE([]byte(b)))
	}
	for name, odd := range map[string]*pagedStore{
		"bytes":                      {order: strings.Compare, follows: above(strings.Compare)},
		"folders":                    {order: byFolder, follows: above(byFolder)},
		"folders, starting by bytes": {order: byFolder, follows: above(strings.Compare)},
		"inclusive start":            {order: byFolder, follows: func(key, after string) bool { return byFolder(key, after) >= 0 }},
		"start ignored":              {order: strings.Compare, follows: func(string, string) bool { return true }},
		"start refused":              {order: strings.Compare},
		"no order":                   {order: byHash, follows: above(strings.Compare)},
	} {
		for seed := range uint64(60) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 1))
				keys := trickyKeys(random, "n/", 60)
				store := &pagedStore{order: odd.order, follows: odd.follows, pageSize: []int{10, 17}[seed%2]}
				requireListed(t, store.start(t, keys), "s3://bucket/", "n/**.csv", keys)
			})
		}
	}
}

// BenchmarkListing lists 80,000 keys from a store that takes 200 ms for a page.
func BenchmarkListing(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, key := range map[string]func(i int) string{
		"numbered": func(i int) string { return fmt.Sprintf("n/part-%06d.csv", i) },
		"unpadded": func(i int) string { return fmt.Sprintf("n/%d.csv", i) },
		"random":   func(int) string { return fmt.Sprintf("n/%016x.csv", random.Uint64()) },
		"folders":  func(i int) string { return fmt.Sprintf("n/depot=%03d/part-%d.csv", i%400, i) },
	} {
		b.Run(name, func(b *testing.B) {
			keys := make([]string, 80_000)
			for i := range keys {
				keys[i] = key(i)
			}
			store := &pagedStore{order: strings.Compare, follows: above(strings.Compare), pageSize: 1000, latency: 200 * time.Millisecond}
			s := store.start(b, keys)
			for b.Loop() {
				requireListed(b, s, "s3://bucket/", "n/**.csv", keys)
			}
			b.ReportMetric(float64(store.requests.Load())/float64(b.N), "requests/op")
		})
	}
}

func TestAListingEndsOnlyWhereTheStoreSaysSo(t *testing.T) {
	keys := []string{"a.csv", "b.csv", "c.csv"}
	for _, body := range []string{"<Error><Code>InternalError</Code></Error>", "<html><h1>Back in a moment</h1></html>",
		"<ListBucketResult><NextContinuationToken>2</NextContinuationToken></ListBucketResult>"} {
		store := &pagedStore{keys: keys, pageSize: 2, follows: above(strings.Compare)}
		var failed atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Get("continuation-token") != "" && !failed.Swap(true) {
				fmt.Fprint(w, body)
			} else {
				store.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(server.Close)
		requireListed(t, sourcesAt(t, server.URL), "s3://bucket/", "*.csv", keys)
		require.True(t, failed.Load())
	}
}

func TestDirectoryBucketIsListedByFolderAndAnnouncedAtOnce(t *testing.T) {
	keys := []string{"n/part-3.csv", "n/part-1.csv", "n/part-4.csv", "n/part-2.csv"}
	store := &pagedStore{keys: keys, pageSize: 2}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Query().Get("prefix"), "/") {
			store.ServeHTTP(w, r)
		} else {
			refuse(w, http.StatusBadRequest, "InvalidRequest", "")
		}
	}))
	defer server.Close()
	const bucket = "s3://exports--use1-az4--x-s3/"
	s := sourcesAt(t, server.URL)
	requireListed(t, s, bucket, "n/part-4.csv", keys[2:3])
	requireListed(t, s, bucket, "n/part-*.csv", keys)
	_, err := s.List(t.Context(), bucket+"n/*", func(b source.Batch) { require.Contains(t, []int{0, len(keys)}, len(b.Objects)) })
	require.NoError(t, err)
}
