package objects

import (
	"context"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/larchkv/larch/internal/harness/fakes3"
)

func writeFile(t *testing.T, text string) (path string) {
	path = filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestAPrivateAuthorityIsTrustedThroughItsBundle(t *testing.T) {
	server := httptest.NewTLSServer(fakes3.Start(t))
	defer server.Close()
	location := "s3://backups/shop?endpoint=" + server.URL
	t.Setenv("AWS_CA_BUNDLE", "")
	if err := open(t, location).Put(t.Context(), "a", nil); err == nil {
		t.Error("a server with an unknown authority is trusted")
	}
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	t.Setenv("AWS_CA_BUNDLE", writeFile(t, string(authority)))
	must(t, holds(t.Context(), stock(t, open(t, location)), "a/1", "of a/1"))

	for _, bad := range []string{writeFile(t, "no certificate"), filepath.Join(t.TempDir(), "missing")} {
		t.Setenv("AWS_CA_BUNDLE", bad)
		if _, err := Open(location, 0); err == nil || !strings.Contains(err.Error(), "AWS_CA_BUNDLE") {
			t.Errorf("with a bad bundle: %v", err)
		}
	}
}

func TestAProfileThatGivesNoKeysSaysWhy(t *testing.T) {
	bucket := fakes3.Start(t)
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY", "AWS_PROFILE"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	process := func(script string) string { return "credential_process = sh " + writeFile(t, script) }
	for setting, want := range map[string]string{
		"credential_process = " + t.TempDir() + "/missing get": "credential_process cannot be run",
		process("echo session expired >&2; exit 3"):            `credential_process failed: exit status 3: "session expired"`,
		"aws_access_key_id = half":                             "partial static credentials",
		"":                                                     "set AWS_ACCESS_KEY_ID",
	} {
		t.Setenv("AWS_SHARED_CREDENTIALS_FILE", writeFile(t, "[default]\n"+setting+"\n"))
		if _, err := Open(bucket.URL, 0); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with %q: got %v, not %q", setting, err, want)
		}
	}
	works := process(`echo '{"Version": 1, "AccessKeyId": "larch-test", "SecretAccessKey": "not-a-secret"}'`)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", writeFile(t, "[default]\n"+works+"\n"))
	must(t, holds(t.Context(), stock(t, open(t, bucket.URL)), "a/1", "of a/1"))
}

func TestTheBucketIsNamedWhereItsServerWantsIt(t *testing.T) {
	fakes3.Start(t) // for its keys
	asked := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { asked <- r.Host + r.URL.Path }))
	defer server.Close()
	// Every host name leads to the test's own server, and none is looked up.
	usual := minio.DefaultTransport
	defer func() { minio.DefaultTransport = usual }()
	minio.DefaultTransport = func(bool) (*http.Transport, error) {
		return &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			return net.Dial("tcp", server.Listener.Addr().String())
		}}, nil
	}
	const location = "s3://backups/shop?endpoint=http://store.test"
	for option, want := range map[string]string{
		"":                    "store.test/backups/shop/a",
		"&addressing=path":    "store.test/backups/shop/a",
		"&addressing=virtual": "backups.store.test/shop/a",
	} {
		must(t, open(t, location+option).Put(t.Context(), "a", nil))
		if got := <-asked; got != want {
			t.Errorf("with %q the request is for %s, not %s", option, got, want)
		}
	}
	t.Setenv("AWS_REGION", "")
	t.Setenv("AWS_DEFAULT_REGION", "")
	for _, host := range []string{"s3.eu-west-1.amazonaws.com", "s3.dualstack.eu-west-1.amazonaws.com"} {
		must(t, open(t, "s3://backups/shop?endpoint=http://"+host).Put(t.Context(), "a", nil))
		if got := <-asked; got != "backups."+host+"/shop/a" {
			t.Errorf("the request for %s is for %s", host, got)
		}
	}
	if _, err := Open(location+"&addressing=dns", 0); err == nil {
		t.Error("an unknown style is accepted")
	}
}

func TestACredentialProcessIsRunAsAmazonsToolsRunIt(t *testing.T) {
	bucket, folder := fakes3.Start(t), filepath.Join(t.TempDir(), "shop scripts")
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_PROFILE", "shop")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	must(t, os.Mkdir(folder, 0o700))
	program, runs := filepath.Join(folder, "keys"), filepath.Join(folder, "runs")
	must(t, os.WriteFile(program, []byte(`#!/bin/sh
echo "[$1]" >> '`+runs+`'
echo '{"Version": 1, "AccessKeyId": "larch-test", "SecretAccessKey": "not-a-secret"'$2'}'
`), 0o700))
	for arguments, want := range map[string]string{
		``: "[]\n", ` "shop backups"`: "[shop backups]\n",
		` lasting ',"Expiration":"2999-01-01T00:00:00Z"'`: "[lasting]\n",
		` expired ',"Expiration":"2001-01-01T00:00:00Z"'`: strings.Repeat("[expired]\n", 3),
	} {
		t.Setenv("AWS_CONFIG_FILE", writeFile(t, "[profile shop]\ncredential_process = \""+program+`"`+arguments+"\n"))
		store := open(t, bucket.URL)
		must(t, store.Put(t.Context(), "a", nil))
		must(t, store.Put(t.Context(), "b", nil))
		if got, _ := os.ReadFile(runs); string(got) != want {
			t.Errorf("with %q the runs were %q, not %q", arguments, got, want)
		}
		must(t, os.Remove(runs))
	}
}

func TestADeleteSucceedsWhereTheServerRefusesAMissingObject(t *testing.T) {
	fakes3.Start(t) // for its keys
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}))
	defer server.Close()
	must(t, open(t, "s3://backups/shop?endpoint="+server.URL).Delete(t.Context(), "a"))
}

func TestAnotherMachinesFolderIsNotTakenForALocalOne(t *testing.T) {
	for location, isLocal := range map[string]bool{
		"ann@nas:/backups": false, "ann@nas:backups": false, "nas:/backups": false, "nas:": false,
		"./nas:/backups": true, "shop-14:00": true, "/mnt/ann@nas:/backups": true,
	} {
		if _, err := Open(location, 0); (err == nil) != isLocal {
			t.Errorf("%s: %v", location, err)
		}
	}
}
