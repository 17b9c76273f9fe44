package e2e

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/fakes3"
)

// startBucket runs MinIO on loopback, gives the test's environment its keys, and returns the URL of a new bucket.
// Where minio is not installed (conda-forge has it as minio-server), a bucket in memory stands in.
func startBucket(t *testing.T) string {
	if _, err := exec.LookPath("minio"); err != nil {
		return fakes3.Start(t).URL
	}
	const user, password, region = "larch-test", "not-a-secret", "us-east-1"
	free, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	must(t, free.Close())
	addr := free.Addr().String()
	server := exec.CommandContext(t.Context(), "minio", "server", "--quiet", "--address", addr, t.TempDir())
	server.Env = []string{
		"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + user, "MINIO_ROOT_PASSWORD=" + password,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off",
	}
	must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // it has been killed

	owner, err := minio.New(addr, &minio.Options{Creds: credentials.NewStaticV4(user, password, ""), Region: region})
	must(t, err)
	eventually(t, func() error { return owner.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}) })
	t.Setenv("AWS_ACCESS_KEY_ID", user)
	t.Setenv("AWS_SECRET_ACCESS_KEY", password)
	t.Setenv("AWS_SESSION_TOKEN", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	return "s3://backups/shop?region=" + region + "&endpoint=http://" + addr
}

func TestBackupToS3SendsOnlyWhatIsNew(t *testing.T) {
	url := startBucket(t)
	source := start(t, devcluster.Config{Nodes: 1})
	values := make([]string, 100) // enough to need files
	for i := range values {
		values[i] = strings.Repeat(rand.Text(), 4000)
		source.send("SET", fmt.Sprint("k", i), values[i])
	}
	source.verb("split k5").prints()
	var first, second struct {
		Sent int `json:"sent_bytes"`
	}
	source.verb("backup --json " + url).decode(&first)
	source.script("DEL k0 -> 1")
	values[0] = "nil"
	eventually(t, func() error { // compactions may still be replacing files
		if source.verb("backup --json " + url).decode(&second); second.Sent > first.Sent/4 {
			return fmt.Errorf("the first backup sent %d bytes, and another %d", first.Sent, second.Sent)
		}
		return nil
	})
	var verified struct{ Covered []struct{ From string } }
	source.verb("restore --dry-run --json " + url).decode(&verified)
	source.verb("backup --keep latest " + url).prints()
	source.verb("restore --dry-run " + url + " --to " + verified.Covered[0].From).fails("does not cover")
	source.verb("backup " + strings.Replace(url, "backups", "mistyped", 1)).fails("bucket does not exist")

	c := start(t, devcluster.Config{Nodes: 3})
	c.verb("restore " + url).prints("2 ranges")
	c.killAll()
	for i, want := range values {
		if got := c.send("GET", fmt.Sprint("k", i)); got != want {
			t.Errorf("k%d is %.30s, and should be %.30s", i, got, want)
		}
	}
	c.verify()
}
