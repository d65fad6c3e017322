#!/usr/bin/env bash
# After every node loses its data, a chain that is older than trace_blocks takes up to a second for each of its last anchors.
# A small trace_blocks stands in for age. With CONTROL=1 it is left alone.
source "$(dirname "$0")/../lib.sh"
start_devnet --regions --signers 4 --accounts 100 --block-interval 200ms --base-interval 500ms
gateway=$(net 'gateways[0]')
control || sed -i '1i trace_blocks = 100' "$scratch"/net/{signer,producer,gateway}-*/config.toml
has_aged() { (($(curl -s "$gateway/v1/status" | jq .base.height) >= 200)); }
within 200 has_aged || no_scene "the base chain is too slow"

fault() { "$quillway" fault --dir "$scratch/net" "$@" >/dev/null || no_scene "the fault $1 failed"; }
fault kill nodes="$(net "','.join(n['name'] for n in nodes if n['role'] != 'base')")"
rm -r "$scratch"/net/{signer,producer,gateway}-*/data
fault heal
began=$SECONDS
"$quillway" send dev:2 1 --from dev:1 --timeout 5m >/dev/null 2>&1 || broken "no payment was confirmed in 5 minutes"
((SECONDS - began <= 60)) || broken "the first payment took $((SECONDS - began)) s"
holds "the first payment took $((SECONDS - began)) s"
