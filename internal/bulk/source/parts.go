package source

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/yield"
)

// A composite checksum is the sum of the sums of an upload's parts, and it takes a request to learn each part's size. A
// reader of a whole object asks for all. Readers of spans take them to be as long as the first, as most SDKs make them.

// composite comes before the name of such an algorithm.
const composite = "composite "

func (a algorithm) isComposite() bool { return strings.HasPrefix(a.name, composite) }

// assumedParts has the ends of such even parts. It is nil until the store has been asked, and empty if that does not
// say. The readers of one object may share it.
type assumedParts struct{ atomic.Pointer[[]int64] }

func (p *assumedParts) areUnknown() bool { return p.Load() != nil && len(*p.Load()) == 0 }

// mostParts is S3's limit.
const mostParts = 10_000

// cutAt comes before a summing gets bytes. It ends one that cannot be checked.
func (s *summing) cutAt(partEnds []int64) {
	if s.partEnds = partEnds; s.isComposite() && len(partEnds) == 0 {
		s.hash = nil
	}
}

// partAt returns the number, from 0, of the part that has a byte.
func (s *summing) partAt(offset int64) int {
	part, _ := slices.BinarySearch(s.partEnds, offset+1)
	return part
}

// learnParts asks for what the download's sums need. Only the first reply can say that, since not every listing does.
func (d *download) learnParts() error {
	if d.whole.isComposite() && d.partEnds == nil {
		if _, err := d.askPartEnds(d.ctx); err != nil {
			return err
		}
	}
	if d.part.hash != nil && d.part.isComposite() {
		ends, err := d.assumeParts(d.ctx)
		if err != nil {
			return err
		}
		d.part.cutAt(ends)
	}
	return nil
}

func (d *download) assumeParts(ctx context.Context) ([]int64, error) {
	if d.parts.Load() == nil {
		size, count, err := d.askPart(ctx, 1)
		if err != nil {
			return nil, err
		}
		var ends []int64
		for end := int64(0); size > 0 && count > 0 && end < d.object.Size; ends = append(ends, end) {
			end = min(end+max(size, d.object.Size/mostParts), d.object.Size)
		}
		d.parts.CompareAndSwap(nil, &ends)
	}
	if d.parts.areUnknown() {
		d.noteUnchecked()
	}
	return *d.parts.Load(), nil
}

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
	err = d.askOptional(ctx, "part", ask)
	return size, count, err
}

// question is a kind of request to a bucket.
type question struct{ bucket, about string }

// isLacking reports whether a question has just outlasted all its tries, so that each object need not wait as long again.
func (s *objectStore) isLacking(q question) bool {
	at, _ := s.lacks.Load(q)
	givenUp, found := at.(time.Time)
	return found && time.Since(givenUp) < time.Minute
}

// askOptional sends a request that the download can do without. Stores refuse what they lack with any status, also with
// those that otherwise pass. So such a refusal counts only while the store serves the object, and only after some tries.
// Otherwise the store is failing, and the request is tried again as any read is.
func (d *download) askOptional(ctx context.Context, about string, ask func(*s3.Client, func(*s3.Options)) error) error {
	return d.tryOptional(ctx, about, func() error {
		return d.store.reads.do(ctx, d.object.URL, func() error { return d.call(ctx, ask) })
	})
}

// aboutWhole is the question whether the store serves a download with no range. To hang up on that is a server error.
const aboutWhole = "whole"

func (d *download) tryOptional(ctx context.Context, about string, attempt func() error) error {
	const tries, triesOfServerError = 3, 8 // the pauses of the latter take about three seconds
	refusals, q := 0, question{d.bucket, about}
	return retry(ctx, d.object.URL, func() error {
		err := attempt()
		refused := refusalIn(err)
		if about == aboutWhole && err != nil && refused.status == 0 && transient(err) {
			refused.status = http.StatusInternalServerError
		}
		if err == nil {
			d.store.lacks.Delete(q)
			return nil
		} else if errors.Is(err, errNotPublic) { // the downloads will show whether it is so
			return nil
		} else if refused.status == 0 || refused.slowDown() {
			return err
		} else if !refused.transient() {
			return nil
		} else if err := d.probe(ctx, 1); err != nil {
			refusals = 0
			return err
		}
		if refusals++; refusals < tries {
			return err
		} else if refused.status < http.StatusInternalServerError || d.store.isLacking(q) {
			return nil
		} else if refusals < triesOfServerError {
			return err
		}
		d.store.lacks.Store(q, time.Now())
		return nil
	})
}

