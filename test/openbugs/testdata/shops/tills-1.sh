#!/usr/bin/env bash
# The cancel that a payout names for a row that was set aside is refused, unless that row is the first that is pending.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene
people ana bo cy
python3 "$here/noposts.py" 18080 "$(net 'gateways[0]')" &
rows="ana:10.00 bo:5000.00 cy:20.00"; control && rows="bo:5000.00 ana:10.00 cy:20.00"
for p in $rows; do echo "$(q keys show ${p%:*}),${p#*:}"; done >pay.csv
within 20 curl -sfo /dev/null http://127.0.0.1:18080/healthz
q send --csv pay.csv --from firm --ref january --gateways http://127.0.0.1:18080 --genesis net/genesis.json --timeout 8s >first.log 2>&1
sed -i '/,5000.00/s/^/# /' pay.csv
advice=$(q send --csv pay.csv --from firm --ref january --expect-total 30.00 2>&1 | grep -oE 'cancel ([0-9a-f]{64}|--all)' | head -n 1)
[ -n "$advice" ] || no_scene "the run named no cancel"
q $advice --from firm || broken "the advised cancel is refused, and so is the payout that would send the rows before it"
q send --csv pay.csv --from firm --ref january --expect-total 30.00
(($(cents bo) == 0)) || broken "Bo was paid"
holds "Ana has $(cents ana), Cy $(cents cy), and Bo nothing"
