package source

import (
	"bytes"
	"context"
	"errors"
	"net/url"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"bulkhead/internal/base/fault"
)

// file is an entry of a listing.
type file struct {
	key, version string
	size         int64
	// checksum and modified are as in Object.
	checksum string
	modified int64
	// settles, if set, is when a rewrite begins to change its version.
	settles time.Time
}

func (f file) object(bucket string) Object {
	return Object{URL: s3Scheme + bucket + "/" + f.key, Size: f.size, Version: f.version, Checksum: f.checksum, Modified: f.modified}
}

// pageQuery asks for one page of a listing.
type pageQuery struct {
	prefix, delimiter, after, token string
	size                            int32
}

type page struct {
	files     []file
	folders   []string
	truncated bool
	token     string // of the next page, if there is one
	// keys are those of the files. Only lister.readPage sets them.
	keys []string
}

var errNoPage = errors.New("the object store's reply is no page of a listing")

// vetPage rejects what is not a whole listing. The SDK would take any other document for an empty last page.
func vetPage(body []byte) error {
	body = bytes.TrimSpace(body)
	lastTag := body[max(bytes.LastIndex(body, []byte("</")), 0):]
	if !bytes.Contains(lastTag, []byte("ListBucket")) && !bytes.Contains(lastTag, []byte("ListObjects")) {
		return errNoPage
	}
	return nil
}

// listPage is requestPage with retries. Its errors name the address.
func (c *caller) listPage(ctx context.Context, address string, query pageQuery) (p page, err error) {
	err = retry(ctx, address, func() error {
		p, err = c.requestPage(ctx, query)
		return err
	})
	if err == nil && p.truncated && (p.token == query.token || p.token == "") {
		return page{}, fault.New(fault.BadInput, "cannot list %s: the object store gives the same page again and again", address)
	}
	return p, err
}

// requestPage makes one try at a page.
func (c *caller) requestPage(ctx context.Context, q pageQuery) (page, error) {
	optional := func(text string) *string {
		if text == "" {
			return nil
		}
		return &text
	}
	// Dozens of pages arrive together. Side by side, all would be decoded late, and the tasks of the first would wait for the core.
	hasTurn := false
	vetInTurn := func(body []byte) error {
		if !hasTurn {
			c.store.decoding <- struct{}{}
			hasTurn = true
		}
		return vetPage(body)
	}
	defer func() {
		if hasTurn {
			<-c.store.decoding
		}
	}()
	var reply *s3.ListObjectsV2Output
	err := c.call(ctx, func(client *s3.Client, options func(*s3.Options)) (err error) {
		reply, err = client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{
			Bucket: &c.bucket, Prefix: optional(q.prefix), Delimiter: optional(q.delimiter), MaxKeys: &q.size,
			StartAfter: optional(q.after), ContinuationToken: optional(q.token), EncodingType: types.EncodingTypeUrl,
		}, options, withSender(func(s *sender) { s.vet = vetInTurn }))
		return err
	})
	if err != nil {
		return page{}, err
	}
	return pageOf(reply)
}

func withSender(change func(*sender)) func(*s3.Options) {
	return func(o *s3.Options) {
		s := o.HTTPClient.(sender)
		change(&s)
		o.HTTPClient = s
	}
}

func pageOf(reply *s3.ListObjectsV2Output) (p page, err error) {
	if reply.IsTruncated == nil && aws.ToString(reply.NextContinuationToken) != "" {
		return page{}, errNoPage
	}
	if aws.ToBool(reply.IsTruncated) {
		p.truncated, p.token = true, aws.ToString(reply.NextContinuationToken)
	}
	name := func(sent *string) string {
		if reply.EncodingType != types.EncodingTypeUrl {
			return aws.ToString(sent)
		}
		text, bad := url.QueryUnescape(aws.ToString(sent))
		err = errors.Join(err, bad)
		return text
	}
	date, dated := awsmiddleware.GetServerTime(reply.ResultMetadata)
	if !dated {
		date = time.Now()
	}
	for _, o := range reply.Contents {
		f := file{key: name(o.Key), version: objectVersion(o.ETag, o.LastModified), size: aws.ToInt64(o.Size)}
		if o.LastModified != nil {
			f.modified = o.LastModified.UnixNano()
		}
		f.checksum = listedChecksum(o)
		const dateLag = 2 // seconds: servers keep the header's text for a while
		if ahead := aws.ToTime(o.LastModified).Unix() - date.Unix(); !isETag(f.version) && 0 <= ahead && ahead <= dateLag {
			f.settles = time.Now().Add(time.Second)
		}
		p.files = append(p.files, f)
	}
	for _, folder := range reply.CommonPrefixes {
		p.folders = append(p.folders, name(folder.Prefix))
	}
	return p, err
}

// listedChecksum names the cheapest of an object's algorithms that is known here, if there is one.
func listedChecksum(o types.Object) string {
	for _, a := range algorithms {
		if !slices.Contains(o.ChecksumAlgorithm, types.ChecksumAlgorithm(a.name)) {
			continue
		} else if o.ChecksumType == types.ChecksumTypeComposite {
			return composite + a.name
		}
		return a.name
	}
	return ""
}
