package source

import (
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// leastSkew is far above a reply's delay, and well below the 15 minutes that stores allow.
const leastSkew = 2 * time.Minute

// storeClock dates signatures by the store's clock once that has refused this
// node's. The S3 client signs only with the local time.
type storeClock struct {
	next  http.RoundTripper
	keys  *credentials.Credentials
	ahead atomic.Int64 // the store's clock minus ours
}

func (c *storeClock) RoundTrip(req *http.Request) (*http.Response, error) {
	ahead := time.Duration(c.ahead.Load())
	reply, err := c.send(req, ahead)
	if err != nil || reply.StatusCode != http.StatusForbidden {
		return reply, err
	}
	date, undated := http.ParseTime(reply.Header.Get("Date"))
	if undated == nil && (time.Until(date)-ahead).Abs() > leastSkew {
		_ = reply.Body.Close()
		c.ahead.Store(int64(time.Until(date)))
		return c.send(req, time.Until(date)) // no request of ours has a body
	}
	return reply, nil
}

func (c *storeClock) send(req *http.Request, ahead time.Duration) (*http.Response, error) {
	// A signature's scope ends in REGION/s3/aws4_request.
	scope, _, signed := strings.Cut(req.Header.Get("Authorization"), "/s3/aws4_request")
	if !signed || ahead.Abs() < leastSkew {
		return c.next.RoundTrip(req)
	}
	keys, err := c.keys.GetWithContext(nil)
	if err != nil {
		return nil, err
	}
	req = req.Clone(req.Context())
	err = v4.NewSigner().SignHTTP(req.Context(),
		aws.Credentials{AccessKeyID: keys.AccessKeyID, SecretAccessKey: keys.SecretAccessKey, SessionToken: keys.SessionToken},
		req, req.Header.Get("X-Amz-Content-Sha256"), "s3", scope[strings.LastIndex(scope, "/")+1:], time.Now().Add(ahead),
		func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
	if err != nil {
		return nil, err
	}
	return c.next.RoundTrip(req)
}
