// Package deploy holds the files that an operator installs beside the program, and their tests.
package deploy

import _ "embed"

// HAProxy is haproxy.cfg, so that drills run the very file that is shipped.
//
//go:embed haproxy.cfg
var HAProxy []byte
