#!/usr/bin/env bash
# Replicas reject for good an order that the balance covers, with its fee and a head's, since the window cuts one batch into rounds that each cost a fee.
source "$(dirname "$0")/../lib.sh"
source "$here/common.sh"
[ -n "${OLD:-}" ] && old_service
small_devnet --min-fee 1
start_postgres
n=0
for service in "${old_service:-$go_service}" "${old_service:-$ts_service}"; do
  export PAYER=$((5000 + ++n))
  # 200 orders of 10, their fees of 1, and one fee for a head: what Wallet.SendAll needs.
  funds=2201; control && funds=2300
  pay "$($go_service address $PAYER)" $funds
  replica payer$n $service pay || no_scene "the payer did not start"
  seq 200 | sed 's/$/\t10/' | $service send 60 >>results 2>/dev/null
  $go_service account $PAYER
done
grep rejected results && broken "$(grep -c rejected results) orders were rejected for good, though the account had their amounts, their fees and a head's fee"
(($(gained 2) == 4000)) || no_scene "the orders were not paid"
holds "all were paid"
