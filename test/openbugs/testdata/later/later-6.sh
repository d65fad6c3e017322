#!/bin/bash
# Once signers are set to retention = "all", as the guide advises, submit lets the last keepers go though nobody else has their history.
source "$(dirname "$0")/../lib.sh"
source "$here/net.sh"

BLOCK=100ms BASE=1s found
start_all
keep_paying
sleep 5
stop_paying
last=$(state g1 height)
signers_dropped() { local n; for n in s1 s2 s3 s4 p1 p2; do ((10#$(ls $n/data/chain/bodies | head -n 1 | cut -d. -f1) > last)) || return 1; done; }
within 200 signers_dropped || no_scene "the signers keep the old blocks"

# The old keepers are off for the move, with whole buckets. That stands for a fetch of terabytes which is not done yet.
for n in g3 g4; do make_node $n && cp network/* $n && cat g1/gateway.toml g2/gateway.toml >>$n/config.toml; done
stop g1 g2
for n in s1 s2 s3 s4; do
  control || { sed -i '/^retention/d' $n/config.toml; setting $n 'retention = "all"'; }
  stop $n; start $n
  within 60 reaches $n $(($(state p1 height) + 30)) || no_scene "$n did not come back: $(tail -n 1 $n.log)"
done
start g3 g4
within 60 reaches g3 "$(state p1 height)" && within 60 reaches g4 "$(state p1 height)" || no_scene "the new gateways do not follow the chain"
QUILLWAY_GATEWAYS=$(api_of g3),$(api_of g4)

propose move --remove-gateway g1 --remove-gateway g2 --add-gateway g3=g3/gateway.toml --add-gateway g4=g4/gateway.toml || no_scene "the proposal failed"
submit move --timeout 90s || holds "submit refuses, or the change waits"
rm -r g1 g2 g1.bucket g2.bucket
all_served() { [ "$(unserved g3)" = 0 ] || [ "$(unserved g4)" = 0 ]; }
within 20 all_served && holds "the new keepers have all history"
doctor s1
broken "submit passed with no --force, though only the old buckets had history: $(unserved g3) of $(wc -l <paid.jsonl) receipts are gone"
