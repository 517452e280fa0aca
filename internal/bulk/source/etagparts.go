package source

import (
	"context"
	"crypto/md5" //nolint:gosec // the store chose it, to notice accidents
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"
)

// The ETag of an upload in parts is the MD5 sum of the parts' sums. So tasks can share such an object, each with whole parts.
// Their size is guessed, to cut the object with no request. The first task asks the store, and if the guess was wrong, see withWhole.

const (
	mebibyte = 1 << 20
	// smallestPart is S3's limit.
	smallestPart = 5 * mebibyte
)

// PartSize returns that of the parts by which tasks can check an object's ETag, or 0. Uploaders use whole mebibytes.
// If several sizes fit, it picks the roundest, but only for an object that is too large for one task.
func (o Object) PartSize() int64 {
	if !strings.Contains(o.Version, "-") || !o.Remote() || crcNamed(o.Checksum).new != nil {
		return 0
	}
	match := md5ETag.FindStringSubmatch(o.Version)
	if match == nil {
		return 0
	}
	count, _ := strconv.ParseInt(strings.TrimPrefix(match[2], "-"), 10, 64) // 0 does not fit
	if count < 2 || count > mostParts {
		return 0
	}
	least, most := (max((o.Size+count-1)/count, smallestPart)+mebibyte-1)/mebibyte, (o.Size-1)/(count-1)/mebibyte
	if least > most || least < most && o.Size <= largestReadWhole {
		return 0
	}
	for _, unit := range []int64{1 << (bits.Len64(uint64(most)) - 1), 100, 50, 10, 5} {
		if size := most / unit * unit; size >= least {
			return size * mebibyte
		}
	}
	return least * mebibyte
}

func (o Object) guessedPartEnds() (ends []int64) {
	for size, end := o.PartSize(), int64(0); size > 0 && end < o.Size; ends = append(ends, end) {
		end = min(end+size, o.Size)
	}
	return ends
}

// sumETagParts prepares to sum the parts of a span that begins with one.
func (d *download) sumETagParts(span Span) {
	if size := d.object.PartSize(); size > 0 && span.Start%size == 0 && d.hasSummingETag() {
		d.etagParts = summing{
			checksum: checksum{algorithm: crcNamed(composite + "MD5")}, hash: md5.New(), //nolint:gosec // as above
			start: span.Start, left: span, partEnds: d.object.guessedPartEnds(),
		}
	}
}

// areETagPartsGuessed reports whether the parts' sums will add up to the store's best checksum.
func (d *download) areETagPartsGuessed(ctx context.Context) (bool, error) {
	if d.etagParts.hash == nil {
		return false, nil
	}
	if stored, _, err := d.storedChecksum(ctx); err != nil || stored.presumedIn != "ETag" {
		return false, err
	}
	ends, err := d.askPartEnds(ctx)
	return slices.Equal(ends, d.etagParts.partEnds), err
}

// missesETag reports whether the sums of all parts, in order, make another ETag.
func (s Share) missesETag(o Object) bool {
	sum := md5.Sum([]byte(s.PartSums)) //nolint:gosec // as above
	return strings.Trim(o.Version, `"`) != fmt.Sprintf("%x-%d", sum, len(s.PartSums)/md5.Size)
}
