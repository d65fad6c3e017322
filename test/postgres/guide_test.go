package postgres_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallyport/quillway/internal/lab/devnet"
)

const guide = "../../docs/wallets/postgres.md"

// What the examples take from the guide's first page.
const (
	goPrelude = `package main
import ("context"; "fmt"; "os"; "time"; "github.com/jackc/pgx/v5"; "github.com/jackc/pgx/v5/pgxpool")
import ("github.com/tallyport/quillway/client"; "github.com/tallyport/quillway/client/postgres"; "github.com/tallyport/quillway/ledger")
func check(err error) { if err != nil { panic(err) } }
func main() {
ctx := context.Background()
file, _ := os.ReadFile(os.Getenv("GENESIS"))
genesis, _ := ledger.ParseGenesis(file)
c, _ := client.New(client.Config{Gateways: []string{os.Getenv("GATEWAY")}, Genesis: genesis})
`
	typeScriptPrelude = `import { readFileSync } from "node:fs";
import { Client, Genesis, PrivateKey } from "@tallyport/quillway";
const genesis = new Genesis(readFileSync(process.env.GENESIS!, "utf8"));
const client = new Client({ gateways: [process.env.GATEWAY!], genesis });
`
)

func examples(language string) (program string) {
	for _, block := range regexp.MustCompile("(?ms)^```"+language+"\n(.*?)^```").FindAllSubmatch(must(os.ReadFile(guide)), -1) {
		program += string(block[1])
	}
	return program
}

func (s *service) printsAsItSays(program string, command *exec.Cmd) {
	command.Env = append(os.Environ(), "DATABASE_URL="+s.url, "GENESIS="+devnet.GenesisFile(s.network.Dir), "GATEWAY="+s.network.Manifest().Gateways[0])
	output, err := command.CombinedOutput()
	require.NoError(s, err, "%s", output)
	promises := regexp.MustCompile(`prints: (.*)`).FindAllStringSubmatch(program, -1)
	require.NotEmpty(s, promises)
	for _, promise := range promises {
		require.Contains(s, strings.Split(string(output), "\n"), promise[1])
	}
}

func TestTheGuidesExamplesPrintWhatTheySay(t *testing.T) {
	lab := newLab(t)
	server := startServer(t)
	s, source := lab.newService(t, server), filepath.Join(t.TempDir(), "guide.go")
	require.NoError(t, os.WriteFile(source, []byte(goPrelude+examples("go")+"}\n"), 0o600))
	s.printsAsItSays(examples("go"), exec.CommandContext(s.ctx, "go", "run", source))

	s = lab.newService(t, server)
	program := strings.NewReplacer("@tallyport/quillway/postgres", "./src/postgres.ts", "@tallyport/quillway", "./src/index.ts").Replace(typeScriptPrelude + examples("ts"))
	s.printsAsItSays(program, exec.CommandContext(s.ctx, "node", bundle(t, program)))
}
