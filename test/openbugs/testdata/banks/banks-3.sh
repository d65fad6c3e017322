#!/usr/bin/env bash
# A file with a header, a ref column and semicolons or tabs is refused if it repeats a paid invoice, though the guide calls that safest.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene
people ana bo cy
refused= runs=0
for s in ';' $'\t'; do
  n=$((++runs)); tip=; control && tip=tip-$n
  printf 'to,amount,memo,ref\n%s,100.00,Goods,inv-%s1\n' "$(q keys show ana)" $n | tr , "$s" >open.csv
  q send --csv open.csv --ref monday-$n --from firm || no_scene "Monday was not paid"
  printf '%s,200.00,Goods,inv-%s2\n%s,5.00,Tip,%s\n' "$(q keys show bo)" $n "$(q keys show cy)" "$tip" | tr , "$s" >>open.csv
  q send --csv open.csv --ref tuesday-$n --from firm --expect-total 305.00 || refused+=" $n"
done
got="$(cents ana) $(cents bo)"
[ "$got" = "20000 40000" ] || broken "an ordinary export was refused (runs$refused), though its total was given: the payees hold $got cents, not 20000 40000"
holds "the new rows were paid, and the old ones were not paid again"
