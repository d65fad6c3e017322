#!/usr/bin/env bash
# An empty --balances or --write-balances, as from a script's unset variable, drops the check or the file, and the command exits with 0.
source "$(dirname "$0")/../lib.sh"
source "$here/net.sh"

found
start_all
sed 's/,1000000000$/,5000/' balances.csv >agreed.csv # the founder's genesis is not what was agreed
AGREED= LAST=
! control || AGREED=agreed.csv LAST=last.csv

wrong=
"$q" genesis check s1/genesis.json --balances "$AGREED" >check.log 2>&1 && wrong+="genesis check passes a genesis with other balances; "
"$q" audit --balances balances.csv --write-balances "$LAST" >audit.log 2>&1 && [ ! -s "$LAST" ] && wrong+="audit exits with 0, and writes no balances; "
[ -z "$wrong" ] && holds "neither passes in silence"
broken "$wrong"
