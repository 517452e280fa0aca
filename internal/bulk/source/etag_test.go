package source_test

import (
	"bytes"
	"crypto/md5" //nolint:gosec // as stores do
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
	"bulkhead/test/knownbug"
)

// taggedStore has one object, with no checksum but its ETag.
type taggedStore struct {
	*source.Sources
	object source.Object
	// damages is how many more downloads of the middle byte get another.
	damages atomic.Int64
}

const always = 1000

// startTagged gives the object S3's ETag, unless the header has another.
func startTagged(t *testing.T, header map[string]string, partEnds ...int) *taggedStore {
	content := make([]byte, 3_000_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	damaged, middle := slices.Clone(content), len(content)/2
	damaged[middle]++
	etag, bounds := fmt.Sprintf(`"%x"`, md5.Sum(content)), slices.Concat([]int{0}, partEnds, []int{len(content)}) //nolint:gosec // as stores do
	if partEnds != nil {
		var sums []byte
		for i, end := range bounds[1:] {
			sum := md5.Sum(content[bounds[i]:end]) //nolint:gosec // as stores do
			sums = append(sums, sum[:]...)
		}
		etag = fmt.Sprintf(`"%x-%d"`, md5.Sum(sums), len(bounds)-1) //nolint:gosec // as stores do
	}
	if header["ETag"] != "" {
		etag = header["ETag"]
	}
	store := &taggedStore{object: source.Object{URL: "s3://bucket/a", Size: int64(len(content)), Version: etag}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.Equal(t, "/bucket/a", r.URL.Path)
		w.Header().Set("ETag", etag)
		for name, value := range header {
			w.Header().Set(name, value)
		}
		body, first, last := content, 0, len(content)
		_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
		if part, err := strconv.Atoi(r.URL.Query().Get("partNumber")); err == nil {
			w.Header().Set("X-Amz-Mp-Parts-Count", fmt.Sprint(len(bounds)-1))
			body = content[bounds[part-1]:bounds[part]]
		} else if r.URL.Path == "/bucket/a" && first <= middle && middle <= last && store.damages.Add(-1) >= 0 {
			body = damaged
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
	}))
	t.Cleanup(server.Close)
	store.Sources = sourcesAt(t, server.URL)
	return store
}

// verdicts says whether the object counts as damaged if it is read whole, by a range, and in pieces.
func (s *taggedStore) verdicts(t *testing.T, damages int64) (isDamaged []bool) {
	o := s.object
	s.damages.Store(damages)
	_, whole := read(t, s.Sources, o, source.Span{End: o.Size})
	s.damages.Store(damages)
	byRange := readRange(t, s.Sources, o, source.Span{Start: o.Size/2 - 9, End: o.Size/2 + 99})
	s.damages.Store(damages)
	return []bool{whole != nil, byRange != nil, readInPieces(t, s.Sources, o, o.Size/2+99) != ""}
}

func TestAnETagThatIsAnMD5SumIsChecked(t *testing.T) {
	sound, damaged := []bool{false, false, false}, []bool{true, true, true}
	for _, partEnds := range [][]int{nil, {}, {1_000_000, 2_000_000}, {1_200_000, 1_300_000}, {7, 2_000_000}} {
		require.Equal(t, damaged, startTagged(t, map[string]string{"Server": "AmazonS3"}, partEnds...).verdicts(t, always), partEnds)
		other := startTagged(t, nil, partEnds...)
		require.Equal(t, damaged, other.verdicts(t, 1), "a second download is the witness: %v", partEnds)
		require.Equal(t, sound, other.verdicts(t, 0), partEnds)
		require.Equal(t, damaged, other.verdicts(t, always), "the bucket's ETags have proved to be sums: %v", partEnds)
		_, err := read(t, other.Sources, other.object, source.Span{End: other.object.Size})
		require.True(t, fault.Is(err, fault.BadInput), "the task must not move to a node with no witness: %v", err)
	}
	opaque := `"` + strings.Repeat("1f", 16) + `"`
	require.Equal(t, sound, startTagged(t, map[string]string{"ETag": strings.ToUpper(opaque), "Server": "AmazonS3"}).verdicts(t, 0))
	unlike := startTagged(t, map[string]string{"ETag": opaque})
	require.Equal(t, sound, unlike.verdicts(t, 0))
	require.Equal(t, sound, startTagged(t, map[string]string{"ETag": opaque, "Server": "AmazonS3", "X-Amz-Server-Side-Encryption": "aws:kms"}).verdicts(t, 0))
}

func TestLastingDamageIsFoundByANodeThatHasSeenNoETagMatch(t *testing.T) {
	store := startTagged(t, nil)
	knownbug.Open(t, "damaged-object-with-only-an-etag-loads", func() error {
		if slices.Contains(store.verdicts(t, always), false) {
			return errors.New("the damage passed for an ETag that is no sum")
		}
		return nil
	})
}
