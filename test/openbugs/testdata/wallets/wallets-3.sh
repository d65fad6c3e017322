#!/usr/bin/env bash
# In a currency with a freezer, one hung spare gateway keeps a wallet from paying new accounts, though its first gateway is well.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene; for_clients
q send dev:40@MXN 60000MXN --from firm >/dev/null || no_scene "no pesos"
control || kill -STOP "$(pid_of gateway-1)"
node "$here/payroll.mjs" store.jsonl 1 3000 # shown, but not judged
paid=$(node "$here/payroll.mjs" store.jsonl 1200 60000) || no_scene "the program failed"
((paid == 1200)) || broken "two tries of a minute each paid $paid of 1,200 rows"
holds "all rows were paid"
