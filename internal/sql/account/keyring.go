package account

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"slices"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"
)

const (
	// sealedPrefix starts a stored credential. It also stands for hashRounds: other rounds need another prefix.
	sealedPrefix = "$B$"
	hashRounds   = 100_000
	// keySaltPrefix marks the last part of a stored credential. 0.6.0 takes that for a digest under a key that it lacks.
	keySaltPrefix = "salt of the keys:"
)

// Keyring has the keys with which a node encrypts the digests of passwords.
//
// MySQL's challenges can only be checked against unsalted digests, and some drivers can log in by nothing else.
// So an account stores a salted hash, and those digests only under keys that the catalog never holds.
// There is one copy for each key, so that the secrets behind the keys can be replaced one at a time.
type Keyring struct {
	salt    []byte
	secrets []string
	keys    []cipher.AEAD
	// underOtherSalts has the keys that the secrets give under each salt of an earlier keyring.
	underOtherSalts *sync.Map
}

// NewKeyring derives a key from each secret. The salt must be the same on all of a cluster's nodes.
// It is stored beside the digests, so that it can be replaced too.
func NewKeyring(salt []byte, secrets ...string) (Keyring, error) {
	keys, err := deriveKeys(salt, secrets)
	return Keyring{salt, secrets, keys, new(sync.Map)}, err
}

// keysUnder takes no salt for the keyring's own, since 0.6.0 stored none.
func (k Keyring) keysUnder(salt []byte) []cipher.AEAD {
	if salt == nil || bytes.Equal(salt, k.salt) {
		return k.keys
	}
	if known, found := k.underOtherSalts.Load(string(salt)); found {
		return known.([]cipher.AEAD)
	}
	keys, _ := deriveKeys(salt, k.secrets) // with none, the credential stays sealed
	k.underOtherSalts.Store(string(salt), keys)
	return keys
}

func deriveKeys(salt []byte, secrets []string) (keys []cipher.AEAD, _ error) {
	for _, secret := range secrets {
		key, err := saltedHash(secret, salt)
		if err != nil {
			return nil, err
		}
		block, err := aes.NewCipher(key)
		if err != nil {
			return nil, err
		}
		aead, err := cipher.NewGCMWithRandomNonce(block)
		if err != nil {
			return nil, err
		}
		keys = append(keys, aead)
	}
	return keys, nil
}

func saltedHash(secret string, salt []byte) ([]byte, error) {
	return pbkdf2.Key(sha256.New, secret, salt, hashRounds, sha256.Size)
}

// sealed is a credential as it is stored.
type sealed struct {
	// hash is of mysql_native_password's digest, not of the password, so an old account can get one without a login.
	salt, hash []byte
	// digests has the unsalted credential, encrypted with each key of a keyring.
	digests [][]byte
	keySalt []byte
}

func (s sealed) String() string {
	var parts []string
	for _, part := range slices.Concat([][]byte{s.salt, s.hash}, s.digests, [][]byte{append([]byte(keySaltPrefix), s.keySalt...)}) {
		parts = append(parts, base64.RawStdEncoding.EncodeToString(part))
	}
	return sealedPrefix + strings.Join(parts, "$")
}

func parseSealed(stored string) (sealed, bool) {
	rest, ok := strings.CutPrefix(stored, sealedPrefix)
	var parts [][]byte
	for text := range strings.SplitSeq(rest, "$") {
		part, err := base64.RawStdEncoding.DecodeString(text)
		parts, ok = append(parts, part), ok && err == nil
	}
	if !ok || len(parts) < 2 {
		return sealed{}, false
	}
	s := sealed{salt: parts[0], hash: parts[1]}
	for _, part := range parts[2:] {
		if salt, isSalt := bytes.CutPrefix(part, []byte(keySaltPrefix)); isSalt {
			s.keySalt = salt
		} else {
			s.digests = append(s.digests, part)
		}
	}
	return s, true
}

func (s sealed) matches(nativeDigest []byte) bool {
	hash, err := saltedHash(string(nativeDigest), s.salt)
	return err == nil && subtle.ConstantTimeCompare(hash, s.hash) == 1
}

func (s sealed) open(key cipher.AEAD) (Credential, bool) {
	for _, encrypted := range s.digests {
		if digests, err := key.Open(nil, nil, encrypted, s.hash); err == nil {
			return Credential(digests), true
		}
	}
	return "", false
}

// Open returns an account's digests if one of the keys decrypts them, and else its credential as it is stored.
func (k Keyring) Open(user *mysql_db.User) Credential {
	stored, _ := parseSealed(user.AuthString) // another form has no digests to decrypt
	for _, key := range k.keysUnder(stored.keySalt) {
		if digests, ok := stored.open(key); ok {
			return digests
		}
	}
	return Credential(user.AuthString)
}

func (k Keyring) seal(digests Credential) (string, error) {
	salt := []byte(rand.Text())
	hash, err := saltedHash(string(digests.digest(1)), salt)
	stored := sealed{salt: salt, hash: hash, keySalt: k.salt}
	for _, key := range k.keys {
		stored.digests = append(stored.digests, key.Seal(nil, nil, []byte(digests), hash))
	}
	return stored.String(), err
}

// isCurrent reports whether an account's credential is sealed, and every key decrypts it.
func (k Keyring) isCurrent(user *mysql_db.User) bool {
	stored, ok := parseSealed(user.AuthString)
	return ok && bytes.Equal(stored.keySalt, k.salt) && !slices.ContainsFunc(k.keys, func(key cipher.AEAD) bool {
		_, opens := stored.open(key)
		return !opens
	})
}

// Seal prepares a record of accounts for the catalog. It salts each unsalted credential, and encrypts anew those
// that only some of the keys decrypt. If there are none, it returns the record as it is.
func (k Keyring) Seal(data []byte) ([]byte, error) {
	s, err := Load(data)
	if err != nil {
		return nil, err
	}
	changed := false
	for _, user := range s.users {
		digests := k.Open(user)
		if digests.digest(1) == nil || k.isCurrent(user) {
			continue
		}
		if user.AuthString, err = k.seal(digests); err != nil {
			return nil, err
		}
		changed = true
	}
	if !changed {
		return data, nil
	}
	return s.encode()
}

// RestoreDigests returns a record in which an account has the digests of the password that it has just logged in with.
// It leaves alone an account whose credential has changed since.
func RestoreDigests(data []byte, loggedIn *mysql_db.User, password string) ([]byte, error) {
	s, err := Load(data)
	if err != nil {
		return nil, err
	}
	user := s.users[nameOf(loggedIn)]
	if user == nil || user.AuthString != loggedIn.AuthString {
		return data, nil
	}
	user.AuthString = string(newCredential(password))
	return s.encode()
}
