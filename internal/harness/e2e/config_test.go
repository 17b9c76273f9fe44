package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

func TestTheIDWindowIsGivenToInitAndChangedWhileTheClusterServes(t *testing.T) {
	t.Parallel()
	c := connect(t, devtest.Launch(t, devcluster.Config{}))
	c.verb("init --id-window 600").fails("with its unit")
	c.verb("init --id-window 10m").prints("an id window of 10m0s")
	must(t, c.Init(bounded(t)))
	joined, err := c.Add(bounded(t))
	must(t, err)
	larch(t, "", "status", "--addr", joined.Addr).prints("an id window of 10m0s")
	c.script("STOCK.ADD sku 5 delivery -> 5")

	for line, why := range map[string]string{
		"set id-window 0s": "at least 1s", "set id-window 0d": "at least 1s", "set id-window 31d": "at most 720h",
		"set id-window 3600": "with its unit", "set id-window 99999999d": "with its unit",
		"set replicas 5": "only 4 are in service", "set replicas 1": "3 or 5", "set replicas many": "3 or 5",
		"set window 1h": "there are id-window", "get window": "no setting",
	} {
		c.verb("config " + line).fails(why)
	}
	c.verb("config get").prints("id-window", "10m0s", "replicas")
	c.verb("config set id-window 2d").prints("is now 48h0m0s, and was 10m0s")
	c.verb("config set id-window 48h").prints("already")

	c.killAll()
	c.script("STOCK.ADD sku 5 delivery -> 5")
	eventually(t, func() error { return c.verb("config get").err })
	var settings map[string]string
	if c.verb("config get --json").decode(&settings); settings["id-window"] != "48h0m0s" || settings["replicas"] != "3" {
		t.Errorf("after a restart the settings are %v", settings)
	}
}

func TestAChangeOfASettingThatComesLateUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	conn, err := grpc.NewClient(c.Node(0).Addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	node := adminpb.NewAdminClient(conn)
	list, err := node.ListSettings(bounded(t), &adminpb.SettingFilter{Name: "id-window"})
	must(t, err)
	c.verb("config set id-window 1s").prints()
	c.verb("config set id-window 12h").prints()
	late := &adminpb.SettingChange{Name: "id-window", Value: "1s", Version: list.Settings[0].Version}
	if _, err := node.ChangeSetting(bounded(t), late); err == nil {
		t.Error("the late change was taken")
	}
	c.verb("config get id-window").prints("12h")
}

func TestOnlyAnAdminChangesASetting(t *testing.T) {
	t.Parallel()
	c := startSecureOf(t, 1)
	const set = "config set id-window 1h --certs %s --token %s"
	c.verb(fmt.Sprintf(set, c.ca, c.token("till --role write"))).fails("admin")
	c.verb(fmt.Sprintf(set, c.ca, c.token("ann --role admin"))).prints("was 24h")
}

func TestStatusWarnsBeforeIDsOutgrowTheDiskAndAShorterWindowFreesAFullOne(t *testing.T) {
	t.Parallel()
	free := filepath.Join(t.TempDir(), "free")
	c := start(t, devcluster.Config{Flags: []string{"--tune", "free-bytes-file=" + free, "--tune", "save-period=200ms"}})
	made := 0
	deliver := func() (s adminclient.Status) {
		batch := c.ports[0].Pipeline()
		for range 1000 {
			made++
			batch.Do(t.Context(), "STOCK.ADD", fmt.Sprint("sku", made%50), 1, fmt.Sprint(made, strings.Repeat("-", 100)))
		}
		_, err := batch.Exec(t.Context())
		must(t, err)
		c.verb("status --json").decode(&s)
		return s
	}
	if s := deliver(); s.Warnings == nil || len(s.Warnings) > 0 {
		t.Fatalf("with room to spare, the warnings are %#v", s.Warnings)
	}

	must(t, os.WriteFile(free, fmt.Append(nil, 1<<30+20<<20), 0o600)) // the reserve, and a little
	eventually(t, func() error {
		if s := deliver(); !strings.Contains(fmt.Sprint(s.Warnings), "the ids will outgrow") {
			return fmt.Errorf("there is no warning about the ids: %+v", s)
		}
		return nil
	})
	shown := c.verb("status --wait 30s").prints("WARNING: On n", "will outgrow the disk", "larch config set id-window")
	advises := regexp.MustCompile(`id-window \d+[sm]`).MatchString(shown.stdout)
	if strings.Contains(shown.stdout, "nearly full") || !advises {
		t.Errorf("the warning came late, or advises no window that fits:\n%s", shown.stdout)
	}

	must(t, os.WriteFile(free, fmt.Append(nil, 100<<20), 0o600))
	c.awaitStatus("full disks", func(s adminclient.Status) bool {
		return s.Nodes[0].Note != "" && s.Nodes[1].Note != "" && s.Nodes[2].Note != "" && s.Nodes[0].IDBytes > 100_000
	})
	c.verb("config set id-window 1s").prints("is now 1s")
	c.awaitStatus("no ids", func(s adminclient.Status) bool {
		return s.Nodes[0].IDBytes+s.Nodes[1].IDBytes+s.Nodes[2].IDBytes == 0
	})
}
