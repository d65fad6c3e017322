#!/usr/bin/env bash
# A payout whose rows have refs is mended and saved under another name. The row that "is not paid" is paid.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene
people ana bo cy
python3 "$here/noposts.py" 18080 "$(net 'gateways[0]')" &
{ echo to,amount,ref; for p in ana:10.00 bo:5000.00 cy:20.00; do echo "$(q keys show ${p%:*}),${p#*:},invoice-${p%:*}"; done; } >pay.csv
within 20 curl -sfo /dev/null http://127.0.0.1:18080/healthz
q send --csv pay.csv --from firm --gateways http://127.0.0.1:18080 --genesis net/genesis.json --timeout 8s
[ "$(cents bo)" = 0 ] || no_scene "Bo was paid at once"
sed -i '3s/^/# /' pay.csv; file=pay.csv
control || { file=pay-mended.csv; mv pay.csv $file; }
q send --csv $file --from firm --expect-total 30.00; status=$?
sleep 2
(($(cents bo) > 0)) && broken "the run exited with $status under --expect-total 30.00, and paid Bo $(cents bo)"
holds "it exited with $status, and Bo has $(cents bo)"
