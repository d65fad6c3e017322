#!/usr/bin/env bash
# The keepers can be replaced by gateways that have no history yet. Nothing says so, and history goes with the old ones.
source "$(dirname "$0")/../lib.sh"
source "$here/net.sh"

BLOCK=100ms BASE=1s found
start_all
python3 -c 'import os; print("to,amount"); [print(f"{os.urandom(32).hex()},100") for _ in range(20000)]' >bulk.csv
"$q" send --csv bulk.csv --from treasury --ref bulk --expect-total 2000000 --timeout 60s >bulk.log 2>&1 || no_scene "the payout failed: $(tail -n 1 bulk.log)"
keep_paying
sleep 5
stop_paying
last=$(state g1 height)
signers_dropped() { local n; for n in s1 s2 s3 s4 p1 p2; do ((10#$(ls $n/data/chain/bodies | head -n 1 | cut -d. -f1) > last)) || return 1; done; }
within 200 signers_dropped || no_scene "the signers keep the old blocks"

# Old history takes long to fetch: here 3 MB at 200 kbit/s, in place of terabytes.
control || { tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 200kbit && ip link set lo mtu 1500 &&
  tc filter add dev lo parent 1: u32 match ip src 127.0.0.2 flowid 1:1; } || no_scene "no tc"
for n in g1 g2; do socat "TCP-LISTEN:$(port_of $n),bind=127.0.0.2,fork,reuseaddr" "TCP:127.0.0.1:$(port_of $n)" 2>/dev/null & done
for n in g3 g4; do make_node $n && cp network/* $n && sed s/127.0.0.1/127.0.0.2/ g1/gateway.toml g2/gateway.toml >>$n/config.toml; done
start g3 g4
within 60 reaches g3 "$(state g1 height)" && within 60 reaches g4 "$(state g1 height)" || no_scene "the new gateways do not follow the chain"
! control || within 60 well g3 g4 || no_scene "the new gateways get no history"

propose move --remove-gateway g1 --remove-gateway g2 --add-gateway g3=g3/gateway.toml --add-gateway g4=g4/gateway.toml || no_scene "the proposal failed"
"$q" settings show move/proposal.json move/*.approval | tail -n 5
submit move --timeout 60s || holds "submit refuses, or the change waits"
crash g1 g2 # they are neither listed nor keepers, so their operators take them away
rm -r g1 g2 g1.bucket g2.bucket
tc qdisc del dev lo root 2>/dev/null

all_served() { [ "$(unserved g3)" = 0 ] || [ "$(unserved g4)" = 0 ]; }
within 40 all_served && within 20 well g3 g4 && holds "the new keepers have all history"
doctor g3
broken "submit passed, and final blocks are now in no bucket and on no disk: $(unserved g3) of $(wc -l <paid.jsonl) sampled receipts are gone"
