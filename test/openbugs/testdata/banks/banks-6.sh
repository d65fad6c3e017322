#!/usr/bin/env bash
# Two accounts that start at once both pay one file, if its copies have different names. One after the other, the second stops.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene
people shop
q send shop 5000USD --from dev:21 >/dev/null || no_scene "no funds"
twice=0
for n in 1 2 3 4 5; do
  people p$n
  echo "$(q keys show p$n),100.00,salary" | tee "pay$n (1).csv" >pay$n.csv
  q send --csv pay$n.csv --from firm & first=$!
  control && wait $first
  q send --csv "pay$n (1).csv" --from shop
  wait $first
  (($(cents p$n) > 10000)) && twice=$((twice + 1))
done
((twice)) && broken "$twice of 5 payouts were paid twice"
holds "each was paid once"
