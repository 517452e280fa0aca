package source

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"bulkhead/internal/base/fault"
)

// Under returns sources that reach object stores by a profile of the node's AWS configuration, or with none by its environment.
func (s *Sources) Under(profile string) *Sources {
	if s == nil || profile == s.profile {
		return s
	}
	under := *s
	under.profile = profile
	return &under
}

// CheckProfile refuses a statement's profile unless this node has it, and all its URLs are an object store's.
func (s *Sources) CheckProfile(profile string, urls ...string) error {
	if profile == "" {
		return nil
	}
	if len(urls) == 0 || slices.ContainsFunc(urls, func(url string) bool { return !IsRemote(url) }) {
		return fault.New(fault.BadInput, "the option profile is only for %s URLs", s3Scheme)
	}
	if _, err := readProfile(profile); err != nil {
		return fault.New(fault.BadInput, "%v", err)
	}
	return nil
}

// readProfile fails with a kind that blames no file, since only this node may lack the profile.
func readProfile(name string) (config.SharedConfig, error) {
	profile, err := config.LoadSharedConfigProfile(context.Background(), name, func(o *config.LoadSharedConfigOptions) {
		o.ConfigFiles = []string{cmp.Or(os.Getenv("AWS_CONFIG_FILE"), config.DefaultSharedConfigFilename())}
		o.CredentialsFiles = []string{cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), config.DefaultSharedCredentialsFilename())}
	})
	if _, unknown := errors.AsType[config.SharedConfigProfileNotExistError](err); unknown {
		return profile, fault.New(fault.SourceDown, "a node's AWS configuration has no profile '%.100s'", name)
	} else if err != nil {
		return profile, fault.New(fault.SourceDown, "the AWS profile '%.100s' cannot be used: %v", name, err)
	}
	return profile, nil
}

// storeSettings are what a store goes by.
type storeSettings struct {
	aws.Config
	// ofProfile says that BaseEndpoint is S3's whatever the environment says, and that nil Credentials mean none.
	ofProfile bool
}

// loadProfile takes the endpoint, region and credentials from a profile alone. The SDK would let the environment's
// endpoint and region win, and fall back on the machine's role: so one partner's keys could go to another's store.
func loadProfile(name string) (storeSettings, error) {
	if name == "" {
		settings, err := loadSettings()
		return storeSettings{Config: settings}, err
	}
	profile, err := readProfile(name)
	if err != nil {
		return storeSettings{}, err
	}
	endpointOf := func(service string) *string {
		own, _, _ := profile.GetServiceBaseEndpoint(context.Background(), service) // it never fails
		if url := cmp.Or(own, profile.BaseEndpoint); url != "" {
			return &url
		}
		return nil
	}
	settings, err := loadSettingsWith(func(aws.Config, *string) *string { return endpointOf("STS") },
		config.WithSharedConfigProfile(name), config.WithRegion(cmp.Or(profile.Region, defaultRegion)))
	settings.BaseEndpoint = endpointOf("S3")
	if !namesCredentials(&profile) {
		settings.Credentials = nil
	}
	return storeSettings{settings, true}, err
}

func namesCredentials(p *config.SharedConfig) bool {
	if p.Source != nil && !p.Credentials.HasKeys() {
		return namesCredentials(p.Source)
	}
	return p.Credentials.HasKeys() || cmp.Or(p.CredentialSource, p.CredentialProcess, p.WebIdentityTokenFile, p.SSOSessionName, p.SSOStartURL) != ""
}

func (s storeSettings) setEndpoint(o *s3.Options) {
	if s.ofProfile {
		o.BaseEndpoint = s.BaseEndpoint
	}
}