// probe asks once for the object's first bytes, and reads none.
func (d *download) probe(ctx context.Context, bytes int64) error {
	first := d.store.open(ctx, d.object, Span{End: bytes})
	defer first.Close()
	first.mu.Lock()
	defer first.mu.Unlock()
	return first.request()
}

// askPartEnds returns where each part ends, or nothing if the store's answers do not add up to the object.
func (d *download) askPartEnds(ctx context.Context) ([]int64, error) {
	if d.partEnds != nil {
		return d.partEnds, nil
	}
	sizes, err := d.askPartSizes(ctx)
	if err != nil {
		return nil, err
	}
	var end int64
	for _, size := range sizes {
		end += size
		d.partEnds = append(d.partEnds, end)
	}
	if len(sizes) == 0 || slices.Min(sizes) <= 0 || end != d.object.Size {
		d.partEnds = []int64{}
		d.noteUnchecked()
	}
	return d.partEnds, nil
}

func (d *download) askPartSizes(ctx context.Context) ([]int64, error) {
	const atOnce = 16
	first, count, err := d.askPart(ctx, 1)
	if err != nil || count < 1 || count > mostParts {
		return nil, err
	} else if count > 1 && first == d.object.Size { // SeaweedFS gives the object's size for every part
		return d.listPartSizes(ctx, count)
	}
	sizes := make([]int64, count)
	sizes[0] = first
	group, asking := goroutines.NewGroup(ctx)
	group.SetLimit(atOnce)
	var paused error
	for i := 1; i < len(sizes) && paused == nil; i++ {
		group.Go(func() (err error) {
			sizes[i], _, err = d.askPart(asking, int32(i+1))
			return err
		})
		paused = yield.Pause(ctx) // which shows that the task makes progress
	}
	return sizes, cmp.Or(group.Wait(), paused)
}

// listPartSizes is not the first choice, since Amazon lists the parts of only some objects, and under a permission of its own.
func (d *download) listPartSizes(ctx context.Context, count int64) (sizes []int64, _ error) {
	_, key := splitURL(d.object.URL)
	query := &s3.GetObjectAttributesInput{Bucket: &d.bucket, Key: &key, ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesObjectParts}}
	for int64(len(sizes)) < count {
		var listed types.GetObjectAttributesParts
		err := d.askOptional(ctx, "attributes", func(client *s3.Client, options func(*s3.Options)) error {
			reply, err := client.GetObjectAttributes(ctx, query, options)
			if err == nil && reply.ObjectParts != nil {
				listed = *reply.ObjectParts
			}
			return err
		})
		if err != nil || len(listed.Parts) == 0 {
			return nil, err
		}
		for _, part := range listed.Parts {
			sizes = append(sizes, aws.ToInt64(part.Size))
		}
		query.PartNumberMarker = listed.NextPartNumberMarker
	}
	return sizes, nil
}

// partsShare is summing.share for a composite CRC, which is as linear in each part's CRC as that is in the part's spans.
func (s *summing) partsShare() (share uint64) {
	width := s.hash.Size()
	for i, sum := range s.partSums() {
		part := s.partAt(s.start) + i
		end := s.partEnds[part]
		inPart := binary.BigEndian.AppendUint64(nil, s.shift(number(sum), end-min(end, s.left.Start)))[8-width:]
		share ^= s.shift(number(s.sumOf(inPart))^s.ofZeros(1), int64(width*(len(s.partEnds)-1-part)))
	}
	return share
}

// partSums has a sum for each part of which some bytes have passed.
func (s *summing) partSums() [][]byte {
	if s.left.Start > s.start && !slices.Contains(s.partEnds, s.left.Start) {
		return append(slices.Clip(s.ended), s.hash.Sum(nil))
	}
	return s.ended
}

// ofZeros is what a composite CRC would be if those of so many parts were 0. The shares leave that out.
func (a algorithm) ofZeros(parts int) uint64 {
	return number(a.sumOf(make([]byte, parts*a.new().Size())))
}

func (a algorithm) sumOf(text []byte) []byte {
	h := a.new()
	h.Write(text)
	return h.Sum(nil)
}
