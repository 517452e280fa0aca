package source

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"

	"bulkhead/internal/base/fault"
)

const (
	// keysTimeout is how long a credential_process or a service may take to give keys.
	keysTimeout = 20 * time.Second
	// refreshPause is the time between two tries at a refresh that gives no keys.
	refreshPause = 2 * time.Second
)

// keyring fits the SDK's credentials to a process that runs for months. The SDK reads a profile only once, and makes
// every later request wait for a helper that hangs, so the keyring takes a new provider after any failure.
type keyring struct {
	profile string

	mu sync.Mutex
	// provider is nil if the settings must be read again.
	provider aws.CredentialsProvider
	loadedAt time.Time
	// anonymous is set if the settings name no credentials and the machine has no role. Public buckets need none.
	anonymous bool
	// last stay in use while a refresh fails, since keys are renewed well before they expire.
	last    aws.Credentials
	failure error
	retryAt time.Time
}

// get returns the keys for a request, which are empty if it goes unsigned.
func (k *keyring) get(ctx context.Context) (aws.Credentials, error) {
	if provider := k.current(); provider != nil {
		limited, cancel := context.WithTimeout(ctx, keysTimeout)
		defer cancel()
		keys, err := provider.Retrieve(limited)
		if ctx.Err() != nil {
			return aws.Credentials{}, ctx.Err()
		}
		k.note(provider, keys, err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.last.HasKeys() {
		return k.last, nil
	}
	return aws.Credentials{}, k.failure
}

// current returns the provider to ask, or nil if the last answer stands.
func (k *keyring) current() aws.CredentialsProvider {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.provider == nil && !k.anonymous && !time.Now().Before(k.retryAt) {
		settings, err := loadProfile(k.profile)
		k.provider, k.loadedAt = settings.Credentials, time.Now()
		if err != nil {
			k.failure, k.retryAt = err, time.Now().Add(refreshPause)
		} else if k.provider == nil { // a profile that names none
			k.anonymous, k.last, k.failure = true, aws.Credentials{}, nil
		}
	}
	return k.provider
}

func (k *keyring) note(provider aws.CredentialsProvider, keys aws.Credentials, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case provider != k.provider: // another request has given it up
	case err == nil:
		k.last = keys
	default:
		k.provider, k.failure, k.retryAt = nil, describeKeysFailure(err), time.Now().Add(refreshPause)
		if isLastResort(provider) && !k.last.HasKeys() {
			k.anonymous, k.failure = true, nil
		}
	}
}

// reload has the settings read again, unless that was done after the refused request began.
func (k *keyring) reload(requestBegan time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.loadedAt.After(requestBegan) {
		k.provider, k.anonymous = nil, false
	}
}

// isLastResort reports whether the SDK asks for the machine's role only because nothing else is set.
func isLastResort(provider aws.CredentialsProvider) bool {
	chain, ok := provider.(aws.CredentialProviderSource)
	return ok && slices.Equal(chain.ProviderSources(), []aws.CredentialSource{aws.CredentialSourceIMDS})
}

// describeKeysFailure leaves out a helper's output and a service's text, which may hold keys.
func describeKeysFailure(err error) error {
	const noKeys = "the node got no AWS credentials: "
	_, ofHelper := errors.AsType[*processcreds.ProviderError](err)
	exit, exited := errors.AsType[*exec.ExitError](err)
	switch reply := refusalIn(err); {
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf(noKeys+"its credential_process or its role's service gave none in %v", keysTimeout)
	case exited:
		return errors.New(noKeys + "its credential_process ended with " + exit.String())
	case ofHelper:
		return fault.New(fault.Denied, noKeys+"its credential_process did not print them in AWS's format")
	case reply.status >= http.StatusBadRequest && !reply.transient():
		return fault.New(fault.Denied, noKeys+"its role was refused with %v", reply)
	case reply.status != 0:
		return errors.New(noKeys + "its role's service answered " + reply.Error())
	}
	return errors.New(noKeys + err.Error())
}
