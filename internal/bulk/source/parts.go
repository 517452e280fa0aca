package source

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/yield"
)

// A composite checksum is the sum of the sums of an upload's parts. Readers take all parts but the last to be as long
// as the first, as the SDKs make them. That is confirmed part by part before an object is called damaged.

// composite comes before the name of such an algorithm.
const composite = "composite "

func (a algorithm) isComposite() bool { return strings.HasPrefix(a.name, composite) }

// partSize is 0 until it has been asked for, and unknownParts if the store does not say. The readers of one object may share it.
type partSize struct{ atomic.Int64 }

const unknownParts = -1

// mostParts is S3's limit.
const mostParts = 10_000

// cutAt comes before a summing gets bytes. It ends one that cannot be checked.
func (s *summing) cutAt(partSize int64) {
	if s.isComposite() && partSize > 0 {
		s.partSize = partSize
	} else if s.isComposite() {
		s.hash = nil
	}
}

func (d *download) firstPartSize(ctx context.Context) (int64, error) {
	if known := d.parts.Load(); known != 0 {
		return known, nil
	}
	size, count, err := d.askPart(ctx, 1)
	if err != nil {
		return 0, err
	} else if size <= 0 || count > mostParts || count != partsIn(d.object.Size, size) {
		size = unknownParts
	}
	d.parts.CompareAndSwap(0, size)
	return d.parts.Load(), nil
}

func partsIn(bytes, partSize int64) int64 { return (bytes + partSize - 1) / partSize }

// askPart returns zeros if the store refuses. A changed object is left to its readers.
func (d *download) askPart(ctx context.Context, number int32) (size, count int64, err error) {
	_, key := splitURL(d.object.URL)
	ask := func(client *s3.Client, options func(*s3.Options)) error {
		reply, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &d.bucket, Key: &key, PartNumber: &number}, options, withHeader(ifMatch(d.object)))
		if err == nil {
			size, count = aws.ToInt64(reply.ContentLength), int64(aws.ToInt32(reply.PartsCount))
		}
		return err
	}
	err = retry(ctx, d.object.URL, func() error {
		err := d.store.reads.do(ctx, d.object.URL, func() error { return d.call(ctx, ask) })
		if err != nil && (transient(err) || fault.Is(err, fault.SourceDown) || ctx.Err() != nil) {
			return err
		}
		return nil
	})
	return size, count, err
}

// hasEvenParts reports whether all parts but the last have the given size.
func (d *download) hasEvenParts(ctx context.Context, size int64) (bool, error) {
	const atOnce = 16
	var differs atomic.Bool
	group, asking := goroutines.NewGroup(ctx)
	group.SetLimit(atOnce)
	var paused error
	for number := int64(2); number < partsIn(d.object.Size, size) && !differs.Load() && paused == nil; number++ {
		group.Go(func() error {
			own, _, err := d.askPart(asking, int32(number))
			differs.CompareAndSwap(false, own != size)
			return err
		})
		paused = yield.Pause(ctx) // which shows that the task makes progress
	}
	if err := group.Wait(); err != nil {
		return false, err
	}
	return !differs.Load(), paused
}

// partsShare is summing.share for a composite CRC, which is as linear in each part's CRC as that is in the part's spans.
func (s *summing) partsShare(objectSize int64) (share uint64) {
	width, count := int64(s.hash.Size()), partsIn(objectSize, s.partSize)
	for i, sum := range s.partSums() {
		part := s.start/s.partSize + int64(i)
		end := min((part+1)*s.partSize, objectSize)
		inPart := binary.BigEndian.AppendUint64(nil, s.shift(number(sum), end-min(end, s.left.Start)))[8-width:]
		share ^= s.shift(number(s.sumOf(inPart))^s.ofZeros(1), width*(count-1-part))
	}
	return share
}

// partSums has a sum for each part of which some bytes have passed.
func (s *summing) partSums() [][]byte {
	if s.left.Start > s.start && s.left.Start%s.partSize != 0 {
		return append(slices.Clip(s.ended), s.hash.Sum(nil))
	}
	return s.ended
}

// ofZeros is what a composite CRC would be if those of so many parts were 0. The shares leave that out.
func (a algorithm) ofZeros(parts int64) uint64 {
	return number(a.sumOf(make([]byte, parts*int64(a.new().Size()))))
}

func (a algorithm) sumOf(text []byte) []byte {
	h := a.new()
	h.Write(text)
	return h.Sum(nil)
}
