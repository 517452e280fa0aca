package source

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"bulkhead/internal/base/fault"
)

const (
	// maxAhead bounds a node's requests that wait for their reader. Their bodies
	// stay in the sockets, so each costs the process only a connection.
	maxAhead = 512
	// stallTimeout is how long a connection may be silent before it counts as cut.
	stallTimeout = 15 * time.Second
	// retryFor is how long one request is tried again while no byte arrives.
	retryFor = 30 * time.Second
)

// objectStore is S3, or a server that speaks its protocol.
type objectStore struct {
	core *minio.Core
}

func newObjectStore() (*objectStore, error) {
	custom := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	endpoint, err := url.Parse(cmp.Or(custom, "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fault.New(fault.BadInput, "AWS_ENDPOINT_URL must look like https://host or http://host:port")
	}
	options := &minio.Options{
		Secure:     endpoint.Scheme == "https",
		Region:     cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		MaxRetries: 1, // retry covers cut bodies too, so it is the only loop
	}
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if custom != "" {
		options.Region = cmp.Or(options.Region, "us-east-1")
	} else if !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		providers = append(providers, &credentials.IAM{})
	}
	options.Creds = credentials.NewChainCredentials(providers)
	options.Transport = &storeClock{next: newTransport(), keys: options.Creds}
	core, err := minio.NewCore(endpoint.Host, options)
	if err != nil {
		return nil, fault.New(fault.BadInput, "AWS_ENDPOINT_URL: %w", err)
	}
	return &objectStore{core: core}, nil
}

func newTransport() *http.Transport {
	dialer := &net.Dialer{Timeout: stallTimeout}
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment,
		DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dialer.DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return watchedConn{conn}, nil
		},
		MaxIdleConnsPerHost: maxAhead,
		IdleConnTimeout:     stallTimeout / 2,
		// An object stored with Content-Encoding: gzip must arrive as it was listed.
		DisableCompression: true,
	}
}

// watchedConn fails a read that has waited for stallTimeout.
type watchedConn struct{ net.Conn }

func (c watchedConn) Read(p []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

func splitURL(address string) (bucket, key string) {
	bucket, key, _ = strings.Cut(strings.TrimPrefix(address, s3Scheme), "/")
	return bucket, key
}

// objectVersion is the ETag. Gateways over a plain folder have none for files
// that were not uploaded through them, and then the time has to do.
func objectVersion(info minio.ObjectInfo) string {
	if info.ETag != "" {
		return `"` + info.ETag + `"`
	}
	return strconv.FormatInt(info.LastModified.Unix(), 10)
}

// retry calls attempt until it succeeds, is refused, or has failed for retryFor.
func retry(ctx context.Context, address string, attempt func() error) error {
	pauses := &backoff.ExponentialBackOff{InitialInterval: 20 * time.Millisecond, RandomizationFactor: 0.5, Multiplier: 2, MaxInterval: 2 * time.Second}
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		err := attempt()
		if err != nil && !transient(err) {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	}, backoff.WithBackOff(pauses), backoff.WithMaxElapsedTime(retryFor))
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	}
	return describe(address, err)
}

// clockSkew gets past storeClock only if a clock has just jumped, or the store sends no date.
const clockSkew = "RequestTimeTooSkewed"

func transient(err error) bool {
	if reply, ok := errors.AsType[minio.ErrorResponse](err); ok {
		return reply.StatusCode >= http.StatusInternalServerError || reply.StatusCode == http.StatusTooManyRequests ||
			reply.StatusCode == http.StatusRequestTimeout || reply.Code == "RequestTimeout" || reply.Code == clockSkew
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, known := errors.AsType[*fault.Error](err)
	return !untrusted && !known
}

// describe keeps only the code of a server's reply, since its text may quote the access key.
func describe(address string, err error) error {
	if known, ok := errors.AsType[*fault.Error](err); ok {
		return known
	}
	kind := fault.BadInput
	if transient(err) {
		kind = fault.SourceDown
	}
	reply, ok := errors.AsType[minio.ErrorResponse](err)
	switch {
	case !ok:
		return fault.New(kind, "cannot read %s: %v", address, err)
	case reply.Code == clockSkew:
		return fault.New(kind, "cannot read %s: the object store answered 403 %s: check the node's clock", address, reply.Code)
	case reply.StatusCode == http.StatusForbidden:
		return fault.New(fault.Denied, "cannot read %s: the object store answered 403 %s: check the nodes' AWS credentials", address, reply.Code)
	}
	return fault.New(kind, "cannot read %s: the object store answered %d %s", address, reply.StatusCode, reply.Code)
}
