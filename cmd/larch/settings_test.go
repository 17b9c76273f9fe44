package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnUnknownSettingIsNeverIgnoredInSilence(t *testing.T) {
	const kubernetes = "LARCH_SERVICE_HOST=10.0.0.1 LARCH_SERVICE_PORT=7400 LARCH_SERVICE_PORT_RESP=7401 " +
		"LARCH_PORT=tcp://10.0.0.1:7400 LARCH_PORT_7400_TCP_ADDR=10.0.0.1 LARCH_RESP_PORT=tcp://10.0.0.2:7401"
	for _, test := range []struct{ line, environment, refusal, warning string }{
		{"start --data d", "LARCH_MEMROY=8GiB", "LARCH_MEMORY", ""},
		{"start --data d", "LARCH_zone=a", "LARCH_ZONE", ""},
		{"stock get k", "LARCH_ADR=a:1", "LARCH_ADDR", ""},
		{"status", "LARCH_CLUSTERID=1", "LARCH_CLUSTER_ID", ""},
		{"status", "LARCH_CLUSTER=1", "", "LARCH_CLUSTER_ID?"},
		{"start --data d", "LARCH_CLUSTER=1", "", "LARCH_CLUSTER_ID?"},
		{"status", "LARCH_CLUSTER=cluster.json LARCH_CLUSTER_ID=1", "", ""},
		{"bench", "LARCH_CLUSTER=cluster.json", "", ""},
		{"status --addr a:1", "LARCH_ADDRS=a:1", "", "LARCH_ADDR?"},
		{"status", "LARCH_ADDR=a:1 LARCH_ADDR2=b:1", "", "LARCH_ADDR?"},
		{"status", "LARCH_MEMROY=8GiB", "", "LARCH_MEMORY?"},
		{"start --data d", "LARCH_PORT=7400", "", "LARCH_PORT"},
		{"dev --dir d", "LARCH_BIN=/bin/larch", "", "LARCH_BIN"},
		{"status", "LARCH_MEMORY=8GiB LARCH=x PATH=/bin LARCH_CA_FILE=ca.crt", "", ""},
		{"start --data d", kubernetes, "", ""},
	} {
		chosen, err := newParser().Parse(strings.Fields(test.line))
		if err != nil {
			t.Fatal(err)
		}
		found, err := checkEnvironment(chosen, strings.Fields(test.environment))
		refusedRightly := (err == nil) == (test.refusal == "") && strings.Contains(fmt.Sprint(err), test.refusal)
		warnedRightly := (found == nil) == (test.warning == "") && strings.Contains(fmt.Sprint(found), test.warning)
		if !refusedRightly || !warnedRightly {
			t.Errorf("%s larch %s: the error is %v, and the warnings are %q", test.environment, test.line, err, found)
		}
	}
}

func TestAddressesAreReadAsPeopleWriteThem(t *testing.T) {
	parse := func(flag string, args ...string) string {
		chosen, err := newParser().Parse(args)
		if err != nil {
			return err.Error()
		}
		for _, f := range chosen.Flags() {
			if f.Name == flag {
				return fmt.Sprintf("%q", f.Target.Interface())
			}
		}
		return ""
	}
	const both, refused = `["a:7400" "[::1]:7400"]`, "write it as HOST:PORT"
	if got := parse("addr", "status", "--addr", "a:7400", "--addr", "[::1]:7400"); got != both {
		t.Errorf("a repeated flag gave %s", got)
	}
	for given, want := range map[string]string{
		"a:7400, [::1]:7400": both, " a:7400 [::1]:7400\r\n": both, "a:7400,[::1]:7400,": both,
		"a": refused, "redis://a:7401": refused, "a:7400;b:7400": refused, "a:74000": refused,
	} {
		t.Setenv("LARCH_JOIN", given)
		for _, got := range []string{parse("addr", "status", "--addr", given), parse("join", "start", "--data", "d")} {
			if !strings.Contains(got, want) {
				t.Errorf("%q gave %s, want %s", given, got, want)
			}
		}
	}
}
