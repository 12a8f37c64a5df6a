package gateway_test

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

const moduleDirectory = "../.."

var buildGatewayOnce = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("go", "build", "-C", moduleDirectory, "-o", filepath.Dir(zephyrBinary), ".").CombinedOutput()
})

func buildGateway(t testing.TB) (binary string) {
	output, err := buildGatewayOnce()
	require.NoError(t, err, "%s", output)
	return filepath.Join(filepath.Dir(zephyrBinary), "s3gateway")
}

// gatewayProcess is the command, with a client of its own.
type gatewayProcess struct {
	*exec.Cmd
	t      testing.TB
	lines  *bufio.Scanner
	client *s3.Client
}

func (f *fixture) startProcess(binary string, arguments ...string) *gatewayProcess {
	return startProcess(f.t, binary, append(arguments, "--endpoint", f.endpoint, "--dir", f.directory, "--retention", "0")...)
}

func startProcess(t testing.TB, binary string, arguments ...string) *gatewayProcess {
	p := spawnProcess(t, binary, arguments...)
	p.client = newClient(p.readAfter("ready: "), credentials.NewStaticCredentialsProvider(accessKey, secretKey, ""))
	return p
}

// spawnProcess does not wait until the gateway is ready.
func spawnProcess(t testing.TB, binary string, arguments ...string) *gatewayProcess {
	p := &gatewayProcess{t: t, Cmd: exec.CommandContext(t.Context(), binary, append(arguments, "--listen", "127.0.0.1:0")...)}
	p.Env = append(os.Environ(), "S3GATEWAY_ACCESS_KEY="+accessKey, "S3GATEWAY_SECRET_KEY="+secretKey)
	output, err := p.StdoutPipe()
	require.NoError(t, err)
	p.Stderr, p.lines = p.Stdout, bufio.NewScanner(output)
	require.NoError(t, p.Start())
	return p
}

// readAfter returns the remainder of the next line of output that contains marker.
func (p *gatewayProcess) readAfter(marker string) string {
	for p.lines.Scan() {
		if _, remainder, isFound := strings.Cut(p.lines.Text(), marker); isFound {
			return remainder
		}
	}
	require.FailNow(p.t, "the gateway ended before it printed "+marker)
	return ""
}

func TestCommandReloadsOnSIGHUP(t *testing.T) {
	f := newFixture(t)
	command := f.startProcess(buildGateway(t))
	f.first = command.client

	require.NoError(t, command.Process.Signal(syscall.SIGHUP))
	command.readAfter("reloaded the certificates")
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
