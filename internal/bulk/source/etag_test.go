package source_test

import (
	"bytes"
	"cmp"
	"crypto/md5" //nolint:gosec // as stores do
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
)

// taggedStore has one object, with no checksum but its ETag.
type taggedStore struct {
	*source.Sources
	object source.Object
	// damages is how many more downloads of the middle byte get another.
	damages atomic.Int64
	// isOpaque is the setting, and refusal the status with which any HEAD is answered, if it is not 0.
	// refusesMode makes it answer 400 to whoever asks for a checksum.
	isOpaque, refusesMode   atomic.Bool
	refusal, wholeDownloads atomic.Int64
	// hidesParts makes it tell their sizes only among the attributes, as SeaweedFS does. It lists one at a time.
	hidesParts atomic.Bool
	// failures is how many requests fail in a row, from the next HEAD on.
	failures  atomic.Int64
	isFailing atomic.Bool
	refusals  atomic.Int64
	// hangUps is how many more downloads with no range get no reply.
	hangUps atomic.Int64
}

const always = 1000

func taggedContent() []byte {
	content := make([]byte, 3_000_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

// startTagged gives the object S3's ETag, unless the header has another.
func startTagged(t *testing.T, header map[string]string, partEnds ...int) *taggedStore {
	content := taggedContent()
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
		if store.failures.Load() > 0 && (r.Method == http.MethodHead || store.isFailing.Load()) {
			store.isFailing.Store(store.failures.Add(-1) > 0)
			refuseWith(w, http.StatusInternalServerError, "InternalError")
			return
		} else if status := store.refusal.Load(); r.Method == http.MethodHead && status != 0 {
			store.refusals.Add(1)
			w.WriteHeader(int(status))
			return
		} else if store.refusesMode.Load() && r.Header.Get("X-Amz-Checksum-Mode") != "" {
			refuseWith(w, http.StatusBadRequest, "InvalidArgument")
			return
		} else if r.URL.Query().Has("attributes") {
			after, _ := strconv.Atoi(r.Header.Get("X-Amz-Part-Number-Marker"))
			fmt.Fprintf(w, "<GetObjectAttributesResponse><ObjectParts><NextPartNumberMarker>%d</NextPartNumberMarker>"+
				"<Part><Size>%d</Size></Part></ObjectParts></GetObjectAttributesResponse>", after+1, bounds[after+1]-bounds[after])
			return
		} else if r.Method == http.MethodGet && r.Header.Get("Range") == "" {
			store.wholeDownloads.Add(1)
			if store.hangUps.Add(-1) >= 0 {
				panic(http.ErrAbortHandler)
			}
		}
		w.Header().Set("ETag", etag)
		for name, value := range header {
			w.Header().Set(name, value)
		}
		body, first, last := content, 0, len(content)
		_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
		if part, err := strconv.Atoi(r.URL.Query().Get("partNumber")); err == nil {
			w.Header().Set("X-Amz-Mp-Parts-Count", fmt.Sprint(len(bounds)-1))
			if !store.hidesParts.Load() {
				body = content[bounds[part-1]:bounds[part]]
			}
		} else if r.URL.Path == "/bucket/a" && first <= middle && middle <= last && store.damages.Add(-1) >= 0 {
			body = damaged
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
	}))
	t.Cleanup(server.Close)
	sourcesAt(t, server.URL)
	store.Sources = source.New(source.Config{HasOpaqueETags: func(string) bool { return store.isOpaque.Load() }})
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

var allSound, allDamaged = []bool{false, false, false}, []bool{true, true, true}

func TestAnETagThatIsAnMD5SumIsChecked(t *testing.T) {
	for _, partEnds := range [][]int{nil, {}, {1_000_000, 2_000_000}, {1_200_000, 1_300_000}, {7, 2_000_000}} {
		store := startTagged(t, nil, partEnds...)
		require.Equal(t, allDamaged, store.verdicts(t, always), partEnds)
		require.Equal(t, allDamaged, store.verdicts(t, 1), partEnds)
		require.Equal(t, allSound, store.verdicts(t, 0), partEnds)
	}
}

func TestPartsAreListedWhereTheirOwnSizesAreWrong(t *testing.T) {
	store := startTagged(t, nil, 1_200_000, 1_300_000)
	store.hidesParts.Store(true)
	require.Equal(t, allSound, store.verdicts(t, 0))
	require.Equal(t, allDamaged, store.verdicts(t, always))
}

func TestAnETagThatOnlyLooksLikeASumNeedsTheSetting(t *testing.T) {
	opaque := `"` + strings.Repeat("1f", 16) + `"`
	store := startTagged(t, map[string]string{"ETag": opaque})
	_, err := read(t, store.Sources, store.object, source.Span{End: store.object.Size})
	require.ErrorContains(t, err, "opaque_etag_buckets = 'bucket'")
	require.True(t, fault.Is(err, fault.BadInput), "another node would download it again: %v", err)
	require.EqualValues(t, 1, store.wholeDownloads.Load())
	store.isOpaque.Store(true)
	require.Equal(t, allSound, store.verdicts(t, 0))

	require.Equal(t, allSound, startTagged(t, map[string]string{"ETag": strings.ToUpper(opaque)}).verdicts(t, 0))
	require.Equal(t, allSound, startTagged(t, map[string]string{"ETag": opaque, "X-Amz-Server-Side-Encryption": "aws:kms"}).verdicts(t, 0))
}

func TestAnyChecksumThatAStoreOffersIsUsed(t *testing.T) {
	content := taggedContent()
	md5Sum, wide := md5.Sum(content), xxh3.Hash128(content).Bytes() //nolint:gosec // as stores do
	for algorithm, sum := range map[string][]byte{
		"MD5": md5Sum[:], "XXHASH128": wide[:],
		"XXHASH3":  binary.BigEndian.AppendUint64(nil, xxh3.Hash(content)),
		"XXHASH64": binary.BigEndian.AppendUint64(nil, xxhash.Sum64(content)),
		"CRC32C":   binary.BigEndian.AppendUint32(nil, crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli))),
	} {
		// Neither the listing nor the ETag gives the checksum away.
		store := startTagged(t, map[string]string{"ETag": `"opaque"`, "X-Amz-Checksum-" + algorithm: base64.StdEncoding.EncodeToString(sum)})
		require.Equal(t, allSound, store.verdicts(t, 0), algorithm)
		require.Equal(t, allDamaged, store.verdicts(t, always), algorithm)
	}
}

