package source

import (
	"bytes"
	"cmp"
	"crypto/md5" //nolint:gosec // the store chose it, to notice accidents
	"encoding/hex"
	"net/http"
	"regexp"
	"slices"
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
	again, err := d.sumAll(d.object)
	if err != nil {
		return err
	} else if again.isDone() && !bytes.Equal(again.sum(), d.whole.sum()) {
		return damaged(d.object.URL, d.whole.name)
	}
	if isSum, err := d.etagsAreSums(); err != nil {
		return err
	} else if isSum { // no other node may be asked, since it might find no witness
		return fault.New(fault.BadInput, "%s: %s", d.object.URL, mismatch(d.whole.name))
	}
	d.mayMismatch = true
	return nil
}

// sumAll downloads an object, whatever its ETag.
func (d *download) sumAll(o Object) (*summing, error) {
	other := d.store.open(d.ctx, o, Span{End: o.Size})
	defer other.Close()
	other.mayMismatch = true
	return &other.whole, discard(d.ctx, other, o.Size)
}

// etagsAreSums asks a few of the object's neighbours, unless the node knows. So every node comes to the same verdict.
func (d *download) etagsAreSums() (bool, error) {
	const witnesses = 3
	kind := d.etagKind()
	if isSum, isKnown := d.store.summingETags.Load(kind); isKnown {
		return isSum.(bool), nil
	}
	others, err := d.neighbours()
	for i := 0; i < min(len(others), witnesses) && err == nil; i++ {
		var summed *summing
		if summed, err = d.sumAll(others[i]); fault.Is(err, fault.BadInput, fault.Denied) || err == nil && !summed.isDone() { // it is no witness
			others, i, err = slices.Delete(others, i, i+1), i-1, nil
		} else if isSum, _ := d.store.summingETags.Load(kind); isSum == true {
			return true, nil
		}
	}
	if err == nil && len(others) >= witnesses {
		d.store.summingETags.LoadOrStore(kind, false)
	}
	return false, err
}

// neighbours returns the smallest objects with ETags of the same form, in the nearest folder that shows any.
func (d *download) neighbours() (others []Object, _ error) {
	const most = 8
	_, key := splitURL(d.object.URL)
	for folder := range foldersOf("/" + key) {
		listed, err := d.listPage(d.ctx, d.object.URL, pageQuery{prefix: folder[1:], size: pageSize})
		if fault.Is(err, fault.BadInput, fault.Denied) { // the policy ends here
			break
		} else if err != nil {
			return nil, err
		}
		for _, f := range listed.files {
			o := f.object(d.bucket)
			if f.key != key && o.Size > 0 && o.Checksum == "" && md5ETag.MatchString(o.Version) && o.mayBeComposite() == d.whole.isComposite() {
				others = append(others, o)
			}
		}
		if others != nil {
			break
		}
	}
	slices.SortStableFunc(others, func(a, b Object) int { return cmp.Compare(a.Size, b.Size) })
	return others[:min(len(others), most)], nil
}
