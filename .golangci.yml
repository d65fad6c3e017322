version: "2"

run:
  timeout: 30m # CI runs it at the lowest priority, beside the tests

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - gocheckcompilerdirectives
    - misspell
    - nolintlint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    staticcheck:
      checks: [all, "-QF*"] # those are an editor's offers, not findings
    depguard:
      rules:
        product-code-knows-nothing-of-the-lab:
          files: ["$all", "!$test", "!**/internal/lab/**", "!**/internal/cli/**", "!**/bench/**"]
          deny:
            - pkg: github.com/tallyport/quillway/internal/lab
              desc: faults enter through the disk and network interfaces, never through node code
        public-packages-stand-alone:
          files: ["**/ledger/**", "**/client/**"] # their tests too, since a wallet's `go mod tidy` fetches what those import
          deny:
            - pkg: github.com/tallyport/quillway/internal
              desc: wallets must be able to check a receipt without a node's code
        the-rules-are-pure:
          files: ["**/internal/tenure/*.go", "!$test"]
          deny:
            - { pkg: os, desc: the rules touch no disk }
            - { pkg: net, desc: the rules touch no socket }
            - { pkg: sync, desc: the rules start no goroutine }
            - { pkg: math/rand, desc: a failing seed must replay exactly }
  exclusions:
    presets: [std-error-handling]
    paths: [node_modules]
    rules:
      - { path: ^test/record/, linters: [errcheck] } # it signals dead processes and reads broken replies on purpose

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/tallyport/quillway]
