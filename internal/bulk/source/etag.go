package source

import (
	"crypto/md5" //nolint:gosec // the store chose it, to notice accidents
	"encoding/base64"
	"encoding/hex"
	"net/http"
	"regexp"
	"strings"

	"bulkhead/internal/base/fault"
)

// S3's ETag is the MD5 sum of an object, or of its parts' sums, unless a KMS key encrypts it. Most other stores follow
// that. A mismatch cannot tell damage from a store whose ETags only look so, and so the user must name such a bucket.

// md5ETag leaves out capitals, which Alibaba's OSS gives to sums and to other ETags alike.
var md5ETag = regexp.MustCompile(`^"?([\da-f]{32})(-\d+)?"?$`)

// checksumIn returns the best that a reply offers.
func (d *download) checksumIn(header http.Header) checksum {
	if sum := checksumInHeaders(header); sum.value != nil || !d.hasSummingETag() {
		return sum
	}
	if cipher := header.Get("X-Amz-Server-Side-Encryption"); cipher != "" && cipher != "AES256" {
		return checksum{}
	}
	sum := checksum{algorithm: algorithm{name: "MD5", new: md5.New}, presumedIn: "ETag"}
	match := md5ETag.FindStringSubmatch(header.Get("ETag"))
	if match == nil {
		sum.presumedIn = "Content-MD5"
		sum.value, _ = base64.StdEncoding.DecodeString(header.Get(sum.presumedIn)) // the length tells
		if len(sum.value) != md5.Size {
			return checksum{}
		}
		return sum
	}
	if match[2] != "" {
		sum.name = composite + sum.name
	}
	sum.value, _ = hex.DecodeString(match[1]) // it has matched
	return sum
}

func (d *download) hasSummingETag() bool {
	// Amazon's other kinds of bucket have endings such as --x-s3.
	isOrdinary := !strings.Contains(d.bucket, "--") || !strings.HasSuffix(d.bucket, "-s3")
	return isOrdinary && !d.ignoresETag && !d.store.hasOpaqueETags(d.bucket)
}

// wrongETag ends the import at once, since another node would only download the file to find the same.
func (d *download) wrongETag() error {
	return fault.New(fault.BadInput, "%s: %s", d.object.URL, etagMismatch(d.object, d.whole.presumedIn))
}

func etagMismatch(o Object, header string) string {
	bucket, _ := splitURL(o.URL)
	return "its bytes do not match the MD5 checksum in its " + header + ", so they were damaged in the store or on the way. " +
		"If this store's ETags are no MD5 sums, name the bucket in SET GLOBAL opaque_etag_buckets = '" + bucket + "'"
}
