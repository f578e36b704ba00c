package archive

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tallyhouse/tallyhouse/internal/lab/launch"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

const bucket, keyID, secretKey = "backups", "tester", "the-testers-secret"

// storage is a real SeaweedFS with one bucket.
type storage struct {
	*minio.Client
	process launch.Slot
	binary  func(testing.TB) string
}

func startStorage(t *testing.T) *storage {
	weed := longtest.Need(t, "../../.tools/seaweedfs/bin/weed", "make tools")
	dir := t.TempDir()
	users := filepath.Join(dir, "users.json")
	must(t, os.WriteFile(users, fmt.Appendf(nil,
		`{"identities":[{"name":"tester","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List"]}]}`, keyID, secretKey), 0o600))
	// It takes eight ports, so it gets an address of its own.
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(200), rand.IntN(256), 1+rand.IntN(254))
	cmd := exec.Command(weed, "server", "-ip", host, "-dir", dir, "-master.telemetry=false", "-master.electionTimeout=200ms",
		"-master.volumeSizeLimitMB=64", "-volume.max=50", "-volume.minFreeSpace=100MiB", "-filer.localSocket=filer.sock",
		"-s3", "-s3.config", users, "-s3.port.iceberg=0", "-s3.localSocket=s3.sock")
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "TMPDIR="+dir)
	s, log := &storage{binary: localtest.Binary}, filepath.Join(dir, "log")
	must(t, s.process.Start(cmd, log, func(error) {}))
	t.Cleanup(func() { s.process.Signal(syscall.SIGKILL); s.process.Wait() })

	var err error
	s.Client, err = minio.New(host+":8333", &minio.Options{Creds: credentials.NewStaticV4(keyID, secretKey, ""), MaxRetries: 1})
	must(t, err)
	for ctx := localtest.Context(t); ctx.Err() == nil && s.process.Running(); time.Sleep(100 * time.Millisecond) {
		s.MakeBucket(ctx, bucket, minio.MakeBucketOptions{})
		if _, err = s.PutObject(ctx, bucket, "ready", strings.NewReader("yes"), 3, minio.PutObjectOptions{}); err == nil {
			return s
		}
	}
	said, _ := os.ReadFile(log)
	t.Fatalf("the storage did not start: %v\n%s", err, said)
	return nil
}

func (s *storage) put(t *testing.T, key, content string) {
	_, err := s.PutObject(t.Context(), bucket, key, strings.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
	must(t, err)
}

func (s *storage) has(t *testing.T, key string) bool {
	_, err := s.StatObject(t.Context(), bucket, key, minio.StatObjectOptions{})
	return err == nil
}

// command is tallyhouse with this storage's address and key.
func (s *storage) command(t *testing.T, args ...string) *exec.Cmd {
	cmd := exec.Command(s.binary(t), args...)
	cmd.Env = []string{
		"TALLYHOUSE_S3_ENDPOINT=" + s.EndpointURL().String(), "AWS_ACCESS_KEY_ID=" + keyID, "AWS_SECRET_ACCESS_KEY=" + secretKey,
		"HOME=" + t.TempDir(), "TMPDIR=" + t.TempDir(),
	}
	return cmd
}

// run returns the standard output of a command that must succeed.
func (s *storage) run(t *testing.T, args ...string) string {
	t.Helper()
	cmd, complaints := s.command(t, args...), new(strings.Builder)
	cmd.Stderr = complaints
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s", args, err, complaints)
	}
	return string(out)
}

// list returns the places of an archive's backups.
func (s *storage) list(t *testing.T, archive string) (places []string) {
	t.Helper()
	for line := range strings.Lines(s.run(t, "backup", archive, "--list")) {
		places = append(places, strings.Fields(line)[0])
	}
	return places
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
