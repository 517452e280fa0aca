package source

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/aws/aws-sdk-go-v2/credentials/stscreds"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	"github.com/aws/smithy-go/logging"

	"bulkhead/internal/base/fault"
)

// loadSettings reads the environment and the profile as AWS's own tools do.
func loadSettings(more ...func(*config.LoadOptions) error) (settings aws.Config, err error) {
	settings, err = config.LoadDefaultConfig(context.Background(), append(more,
		config.WithDefaultRegion("us-east-1"), config.WithLogger(logging.Nop{}),
		config.WithProcessCredentialOptions(func(o *processcreds.Options) { o.Timeout = keysTimeout }),
		config.WithAssumeRoleCredentialOptions(func(o *stscreds.AssumeRoleOptions) {
			if client, ok := o.Client.(*sts.Client); ok {
				o.Client = tokenService{client, &settings}
			}
		}),
		config.WithWebIdentityRoleCredentialOptions(func(o *stscreds.WebIdentityRoleOptions) {
			if client, ok := o.Client.(*sts.Client); ok {
				o.Client = tokenService{client, &settings}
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
	client   *sts.Client
	settings *aws.Config
}

func (t tokenService) atEndpoint(o *sts.Options) {
	if o.BaseEndpoint == nil {
		o.BaseEndpoint = t.settings.BaseEndpoint
	}
}

func (t tokenService) AssumeRole(ctx context.Context, in *sts.AssumeRoleInput, options ...func(*sts.Options)) (*sts.AssumeRoleOutput, error) {
	return t.client.AssumeRole(ctx, in, append(options, t.atEndpoint)...)
}

func (t tokenService) AssumeRoleWithWebIdentity(
	ctx context.Context, in *sts.AssumeRoleWithWebIdentityInput, options ...func(*sts.Options),
) (*sts.AssumeRoleWithWebIdentityOutput, error) {
	return t.client.AssumeRoleWithWebIdentity(ctx, in, append(options, t.atEndpoint)...)
}
