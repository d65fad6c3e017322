#!/usr/bin/env bash
# With quick blocks, one hung gateway of two makes notify fall behind without end.
source "$(dirname "$0")/../lib.sh"
source "$here/common.sh"
small_devnet --block-interval 100ms
start_endpoint
a=$($go_service address 5) lags=
echo "$a,ref" | "$quillway" notify add - --state notify --create; start_notify
control || kill -STOP "$(pid_of gateway-1)"
for n in 1 2 3 4; do
  sleep 8
  "$quillway" send $a $n --from dev:1 --gateways "$(net 'gateways[0]')" --genesis $GENESIS >/dev/null 2>&1 || no_scene "a payment failed"
  began=$SECONDS
  within 30 told ".data.entries[0].amount == \"$n\"" || broken "the webhooks' delays grew:$lags and over 30 s"
  lags+=" $((SECONDS - began)) s,"
done
holds "the webhooks' delays were$lags"
