#!/usr/bin/env bash
# On a healthy network, a service whose orders overlap falls ever further behind if its deadlines are under two blocks. Also try INTERVAL=2s DEADLINES="1000 3000".
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
build_go shop
start_devnet --signers 4 --producers 1 --accounts 300 --block-interval "${INTERVAL:-5s}"
for_clients; cd "$scratch"
deadlines=${DEADLINES:-4000 8000} orders=80 opening=$(cents dev:100) key=0 names=() pids=()
control && deadlines=30000
for ms in $deadlines; do for w in go ts; do
  key=$((key + 1)) program=(./shop); [ $w = ts ] && program=(node "$here/shop.mjs")
  names[key]="$w at $ms ms"
  "${program[@]}" $key.jsonl $key $((100 + key)) $orders 500 $ms >$key.out & pids+=($!)
done; done
wait "${pids[@]}"; sleep 6
short=
for k in "${!names[@]}"; do
  got=$(($(cents dev:$((100 + k))) - opening))
  echo "${names[k]}: $got of $orders paid; $(cat $k.out)"
  [ "$(tr -cd cp <$k.out | wc -c)" = $orders ] || no_scene "not every order was taken"
  ((got >= orders - 30 && got <= orders)) || short+=" ${names[k]} paid $got of $orders;" # the last 15 s may wait for a next payment
done
[ -z "$short" ] || broken "with no fault at all,$short"
holds "each payment sent the earlier ones along"
