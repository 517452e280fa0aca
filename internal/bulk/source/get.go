package source

import (
	"context"
	"encoding/xml"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const (
	payerHeader, payloadHeader = "X-Amz-Request-Payer", "X-Amz-Content-Sha256"
	// emptyPayload is the SHA-256 of no bytes.
	emptyPayload = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

// get asks for an object. The SDK's client makes a bucket's first such request, and the others copy its address:
// the client takes three times the processor time, which an import of small files feels. See journal/aws-sdk.md.
func (c *caller) get(ctx context.Context, key string, header http.Header, acceptGzip bool) (reply *http.Response, err error) {
	if known, ok := c.store.addresses.Load(c.bucket); ok {
		reply, err = c.getDirectly(ctx, known.(address), key, header, acceptGzip)
		refused := refusalIn(err)
		if refused.status == 0 || refused.status > http.StatusForbidden || refused.slowDown() {
			return reply, err
		}
		c.store.addresses.Delete(c.bucket) // the client knows what to do about regions, clocks and keys
	}
	err = c.call(ctx, func(client *s3.Client, options func(*s3.Options)) error {
		object, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: &c.bucket, Key: &key},
			options, withHeader(header), withSender(func(s *sender) { s.acceptGzip = acceptGzip }))
		if err == nil {
			reply = rawReply(object.ResultMetadata) //nolint:bodyclose // the caller does
			reply.Body = object.Body
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if found, ok := addressOf(reply.Request, key); ok {
		c.store.addresses.Store(c.bucket, found)
	}
	return reply, nil
}

func withHeader(header http.Header) func(*s3.Options) {
	return func(o *s3.Options) {
		for name := range header {
			o.APIOptions = append(o.APIOptions, smithyhttp.SetHeaderValue(name, header.Get(name)))
		}
	}
}

func rawReply(result middleware.Metadata) *http.Response {
	return awsmiddleware.GetRawResponse(result).(*smithyhttp.Response).Response
}

// address is what all reads of one bucket have in common.
type address struct {
	// url comes before the key.
	url, region, payer string
	// skew is the store's clock minus this node's.
	skew time.Duration
}

// addressOf takes a request that the store has served. It reports false unless that has a signature of the usual kind.
func addressOf(served *http.Request, key string) (address, bool) {
	path, endsInKey := strings.CutSuffix(served.URL.EscapedPath(), httpbinding.EscapePath(key, false))
	// A signature's scope ends in REGION/s3/aws4_request.
	scope, _, forS3 := strings.Cut(served.Header.Get("Authorization"), "/s3/aws4_request")
	date, err := time.Parse("20060102T150405Z", served.Header.Get("X-Amz-Date"))
	return address{
		url: served.URL.Scheme + "://" + served.URL.Host + path, region: scope[strings.LastIndex(scope, "/")+1:],
		payer: served.Header.Get(payerHeader), skew: time.Until(date).Round(time.Minute),
	}, endsInKey && forS3 && strings.HasPrefix(scope, "AWS4-HMAC-SHA256 ") && err == nil
}

func (c *caller) getDirectly(ctx context.Context, a address, key string, header http.Header, acceptGzip bool) (*http.Response, error) {
	keys, err := c.store.keys.get(ctx)
	if err != nil {
		return nil, err
	}
	request, err := a.request(ctx, c.store.signersFor(keys).direct, keys, key, header)
	if err != nil {
		return nil, err
	}
	reply, err := sender{transport: c.transport(), acceptGzip: acceptGzip}.Do(request)
	c.noteFailure(err)
	if err != nil || reply.StatusCode < http.StatusMultipleChoices {
		return reply, err
	}
	defer reply.Body.Close()
	var text struct{ Code, Message string }
	_ = xml.NewDecoder(reply.Body).Decode(&text) // without them, the status has to do
	return nil, refusal{status: reply.StatusCode, code: text.Code, message: text.Message}
}

func (a address) request(ctx context.Context, signer *v4.Signer, keys aws.Credentials, key string, header http.Header) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, a.url+httpbinding.EscapePath(key, false), nil)
	if err != nil {
		return nil, err
	}
	request.Header = header.Clone()
	request.Header.Set(payloadHeader, emptyPayload)
	if a.payer != "" {
		request.Header.Set(payerHeader, a.payer)
	}
	return request, signer.SignHTTP(ctx, keys, request, emptyPayload, "s3", a.region, time.Now().Add(a.skew))
}
