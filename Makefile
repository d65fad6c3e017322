# `make help` lists the targets.

GO ?= go
GOLANGCI_VERSION := v2.12.2
GOLANGCI := bin/golangci-lint-$(GOLANGCI_VERSION)
RELEASE ?= $(shell git describe --tags --always --dirty 2>/dev/null)
FUZZTIME ?= 10s

.PHONY: help build demo test test-short race lint format fuzz screenshot clean

help: ## list the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "  %-11s %s\n", $$1, $$2 }' $(MAKEFILE_LIST)

build: ## build bin/quillway
	$(GO) build -trimpath -ldflags "-X main.release=$(RELEASE)" -o bin/quillway ./cmd/quillway

demo: ## watch a small network survive a crash and a reorg
	$(GO) run ./cmd/quillway demo

# Tests on real processes build the program themselves, so Go's cache of test
# results cannot tell when it has changed.
test: ## run every test, those on real processes included
	$(GO) test -count=1 -timeout 30m ./...
	@$(GO) test -count=1 -short -v ./internal/lab/browser | grep -m1 -o 'the explorer was not tested.*' || true

test-short: ## run only the quick tests
	$(GO) test -short ./...

race: ## run the quick tests, and one devnet through its faults, under the race detector
	$(GO) test -race -short ./...
	$(GO) test -race -count=1 -run TestNothingConfirmedIsLost ./internal/lab/devnet

lint: $(GOLANGCI) ## run the linters
	$(GOLANGCI) run

format: $(GOLANGCI) ## format the code
	$(GOLANGCI) fmt

fuzz: ## run each fuzz test for FUZZTIME
	@set -e; for package in $$($(GO) list ./...); do \
		for target in $$($(GO) test -list '^Fuzz' $$package | grep '^Fuzz'); do \
			echo "$$package $$target"; \
			$(GO) test -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZTIME) $$package; \
		done; \
	done

screenshot: build ## take docs/images/explorer.png again; needs Chromium
	$(GO) run ./internal/lab/browser/screenshot bin/quillway docs/images/explorer.png

clean: ## remove what was built
	rm -rf bin

$(GOLANGCI):
	GOBIN=$(CURDIR)/bin $(GO) install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_VERSION)
	mv bin/golangci-lint $@
