package source

import (
	"bytes"
	"crypto/md5" //nolint:gosec // the store chose it, to notice accidents
	"encoding/hex"
	"net/http"
	"regexp"
	"strings"

	"bulkhead/internal/base/fault"
)

// S3's ETag is the MD5 sum of an object, or of its parts' sums, unless a KMS key encrypts it. Most other stores follow
// that, but an ETag may be any text. So a match always proves the bytes sound, and a mismatch needs a second witness.

// md5ETag leaves out capitals, which Alibaba's OSS gives to sums and to other ETags alike.
var md5ETag = regexp.MustCompile(`^"?([\da-f]{32})(-\d+)?"?$`)

// checksumInETag is for a reply that has no other.
func checksumInETag(header http.Header) checksum {
	match := md5ETag.FindStringSubmatch(header.Get("ETag"))
	if cipher := header.Get("X-Amz-Server-Side-Encryption"); match == nil || cipher != "" && cipher != "AES256" {
		return checksum{}
	}
	sum := checksum{algorithm: algorithm{name: "MD5", new: md5.New}, isETag: true}
	if match[2] != "" {
		sum.name = composite + sum.name
	}
	sum.value, _ = hex.DecodeString(match[1]) // it has matched
	return sum
}

// etagKind is a bucket's ETags of one form.
type etagKind struct{ bucket, algorithm string }

func (d *download) etagKind() etagKind { return etagKind{d.bucket, d.whole.name} }

// promisesMD5 is true of Amazon's ordinary buckets. Its other kinds have endings such as --x-s3.
func promisesMD5(bucket string, reply http.Header) bool {
	return reply.Get("Server") == "AmazonS3" && (!strings.Contains(bucket, "--") || !strings.HasSuffix(bucket, "-s3"))
}

// checkWhole fails once a whole object has passed that differs from its checksum.
func (d *download) checkWhole() error {
	if !d.whole.isDone() {
		return nil
	}
	if bytes.Equal(d.whole.sum(), d.whole.value) {
		if d.whole.isETag {
			d.store.summingETags.Store(d.etagKind(), true)
		}
		return nil
	}
	if !d.whole.isETag {
		return damaged(d.object.URL, d.whole.name)
	} else if d.mayMismatch {
		return nil
	}
	again := d.store.open(d.ctx, d.object, Span{End: d.object.Size})
	defer again.Close()
	again.mayMismatch, again.partEnds = true, d.partEnds
	if err := discard(d.ctx, again, d.object.Size); err != nil {
		return err
	} else if again.whole.isDone() && !bytes.Equal(again.whole.sum(), d.whole.sum()) {
		return damaged(d.object.URL, d.whole.name)
	}
	if _, isSum := d.store.summingETags.Load(d.etagKind()); isSum { // no other node may be asked, since it might not know that
		return fault.New(fault.BadInput, "%s: %s", d.object.URL, mismatch(d.whole.name))
	}
	d.mayMismatch = true
	return nil
}
