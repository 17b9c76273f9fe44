package objects

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// This file reads the settings by which Amazon's own tools reach a bucket.

// addressingStyles are the values of a URL's option "addressing". Without it, the bucket's name goes into the host for
// the providers that the library knows to want that, and into the path for any other.
var addressingStyles = map[string]minio.BucketLookupType{
	"": minio.BucketLookupAuto, "virtual": minio.BucketLookupDNS, "path": minio.BucketLookupPath,
}

var errNoKeys = errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or put keys in ~/.aws/credentials")

// findKeys returns the keys of the environment, or else those of the AWS profile. It does not use the library's chain
// of providers, which drops their errors and then sends requests unsigned.
func findKeys() (*credentials.Credentials, error) {
	keys := credentials.NewEnvAWS()
	found, err := keys.GetWithContext(nil)
	if found.AccessKeyID == "" && found.SecretAccessKey == "" {
		if commandLine := profileProcess(); commandLine != "" {
			keys = credentials.New(&processKeys{commandLine: commandLine})
			_, err = keys.GetWithContext(nil)
			return keys, err
		}
		keys = credentials.NewFileAWSCredentials("", "")
		found, err = keys.GetWithContext(nil)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("the AWS profile gives no keys (%w): %w", err, errNoKeys)
	case found.AccessKeyID == "" || found.SecretAccessKey == "":
		return nil, errNoKeys
	}
	return keys, nil
}

// newTransport returns one that trusts the authorities in AWS_CA_BUNDLE, if that is set, in place of the system's.
func newTransport(secure bool) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(secure)
	bundle := os.Getenv("AWS_CA_BUNDLE")
	if err != nil || !secure || bundle == "" {
		return transport, err
	}
	certificates, err := os.ReadFile(bundle)
	if err != nil {
		return nil, fmt.Errorf("AWS_CA_BUNDLE: %w", err)
	}
	transport.TLSClientConfig.RootCAs = x509.NewCertPool()
	if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("AWS_CA_BUNDLE: %s has no certificate in PEM form", bundle)
	}
	return transport, nil
}
