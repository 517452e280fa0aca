package source

import (
	"cmp"
	"context"
	"crypto/md5" //nolint:gosec // it is the sum of an upload that most stores check
	"encoding/base64"
	"hash"
	"hash/crc32"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"bulkhead/internal/base/fault"
)

// remotePlace is a Place in an object store.
type remotePlace struct {
	caller
	prefix string
}

func (p *remotePlace) URL(name string) string { return s3Scheme + p.bucket + "/" + p.prefix + name }

// request is call, with retries.
func (p *remotePlace) request(ctx context.Context, name string, send func(*s3.Client, func(*s3.Options)) error) error {
	return retry(ctx, p.URL(name), func() error { return p.call(ctx, send) })
}

func (p *remotePlace) List(ctx context.Context, folder string) (names []string, err error) {
	err = p.visit(ctx, folder, func(name string, _ int64) { names = append(names, name) })
	return names, err
}

func (p *remotePlace) Sizes(ctx context.Context, folder string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, p.visit(ctx, folder, func(name string, size int64) {
		if !strings.HasSuffix(name, "/") {
			sizes[name] = size
		}
	})
}

// visit calls found for each name that List returns.
func (p *remotePlace) visit(ctx context.Context, folder string, found func(name string, size int64)) error {
	query := pageQuery{prefix: p.prefix + folder, delimiter: "/", size: pageSize}
	for {
		listed, err := p.listPage(ctx, p.URL(folder), query)
		if err != nil {
			return err
		}
		for _, key := range listed.folders {
			found(strings.TrimPrefix(key, query.prefix), 0)
		}
		for _, file := range listed.files {
			if file.key != query.prefix { // consoles make such an object for an empty folder
				found(strings.TrimPrefix(file.key, query.prefix), file.object(p.bucket).Size)
			}
		}
		if !listed.truncated {
			return nil
		}
		query.token = listed.token
	}
}

func (p *remotePlace) Open(ctx context.Context, name string) (io.ReadCloser, int64, error) {
	o := Object{URL: p.URL(name)}
	err := p.request(ctx, name, func(client *s3.Client, options func(*s3.Options)) error {
		reply, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &p.bucket, Key: new(p.prefix + name)}, options)
		if err == nil {
			o.Size, o.Version = aws.ToInt64(reply.ContentLength), objectVersion(reply.ETag, reply.LastModified)
		} else if refusalIn(err).status == http.StatusNotFound {
			return fault.New(fault.NotFound, "%s is missing", o.URL)
		}
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	d := p.store.open(ctx, o, Span{End: o.Size})
	d.ignoresETag = true
	return d, o.Size, nil
}

func (p *remotePlace) Put(ctx context.Context, name string, content *io.SectionReader) error {
	return p.put(ctx, name, content, nil)
}

func (p *remotePlace) Create(ctx context.Context, name string, content []byte) error {
	return p.put(ctx, name, Content(content), new("*"))
}

// put gives up the MD5 sum, as on Amazon's directory buckets, and then the CRC, before it gives up the condition.
// A store says only that it lacks something, so each way is tried in turn.
func (p *remotePlace) put(ctx context.Context, name string, content *io.SectionReader, ifNoneMatch *string) error {
	fromStart := func() io.Reader { return io.NewSectionReader(content, 0, content.Size()) }
	sum, crc := md5.New(), crc32.NewIEEE() //nolint:gosec // see the import
	if _, err := io.Copy(io.MultiWriter(sum, crc), fromStart()); err != nil {
		return err
	}
	spell := func(h hash.Hash) *string { return new(base64.StdEncoding.EncodeToString(h.Sum(nil))) }
	ways := []s3.PutObjectInput{{ContentMD5: spell(sum)}, {ChecksumCRC32: spell(crc)}, {}}
	if _, prefers := p.store.prefersCRC.Load(p.bucket); prefers {
		ways[0], ways[1] = ways[1], ways[0]
	}
	if ifNoneMatch != nil {
		conditional := slices.Clone(ways)
		for i := range conditional {
			conditional[i].IfNoneMatch = ifNoneMatch
		}
		ways = append(conditional, ways...)
	}
	return unwritable(p.request(ctx, name, func(client *s3.Client, options func(*s3.Options)) (firstRefusal error) {
		for _, way := range ways {
			way.Bucket, way.Key, way.Body = &p.bucket, new(p.prefix+name), fromStart()
			_, err := client.PutObject(ctx, &way, options)
			switch refused := refusalIn(err); {
			case refused.lacksFeature():
				firstRefusal = cmp.Or(firstRefusal, err)
				continue
			case refused.status == http.StatusPreconditionFailed && way.IfNoneMatch != nil:
				return nil
			case err == nil && way.ChecksumCRC32 != nil:
				p.store.prefersCRC.Store(p.bucket, true)
			}
			return err
		}
		return firstRefusal
	}))
}

func (p *remotePlace) Remove(ctx context.Context, name string) error {
	return unwritable(p.request(ctx, name, func(client *s3.Client, options func(*s3.Options)) error {
		_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &p.bucket, Key: new(p.prefix + name)}, options)
		if refusalIn(err).status == http.StatusNotFound {
			return nil
		}
		return err
	}))
}
