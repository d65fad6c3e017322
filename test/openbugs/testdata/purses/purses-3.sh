#!/usr/bin/env bash
# admit --wait final, with a timeout shorter than finality (as the default is on Bitcoin), never succeeds, though the admission is long final.
source "$(dirname "$0")/../lib.sh"
CLOSED=,closed=yes; source "$here/freezer.sh"
"$q" admit alice --wait final --timeout 90s || no_scene "no final admission"
limit=4s; control && limit=90s
for run in 1 2 3 4 5; do "$q" admit alice --wait final --timeout $limit && holds "run $run succeeds"; done
broken "the admission is final, and five runs all exit with 2"
