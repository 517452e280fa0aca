package source

import (
	"cmp"
	"context"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/aws/aws-sdk-go-v2/credentials/stscreds"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	"github.com/aws/smithy-go/logging"

	"bulkhead/internal/base/fault"
)

const defaultRegion = "us-east-1"

// loadSettings reads the environment and the profile as AWS's own tools do.
func loadSettings(more ...func(*config.LoadOptions) error) (aws.Config, error) {
	return loadSettingsWith(func(settings aws.Config, own *string) *string { return cmp.Or(own, settings.BaseEndpoint) }, more...)
}

// loadSettingsWith has tokenEndpoint choose where a role is asked for, given the one that the SDK has found for STS.
func loadSettingsWith(tokenEndpoint func(aws.Config, *string) *string, more ...func(*config.LoadOptions) error) (settings aws.Config, err error) {
	atEndpoint := func(o *sts.Options) { o.BaseEndpoint = tokenEndpoint(settings, o.BaseEndpoint) }
	settings, err = config.LoadDefaultConfig(context.Background(), append(more,
		config.WithDefaultRegion(defaultRegion), config.WithLogger(logging.Nop{}),
		config.WithProcessCredentialOptions(func(o *processcreds.Options) { o.Timeout = keysTimeout }),
		config.WithAssumeRoleCredentialOptions(func(o *stscreds.AssumeRoleOptions) {
			if client, ok := o.Client.(*sts.Client); ok {
				o.Client = tokenService{client, atEndpoint}
			}
		}),
		config.WithWebIdentityRoleCredentialOptions(func(o *stscreds.WebIdentityRoleOptions) {
			if client, ok := o.Client.(*sts.Client); ok {
				o.Client = tokenService{client, atEndpoint}
			}
		}))...)
	if err != nil {
		return settings, fault.New(fault.BadInput, "the node's AWS settings cannot be used: %v", err)
	}
	return settings, nil
}

// tokenService asks for a role at the general endpoint if STS has none of its own. The SDK makes its STS
// client before it reads that setting, and so would send a private store's identity tokens to Amazon.
type tokenService struct {
	client     *sts.Client
	atEndpoint func(*sts.Options)
}

func (t tokenService) AssumeRole(ctx context.Context, in *sts.AssumeRoleInput, options ...func(*sts.Options)) (*sts.AssumeRoleOutput, error) {
	return t.client.AssumeRole(ctx, in, append(options, t.atEndpoint)...)
}

func (t tokenService) AssumeRoleWithWebIdentity(
	ctx context.Context, in *sts.AssumeRoleWithWebIdentityInput, options ...func(*sts.Options),
) (*sts.AssumeRoleWithWebIdentityOutput, error) {
	return t.client.AssumeRoleWithWebIdentity(ctx, in, append(options, t.atEndpoint)...)
}
