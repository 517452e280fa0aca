package source

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/xml"
	"io"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"

	"bulkhead/internal/base/network"
)

// firstSilence is how long a connection may be silent before a new one is tried. That one gets all of retryFor,
// so a dead connection costs little and a slow store can still answer.
const firstSilence = 15 * time.Second

// longRead is more than a record of TLS. More bytes are likely to follow it.
const longRead = 32 << 10

const regionHeader = "X-Amz-Bucket-Region"

// sender carries a signed request. It follows no redirect, since the signature would not hold there.
type sender struct {
	transport  *http.Transport
	acceptGzip bool
	// vet, if set, may reject the body of a successful reply before the SDK reads it.
	vet func(body []byte) error
}

func (s sender) Do(req *http.Request) (*http.Response, error) {
	if s.acceptGzip {
		req.Header.Set("Accept-Encoding", "gzip")
	}
	reply, err := s.transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	refused := reply.StatusCode >= http.StatusMultipleChoices
	if !refused && s.vet == nil {
		return reply, nil
	}
	defer reply.Body.Close()
	const largestDocument = 64 << 20
	body, err := io.ReadAll(io.LimitReader(reply.Body, largestDocument))
	if err == nil && !refused {
		err = s.vet(body)
	}
	if err != nil {
		return nil, err
	}
	// Some refusals name the bucket's region only in their text, which the SDK drops.
	var named struct{ Region string }
	if refused && xml.Unmarshal(body, &named) == nil && named.Region != "" {
		reply.Header.Set(regionHeader, named.Region)
	}
	reply.Body = io.NopCloser(bytes.NewReader(body))
	return reply, nil
}

func newTransport(links network.Network, settings aws.Config, silence time.Duration) *http.Transport {
	dialer := &net.Dialer{Timeout: firstSilence}
	transport := &http.Transport{
		Proxy: http.ProxyFromEnvironment,
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			conn, err := links.Dial(ctx, dialer, addr)
			if err != nil {
				return nil, err
			}
			watched := watchedConn{Conn: conn, silence: silence}
			if tcp, ok := conn.(*net.TCPConn); ok {
				widenWindow(tcp)
				watched.raw, _ = tcp.SyscallConn() // the first read will fail too
			}
			return watched, nil
		},
		MaxIdleConnsPerHost: maxAhead,
		IdleConnTimeout:     firstSilence / 2,
		// An object stored with Content-Encoding: gzip must arrive as it was listed.
		DisableCompression: true,
	}
	if client, ok := settings.HTTPClient.(*awshttp.BuildableClient); ok { // it has the roots of AWS_CA_BUNDLE
		transport.TLSClientConfig = &tls.Config{RootCAs: client.GetTransport().TLSClientConfig.RootCAs}
	}
	return transport
}

// watchedConn fails once nothing has moved for a while.
type watchedConn struct {
	net.Conn
	silence time.Duration
	raw     syscall.RawConn // or nil
}

func (c watchedConn) Read(p []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(c.silence)); err != nil {
		return 0, err
	}
	n, err := c.Conn.Read(p)
	if n >= longRead {
		network.DelayAcks(c.raw)
	}
	return n, err
}

// Write also extends the read that is already waiting for the reply.
func (c watchedConn) Write(p []byte) (int, error) {
	if err := c.SetDeadline(time.Now().Add(c.silence)); err != nil {
		return 0, err
	}
	network.DelayAcks(c.raw)
	return c.Conn.Write(p)
}
