package source

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"  //nolint:gosec // the uploader chose it, to notice accidents
	"crypto/sha1" //nolint:gosec // the uploader chose it, to notice accidents
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"
	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/content"
)

// algorithm is a kind of checksum that stores keep.
type algorithm struct {
	name string
	new  func() hash.Hash
	// polynomial is that of a CRC, with its bits reversed, or else 0.
	polynomial uint64
}

// algorithms has the cheapest first.
var algorithms = []algorithm{
	{"CRC32C", func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, crc32.Castagnoli},
	{"CRC32", func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
	{"CRC64NVME", func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME},
	{"XXHASH3", func() hash.Hash { return xxh3.New() }, 0},
	{"XXHASH128", func() hash.Hash { return xxh3.New128() }, 0},
	{"XXHASH64", func() hash.Hash { return xxhash.New() }, 0},
	{"SHA256", sha256.New, 0},
	{"SHA1", sha1.New, 0},
	{"SHA512", sha512.New, 0},
	{"MD5", md5.New, 0},
}

// checksum is what a store says of a whole object's bytes. The zero value says nothing.
type checksum struct {
	algorithm
	value []byte
	// presumedIn names the header of a value that may only look like a sum.
	presumedIn string
}

func askForChecksum(header http.Header) { header.Set("X-Amz-Checksum-Mode", "ENABLED") }

func checksumInHeaders(header http.Header) checksum {
	for _, a := range algorithms {
		text := header.Get("X-Amz-Checksum-" + a.name)
		if text == "" && a.name == "CRC32C" {
			_, text, _ = strings.Cut(strings.Join(header.Values("X-Goog-Hash"), ","), "crc32c=")
			text, _, _ = strings.Cut(text, ",")
		}
		text, _, hasParts := strings.Cut(text, "-")
		if hasParts || header.Get("X-Amz-Checksum-Type") == "COMPOSITE" {
			a.name = composite + a.name
		}
		if value, err := base64.StdEncoding.DecodeString(text); err == nil && len(value) > 0 {
			return checksum{algorithm: a, value: value}
		}
	}
	return checksum{}
}

func (o Object) checksumName() string { return cmp.Or(o.Checksum, "MD5") }

// largestReadWhole bounds an object that one task reads because its ETag may be its only checksum. That takes a core a few
// seconds. A larger one is shared, and downloaded once more unless it has a PartSize.
const largestReadWhole = 256 << 20

// IsCheckedWhole reports whether the object's checksum has no shares, so that one reader must see all of its bytes.
func (o Object) IsCheckedWhole() bool {
	if a := crcNamed(o.Checksum); a.new != nil {
		return a.polynomial == 0
	}
	return o.Remote() && o.Size <= largestReadWhole && md5ETag.MatchString(o.Version)
}

// checkWhole fails once a whole object has passed that differs from its checksum.
func (d *download) checkWhole() error {
	if !d.whole.isDone() {
		return nil
	} else if copied, ok := d.whole.hash.(*copying); ok {
		d.whole.hash = nil
		return d.postponed.add(d, copied.text)
	} else if bytes.Equal(d.whole.sum(), d.whole.value) {
		return nil
	}
	return d.wrongSum()
}

func (d *download) wrongSum() error {
	if d.whole.presumedIn != "" {
		return d.wrongETag()
	}
	return damaged(d.object.URL, d.whole.name)
}

const wereDamaged = " checksum, so they were damaged in the store or on the way"

func mismatch(algorithm string) string {
	return "its bytes do not match the store's " + algorithm + wereDamaged
}

// damaged is of a kind that moves a task, since another node may get the bytes whole.
func damaged(url, algorithm string) error {
	return fault.New(fault.SourceDown, "%s: %s", url, mismatch(algorithm))
}

// Damaged is the error for an object of which two downloads differ.
func Damaged(o Object) error { return damaged(o.URL, o.checksumName()) }

// summing hashes the bytes of one span of a download as they pass.
type summing struct {
	checksum
	hash hash.Hash
	// start is that of the span, and left what has not passed yet.
	start int64
	left  Span
	// Under a composite algorithm, hash begins anew at each of partEnds, and ended has its sums so far.
	partEnds []int64
	ended    [][]byte
}

func (s *summing) add(offset int64, p []byte) {
	for s.hash != nil {
		from, to := s.left.Start-offset, min(s.left.End-offset, int64(len(p)))
		if from < 0 || from >= to {
			return
		}
		partEnd := int64(math.MaxInt64)
		if s.isComposite() {
			partEnd = s.partEnds[s.partAt(s.left.Start)]
		}
		to = min(to, partEnd-offset)
		s.hash.Write(p[from:to])
		if s.left.Start += to - from; s.left.Start == partEnd {
			s.ended = append(s.ended, s.hash.Sum(nil))
			s.hash.Reset()
		}
	}
}

// isDone reports whether all of the span has been summed.
func (s *summing) isDone() bool { return s.hash != nil && s.left.Start == s.left.End }

func (s *summing) sum() []byte {
	if s.isComposite() {
		return s.sumOf(bytes.Join(s.partSums(), nil))
	}
	return s.hash.Sum(nil)
}

// share is that of the bytes which have passed.
func (s *summing) share(objectSize int64) Share {
	share := Share{Bytes: s.left.Start - s.start}
	if s.hash != nil && s.isComposite() {
		share.CRC = s.partsShare()
	} else if s.hash != nil {
		share.CRC = s.shift(number(s.hash.Sum(nil)), objectSize-s.left.Start)
	}
	return share
}

// Share is one span's part in checking an object that several tasks read. A CRC is linear, so the
// CRCs of the spans, each moved to its place, add up to the object's without any task reading it all.
type Share struct {
	Bytes int64
	// CRC includes the store's own value if the span is the first, so that the shares of a sound object cancel out.
	CRC uint64
	// PartSums has the MD5 sums of the span's parts, if the object has a PartSize. The first span says whether they decide.
	PartSums    cbor.ByteString `cbor:",omitempty" since:"7"`
	PartsDecide bool            `cbor:",omitempty" since:"7"`
}

// ShareOf prepares to sum a span of a reader from Open or Prefetch, which must not have been read yet. The function
// that it returns gives the span's share once it has been read, or an empty one if the store has no CRC of the object.
func ShareOf(reader io.Reader, span Span) func(context.Context) (Share, error) {
	d, ok := reader.(*download)
	if !ok || !d.object.NeedsShares(span) {
		return func(context.Context) (Share, error) { return Share{}, nil }
	}
	d.sumPart(d.object.sharedCRC(), span)
	d.sumETagParts(span)
	return func(ctx context.Context) (Share, error) { return d.share(ctx, span) }
}

func (d *download) sumPart(crc algorithm, span Span) *summing {
	d.part = summing{checksum: checksum{algorithm: crc}, hash: crc.new(), start: span.Start, left: span}
	return &d.part
}

// NeedsShares reports whether a reader of this span should sum it. A download checks a whole object by itself.
func (o Object) NeedsShares(span Span) bool {
	return span.End-span.Start < o.Size && o.sharedCRC().polynomial != 0
}

// sharedCRC is the algorithm of the object's shares. Any CRC will do if its listing names no known one: see withWhole.
func (o Object) sharedCRC() algorithm {
	if o.Remote() && crcNamed(o.Checksum).new == nil {
		return algorithms[0]
	}
	return crcNamed(o.Checksum)
}

func crcNamed(name string) algorithm {
	for _, a := range algorithms {
		if a.name == strings.TrimPrefix(name, composite) {
			a.name = name
			return a
		}
	}
	return algorithm{}
}

func (d *download) share(ctx context.Context, span Span) (Share, error) {
	part := d.part
	if part.left.Start != part.left.End {
		return Share{}, nil
	}
	share := part.share(d.object.Size)
	share.PartSums = cbor.ByteString(bytes.Join(d.etagParts.ended, nil))
	return d.withStored(ctx, span, share)
}

// withStored adds the store's own value to the share of the span that has the first byte.
func (d *download) withStored(ctx context.Context, span Span, share Share) (Share, error) {
	if span.Start > 0 || span.End == 0 {
		return share, nil
	}
	isListed := crcNamed(d.object.Checksum).new != nil
	if !isListed && d.hasSummingETag() && md5ETag.MatchString(d.object.Version) {
		var err error
		if share.PartsDecide, err = d.areETagPartsGuessed(ctx); share.PartsDecide || err != nil {
			return share, err
		}
		return d.withWhole(ctx, share)
	}
	stored, answered, err := d.storedChecksum(ctx)
	if err != nil || !isListed && stored.value == nil && answered {
		return Share{}, err
	} else if !isListed && !answered {
		return d.withWholeIfServed(ctx, share)
	} else if stored.name != d.object.sharedCRC().name {
		return d.withWhole(ctx, share)
	}
	if stored.isComposite() {
		assumed, err := d.assumeParts(ctx)
		if err != nil || len(assumed) == 0 {
			return Share{}, err
		} else if ends, err := d.askPartEnds(ctx); err != nil || len(ends) == 0 {
			return Share{}, err
		} else if !slices.Equal(ends, assumed) {
			return d.withWhole(ctx, share)
		}
		share.CRC ^= stored.ofZeros(len(assumed))
	}
	share.CRC ^= number(stored.value)
	return share, nil
}

// withWhole is withStored where the shares cannot add up to the store's value. A download of the whole object, which
// checks itself, shows what they must add up to.
func (d *download) withWhole(ctx context.Context, share Share) (Share, error) {
	size := d.object.Size
	whole := d.store.open(ctx, d.object, Span{End: size})
	defer whole.Close()
	whole.parts, whole.partEnds = d.parts, d.partEnds
	summed := whole.sumPart(d.object.sharedCRC(), Span{End: size})
	if err := discard(ctx, whole, 1); err != nil || whole.whole.hash == nil { // only the reply says whether there is a checksum
		return Share{}, err
	}
	if whole.whole.name == summed.name && !summed.isComposite() {
		share.CRC ^= number(whole.whole.value)
		return share, nil
	}
	if err := discard(ctx, whole, size-1); err != nil {
		return Share{}, err
	}
	share.CRC ^= summed.share(size).CRC
	return share, nil
}

// withWholeIfServed is for an object that nothing has shown to have a checksum. A store that serves only ranges cannot
// say whether it has one, so it counts as unchecked.
func (d *download) withWholeIfServed(ctx context.Context, share Share) (Share, error) {
	isServed := false
	err := d.tryOptional(ctx, aboutWhole, func() error {
		err := d.probe(ctx, d.object.Size)
		isServed = err == nil
		return err
	})
	if isServed {
		return d.withWhole(ctx, share)
	} else if err == nil {
		d.noteUnchecked()
	}
	return Share{}, err
}

// storedChecksum takes a request of its own, since the reply for a range has no checksum. It is empty if the store refuses.
func (d *download) storedChecksum(ctx context.Context) (stored checksum, answered bool, err error) {
	_, key := splitURL(d.object.URL)
	header := ifMatch(d.object)
	askForChecksum(header)
	err = d.askOptional(ctx, "checksum", func(client *s3.Client, options func(*s3.Options)) error {
		reply, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &d.bucket, Key: &key}, options, withHeader(header))
		if err == nil {
			stored, answered = d.checksumIn(rawReply(reply.ResultMetadata).Header), true //nolint:bodyclose // the SDK has closed it
		}
		return err
	})
	return stored, answered, err
}

// Add takes in the share of the span that follows those so far. Only PartSums depend on that order.
func (s *Share) Add(other Share) {
	s.Bytes, s.CRC = s.Bytes+other.Bytes, s.CRC^other.CRC
	s.PartSums, s.PartsDecide = s.PartSums+other.PartSums, s.PartsDecide || other.PartsDecide
}

// Mismatch is the cause to report if the shares that were added cover the object and differ from its checksum. Otherwise it is empty.
func (s Share) Mismatch(o Object) string {
	switch {
	case s.Bytes != o.Size:
	case s.PartsDecide && s.missesETag(o):
		return etagMismatch(o, "ETag")
	case !s.PartsDecide && s.CRC != 0:
		return mismatch(o.checksumName())
	}
	return ""
}

func number(bigEndian []byte) (n uint64) {
	for _, b := range bigEndian {
		n = n<<8 | uint64(b)
	}
	return n
}

func (a algorithm) shift(crc uint64, n int64) uint64 { return content.ShiftCRC(a.polynomial, crc, n) }
