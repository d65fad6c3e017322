#!/usr/bin/env bash
# A seizure that takes the nonce of a round's head lets the round leave with no head on the chain, so a restored wallet pays a ref twice.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene
gateway=$(net 'gateways[0]')
python3 "$here/late.py" 8443 "$gateway" &
within 20 curl -fso /dev/null http://127.0.0.1:8443/healthz || no_scene "no proxy"
slow=(--gateways http://127.0.0.1:8443 --genesis net/genesis.json --timeout 6s)
people ana bo
printf '%s\n' to,amount,ref "$(q keys show ana@MXN),100.00,milk" "$(q keys show bo@MXN),5000.00,rent" >pay.csv
q send dev:6@MXN 50.00 --from firm --ref first >/dev/null && cp -a wallet backup || no_scene "no first payment"
q send --csv pay.csv --from firm@MXN --ref jan "${slow[@]}"; (($? == 2)) || no_scene "the payout is not pending"
rm -f held.*
q freeze firm@MXN --key dev:204 >/dev/null || no_scene "no freeze"
if ! control; then
  { q keys policy seizer --needed 2 dev:206 dev:207 dev:208 && q seize firm@MXN dev:7@MXN 30.00 --order seize.json &&
    for k in 206 207; do echo yes | q order sign seize.json --key dev:$k --out $k.json || break; done && q order submit 206.json 207.json; } >seize.log 2>&1 || no_scene "no seizure: $(tail -n 1 seize.log)"
fi
q unfreeze firm@MXN --key dev:204 >/dev/null || no_scene "no unfreeze"
q send --csv pay.csv --from firm@MXN --ref jan "${slow[@]}"; (($? == 2)) && ls held.* >/dev/null || no_scene "nothing is on its way"

rm -r wallet && mv backup wallet
q send bo@MXN 5000.00 --from firm --ref rent
for body in held.*; do curl -so /dev/null -H "Content-Type: $(cat type)" --data-binary @$body "$gateway/v1/transfers/batch"; done
sleep 5
got=$(cents bo@MXN)
((got <= 500000)) || broken "the rent of 500000 was paid as $got"
holds "the landlord got $got"
