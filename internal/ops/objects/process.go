package objects

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/shlex"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// This file runs an AWS profile's credential_process as Amazon's tools do. The library's own way refuses a program
// without arguments, knows no quotes, and runs it again for every request if its keys do not expire.

// profileProcess returns the profile's credential_process, or "" if the profile gets its keys in another way, which
// comes first. It leaves files that cannot be read to the library, which reports them.
func profileProcess() string {
	home, _ := os.UserHomeDir() // without one, only the variables can name the files
	profile := cmp.Or(os.Getenv("AWS_PROFILE"), "default")
	settings := map[string]string{}
	read := func(variable, usualName, section string) {
		options := ini.LoadOptions{PreserveSurroundedQuote: true, SpaceBeforeInlineComment: true}
		path := os.Getenv(variable)
		if path == "" && home != "" {
			path = filepath.Join(home, ".aws", usualName)
		}
		if file, err := ini.LoadSources(options, path); err == nil {
			maps.Copy(settings, file.Section(section).KeysHash())
		}
	}
	if profile == "default" {
		read("AWS_CONFIG_FILE", "config", profile)
	}
	read("AWS_CONFIG_FILE", "config", "profile "+profile)
	read("AWS_SHARED_CREDENTIALS_FILE", "credentials", profile)
	for name, value := range settings {
		isOtherWay := name == "aws_access_key_id" || name == "aws_secret_access_key" || strings.HasPrefix(name, "sso_")
		if isOtherWay && value != "" {
			return ""
		}
	}
	return settings["credential_process"]
}

// processKeys is a credentials.Provider. The library calls it under a lock.
type processKeys struct {
	commandLine string
	renewal     credentials.Expiry
	neverExpire bool
}

func (p *processKeys) IsExpired() bool { return !p.neverExpire && p.renewal.IsExpired() }

func (p *processKeys) Retrieve() (credentials.Value, error) { return p.RetrieveWithCredContext(nil) }

func (p *processKeys) RetrieveWithCredContext(*credentials.CredContext) (none credentials.Value, _ error) {
	words, err := shlex.Split(p.commandLine)
	if err != nil || len(words) == 0 {
		return none, errors.New("the AWS profile's credential_process cannot be run: " +
			"name a program, and close each quote")
	}
	output, err := exec.Command(words[0], words[1:]...).Output()
	if failed, ran := errors.AsType[*exec.ExitError](err); ran {
		return none, fmt.Errorf("the AWS profile's credential_process failed: %w: %.300q",
			err, bytes.TrimSpace(failed.Stderr))
	} else if err != nil {
		return none, fmt.Errorf("the AWS profile's credential_process cannot be run: %w", err)
	}
	var keys struct {
		AccessKeyID, SecretAccessKey, SessionToken string
		Expiration                                 time.Time
	}
	if err := json.Unmarshal(output, &keys); err != nil || keys.AccessKeyID == "" || keys.SecretAccessKey == "" {
		return none, errors.New("the AWS profile's credential_process must print JSON " +
			"with AccessKeyId and SecretAccessKey, and any Expiration in RFC 3339")
	}
	if p.neverExpire = keys.Expiration.IsZero(); !p.neverExpire {
		p.renewal.SetExpiration(keys.Expiration, credentials.DefaultExpiryWindow)
	}
	return credentials.Value{
		AccessKeyID: keys.AccessKeyID, SecretAccessKey: keys.SecretAccessKey, SessionToken: keys.SessionToken,
		Expiration: keys.Expiration, SignerType: credentials.SignatureV4,
	}, nil
}
