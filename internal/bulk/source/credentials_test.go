package source_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/source"
)

// guardedStore serves only the key "good", which its own mocks of STS, a container's role and a machine's role hand out.
// The node has no keys but what the returned function, which writes its AWS config file, and the test give it.
func guardedStore(t *testing.T) (s *source.Sources, endpoint string, configure func(string)) {
	s = mockStore(t, func(w http.ResponseWriter, r *http.Request) bool {
		const later = "2099-01-01T00:00:00Z"
		switch action := r.PostFormValue("Action"); {
		case strings.HasSuffix(r.PostFormValue("RoleArn"), "closed"):
			w.WriteHeader(http.StatusForbidden)
			_, _ = io.WriteString(w, "<ErrorResponse><Error><Code>AccessDenied</Code><Message>hunter2</Message></Error></ErrorResponse>")
		case action != "":
			_, _ = fmt.Fprintf(w, "<%sResponse><%[1]sResult><Credentials><AccessKeyId>good</AccessKeyId><SecretAccessKey>s</SecretAccessKey>"+
				"<SessionToken>t</SessionToken><Expiration>%s</Expiration></Credentials></%[1]sResult></%[1]sResponse>", action, later)
		case strings.HasSuffix(r.URL.Path, "/role"):
			_, _ = fmt.Fprintf(w, `{"Code": "Success", "AccessKeyId": "good", "SecretAccessKey": "s", "Token": "t", "Expiration": %q}`, later)
		case strings.HasPrefix(r.URL.Path, "/latest/"):
			w.Header().Set("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "300")
			_, _ = io.WriteString(w, "role")
		case strings.Contains(r.Header.Get("Authorization"), "Credential=good/"), strings.HasPrefix(r.URL.Path, "/public/"):
			return false
		default:
			refuse(w, http.StatusForbidden, "AccessDenied", "")
		}
		return true
	})
	file := filepath.Join(t.TempDir(), "config")
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	t.Setenv("AWS_CONFIG_FILE", file)
	return s, os.Getenv("AWS_ENDPOINT_URL"), func(text string) { require.NoError(t, os.WriteFile(file, []byte(text), 0o600)) }
}

func profileKeys(id string) string {
	return "aws_access_key_id = " + id + "\naws_secret_access_key = s\n"
}

func helper(t *testing.T, output string) string {
	path := filepath.Join(t.TempDir(), "the helper")
	require.NoError(t, os.WriteFile(path, []byte("#!/bin/sh\necho '"+output+"'\n"), 0o700)) //nolint:gosec // it has to run
	return `credential_process = "` + path + `" get` + "\n"
}

func TestCredentialsComeFromWhereAWSToolsFindThem(t *testing.T) {
	const role = "arn:aws:iam::111122223333:role/"
	token := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(token, []byte("token"), 0o600))
	assumes := "[profile base]\n" + profileKeys("base") + "[default]\nsource_profile = base\nrole_arn = " + role
	for name, c := range map[string]struct{ config, env, refusal string }{
		"a profile's role":     {config: assumes + "reader"},
		"a helper":             {config: "[default]\n" + helper(t, `{"Version": 1, "AccessKeyId": "good", "SecretAccessKey": "s"}`)},
		"a container's role":   {env: "AWS_CONTAINER_CREDENTIALS_FULL_URI=MOCK/role"},
		"a web identity":       {env: "AWS_WEB_IDENTITY_TOKEN_FILE=" + token + " AWS_ROLE_ARN=" + role + "reader"},
		"a machine's role":     {env: "AWS_EC2_METADATA_SERVICE_ENDPOINT=MOCK AWS_EC2_METADATA_DISABLED=false"},
		"none":                 {refusal: "the node has no AWS credentials"},
		"a misspelt profile":   {config: "[profile night]\n" + profileKeys("good"), env: "AWS_PROFILE=nigth", refusal: "nigth"},
		"a role that's closed": {config: assumes + "closed", refusal: "its role was refused with 403 AccessDenied"},
		"a garbled helper":     {config: "[default]\n" + helper(t, "secret=hunter2"), refusal: "credential_process"},
	} {
		t.Run(name, func(t *testing.T) {
			s, endpoint, configure := guardedStore(t)
			configure(c.config)
			for setting := range strings.FieldsSeq(strings.ReplaceAll(c.env, "MOCK", endpoint)) {
				name, value, _ := strings.Cut(setting, "=")
				t.Setenv(name, value)
			}
			if c.refusal == "" {
				requireStored(t, s)
				return
			}
			_, err := read(t, s, storedObject, source.Span{})
			require.ErrorContains(t, err, c.refusal)
			require.NotContains(t, err.Error(), "hunter2")
		})
	}
}

func TestPublicBucketNeedsNoCredentials(t *testing.T) {
	s, _, _ := guardedStore(t)
	public := storedObject
	public.URL = "s3://public/a.csv"
	got, err := read(t, s, public, source.Span{})
	require.NoError(t, err)
	require.Equal(t, stored, got)
}

func TestKeysThatAreReplacedInTheirFileAreUsedAtOnce(t *testing.T) {
	s, _, configure := guardedStore(t)
	configure("[default]\n" + profileKeys("revoked"))
	_, err := read(t, s, storedObject, source.Span{})
	require.ErrorContains(t, err, "403")
	configure("[default]\n" + profileKeys("good"))
	requireStored(t, s)
}
