package source

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/network"
)

const (
	// maxAhead bounds a node's requests that wait for their reader. Their bodies
	// stay in the sockets, so each costs the process only a connection.
	maxAhead = 512
	// aheadSize is how much of each a socket is asked to hold, and one in aheadPart of the node's memory bounds their sum.
	aheadSize, aheadPart = 3 << 20, 8
)

// objectStore is S3, or a server that speaks its protocol.
type objectStore struct {
	// decoding has a token for each page of a listing that is being decoded.
	decoding chan struct{}
	settings storeSettings
	signers  atomic.Pointer[signers]
	keys     *keyring
	// mayHaveRole is set if a node with no keys may only have missed its machine's role for a moment.
	mayHaveRole    bool
	quick, patient *http.Transport

	usual  route
	routes sync.Map // the route of each bucket that has refused the usual one
	// addresses has the address of each bucket whose reads are made directly.
	addresses sync.Map
	// hasOpaqueETags is as in Config.
	hasOpaqueETags func(bucket string) bool
	// prefersCRC has the buckets that have taken a CRC of an upload, and refused its Content-MD5.
	prefersCRC sync.Map
	// lacks has the time at which each question was last given up after server errors, unless it has been answered since.
	lacks sync.Map
	// acceptGzip says how the last object was read. See download.request.
	acceptGzip atomic.Bool
	reads      throttle
}

// route says how a bucket is addressed.
type route struct {
	region    string
	pathStyle bool
}

func newObjectStore(profile string, links network.Network, hasOpaqueETags func(bucket string) bool) (*objectStore, error) {
	settings, err := loadProfile(profile)
	if err != nil {
		return nil, err
	}
	s := &objectStore{
		decoding: make(chan struct{}, max(min(runtime.GOMAXPROCS(0), runtime.NumCPU())/2, 1)),
		keys:     &keyring{profile: profile, provider: settings.Credentials},
		usual:    route{region: settings.Region}, settings: settings, hasOpaqueETags: hasOpaqueETags,
		quick: newTransport(links, settings.Config, firstSilence), patient: newTransport(links, settings.Config, retryFor),
	}
	custom := s.signersFor(aws.Credentials{}).client.Options().BaseEndpoint
	if custom == nil {
		s.mayHaveRole = !settings.ofProfile && !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true")
		return s, nil
	}
	endpoint, err := url.Parse(*custom)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.User != nil {
		return nil, fault.New(fault.BadInput, "AWS_ENDPOINT_URL, or the profile's endpoint_url, must look like https://host or http://host:port")
	}
	// Few other stores have a host name for each bucket.
	s.usual.pathStyle = !strings.Contains(endpoint.Hostname(), ".amazonaws.com")
	return s, nil
}

// signers are good for one secret. They keep what they derive from it under the key's id, which may outlast it.
type signers struct {
	secret string
	client *s3.Client
	direct *v4.Signer
}

func (s *objectStore) signersFor(keys aws.Credentials) *signers {
	current := s.signers.Load()
	if current == nil || current.secret != keys.SecretAccessKey {
		direct := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
		current = &signers{keys.SecretAccessKey, s3.NewFromConfig(s.settings.Config, s.settings.setEndpoint, configureClient), direct}
		s.signers.Store(current)
	}
	return current
}

func configureClient(o *s3.Options) {
	o.Retryer, o.RetryMaxAttempts = aws.NopRetryer{}, 0 // retry covers cut bodies too, so it is the only loop
	// A download checks its own sum, since it may span several requests. Many stores refuse the SDK's sums of uploads.
	o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	if o.BaseEndpoint != nil && o.DisableS3ExpressSessionAuth == nil {
		o.DisableS3ExpressSessionAuth = aws.Bool(true)
	}
	// Google Cloud Storage rewrites Accept-Encoding, so that header must not be signed.
	o.APIOptions = append(o.APIOptions, func(stack *middleware.Stack) error {
		_, _ = stack.Finalize.Remove("DisableAcceptEncodingGzip") // not every call has it
		return nil
	})
	if payer := os.Getenv("AWS_REQUEST_PAYER"); payer != "" {
		o.APIOptions = append(o.APIOptions, smithyhttp.SetHeaderValue(payerHeader, payer))
	}
}

// caller makes the requests of one listing, download or upload.
type caller struct {
	store  *objectStore
	bucket string
	// slow is set once a request has met firstSilence. The later ones wait longer.
	slow atomic.Bool
}

// call makes a request, and makes it again if its refusal shows a better route or leads to newer keys.
func (c *caller) call(ctx context.Context, request func(*s3.Client, func(*s3.Options)) error) error {
	s, way := c.store, c.store.usual
	if known, ok := s.routes.Load(c.bucket); ok {
		way = known.(route)
	}
	keys, err := s.keys.get(ctx)
	if err != nil {
		return err
	}
	send := func(keys aws.Credentials) error { return request(s.signersFor(keys).client, c.options(way, keys)) }
	began := time.Now()
	err = send(keys)
	if better := way.after(refusalIn(err)); better != way {
		way = better
		s.routes.Store(c.bucket, way)
		err = send(keys)
	}
	// Keys that name no expiry may have been replaced in their file.
	if reply := refusalIn(err); reply.expired() || reply.status == http.StatusForbidden && !keys.CanExpire {
		s.keys.reload(began)
		switch newer, failure := s.keys.get(ctx); {
		case failure != nil:
			return failure
		case !newer.HasKeys() && s.mayHaveRole:
			return errNotPublic
		case !newer.HasKeys():
			return fault.New(fault.Denied, "cannot use %s%s: %w", s3Scheme, c.bucket, errNotPublic)
		case newer != keys:
			err = send(newer)
		}
	}
	c.noteFailure(err)
	return err
}

var errNotPublic = errors.New("the bucket is not public, and the node has no AWS credentials from its settings or from a role")

func (c *caller) noteFailure(err error) {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c.slow.Store(true)
	}
}

func (c *caller) options(way route, keys aws.Credentials) func(*s3.Options) {
	return func(o *s3.Options) {
		o.Region, o.UsePathStyle = way.region, way.pathStyle
		o.Credentials, o.HTTPClient = nil, sender{transport: c.transport()}
		if keys.HasKeys() {
			o.Credentials = credentials.StaticCredentialsProvider{Value: keys}
		}
	}
}

func (c *caller) transport() *http.Transport {
	if c.slow.Load() {
		return c.store.patient
	}
	return c.store.quick
}

// after returns the route that a refusal asks for.
func (r route) after(reply refusal) route {
	if reply.region != "" {
		r.region = reply.region
	}
	r.pathStyle = r.pathStyle && !reply.wantsBucketInHost()
	return r
}

func splitURL(address string) (bucket, key string) {
	bucket, key, _ = strings.Cut(strings.TrimPrefix(address, s3Scheme), "/")
	return bucket, key
}

// objectVersion is the ETag, which a proxy may have marked as weak. Gateways over a plain folder have none
// for files that were not uploaded through them, and then the time has to do.
func objectVersion(etag *string, modified *time.Time) string {
	if tag := strings.Trim(strings.TrimPrefix(aws.ToString(etag), "W/"), `"`); tag != "" {
		return `"` + tag + `"`
	}
	return strconv.FormatInt(aws.ToTime(modified).Unix(), 10)
}

func isETag(version string) bool { return strings.HasPrefix(version, `"`) }
