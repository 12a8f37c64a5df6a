package gateway_test

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/require"
)

const moduleDirectory = "../.."

func TestCommandReloadsOnSIGHUP(t *testing.T) {
	f, binary := newFixture(t), filepath.Join(t.TempDir(), "s3gateway")
	build, err := exec.Command("go", "build", "-C", moduleDirectory, "-o", binary, ".").CombinedOutput()
	require.NoError(t, err, "%s", build)
	command := exec.CommandContext(t.Context(), binary, "--endpoint", zephyrEndpoint, "--dir", f.directory, "--listen", "127.0.0.1:0")
	command.Env = append(os.Environ(), "S3GATEWAY_ACCESS_KEY="+accessKey, "S3GATEWAY_SECRET_KEY="+secretKey)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	lines := bufio.NewScanner(output)
	readAfter := func(marker string) string {
		for lines.Scan() {
			if _, remainder, isFound := strings.Cut(lines.Text(), marker); isFound {
				return remainder
			}
		}
		require.FailNow(t, "the gateway ended before it printed "+marker)
		return ""
	}
	f.first = newClient(readAfter("ready: "), credentials.NewStaticCredentialsProvider(accessKey, secretKey, ""))

	require.NoError(t, command.Process.Signal(syscall.SIGHUP))
	readAfter("reloaded the certificates")
	f.putObject("key", "body")
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
}

func TestModuleHasNoDirectiveThatGoInstallRefuses(t *testing.T) {
	output, err := exec.Command("go", "-C", moduleDirectory, "mod", "edit", "-json").Output()
	require.NoError(t, err)
	var module struct{ Replace, Exclude []any }
	require.NoError(t, json.Unmarshal(output, &module))
	require.Zero(t, module)
}
