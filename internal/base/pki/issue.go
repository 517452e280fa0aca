package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"time"

	"bulkhead/internal/base/durable"
	"bulkhead/internal/base/fault"
)

const lifetime = 10 * 365 * 24 * time.Hour

// Create fills d with new credentials. Hosts are further names and addresses
// for the certificate, for SQL clients and browsers that verify the host.
func (d Dir) Create(hosts []string) error {
	if _, err := os.Stat(d.CAFile()); err == nil {
		return fault.New(fault.Exists, "%s already holds a cluster's credentials", d)
	}
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	authority := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Bulkhead authority " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
	}
	// The authority comes after the passwords, since a folder that has one is taken to be complete.
	for _, file := range []string{d.rootPasswordFile(), d.monitorPasswordFile()} {
		if err := durable.Replace(file, []byte(rand.Text()+"\n"), 0o600); err != nil {
			return err
		}
	}
	if err := issue(authority, nil, d.CAFile(), d.caKeyFile()); err != nil {
		return err
	}
	return d.Renew(hosts)
}

// Renew replaces the members' certificate with a new one from the same
// authority. Old and new work together, so members can restart one at a time.
// Without hosts, it has those of the old one.
func (d Dir) Renew(hosts []string) error {
	authority, err := tls.LoadX509KeyPair(d.CAFile(), d.caKeyFile())
	if err != nil {
		return fmt.Errorf("load the certificate authority: %w", err)
	}
	member := &x509.Certificate{
		Subject:     pkix.Name{CommonName: MemberName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if old, err := tls.LoadX509KeyPair(d.CertFile(), d.KeyFile()); err == nil && len(hosts) == 0 {
		member.DNSNames, member.IPAddresses = old.Leaf.DNSNames, old.Leaf.IPAddresses
		return issue(member, &authority, d.CertFile(), d.KeyFile())
	}
	for _, host := range append([]string{MemberName, "localhost", "127.0.0.1", "::1"}, hosts...) {
		if ip := net.ParseIP(host); ip != nil {
			member.IPAddresses = append(member.IPAddresses, ip)
		} else {
			member.DNSNames = append(member.DNSNames, host)
		}
	}
	return issue(member, &authority, d.CertFile(), d.KeyFile())
}

// issue writes a new key and its certificate, which signs itself if signer is nil.
func issue(template *x509.Certificate, signer *tls.Certificate, certFile, keyFile string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	// Backdated, so that a member whose clock is behind still joins.
	template.NotBefore = time.Now().AddDate(-1, 0, 0)
	template.NotAfter = time.Now().Add(lifetime)
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certDER, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := durable.Replace(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600); err != nil {
		return err
	}
	return durable.Replace(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}), 0o644)
}
