#!/usr/bin/env bash
# Last balances that are cut just before the last row's state release a frozen account, if the founder follows genesis's advice.
source "$(dirname "$0")/../lib.sh"
source "$here/net.sh"

for key in treasury payer freezer; do "$q" keys new $key >/dev/null 2>&1 && echo "$("$q" keys show $key),1000.00"; done >balances.csv
terms=USD,decimals=2,min-fee=0.01,reserve=0.10,freezer=freezer nodes="base s1 p1 g1 g2"
found --currency $terms
start_all
{ "$q" send bob 1.00 --from treasury && "$q" send alice 700.00 --from treasury && "$q" freeze alice --key freezer; } >/dev/null 2>&1 || no_scene "a transfer failed"
crash s1; sleep 1; stop p1 g1 g2
for n in p1 g1 g2; do "$q" last-balances tip --config $n/config.toml --out $n.tip >/dev/null; done
"$q" last-balances write ./*.tip --config g1/config.toml --lost s1 >/dev/null && tail -n 1 last.csv | grep -q ',frozen$' || no_scene "the last row is not frozen"
stop base
control || truncate -s -8 last.csv

rm -r $nodes network g?.bucket
for n in $nodes; do make_node "$n"; done
"$q" genesis --name second --balances last.csv --expect-total 3000.00 --out network --currency $terms --block-interval 250ms \
  s1/signer.json p1/producer.json g?/gateway.toml base/base.json >said.log 2>&1 || holds "genesis refuses the file: $(tail -n 1 said.log)"
for n in $nodes; do cp network/* "$n"; done
start_all
"$q" send bob 600.00 --from alice --timeout 15s >sent.log 2>&1 && broken "Alice was frozen, and on the new network she has paid 600.00 USD"
grep -q frozen sent.log || no_scene "$(tail -n 1 sent.log)"
holds "Alice is still frozen"
