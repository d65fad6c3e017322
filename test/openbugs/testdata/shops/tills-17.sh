#!/usr/bin/env bash
# A row whose run timed out has been paid since. It is made a note, and the next run says that it is not paid.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene
people ana bo cy
python3 "$here/noposts.py" 18080 "$(net 'gateways[0]')" &
for p in ana:10.00 bo:5000.00 cy:20.00; do echo "$(q keys show ${p%:*}),${p#*:}"; done >pay.csv
within 20 curl -sfo /dev/null http://127.0.0.1:18080/healthz
control || q send --csv pay.csv --from firm --ref january --gateways http://127.0.0.1:18080 --genesis net/genesis.json --timeout 8s >first.log 2>&1
sed -i '2s/^/# /' pay.csv
q send dev:5 1USD --from firm --ref coffee || no_scene "no other payment"
said=$(q send --csv pay.csv --from firm --ref january --expect-total 30.00 2>&1); status=$?
echo "$said"
((status == 0 && $(cents bo) > 0)) && [[ $said != *5000* ]] && broken "the run exited with 0 and no word of Bo's $(cents bo): $(head -n 1 <<<"$said")"
holds "it exited with $status, and Bo has $(cents bo)"