func TestACutObjectWithNoChecksumIsNotAskedForWhole(t *testing.T) {
	store := startTagged(t, map[string]string{"ETag": `"opaque"`})
	require.Empty(t, readInPieces(t, store.Sources, store.object, store.object.Size/2))
	require.Zero(t, store.wholeDownloads.Load())
}

func TestAnUnknownChecksumLeavesTheETagInUse(t *testing.T) {
	store := startTagged(t, map[string]string{"X-Amz-Checksum-Future": "AAAA"})
	store.object.Checksum = "FUTURE"
	require.Equal(t, allSound, store.verdicts(t, 0))
	require.Equal(t, allDamaged, store.verdicts(t, always))
}

func refuseWith(w http.ResponseWriter, status int, code string) {
	http.Error(w, "<Error><Code>"+code+"</Code></Error>", status)
}

func TestAChecksumOfPartsIsUsedWhateverTheListingSays(t *testing.T) {
	content := taggedContent()
	crc := func(b []byte) []byte { return binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(b)) }
	sum := base64.StdEncoding.EncodeToString(crc(slices.Concat(crc(content[:2_000_000]), crc(content[2_000_000:])))) + "-2"
	for _, listed := range []string{"", "CRC32", "composite CRC32"} {
		store := startTagged(t, map[string]string{"ETag": `"opaque"`, "X-Amz-Checksum-Crc32": sum}, 2_000_000)
		store.object.Checksum = listed
		require.Equal(t, allSound, store.verdicts(t, 0), listed)
		require.Equal(t, allDamaged, store.verdicts(t, always), listed)
	}
}

func TestContentMD5StandsInForAnETagThatIsNoSum(t *testing.T) {
	sum := md5.Sum(taggedContent()) //nolint:gosec // as stores do
	store := startTagged(t, map[string]string{"ETag": `"opaque"`, "Content-MD5": base64.StdEncoding.EncodeToString(sum[:])})
	require.Equal(t, allSound, store.verdicts(t, 0))
	require.Equal(t, allDamaged, store.verdicts(t, always))

	inHex := startTagged(t, map[string]string{"ETag": `"opaque"`, "Content-MD5": fmt.Sprintf("%x", sum)})
	require.Equal(t, allSound, inHex.verdicts(t, 0))
}

func TestAStoreThatRefusesToBeAskedForChecksumsIsCheckedByItsETags(t *testing.T) {
	store := startTagged(t, nil)
	store.refusesMode.Store(true)
	require.Equal(t, allSound, store.verdicts(t, 0))
	require.Equal(t, allDamaged, store.verdicts(t, always))
}

func TestAPublicBucketMayRefuseAQuestion(t *testing.T) {
	store := startTagged(t, nil, 1_000_000)
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	store.refusal.Store(http.StatusForbidden)
	require.Equal(t, allSound, store.verdicts(t, 0))
}

func TestAFailingStoreSwitchesNoCheckOff(t *testing.T) {
	store := startTagged(t, nil, 1_000_000)
	store.failures.Store(8)
	store.damages.Store(always)
	_, err := read(t, store.Sources, store.object, source.Span{End: store.object.Size})
	require.ErrorContains(t, err, "MD5 checksum")
}

