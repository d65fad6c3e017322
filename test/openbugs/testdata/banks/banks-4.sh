#!/usr/bin/env bash
# An invoice that was paid from a file cut inside its ref is paid again by a single send, or from another of the wallet's accounts.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene
people ana bo shop
q send shop 5000USD --from dev:21 >/dev/null || no_scene "no funds"
cut=3; control && cut=0
friday() {
  printf 'to,amount,ref\n%s,200.00,%s\n' "$(q keys show $1)" $2 >$1.csv
  head -c -$cut $1.csv >cut.csv
  q send --csv cut.csv --ref friday-$1 --from firm --expect-total 200.00 || { control && no_scene "Friday was not paid"; }
}
friday ana inv-1042
q send ana 200.00 --ref inv-1042 --from firm
friday bo inv-2042
q send --csv bo.csv --ref friday-bo --from shop
got="$(cents ana) $(cents bo)"
[ "$got" = "20000 20000" ] || broken "two invoices of 20000 cents were paid as $got"
holds "each invoice was paid once"
