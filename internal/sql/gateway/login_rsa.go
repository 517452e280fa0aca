package gateway

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha1" //nolint:gosec // the protocol's padding is defined by it
	"crypto/x509"
	"encoding/pem"
	"sync"

	"github.com/dolthub/vitess/go/mysql"
)

// loginKey is made when a login first needs it, since few do.
var loginKey = sync.OnceValues(func() (*rsa.PrivateKey, error) { return rsa.GenerateKey(rand.Reader, 2048) })

// askPassword is caching_sha2_password's full authentication without TLS, which the protocol library lacks.
// The client asks for the node's public key, and encrypts its password with that.
func (c *client) askPassword(challenge []byte) (string, error) {
	const requestPublicKey = 2
	key, err := loginKey()
	if err != nil {
		return "", err
	}
	public, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return "", err
	}
	answer, err := c.exchange([]byte{mysql.CachingSha2FullAuth})
	if bytes.Equal(answer, []byte{requestPublicKey}) {
		answer, err = c.exchange(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: public}))
	}
	if err != nil {
		return "", err
	}
	password, err := rsa.DecryptOAEP(sha1.New(), nil, key, answer, nil) //nolint:gosec // as above
	for i := range password {
		password[i] ^= challenge[i%len(challenge)]
	}
	return string(bytes.TrimSuffix(password, []byte{0})), err
}
