#!/usr/bin/env bash
# If the base role's clock was ahead for a moment, receipts that are saved as final later stop verifying at the next change of signers.
source "$(dirname "$0")/../lib.sh"
source "$here/net.sh"

source "$here/clock.sh"

BASE=2s found
start_all
misdate_base # for 5 s; from then on every clock is right
id=$("$q" send alice 100 --from treasury --json | jq -r .id)
"$q" receipt "$id" --wait final --base $base_url -o rent.receipt --timeout 60s >/dev/null && "$q" verify rent.receipt --base $base_url >/dev/null || no_scene "no final receipt"
sleep 5
make_node s5 && cp network/genesis.json s5 && start s5
change rotate --replace s4=s5/signer.json && "$q" signers export --out list || no_scene "the change of signers failed"

"$q" verify rent.receipt --signers list --base $base_url >verify.log 2>&1 && holds "the final receipt still verifies"
broken "an honest final receipt no longer verifies: $(tail -n 1 verify.log)"
