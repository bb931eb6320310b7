package flotilla

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"time"
)

func init() { sql.Register("flotilla", Driver{}) }

// Driver is registered as "flotilla". Its data source is a database's URL, with these parameters:
//
//	authToken=T          Config.Token
//	node=URL             a further entry of Config.Nodes; may be repeated
//	onlyGivenNodes=true  Config.OnlyGivenNodes
//	timeout=30s          Config.Timeout
//	caFile=PATH          the authorities to trust, in PEM
type Driver struct {
	timeout time.Duration // that of the sql.DB which has returned it
}

// bounded gives a context without a deadline the timeout of a sql.DB, so that this covers the wait for one of its connections.
func bounded(ctx context.Context, db *sql.DB) (context.Context, context.CancelFunc) {
	d, _ := db.Driver().(Driver)
	if _, has := ctx.Deadline(); has || d.timeout == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, d.timeout)
}

// OpenConnector gives the database a [Client] of its own.
func (Driver) OpenConnector(source string) (driver.Connector, error) {
	config, name, err := parseSource(source)
	if err != nil {
		return nil, fmt.Errorf("flotilla: %w", err)
	}
	client, err := NewClient(config)
	if err != nil {
		return nil, err
	}
	return &database{client: client, name: name, closed: client.pools.closeIdle}, nil
}

// Open is for wrappers of drivers that do not know OpenConnector.
func (d Driver) Open(source string) (driver.Conn, error) {
	connector, err := d.OpenConnector(source)
	if err != nil {
		return nil, err
	}
	return connector.Connect(context.Background())
}

var databasePath = regexp.MustCompile(`^(.*)/db/([^/]+)/?$`)

// parseSource never quotes the whole source, which has the token.
func parseSource(source string) (config Config, name string, _ error) {
	u, err := url.Parse(source)
	if err != nil || !databasePath.MatchString(u.Path) {
		return config, "", errors.New("the data source must be a database's URL, as in https://HOST:PORT/db/NAME/?authToken=TOKEN")
	}
	parameters, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return config, "", fmt.Errorf("the parameters of the URL: %w", err)
	}
	path := databasePath.FindStringSubmatch(u.Path)
	u.Path, u.RawQuery, name = path[1], "", path[2]
	config.Nodes = append([]string{u.String()}, parameters["node"]...)
	for parameter := range parameters {
		switch value := parameters.Get(parameter); parameter {
		case "node":
		case "authToken":
			config.Token = value
		case "onlyGivenNodes":
			config.OnlyGivenNodes, err = strconv.ParseBool(value)
		case "timeout":
			config.Timeout, err = time.ParseDuration(value)
		case "caFile":
			config.TLS, err = trusting(value)
		default:
			err = errors.New("there are only authToken, node, onlyGivenNodes, timeout and caFile")
		}
		if err != nil {
			return config, "", fmt.Errorf("the parameter %.20q of the URL: %w", parameter, err)
		}
	}
	return config, name, nil
}

func trusting(caFile string) (*tls.Config, error) {
	pem, err := os.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s has no certificate in PEM", caFile)
	}
	return &tls.Config{RootCAs: roots}, nil
}
