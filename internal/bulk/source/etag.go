package source

import (
	"bytes"
	"crypto/md5" //nolint:gosec // the store chose it, to notice accidents
	"encoding/hex"
	"net/http"
	"regexp"
	"strings"
)

// S3's ETag is the MD5 sum of an object, or of its parts' sums, unless a KMS key encrypts it. Most other stores follow
// that, but an ETag may be any text. So a match always proves the bytes sound, and a mismatch needs a second witness.

var md5ETag = regexp.MustCompile(`^"?([[:xdigit:]]{32})(-\d+)?"?$`)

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
			d.store.summingETags.LoadOrStore(d.etagKind(), nil)
		}
		return nil
	}
	if _, isSum := d.store.summingETags.Load(d.etagKind()); d.whole.isETag && !isSum && !d.isRepeated {
		again := d.store.open(d.ctx, d.object, Span{End: d.object.Size})
		defer again.Close()
		again.isRepeated, again.partEnds = true, d.partEnds
		if err := discard(d.ctx, again, d.object.Size); err != nil {
			return err
		}
		d.isRepeated = !again.whole.isDone() || bytes.Equal(again.whole.sum(), d.whole.sum())
	}
	if d.isRepeated {
		return nil
	}
	return damaged(d.object.URL, d.whole.name)
}
