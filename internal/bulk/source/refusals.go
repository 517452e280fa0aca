package source

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	awsretry "github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
)

// retryFor is how long one request is tried again while no byte arrives.
const retryFor = 30 * time.Second

// retry calls attempt until it succeeds, is refused, or has failed for retryFor since it first did.
func retry(ctx context.Context, address string, attempt func() error) error {
	pauses := wait.Backoff{First: 25 * time.Millisecond, Longest: 2500 * time.Millisecond}
	firstFailed := sync.OnceValue(time.Now)
	mayPass := func(err error) bool { return transient(err) && time.Since(firstFailed()) < retryFor-pauses.Longest }
	err := pauses.Retry(ctx, mayPass, attempt)
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	}
	return describe(address, err)
}

// clockSkew is worth another try, since the SDK then dates its signatures by the store's clock.
const clockSkew = "RequestTimeTooSkewed"

// refusal is a store's answer to a request that it did not serve. The zero value stands for no answer.
type refusal struct {
	status                int
	code, message, region string
	// bare marks the answer to a HEAD, which has no body to give a code in.
	bare bool
}

// Error leaves out the message, which may quote the access key.
func (r refusal) Error() string { return fmt.Sprintf("%d %s", r.status, r.code) }

func refusalIn(err error) refusal {
	r, _ := errors.AsType[refusal](err)
	if reply, ok := errors.AsType[*smithyhttp.ResponseError](err); ok && reply.HTTPStatusCode() >= http.StatusMultipleChoices {
		r.status, r.region = reply.HTTPStatusCode(), reply.Response.Header.Get(regionHeader)
		operation, known := errors.AsType[*smithy.OperationError](err)
		r.bare = known && operation.OperationName == "HeadObject"
		if named, ok := errors.AsType[smithy.APIError](err); ok {
			r.code, r.message = named.ErrorCode(), named.ErrorMessage()
		}
	}
	return r
}

// expired reports whether the store wants newer credentials, or may do so.
func (r refusal) expired() bool {
	return r.code == "ExpiredToken" || r.code == "TokenRefreshRequired" || r.bare && r.status == http.StatusBadRequest
}

func (r refusal) wantsBucketInHost() bool {
	return slices.Contains([]string{"PathStyleDomainForbidden", "SecondLevelDomainForbidden", "VirtualHostDomainRequired", "InvalidPathAccess"}, r.code)
}

// lacksFeature reports whether the store may have objected to a header. A sum that does not match has other codes.
func (r refusal) lacksFeature() bool {
	return r.status == http.StatusNotImplemented ||
		r.status == http.StatusBadRequest && slices.Contains([]string{"NotImplemented", "InvalidArgument", "InvalidRequest"}, r.code)
}

func (r refusal) slowDown() bool {
	_, throttles := awsretry.DefaultThrottleErrorCodes[strings.TrimPrefix(r.code, "KMS.")]
	return throttles || r.status == http.StatusServiceUnavailable || r.status == http.StatusTooManyRequests
}

func (r refusal) transient() bool {
	_, timedOut := awsretry.DefaultRetryableErrorCodes[r.code]
	return r.status >= http.StatusInternalServerError && r.status != http.StatusNotImplemented ||
		timedOut || r.status == http.StatusRequestTimeout || r.slowDown() || r.expired() || r.code == clockSkew ||
		r.status == http.StatusConflict // another write of the key is under way, and may yet fail
}

func transient(err error) bool {
	if reply := refusalIn(err); reply.status != 0 {
		return reply.transient()
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, known := errors.AsType[*fault.Error](err)
	_, ofSDK := errors.AsType[*smithy.OperationError](err)
	_, sent := errors.AsType[*smithyhttp.ResponseError](err)
	_, unsent := errors.AsType[*smithyhttp.RequestSendError](err)
	malformed := ofSDK && !sent && !unsent // such as a bucket's name that the SDK cannot address
	return !untrusted && !known && !malformed
}

// describe gives a failure its kind, and names its likely cause.
func describe(address string, err error) error {
	if known, ok := errors.AsType[*fault.Error](err); ok {
		return known
	}
	kind := fault.BadInput
	if transient(err) {
		kind = fault.SourceDown
	}
	reply := refusalIn(err)
	if reply.status == 0 {
		if unsent, ok := errors.AsType[*smithyhttp.RequestSendError](err); ok {
			err = unsent.Err
		}
		return fault.New(kind, cannotRead+"%s: %v", address, err)
	}
	advice, message := "", strings.ToLower(reply.message)
	switch {
	case reply.code == clockSkew:
		advice = ": check the node's clock"
	case reply.expired():
		advice = ": the nodes' AWS credentials have expired, and were not renewed"
	case kind == fault.SourceDown:
	case reply.code == "InvalidObjectState":
		advice = ": the object is archived, and must be restored first"
	case strings.HasPrefix(reply.code, "KMS.") || strings.Contains(message, "kms"):
		kind, advice = fault.Denied, ": the object is encrypted with a KMS key, which must be enabled, and on which the nodes need kms:Decrypt "+
			"and, to write or in a directory bucket, kms:GenerateDataKey"
	case reply.status == http.StatusBadRequest && strings.Contains(message, "encryption"):
		advice = ": the object is encrypted with a customer's key (SSE-C), which is not supported. Copy it under the store's own key or a KMS key"
	case reply.wantsBucketInHost():
		advice = ": the store takes the bucket only in the host name, so the endpoint must be a domain and the bucket's name must fit in one"
	case reply.code == "AccessDenied":
		kind, advice = fault.Denied, ": check the nodes' AWS credentials. A requester-pays bucket also needs AWS_REQUEST_PAYER=requester"
	case reply.status == http.StatusForbidden:
		kind, advice = fault.Denied, ": check the nodes' AWS credentials, or those of the statement's profile"
	}
	return fault.New(kind, cannotRead+"%s: the object store answered %v%s", address, reply, advice)
}
