package console

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"time"

	"bulkhead/internal/base/pki"
)

// Client reads members' HTTP ports.
type Client struct {
	password string
	http     http.Client
}

// NewClient uses the monitor password and the authority in certs.
func NewClient(certs pki.Dir) (*Client, error) {
	password, err := certs.MonitorPassword()
	if err != nil {
		return nil, err
	}
	config, err := pki.Client(certs.CAFile())
	if err != nil {
		return nil, err
	}
	return &Client{password, http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{TLSClientConfig: config}}}, nil
}

// URL is the root of the HTTP port at addr.
func URL(addr string) string {
	if host, _, _ := net.SplitHostPort(addr); pki.Loopback(host) {
		return "http://" + addr
	}
	return "https://" + addr
}

// Usage asks the member at addr.
func (c *Client) Usage(ctx context.Context, addr string) (usage Usage, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, URL(addr)+"/usage", nil)
	if err != nil {
		return usage, err
	}
	request.SetBasicAuth(User, c.password)
	response, err := c.http.Do(request)
	if err != nil {
		return usage, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return usage, fmt.Errorf("%s: %s", request.URL, response.Status)
	}
	err = json.NewDecoder(response.Body).Decode(&usage)
	return usage, err
}