func TestOnlyTheFirstObjectWaitsOutAQuestionThatAlwaysFails(t *testing.T) {
	store := startTagged(t, nil, 1_000_000)
	refusalsAt := func(status int64) int64 {
		store.refusal.Store(status)
		_, err := read(t, store.Sources, store.object, source.Span{End: store.object.Size})
		require.NoError(t, err)
		return store.refusals.Swap(0)
	}
	require.EqualValues(t, 8, refusalsAt(http.StatusInternalServerError))
	require.EqualValues(t, 3, refusalsAt(http.StatusInternalServerError))
	require.Zero(t, refusalsAt(0))
	require.EqualValues(t, 8, refusalsAt(http.StatusInternalServerError), "a store that has answered is waited for again")
}

func TestAStoreThatServesOnlyRangesLeavesAnObjectUnchecked(t *testing.T) {
	sum := binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(taggedContent()))
	store := startTagged(t, map[string]string{"ETag": `"opaque"`, "X-Amz-Checksum-Crc32": base64.StdEncoding.EncodeToString(sum)})
	store.refusal.Store(http.StatusNotImplemented)
	store.damages.Store(always)
	settle := func(hangUps int64) (isUnchecked bool, err error) {
		store.hangUps.Store(hangUps)
		ctx, unchecked := source.WatchChecks(t.Context())
		ranges, used := store.NewRanges(store.object), source.Span{End: 50}
		in, err := store.Open(ctx, store.object, used)
		require.NoError(t, err)
		_, err = io.CopyN(io.Discard, ranges.Note(in, used), used.End)
		require.NoError(t, cmp.Or(err, in.Close()))
		_, _, err = ranges.Settle(ctx, source.Span{End: store.object.Size})
		return unchecked.Has(store.object), err
	}
	_, err := settle(5)
	require.ErrorContains(t, err, "checksum", "a few lost connections switch no check off")

	isUnchecked, err := settle(always)
	require.NoError(t, err)
	require.True(t, isUnchecked)
}

func TestARefusedQuestionFailsNoDownload(t *testing.T) {
	for _, status := range []int64{http.StatusBadRequest, http.StatusForbidden, http.StatusConflict, http.StatusInternalServerError, http.StatusNotImplemented} {
		inParts := startTagged(t, nil, 1_000_000)
		inParts.refusal.Store(status)
		require.Equal(t, allSound, inParts.verdicts(t, 0), status)

		sum := binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(taggedContent()))
		summed := startTagged(t, map[string]string{"X-Amz-Checksum-Crc32": base64.StdEncoding.EncodeToString(sum)})
		summed.object.Checksum = "CRC32"
		summed.refusal.Store(status)
		require.Equal(t, allSound, summed.verdicts(t, 0), status)
		require.Equal(t, allDamaged, summed.verdicts(t, always), status)
	}
}

func TestABucketThatTakesNoContentMD5GetsACRCAndKeepsTheCondition(t *testing.T) {
	var taken []http.Header
	var refused int
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Content-MD5") != "" {
			refused++
			w.WriteHeader(http.StatusNotImplemented)
			return
		}
		taken = append(taken, r.Header)
	}))
	defer server.Close()
	place, err := sourcesAt(t, server.URL).Place("s3://bucket/backups")
	require.NoError(t, err)
	require.NoError(t, place.Create(t.Context(), "manifest", []byte("text")))
	require.NoError(t, place.Put(t.Context(), "rows", source.Content([]byte("text"))))
	require.Equal(t, 1, refused)
	require.Equal(t, "*", taken[0].Get("If-None-Match"))
	require.NotEmpty(t, taken[1].Get("X-Amz-Checksum-Crc32"))
}

func TestAnUploadGivesUpOnlyWhatItsStoreLacks(t *testing.T) {
	const byMD5, byCRC, condition = "Content-Md5", "X-Amz-Checksum-Crc32", "If-None-Match"
	for _, c := range []struct {
		status        int
		code          string
		lacks, wanted []string
	}{
		{http.StatusBadRequest, "InvalidRequest", []string{byMD5}, []string{byCRC, condition}},
		{http.StatusBadRequest, "NotImplemented", []string{condition}, []string{byMD5}},
		{http.StatusNotImplemented, "NotImplemented", []string{byMD5, byCRC}, []string{condition}},
		{http.StatusBadRequest, "BadDigest", []string{byMD5}, nil}, // damage on the way, which must not be stored unchecked
	} {
		var taken []string
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			isAbsent := func(name string) bool { return r.Header.Get(name) == "" }
			if len(slices.DeleteFunc(slices.Clone(c.lacks), isAbsent)) > 0 {
				refuseWith(w, c.status, c.code)
				return
			}
			taken = slices.DeleteFunc([]string{byMD5, byCRC, condition}, isAbsent)
		}))
		t.Cleanup(server.Close)
		place, err := sourcesAt(t, server.URL).Place("s3://bucket/backups")
		require.NoError(t, err)
		err = place.Create(t.Context(), "manifest", []byte("text"))
		require.Equal(t, c.wanted, taken, c)
		require.Equal(t, c.wanted == nil, err != nil, err)
	}
}
