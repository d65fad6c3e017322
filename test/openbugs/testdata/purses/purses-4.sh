#!/usr/bin/env bash
# A running list of invoices times out, and so does a later, unrelated payment. The list's same command, run again as it advised, is refused with exit 1.
source "$(dirname "$0")/../lib.sh"
source "$here/freezer.sh"
printf '%s\n' to,amount,ref "$("$q" keys show alice),10.00,inv-1" >monday.csv
t send --csv monday.csv --from payer
{ cat monday.csv; echo "$("$q" keys show bob),20.00,inv-2"; } >tuesday.csv
t send --csv tuesday.csv --from payer "${lossy[@]}"
control || t send treasury 7.00 --from payer --ref rent "${lossy[@]}"
"$q" send --csv tuesday.csv --from payer --timeout 20s || broken "the unchanged file exits with $?, and Bob has $(balance bob)"
holds "it carried on"
