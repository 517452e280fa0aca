// Package pki makes and loads a cluster's credentials: one certificate
// authority, the certificate that its members share, and two passwords.
//
// Members know each other by the authority and by MemberName, never by
// address, so the same files work on any host, behind a proxy, and after a move.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"bulkhead/internal/base/fault"
)

// MemberName is the name in every member's certificate.
const MemberName = "member.bulkhead.internal"

// Dir is a folder of credentials.
type Dir string

// CAFile is the authority's certificate. It is public: clients verify members with it.
func (d Dir) CAFile() string { return filepath.Join(string(d), "ca.crt") }

// CertFile is the members' certificate.
func (d Dir) CertFile() string { return filepath.Join(string(d), "member.crt") }

// KeyFile is the members' key. Whoever holds it has the whole cluster.
func (d Dir) KeyFile() string { return filepath.Join(string(d), "member.key") }

func (d Dir) caKeyFile() string           { return filepath.Join(string(d), "ca.key") }
func (d Dir) rootPasswordFile() string    { return filepath.Join(string(d), "root.password") }
func (d Dir) monitorPasswordFile() string { return filepath.Join(string(d), "monitor.password") }

// RootPassword is the password that SQL's root account gets when the cluster is made.
func (d Dir) RootPassword() (string, error) { return ReadPassword(d.rootPasswordFile()) }

// MonitorPassword opens the members' HTTP ports, which are read-only.
func (d Dir) MonitorPassword() (string, error) { return ReadPassword(d.monitorPasswordFile()) }

// Member is the configuration for both ends of a connection between members.
func (d Dir) Member() (*tls.Config, error) {
	config, err := Client(d.CAFile())
	if err != nil {
		return nil, err
	}
	pair, err := tls.LoadX509KeyPair(d.CertFile(), d.KeyFile())
	if err != nil {
		return nil, fmt.Errorf("load the member certificate: %w", err)
	}
	config.Certificates = []tls.Certificate{pair}
	config.ClientCAs = config.RootCAs
	config.ClientAuth = tls.RequireAndVerifyClientCert
	return config, nil
}

// Public derives, from a member's configuration, the one for its SQL and HTTP
// ports, whose callers show a password instead of a certificate.
func Public(member *tls.Config) *tls.Config {
	return &tls.Config{Certificates: member.Certificates, MinVersion: tls.VersionTLS12}
}

// Client is the configuration that accepts any member of the authority in caFile.
func Client(caFile string) (*tls.Config, error) {
	pem, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("load the certificate authority: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return nil, fault.New(fault.BadInput, "%s holds no certificate", caFile)
	}
	return &tls.Config{RootCAs: roots, ServerName: MemberName, MinVersion: tls.VersionTLS13}, nil
}

// ReadPassword reads a file of one line. An empty password is refused.
func ReadPassword(path string) (string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	password := strings.TrimRight(string(text), "\r\n")
	if password == "" {
		return "", fault.New(fault.BadInput, "%s is empty", path)
	}
	return password, nil
}

// Loopback reports whether host is this machine, where passwords may travel without TLS.
func Loopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
